#include "balancer/allowances.hpp"

#include <algorithm>

namespace hover {
namespace {

constexpr uint32_t best_effort_per_second = 5'000;
constexpr uint32_t handshakes_per_second = 50'000;
constexpr uint32_t doubts_per_second = 500;
constexpr uint32_t fragments_per_second = 10'000;

// Remembering a SYN costs a cache miss, which a SYN flood must not be able to demand. But while a flood of ACKs has
// spent the best-effort budget, a remembered SYN is what gets a real handshake its lookup, so then all are remembered.
// The lower rate covers the handshakes that are under way when such a flood begins.
constexpr uint32_t syns_per_second = 100'000;
constexpr uint32_t syns_per_second_in_ack_flood = 100'000'000;
constexpr Duration flood_memory = 10s;

// At most a fifth of a second's worth is saved up.
void top_up(Credit& credit, uint32_t per_second, Duration elapsed) {
  const uint64_t earned = uint64_t{per_second} * std::min<Duration>(elapsed, 1s).count() / Duration(1s).count();
  credit.set(std::min<uint64_t>(credit.left() + earned, per_second / 5));
}

}  // namespace

Allowances::Allowances(Tables& tables) : tables_(tables) { tick(1s, Instant::min()); }

void Allowances::tick(Duration elapsed, Instant now) {
  for (Credits& credits : tables_.credits) {
    if (credits.best_effort.left() == 0) flooded_until_ = now + flood_memory;
    top_up(credits.best_effort, best_effort_per_second, elapsed);
    top_up(credits.handshakes, handshakes_per_second, elapsed);
    top_up(credits.doubts, doubts_per_second, elapsed);
    top_up(credits.fragments, fragments_per_second, elapsed);
    top_up(credits.syns, now < flooded_until_ ? syns_per_second_in_ack_flood : syns_per_second, elapsed);
  }
}

}  // namespace hover
