#include "balancer/allowances.hpp"

#include <algorithm>

namespace hover {
namespace {

// A flood spends all of this, at every balancer and at the gates. Real phones need a few dozen a second.
constexpr uint32_t best_effort_per_second = 1'000;
constexpr uint32_t handshakes_per_second = 50'000;
constexpr uint32_t doubts_per_second = 5'000;
constexpr uint32_t fragments_per_second = 10'000;

// The filter passes one fake in 60, so a flood that is just short of being taken for one draws 4,000 lookups a second.
constexpr uint32_t calm_per_second = 250'000;
constexpr uint32_t second_tries_per_second = 50'000;
constexpr Duration turn_time = 100ms;  // Under any phone's timeout.

// At most a fifth of a second's worth is saved up.
void top_up(Credit& credit, uint32_t per_second, Duration elapsed) {
  const uint64_t earned = uint64_t{per_second} * std::min<Duration>(elapsed, 1s).count() / Duration(1s).count();
  credit.set(std::min<uint64_t>(credit.left() + earned, per_second / 5));
}

}  // namespace

Allowances::Allowances(Tables& tables) : tables_(tables) { tick(1s); }

void Allowances::tick(Duration elapsed) {
  for (Credits& credits : tables_.credits) {
    top_up(credits.best_effort, best_effort_per_second, elapsed);
    top_up(credits.handshakes, handshakes_per_second, elapsed);
    top_up(credits.doubts, doubts_per_second, elapsed);
    top_up(credits.fragments, fragments_per_second, elapsed);
    top_up(credits.calm, calm_per_second, elapsed);
    top_up(credits.second_tries, second_tries_per_second, elapsed);
  }
  since_turn_ += elapsed;
  if (since_turn_ < turn_time) return;
  since_turn_ = {};
  tables_.turned_away.turn();
}

}  // namespace hover
