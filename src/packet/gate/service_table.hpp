// SPDX-License-Identifier: MIT OR GPL-2.0
// What a gate keeps of the services beyond the default one, whose addresses and ports are in GateTables. Like those, it
// outlives the process. Zeroed memory is valid, and is a fleet of one service. See journal/one-gate-many-services.md.
#pragma once

#include "packet/shared.hpp"

namespace hover {

// What stands for `address` in a Flow.
HOVER_INLINE uint32_t called_at(const Service& by_default, const Address& address) {
  return by_default.has_address(address) ? 0 : called_name(address);
}

// Names the address and the port that a flow has called. It is never zero.
HOVER_INLINE uint64_t door_key(uint32_t called, uint16_t port, bool ipv6) {
  return uint64_t{called} << 32 | (ipv6 ? 6U : 4U) << 16 | port;
}
HOVER_INLINE uint64_t door_key(const Flow& flow) {
  return door_key(flow.called, flow.service_port, !flow.client.is_ipv4());
}
HOVER_INLINE bool is_ipv6_door(uint64_t key) { return (key >> 16 & 0xff) == 6; }

struct ServiceTable {
  static constexpr uint32_t max_doors = 2 * Service::max_ports;
  static constexpr uint32_t max_held = 4 * max_doors;  // Its pool's addresses, and those that it has served before.
  static constexpr uint32_t max_known = 2048;

  // The addresses that the host has. Each keeps its place, so no reader misses one. A vacant place is zero.
  Shared<uint32_t> held_end;
  Address held[max_held];
  Shared<uint64_t> open_doors[max_doors];  // The door_key() of each that takes new connections, likewise.

  // Only the process uses the rest, but for the count.
  bool has_last_port;  // It may hold a connection to port 65535.
  uint32_t known_count;
  Address known[max_known];  // The whole fleet's, in order of called_name(). A gate may have to reset a client of any.

  [[nodiscard]] HOVER_INLINE bool holds(const Address& address) const {
    const uint32_t end = address ? held_end.get() : 0;
#pragma GCC unroll 1
    for (uint32_t place = 0; place < max_held; ++place) {
      if (place == end) break;
      if (held[place] == address) return true;
    }
    return false;
  }

  [[nodiscard]] HOVER_INLINE bool is_open(uint64_t door) const {
#pragma GCC unroll 1
    for (const auto& open : open_doors) {
      if (open.get() == door) return true;
    }
    return false;
  }
};

// What the address that a packet calls is to a gate.
enum class Calling : uint8_t {
  nobody,
  this_host,
  // It may be a service's that the gate no longer serves, or has yet to hear of. The packet is judged as if the host
  // had no sockets, so it is bounced or draws a reset, and is never delivered.
  another_pool,
};

// For an address that is not the default service's.
HOVER_INLINE Calling calling(const ServiceTable& table, const Address& address) {
  if (table.holds(address)) return Calling::this_host;
  return table.known_count != 0 ? Calling::another_pool : Calling::nobody;
}

}  // namespace hover
