#pragma once

#include <algorithm>
#include <deque>

#include "fleet/base/time.hpp"

namespace hover {

// How far this controller had read the store at each recent moment. It needs no wall clock.
class Milestones {
 public:
  void note(uint64_t reached, Instant now) {
    if (passed_.empty() || passed_.back().reached != reached) passed_.push_back({now, reached});
    while (passed_.size() > 1 && passed_[1].at < now - memory) passed_.pop_front();
  }

  // Zero if it had read nothing by then, or no longer knows.
  [[nodiscard]] uint64_t reached_at(Instant moment) const {
    const auto later = std::ranges::upper_bound(passed_, moment, {}, &Milestone::at);
    return later == passed_.begin() ? 0 : std::prev(later)->reached;
  }

 private:
  static constexpr Duration memory = 1min;  // No request is older.

  struct Milestone {
    Instant at;
    uint64_t reached = 0;
  };

  std::deque<Milestone> passed_;
};

}  // namespace hover
