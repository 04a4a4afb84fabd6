// Sets of clients' addresses as flat words, which XDP and the threads search alike. A table is never changed, only
// replaced. balancer/floods/range_table.cpp builds it.
//
// Each set has a head, and then sorted ranges that do not overlap. An IPv4 range is one word, and a directory by the
// address's leading bits says which ranges to search. An IPv6 range is four words: its first address, then its last.
#pragma once

#include "packet/address.hpp"

namespace hover {

class SourceRanges {
 public:
  static constexpr uint32_t max_words = 1U << 22;
  static constexpr uint32_t head_size = 3;  // The directory's place, the bits that it ignores, and the IPv6 ranges.
  static constexpr uint32_t ipv6_size = 4;

  // The place of each set's head.
  enum class Set : uint32_t { blocked = 0, exempt = head_size };

  // Where some ranges start, and how many there are.
  static constexpr uint64_t run(uint64_t place, uint64_t count) { return place << 32 | count; }

  // Null stands for two empty sets.
  HOVER_INLINE explicit SourceRanges(const uint64_t* words) : words_(words) {}

  [[nodiscard]] HOVER_INLINE bool holds(Set set, const Address& source) const {
    if (words_ == nullptr) return false;
    const auto head = static_cast<uint32_t>(set);
    const uint64_t low = __builtin_bswap64(source.tail);
    if (!source.is_ipv4()) return holds_ipv6(at(head + 2), __builtin_bswap64(source.head), low);
    const uint64_t address = low & UINT32_MAX;
    return holds_ipv4(at(at(head) + (address >> (at(head + 1) & 63))), address);
  }

 private:
  static constexpr int max_steps = 20;

  [[nodiscard]] HOVER_INLINE uint64_t at(uint64_t place) const {
    asm volatile("" : "+r"(place));  // Or the compiler may drop the mask, which the BPF verifier needs.
    return words_[place % max_words];
  }

  // 1 if `left - right - borrow` is below zero, or else 0.
  HOVER_INLINE static uint64_t borrows(uint64_t left, uint64_t right, uint64_t borrow = 0) {
    return ((~left & right) | (~(left ^ right) & (left - right - borrow))) >> 63;
  }

  // The place of the last range that does not start after the address, or else of the first. It does not branch on what
  // it reads: the processor would guess wrong half the time, and the verifier would follow a million paths.
  template <typename StartsAfter>
  HOVER_INLINE static uint64_t search(uint64_t ranges, uint64_t size, StartsAfter starts_after) {
    uint64_t place = ranges >> 32;
    uint64_t count = ranges & UINT32_MAX;
#pragma GCC unroll 1
    for (int step = 0; step < max_steps && count > 1; ++step) {
      const uint64_t half = count / 2;
      uint64_t goes_on = starts_after(place + half * size) - 1;
      asm("" : "+r"(goes_on));
      place += half * size & goes_on;
      count -= half;
    }
    return place;
  }

  [[nodiscard]] HOVER_INLINE bool holds_ipv4(uint64_t ranges, uint64_t address) const {
    if ((ranges & UINT32_MAX) == 0) return false;
    const uint64_t range = at(search(
        ranges, 1, [&](uint64_t place) __attribute__((always_inline)) { return (address - (at(place) >> 32)) >> 63; }));
    return range >> 32 <= address && address <= (range & UINT32_MAX);
  }

  [[nodiscard]] HOVER_INLINE bool holds_ipv6(uint64_t ranges, uint64_t high, uint64_t low) const {
    if ((ranges & UINT32_MAX) == 0) return false;
    const auto starts_after = [&](uint64_t place) __attribute__((always_inline)) {
      return borrows(high, at(place), borrows(low, at(place + 1)));
    };
    const uint64_t place = search(ranges, ipv6_size, starts_after);
    return (starts_after(place) | borrows(at(place + 2), high, borrows(at(place + 3), low))) == 0;
  }

  const uint64_t* words_;
};

}  // namespace hover
