// SPDX-License-Identifier: MIT OR GPL-2.0
// The handshakes that a flood has pushed out of the SYN cache, in just enough detail to recognise their last ACKs. So a
// gate opens a socket only for a cookie that it has given out, until a flood overruns this too (journal/overflow.md).
#pragma once

#include "packet/gate/handshake/syn_cache.hpp"

namespace hover {

// What a gate knows of a handshake that is not in its cache.
enum class Recall : uint8_t {
  none,       // It is not under way.
  kept,       // It is.
  forgotten,  // It may be, and only its cookie's seal can tell.
  doubted,    // The same, but the tables are new, so an earlier boot's cookie may have a good seal.
};

// The latest handshakes whose names begin alike. Any number of cores may use it at once.
class alignas(64) OverflowRow {
 public:
  static constexpr uint32_t ways = 31;

  // The high half picks the row. It takes no more of the flow than the cache holds.
  HOVER_INLINE static uint64_t name_of(FlowHash hash, uint32_t client_isn) {
    return remix(uint64_t{hash.high() | 1} << 32 | client_isn);
  }

  [[nodiscard]] HOVER_INLINE Recall recall(uint64_t name, uint32_t cookie, uint64_t now_ms) const {
    for (const auto& cell : cells_) {
      const uint64_t held = cell.get();
      if (held / times == entry(name, cookie, 0) / times && is_live(held, now_ms)) return Recall::kept;
    }
    return now_ms / step_ms < forgetful_until_.get() ? Recall::forgotten : Recall::none;
  }

  // Takes the place of the oldest. Its loss is told first, so that no reader misses both.
  HOVER_INLINE void keep(uint64_t name, uint32_t cookie, uint64_t now_ms) {
    Shared<uint64_t>& cell = cells_[bounded(added_.increment() % ways, ways)];
    if (is_live(cell.get(), now_ms)) forgetful_until_.set(now_ms / step_ms + life_steps);
    cell.set(entry(name, cookie, now_ms));
  }

  HOVER_INLINE void erase(uint64_t name) {
    for (auto& cell : cells_) {
      if (const uint64_t held = cell.get(); held >> 32 == static_cast<uint32_t>(name)) (void)cell.replace(held, 0);
    }
  }

 private:
  static constexpr uint64_t times = 1U << 14;
  static constexpr uint64_t step_ms = cookie_lifetime_ms / 8;
  static constexpr uint64_t life_steps = cookie_lifetime_ms / step_ms + 1;

  // | the name's low half: 32 | the cookie's seal and offer: 18 | when it was pushed out, in steps: 14 |
  HOVER_INLINE static uint64_t entry(uint64_t name, uint32_t cookie, uint64_t now_ms) {
    return name << 32 | static_cast<uint32_t>(cookie * times) | now_ms / step_ms % times;
  }
  // Another core may have read the clock later than this one did.
  HOVER_INLINE static bool is_live(uint64_t held, uint64_t now_ms) {
    return held != 0 && (now_ms / step_ms + 1 - held) % times <= life_steps;
  }

  Shared<uint32_t> added_;
  Shared<uint32_t> forgetful_until_;  // In steps.
  Shared<uint64_t> cells_[ways];
};

// A handshake whose cookie stays good although the seals have turned. See Seals::turn().
struct Reprieve {
  uint64_t key = 0;
  uint64_t answered_ms = 0;
};

// The rows follow it in memory, and then the reprieves, which only the process uses. The programs hold it for the next
// process, and zeroed memory is valid.
struct alignas(64) Overflow {
  uint64_t life;  // As in GateTables, once a process has seen it.
  uint64_t unused;
  Shared<uint64_t> wary_until_ms;  // Cookies from before these tables may pass the seals.
  uint32_t reprieve_count;

  // Reprieves take their room from the spent cookies, so a flood's fakes must not get one each.
  static constexpr uint32_t most_reprieves(uint32_t cache_rows) { return cache_rows / 2 + 7; }
  // A flood is no smaller for a small gate, so most of that one's rows are not in proportion to its cache.
  static constexpr uint32_t rows_for(uint32_t cache_rows) {
    return cache_rows + 16 * (cache_rows < 1024 ? cache_rows : 1024);
  }
  static constexpr uint64_t size_for(uint32_t cache_rows) {
    return sizeof(Overflow) + uint64_t{rows_for(cache_rows)} * sizeof(OverflowRow) +
           (most_reprieves(cache_rows) * sizeof(Reprieve) / 64 + 1) * 64;
  }

  [[nodiscard]] Reprieve* reprieves(uint32_t cache_rows) {
    return reinterpret_cast<Reprieve*>(reinterpret_cast<OverflowRow*>(this + 1) + rows_for(cache_rows));
  }

  [[nodiscard]] HOVER_INLINE OverflowRow& row(uint64_t name, uint32_t cache_rows) {
    const uint32_t rows = rows_for(cache_rows);
    return reinterpret_cast<OverflowRow*>(this + 1)[bounded(scale(name >> 32, rows), rows)];
  }

  [[nodiscard]] HOVER_INLINE Recall recall(uint64_t name, uint32_t cookie, uint32_t cache_rows, uint64_t now_ms) {
    const Recall found = row(name, cache_rows).recall(name, cookie, now_ms);
    return found == Recall::forgotten && now_ms < wary_until_ms.get() ? Recall::doubted : found;
  }
};

}  // namespace hover
