#pragma once

#include "balancer/balancer.hpp"

namespace hover {

// Says when the control thread is to tick. A tick takes in claims, and after the loss of a zone that can last longer
// than the interval. The next would then be due at once, and lookups and changes would get only one turn of the loop
// between ticks. So while they are waiting, they get twice the time that the last tick took.
class TickClock {
 public:
  explicit TickClock(Instant time) : due_at_(time), yields_until_(time) {}

  [[nodiscard]] Instant due_at() const { return due_at_; }
  [[nodiscard]] bool is_due(bool is_work_waiting, Instant time) const {
    return time >= due_at_ && (!is_work_waiting || time >= yields_until_);
  }

  // The answers to polls were read from `began`, and the state machine ticked from `ticked` until `ended`.
  void note_tick(Instant began, Instant ticked, Instant ended) {
    due_at_ = ticked + Balancer::tick_interval;
    yields_until_ = ended + std::min(2 * (ended - began), longest_yield);
  }

 private:
  static constexpr Duration longest_yield = 100ms;  // Ticks also greet the routers.

  Instant due_at_;
  Instant yields_until_;
};

}  // namespace hover
