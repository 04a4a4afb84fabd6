// SPDX-License-Identifier: MIT OR GPL-2.0
// How a client's packet travels inside the fleet: in UDP, either bare (GUE variant 1, to and from routers) or behind a
// label (GUE variant 0 with two private words, between balancers and gates).
#pragma once

#include "packet/address.hpp"
#include "packet/parse.hpp"

namespace hover {

inline constexpr uint16_t data_port = 6080;
inline constexpr uint8_t control_format = 1;  // A control message starts with it, and a label does not.
inline constexpr uint32_t label_size = 12;
inline constexpr uint32_t tunnel_overhead = 20 + 8 + label_size;

// Which leg of its way a packet is on.
enum class Leg : uint8_t {
  to_gate,   // From a balancer to the backend's gate.
  detour,    // To a peer balancer, which passes it to the gate.
  bounce,    // Back from a gate that would not take it.
  fragment,  // To a peer balancer that is to decide: it gathers this packet's fragments, or is a deputy.
  reply,     // From a gate to a balancer, which sends it on to the client.
};

// Why the balancer chose the backend.
enum class Evidence : uint8_t {
  table = 0,    // A SYN, placed by the Maglev table.
  tracked = 1,  // A tracking entry. For a SYN: the gate may know it already, and is to bounce it otherwise.
  stamp = 2,    // The timestamp's echo.
  lookup = 3,   // The gate has just said that it owns the connection. Such a packet is never bounced.
  // No SYN has a stamp, so for a SYN that value means: the table chose this gate, but it is over its share. It is to
  // bounce the SYN unless it knows it already.
  surplus = stamp,
};
// The label has room for 16. 0.6.1 drops a packet with a value above 3, so one is sent only after an upgrade's finish.
inline constexpr Evidence last_evidence = Evidence::lookup;

// A SYN is hashed so many times at most to find a gate. If that gate bounces it, the next round begins.
inline constexpr uint32_t attempts_per_round = 8;
inline constexpr uint32_t syn_rounds = 4;
// Where a pool is balanced by load, gates that have no room may pass a SYN on for longer.
inline constexpr uint32_t syn_rounds_by_load = 16;

struct Label {
  static constexpr uint8_t pass_on_bit = syn_rounds_by_load * attempts_per_round;

  BackendId backend = {};
  Leg leg = Leg::to_gate;
  Evidence evidence = Evidence::table;
  uint8_t attempt = 0;  // For a SYN, how often it has been hashed again, and `pass_on_bit`.
  uint32_t table = 0;   // The low bits of the counter of the backend set that the balancer's table was built from.

  [[nodiscard]] HOVER_INLINE uint32_t round() const { return attempt % pass_on_bit / attempts_per_round; }
  [[nodiscard]] HOVER_INLINE bool is_later_round() const { return round() != 0; }
  // Whether the balancer promises the SYN another round, so that a gate may bounce it just for being crowded.
  [[nodiscard]] HOVER_INLINE bool may_be_passed_on() const { return attempt >= pass_on_bit; }
  HOVER_INLINE void let_pass_on() {
    if (round() + 1 < syn_rounds_by_load) attempt |= pass_on_bit;
  }
};

// GUE's first two bits are the variant. A bare IPv4 or IPv6 header starts with 01.
HOVER_INLINE bool is_labelled(uint8_t first_byte) { return first_byte >> 6 == 0; }

HOVER_INLINE void write_label(uint8_t* at, const Label& label, bool inner_is_ipv4) {
  store32(at, (label_size - 4) / 4 << 24 | (inner_is_ipv4 ? protocol::ipv4 : protocol::ipv6) << 16);
  store16(at + 4, index_of(label.backend));
  at[6] = static_cast<uint8_t>(label.leg) << 4 | static_cast<uint8_t>(label.evidence);
  at[7] = label.attempt;
  store32(at + 8, label.table);
}

[[nodiscard]] HOVER_INLINE Drop read_label(const uint8_t* at, const uint8_t* end, Label& label) {
  if (at + label_size > end) return Drop::truncated;
  const bool well_formed = at[0] == (label_size - 4) / 4 && (at[1] == protocol::ipv4 || at[1] == protocol::ipv6) &&
                           load16(at + 2) == 0 && load16(at + 4) < max_backends &&
                           (at[6] & 0x0f) <= static_cast<uint8_t>(last_evidence) &&
                           at[6] >> 4 <= static_cast<uint8_t>(Leg::reply);
  if (!well_formed) return Drop::bad_tunnel;
  label = {backend_id(load16(at + 4)), static_cast<Leg>(at[6] >> 4), static_cast<Evidence>(at[6] & 0x0f), at[7],
           load32(at + 8)};
  return Drop::none;
}

}  // namespace hover
