// A balancer's decision for UDP, plain or QUIC. The packet path makes the one offer that is nearly always right, and
// leaves any other to balancer/udp/search.hpp. See packet/udp/offer.hpp.
#pragma once

#include "packet/balancer/udp/evidence.hpp"
#include "packet/udp/datagram.hpp"
#include "packet/udp/offer.hpp"
#include "packet/udp/quic.hpp"

namespace hover {

// QUIC implementations send no longer packet until a probe of that size has passed.
inline constexpr uint32_t longest_unprobed_quic = 1400;

// What a datagram is to its door.
enum class UdpUse : uint8_t { unserved, plain, quic };

// For a packet that parse_udp() has read. It sets `called`.
[[nodiscard]] HOVER_INLINE UdpUse recognise_udp(const Tables& tables, Packet& packet) {
  const bool is_fragment = packet.kind == PacketKind::fragment;
  if (packet.destination_port == 0 && !is_fragment) return UdpUse::unserved;
  packet.called = called_name_in_udp(packet.destination);
  const uint16_t port = is_fragment ? 0 : packet.destination_port;
  const uint32_t number = tables.doors.find(DoorTable::key_of(packet.called, !packet.destination.is_ipv4(), port));
  if (number == DoorTable::absent) return UdpUse::unserved;
  return !is_fragment && tables.udp.is_quic[bounded(number, DoorTable::numbers)].get() ? UdpUse::quic : UdpUse::plain;
}

// Both steps, for a packet that parse() has refused as not TCP's.
[[nodiscard]] inline UdpUse read_udp(const Tables& tables, const uint8_t* begin, const uint8_t* end, Packet& packet) {
  packet = {};
  return parse_udp(begin, end, end - begin, packet) ? recognise_udp(tables, packet) : UdpUse::unserved;
}

// A parsed datagram, as far as its placement goes.
struct UdpTraits {
  QuicHeader quic;  // It is invalid without QUIC, and in an ICMP error.
  bool is_quic = false;
  bool may_open = false;

  HOVER_INLINE static UdpTraits of(const Packet& packet, UdpUse use, const uint8_t* payload, const uint8_t* end) {
    if (packet.kind != PacketKind::datagram) return {};
    if (use != UdpUse::quic) return {.may_open = true};
    const QuicHeader header = parse_quic<QuicSender::client>(payload, end);
    return {header, true, header.opens()};
  }

  // Calls `visit(hash, length)` for each ID that it may carry, given the lengths that servers' IDs have.
  HOVER_INLINE void for_each_id(const Tables& tables, auto visit) const {
    const uint32_t own = quic.kind == QuicKind::one_rtt ? UINT32_MAX : 1U << quic.id_length % 32;
    const uint32_t lengths = is_quic ? tables.udp.id_lengths.get() & own : 0;
#pragma GCC unroll 1
    for (uint32_t length = IdBytes::shortest; length <= IdBytes::longest; ++length) {
      if ((lengths >> length & 1) != 0) visit(FlowHash{quic.id.hash(tables.key, length)}, length);
    }
  }

  // The hash that its server's gate claims, or zero. A client makes up the ID of its first packets.
  [[nodiscard]] HOVER_INLINE FlowHash server(const Tables& tables) const {
    return {is_quic && !quic.opens() ? quic.id.hash(tables.key, tables.udp.id_field) : 0};
  }
};

// `is_last` says that the gate is to drop the datagram instead of bouncing it.
HOVER_INLINE Verdict offer_udp(const Tables& tables, BackendId gate, UdpOffer offer, bool is_last = false) {
  Verdict verdict = forward(tables, gate, tables.route(gate), is_last ? Evidence::lookup : Evidence::tracked);
  verdict.label.attempt = offer.pack();
  return verdict;
}

// The verdict has no next hop unless the flow is tracked. A silent gate keeps its clients, but gets no new ones.
template <typename View>
HOVER_INLINE Verdict follow_tracked_flow(const View& view, FlowHash hash, bool is_quic, bool may_open) {
  const Tracked entry = find_tracked_flow(view, hash);
  const Tables& tables = view.tables();
  if (!entry) return {};
  if (may_open && tables.route(entry.backend()).silent) [[unlikely]] {
    if (is_quic || tables.udp.is_lost[bounded(index_of(entry.backend()), max_backends)].get())
      return {.slow_task = SlowTask::udp_search};
  }
  return offer_udp(tables, entry.backend(), {is_quic ? Fit::sure : Fit::old_address});
}

// In a flood, most of the datagrams that seem to be claimed are fakes that do so by chance.
template <typename View>
HOVER_INLINE bool may_search(const View& view, Engine engine, FlowHash hash) {
  Tables& tables = view.tables();
  const auto index = static_cast<uint32_t>(engine);
  return tables.udp.searches[index].spend() ||
         (tables.turned_away.comes_again(hash) && tables.udp.second_searches[index].spend());
}

// For a router's datagram that is not tracked. If no gate claims it, it is new or a fake, and only the table's choice
// can know it. That gate takes it as a new client's if it can be one, and otherwise only on its own records.
template <typename View>
HOVER_INLINE Verdict place_udp(const View& view, Engine engine, FlowHash hash, const Verdict& placed, bool may_open,
                               bool is_claimed, bool may_be_elsewhere) {
  if (is_claimed || may_be_elsewhere) {
    if (may_search(view, engine, hash)) return {.slow_task = SlowTask::udp_search};
    if (is_claimed) return Verdict::drop(Drop::over_budget);
  }
  if (!placed.next_hop) return may_open ? placed : Verdict::drop(Drop::no_owner);
  return offer_udp(view.tables(), placed.label.backend, {may_open ? Fit::none : Fit::fresh_address}, !may_open);
}

// A probe that is too long for the tunnel would arrive in fragments, and then so would all that follows it.
HOVER_INLINE Drop check_quic(const Tables& tables, const Packet& packet, const UdpTraits& traits) {
  if (!traits.is_quic) return Drop::none;
  if (traits.quic.kind == QuicKind::invalid) return Drop::truncated;
  const bool is_too_long = packet.length > longest_unprobed_quic && packet.length + tunnel_overhead > tables.mtu;
  return is_too_long && traits.quic.kind == QuicKind::one_rtt ? Drop::bad_fragment : Drop::none;
}

// How the threads decide a whole datagram that has been recognised. XDP takes the same steps apart.
inline Verdict decide_udp(const TableView& view, const uint8_t* begin, UdpUse use, Arrival& arrival,
                          const Label& label) {
  const Packet& packet = arrival.packet;
  const UdpTraits traits = UdpTraits::of(packet, use, begin + packet.payload_at, begin + packet.length);
  if (const Drop fault = check_quic(view.tables(), packet, traits); fault != Drop::none) return Verdict::drop(fault);
  arrival.to = view.tables().destination_of(packet.inbound_flow(), arrival.hash);
  arrival.refusals = label.attempt;
  if (arrival.bounced) return {.slow_task = SlowTask::udp_search};
  const Verdict tracked = follow_tracked_flow(view, arrival.hash, traits.is_quic, traits.may_open);
  if (tracked.next_hop) return tracked;
  bool is_claimed = tracked.slow_task != SlowTask::none || may_have_claimant(view, arrival.hash);
  traits.for_each_id(view.tables(),
                     [&](FlowHash id, uint32_t /*length*/) { is_claimed |= may_have_claimant(view, id); });
  if (const FlowHash server = traits.server(view.tables()); server.bits != 0)
    is_claimed |= may_have_claimant(view, server);
  const Verdict placed = place_syn(view.tables(), arrival);
  const auto has_other = [&](const RecentTable& table) {
    return has_other_choice(view.tables(), arrival.hash, table, placed);
  };
  return place_udp(view, Engine::sockets, arrival.hash, placed, traits.may_open, is_claimed,
                   may_have_begun_elsewhere(view.tables(), arrival, has_other));
}

}  // namespace hover
