// How the XDP program sends a frame on an Exit, and takes and gives VLAN tags. The rare steps are global functions, so
// that the verifier checks them once and the usual packet's code stays short.
#pragma once

#include "bpf/balancer/pulse.hpp"
#include "bpf/balancer/tables_map.hpp"
#include "bpf/frame.hpp"
#include "packet/balancer/tables.hpp"

extern "C" {
[[gnu::section(".maps")]] MappedValue pulse_map;  // NOLINT(misc-definitions-in-headers)
}

namespace hover {

inline constexpr uint16_t ethertype_vlan = 0x8100;
inline constexpr int vlan_tag_size = 4;
inline constexpr int no_tag = -1;

// Moves the frame's start, and its two addresses with it.
HOVER_INLINE bool move_addresses(xdp_md* context, int by) {
  const Frame before(context);
  if (before.begin + ethernet_size > before.end) return false;
  const auto head = load<uint64_t>(before.begin);
  const auto tail = load<uint32_t>(before.begin + 8);
  if (call<long>(BPF_FUNC_xdp_adjust_head, context, by) != 0) return false;
  const Frame frame(context);
  if (frame.begin + ethernet_size > frame.end) return false;
  store(frame.begin, head);
  store(frame.begin + 8, tail);
  return true;
}

HOVER_INLINE bool add_tag(xdp_md* context, uint16_t tag) {
  if (!move_addresses(context, -vlan_tag_size)) return false;
  const Frame frame(context);
  if (frame.begin + ethernet_size + vlan_tag_size > frame.end) return false;
  store32(frame.begin + 12, uint32_t{ethertype_vlan} << 16 | tag);
  return true;
}

// The outlet that leads back to the routers on the card that this frame came to, or Exits::unknown_outlet. A session
// that is not up yet may be on any of the card's VLANs.
HOVER_INLINE uint32_t hello_outlet(xdp_md* context, const Exits& exits, bool session_is_up) {
  const Frame frame(context);
  if (frame.begin + ethernet_size > frame.end) return Exits::unknown_outlet;
  const uint32_t number = exits.card_with(mac_in(load<uint64_t>(frame.begin)));
  if (number == Exits::max_cards) return Exits::unknown_outlet;
  const Exits::Card& card = exits.cards[bounded(number, Exits::max_cards)];
  return session_is_up || card.has_vlans.get() == 0 ? card.hello_outlet.get() : Exits::unknown_outlet;
}

// NOLINTBEGIN(misc-definitions-in-headers)

// Takes the tag off a frame for a card that has VLANs, or a tag that gives only a priority. Returns it, or no_tag.
extern "C" [[gnu::noinline]] int hover_take_tag(xdp_md* context) {
  const auto* pulse = only_value<Pulse>(&pulse_map);
  const Frame frame(context);
  if (pulse == nullptr || frame.begin + ethernet_size + vlan_tag_size > frame.end) return no_tag;
  if (load16(frame.begin + 12) != ethertype_vlan) return no_tag;
  const uint16_t tag = load16(frame.begin + ethernet_size);
  const uint32_t card = pulse->exits.card_with(mac_in(load<uint64_t>(frame.begin)));
  if (card == Exits::max_cards) return no_tag;
  if (tag % 4096 != 0 && pulse->exits.cards[bounded(card, Exits::max_cards)].has_vlans.get() == 0) return no_tag;
  return move_addresses(context, vlan_tag_size) ? tag : no_tag;
}

// It finds the path by itself, since the caller has no stack to keep that on.
extern "C" [[gnu::noinline]] uint64_t hover_look_up_way(uint64_t card_mac, uint32_t next_hop, uint32_t backend,
                                                        uint64_t hash) {
  auto* pulse = only_value<Pulse>(&pulse_map);
  auto* tables = only_value<Tables>(&tables_map);
  if (pulse == nullptr || tables == nullptr) return 0;
  return pulse->exits.look_up(card_mac, {next_hop}, tables->paths.path_for(backend_id(backend), {hash})).word;
}

extern "C" [[gnu::noinline]] int hover_use_outlet(xdp_md* context, uint32_t number) {
  if (number == Exit::own_gate) return XDP_PASS;
  const auto* pulse = only_value<Pulse>(&pulse_map);
  const Frame frame(context);
  if (pulse == nullptr || frame.begin + ethernet_size > frame.end) return XDP_ABORTED;
  const Outlet& outlet = pulse->exits.outlets[bounded(number, Exits::max_outlets)];
  const uint64_t mac = outlet.mac.get();
  store(frame.begin + 6, static_cast<uint32_t>(mac));
  store(frame.begin + 10, static_cast<uint16_t>(mac >> 32));
  if (const uint16_t vlan = outlet.vlan.get(); vlan != 0 && !add_tag(context, vlan)) return XDP_ABORTED;
  const uint32_t other_card = outlet.other_card.get();
  return other_card == 0 ? XDP_TX : call<int>(BPF_FUNC_redirect, other_card, 0ULL);
}

extern "C" [[gnu::noinline]] uint32_t hover_hello_outlet(xdp_md* context, bool session_is_up) {
  const auto* pulse = only_value<Pulse>(&pulse_map);
  return pulse != nullptr ? hello_outlet(context, pulse->exits, session_is_up) : Exits::unknown_outlet;
}

// NOLINTEND(misc-definitions-in-headers)

// The way to a node of the fleet, for a frame that came to the card with this address.
HOVER_INLINE Exit way_to(const Pulse& pulse, uint64_t card_mac, Ipv4 next_hop, BackendId backend, FlowHash hash) {
  if (const uint64_t only = pulse.exits.only_exit.get(); only != 0) [[likely]]
    return {only};
  return {hover_look_up_way(mac_in(card_mac), next_hop.value, index_of(backend), hash.bits)};
}

// The action that sends a frame which is addressed from its card to the neighbour. The frame's bounds are then void.
HOVER_INLINE int leave_by(xdp_md* context, uint32_t outlet) {
  if (outlet == Exit::same_card) [[likely]]
    return XDP_TX;
  return hover_use_outlet(context, outlet);
}

}  // namespace hover
