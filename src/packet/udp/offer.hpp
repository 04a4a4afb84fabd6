// SPDX-License-Identifier: MIT OR GPL-2.0
// A balancer does not ask the gates who owns a datagram. It offers them the datagram itself, one after another, and
// each bounces it unless it fits that gate's records well enough. See journal/udp/offers.md.
#pragma once

#include "packet/tunnel.hpp"

namespace hover {

// How well a datagram fits a gate's records, from worst to best.
enum class Fit : uint8_t {
  none,
  old_address,    // A NAT may have given that port to another client since.
  short_id,       // A QUIC ID from a new address, of which too few bytes are known to rule out chance.
  fresh_address,  // It was used within the last 20 s.
  sure,           // A long ID, or an ID with its address.
};

// What a datagram's label asks of its gate. It is kept in Label::attempt.
struct UdpOffer {
  static constexpr uint32_t steps = 32;

  Fit least = Fit::none;  // With none, the gate may take the datagram as a new client's.
  uint8_t step = 0;       // How far the balancer has got in its list of gates. Zero if it has made none.

  [[nodiscard]] HOVER_INLINE bool may_open() const { return least == Fit::none; }
  [[nodiscard]] HOVER_INLINE uint8_t pack() const { return static_cast<uint8_t>(least) * steps + step; }
  HOVER_INLINE static UdpOffer unpack(uint8_t byte) {
    return {static_cast<Fit>(byte / steps), static_cast<uint8_t>(byte % steps)};
  }
};

}  // namespace hover
