// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/shared.hpp"

namespace hover {

// A few words in one cache line. Each has a tag from bit `tag_at` up, and a time of `time_bits` that starts at bit
// `time_at`. A new word takes the place of the oldest, so two that hash alike do not push each other out.
template <uint32_t ways, uint32_t tag_at, uint32_t time_at, uint32_t time_bits>
class alignas(8 * ways) DatedRow {
 public:
  // The cell with this tag, or else the oldest. It does not branch, to spare the BPF verifier.
  [[nodiscard]] HOVER_INLINE Shared<uint64_t>& cell_for(uint64_t tag, uint64_t now) {
    return cells_[way_for(tag, now)];
  }
  [[nodiscard]] HOVER_INLINE uint64_t word_for(uint64_t tag, uint64_t now) const {
    return cells_[way_for(tag, now)].get();
  }

 private:
  [[nodiscard]] HOVER_INLINE uint64_t way_for(uint64_t tag, uint64_t now) const {
    uint64_t best = 0;  // | has the tag: 1 | age | way |
#pragma GCC unroll 4
    for (uint64_t way = 0; way < ways; ++way) {
      const uint64_t word = cells_[way].get();
      const uint64_t age = (now - (word >> time_at)) % (uint64_t{1} << time_bits);
      uint64_t less_one = (word >> tag_at ^ tag) - 1;
      asm("" : "+r"(less_one));
      auto lead = static_cast<int64_t>((less_one >> 63 << time_bits | age) * ways + way - best);
      asm("" : "+r"(lead));
      int64_t trails = lead >> 63;
      asm("" : "+r"(trails));
      best += lead & ~trails;
    }
    asm("" : "+r"(best));
    return best % ways;
  }

  Shared<uint64_t> cells_[ways];
};

}  // namespace hover
