// SPDX-License-Identifier: MIT OR GPL-2.0
// A lookup that a gate's programs answer themselves, for when their process does not. They send it back, with another
// pass, if an open socket owns its numbers. They never say no, since only the process knows all that may own a packet.
#pragma once

#include "packet/knock.hpp"

namespace hover {

// The whole datagram. Its numbers are little-endian. A gate of an earlier release ignores it.
struct SocketKnock {
  static constexpr uint32_t addressee_at = 2;
  static constexpr uint32_t pass_at = 8;
  static constexpr uint16_t of_host = 64;
  static constexpr uint16_t of_endpoint = 0x8000;

  uint8_t format = control_format;
  uint8_t type = Knock::type;
  uint16_t addressee = of_host;  // Or `of_endpoint`, with that backend's id.
  uint16_t client_port = 0;
  uint16_t service_port = 0;
  uint64_t pass = 0;
  uint64_t serial = 0;  // The lookup's.
  Address service;
  Address client;
  uint32_t seq = 0;
  uint32_t ack = 0;

  // Each is a word and its complement, so that either gives the datagram the same checksum.
  struct Passes {
    uint64_t question;
    uint64_t answer;
  };

  // Only who has the flow key can make either. No flow or cookie is hashed at this length.
  [[nodiscard]] HOVER_INLINE Passes passes(const FlowKey& key, Ipv4 balancer, Ipv4 gate) const {
    SipHash hash(key);
    hash.add(uint64_t{balancer.value} << 32 | gate.value);
    hash.add(serial ^ (is_for_endpoint() ? addressee : 0));
    hash.add(service.head);
    hash.add(service.tail);
    hash.add(client.head);
    hash.add(client.tail);
    hash.add(uint64_t{seq} << 32 | ack);
    const uint64_t both = hash.finish(uint32_t{client_port} << 16 | service_port, 60);
    return {both << 32 | static_cast<uint32_t>(~both), both >> 32 << 32 | ~both >> 32};
  }

  [[nodiscard]] HOVER_INLINE bool is_one() const {
    return type == Knock::type && (addressee == of_host || is_for_endpoint());
  }
  [[nodiscard]] HOVER_INLINE bool is_for_endpoint() const { return addressee >= of_endpoint; }
};
static_assert(sizeof(SocketKnock) == 64);

}  // namespace hover
