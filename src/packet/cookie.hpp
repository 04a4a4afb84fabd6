// SPDX-License-Identifier: MIT OR GPL-2.0
// A gate's answer to a SYN holds all that is needed to open the connection, so a handshake needs no memory.
#pragma once

#include "packet/hash.hpp"
#include "packet/parse.hpp"

namespace hover {

// The sequence number of a gate's SYN-ACK.
//
//   | backend: 14 bits | seal: 10 bits | offer: 8 bits |
//
// The flow's keyed hash masks all three, and the mask of the first two also covers the offer and the phone's own first
// sequence number. Any node can read the backend, so no other gate accepts the cookie and a balancer knows whom to ask.
// The seal ties it to one boot of that backend, and to a period of time.
struct Cookie {
  static constexpr uint32_t seals = 1024;

  BackendId backend = {};
  uint32_t seal = 0;
  uint8_t offer = 0;  // What the SYN asked for.

  [[nodiscard]] HOVER_INLINE uint32_t write(FlowHash hash, uint32_t phone_isn) const {
    const uint32_t proof = (index_of(backend) << 10 | seal % seals) ^ mask(hash, phone_isn, offer);
    return proof << 8 | static_cast<uint8_t>(offer ^ hash.low() >> 24);
  }

  // Any number reads as some cookie.
  HOVER_INLINE static Cookie read(uint32_t isn, FlowHash hash, uint32_t phone_isn) {
    const auto offer = static_cast<uint8_t>(isn ^ hash.low() >> 24);
    const uint32_t proof = isn >> 8 ^ mask(hash, phone_isn, offer);
    return {backend_id(proof >> 10), proof % seals, offer};
  }

 private:
  HOVER_INLINE static uint32_t mask(FlowHash hash, uint32_t phone_isn, uint8_t offer) {
    return remix(hash.bits ^ remix(uint64_t{phone_isn} << 8 | offer)) >> 40;
  }
};

// What a gate's seals depend on, beyond the fleet's key. It tells the balancers, so that they can check them too.
struct Sealing {
  uint64_t life = 0;    // Names one boot of the backend.
  uint16_t period = 0;  // Of its clock.

  [[nodiscard]] HOVER_INLINE uint32_t seal(const FlowKey& key, FlowHash hash, uint32_t phone_isn, uint8_t offer) const {
    SipHash sealer(key);
    sealer.add(hash.bits ^ life);
    return sealer.finish(uint64_t{period} << 40 | uint64_t{offer} << 32 | phone_isn, 15) % Cookie::seals;
  }

  friend bool operator==(const Sealing&, const Sealing&) = default;
};

// Whether a segment could be a keepalive, which stands one before the phone's next sequence number (RFC 9293, 3.8.4).
HOVER_INLINE bool may_be_keepalive(const Packet& packet) { return packet.payload_size() <= 1 && !packet.has(tcp::fin); }

HOVER_INLINE bool may_answer_cookie(const Packet& packet) {
  return (packet.flags & (tcp::syn | tcp::rst | tcp::ack)) == tcp::ack;
}

// Calls `visit(backend)` for each backend whose cookie this segment would be answering, if it were the first after a
// handshake. Chance names one too, so this says only whom to ask.
template <typename Visit>
HOVER_INLINE void for_each_cookie_owner(FlowHash hash, const Packet& packet, Visit visit) {
  if (!may_answer_cookie(packet)) return;
  visit(Cookie::read(packet.ack - 1, hash, packet.seq - 1).backend);
  if (may_be_keepalive(packet)) visit(Cookie::read(packet.ack - 1, hash, packet.seq).backend);
}

}  // namespace hover
