#include "balancer/floods/allowances.hpp"

#include <algorithm>
#include <span>

namespace hover {
namespace {

// A flood spends all of this, at every balancer and at the gates. Real clients need a few dozen a second.
constexpr uint32_t best_effort_per_second = 1'000;

// A flood this small is looked up whole, so that a client whose claim has yet to come loses no try to it. Against a
// larger one the extra lookups would go to fakes.
constexpr uint32_t small_flood_per_second = 5'000;
constexpr double most_excess = small_flood_per_second / 5.0;
constexpr Duration longest_tick_in_small_flood = 50ms;

constexpr uint32_t handshakes_per_second = 50'000;
constexpr uint32_t doubts_per_second = 5'000;
constexpr uint32_t claimed_syns_per_second = 2'000;
constexpr uint32_t sought_syns_per_second = 50'000;   // About what the threads can hold and send on.
constexpr uint32_t surplus_syns_per_second = 5'000;   // Each comes back to a socket thread.
constexpr uint32_t roaming_syns_per_second = 40'000;  // Few of these do, and one thread could take them all.
constexpr uint32_t fragments_per_second = 10'000;
constexpr uint32_t fragments_per_source_per_second = 80;
constexpr uint32_t fragments_per_address_per_second = 200;

// A thread that is late for its ticks has no time for a flood's lookups, which would stand in front of real clients'.
constexpr Duration longest_paid_tick = 20ms;

// If the claims have overflowed their table, many fakes match one. Below this rate their lookups are bearable.
constexpr uint32_t calm_per_second = 250'000;
constexpr uint32_t second_tries_per_second = 50'000;
constexpr Duration turn_time = 100ms;  // Under any client's timeout.

// At most a fifth of a second's worth is saved up.
void top_up(Credit& credit, uint32_t per_second, Duration elapsed) {
  const uint64_t earned = uint64_t{per_second} * std::min<Duration>(elapsed, 1s).count() / Duration(1s).count();
  credit.set(std::min<uint64_t>(credit.left() + earned, per_second / 5));
}

std::span<Credits> set_of(Tables& tables, bool spared) { return std::span(tables.credits).subspan(spared ? 2 : 0, 2); }

}  // namespace

Allowances::Allowances(Tables& tables) : tables_(tables) {
  tick(1s);
  for (Credits& credits : tables_.credits) top_up(credits.best_effort, small_flood_per_second, 1s);
  excess_ = {};
}

// Each packet that nothing speaks for has taken one from `calm`, which is otherwise full.
uint32_t Allowances::best_effort_rate(bool of_spared, Duration elapsed) {
  uint32_t unknown = 0;
  for (const Credits& credits : set_of(tables_, of_spared))
    unknown = std::max(unknown, calm_per_second / 5 - credits.calm.left());
  double& excess = excess_.at(of_spared ? 1 : 0);
  excess = std::clamp<double>(excess + unknown - small_flood_per_second * (elapsed / 1.0s), 0, most_excess);
  return excess < most_excess && elapsed <= longest_tick_in_small_flood ? small_flood_per_second
                                                                        : best_effort_per_second;
}

// A service is spared if another has more than a small flood, and over four times as much as it has.
void Allowances::choose_spared(Duration elapsed) {
  std::vector<double> loads = syns_.read(tables_.syn_sieve.shown());
  std::ranges::transform(loads, strays_.read(tables_.loads.strays), loads.begin(), std::plus());
  const double most = std::ranges::max(loads);
  const double spared_under = most > small_flood_per_second * (elapsed / 1.0s) ? most / 4 : 0;
  for (uint32_t service = 0; service < service_numbers; ++service)
    tables_.loads.spared[service].set(loads[service] < spared_under);
}

void Allowances::invite_no_bounces() {
  for (Credits& credits : tables_.credits) {
    credits.surplus_syns.set(0);
    credits.roaming_syns.set(0);
  }
}

void Allowances::tick(Duration elapsed, Engine /*first*/) {
  for (const bool of_spared : {false, true}) {
    const std::span<Credits> set = set_of(tables_, of_spared);
    const uint32_t best_effort = best_effort_rate(of_spared, elapsed);
    for (Credits& credits : set) top_up(credits.best_effort, best_effort, std::min(elapsed, longest_paid_tick));
  }
  for (Credits& credits : tables_.credits) {
    top_up(credits.handshakes, handshakes_per_second, elapsed);
    top_up(credits.doubts, doubts_per_second, elapsed);
    top_up(credits.claimed_syns, claimed_syns_per_second, std::min(elapsed, longest_paid_tick));
    top_up(credits.sought_syns, sought_syns_per_second, std::min(elapsed, longest_paid_tick));
    top_up(credits.surplus_syns, surplus_syns_per_second, std::min(elapsed, longest_paid_tick));
    top_up(credits.roaming_syns, roaming_syns_per_second, std::min(elapsed, longest_paid_tick));
    top_up(credits.fragments, fragments_per_second, elapsed);
    top_up(credits.calm, calm_per_second, elapsed);
    top_up(credits.second_tries, second_tries_per_second, elapsed);
  }
  since_turn_ += elapsed;
  if (since_turn_ < turn_time) return;
  for (Credits& credits : tables_.credits) {
    for (Credit& share : credits.fragments_by_source) top_up(share, fragments_per_source_per_second, since_turn_);
    for (Credit& share : credits.fragments_by_address) top_up(share, fragments_per_address_per_second, since_turn_);
  }
  choose_spared(std::exchange(since_turn_, {}));
  tables_.turned_away.turn();
}

}  // namespace hover
