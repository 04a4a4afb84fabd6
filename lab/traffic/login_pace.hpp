#pragma once

#include <algorithm>
#include <filesystem>

#include "lab/check/records.hpp"

namespace hover::lab {

// A server that is slow to log clients in leaves them in its accept queue. The starting connections are not held up.
class LoginPace {
 public:
  // It applies once the file `begun` exists. A rate of 0 is no limit.
  LoginPace(double per_second, std::filesystem::path begun)
      : gap_(per_second > 0 ? micros(1 / per_second) : 0), begun_(std::move(begun)) {}

  // How long until the next may be accepted.
  [[nodiscard]] Micros wait(Micros now) const { return std::max<Micros>(next_at_ - now, 0); }

  void note_login(Micros now) {
    has_begun_ = has_begun_ || (gap_ != 0 && exists(begun_));
    if (has_begun_) next_at_ = std::max(next_at_, now - longest_lateness) + gap_;
  }

 private:
  static constexpr Micros longest_lateness = 20 * one_millisecond;  // That it makes up for.

  Micros gap_;
  std::filesystem::path begun_;
  bool has_begun_ = false;
  Micros next_at_ = 0;
};

}  // namespace hover::lab
