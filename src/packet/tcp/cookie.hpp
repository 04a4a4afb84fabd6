// SPDX-License-Identifier: MIT OR GPL-2.0
// A gate's answer to a SYN holds all that is needed to open the connection, so a handshake needs no memory.
#pragma once

#include "packet/hash.hpp"
#include "packet/parse.hpp"
#include "packet/tcp/offer.hpp"

namespace hover {

// The sequence number of a gate's SYN-ACK.
//
//   | backend: 14 bits | seal: 10 bits | offer: 8 bits |
//
// The flow's keyed hash masks the offer and the backend, whose mask also covers the other two fields and the client's
// own first sequence number. Any node can read the backend, so no other gate accepts the cookie and a balancer knows
// whom to ask. The seal ties it to one boot of that backend, and to a period of time.
struct Cookie {
  static constexpr uint32_t seals = 1024;
  static constexpr uint32_t prime = 16'381;

  BackendId backend = {};
  uint32_t seal = 0;
  uint8_t offer = 0;  // What the SYN asked for, but ECN.

  [[nodiscard]] HOVER_INLINE uint32_t write(FlowHash hash, uint32_t client_isn) const {
    const uint32_t rest = seal % seals << 8 | static_cast<uint8_t>(offer ^ hash.low() >> 24);
    return (index_of(backend) ^ mask(hash, client_isn, rest)) << rest_bits | rest;
  }

  // No gate puts ECN in one, so that bit is proof too.
  [[nodiscard]] HOVER_INLINE bool is_possible() const { return (offer & Offer::ecn_bit) == 0; }

  // Any number reads as some cookie.
  HOVER_INLINE static Cookie read(uint32_t isn, FlowHash hash, uint32_t client_isn) {
    const uint32_t rest = isn % (1U << rest_bits);
    return {backend_id(isn >> rest_bits ^ mask(hash, client_isn, rest)), rest >> 8,
            static_cast<uint8_t>(isn ^ hash.low() >> 24)};
  }

  // The client's first number, modulo `prime`, by which `isn` would read as this backend's. None does if it is greater.
  HOVER_INLINE static uint32_t client_isn_naming(BackendId backend, uint32_t isn, FlowHash hash) {
    const uint64_t key = remix(hash.bits + isn % (1U << rest_bits));
    const auto undo = [](uint32_t bits, uint32_t odd, uint32_t added) __attribute__((always_inline)) {
      uint32_t inverse = odd;
      for (int step = 0; step < 3; ++step) inverse *= 2 - odd * inverse;
      return ((bits ^ bits >> 7) - added) * inverse % max_backends;
    };
    return undo(undo(isn >> rest_bits ^ index_of(backend), key >> 32 | 1, key >> 48), key | 1, key >> 16);
  }

 private:
  static constexpr uint32_t rest_bits = 18;

  // Each step is one to one. So a later segment names the backend that the first does only at multiples of the prime,
  // where the seal tells them apart, and no socket is made that would skip bytes.
  HOVER_INLINE static uint32_t mask(FlowHash hash, uint32_t client_isn, uint32_t rest) {
    const uint64_t key = remix(hash.bits + rest);
    uint32_t bits = (client_isn % prime * (key | 1) + (key >> 16)) % max_backends;
    bits = ((bits ^ bits >> 7) * (key >> 32 | 1) + (key >> 48)) % max_backends;
    return bits ^ bits >> 7;
  }
};

// What a gate's seals depend on, beyond the fleet's key. It tells the balancers, so that they can check them too.
struct Sealing {
  uint64_t life = 0;    // Names the first boot that the backend's disk remembers.
  uint16_t period = 0;  // It goes on from boot to boot, and no two of 1,024 give a handshake the same seal.

  [[nodiscard]] HOVER_INLINE uint32_t seal(const FlowKey& key, FlowHash hash, uint32_t client_isn,
                                           uint8_t offer) const {
    SipHash sealer(key);
    sealer.add(hash.bits ^ life);
    // First numbers that name the same backend get seals that are surely apart, if they are within 4 MB.
    const uint32_t apart = client_isn / Cookie::prime * 4;
    return (sealer.finish(uint64_t{offer} << 32 | client_isn % Cookie::prime, 13) + apart + period) % Cookie::seals;
  }

  friend bool operator==(const Sealing&, const Sealing&) = default;
};

// Whether a segment could be a keepalive, which stands one before the client's next sequence number (RFC 9293, 3.8.4).
HOVER_INLINE bool may_be_keepalive(const Packet& packet) { return packet.payload_size() <= 1 && !packet.has(tcp::fin); }

HOVER_INLINE bool may_answer_cookie(const Packet& packet) {
  return (packet.flags & (tcp::syn | tcp::rst | tcp::ack)) == tcp::ack;
}

// Calls `visit(backend)` for each backend whose cookie this segment would be answering, if it were the first after a
// handshake. Chance names some too, so this says only whom to ask.
template <typename Visit>
HOVER_INLINE void for_each_cookie_owner(FlowHash hash, const Packet& packet, Visit visit) {
  if (!may_answer_cookie(packet)) return;
  const uint32_t readings = may_be_keepalive(packet) ? 2 : 1;
#pragma GCC unroll 1
  for (uint32_t reading = 0; reading < readings; ++reading) {
    visit(Cookie::read(packet.ack - 1, hash, packet.seq - 1 + reading).backend);
  }
}

}  // namespace hover
