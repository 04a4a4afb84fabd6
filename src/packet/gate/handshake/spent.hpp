// SPDX-License-Identifier: MIT OR GPL-2.0
// The cookies that have had a socket, so that no copy of a first segment opens its connection again. Only a finished
// handshake adds one, so a SYN flood pushes none out.
#pragma once

#include "packet/gate/handshake/syn_cache.hpp"

namespace hover {

// The latest cookies whose keys begin alike. Any number of cores may use it at once.
//
// A fresh cookie passes for one of them once in 2^25. That shows at its SYN, which is then given another.
class alignas(64) SpentRow {
 public:
  static constexpr uint32_t ways = 31;

  // The high half picks the row. It depends on the cookie, so a 5-tuple that is used again and again fills none.
  // It takes no more of the flow than a closed record holds.
  HOVER_INLINE static uint64_t key(FlowHash hash, uint32_t cookie) {
    return remix(uint64_t{hash.high() | 1} << 32 | cookie);
  }

  // For a record of another kind: that a cookie is still good, although the seals have moved on. See Seals::turn().
  HOVER_INLINE static uint64_t reprieve_key(FlowHash hash, uint32_t cookie) {
    return remix(uint64_t{hash.high() & ~1U} << 32 | cookie);
  }

  // The key() of the cookie that has this reprieve_key().
  static uint64_t key_of_reprieved(uint64_t reprieve) { return remix(unmix(reprieve) | uint64_t{1} << 32); }

  // A record outlasts its cookie by a period, and counts though another core's clock is behind.
  [[nodiscard]] HOVER_INLINE bool has(uint64_t key, uint64_t now_ms) const {
    const uint32_t latest = mark(key, now_ms) + 1;
    // No branch, or Linux 6.12's verifier would follow each way to the end of every caller.
    uint64_t found = 0;
    for (const auto& cell : marks_) {
      found |= uint64_t{latest - cell.get()} - 4;
      asm("" : "+r"(found));
    }
    return found >> 63 != 0;
  }

  HOVER_INLINE void add(uint64_t key, uint64_t now_ms) {
    if (!has(key, now_ms)) add_anew(key, now_ms);
  }
  HOVER_INLINE void add_anew(uint64_t key, uint64_t now_ms) {
    marks_[bounded(added_.increment() % ways, ways)].set(mark(key, now_ms));
  }

  // Spoils each record that has() would find.
  void erase(uint64_t key, uint64_t now_ms) {
    for (auto& cell : marks_) {
      if (const uint32_t held = cell.get(); mark(key, now_ms) + 1 - held < 4) (void)cell.replace(held, ~held);
    }
  }

  // How many records it has ever taken. It wraps.
  [[nodiscard]] uint32_t added() const { return added_.get(); }

 private:
  HOVER_INLINE static uint32_t mark(uint64_t key, uint64_t now_ms) { return key + now_ms / cookie_lifetime_ms; }

  Shared<uint32_t> added_;
  Shared<uint32_t> marks_[ways];
};

}  // namespace hover
