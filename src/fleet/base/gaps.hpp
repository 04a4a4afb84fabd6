// Rising numbers as the gaps between them, seven bits to a byte with the lowest first. A gate's connections lie close
// together in the slots that were its own, so most of their claims take one byte or two.
#pragma once

#include <cstdint>
#include <span>

namespace hover {

inline constexpr size_t longest_gap = 5;

// Returns the end of what it wrote.
inline uint8_t* write_gap(uint8_t* out, uint32_t gap) {
  for (; gap >= 128; gap >>= 7) *out++ = gap | 128;
  *out++ = gap;
  return out;
}

// Calls `visit(number)` for each. Damaged bytes give wrong numbers, and nothing worse.
inline void read_gaps(std::span<const uint8_t> bytes, auto visit) {
  uint32_t number = 0;
  uint32_t shift = 0;
  for (const uint8_t byte : bytes) {
    number += (byte & 127U) << shift % 32;
    shift = byte < 128 ? 0 : shift + 7;
    if (shift == 0) visit(number);
  }
}

}  // namespace hover
