#pragma once

#include <array>

#include "fleet/messages/claim_messages.hpp"

namespace hover {

// The claims in one bucket, as runs. Few gates share a bucket, so naming each once and then giving the gaps between its
// fingerprints takes under two bytes a claim in a large fleet. A gate may have several runs.
//
//   | holder: 18 bits | size: 6 bits | that many bytes of gaps |
class ClaimBucket {
 public:
  ClaimBucket() = default;
  ClaimBucket(const ClaimBucket&) = delete;
  ~ClaimBucket() { free_room(); }

  // A gate's id, and four bits of the index's own.
  using Holder = uint32_t;

  // A claim less its bucket. The bit that is nearly always clear comes first, so that it does not double the gaps.
  using Mark = uint16_t;
  static Mark mark_of(Claim claim) { return (claim.bits & Claim::rest_mask) >> 1 | (claim.bits & 1) << 13; }
  static Claim claim_of(uint32_t bucket, Mark mark) {
    return {bucket << Claim::rest_bits | (mark << 1 & Claim::rest_mask) | mark >> 13};
  }

  // Adds claims that the holder is known not to have. It is smallest if they are in order.
  void append(Holder holder, std::span<const Claim> claims);

  // These return whether anything changed.
  bool insert(Holder holder, Claim claim);
  bool erase(Holder holder, Claim claim);

  // Returns how many claims have gone.
  size_t erase_holders(auto is_void) {
    size_t erased = 0;
    for (size_t at = 0; at < size_;) {
      const Run run = run_at(at);
      if (is_void(run.holder)) {
        read_gaps(run.gaps, [&](uint32_t /*mark*/) { ++erased; });
        replace(at, run.size(), {});
      } else {
        at += run.size();
      }
    }
    return erased;
  }

  // Calls `visit(holder, mark)` for each claim.
  void for_each(auto visit) const {
    for (size_t at = 0; at < size_;) {
      const Run run = run_at(at);
      read_gaps(run.gaps, [&](uint32_t mark) { visit(run.holder, static_cast<Mark>(mark)); });
      at += run.size();
    }
  }

  // Calls `visit(holder, exact)` for each that has this claim, and each that claims the whole bucket.
  void for_each_holder(Claim claim, auto visit) const {
    for (size_t at = 0; at < size_;) {
      const Run run = run_at(at);
      if (run.gaps.front() == 0) visit(run.holder, false);
      if (seek(run.gaps, mark_of(claim)).mark == mark_of(claim)) visit(run.holder, true);
      at += run.size();
    }
  }

  HOVER_INLINE void prefetch_end() const { __builtin_prefetch(data() + size_); }
  HOVER_INLINE void prefetch() const {
    for (size_t at = 0; at < size_; at += 64) __builtin_prefetch(data() + at);
  }

  // Gives back the room that it does not need.
  void trim();

  [[nodiscard]] size_t size() const { return size_; }                               // In bytes, as is the next.
  [[nodiscard]] size_t capacity() const { return is_allocated() ? capacity_ : 0; }  // Beyond the object itself.

 private:
  static constexpr size_t header_size = 3;
  static constexpr size_t most_gap_bytes = 63;
  // A SYN flood has gates claim every bucket whole. This holds two such claims, so that they allocate nothing.
  static constexpr size_t own_room = sizeof(uint8_t*);

  union Room {
    std::array<uint8_t, own_room> own;
    uint8_t* allocated;
  };

  struct Run {
    Holder holder;
    ByteView gaps;

    [[nodiscard]] size_t size() const { return header_size + gaps.size(); }
  };
  class RunWriter;

  // The first claim of a run that is not below some mark. Its gap is the bytes from `begin` to `end`.
  struct Place {
    static constexpr uint32_t none = UINT32_MAX;

    uint32_t mark = none;
    uint32_t mark_before = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
  };
  static Place seek(ByteView gaps, Mark mark);

  [[nodiscard]] Run run_at(size_t at) const {
    const uint8_t* run = data() + at;
    const uint32_t header = run[0] | run[1] << 8 | run[2] << 16;
    return {header >> 6, {run + header_size, header & most_gap_bytes}};
  }
  [[nodiscard]] bool is_allocated() const { return capacity_ > own_room; }
  [[nodiscard]] const uint8_t* data() const { return is_allocated() ? room_.allocated : room_.own.data(); }
  [[nodiscard]] uint8_t* data() { return is_allocated() ? room_.allocated : room_.own.data(); }
  void free_room() const {
    if (is_allocated()) delete[] room_.allocated;
  }
  void rewrite_gaps(size_t at, size_t begin, size_t end, ByteView with);
  void replace(size_t at, size_t size, ByteView with);
  void reallocate(size_t capacity);

  // A vector would take half as much again for each of the 2^18 buckets.
  Room room_{};
  uint32_t size_ = 0;
  uint32_t capacity_ = own_room;
};

}  // namespace hover
