// SPDX-License-Identifier: MIT OR GPL-2.0
// Reads a balancer's packet, and has packet/gate/tcp/judge.hpp judge it.
#pragma once

#include "bpf/gate/action.hpp"
#include "bpf/gate/containers/side_doors.hpp"
#include "bpf/gate/own_calls/own_calls.hpp"
#include "bpf/gate/services.hpp"
#include "bpf/gate/tcp/routine.hpp"
#include "bpf/gate/udp/inbound.hpp"
#include "packet/tcp/socket_knock.hpp"

namespace hover {

HOVER_STEP(parse_syn) {
  Packet& packet = work.in.packet;
  SynHeader header;
  const Frame frame(buffer);
  const uint8_t* ip = frame.begin + tunnelled_at;
  if (ip + 2 > frame.end || !read_bytes(buffer, tunnelled_at + packet.transport_at, header.bytes,
                                        bounded(packet.payload_at - packet.transport_at - 1, 60) + 1)) {
    return TC_ACT_SHOT;
  }
  const Offer offer = header.read_offer(packet);
  note_small_segments(work.in.hash, offer, packet.source.is_ipv4());
  work.in.syn = read_syn(gate.tables->host, packet, offer, packet.source.is_ipv4() ? ip[1] : ip[0] << 4 | ip[1] >> 4);
  return TC_ACT_OK;
}

HOVER_STEP(judge_syn) {
  auto* room = only_value<RetryQueue>(&hover_waiting_1);
  auto* services = only_value<ServiceTable>(&hover_serves_1);
  if (room != nullptr && services != nullptr)
    answer_syn({gate.tables, gate.layout, room, services}, work.socket, work.in, work.now_us / 1000, work.judgement);
  return 0;
}
HOVER_STEP(judge_cookie) { return work.finish = finish_in(gate, work.in, work.now_us / 1000), 0; }
HOVER_STEP(read_header_end) {
  uint32_t word = 0;
  if (read_bytes(buffer, tunnelled_at + work.in.packet.payload_at - sizeof word, &word, sizeof word))
    work.in.header_end = __builtin_bswap32(word);
  return 0;
}
HOVER_STEP(judge_rival) {
  return dispute(gate, work.socket, work.in, work.finish, work.now_us / 1000, work.judgement), 0;
}
HOVER_STEP(judge_opening) {
  work.socket.is_away = work.socket.state == SocketState::none && find_living(work.in.hash) != nullptr;
  return open_socket(gate, work.socket, work.in, work.finish, work.now_us, work.judgement), 0;
}
HOVER_STEP(judge_delivery) { return deliver(gate, work.socket, work.in, work.now_us, work.judgement), 0; }
HOVER_STEP(judge_stranger) {
  return refuse(gate, work.socket, work.in, work.finish, work.now_us / 1000, work.judgement), 0;
}

HOVER_STEP(screen_syn) {
  const auto* local = only_value<GateLocal>(&local_map);
  uint32_t source = 0;
  if (local == nullptr || !read_bytes(buffer, ethernet_size + 12, &source, sizeof source)) return 0;
  work.syn_sender = {{__builtin_bswap32(source)}, work.in.evidence};
  local->passed_syns.screen(work.in, work.syn_sender, work.now_us / 1000);
  return 0;
}
HOVER_STEP(witness_syn) {
  if (auto* local = only_value<GateLocal>(&local_map))
    local->passed_syns.witness(work.in, work.syn_sender, work.now_us / 1000, work.judgement);
  return 0;
}

HOVER_STEP(judge_echo) {
  return static_cast<int>(shift_past_echo(work.socket, work.in.packet, gate.tables->id, work.in.hash, work.now_us));
}

HOVER_INLINE void follow_echo(__sk_buff* buffer, bpf_sock* socket, Work& work) {
  if (socket == nullptr || work.judgement.action != Action::deliver || work.judgement.replaced) return;
  if (const uint32_t shift = judge_echo(buffer, work); shift != work.socket.count_shift) set_count_shift(socket, shift);
}

HOVER_INLINE bool delivers_reset(const Work& work) {
  const Judgement& judgement = work.judgement;
  return judgement.action == Action::deliver &&
         (judgement.replaced ? (judgement.segment.flags & tcp::rst) != 0 : work.in.packet.has(tcp::rst));
}

// Returns 1 for a RST that is sure to end a socket whose own segments still list it.
HOVER_STEP(resets_new_socket) {
  const SocketView& socket = work.socket;
  return delivers_reset(work) && socket.is_held && socket.bytes_acked == 0 && work.in.packet.seq == socket.receive_next
             ? 1
             : 0;
}

// Keeps the list of living connections, for a packet that has been judged. Returns 1 if its flow is to be listed.
// That is asked for only while a socket is new, and when it recovers, so that other packets do not touch the list.
HOVER_STEP(judge_life) {
  const SocketView& socket = work.socket;
  const Packet& packet = work.in.packet;
  Judgement& judgement = work.judgement;
  if (judgement.action == Action::reset && find_living(work.in.hash) != nullptr) judgement.drop(Drop::no_owner);
  if (judgement.action != Action::deliver) return 0;
  if (delivers_reset(work) || socket.state == SocketState::time_wait) {
    const bool is_sure = socket.state == SocketState::time_wait || packet.seq == socket.receive_next;
    if (!is_sure) return strike_off(work.in.hash), 0;
    if (end_life(work.in.hash) && judgement.notice == Notice::Kind::none) judgement.notice = Notice::Kind::ended;
    return 0;
  }
  if (!socket.is_held || !may_answer_cookie(packet)) return 0;
  return (socket.may_time_out ? after(packet.ack, socket.send_unacked) : socket.bytes_acked == 0) ? 1 : 0;
}

HOVER_INLINE void follow_life(__sk_buff* buffer, bpf_sock* socket, Splice* splice, Work& work) {
  if (socket != nullptr && resets_new_socket(buffer, work) == 1) mark_as_reset(socket);
  if (judge_life(buffer, work) != 1 || socket == nullptr) return;
  list_flow(buffer, work, splice);
  strike_off_if_closed(socket, work.in.hash);
}

// A socket that is timing out learns of a lower MTU only as it retransmits. If an ACK came first, its next segments
// would be refused as too long, and Linux would give it up if its server has closed it. So that ACK is dropped, and the
// retransmission draws another (journal/lower-mtu-ends-orphan.md). A socket that is routed by another device than the
// gate's will never learn that MTU.
HOVER_INLINE void await_new_mtu(bpf_sock* socket, Work& work) {
  if (!work.socket.may_time_out || work.socket.is_held || work.judgement.action != Action::deliver ||
      work.judgement.replaced || work.in.packet.has(tcp::rst | tcp::syn)) {
    return;
  }
  if (const uint32_t mtu = device(&GateLocal::own_mtu);
      mtu != 0 && known_mtu_of(socket, device(&GateLocal::own_device)) > mtu)
    work.judgement.drop(Drop::out_of_order);
}

HOVER_STEP(narrow_answer) {
  if (const auto* local = only_value<GateLocal>(&local_map))
    local->segment_limits.narrow(work.in.packet.inbound_flow(), work.judgement.segment.window);
  return 0;
}

struct ByStep {
  __sk_buff* buffer;
  Work& work;

  HOVER_INLINE void answer_syn() const {
    if (judge_own_call(buffer, work) == 1) return;
    screen_syn(buffer, work);
    judge_syn(buffer, work);
    witness_syn(buffer, work);
  }
  [[nodiscard]] HOVER_INLINE bool finishes() const { return judge_cookie(buffer, work), work.finish.valid; }
  HOVER_INLINE void dispute() const {
    read_header_end(buffer, work);
    judge_rival(buffer, work);
  }
  HOVER_INLINE void open_socket() const { judge_opening(buffer, work); }
  HOVER_INLINE void deliver() const { judge_delivery(buffer, work); }
  HOVER_INLINE void refuse() const { judge_stranger(buffer, work); }
};

// Returns 1 if an open socket owns the numbers of the SocketKnock that is in the frame.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_owns_knock(__sk_buff* buffer) {
  SocketKnock knock;
  if (!read_bytes(buffer, datagram_at, &knock, sizeof knock)) return 0;
  bpf_sock* socket = find_socket(buffer, knock.service, {knock.client, knock.client_port, knock.service_port});
  if (socket == nullptr) return 0;
  SocketView view;
  if (socket->state != BPF_TCP_LISTEN) view_open_socket(socket, view);
  if (const auto* splice = call<Splice*>(BPF_FUNC_sk_storage_get, &hover_splices_1, socket, 0ULL, 0ULL))
    splice->translate(view);
  call<long>(BPF_FUNC_sk_release, socket);
  return view.state == SocketState::open && view.owns({Proof::seq_and_ack, knock.seq, knock.ack}) ? 1 : 0;
}

// For a balancer's SocketKnock, returns the high word of the answer's pass. Otherwise zero.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_pass_for_knock(__sk_buff* buffer, uint32_t balancer) {
  SocketKnock knock;
  const GateTables* tables = find_gate().tables;
  if (tables == nullptr || !read_bytes(buffer, datagram_at, &knock, sizeof knock) || !knock.is_one()) return 0;
  const SocketKnock::Passes passes = knock.passes(tables->key, {balancer}, tables->self);
  if (knock.pass != passes.question || !is_held(tables->service, knock.service)) return 0;
  return static_cast<int>(passes.answer >> 32);
}

// For a control message. Swapping the addresses and the ports leaves both checksums as they are.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_answer_knock(__sk_buff* buffer) {
  struct Ends {
    uint32_t from, to;
    uint16_t from_port, to_port;
  } ends;
  alignas(8) uint8_t datagram[Knock::read_size];
  GateTables* tables = find_gate().tables;
  if (tables == nullptr || !read_bytes(buffer, ethernet_size + 12, &ends, sizeof ends) ||
      !read_bytes(buffer, datagram_at, datagram, sizeof datagram)) {
    return not_ours;
  }
  const Ipv4 balancer{__builtin_bswap32(ends.from)};
  if (const auto addressee = load<uint16_t>(datagram + SocketKnock::addressee_at);
      !serves_endpoints && datagram[1] == Knock::type && addressee >= SocketKnock::of_endpoint &&
      buffer->len == datagram_at + sizeof(SocketKnock)) {
    return buffer->ifindex == loopback_index ? send_inward(buffer) : pass_door(buffer, door_of(backend_id(addressee)));
  }
  if (Knock::is_in(datagram, tables->key, balancer, tables->self)) {
    tables->balancers.add(balancer);
  } else {
    const uint32_t word = datagram[1] == Knock::type ? hover_pass_for_knock(buffer, balancer.value) : 0;
    const uint64_t pass = uint64_t{word} << 32 | ~word;
    if (word == 0 || hover_owns_knock(buffer) != 1 ||
        !overwrite(buffer, datagram_at + SocketKnock::pass_at, &pass, sizeof pass))
      return not_ours;
  }
  ends = {ends.to, ends.from, ends.to_port, ends.from_port};
  if (!overwrite(buffer, ethernet_size + 12, &ends, sizeof ends)) return drop(Drop::send_failed);
  return buffer->ifindex == loopback_index ? not_ours : send(buffer, Address::of(balancer), {});
}

// For a datagram with a CountMark. A probe goes no further.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_count_arrival(__sk_buff* buffer) {
  auto* local = only_value<GateLocal>(&local_map);
  const Frame frame = reach(buffer, tunnelled_at + 1);
  if (local == nullptr || frame.begin + tunnelled_at + 1 > frame.end || buffer->tc_index == counted) return TC_ACT_OK;
  buffer->tc_index = counted;
  const uint8_t* label = frame.begin + datagram_at;
  local->arrivals.count({load32(frame.begin + ethernet_size + 12)},
                        counter_for(CountMark::path_in(label), buffer->len - tunnelled_at));
  return CountMark::is_probe(label) ? TC_ACT_SHOT : TC_ACT_OK;
}

HOVER_INLINE void take_from_process(__sk_buff* buffer) {
  call<long>(BPF_FUNC_skb_change_type, buffer, PACKET_HOST);
  if (auto* local = only_value<GateLocal>(&local_map))
    local->heard_process_ms.set(call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) / 1'000'000);
}

// The filter on the VLAN's own device gets such a frame. A tag of VLAN 0 gives only a priority.
HOVER_INLINE bool is_for_a_vlan(const __sk_buff* buffer) {
  return buffer->vlan_present != 0 && buffer->vlan_tci % 4096 != 0;
}

// The process gives back those that pass the policy. What it and the programs have handled has a tc_index.
HOVER_INLINE bool is_for_ipsec(const __sk_buff* buffer) {
  const auto* local = only_value<GateLocal>(&local_map);
  return local != nullptr && local->leaves_tunnels.get() && buffer->tc_index == 0 && buffer->ifindex != loopback_index;
}

// Checks the tunnel's headers. Returns TC_ACT_OK for a balancer's datagram.
HOVER_INLINE int open_tunnel(__sk_buff* buffer, const GateTables& tables, Label& label) {
  if (buffer->tc_index == from_process) take_from_process(buffer);
  if (buffer->pkt_type != PACKET_HOST || is_for_a_vlan(buffer)) return not_ours;
  if (buffer->protocol != __builtin_bswap16(ethertype_ipv4) || buffer->gso_size != 0) return not_ours;
  const Frame frame = reach(buffer, tunnelled_at);
  const uint8_t* outer = frame.begin + ethernet_size;
  if (outer + outer_size > frame.end || !is_tunnelled(outer, tables.self)) return not_ours;
  if (is_for_ipsec(buffer)) return not_ours;
  if (outer + outer_size + 1 <= frame.end && outer[outer_size] == control_format) return hover_answer_knock(buffer);
  if (buffer->ifindex == loopback_index) return send_inward(buffer);  // From a balancer on this host.
  // An endpoint's node has looked at the source.
  if (!serves_endpoints && !tables.balancers.contains({load32(outer + 12)})) return drop(Drop::untrusted_source);
  if (const Drop fault = read_label(outer + outer_size, frame.end, label); fault != Drop::none) return drop(fault);
  if (label.leg != Leg::to_gate) return drop(Drop::bad_tunnel);
  if (const uint64_t door = door_of(label.backend); door != 0) return pass_door(buffer, door);
  if (has_relays()) hover_hear_relay(load32(outer + 12));
  return CountMark::is_in(outer + outer_size) ? hover_count_arrival(buffer) : TC_ACT_OK;
}

HOVER_STEP(place_inbound) {
  Packet& packet = work.in.packet;
  work.in.calling = find_calling(gate.tables->service, packet.destination);
  packet.called = called_at(gate.tables->service, packet.destination);
  work.now_us = call<uint64_t>(BPF_FUNC_ktime_get_ns) / 1000;
  work.in.hash = hash_flow(gate.tables->key, packet.inbound_flow());
  return 0;
}

HOVER_INLINE Drop read_inbound(__sk_buff* buffer, Work& work) {
  const Packet& packet = work.in.packet;
  if (const auto fault = static_cast<Drop>(parse_tunnelled(buffer, work)); fault != Drop::none) return fault;
  place_inbound(buffer, work);
  if (work.in.calling == Calling::nobody) return Drop::not_service;
  if (packet.kind == PacketKind::fragment) return Drop::bad_fragment;  // Balancers reassemble.
  if (needs_checksum(packet) && is_damaged(buffer, work) != 0) return Drop::bad_checksum;
  return !packet.opens() || parse_syn(buffer, work) == TC_ACT_OK ? Drop::none : Drop::truncated;
}

// Its socket may have gone while it was in the merger.
HOVER_INLINE int take_merged(__sk_buff* buffer, Work& work) {
  const Packet& packet = work.in.packet;
  if (const auto fault = static_cast<Drop>(parse_plain(buffer, work)); fault != Drop::none) return drop(fault);
  bpf_sock* socket = find_socket(buffer, packet.destination, packet.inbound_flow());
  if (socket == nullptr) return drop(Drop::out_of_order);
  if (socket->state != BPF_TCP_LISTEN) view_open_socket(socket, work.socket);
  const bool taken = work.socket.owns(Numbers::of(packet)) && call<long>(BPF_FUNC_sk_assign, buffer, socket, 0ULL) == 0;
  call<long>(BPF_FUNC_sk_release, socket);
  return taken && call<long>(BPF_FUNC_skb_change_type, buffer, PACKET_HOST) == 0 ? TC_ACT_OK : drop(Drop::out_of_order);
}

HOVER_INLINE int take_tunnelled(__sk_buff* buffer, const GateView& gate, const Label& label, Work& work) {
  // Coming in again clears that.
  if (is_tracked(buffer)) return call<int>(BPF_FUNC_redirect, buffer->ifindex, uint64_t{BPF_F_INGRESS});
  work.in.step = static_cast<Step>(label.attempt);
  work.in.evidence = label.evidence;
  work.in.is_later_round = label.is_later_round();
  work.in.lacks_room = gate.tables->lacks_room_for(label);
  if (const Drop fault = read_inbound(buffer, work); fault != Drop::none)
    return fault == Drop::not_tcp ? take_udp(buffer, work) : drop(fault);

  const Packet& packet = work.in.packet;
  bpf_sock* socket =
      work.in.calling == Calling::this_host ? find_socket(buffer, packet.destination, packet.inbound_flow()) : nullptr;
  if (socket != nullptr) view_socket(buffer, packet.destination, packet.inbound_flow(), socket, work.socket);
  Splice* splice = socket != nullptr ? follow_splice(socket, work.in.hash, work.socket) : nullptr;
  if (packet.opens() && refuses_family_of(packet.source)) work.socket.listener = Listener::none;
  ByStep parts{buffer, work};
  if (judge_splice(buffer, work, splice) == 0) judge_with(work.socket, packet, parts);
  if (socket != nullptr) await_new_mtu(socket, work);
  if (work.judgement.action == Action::answer) narrow_answer(buffer, work);
  if (packet.opens() && work.socket.state == SocketState::open && work.judgement.action == Action::deliver)
    challenge_syn(buffer, work);
  if (splice != nullptr && socket != nullptr && work.judgement.action == Action::deliver && !work.judgement.replaced)
    work.overshoot = overshoot_of(socket, packet);
  if (work.overshoot != 0) pass_ack_alone(buffer, work, splice);
  if (splice == nullptr && work.socket.state == SocketState::time_wait) rebuild_splice(buffer, work);
  follow_echo(buffer, socket, work);
  follow_life(buffer, socket, splice, work);
  const int action = act(buffer, socket, splice, work);
  if (socket != nullptr) call<long>(BPF_FUNC_sk_release, socket);
  return action;
}

HOVER_INLINE int take_in(__sk_buff* buffer) {
  const GateView gate = find_gate();
  if (gate.tables == nullptr) return not_ours;
  const bool is_merged = buffer->tc_index == merging;
  Label label;
  if (const int action = is_merged ? TC_ACT_OK : open_tunnel(buffer, *gate.tables, label); action != TC_ACT_OK)
    return action;

  if (const int action = is_merged ? declined : hover_take_routine(buffer); action != declined) return action;
  return at_desk(TC_ACT_SHOT, [&](Work& work) __attribute__((always_inline)) {
    return is_merged ? take_merged(buffer, work) : take_tunnelled(buffer, gate, label, work);
  });
}

}  // namespace hover
