// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/address.hpp"

namespace hover {

// The secret behind every flow's hash. It is the same on all nodes, and fixed for the fleet's life.
struct FlowKey {
  uint64_t first = 0;
  uint64_t second = 0;
};

// SipHash-1-3, fed whole little-endian words. It is written out because XDP cannot call a library.
class SipHash {
 public:
  HOVER_INLINE explicit SipHash(const FlowKey& key)
      : v0_(key.first ^ 0x736f6d6570736575),
        v1_(key.second ^ 0x646f72616e646f6d),
        v2_(key.first ^ 0x6c7967656e657261),
        v3_(key.second ^ 0x7465646279746573) {}

  HOVER_INLINE void add(uint64_t word) {
    v3_ ^= word;
    round();
    v0_ ^= word;
  }

  // `rest` holds the bytes after the last whole word, and `length` counts all the bytes.
  HOVER_INLINE uint64_t finish(uint64_t rest, uint64_t length) {
    add(rest | length << 56);
    v2_ ^= 0xff;
#pragma GCC unroll 1  // Unrolled, the rounds are interleaved until BPF runs out of registers.
    for (int i = 0; i < 3; ++i) round();
    return v0_ ^ v1_ ^ v2_ ^ v3_;
  }

 private:
  HOVER_INLINE static uint64_t rotate(uint64_t word, int bits) { return word << bits | word >> (64 - bits); }

  HOVER_INLINE void round() {
    v0_ += v1_;
    v2_ += v3_;
    v1_ = rotate(v1_, 13) ^ v0_;
    v3_ = rotate(v3_, 16) ^ v2_;
    v0_ = rotate(v0_, 32) + v3_;
    v2_ += v1_;
    v1_ = rotate(v1_, 17) ^ v2_;
    v3_ = rotate(v3_, 21) ^ v0_;
    v2_ = rotate(v2_, 32);
  }

  uint64_t v0_, v1_, v2_, v3_;
};

// The keyed hash of a 5-tuple. The high half picks the Maglev slot and makes the claim; the low half does the rest.
struct FlowHash {
  uint64_t bits = 0;

  [[nodiscard]] HOVER_INLINE uint32_t high() const { return bits >> 32; }
  [[nodiscard]] HOVER_INLINE uint32_t low() const { return static_cast<uint32_t>(bits); }
};

// A flow as it is hashed: the client's address as it is on the wire, then its port and the service's, both
// little-endian.
struct FlowWords {
  uint64_t head = 0;  // Only in IPv6.
  uint64_t body = 0;
  uint64_t last = 0;  // What is left, and in the top byte the length of it all.

  HOVER_INLINE static FlowWords of_ipv4(uint32_t client, uint16_t client_port, uint16_t service_port) {
    return {0, client | ports(client_port, service_port) << 32, ipv4_last};
  }
  HOVER_INLINE static FlowWords of_ipv6(const Address& client, uint16_t client_port, uint16_t service_port) {
    return {client.head, client.tail, ports(client_port, service_port) | uint64_t{20} << 56};
  }

  [[nodiscard]] HOVER_INLINE bool is_ipv4() const { return last == ipv4_last; }

  // `called` is as in Flow, so flows that differ only in the address called share no claim, stamp, entry or cookie.
  [[nodiscard]] HOVER_INLINE FlowHash hash(const FlowKey& key, uint32_t called = 0) const {
    SipHash hash(key);
    if (called != 0) [[unlikely]]
      hash.add(called);
    if (!is_ipv4()) hash.add(head);
    hash.add(body);
    return {hash.finish(last, 0)};
  }

 private:
  static constexpr uint64_t ipv4_last = uint64_t{8} << 56;

  HOVER_INLINE static uint64_t ports(uint16_t client, uint16_t service) { return client | uint64_t{service} << 16; }
};

HOVER_INLINE FlowHash hash_flow(const FlowKey& key, const Flow& flow) {
  if (flow.client.is_ipv4())
    return FlowWords::of_ipv4(flow.client.tail >> 32, flow.client_port, flow.service_port).hash(key, flow.called);
  return FlowWords::of_ipv6(flow.client, flow.client_port, flow.service_port).hash(key, flow.called);
}

// Derives more well-spread bits from bits that are already unpredictable (the SplitMix64 step).
HOVER_INLINE uint64_t remix(uint64_t bits) {
  bits += 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

// The inverse of remix().
inline uint64_t unmix(uint64_t bits) {
  bits = (bits ^ bits >> 31 ^ bits >> 62) * 0x319642b2d24d8ec3;
  bits = (bits ^ bits >> 27 ^ bits >> 54) * 0x96de1b173f119089;
  return (bits ^ bits >> 30 ^ bits >> 60) - 0x9e3779b97f4a7c15;
}

}  // namespace hover
