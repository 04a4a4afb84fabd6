#pragma once

#include <map>

#include "fleet/base/time.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover::replication {

// The fleet's time is the median of all the controllers' clocks, whether or not they answer. So it does not jump when
// one fails or returns, and it orders the requests of two stores that never heard of each other.
//
// A controller knows that time only within bounds, since a reading takes a round trip and some clocks are unread.
class Clocks {
 public:
  static constexpr Duration tolerance = 2s;

  Clocks(Ipv4 self, size_t controllers) : self_(self), controllers_(controllers) {}

  // That controller's clock showed `unix_ms` at some moment from `asked_at` to `heard_at`.
  void note(Ipv4 controller, uint64_t unix_ms, Instant asked_at, Instant heard_at);

  // The store's latest date. Two clocks cannot outvote each other, so the one that is nearer to this counts.
  void recall(uint64_t unix_ms) { last_known_ = std::max<Duration>(std::chrono::milliseconds(unix_ms), first_release); }

  // Whether the clocks that it has read fix the fleet's time to within the tolerance.
  [[nodiscard]] bool agree() const;
  // Whether it goes by the earlier of two clocks that differ. Setting that one would make the fleet's time leap.
  [[nodiscard]] bool may_be_behind() const;
  // If they do not agree, this is the earliest that it can be, since a date in the future cannot be taken back.
  [[nodiscard]] uint64_t unix_ms(Instant now) const;

 private:
  // No store is older than this.
  static constexpr Duration first_release = std::chrono::sys_days(std::chrono::year(2026) / 1 / 1).time_since_epoch();

  // Of a clock's reading, less this host's Instant.
  struct Bounds {
    Duration least;
    Duration most;

    [[nodiscard]] Duration width() const { return most - least; }
  };

  [[nodiscard]] std::optional<Bounds> median() const;

  Ipv4 self_;
  size_t controllers_;
  std::map<Ipv4, Bounds> read_;
  Instant read_at_;
  Duration last_known_ = first_release;
};

}  // namespace hover::replication
