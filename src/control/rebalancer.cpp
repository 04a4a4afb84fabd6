#include "control/rebalancer.hpp"

#include <cmath>
#include <utility>

namespace hover {
namespace {

using State = RebalanceProgress::State;

// As multiples of a backend's share. Gates close down to the first, and the load is even once none is over the second.
// The gap lets a rebalance end although some of the phones that it closes come back to the same backends.
constexpr double kept_share = 1.02;
constexpr double even_share = 1.05;
constexpr Duration settling_time = 2s;  // For the last phones to dial again.

// It gives up if the excess has not fallen for this long, and for this many closes.
constexpr Duration patience = 30s;
constexpr uint32_t patience_in_closes = 300;

// A backend that takes no phones has no share to fill, and would not get back those that it closed.
bool takes_part(const BackendView& one) {
  return one.backend.state == BackendState::active && one.health == GateHealth::up && one.status &&
         one.status->accepting && !one.status->is_counting;
}

}  // namespace

RebalanceProgress Rebalancer::renew(const RebalanceRequest& request, std::span<const BackendView> backends,
                                    Instant now) {
  if (request.id != run_.id) {
    if (now < run_.until && run_.progress.state == State::running) return {State::waiting};
    run_ = {.id = request.id, .uneven_at = now};
  }
  if (run_.progress.state != State::running) return run_.progress;
  if (now >= std::exchange(run_.until, now + lease)) run_.improved_at = now;

  std::map<std::string_view, std::vector<const BackendView*>> pools;
  for (const BackendView& one : backends) {
    if (takes_part(one)) pools[one.terms.pool].push_back(&one);
    // It may turn out to be the fullest.
    if (one.health == GateHealth::unknown || (one.health == GateHealth::up && one.status && one.status->is_counting))
      run_.uneven_at = now;
  }
  run_.progress = {.closed = run_.progress.closed};
  run_.parts.clear();
  uint64_t total = 0;
  for (const auto& [name, pool] : pools) {
    const uint64_t shared = count(pool);
    plan(pool, shared);
    total += shared;
  }
  share_out(request.rate);
  run_.progress.state = judge(total, request.rate, now);
  return run_.progress;
}

std::optional<Shedding> Rebalancer::part_of(Ipv4 gate, Instant now) const {
  const auto found = run_.parts.find(gate);
  if (now >= run_.until || run_.progress.state != State::running || found == run_.parts.end()) return std::nullopt;
  return found->second.shedding;
}

// Phones that it has closed count until they are back. Otherwise the shares would sink with every close, and phones
// that are slow to dial again would all be closed.
uint64_t Rebalancer::count(std::span<const BackendView* const> pool) {
  uint64_t at_start = 0;
  uint64_t open = 0;
  for (const BackendView* one : pool) {
    const GateStatus& status = one->status.value();
    Tally& tally = run_.tallies.try_emplace(one->backend.address, status.connections, status.rebalanced).first->second;
    const uint32_t before = std::exchange(tally.rebalanced, status.rebalanced);
    run_.progress.closed += status.rebalanced - (status.rebalanced >= before ? before : 0);  // It may have restarted.
    at_start += tally.at_start;
    open += status.connections;
  }
  return std::clamp(at_start, open, open + run_.progress.closed);
}

void Rebalancer::plan(std::span<const BackendView* const> pool, uint64_t total) {
  double weights = 0;
  for (const BackendView* one : pool) weights += one->backend.weight;
  RebalanceProgress& progress = run_.progress;
  std::map<Ipv4, Part> parts;
  bool is_even = true;
  for (const BackendView* one : pool) {
    const uint32_t open = one->status.value().connections;
    const double share = static_cast<double>(total) * one->backend.weight / weights;
    if (open > share) progress.fullest = std::max(progress.fullest, open / share);
    if (open <= std::ceil(kept_share * share)) continue;
    const auto keep = static_cast<uint32_t>(std::ceil(kept_share * share));
    is_even = is_even && open <= even_share * share;
    progress.excess += open - keep;
    parts[one->backend.address] = {open - keep, {.keep = keep}};
  }
  if (!is_even) run_.parts.merge(parts);
}

// The rate is shared out in proportion to the excess, so all the gates finish together.
void Rebalancer::share_out(uint32_t rate) {
  uint64_t excess = 0;
  for (const auto& [gate, part] : run_.parts) excess += part.excess;
  if (excess == 0) return;
  for (auto& [gate, part] : run_.parts) part.shedding.per_1000_s = part.excess * rate * 1000 / excess;
}

// It always ends: the excess cannot fall for ever, and it closes no more connections than there are.
State Rebalancer::judge(uint64_t total, uint32_t rate, Instant now) {
  if (run_.parts.empty()) return now - run_.uneven_at >= settling_time ? State::even : State::running;
  run_.uneven_at = now;
  if (run_.progress.excess < run_.least_excess) {
    run_.least_excess = run_.progress.excess;
    run_.improved_at = now;
  }
  const bool is_stuck = now - run_.improved_at > std::max<Duration>(patience, patience_in_closes * 1s / rate);
  return is_stuck || run_.progress.closed > total ? State::futile : State::running;
}

}  // namespace hover
