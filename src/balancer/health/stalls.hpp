#pragma once

#include <algorithm>

#include "fleet/base/time.hpp"

namespace hover {

// Tells a host that is short of CPU from one that has crashed. It falls silent too, but then answers the polls that it
// had seemed to miss. After the second such stall it is unsteady, until it has answered promptly for a while.
// journal/health/stalls.md has the reasons.
class Stalls {
 public:
  // For an answer to a poll after which so many more have been sent.
  [[nodiscard]] static bool is_late(uint32_t polls_behind) { return polls_behind >= 3; }

  void note_late_answer(bool was_silent, Instant now) {
    if (was_silent && now > stalled_at_ + one_stall) {
      const Duration gap = now < stalled_at_ + memory ? now - stalled_at_ : Duration{};
      stalled_at_ = now;
      in_a_row_ = gap != Duration{} ? in_a_row_ + 1 : 1;
      if (in_a_row_ == 1) return;
      hold_ = in_a_row_ < stalls_until_habit ? least_hold : std::max(least_hold, 3 * gap / 2);
    } else if (!is_unsteady(now)) {
      return;
    }
    unsteady_until_ = now + hold_;
  }

  [[nodiscard]] bool is_unsteady(Instant now) const { return now < unsteady_until_; }
  [[nodiscard]] bool are_forgotten(Instant now) const { return now >= stalled_at_ + memory; }

 private:
  static constexpr uint32_t stalls_until_habit = 6;
  static constexpr Duration one_stall = 300ms;  // Its backlog is answered within that time.
  static constexpr Duration least_hold = 2s;
  static constexpr Duration memory = 15s;

  Instant stalled_at_ = Instant::min();
  Instant unsteady_until_ = Instant::min();
  Duration hold_{};
  uint32_t in_a_row_ = 0;
};

}  // namespace hover
