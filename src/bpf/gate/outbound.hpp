// SPDX-License-Identifier: MIT OR GPL-2.0
// Has packet/gate/tcp/release.hpp stamp a segment of the server's, and sends it to its client.
#pragma once

#include "bpf/gate/action.hpp"
#include "bpf/gate/own_calls/own_calls.hpp"
#include "bpf/gate/reply.hpp"
#include "bpf/gate/services.hpp"
#include "bpf/gate/tcp/routine.hpp"
#include "bpf/gate/udp/outbound.hpp"
#include "packet/gate/paths/too_big.hpp"

namespace hover {

// For a RST that comes from no socket. A segment may have met the listener because its socket is being moved. And on a
// balancer's host the kernel meets every backend's packets if they are not diverted, so there it may reset only a
// connection of which the gate has a record.
HOVER_STEP(screen_reset) {
  if (find_living(work.in.hash) != nullptr) {
    bpf_sock* socket = find_socket(buffer, work.in.packet.source, work.in.packet.outbound_flow());
    const bool is_away = socket == nullptr || socket->state == BPF_TCP_LISTEN;
    if (socket != nullptr) call<long>(BPF_FUNC_sk_release, socket);
    return is_away ? drop(Drop::no_owner) : TC_ACT_OK;
  }
  const auto* local = only_value<GateLocal>(&local_map);
  if (local == nullptr || !local->shares_host.get()) return TC_ACT_OK;
  if (recent_splice(work.in.hash) != nullptr) return TC_ACT_OK;
  const auto is_its = [&](const ClosedRecord& closed_record) __attribute__((always_inline)) {
    return closed_record.fits({Proof::quoted_seq, work.in.packet.seq});
  };
  return gate.closed_records(work.in.hash).find(work.in.hash, is_its) != nullptr ? TC_ACT_OK : drop(Drop::no_owner);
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

enum class End : uint8_t { source, destination };

// Of the IP packet that starts at `at`. None if there is no such packet.
HOVER_INLINE Address address_at(__sk_buff* buffer, uint32_t at, End end) {
  const Frame frame = reach(buffer, at + 40);
  const uint8_t* ip = frame.begin + at;
  if (buffer->protocol == __builtin_bswap16(ethertype_ipv4))
    return ip + 20 <= frame.end ? Address::from_ipv4(ip + (end == End::source ? 12 : 16)) : Address{};
  const bool is_ipv6 = buffer->protocol == __builtin_bswap16(ethertype_ipv6) && ip + 40 <= frame.end;
  return is_ipv6 ? Address::from_ipv6(ip + (end == End::source ? 8 : 24)) : Address{};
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
  const Address client = address_at(buffer, ethernet_size, End::destination);
  alignas(8) bpf_fib_lookup route{};
  const GateTables* tables = find_tables();
  if (tables == nullptr || tables->router_count != 0) return 0;
  return find_way_to_client(buffer, *tables, client, {}, route) == BPF_FIB_LKUP_RET_NOT_FWDED ? 1 : 0;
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

HOVER_STEP(send_unchanged) { return send(buffer, work.in.packet.destination, work.in.hash); }

// Where a packet from the service has met the gate.
enum class Origin : uint8_t {
  process,   // It is finished already.
  detour,    // A rule has routed it into the gate's device.
  in_place,  // The kernel has routed it to the device that it is to leave by.
};

inline constexpr int stays = TC_ACT_PIPE;  // The packet goes on by the device that it is at.

HOVER_INLINE int send_bare(__sk_buff* buffer, Work& work, Origin origin) {
  return origin == Origin::in_place ? stays : send_unchanged(buffer, work);
}

HOVER_INLINE int send_either_way(__sk_buff* buffer, const GateTables& tables, Work& work, Origin origin) {
  const Packet& packet = work.in.packet;
  if (packet.kind == PacketKind::segment)
    work.longest = buffer->gso_size != 0 ? packet.payload_at + buffer->gso_size : packet.length;
  if (!is_reply_probe(packet)) count_returned(buffer, packet);
  const bool wraps = tables.router_count != 0;
  if ((wraps || has_relays()) && is_for_routed_guest(buffer, work) == 1) return send_bare(buffer, work, origin);
  note_if_repeated(buffer, work);
  const int action = relay_if_need_be(buffer, work);
  if (action != not_ours) return action;
  return origin == Origin::in_place && !wraps ? stays : send_outbound(buffer, work);
}

// TCP sees only the MTU of the gate's device, so it is told of a narrower way out as a router would tell it.
HOVER_STEP(refuse_as_too_big) {
  const TooBig error(work.in.packet, work.room);
  return replace_own_segment(buffer, work.in.packet, error) ? send_inward(buffer) : TC_ACT_SHOT;
}

HOVER_INLINE int send_udp_reply(__sk_buff* buffer, const GateTables& tables, Work& work, Origin origin) {
  if (origin != Origin::process && buffer->ingress_ifindex != 0) return send_bare(buffer, work, origin);  // In transit.
  show_udp_reply(buffer, work);
  const int action = send_either_way(buffer, tables, work, origin);
  if (action >= 0) return action;
  work.room = -action;
  return work.in.packet.payload_at != 0 ? refuse_as_too_big(buffer, work) : lost;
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

// Returns 1 for a packet that is for a container of this host, and that the gate has no part in: another backend's
// reply, or this one's after the host's NAT.
HOVER_STEP(is_in_transit) {
  const Packet& packet = work.in.packet;
  if (is_probe(packet.outbound_flow()) || is_reply_probe(packet)) return 0;
  if (buffer->ingress_ifindex != 0) return 1;
  const bpf_sock* sender = buffer->sk;
  if (packet.kind != PacketKind::segment || sender == nullptr || sender->dst_port == 0) return 0;
  // A socket that is being closed forgets its own end, and so only the far one is compared.
  return is_connected_to(*sender, packet.destination) && is_held(gate.tables->service, packet.source) ? 0 : 1;
}

// Returns TC_ACT_OK if the host's packet is ready to leave, and otherwise its verdict.
HOVER_INLINE int finish_reply(__sk_buff* buffer, Work& work) {
  const Packet& packet = work.in.packet;
  if (packet.has(tcp::syn) && read_syn_ack(buffer, work) != TC_ACT_OK) return lost;
  if (is_probe(packet.outbound_flow()))
    return take_probe_answer(buffer, work) == TC_ACT_OK ? answer_host(buffer, work) : lost;
  if (packet.kind != PacketKind::segment) return TC_ACT_OK;
  const int viewed = view_sender(buffer, work);
  if (viewed == TC_ACT_REDIRECT && take_late_answer(buffer, work) == TC_ACT_OK) return answer_host(buffer, work);
  if (viewed != TC_ACT_OK) return lost;
  if (packet.has(tcp::syn)) note_unplaced(work.in.hash);  // Its caller has come round the gate.
  return stamp_segment(buffer, work) == TC_ACT_OK ? TC_ACT_OK : lost;
}

HOVER_INLINE int pass_out(__sk_buff* buffer, const GateTables& tables, Work& work, Origin origin) {
  const Packet& packet = work.in.packet;
  const bool is_the_gates = origin == Origin::process;
  // The device's own neighbour discovery is no loss.
  const bool is_foreign =
      origin == Origin::detour && !is_held(tables.service, address_at(buffer, ethernet_size, End::source));
  auto fault = static_cast<Drop>(parse_plain(buffer, work));
  if ((fault == Drop::not_tcp || packet.kind == PacketKind::fragment) && read_udp_reply(buffer, work) == 1)
    return is_foreign ? lost : send_udp_reply(buffer, tables, work, origin);
  if (fault == Drop::none && packet.kind == PacketKind::fragment)
    fault = static_cast<Drop>(parse_fragment(buffer, work));
  if (fault != Drop::none) return is_foreign ? lost : lose(fault);
  if (!is_the_gates && is_in_transit(buffer, work) == 1) return send_bare(buffer, work, origin);
  if (is_foreign) return lost;
  if (!may_leave(packet, is_the_gates)) return lose(Drop::not_service);
  place_outbound(buffer, work);
  const uint32_t kernels_seq = packet.seq;
  if (const int action = is_the_gates ? TC_ACT_OK : finish_reply(buffer, work); action != TC_ACT_OK) return action;
  const int action = send_either_way(buffer, tables, work, origin);
  if (action >= 0) return action;
  work.room = -action;
  work.in.packet.seq = kernels_seq;
  return refuse_as_too_big(buffer, work);
}

// For a frame from one of the services' addresses. Returns TC_ACT_REDIRECT, `stays` or `lost`.
HOVER_INLINE int let_out(__sk_buff* buffer, const GateTables& tables, Origin origin) {
  const int action =
      at_desk(lost, [&](Work& work) __attribute__((always_inline)) { return pass_out(buffer, tables, work, origin); });
  return action == TC_ACT_REDIRECT || (action == stays && origin == Origin::in_place) ? action : lost;
}

HOVER_INLINE int go_on_in_place(__sk_buff* buffer, uint32_t at) {
  note_way_out(buffer->ifindex);
  buffer->tc_index = released;  // It may meet the gate again, as on a VLAN's lower device.
  return at == 0 ? call<int>(BPF_FUNC_redirect, buffer->ifindex, 0ULL) : not_ours;
}

// For whatever leaves by one of the host's own devices. The IP packet starts at `at`.
HOVER_INLINE int guard_exit(__sk_buff* buffer, uint32_t at) {
  if (buffer->tc_index == released) return not_ours;
  if (const int action = at != 0 ? hover_stamp_routine(buffer) : declined; action != declined)
    return action == TC_ACT_OK ? go_on_in_place(buffer, at) : lost;
  const GateTables* tables = find_tables();
  if (tables == nullptr) return not_ours;
  const int readdressing =
      is_held(tables->service, address_at(buffer, at, End::source)) ? readdressed : readdress_udp(buffer, at);
  if (readdressing == readdressed) {
    if (at == 0 && !add_link_header(buffer)) return lost;
    const int action = let_out(buffer, *tables, Origin::in_place);
    return action == stays ? go_on_in_place(buffer, at) : action;
  }
  if (readdressing != not_ours) return readdressing;
  if (!is_held(tables->service, address_at(buffer, at, End::destination))) return not_ours;
  return at_desk(lost,
                 [&](Work& work) __attribute__((always_inline)) { return route_own_call(buffer, at, *tables, work); });
}

}  // namespace hover
