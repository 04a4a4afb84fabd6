#include "control/placement/rebalancer.hpp"

#include <cmath>
#include <set>
#include <utility>

namespace hover {
namespace {

using State = RebalanceProgress::State;

// As multiples of a backend's share. Gates close down to the first, and the load is even once none is over the second.
// The gap lets a rebalance end although some of the clients that it closes come back to the same backends.
constexpr double kept_share = 1.02;
constexpr double even_share = 1.05;
constexpr Duration settling_time = 2s;  // For the last clients to dial again.

// It gives a pool up if the excess has not fallen for this long, and for the time that this many closes take.
constexpr Duration patience = 30s;
constexpr double patience_in_closes = 300;
// It does so sooner if it has meanwhile closed as many as the pool holds, and too many for that to be chance.
constexpr uint64_t closes_beyond_chance = 100;

// A backend that takes no clients has no share to fill, and would not get back those that it closed.
bool takes_part(const BackendView& one) {
  return one.backend.state == BackendState::active && one.health == GateHealth::up && one.status &&
         one.status->accepting && !one.status->is_counting;
}

// The pools to which a client of `pool` may go when it dials again.
std::set<std::string_view> destinations_of(std::string_view pool, const Services& services) {
  std::set<std::string_view> pools;
  for (const ServiceEntry& service : services) {
    for (const ServiceListener& listener : service.listeners) {
      if (!listener.is_open || std::ranges::count(listener.split, pool, &PoolShare::pool) == 0) continue;
      for (const PoolShare& share : listener.split) {
        if (share.parts > 0) pools.insert(share.pool);
      }
    }
  }
  return pools;
}

// The share of a backend of weight 1. What a backend's cap keeps it from taking is shared by the others.
double share_per_weight(std::span<const BackendView* const> backends, uint64_t total) {
  std::vector<std::pair<double, uint16_t>> limits;  // For each unit of its weight, and that weight.
  double weights = 0;
  for (const BackendView* one : backends) {
    const uint32_t cap = one->terms.max_connections;
    const double most = std::max(cap, one->status.value().connections);
    if (cap != 0) limits.emplace_back(most / one->backend.weight, one->backend.weight);
    weights += one->backend.weight;
  }
  std::ranges::sort(limits);
  auto left = static_cast<double>(total);
  for (const auto& [limit, weight] : limits) {
    if (limit >= left / weights || weight == weights) break;
    left -= limit * weight;
    weights -= weight;
  }
  return left / weights;
}

}  // namespace

uint64_t RebalanceRequest::name() const {
  const Digest whole = digest(encode(id));
  uint64_t name = 0;
  Reader(whole).read(name);
  return name;
}

RebalanceProgress Rebalancer::renew(const RebalanceRequest& request, std::span<const BackendView> backends,
                                    const Services& services, Instant now) {
  if (const uint64_t asked = request.name(); asked != run_.lease.name) {
    const bool runs_here = now < run_.lease.until && run_.progress.state == State::running;
    if (runs_here || (now < elsewhere_.until && elsewhere_.name != asked)) return {State::waiting};
    run_ = {.lease = {asked}, .unsettled_at = now};
  }
  if (run_.progress.state != State::running) return run_.progress;
  const bool has_lapsed = now >= std::exchange(run_.lease.until, now + lease);

  run_.progress = {.closed = run_.progress.closed};
  Counts counts = count(backends);
  bool is_futile = false;
  for (auto& [name, pool] : run_.pools) {
    pool.parts.clear();
    pool.excess = 0;
    const Count& own = counts[name];
    const std::set<std::string_view> destinations = destinations_of(name, services);
    if (!destinations.contains(name)) continue;  // It would get back none of the clients that it closed.

    int64_t gained = 0;
    for (const std::string_view destination : destinations) gained += counts[destination].gained;
    // Clients that it has closed count until they are back in some pool. Otherwise the shares would sink with every
    // close, and clients that are slow to dial again would all be closed.
    pool.total = own.open + std::clamp(-std::max(gained, own.gained), int64_t{0}, static_cast<int64_t>(pool.closed));
    if (has_lapsed) pool.best = {};
    if (own.is_in_doubt) run_.unsettled_at = now;
    plan(pool, own);
    note_best(pool, own, now);
    is_futile = is_futile || pool.is_futile;
  }
  if (share_out(request.rate, now)) run_.unsettled_at = now;
  if (now - run_.unsettled_at >= settling_time) run_.progress.state = is_futile ? State::futile : State::even;
  return run_.progress;
}

std::optional<Shedding> Rebalancer::part_of(Ipv4 gate, Instant now) const {
  const auto found = run_.sheddings.find(gate);
  if (now >= run_.lease.until || found == run_.sheddings.end()) return std::nullopt;
  return found->second;
}

Rebalancer::Counts Rebalancer::count(std::span<const BackendView> backends) {
  Counts counts;
  for (const BackendView& one : backends) {
    Pool& pool = run_.pools[one.terms.pool];
    Count& count = counts[one.terms.pool];
    count.is_in_doubt = count.is_in_doubt || (one.is_in_doubt && !takes_part(one));
    if (!one.status || (!takes_part(one) && !run_.tallies.contains(one.backend.address))) continue;
    const GateStatus& status = *one.status;
    Tally& tally = run_.tallies.try_emplace(one.backend.address, status.connections, status.rebalanced).first->second;
    const uint32_t before = std::exchange(tally.rebalanced, status.rebalanced);
    const uint32_t closed = status.rebalanced - (status.rebalanced >= before ? before : 0);  // It may have restarted.
    pool.closed += closed;
    run_.progress.closed += closed;
    if (!takes_part(one)) continue;
    count.backends.push_back(&one);
    count.open += status.connections;
    count.gained += int64_t{status.connections} - tally.at_start;
  }
  return counts;
}

void Rebalancer::plan(Pool& pool, const Count& count) {
  if (count.backends.empty()) return;
  const double unit = share_per_weight(count.backends, pool.total);
  bool is_even = true;
  for (const BackendView* one : count.backends) {
    const uint32_t open = one->status.value().connections;
    const double share = unit * one->backend.weight;
    if (open > share) run_.progress.fullest = std::max(run_.progress.fullest, open / share);
    if (open <= std::ceil(kept_share * share)) continue;
    const auto keep = static_cast<uint32_t>(std::ceil(kept_share * share));
    is_even = is_even && open <= even_share * share;
    pool.excess += open - keep;
    pool.parts[one->backend.address] = {open - keep, keep};
  }
  run_.progress.excess += pool.excess;
  if (is_even || count.is_in_doubt || pool.is_futile) pool.parts.clear();
}

// An excess says how well closing works only beside one of the same backends. Time without closing does not count.
void Rebalancer::note_best(Pool& pool, const Count& count, Instant now) {
  Best present{.excess = pool.excess, .closed = pool.closed, .at = now};
  for (const BackendView* one : count.backends) {
    present.roster.emplace_back(one->backend.address, one->backend.weight, one->status.value().life);
  }
  if (present.roster != pool.best.roster || present.excess < pool.best.excess) pool.best = std::move(present);
  if (pool.parts.empty()) pool.best.at = now;
}

// The rate is shared out in proportion to the excess, so all the gates finish together. A rebalance always ends, since
// no pool's excess can fall for ever.
bool Rebalancer::share_out(uint32_t rate, Instant now) {
  uint64_t excess = 0;
  for (const auto& [name, pool] : run_.pools) excess += pool.parts.empty() ? 0 : pool.excess;
  run_.sheddings.clear();
  if (excess == 0) return false;
  for (auto& [name, pool] : run_.pools) {
    if (pool.parts.empty()) continue;
    const Duration in_vain = now - pool.best.at;
    const double per_s = rate * static_cast<double>(pool.excess) / static_cast<double>(excess);
    pool.is_futile = (in_vain > patience && in_vain / 1.0s * per_s > patience_in_closes) ||
                     pool.closed - pool.best.closed > std::max(pool.total, closes_beyond_chance);
    if (pool.is_futile) continue;
    for (const auto& [gate, part] : pool.parts) run_.sheddings[gate] = {part.keep, part.excess * rate * 1000 / excess};
  }
  return true;
}

}  // namespace hover
