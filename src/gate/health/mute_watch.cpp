#include "gate/health/mute_watch.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace hover {
namespace {

constexpr double longest_round_trip = 20;  // In ticks.

// Chance makes a lull this many times the usual one in about one try of ten million.
constexpr double usual_lulls_until_mute = 16;
constexpr double least_unanswered = 4;

// More SYNs than this for each handshake that usually finishes are a flood.
constexpr double most_answered_per_usual = 4;
constexpr double least_judged = 24;
constexpr double most_kept = 32;
constexpr double kept_of_many = 0.9;
constexpr double memory_of_usual = 300;  // In ticks.

}  // namespace

void MuteWatch::note_answered() {
  ++lull_.answered;
  ++recent_.answered;
}

void MuteWatch::note_finished() {
  usual_lull_ = std::lerp(usual_lull_, std::exchange(lull_, {}).ticks, 1 / usual_lulls_until_mute);
  ++recent_.finished;
  ++finished_in_tick_;
}

void MuteWatch::tick(bool is_trusted) {
  ++lull_.ticks;
  if (lull_.answered != 0) ++lull_.ticks_since_answer;
  if (recent_.answered != 0) ++recent_.ticks_since_answer;

  const double finished = std::exchange(finished_in_tick_, 0);
  if (is_trusted && !has_slumped() && (ticks_learned_ != 0 || finished != 0)) {
    ticks_learned_ = std::min(ticks_learned_ + 1, memory_of_usual);
    usual_per_tick_ = std::lerp(usual_per_tick_, finished, 1 / ticks_learned_);
  }
  recent_.usual += usual_per_tick_;
  if (std::max(recent_.usual, recent_.finished) <= most_kept) return;
  for (double* count : {&recent_.answered, &recent_.finished, &recent_.usual}) *count *= kept_of_many;
}

void MuteWatch::restart() {
  lull_ = {};
  recent_ = {};
  finished_in_tick_ = 0;
}

bool MuteWatch::has_stopped() const {
  return lull_.answered >= least_unanswered && lull_.ticks_since_answer >= longest_round_trip &&
         lull_.ticks >= usual_lulls_until_mute * usual_lull_;
}

bool MuteWatch::has_slumped() const {
  return recent_.usual >= least_judged && recent_.answered < most_answered_per_usual * recent_.usual &&
         recent_.finished < std::min(recent_.answered, recent_.usual) / 2;
}

bool MuteWatch::may_be_mute() const {
  return recent_.answered >= least_judged && recent_.finished < recent_.answered / 2 &&
         recent_.ticks_since_answer >= longest_round_trip;
}

bool MuteWatch::is_mute() const {
  return has_stopped() || (has_slumped() && recent_.ticks_since_answer >= longest_round_trip);
}

}  // namespace hover
