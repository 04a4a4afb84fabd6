// SPDX-License-Identifier: MIT OR GPL-2.0
// The paths from a balancer to a gate. A fabric picks a link by a hash of the outer ports, so each outer source port is
// one path. Both ends count a sample of the packets, by path and size, and the difference is what was lost.
#pragma once

#include "packet/tunnel.hpp"

namespace hover {

inline constexpr uint32_t path_count = 16;
inline constexpr uint16_t first_path_port = 61'440;  // Above the ports that Linux hands out.

// A card picks a queue by those ports too, and 16 would fill few of its queues. So while nothing is lost, each path has
// this many ports, and a flow's hash picks one. Probes take only the first, and so does every flow while there is a
// fault.
inline constexpr uint32_t ports_per_path = 256;
static_assert(first_path_port + ports_per_path * path_count - 1 <= 0xffff);

// With the tunnel's headers, a packet of this size fits any link. A longer one is called large.
inline constexpr uint32_t largest_small_packet = 576 - tunnel_overhead;

// Each path has a counter for small packets and one for large ones.
inline constexpr uint32_t path_counters = 2 * path_count;

HOVER_INLINE uint32_t counter_for(uint32_t path, uint32_t packet_size) {
  return path % path_count + (packet_size > largest_small_packet ? path_count : 0);
}

// Five bits of a label that ask the gate to count the packet, and name its path. The source port would not do for that:
// it is lost when a datagram is reassembled.
struct CountMark {
  static constexpr uint32_t table_mask = (1U << 27) - 1;  // What the mark leaves of Label::table.

  HOVER_INLINE static void write(uint8_t* label, uint32_t path) {
    label[8] = (label[8] & 7) | 0x80 | path % path_count << 3;
  }
  HOVER_INLINE static bool is_in(const uint8_t* label) { return (label[8] & 0x80) != 0; }
  HOVER_INLINE static uint32_t path_in(const uint8_t* label) { return (label[8] >> 3) % path_count; }

  // A probe is a marked label and then zeros, at least one. The gate only counts it.
  HOVER_INLINE static bool is_probe(const uint8_t* label) { return is_in(label) && label[label_size] == 0; }
};

}  // namespace hover
