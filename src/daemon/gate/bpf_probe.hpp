// SPDX-License-Identifier: MIT OR GPL-2.0
// Takes the host's answers to a health probe. See packet/examination.hpp.
#pragma once

#include "daemon/gate/bpf_splice.hpp"

namespace hover {

// The port that a half-open socket sent this from, before any NAT. Zero if the answer is a cookie or a SYN proxy's.
HOVER_INLINE uint16_t answering_port(__sk_buff* buffer) {
  bpf_sock* sender = buffer->sk;
  if (sender == nullptr || sender->state != BPF_TCP_NEW_SYN_RECV) return 0;
  const auto* request = call<tcp_request_sock*>(BPF_FUNC_skc_to_tcp_request_sock, sender);
  return request != nullptr ? HOVER_FIELD(detail::struct_around<sock_common>(request)->skc_num) : 0;
}

// Turns the host's answer into the handshake's next segment.
HOVER_STEP(put_next_segment) {
  const Packet& packet = work.in.packet;
  const BarePacket next(packet.source, packet.outbound_flow(), work.judgement.segment);
  return replace_packet(buffer, next) ? TC_ACT_OK : TC_ACT_SHOT;
}

// It counts only if it could have gone on to a phone. The answer of a host behind this one came in by some device.
// Returns TC_ACT_OK if the probe goes on, with `work.judgement.segment`.
HOVER_STEP(take_probe_answer) {
  const Packet& packet = work.in.packet;
  auto* local = only_value<GateLocal>(&local_map);
  const GateTables& tables = *gate.tables;
  const uint64_t index = bounded((packet.ack - 1) % max_probes, max_probes);
  if (local == nullptr || packet.has(tcp::rst)) return TC_ACT_SHOT;
  work.judgement.segment = {.seq = packet.ack, .flags = tcp::rst};
  alignas(8) bpf_fib_lookup route{};
  if (packet.ack - 1 != local->probe_isns[index].get() ||
      find_way_to_phone(buffer, tables, packet.destination, {}, route) != BPF_FIB_LKUP_RET_SUCCESS) {
    return TC_ACT_OK;
  }
  local->probe_ways[packet.destination.is_ipv4() ? 0 : 1].set(route.ifindex);
  ProbeAnswer answer = ProbeAnswer::answered;
  if (packet.has(tcp::syn)) {
    const uint16_t port = answering_port(buffer);
    local->segment_limits.set(tables.service, packet.outbound_flow(), work.judgement.terms.options.mss, packet.window);
    if (buffer->ingress_ifindex != 0 || (port != 0 && port != packet.source_port)) {
      answer = ProbeAnswer::diverted;
    } else if (port != 0) {  // A cookie would take no ACK but the true one.
      work.judgement.segment = {.seq = packet.ack - 1, .ack = packet.seq + 1, .window = 1024, .flags = tcp::ack};
      return TC_ACT_OK;
    }
  }
  local->probe_answers[index].set(answer);
  return TC_ACT_OK;
}

}  // namespace hover
