// SPDX-License-Identifier: MIT OR GPL-2.0
// What the programs and their loader agree on about endpoints.
#pragma once

#include "packet/shared.hpp"

#include "packet/address.hpp"

namespace hover {

// A veth of the gate's own, from the node into one endpoint's namespace. No bridge, route or firewall of the node's
// sees what passes it.
struct SideDoor {
  uint32_t device = 0;  // The node's end.
  uint32_t name = 0;    // Both ends have the Ethernet address 02:00, and then these four bytes.

  [[nodiscard]] HOVER_INLINE uint64_t mac() const { return uint64_t{name} << 16 | 2; }  // As it lies in memory.
  [[nodiscard]] HOVER_INLINE uint64_t pack() const { return uint64_t{name} << 32 | device; }
  HOVER_INLINE static SideDoor unpack(uint64_t bits) {
    return {static_cast<uint32_t>(bits), static_cast<uint32_t>(bits >> 32)};
  }
};

// The host's programs hold it for the next process. Zeroed memory is a node without endpoints.
struct SideDoors {
  Shared<uint32_t> has_any;
  Shared<uint64_t> by_id[max_backends];
};

// Where an endpoint's server listens, for each of the service's ports at which it does not.
struct TargetPorts {
  Shared<uint32_t> pairs[Service::max_ports];  // The port, and under it the target. Unused places are zero.

  // Zero if it has none.
  [[nodiscard]] HOVER_INLINE uint16_t of(uint32_t port) const {
    for (const auto& place : pairs) {
      const uint32_t pair = place.get();
      if (pair == 0) break;
      if (pair >> 16 == port) return static_cast<uint16_t>(pair);
    }
    return 0;
  }
};

}  // namespace hover
