#include "gate/health/outcomes.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace hover {
namespace {

// Counts halve in 35 s, or in 0.7 s while there are clients enough to judge by.
constexpr double kept_of_few = 0.998;
constexpr double kept_of_many = 0.9;
constexpr double many = 32;
constexpr double least_failures = 3.5;  // Four clients, which have faded a little.

// Any server may fall behind for a moment in a storm. It is slow once its queue has stood for 2 s of the last five.
constexpr uint32_t ticks_of_a_stand = 2;
constexpr double stands_until_slow = 20;
constexpr double kept_of_stands = 0.98;

// A door is one-way while nine connections in ten are brief. So that outlasts a stall of about 3 s.
constexpr double brief_until_one_way = 9;
constexpr double kept_of_habit = 0.9967;
constexpr double weight_of_a_sample = 0.125;

constexpr uint32_t shortest_spell = 50;
constexpr uint32_t longest_spell = 600;
constexpr uint32_t served_until_trusted = 100;

}  // namespace

void Outcomes::Recent::fade(double kept) {
  for (double* count : {&opened, &dropped, &hung_up, &kept_waiting}) *count *= kept;
}

void Outcomes::note_answered() { mute_.note_answered(); }

void Outcomes::note_opened(const Flow& flow) {
  ++recent_.opened;
  mute_.note_finished();
  young_.at(newest_).insert(flow);
}

void Outcomes::note_queue_stands(uint32_t ticks) {
  is_standing_ = ticks != 0;
  if (ticks < ticks_of_a_stand || ++stands_ < stands_until_slow) return;
  for (auto& flows : young_) recent_.kept_waiting += static_cast<double>(std::exchange(flows, {}).size());
}

void Outcomes::note_dropped(const Flow& flow) { recent_.dropped += forget(flow) ? 1 : 0; }

void Outcomes::note_hung_up(const Flow& flow) {
  if (!forget(flow)) return;
  ++recent_.hung_up;
  ++brief_;
}

void Outcomes::note_unused(const Flow& flow) {
  if (forget(flow)) recent_.opened = std::max(recent_.opened - 1, 0.0);
}

bool Outcomes::forget(const Flow& flow) {
  return std::ranges::any_of(young_, [&](auto& flows) { return flows.erase(flow) != 0; });
}

void Outcomes::note_behind(bool is_left_behind) {
  if (shut_for_ != 0) return;
  const std::array<std::pair<double, Ill>, 3> causes{
      {{recent_.dropped, Ill::dropping}, {recent_.hung_up, Ill::hanging_up}, {recent_.kept_waiting, Ill::slow}}};
  if (recent_.failed() >= least_failures && recent_.failed() > recent_.opened / 2) {
    shut(std::ranges::max(causes).second);
  } else if (mute_.is_mute() || (is_left_behind && mute_.may_be_mute())) {
    shut(Ill::unanswered);
  }
}

void Outcomes::shut(Ill ill) {
  ill_ = ill;
  shut_for_ = last_spell_ = std::clamp(3 * last_spell_, shortest_spell, longest_spell);
}

void Outcomes::forgive() {
  shut_for_ = last_spell_ = 0;
  stands_ = 0;
  start_afresh();
}

void Outcomes::start_afresh() {
  recent_ = {};
  mute_.restart();
  brief_ = lasting_ = 0;
  served_at_return_ = served_;
}

void Outcomes::tick(absl::FunctionRef<bool(const Flow&)> is_unanswered) {
  // A connection that lasts only because nobody accepts it has not been served. Nor has an unanswered one at a one-way
  // door, where only a stall makes it last. So in a pool of such doors none counts any, and none is ever behind.
  if (!std::exchange(is_standing_, false)) {
    newest_ = (newest_ + 1) % ticks_until_served;
    const auto lasted = std::exchange(young_.at(newest_), {});
    lasting_ += static_cast<double>(lasted.size());
    const bool is_one_way = brief_ >= brief_until_one_way * lasting_;
    const size_t in_doubt = is_one_way ? std::ranges::count_if(lasted, is_unanswered) : 0;
    in_doubt_ += in_doubt;
    if (!lasted.empty()) {
      const auto order = [](const Flow& flow) { return std::pair(flow.client_port, flow.client.tail); };
      const bool is_answered = !is_unanswered(std::ranges::min(lasted, {}, order));
      answered_share_ = std::lerp(answered_share_, is_answered ? 1.0 : 0.0, weight_of_a_sample);
    }
    served_ += lasted.size() - in_doubt;
  }
  if (shut_for_ != 0) {
    --shut_for_;
    return start_afresh();
  }
  mute_.tick(last_spell_ == 0);
  for (double* count : {&brief_, &lasting_}) *count *= kept_of_habit;
  stands_ *= kept_of_stands;
  if (served_ - served_at_return_ >= served_until_trusted) last_spell_ = 0;
  recent_.fade(recent_.opened > many ? kept_of_many : kept_of_few);
}

}  // namespace hover
