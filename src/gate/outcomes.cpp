#include "gate/outcomes.hpp"

#include <algorithm>
#include <utility>

namespace hover {
namespace {

// Counts halve in 35 s, or in 0.7 s while there are phones enough to judge by.
constexpr double kept_of_few = 0.998;
constexpr double kept_of_many = 0.9;
constexpr double many = 32;
constexpr double least_failures = 3.5;  // Four phones, which have faded a little.

// Any server may fall behind for a moment in a storm. It is slow once its queue has stood for 2 s of the last five.
constexpr double stands_until_slow = 20;
constexpr double kept_of_stands = 0.98;

constexpr uint32_t shortest_spell = 50;
constexpr uint32_t longest_spell = 600;
constexpr uint32_t served_until_trusted = 100;

}  // namespace

void Outcomes::Recent::fade(double kept) {
  for (double* count : {&answered, &opened, &dropped, &hung_up, &kept_waiting}) *count *= kept;
}

void Outcomes::note_answered() { ++recent_.answered; }

void Outcomes::note_opened(const Flow& flow) {
  ++recent_.opened;
  young_.at(newest_).insert(flow);
}

void Outcomes::note_queue_stands() {
  if (++stands_ < stands_until_slow) return;
  for (auto& flows : young_) recent_.kept_waiting += static_cast<double>(std::exchange(flows, {}).size());
}

void Outcomes::note_dropped(const Flow& flow) { recent_.dropped += forget(flow) ? 1 : 0; }

void Outcomes::note_hung_up(const Flow& flow) { recent_.hung_up += forget(flow) ? 1 : 0; }

bool Outcomes::forget(const Flow& flow) {
  return std::ranges::any_of(young_, [&](auto& flows) { return flows.erase(flow) != 0; });
}

void Outcomes::note_behind() {
  const double taken = std::max(recent_.answered, recent_.opened);
  const double failed = taken - recent_.opened + recent_.failed_once_open();
  if (shut_for_ == 0 && failed >= least_failures && failed > taken / 2) shut();
}

void Outcomes::shut() {
  const std::array<std::pair<double, Ill>, 3> causes{
      {{recent_.dropped, Ill::dropping}, {recent_.hung_up, Ill::hanging_up}, {recent_.kept_waiting, Ill::slow}}};
  const bool fail_once_open = recent_.failed_once_open() > recent_.opened / 2;
  ill_ = fail_once_open ? std::ranges::max(causes).second : Ill::unanswered;
  shut_for_ = last_spell_ = std::clamp(3 * last_spell_, shortest_spell, longest_spell);
}

void Outcomes::forgive() {
  shut_for_ = last_spell_ = 0;
  stands_ = 0;
  recent_ = {};
}

void Outcomes::tick() {
  newest_ = (newest_ + 1) % ticks_until_served;
  served_ += young_.at(newest_).size();
  young_.at(newest_).clear();
  if (shut_for_ != 0) {
    --shut_for_;
    recent_ = {};
    served_at_return_ = served_;
    return;
  }
  stands_ *= kept_of_stands;
  if (served_ - served_at_return_ >= served_until_trusted) last_spell_ = 0;
  // A trial in which every connection fails needs no balancer's word, since fake SYNs open none.
  const bool has_served =
      served_ != served_at_return_ || recent_.opened - recent_.failed_once_open() > recent_.opened / 2;
  if (last_spell_ != 0 && !has_served && recent_.failed_once_open() >= least_failures) return shut();
  const double taken = std::max(recent_.answered, recent_.opened);
  recent_.fade(taken > many ? kept_of_many : kept_of_few);
}

}  // namespace hover
