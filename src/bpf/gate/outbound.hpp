// SPDX-License-Identifier: MIT OR GPL-2.0
// Has packet/gate/tcp/release.hpp stamp a segment of the server's, and sends it to its client.
#pragma once

#include "bpf/gate/action.hpp"
#include "bpf/gate/own_calls/guest_calls.hpp"
#include "bpf/gate/reply.hpp"
#include "bpf/gate/services.hpp"
#include "bpf/gate/tcp/probe.hpp"
#include "packet/gate/paths/too_big.hpp"

namespace hover {

// For a RST that comes from no socket. On a balancer's host the kernel meets every backend's packets if they are not
// diverted, so there it may reset only a connection of which the gate has a record.
HOVER_STEP(screen_reset) {
  const auto* local = only_value<GateLocal>(&local_map);
  if (local == nullptr || !local->shares_host.get()) return TC_ACT_OK;
  if (find_living(work.in.hash) != nullptr || recent_splice(work.in.hash) != nullptr) return TC_ACT_OK;
  const auto is_its = [&](const ClosedRecord& closed_record) __attribute__((always_inline)) {
    return closed_record.fits({Proof::quoted_seq, work.in.packet.seq});
  };
  return gate.closed_records(work.in.hash).find(work.in.hash, is_its) != nullptr ? TC_ACT_OK : drop(Drop::no_owner);
}

// For the host's answer to a caller that has come round the gate. Returns TC_ACT_REDIRECT for a stray, whose half-open
// socket and firewall entry would hold its next SYN here too. `work.judgement.segment` then ends both.
HOVER_STEP(screen_syn_ack) {
  if (answers_stray_guest(buffer, work) == 0) return note_unplaced(work.in.hash), TC_ACT_OK;
  work.judgement.segment = {.seq = work.in.packet.ack, .flags = tcp::rst};
  return drop(Drop::not_service), TC_ACT_REDIRECT;
}

// Views the socket that sent a segment, if that is open, and puts both into the client's numbers.
HOVER_STEP(view_sender) {
  constexpr uint32_t stream = 1;  // The socket by which the kernel answers for others is a raw one.
  bpf_sock* sender = buffer->sk;
  if (sender != nullptr) sender = call<bpf_sock*>(BPF_FUNC_sk_fullsock, sender);
  if (sender == nullptr || sender->type != stream || sender->state == BPF_TCP_LISTEN) {
    if (work.in.packet.has(tcp::syn)) weigh_second_answer(buffer, work);
    if (work.in.packet.flags == tcp::ack) follow_proxy(buffer, work);
    if (work.in.packet.has(tcp::rst)) recall_splice(buffer, work);
    const int action = splice_answer(buffer, work);
    return action == TC_ACT_OK && work.in.packet.has(tcp::rst) ? screen_reset(buffer, work) : action;
  }
  view_open_socket(sender, work.socket);
  work.segment_size = segment_size_of(sender);
  Splice* splice = follow_open_splice(sender, work.in.hash, work.socket);
  if (!work.socket.is_held || work.in.packet.has(tcp::rst)) {
    // A FIN or a RST gets its own notice.
    if (end_life(work.in.hash) && !work.in.packet.has(tcp::fin | tcp::rst))
      notify(Notice::Kind::ended, work.in.packet.outbound_flow(), {});
  } else if (!is_living(work.socket)) {
    strike_off(work.in.hash);
  } else if (work.socket.bytes_acked == 0) {
    list_flow(buffer, work, splice);
    strike_off_if_reset(sender, work.in.hash);
  }
  return splice_outbound(buffer, work, splice);
}

// Returns TC_ACT_OK if the splice goes on, with `work.judgement.segment`.
HOVER_STEP(take_late_answer) {
  const Splice* splice = recent_splice(work.in.hash);
  if (splice == nullptr) return TC_ACT_SHOT;
  work.judgement.segment = splice->after_late_answer(half_open_sender(buffer) != nullptr);
  return TC_ACT_OK;
}

HOVER_STEP(stamp_segment) {
  const Packet& packet = work.in.packet;
  const uint64_t now_ms = call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) / 1'000'000;
  const Release leaving = release(gate, work.socket, packet, work.in.hash, now_ms);
  notify(leaving.notice, packet.outbound_flow(), {.isn = packet.ack - 1}, leaving.ending);
  if (packet.timestamp_at == 0) return TC_ACT_OK;
  if (leaving.reason != Drop::none) return drop(leaving.reason);
  return rewrite_tcp_word(buffer, packet, packet.timestamp_at, packet.timestamp, leaving.timestamp) ? TC_ACT_OK
                                                                                                    : TC_ACT_SHOT;
}

// Makes a first fragment read as its segment. Returns a Drop.
HOVER_STEP(parse_fragment) {
  Packet& packet = work.in.packet;
  alignas(4) uint8_t header[10];
  if (!read_bytes(buffer, ethernet_size + (packet.source.is_ipv4() ? 0 : packet.transport_at), header, sizeof header))
    return static_cast<int>(Drop::truncated);
  const uint64_t tcp_at = tcp_in_fragment(packet, header);
  if (tcp_at == 0) return static_cast<int>(Drop::none);
  packet.kind = PacketKind::segment;
  packet.transport_at = tcp_at;
  const Frame frame = reach(buffer, ethernet_size + tcp_at + 60);
  const uint8_t* tcp = frame.begin + ethernet_size + bounded(tcp_at, 1U << 14);
  const Drop fault = detail::parse_tcp(tcp, frame.end, packet, Seek::usual_place);
  if (fault == Drop::none) finish_parsing(buffer, ethernet_size, work);
  return static_cast<int>(fault);
}

// None unless the frame holds an IP packet.
HOVER_INLINE Address source_of(__sk_buff* buffer) {
  const Frame frame = reach(buffer, ethernet_size + 24);
  const uint8_t* ip = frame.begin + ethernet_size;
  if (buffer->protocol == __builtin_bswap16(ethertype_ipv4))
    return ip + 16 <= frame.end ? Address::from_ipv4(ip + 12) : Address{};
  const bool is_ipv6 = buffer->protocol == __builtin_bswap16(ethertype_ipv6) && ip + 24 <= frame.end;
  return is_ipv6 ? Address::from_ipv6(ip + 8) : Address{};
}

HOVER_INLINE bool is_from_service(__sk_buff* buffer, const Service& by_default) {
  return is_held(by_default, source_of(buffer));
}

// For a packet of the process's, which has no IP options. It may reset the clients of any service of the fleet.
HOVER_INLINE bool is_reset(__sk_buff* buffer) {
  const bool ipv4 = buffer->protocol == __builtin_bswap16(ethertype_ipv4);
  uint8_t transport = 0;
  uint8_t flags = 0;
  return read_bytes(buffer, ethernet_size + (ipv4 ? 9 : 6), &transport, 1) && transport == protocol::tcp &&
         read_bytes(buffer, ethernet_size + (ipv4 ? 20 : 40) + 13, &flags, 1) && flags == tcp::rst;
}

// For a reset of the process's. The host may itself have called a backend whose heir it is. Returns 1 or 0.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_is_for_this_host(__sk_buff* buffer) {
  detail::PlainSegment reset;
  alignas(8) bpf_fib_lookup route{};
  const GateTables* tables = find_tables();
  if (tables == nullptr || tables->router_count != 0 || !detail::read_plain_segment(buffer, reset)) return 0;
  return find_way_to_client(buffer, *tables, reset.destination, {}, route) == BPF_FIB_LKUP_RET_NOT_FWDED ? 1 : 0;
}

HOVER_STEP(place_outbound) {
  Packet& packet = work.in.packet;
  packet.called = called_at(gate.tables->service, packet.source);
  work.in.hash = hash_flow(gate.tables->key, packet.outbound_flow());
  return 0;
}

// A step, so that its stack is not added to stamping's: Linux 6.12 gives a chain of calls 512 bytes in all.
HOVER_STEP(send_outbound) {
  return send_to_client(buffer, *gate.tables, routed_as(work.in.packet), work.in.hash, work.longest);
}

HOVER_INLINE int send_either_way(__sk_buff* buffer, Work& work) {
  const Packet& packet = work.in.packet;
  if (packet.kind == PacketKind::segment)
    work.longest = buffer->gso_size != 0 ? packet.payload_at + buffer->gso_size : packet.length;
  if (!is_reply_probe(packet)) {
    const uint32_t segments = buffer->gso_segs > 1 ? buffer->gso_segs : 1;
    count(&GateCounts::returned, segments);
    count(&GateCounts::returned_bytes, packet.length + (segments - 1) * packet.payload_at);
  }
  if (must_go_directly(buffer, work) == 1) return send_to_guest(buffer, work);
  note_if_repeated(buffer, work);
  const int action = relay_if_need_be(buffer, work);
  return action != not_ours ? action : send_outbound(buffer, work);
}

// TCP sees only the MTU of the gate's device, so it is told of a narrower way out as a router would tell it.
HOVER_STEP(refuse_as_too_big) {
  const TooBig error(work.in.packet, work.room);
  return replace_own_segment(buffer, work.in.packet, error) ? send_inward(buffer) : TC_ACT_SHOT;
}

HOVER_INLINE int answer_host(__sk_buff* buffer, Work& work) {
  if (put_next_segment(buffer, work) != TC_ACT_OK) return lost;
  vouch_for_checksum(buffer);
  return send_inward(buffer);
}

// A balancer on this host cannot relay, since its packets would be stamped again. So the probes that it passes on fail.
HOVER_INLINE bool may_leave(const Packet& packet, bool is_the_gates) {
  return packet.kind != PacketKind::too_big && !packet.opens() && (is_the_gates || !is_reply_probe(packet));
}

// Another host's reply to a guest is routed here if a firewall has replaced its mark.
HOVER_INLINE bool is_reply_to_guest(__sk_buff* buffer, bool is_the_gates) {
  return !is_the_gates && buffer->ingress_ifindex != 0 && hover_is_for_guest(buffer) == 1;
}

// `stamped` says that the gate's process made the packet, and it is finished.
HOVER_INLINE int let_out(__sk_buff* buffer, bool stamped) {
  Work work;
  const Packet& packet = work.in.packet;
  auto fault = static_cast<Drop>(parse_plain(buffer, work));
  if (fault == Drop::none && packet.kind == PacketKind::fragment)
    fault = static_cast<Drop>(parse_fragment(buffer, work));
  if (fault != Drop::none) return lose(fault);
  if (!may_leave(packet, stamped)) return lose(Drop::not_service);
  if (is_reply_to_guest(buffer, stamped)) return send_to_guest(buffer, work);
  place_outbound(buffer, work);
  if (!stamped && packet.has(tcp::syn) && read_syn_ack(buffer, work) != TC_ACT_OK) return lost;
  if (!stamped && is_probe(packet.outbound_flow()))
    return take_probe_answer(buffer, work) == TC_ACT_OK ? answer_host(buffer, work) : lost;
  const uint32_t kernels_seq = packet.seq;
  if (!stamped && packet.kind == PacketKind::segment) {
    const int viewed = view_sender(buffer, work);
    if (viewed == TC_ACT_REDIRECT && take_late_answer(buffer, work) == TC_ACT_OK) return answer_host(buffer, work);
    if (viewed != TC_ACT_OK) return lost;
    if (packet.has(tcp::syn) && screen_syn_ack(buffer, work) != TC_ACT_OK) return answer_host(buffer, work);
    if (stamp_segment(buffer, work) != TC_ACT_OK) return lost;
  }
  int action = send_either_way(buffer, work);
  if (action < 0) {
    work.room = -action;
    work.in.packet.seq = kernels_seq;
    action = refuse_as_too_big(buffer, work);
  }
  return action == TC_ACT_REDIRECT ? action : lost;
}

// A TUN device's packets have no link header. The kernel fills in this blank one as it sends the frame.
HOVER_INLINE bool add_link_header(__sk_buff* buffer) {
  const auto ethertype = static_cast<uint16_t>(buffer->protocol);
  return call<long>(BPF_FUNC_skb_change_head, buffer, ethernet_size, 0ULL) == 0 &&
         call<long>(BPF_FUNC_skb_store_bytes, buffer, ethernet_size - 2, &ethertype, sizeof ethertype, 0ULL) == 0;
}

}  // namespace hover
