// SPDX-License-Identifier: MIT OR GPL-2.0
// Lets a container call a service whose address its host has. Its packets get a mark, with which the
// kernel does not take that address for its own. So they meet the host's firewall and NAT, and are forwarded, just as
// before the host had the address. hover_take_reply() marks the replies. See journal/own-calls.md.
#pragma once

#include "bpf/gate/own_calls/own_calls.hpp"
#include "bpf/gate/reply.hpp"

// Where each of the latest calls was sent, as a Served.
struct GuestCalls {
  int (*type)[BPF_MAP_TYPE_LRU_HASH];
  int (*max_entries)[16'384];
  uint64_t* key;
  uint32_t* value;
};

// The next process takes it over.
extern "C" {
[[gnu::section(".maps")]] GuestCalls hover_guests_1;  // NOLINT(misc-definitions-in-headers)
}

namespace hover {
namespace detail {

// Null if the call is not among the latest.
HOVER_INLINE const Served* where_sent(const PlainSegment& segment) {
  const uint64_t key = call_key(segment);
  return call<const Served*>(BPF_FUNC_map_lookup_elem, &hover_guests_1, &key);
}

// An earlier call on the same ports is forgotten, even if the host has given up the address since.
HOVER_INLINE void record_call(const PlainSegment& syn) {
  const uint64_t key = call_key(syn);
  if (!is_local(syn.destination)) {
    if (where_sent(syn) != nullptr) call<long>(BPF_FUNC_map_delete_elem, &hover_guests_1, &key);
    return;
  }
  const Served where = where_served(syn.destination, syn.destination_port);
  call<long>(BPF_FUNC_map_update_elem, &hover_guests_1, &key, &where, uint64_t{BPF_ANY});
}

HOVER_INLINE bool may_be_uplink(uint32_t index) {
  const auto* local = only_value<GateLocal>(&local_map);
  return local != nullptr && local->mixed_ways[index % GateLocal::way_cells].get() == index;
}

}  // namespace detail

// For a frame that has come in from a container. A new call goes where its door is served, and an open one to where its
// other end is. The record is for calls that the host has taken under no socket of that name, as with a cookie or NAT.
HOVER_INLINE int route_guest_call(__sk_buff* buffer) {
  detail::PlainSegment segment;
  if (!detail::read_arrival(buffer, segment)) return not_ours;
  if (segment.opens) detail::record_call(segment);
  if (!is_local(segment.destination))
    return detail::may_be_uplink(buffer->ifindex) ? hover_take_reply(buffer) : not_ours;
  const Served* sent = detail::where_sent(segment);
  if ((sent == nullptr || *sent != Served::here) && !detail::has_server_here(buffer, segment)) buffer->mark = call_mark;
  return not_ours;
}

// For a segment of the host's. A guest's call may be off the record, as when its device came while the gate had no
// process. It is then known by having no router on its way. Returns 1 or 0. NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_is_for_guest(__sk_buff* buffer) {
  detail::PlainSegment segment;
  if (!detail::read_plain_segment(buffer, segment)) return 0;
  if (detail::where_sent(segment.reversed()) != nullptr) return 1;
  const bool ipv4 = segment.source.is_ipv4();
  alignas(8) bpf_fib_lookup route{};
  if (!read_source(buffer, route) ||
      find_route(buffer, device(&GateLocal::own_device), segment.destination, {}, route) != BPF_FIB_LKUP_RET_SUCCESS) {
    return 0;
  }
  const auto* next_hop = reinterpret_cast<const uint8_t*>(route.ipv6_dst);
  const bool is_direct = (ipv4 ? Address::from_ipv4(next_hop) : Address::from_ipv6(next_hop)) == segment.destination;
  const auto* local = only_value<GateLocal>(&local_map);
  if (local == nullptr || !is_direct || route.ifindex == local->fleet_device) return 0;
  return local->other_ways[route.ifindex % GateLocal::way_cells].get() != route.ifindex ? 1 : 0;
}

// For a packet from a service's address. The host answers a guest's long IPv6 packet from the address that it was for.
// Returns 1 or 0. NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_is_too_big_for_guest(__sk_buff* buffer) {
  constexpr uint8_t too_big = 2;
  uint8_t ip[41];
  if (buffer->protocol != __builtin_bswap16(ethertype_ipv6) || !read_bytes(buffer, ethernet_size, ip, sizeof ip) ||
      ip[6] != protocol::icmpv6 || ip[40] != too_big || !detail::forwards_guests(false)) {
    return 0;
  }
  const auto* local = only_value<GateLocal>(&local_map);
  const uint32_t way = buffer->ifindex;
  return local != nullptr && local->other_ways[way % GateLocal::way_cells].get() != way ? 1 : 0;
}

// For a SYN-ACK of the host's that is about to leave. A guest's call can lack its mark, and must then hang rather than
// reach the wrong server. On a host that forwards for no guest, a door that is open may be an older balancer's way in.
HOVER_STEP(answers_stray_guest) {
  const Packet& packet = work.in.packet;
  const Served door = detail::where_served(packet.source, packet.source_port);
  if (door == Served::here || (door != Served::elsewhere && !detail::forwards_guests(packet.source.is_ipv4())))
    return 0;
  // A call that the host took before its door changed may be connected already.
  const Served* sent =
      detail::where_sent({packet.destination, packet.source, packet.destination_port, packet.source_port});
  return sent != nullptr && *sent == Served::here ? 0 : hover_is_for_guest(buffer);
}

// For a SYN from a balancer. If a guest's call to the fleet were answered here, its later segments would meet that
// socket without passing the gate.
HOVER_INLINE bool is_own_guests(const Packet& syn) {
  if (!detail::forwards_guests(syn.source.is_ipv4())) return false;
  const Served* sent = detail::where_sent({syn.source, syn.destination, syn.source_port, syn.destination_port});
  return sent != nullptr && *sent != Served::here;
}

// No relay or router has a way to a guest.
HOVER_STEP(must_go_directly) {
  if (!has_relays() && gate.tables->router_count == 0) return 0;
  return detail::forwards_guests(work.in.packet.source.is_ipv4()) ? hover_is_for_guest(buffer) : 0;
}

HOVER_STEP(send_to_guest) { return send(buffer, work.in.packet.destination, work.in.hash); }

}  // namespace hover
