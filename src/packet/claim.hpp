// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/hash.hpp"

namespace hover {

// A gate's statement that it holds a connection with a certain hash.
//
//   | bucket: 18 bits | fingerprint: 13 bits, never zero | unused: 1 bit |
//
// With a zero fingerprint it claims the whole bucket, which is how a gate is found for a handshake.
struct Claim {
  static constexpr uint32_t bucket_bits = 18;
  static constexpr uint32_t buckets = 1U << bucket_bits;
  static constexpr uint32_t rest_bits = 32 - bucket_bits;
  static constexpr uint32_t rest_mask = (1U << rest_bits) - 1;
  // A patch is a quarter of a bucket, and about one slot of the largest Maglev table.
  static constexpr uint32_t patch_bits = 20;
  static constexpr uint32_t patches = 1U << patch_bits;

  uint32_t bits = 0;

  // `hash_high` is FlowHash::high().
  HOVER_INLINE static uint32_t bucket_for(uint32_t hash_high) { return hash_high >> rest_bits; }
  HOVER_INLINE static Claim exact(uint32_t hash_high) {
    const uint32_t plain = hash_high & ~1U;
    return {(plain & rest_mask) == 0 ? plain | 2 : plain};
  }

  [[nodiscard]] HOVER_INLINE uint32_t bucket() const { return bucket_for(bits); }
  [[nodiscard]] HOVER_INLINE uint32_t patch() const { return bits >> (32 - patch_bits); }
  [[nodiscard]] HOVER_INLINE Claim whole_bucket() const { return {bits & ~rest_mask}; }
  [[nodiscard]] HOVER_INLINE bool is_whole_bucket() const { return (bits & rest_mask) == 0; }

  friend bool operator==(Claim, Claim) = default;
};

}  // namespace hover
