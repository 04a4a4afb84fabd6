#pragma once

#include <algorithm>
#include <array>

#include "fleet/base/time.hpp"

namespace hover {

// How long a response outlasts its fault. That is brief unless the fault keeps coming back, so a link that flaps is
// soon left alone.
class HoldDown {
 public:
  // The fault is there again, after the response to it had ended.
  void begin(Instant now) {
    relapses_ = now < until_ + holds.back() ? std::min(relapses_ + 1, holds.size() - 1) : 0;
    prolong(now);
  }
  void prolong(Instant now) { until_ = now + holds.at(relapses_); }
  [[nodiscard]] bool lasts(Instant now) const { return now < until_; }

 private:
  static constexpr std::array<Duration, 4> holds{1500ms, 1500ms, 24s, 96s};

  size_t relapses_ = 0;
  Instant until_ = Instant::min();
};

}  // namespace hover
