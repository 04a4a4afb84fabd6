#include "gate/paced_closing.hpp"

namespace hover {
namespace {

// What is left so near to the deadline goes at this pace, or with the deadline.
constexpr Duration least_time_left = 100ms;

}  // namespace

// A command that fails over can leave two controllers running its rebalance. The gate follows one at a time.
void PacedClosing::handle(const Received& message, Instant now) {
  if (const auto* word = part_of(message.message, &Quorum::drain_stands)) seeker_.take(*word, member_.keys(), now);
  const auto* poll = std::get_if<Poll>(&message.message);
  if (poll == nullptr || (message.from != rebalancer_ && now < overfull_until_)) return;
  rebalancer_ = message.from;
  overfull_until_ = poll->is_overfull ? now + word_life : Instant::min();
}

void PacedClosing::follow(bool may_close, Instant now) {
  spread_.follow(may_close ? pace_of_spread(now) : std::nullopt);
  rebalance_.follow(may_close ? pace_of_rebalance(now) : std::nullopt);
}

void PacedClosing::tick(Duration elapsed, Instant now) {
  if (is_overfull(now)) seeker_.seek_shedding(rebalancer_, now);
  spread_.tick(elapsed);
  rebalance_.tick(elapsed);
}

void PacedClosing::finish_census(const Census& census) {
  if (!census_has_silences_) return;
  spread_.finish_census(census);
  rebalance_.finish_census(census);
}

// The pace is worked out afresh from what is left, so it allows for phones that hang up, and for restarts and outages.
std::optional<Pace> PacedClosing::pace_of_spread(Instant now) const {
  const Instant until = member_.spread_until(now);
  if (now >= until) return std::nullopt;
  const double seconds = std::max(member_.time_to_deadline(now), least_time_left) / 1.0s;
  return Pace{.per_s = static_cast<double>(spread_.left()) / seconds, .until = until};
}

std::optional<Pace> PacedClosing::pace_of_rebalance(Instant now) const {
  if (!is_overfull(now) || !seeker_.has_word(rebalancing, now)) return std::nullopt;
  const Shedding& part = seeker_.shedding();
  return Pace{static_cast<double>(part.per_1000_s) / 1000, part.keep, seeker_.good_until()};
}

}  // namespace hover
