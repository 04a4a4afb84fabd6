#include "balancer/withdrawal/withdrawal.hpp"

#include <cmath>

namespace hover {
namespace {

// It returns only below Losses::least_percent, so a loss near either limit does not move it in and out.
constexpr uint8_t least_percent_to_leave = 15;

// Beyond a round of polls, for peers to find that a gate has crashed and to say so.
constexpr Duration patience_for_gates = 3s;

// Waits count only while the balancer runs, since it hears nothing new during a pause.
constexpr Duration longest_counted_step = 300ms;

// One core carries this many, even if each needs a lookup.
constexpr double light_packets_per_s = 20'000;
constexpr Duration memory_of_packets = 500ms;

}  // namespace

void Withdrawal::count_packets(uint64_t packets, Duration elapsed) {
  if (elapsed <= Duration{}) return;
  const auto more = static_cast<double>(packets - std::min(std::exchange(packets_, packets), packets));
  packets_per_s_ = std::lerp(more / (elapsed / 1.0s), packets_per_s_, std::exp(-1.0 * elapsed / memory_of_packets));
}

bool Withdrawal::has_room() const { return packets_per_s_ <= light_packets_per_s; }

// Every balancer gets about as much as this one. Half of the peers' room is kept spare, or it would soon have to
// return.
bool Withdrawal::fits_into(size_t peers_with_room) const {
  const double all = has_left_ ? 0 : packets_per_s_ * static_cast<double>(peers_.count() + 1);
  return peers_with_room != 0 && all <= light_packets_per_s / 2 * static_cast<double>(peers_with_room);
}

// One that has left asks only that its peers lose nothing.
uint32_t Withdrawal::packets_per_peer() const {
  if (!handicap_.is_sampled || handicap_.loss_percent >= 50 || !losses_.gates.empty()) return 0;
  return 1 + (has_left_ ? 0 : static_cast<uint32_t>(packets_per_s_) / std::max<size_t>(peers_.count(), 1));
}

void Withdrawal::note_handicap(Handicap handicap, Instant now) {
  const bool counts = handicap.loss_percent >= (has_left_ ? Losses::least_percent : least_percent_to_leave);
  const bool is_out_for_loss = has_left_ && handicap_.is_sampled;
  if (counts && is_out_for_loss) lossy_link_.prolong(now);
  if (counts) {
    handicap_ = std::move(handicap);
  } else if (!is_out_for_loss || !lossy_link_.lasts(now)) {
    handicap_ = {};
    has_left_for_this_loss_ = false;
  }
}

void Withdrawal::review(Measurements measured, Instant now) {
  const Duration elapsed = now - std::exchange(reviewed_at_, now);
  const Duration step = std::min(elapsed, longest_counted_step);
  const auto count = [&](Duration& time, bool holds) { time = holds ? time + step : Duration{}; };
  const auto is_outdone = [&](const Losses& losses, size_t better) {
    return must_leave({losses.delivered(), better, peers_.count() + 1});
  };

  count_packets(measured.packets, elapsed);
  note_handicap(std::move(measured.handicap), now);
  losses_ = std::move(measured.losses);
  is_congested_ = measured.is_congested && handicap_.is_sampled;
  losses_.is_sampled = handicap_.is_sampled;
  losses_.packets_per_peer = packets_per_peer();
  // Routers would give its packets to all peers, and not just to the better ones.
  const auto lacks_room = [&](const Fitness& peer) { return !peer.can_take(losses_.packets_per_peer); };
  losses_.loss_percent = is_congested_ || peers_.is_true_of_most(lacks_room, now) ? 0 : handicap_.loss_percent;
  count(handicapped_for_, handicap_.loss_percent != 0);

  // A few gates that come and go are lossy themselves, and no better reached from elsewhere. That is no excuse for a
  // balancer that is behind even while it reaches them all.
  count(steady_for_, std::exchange(regained_, measured.regained) == measured.regained || losses_.are_most());
  const Betters betters = peers_.count_better(losses_, now).at_least(peers_.told_better(now));
  // One with room may be a standby that the routers pass over, so all must have it.
  const size_t with_room = betters.with_room >= betters.all ? betters.all : 0;
  const bool is_behind =
      (losses_.any() && is_outdone(losses_, betters.all)) || (!losses_.gates.empty() && fits_into(with_room));
  count(behind_for_, is_behind);

  // If the handicap alone decides the matter, there is no need to wait for the peers' polls.
  const Losses own{.members = losses_.members,
                   .loss_percent = losses_.loss_percent,
                   .is_sampled = losses_.is_sampled,
                   .packets_per_peer = losses_.packets_per_peer};
  count(behind_by_handicap_for_, is_outdone(own, peers_.count_better(own, now).all));

  const Duration surely_behind_for = losses_.gates.empty() ? behind_for_ : std::min(behind_for_, steady_for_);
  has_left_ = is_behind && (has_left_ || surely_behind_for > measured.round + patience_for_gates ||
                            behind_by_handicap_for_ > handicap_.patience);
  if (has_left_ && handicap_.is_sampled && !std::exchange(has_left_for_this_loss_, true)) lossy_link_.begin(now);
}

std::string Withdrawal::complaint() const {
  const bool lacks_gates = has_left_ && !losses_.gates.empty() && behind_by_handicap_for_ == Duration{};
  const bool has_fault = handicap_.loss_percent != 0 && !handicap_.is_sampled;
  if (lacks_gates && !has_fault) return "it has no way to gates that another balancer reaches";
  if (!has_left_ && handicapped_for_ <= handicap_.patience) return "";
  return is_congested_ ? "the links are congested, and lose many packets" : handicap_.text;
}

}  // namespace hover
