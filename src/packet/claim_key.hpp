// SPDX-License-Identifier: MIT OR GPL-2.0
// What a gate tells balancers of one connection. See journal/claims/claims-with-numbers.md.
#pragma once

#include "packet/claim.hpp"

namespace hover {

// The leading bits of a connection's hash. A key with no bits but its bucket's claims the whole bucket, which is how a
// gate is found for a handshake.
struct ClaimKey {
  static constexpr uint32_t width = 44;
  static constexpr uint32_t rest_bits = width - Claim::bucket_bits;
  static constexpr uint64_t rest_mask = (uint64_t{1} << rest_bits) - 1;

  uint64_t bits = 0;

  HOVER_INLINE static ClaimKey of(FlowHash hash) {
    const uint64_t plain = hash.bits >> (64 - width);
    return {plain | ((plain & rest_mask) - 1) >> 63};
  }
  HOVER_INLINE static ClaimKey of_bucket(uint32_t bucket) { return {uint64_t{bucket} << rest_bits}; }

  // The least one that has this key.
  [[nodiscard]] HOVER_INLINE FlowHash hash() const { return {bits << (64 - width)}; }
  [[nodiscard]] HOVER_INLINE uint32_t bucket() const { return bits >> rest_bits; }
  [[nodiscard]] HOVER_INLINE ClaimKey whole_bucket() const { return {bits & ~rest_mask}; }
  [[nodiscard]] HOVER_INLINE bool is_whole_bucket() const { return (bits & rest_mask) == 0; }

  friend bool operator==(ClaimKey, ClaimKey) = default;
};

// Where an open connection stood in its two sequence spaces, in steps of 16 KiB. Zero says nothing.
//
//   | 1 | sequence number: 11 bits | ACK number: 18 bits |
//
// A segment fits if it is less than 64 KiB further on in the first, and 128 KiB in the second. Linux starts a port's
// next connection at least 65,537 past the last one's end, so neither fits the other's numbers.
struct RoughNumbers {
  static constexpr uint32_t width = 30;
  static constexpr uint32_t seq_reach = 4;  // In steps, as is the next.
  static constexpr uint32_t ack_reach = 8;

  uint32_t bits = 0;

  // Of the least numbers that the client's next segment can have.
  HOVER_INLINE static RoughNumbers of(uint32_t seq, uint32_t ack) {
    return {marker | (seq >> step_bits) % seq_steps << ack_bits | ack >> step_bits};
  }

  HOVER_INLINE explicit operator bool() const { return (bits & marker) != 0; }
  [[nodiscard]] HOVER_INLINE uint32_t seq_steps_to(uint32_t seq) const {
    return ((seq >> step_bits) - (bits >> ack_bits)) % seq_steps;
  }
  [[nodiscard]] HOVER_INLINE uint32_t ack_steps_to(uint32_t ack) const {
    return ((ack >> step_bits) - bits) % (1U << ack_bits);
  }
  [[nodiscard]] HOVER_INLINE bool fit(uint32_t seq, uint32_t ack) const {
    return *this && seq_steps_to(seq) < seq_reach && ack_steps_to(ack) < ack_reach;
  }

  friend bool operator==(RoughNumbers, RoughNumbers) = default;

 private:
  static constexpr uint32_t marker = 1U << (width - 1);
  static constexpr uint32_t step_bits = 14;
  static constexpr uint32_t ack_bits = 32 - step_bits;
  static constexpr uint32_t seq_steps = marker >> ack_bits;
};

}  // namespace hover
