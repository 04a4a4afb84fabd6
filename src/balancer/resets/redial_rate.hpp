#pragma once

#include <optional>

#include "fleet/base/time.hpp"

namespace hover {

// How many of a dead backend's clients to reset in a second, for each survivor of its pool (journal/resets/pace.md).
// Make a new one for each storm.
//
// It begins with one burst, and speeds up by what the servers accept until a queue stands. That shows their capacity.
// It then holds the queue at half a second, so that the servers are never idle and no client waits long.
class RedialRate {
 public:
  // All are for one survivor.
  struct Reading {
    double accepted_per_second = 0;
    double queue_s = 0;
    double connections = 0;
    double untold = 0;
    double most_of_one_backend = 0;  // Of those.
    double ceiling = 0;              // The operator's, if it is not zero.
    bool is_repeating = false;       // Every one of the untold has had a reset before.
  };

  explicit RedialRate(Instant now) : began_at_(now), calm_since_(now) {}

  [[nodiscard]] double update(const Reading& reading, Instant now);

 private:
  [[nodiscard]] double usual_ceiling(const Reading& reading);

  Instant began_at_;
  Instant calm_since_;
  std::optional<double> capacity_;
  double storm_ = 0;    // The most of `untold`,
  double largest_ = 0;  // and of `most_of_one_backend`.
};

}  // namespace hover
