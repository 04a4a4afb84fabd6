#pragma once

#include <algorithm>
#include <cmath>

#include "fleet/messages/messages.hpp"

namespace hover {

// When each gate's turn to be polled comes. The more balancers share the watch, the longer each takes over a round of
// the gates, and each is at a place of its own in the round. So somebody polls every gate all the time.
// journal/health-at-scale.md has the other ways that were tried.
class PollSchedule {
 public:
  static constexpr Duration longest_step = 400ms;

  // `least_round` lets a few simulated nodes keep a large fleet's schedule.
  PollSchedule(uint64_t seed, Duration least_round)
      : place_(static_cast<uint32_t>(remix(seed)) / 0x1p32), least_round_(least_round) {}

  // The counts include this balancer. `watchers` are the balancers that tell it what they see.
  void resize(size_t gates, size_t balancers, size_t watchers) {
    gates_ = std::max<int64_t>(gates, 1);
    step_ = std::clamp<Duration>(std::max<int64_t>(gates_, balancers) * 10ms, 100ms, longest_step);
    // A gate needs no more than 40 polls a second, and 1,000 a second are not worth a balancer's saving.
    const Duration shared = std::min<Duration>(static_cast<int64_t>(watchers) * 25ms, gates_ * 1ms);
    round_ = std::clamp(shared, step_, Poll::longest_round);
  }

  // Between the polls of a gate that needs attention: 100 ms up to 10 nodes, so that a small fleet finds a cut sooner,
  // rising to 400 ms at 40. Up to 16 balancers or 400 gates it is also the round.
  [[nodiscard]] Duration step() const { return step_; }
  [[nodiscard]] Duration round() const { return std::max(round_, least_round_); }
  [[nodiscard]] double turns_per_second() const { return static_cast<double>(gates_) * (1.0s / round_); }

  // Calls `give_turn(id)` for each of the first `ids` that the round passes in this time. As they grow, each id's
  // place moves up, so those that move past the round's have their turn at once.
  void advance(Duration elapsed, size_t ids, auto give_turn) {
    const auto passed = [&](size_t of) { return static_cast<size_t>(place_ * static_cast<double>(of)); };
    size_t next = passed(ids_ == 0 ? ids : ids_);
    ids_ = ids;
    place_ += 1.0 * elapsed / round();
    for (; next < passed(ids); ++next) give_turn(backend_id(next % ids));
    place_ -= std::floor(place_);
  }

 private:
  double place_;  // The part of the round that is done.
  Duration least_round_;
  size_t ids_ = 0;  // At the last advance.
  int64_t gates_ = 1;
  Duration step_ = longest_step;
  Duration round_ = longest_step;
};

}  // namespace hover
