// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/packet_ring.hpp"

namespace hover {

// Copies one client's packets for `hover capture`. In zeroed memory it is shut.
struct Tap {
  static constexpr uint32_t shortest_packet = 28;

  struct Note {
    uint64_t at_ns = 0;  // By CLOCK_BOOTTIME.
    uint64_t length = 0;
  };
  enum class Way : uint8_t { from_client, to_client };

  Shared<uint32_t> is_open;
  Address client;  // Written only while it is shut.
  PacketRing<Note, 1U << 19, 1U << 16> ring;

  // Whether the bare IP packet in [ip, end) is the client's.
  [[nodiscard]] HOVER_INLINE bool wants(Way way, const uint8_t* ip, const uint8_t* end) const {
    if (is_open.get() == 0 || ip + shortest_packet > end) return false;
    if (ip[0] >> 4 == 4) return Address::from_ipv4(ip + (way == Way::from_client ? 12 : 16)) == client;
    return ip + 40 <= end && Address::from_ipv6(ip + (way == Way::from_client ? 8 : 24)) == client;
  }
};

}  // namespace hover
