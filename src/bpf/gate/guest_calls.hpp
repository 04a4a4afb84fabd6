// SPDX-License-Identifier: MIT OR GPL-2.0
// Lets a container call a service whose address its host has. Its packets get a mark, with which the
// kernel does not take that address for its own. So they meet the host's firewall and NAT, and are forwarded, just as
// before the host had the address. hover_take_reply() marks the replies. See journal/own-calls.md.
#pragma once

#include "bpf/gate/own_calls.hpp"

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

HOVER_INLINE uint64_t call_key(const PlainSegment& segment) {
  return remix(local_key(segment.source, segment.source_port)) ^
         local_key(segment.destination, segment.destination_port);
}

HOVER_INLINE bool was_sent(const PlainSegment& segment, Served where) {
  const uint64_t key = call_key(segment);
  const auto* served = call<const Served*>(BPF_FUNC_map_lookup_elem, &hover_guests_1, &key);
  return served != nullptr && *served == where;
}

}  // namespace detail

// For a frame that has come in from a container. A new call goes where its door is served, and an open one to where its
// other end is. The record is for calls that the host has taken under no socket of that name, as with a cookie or NAT.
HOVER_INLINE int route_guest_call(__sk_buff* buffer) {
  detail::PlainSegment segment;
  if (!detail::read_arrival(buffer, segment) || !is_local(segment.destination)) return not_ours;
  if (segment.opens) {
    const Served* door = find_served(segment.destination, segment.destination_port);
    const Served where = door != nullptr ? *door : Served::here;
    const uint64_t key = detail::call_key(segment);
    call<long>(BPF_FUNC_map_update_elem, &hover_guests_1, &key, &where, uint64_t{BPF_ANY});
  }
  if (!detail::was_sent(segment, Served::here) && !detail::has_server_here(buffer, segment)) buffer->mark = call_mark;
  return not_ours;
}

// For a SYN-ACK of the host's. A firewall can replace the mark, and another pool's call must then hang rather than
// reach this host's server. Returns 1 or 0. NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_answers_stray_guest(__sk_buff* buffer) {
  detail::PlainSegment segment;
  return detail::read_plain_segment(buffer, segment) && detail::was_sent(segment.reversed(), Served::elsewhere) ? 1 : 0;
}

}  // namespace hover
