// SPDX-License-Identifier: MIT OR GPL-2.0
// Takes the host's answers to a health probe. See packet/gate/tcp/examination.hpp.
#pragma once

#include "bpf/gate/tcp/splice.hpp"

namespace hover {

HOVER_INLINE bool is_address(const Address& address, const volatile uint32_t& ipv4, const volatile uint32_t* ipv6) {
  if (address.is_ipv4()) return address.tail >> 32 == ipv4;
  return address.head == (ipv6[0] | uint64_t{ipv6[1]} << 32) && address.tail == (ipv6[2] | uint64_t{ipv6[3]} << 32);
}

HOVER_INLINE bool is_connected_to(const volatile bpf_sock& socket, const Address& peer) {
  return is_address(peer, socket.dst_ip4, socket.dst_ip6);
}

// Whether NAT has given it other addresses or ports than its socket's. The gate would not find such a socket.
HOVER_INLINE bool is_translated(const volatile bpf_sock& sender, const Packet& packet) {
  return sender.src_port != packet.source_port || __builtin_bswap16(sender.dst_port) != packet.destination_port ||
         !is_address(packet.source, sender.src_ip4, sender.src_ip6) || !is_connected_to(sender, packet.destination);
}

// Turns the host's answer into the handshake's next segment.
HOVER_STEP(put_next_segment) {
  const Packet& packet = work.in.packet;
  const BarePacket next(packet.source, packet.outbound_flow(), work.judgement.segment);
  return replace_own_segment(buffer, packet, next) ? TC_ACT_OK : TC_ACT_SHOT;
}

// For the SYN-ACK that answers a probe.
HOVER_STEP(learn_limits) {
  const Packet& packet = work.in.packet;
  const Offer& offer = work.judgement.terms.options;
  const bool timestamps = ((packet.ack - 1) & probe_has_timestamps) != 0;
  if (auto* local = only_value<GateLocal>(&local_map)) {
    const uint64_t index = bounded((packet.ack - 1) % max_probes, max_probes);
    local->segment_limits.set(index, packet.outbound_flow(), offer.mss, packet.window);
    local->segment_limits.set_sack(index, timestamps, offer.sack);
  }
  return 0;
}

// It counts only if it could have gone on to a client. The answer of a host behind this one came in by some device.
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
      !is_way_out(find_way_to_client(buffer, tables, packet.destination, {}, route))) {
    return TC_ACT_OK;
  }
  local->probe_ways[packet.destination.is_ipv4() ? 0 : 1].set(route.ifindex);
  ProbeAnswer answer = ProbeAnswer::answered;
  if (packet.has(tcp::syn)) {
    const bpf_sock* sender = half_open_sender(buffer);
    learn_limits(buffer, work);
    if (buffer->ingress_ifindex != 0 || (sender != nullptr && is_translated(*sender, packet))) {
      answer = ProbeAnswer::diverted;
    } else if (sender != nullptr) {  // A cookie would take no ACK but the true one.
      work.judgement.segment = {.seq = packet.ack - 1, .ack = packet.seq + 1, .window = 1024, .flags = tcp::ack};
      return TC_ACT_OK;
    }
  }
  local->probe_answers[index].set(answer);
  return TC_ACT_OK;
}

}  // namespace hover
