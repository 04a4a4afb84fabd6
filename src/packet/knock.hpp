// SPDX-License-Identifier: MIT OR GPL-2.0
// The one control message that a gate's programs answer themselves, for when their process does not. They trust its
// sender as a balancer, and send it back unchanged.
#pragma once

#include "packet/hash.hpp"
#include "packet/tunnel.hpp"

namespace hover {

struct Knock {
  static constexpr uint8_t type = 33;
  static constexpr uint32_t envelope_size = 42;
  static constexpr uint32_t read_size = envelope_size + sizeof(uint64_t);

  // The programs cannot check a MAC. This shows that the sender has the flow key, and is good from no other address.
  uint64_t pass = 0;

  // No flow or cookie is hashed at this length.
  HOVER_INLINE static Knock between(const FlowKey& key, Ipv4 balancer, Ipv4 gate) {
    SipHash hash(key);
    hash.add(uint64_t{balancer.value} << 32 | gate.value);
    return {hash.finish(0, 9)};
  }

  // `datagram` has at least `read_size` bytes.
  HOVER_INLINE static bool is_in(const uint8_t* datagram, const FlowKey& key, Ipv4 balancer, Ipv4 gate) {
    if (datagram[0] != control_format || datagram[1] != type) return false;
    uint64_t shown = 0;
    for (uint32_t at = envelope_size; at < read_size; ++at) shown = shown << 8 | datagram[at];
    return shown == between(key, balancer, gate).pass;
  }
};

}  // namespace hover
