#include "gate/placement/limit_setter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include "fleet/base/times.hpp"

namespace hover {
namespace {

constexpr Duration booking_life = 2s;       // Few handshakes take longer.
constexpr uint32_t places_per_spare = 100;  // Spares are for clients that come late, or without a booking.
constexpr uint32_t unreachable_cap = 1U << 29;
constexpr uint32_t steps_per_bound = 200;  // So a gate that is 8% over passes on every SYN that it may.
constexpr Duration memory_of_bookings = 1s;
constexpr double presumed_finished = 8;  // So that a few that lapse change little.
constexpr double most_answers_per_connection = 1'000;
constexpr double most_excess = 1U << 30;

}  // namespace

void LimitSetter::hear_bound(uint32_t bound, Instant now) {
  if (bound == 0) return;
  bound_ = bound;
  bound_until_ = now + times::connection_bound_life;
}

// The programs count answered SYNs, so a connection stands for as many as it has lately taken to make one. Otherwise a
// flood would put every gate far over its bound, and each SYN would be passed on until plain weights placed it.
void LimitSetter::keep_bound(uint32_t connections, Instant now) {
  const double answers = std::min(1 + lapsed_ / (finished_ + presumed_finished), most_answers_per_connection);
  double awaited = -lapsed_ * (1.0 * booking_life / memory_of_bookings);  // So many are likely to lapse too.
  for (const Booking& booking : awaited_) awaited += booking.places;
  const double excess = answers * (1.0 * connections - bound_) + std::max(awaited, 0.0);
  const uint32_t step = bound_ / steps_per_bound + 1;
  crowding_.set(
      static_cast<int32_t>(std::clamp(excess, -most_excess, most_excess)),
      now < bound_until_ ? static_cast<uint32_t>(std::min(answers * step, most_excess / syn_rounds_by_load)) : 0);
}

// A socket is counted a moment before its notice is sent. So the room is measured from the last tick's count, all of
// whose sockets `connections` includes. Room that was given earlier is still there, unless the cap has changed.
void LimitSetter::keep_cap(uint32_t cap, uint32_t connections, bool may_be_too_low, Instant now) {
  if (cap == 0 && now < bound_until_) cap = unreachable_cap;  // A connection limit counts only while it has a limit.
  const uint32_t opened_before = std::exchange(opened_, connection_limit_.passed());
  const uint32_t awaited = count_awaited(opened_ - opened_before, now);
  const uint32_t limit = opened_before + cap - connections;
  const bool is_new = std::exchange(cap_, cap) != cap;
  if (cap == 0) {
    connection_limit_.lift_cap();
    return bookings_.lift_cap();
  }
  if (is_new) {
    connection_limit_.stop_at(limit);
  } else if (!may_be_too_low) {
    connection_limit_.extend_to(limit);
  }
  if (std::exchange(has_recounted_, false)) connection_limit_.cut_to(opened_ + cap - connections);
  bookings_.stop_at(booked_ + connection_limit_.room_after(opened_) - awaited - cap / places_per_spare);
}

// The handshakes that may yet finish. Those that have `arrived` are taken to be the oldest.
uint32_t LimitSetter::count_awaited(uint32_t arrived, Instant now) {
  const uint32_t booked_before = std::exchange(booked_, bookings_.passed());
  awaited_.push_back({now, booked_ - booked_before});
  const double kept = std::exp(-1.0 * (now - std::exchange(counted_at_, now)) / memory_of_bookings);
  finished_ = finished_ * kept + arrived;
  lapsed_ *= kept;
  uint32_t awaited = 0;
  for (Booking& booking : awaited_) {
    const uint32_t taken = std::min(arrived, booking.places);
    arrived -= taken;
    booking.places -= taken;
    if (now - booking.at >= booking_life) lapsed_ += std::exchange(booking.places, 0);
    awaited += booking.places;
  }
  std::erase_if(awaited_, [](const Booking& booking) { return booking.places == 0; });
  return awaited;
}

}  // namespace hover
