// What the XDP program and its loader agree on, beyond the tables.
#pragma once

#include "packet/balancer/tables.hpp"
#include "packet/drop.hpp"

namespace hover {

// The program's read-only data. The verifier treats it as constants, and so can bound the tracking table, which
// follows Tables in one map value.
struct XdpConstants {
  uint32_t tracking_buckets;
  uint32_t virtual_link;  // Whether packets may come with checksums that were left for a card to finish.
};

// What the program counts on each CPU.
struct XdpCounts : PacketCounts {
  uint64_t frames = 0;    // That came while the lease held.
  uint64_t headless = 0;  // Frames whose headers were not in their first buffer.
  uint64_t cramped = 0;   // Frames that had no room in front for the tunnel's headers.
  uint64_t hellos = 0;    // That were answered.

  XdpCounts& operator+=(const XdpCounts& other) {
    PacketCounts::operator+=(other);
    frames += other.frames;
    headless += other.headless;
    cramped += other.cramped;
    hellos += other.hellos;
    return *this;
  }
};

}  // namespace hover
