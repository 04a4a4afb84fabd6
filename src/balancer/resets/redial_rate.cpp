#include "balancer/resets/redial_rate.hpp"

#include <algorithm>
#include <cmath>

namespace hover {
namespace {

constexpr Duration burst_time = 250ms;
constexpr double least_burst = 64;
constexpr double burst_share = 0.01;  // Of a survivor's connections.

// Times the rate that the servers have just shown: before any queue has stood, and afterwards.
constexpr double first_gain = 3;
constexpr double later_gain = 2;

// Clients may wait before they redial, or go elsewhere. So time without a queue raises the rate too.
constexpr double first_share_of_ceiling = 0.125;
constexpr Duration doubling_time = 2s;
constexpr Duration probing_time = 3s;  // Once the capacity is known, it doubles in so long, and then ever faster.
constexpr double most_doublings = 30;

constexpr double target_queue_s = 0.5;
// An error is made up over so long. With less, the queue swings when clients wait some seconds to redial.
constexpr double correction_s = 3;

// A server that accepts at once and queues inside shows nothing. The usual ceiling is for its sake.
constexpr double least_ceiling = 500;
constexpr double ceiling_share = 0.025;        // Of a survivor's connections.
constexpr double small_storm = 3'000;          // So few cannot queue for long,
constexpr double small_storm_ceiling = 2'000;  // and may come this fast.
constexpr double longest_list_s = 5;           // A survivor can take its share of one backend's clients in so long.
constexpr double repeat_speed = 2;             // Times that ceiling, since few clients redial after a repeat.

constexpr double least_rate = 1;

}  // namespace

double RedialRate::usual_ceiling(const Reading& reading) {
  storm_ = std::max({storm_, reading.untold, small_storm});
  largest_ = std::max(largest_, reading.most_of_one_backend);
  return std::max({least_ceiling, ceiling_share * reading.connections, largest_ / longest_list_s});
}

double RedialRate::update(const Reading& reading, Instant now) {
  const double usual = usual_ceiling(reading);
  const double automatic =
      std::max(usual * (reading.is_repeating ? repeat_speed : 1), small_storm_ceiling * small_storm / storm_);
  const auto doubled = [](double times) { return std::exp2(std::min(times, most_doublings)); };
  const double steering = 1 + (target_queue_s - reading.queue_s) / correction_s;
  const double shown = reading.accepted_per_second;
  double rate = 0;
  if (reading.queue_s > 0) {
    calm_since_ = now;
    capacity_ = std::max(shown, least_rate);
    rate = *capacity_ * steering;
  } else if (capacity_) {
    const double calm = (now - calm_since_) / 1.0s / (probing_time / 1.0s);
    rate = std::max(*capacity_ * steering * doubled(calm * calm), later_gain * shown);
  } else if (now < began_at_ + burst_time) {
    rate = std::max(least_burst, burst_share * reading.connections) / (burst_time / 1.0s);
    if (reading.ceiling == 0) return std::max(rate, std::min(first_gain * shown, automatic));
  } else {
    const double calm = (now - began_at_) / 1.0s / (doubling_time / 1.0s);
    rate = std::max(usual * first_share_of_ceiling * doubled(calm), first_gain * shown);
  }
  return std::min(std::max(rate, least_rate), reading.ceiling != 0 ? reading.ceiling : automatic);
}

}  // namespace hover
