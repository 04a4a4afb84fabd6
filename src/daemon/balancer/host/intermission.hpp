#pragma once

#include <algorithm>
#include <optional>

#include "fleet/base/time.hpp"

namespace hover {

// Takes a balancer out of the routers' choice for work that may restart a card. It asks to withdraw as a faulty host
// does, which is granted only while its peers can carry on. If that is not granted, it asks again later.
class Intermission {
 public:
  static constexpr Duration routers_notice = 1s;
  static constexpr Duration longest_plea = 5s;

  // Balancers that asked together, and so were all refused, next ask `stagger` apart.
  explicit Intermission(Duration stagger) : rest_(10s + stagger) {}

  // A router hears of a withdrawal in the answer to its next hello.
  void note_announced(bool announced, Duration hello_interval, Instant now) {
    hello_interval_ = std::max(hello_interval, announced ? Duration{} : hello_interval_);
    if (announced) quiet_at_ = now + hello_interval + routers_notice;
  }

  void note_wanted(bool wanted, Instant now) {
    if (!wanted) {
      asks_until_.reset();
    } else if (!asks_until_ && now >= ask_at_) {
      asks_until_ = now + longest_plea + hello_interval_;
    } else if (asks_until_ && now >= *asks_until_) {
      asks_until_.reset();
      ask_at_ = now + rest_;
      rest_ = std::min<Duration>(2 * rest_, 1h);
    }
  }

  [[nodiscard]] bool asks_to_withdraw() const { return asks_until_.has_value(); }
  [[nodiscard]] bool has_begun(Instant now) const { return now >= quiet_at_; }

 private:
  Duration rest_;
  Duration hello_interval_{};
  Instant quiet_at_;
  Instant ask_at_;
  std::optional<Instant> asks_until_;
};

}  // namespace hover
