#pragma once

#include <deque>

#include "fleet/base/time.hpp"
#include "packet/gate/connection_limit.hpp"

namespace hover {

// Tells a gate's programs how much room the backend has: under the operator's cap, which is exact, and under the
// controllers' bound, which is advice.
class LimitSetter {
 public:
  LimitSetter(ConnectionLimit& connection_limit, ConnectionLimit& bookings, Crowding& crowding)
      : connection_limit_(connection_limit),
        bookings_(bookings),
        crowding_(crowding),
        opened_(connection_limit.passed()),
        booked_(bookings.passed()) {}

  // Zero is no news, since only one controller tells the bounds.
  void hear_bound(uint32_t bound, Instant now);

  // A socket dump may have found connections that were taken for ended, and whose places were given back.
  void note_socket_dump() { has_recounted_ = true; }

  // Call these two in this order at each tick, after taking the notices.
  void keep_cap(uint32_t cap, uint32_t connections, bool may_be_too_low, Instant now);
  void keep_bound(uint32_t connections, Instant now);

  [[nodiscard]] uint32_t cap() const { return cap_; }

 private:
  struct Booking {
    Instant at;
    uint32_t places = 0;
  };

  [[nodiscard]] uint32_t count_awaited(uint32_t arrived, Instant now);

  ConnectionLimit& connection_limit_;
  ConnectionLimit& bookings_;
  Crowding& crowding_;
  uint32_t opened_;  // These two are the connection limits' counts at the last tick.
  uint32_t booked_;
  std::deque<Booking> awaited_;  // Oldest first.
  double finished_ = 0;          // Of the last second's bookings, or so.
  double lapsed_ = 0;
  Instant counted_at_;
  uint32_t cap_ = 0;
  bool has_recounted_ = false;
  uint32_t bound_ = 0;
  Instant bound_until_ = Instant::min();
};

}  // namespace hover
