// The one decision that a balancer makes for each packet. It makes no system call and allocates nothing, and the socket
// threads, XDP and the simulation all run this same code. The file builds upward to decide_datagram().
#pragma once

#include "packet/balancer/floods/screen.hpp"
#include "packet/balancer/paths/relay.hpp"
#include "packet/balancer/tcp/stream.hpp"
#include "packet/balancer/tcp/syn.hpp"
#include "packet/balancer/udp/decide.hpp"

namespace hover {

template <typename View>
HOVER_INLINE bool admits_fragment(const View& view, const Packet& packet) {
  const uint64_t sender = packet.source.is_ipv4() ? packet.source.tail : packet.source.head;
  const uint64_t share = bounded(remix(sender ^ view.tables().key.first) % Credits::sources, Credits::sources);
  Credits& credits = view.credits();
  return credits.fragments_by_source[share].spend() || credits.fragments.spend() ||
         credits.fragments_by_address[bounded(packet.called % Credits::addresses, Credits::addresses)].spend();
}

// Decides a parsed packet that came by `label`'s leg. One from a router has the default label.
template <typename View>
HOVER_INLINE Verdict decide_arrival(const View& view, const Arrival& arrival, Label label) {
  const Packet& packet = arrival.packet;
  const bool opens = packet.opens();  // Read once, so that a caller which knows it gets only the code for that case.
  if (packet.kind == PacketKind::fragment) {
    if (!admits_fragment(view, packet)) return Verdict::drop(Drop::over_budget);
    return {.slow_task = label.leg == Leg::fragment ? SlowTask::gather_fragment : SlowTask::route_fragment};
  }
  if (label.leg == Leg::detour && opens) {
    if (const Verdict verdict = relay_syn(view.tables(), arrival, label); verdict.fate() != Fate::held) return verdict;
  }
  if (label.leg == Leg::detour) {
    const Route route = view.tables().route(label.backend);
    if (!route.next_hop || route.detour) return Verdict::drop(Drop::no_backend);  // One hop at most.
    label.leg = Leg::to_gate;
    return {route.next_hop, label};
  }
  if (opens) return decide_syn(view, arrival, label);
  // An ICMP error quotes the server's sequence number, which only the gate can check.
  if (packet.kind == PacketKind::too_big) return ask_for_lookup(view, arrival, may_be_claimed(view, arrival.hash));
  if (RouterProbes::is_one(packet)) {
    view.tables().router_probes.note(packet);
    return Verdict::drop(Drop::probe);
  }
  if (is_reply_probe(packet)) return return_reply_probe(view.tables(), arrival);
  return decide_mid_stream(view, arrival, label);
}

// A packet is screened once, as it comes from a router. A block that is older than a service may cover its probes.
HOVER_INLINE bool is_screened(const Packet& packet, const Label& label) {
  return label.leg == Leg::to_gate && !is_reply_probe(packet);
}

// Who sent the packet that begins at `ip`. An ICMP error's `source` is the client that it quotes, and both are
// screened.
HOVER_INLINE Address sender_of(const uint8_t* ip, const uint8_t* end, const Packet& packet) {
  if (packet.kind != PacketKind::too_big || ip + 24 > end) return packet.source;
  return packet.destination.is_ipv4() ? Address::from_ipv4(ip + 12) : Address::from_ipv6(ip + 8);
}

// Decides the bare IP packet in [begin, end), and fills in `arrival`.
template <typename View>
[[nodiscard]] HOVER_INLINE Verdict decide_packet(const View& view, const uint8_t* begin, const uint8_t* end,
                                                 Arrival& arrival, const Label& label = {}, const Screen& screen = {}) {
  const Drop fault = parse(begin, end, arrival.packet, Seek::except_in_syns);
  const UdpUse udp = fault == Drop::not_tcp ? read_udp(view.tables(), begin, end, arrival.packet) : UdpUse::unserved;
  if (udp == UdpUse::unserved && fault != Drop::none) return Verdict::drop(fault);
  if (udp == UdpUse::unserved && !arrival.recognise(view.tables())) return Verdict::drop(Drop::not_service);
  if (const Packet& packet = arrival.packet; is_screened(packet, label)) {
    Drop reason = screen.judge(view.tables().key, packet.source, packet.opens());
    if (reason == Drop::none && packet.kind == PacketKind::too_big)
      reason = screen.judge(view.tables().key, sender_of(begin, end, packet), false);
    if (reason != Drop::none) return Verdict::drop(reason);
  }
  arrival.complete(view.tables().key, label);
  if (udp != UdpUse::unserved && arrival.packet.kind != PacketKind::fragment && label.leg != Leg::detour)
    return decide_udp(view, begin, udp, arrival, label);
  arrival.direct(view.tables());
  Verdict verdict = decide_arrival(view, arrival, label);
  hand_to_deputy(view.tables(), arrival.hash, label, verdict);
  return verdict;
}

// Checks a datagram that `source` sent to the data port: a router's bare packet, or a peer's or gate's labelled one.
[[nodiscard]] HOVER_INLINE Drop open_datagram(const Tables& tables, Ipv4 source, const uint8_t* begin,
                                              const uint8_t* end, Label& label, uint32_t& packet_at) {
  if (begin + 1 > end) return Drop::truncated;
  if (is_labelled(*begin) && *begin != control_format) {
    if (const Drop fault = read_label(begin, end, label); fault != Drop::none) return fault;
    if (label.leg == Leg::to_gate) return Drop::bad_tunnel;
    packet_at += label_size;
  }
  if (*begin == control_format && tables.is_deaf.get() != 0) return Drop::none;  // Its MAC is checked later.
  const bool is_from_gate = label.leg == Leg::bounce || label.leg == Leg::reply;
  const bool trusted = is_from_gate ? tables.route(label.backend).next_hop == source : tables.trusted.contains(source);
  return trusted ? Drop::none : Drop::untrusted_source;
}

template <typename View>
[[nodiscard]] HOVER_INLINE Verdict decide_datagram(const View& view, Ipv4 source, const uint8_t* begin,
                                                   const uint8_t* end, Arrival& arrival, const Screen& screen = {}) {
  Label label;
  const Drop fault = open_datagram(view.tables(), source, begin, end, label, arrival.packet_at);
  if (fault != Drop::none) return Verdict::drop(fault);
  if (*begin == control_format) {
    arrival.packet.source = Address::of(source);
    arrival.packet.length = end - begin;
    return {.slow_task = SlowTask::message};
  }
  if (label.leg == Leg::reply) {
    const Drop reason = parse_reply(view.tables(), begin + arrival.packet_at, end, arrival.packet);
    if (reason != Drop::none) return Verdict::drop(reason);
    arrival.hash = hash_flow(view.tables().key, arrival.packet.outbound_flow());
    return {.slow_task = SlowTask::relay_reply};
  }
  return decide_packet(view, begin + arrival.packet_at, end, arrival, label, screen);
}

}  // namespace hover
