#include "balancer/paths/link_load.hpp"

#include <cmath>

namespace hover {
namespace {

constexpr Duration memory_of_rate = 300ms;
constexpr Duration memory_of_delivery = 1s;  // Longer, since the rate moves before the loss is known.
constexpr Duration memory_of_usual_rate = 5s;

// After that its peers may try it again, at the cost of a second's overload.
constexpr Duration memory_of_capacity = 1min;

// Balancers notice the end of an overload at different times, and the last must not take it for a fault of its own.
constexpr Duration congestion_lingers = 2s;

constexpr Duration time_to_hear_peers = 600ms;
constexpr Duration surge_time = 600ms;  // Queues that it fills have overflowed by then.

constexpr double least_filling_rate = 500;  // Fewer packets fill no link.
constexpr double far_more = 1.25;
constexpr double about_as_much = 0.8;

// Probes may take a quiet link up to this rate, which is 17 Mbit/s of them. On a busier one they get a share.
constexpr double quiet_rate = 4'000;
constexpr double probe_share = 0.05;
constexpr double congested_probe_share = 0.02;

void follow(double& average, double value, Duration elapsed, Duration memory) {
  average = std::lerp(value, average, std::exp(-1.0 * elapsed / memory));
}

}  // namespace

void LinkLoad::review(const Reading& reading, Instant now) {
  const uint64_t more = reading.forwarded - std::min(std::exchange(forwarded_, reading.forwarded), reading.forwarded);
  const Instant before = std::exchange(reviewed_at_, now);
  if (now <= before) return;
  const Duration elapsed = now - before;
  follow(rate_, static_cast<double>(more) / (elapsed / 1.0s), elapsed, memory_of_rate);

  // Repeats raise the rate too, but only after a loss.
  if (!is_losing_ && rate_ > std::max({far_more * delivered_, far_more * usual_, least_filling_rate}))
    surges_until_ = now + surge_time;
  const bool was_losing = std::exchange(is_losing_, 100 * reading.loss * (is_losing_ ? 2 : 1) >= Losses::least_percent);
  if (!is_losing_) follow(usual_, rate_, elapsed, memory_of_usual_rate);
  if (is_losing_ && !was_losing) capacity_ = delivered_ = usual_;
  follow_capacity(rate_ * (1 - reading.loss), elapsed, now);

  if (is_losing_ && is_explained_by_load(reading.loss, now))
    congested_until_ = now + congestion_lingers + reading.round;
  // A surge lasts while the link delivers far more than before it, and about as much as any peer's.
  const double full = std::max(far_more * usual_, about_as_much * peers_.busiest_packets_per_s(now));
  if (now < std::min(surges_until_, lost_at_) + time_to_hear_peers && rate_ * (1 - reading.loss) > full)
    surges_until_ = now + surge_time;
  was_congested_ = now < congested_until_ || (was_congested_ && capacity_);
  // A fault may come with a surge by chance, so the surge then counts only until peers have had time to speak.
  is_congested_ = now < congested_until_ || (is_losing_ && now < surges_until_ + time_to_hear_peers);
}

void LinkLoad::follow_capacity(double delivered, Duration elapsed, Instant now) {
  follow(delivered_, delivered, elapsed, memory_of_delivery);
  if (is_losing_) lost_at_ = now;
  if (now >= lost_at_ + memory_of_capacity) capacity_.reset();
  if (capacity_) capacity_ = std::max(*capacity_, delivered_);
}

bool LinkLoad::is_explained_by_load(double loss, Instant now) const {
  if (rate_ < least_filling_rate) return false;
  // A peer that says only that it has no room may lose as little as Losses::least_percent.
  const auto loses_too = [&](const Fitness& peer) {
    const uint8_t percent =
        std::max(peer.loss_percent.value_or(0), peer.can_take(1) ? uint8_t{0} : Losses::least_percent);
    return percent >= std::max<double>(100 * loss / 3, Losses::least_percent);
  };
  const bool is_shared = peers_.count() == 0 || peers_.is_true_of_most(loses_too, now);
  return is_shared || delivered_ > far_more * std::max(usual_, peers_.busiest_packets_per_s(now));
}

std::optional<uint32_t> LinkLoad::spare_packets_per_s() const {
  if (reviewed_at_ < lost_at_ + memory_of_delivery) return 0;
  if (!capacity_ || *capacity_ < least_filling_rate) return std::nullopt;
  return static_cast<uint32_t>(std::max(*capacity_ - rate_, 1.0));
}

double LinkLoad::probes_per_s() const {
  const double least = congested_probe_share * std::max(rate_, quiet_rate);
  if (is_congested_) return least;
  if (!was_congested_) return std::max(probe_share * rate_, quiet_rate - rate_);
  return std::max(std::min(quiet_rate - rate_, (*capacity_ - rate_) / 2), least);
}

}  // namespace hover
