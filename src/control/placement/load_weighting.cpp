#include "control/placement/load_weighting.hpp"

#include <cmath>

#include "fleet/records/load_weights.hpp"

namespace hover {
namespace {

// Weights aim to be level after this long. It exceeds their period plus the age of stale counts, so none overshoots.
constexpr Duration horizon = 2 * LoadWeights::period;
// At least this part of all connections is poured, so that differences made by chance move few slots.
constexpr double least_depth = 0.02;

constexpr double least_factor = 1.0 / LoadWeights::neutral;
constexpr double first_factor = 1.0 * LoadWeights::starting / LoadWeights::neutral;
constexpr double most_factor = 1.0 * LoadWeights::most / LoadWeights::neutral;

constexpr double bound_slack = 1.01;
constexpr double bound_spare_connections = 2;
constexpr Duration peak_memory = 3s;

// Whatever load a server reports, it ends up with between half and twice the connections of a typical one.
constexpr double most_efficiency = 2;
constexpr Duration efficiency_memory = 30s;

void smooth(double& average, double latest, Duration elapsed, Duration memory) {
  average = std::lerp(latest, average, std::exp(-1.0 * elapsed / memory));
}

}  // namespace

void LoadWeighting::observe(const Policy& policy, std::span<const BackendView> members, Instant now) {
  policy_ = policy;
  const std::vector<Vessel> before = std::exchange(vessels_, {});
  for (auto& [name, pool] : pools_)
    pool = {.arrivals_per_s = pool.arrivals_per_s, .peak_per_s = pool.peak_per_s, .mean = pool.mean};
  for (const BackendView& member : members) {
    const size_t id = index_of(member.backend.id);
    vessels_.resize(std::max(vessels_.size(), id + 1), {.factor = policy.slow_start_s != 0 ? first_factor : 1});
    const bool is_known = id < before.size() && before[id].address == member.backend.address;
    vessels_[id] =
        is_known ? before[id] : Vessel{.address = member.backend.address, .is_cold = observed_at_.has_value()};
    Pool& pool = pools_[member.terms.pool];
    pool.ids.push_back(id);
    vessels_[id].arrived = follow(vessels_[id], member);
    pool.arrivals += vessels_[id].arrived;
  }
  const Duration elapsed = now - std::exchange(observed_at_, now).value_or(now);
  std::erase_if(pools_, [](const auto& named) { return named.second.ids.empty(); });
  for (auto& [name, pool] : pools_) {
    if (elapsed > Duration{}) {
      const double per_s = pool.arrivals / (elapsed / 1.0s);
      smooth(pool.arrivals_per_s, per_s, elapsed, LoadWeights::period);
      smooth(pool.peak_per_s, per_s, elapsed, peak_memory);
      pool.peak_per_s = std::max(pool.peak_per_s, per_s);
    }
    close_leaks(pool);
    learn_efficiencies(pool, elapsed);
    pour(pool);
    shield_warming(pool);
  }
}

// One that does not serve is weighed as if it had just come back empty, since it may do so before the next weights.
uint32_t LoadWeighting::follow(Vessel& vessel, const BackendView& member) const {
  const GateStatus status = member.status.value_or(GateStatus{});
  const auto is_unready = [](const Ailment& ailment) { return ailment.ill == Ill::not_ready; };
  const bool serves = member.backend.state == BackendState::active && status.accepting &&
                      member.health != GateHealth::silent && member.health != GateHealth::not_listening &&
                      std::ranges::none_of(member.ailments, is_unready);
  // A gate that is silent here may be so only here.
  const bool serves_others = member.backend.state == BackendState::active && member.is_heard_elsewhere;
  const bool is_unsure =
      member.health == GateHealth::unknown || (member.health == GateHealth::silent && member.is_in_doubt);
  if (!is_unsure) vessel.is_cold = !serves && !serves_others;

  // Balancers may reach a gate that this controller has no count for, so that one keeps its plain share.
  const bool is_counted = member.status && !status.is_counting && member.health != GateHealth::silent;
  vessel.is_open = serves && is_counted && !status.is_full;
  vessel.weight = member.backend.weight;
  vessel.connections = member.backend.state == BackendState::active && is_counted ? status.connections : 0;
  vessel.yield = policy_.balance == Balance::load && status.load != 0
                     ? vessel.connections / vessel.weight / status.reported_load()
                     : 0;
  vessel.ceiling = policy_.balance == Balance::weight || !is_counted ? 1 : most_factor;
  vessel.is_warming = false;
  if (policy_.slow_start_s != 0 && (vessel.is_cold || status.warming_ms)) {
    const Duration age = vessel.is_cold ? Duration{} : status.warming_ms.value_or(0) * 1ms;
    const double progress = std::min<double>(1, age / 1.0s / policy_.slow_start_s);
    vessel.ceiling = first_factor * std::pow(vessel.ceiling / first_factor, progress);
    vessel.is_warming = progress < 1;
  }
  if (serves && status.is_full) vessel.ceiling = first_factor;

  if (!member.status) return 0;
  const uint32_t before = std::exchange(vessel.opened, status.opened).value_or(status.opened);
  return std::max(static_cast<int32_t>(status.opened - before), 0);  // A new process counts from zero.
}

// A server that drops or never gets its clients stays empty, and would draw nearly all the pool's. So one that is far
// below the mean is favoured only while it fills, and otherwise gets its plain share.
void LoadWeighting::close_leaks(const Pool& pool) {
  constexpr double patience = 20;  // In connections.
  double width = 0;
  for (const size_t id : pool.ids) width += vessels_[id].is_open ? vessels_[id].width() : 0;
  for (const size_t id : pool.ids) {
    Vessel& vessel = vessels_[id];
    if (!vessel.is_open || vessel.connections > std::min(vessel.high_water, pool.mean * vessel.width() / 2)) {
      vessel.high_water = vessel.connections;
      vessel.owed = 0;
      continue;
    }
    vessel.high_water = std::min(vessel.high_water, vessel.connections + patience);
    vessel.owed += pool.arrivals * vessel.width() / width;
    if (vessel.owed < patience) continue;
    vessel.is_open = false;
    vessel.ceiling = std::min(vessel.ceiling, 1.0);
  }
}

// Load follows connections only after a delay, so steering by it directly would swing. It is used instead to learn,
// slowly, how many connections each backend should hold.
void LoadWeighting::learn_efficiencies(const Pool& pool, Duration elapsed) {
  const auto yield_of = [&](size_t id) { return vessels_[id].is_open ? vessels_[id].yield : 0; };
  std::vector<double> yields;
  std::ranges::transform(pool.ids, std::back_inserter(yields), yield_of);
  std::erase(yields, 0.0);
  const auto median = yields.begin() + std::ssize(yields) / 2;
  std::ranges::nth_element(yields, median);
  for (const size_t id : pool.ids) {
    const double yield = yield_of(id);
    const double latest = yield > 0 ? std::clamp(yield / *median, 1 / most_efficiency, most_efficiency) : 1;
    smooth(vessels_[id].efficiency, latest, elapsed, efficiency_memory);
  }
}

// What the vessel gets if the water rises to `level`, over its fair share of what is poured, which is `depth`.
// Both are in connections for each unit of width.
double LoadWeighting::factor_at(double level, double depth, const Vessel& vessel) const {
  if (policy_.balance == Balance::weight) return vessel.ceiling;
  return std::clamp((level - vessel.connections / vessel.width()) / depth, least_factor, vessel.ceiling);
}

// Those that start slowly are left out, or the rest would all be over their bounds, and pass them every SYN.
std::optional<double> LoadWeighting::mean_of_warm(std::span<const Vessel> vessels) {
  double width = 0;
  double connections = 0;
  for (const Vessel& vessel : vessels) {
    if (vessel.is_warming) continue;
    width += vessel.width();
    connections += vessel.connections;
  }
  return width > 0 ? std::optional(connections / width) : std::nullopt;
}

void LoadWeighting::pour(Pool& pool) {
  constexpr int halvings = 24;
  std::vector<Vessel> open;
  for (const size_t id : pool.ids) {
    if (vessels_[id].is_open) open.push_back(vessels_[id]);
  }
  double width = 0;
  double connections = 0;
  double high = 0;
  for (const Vessel& vessel : open) {
    width += vessel.width();
    connections += vessel.connections;
    high = std::max(high, vessel.connections / vessel.width());
  }
  if (open.empty()) {
    for (const size_t id : pool.ids) vessels_[id].factor = std::min(vessels_[id].ceiling, 1.0);
    return;
  }
  pool.mean = mean_of_warm(open).value_or(connections / width);
  const double depth =
      std::max({pool.arrivals_per_s * (horizon / 1s), least_depth * connections, 1.0 * std::ssize(open)}) / width;
  high += depth;
  double low = 0;
  for (int halving = 0; halving < halvings; ++halving) {
    const double level = (low + high) / 2;
    double taken = 0;
    for (const Vessel& vessel : open) taken += vessel.width() * factor_at(level, depth, vessel);
    (taken < width ? low : high) = level;
  }
  for (const size_t id : pool.ids) {
    Vessel& vessel = vessels_[id];
    vessel.factor = factor_at(high, depth, vessel);
    vessel.bound = bound_slack * pool.mean * vessel.width() + bound_spare_connections;
  }
}

// A gate that warms is the emptiest, so it would keep every SYN that is passed on to it. Its bound therefore rises only
// by its due. And a SYN that every gate passes on ends by plain weights, so the others' bounds allow for their own age.
void LoadWeighting::shield_warming(const Pool& pool) {
  constexpr double age_of_bounds_s = 1.5;
  constexpr double least_credit_kept = 20;
  double width = 0;
  bool any_warms = false;
  bool any_open = false;
  for (const size_t id : pool.ids) {
    const Vessel& vessel = vessels_[id];
    const bool warms = vessel.is_warming && !vessel.is_cold;  // It fills so slowly that it may pass for a leak.
    width += vessel.is_open || warms ? vessel.width() : 0;
    any_warms = any_warms || warms;
    any_open = any_open || vessel.is_open;
  }
  if (!any_warms || !any_open) return;
  const double unseen = age_of_bounds_s * pool.peak_per_s;
  for (const size_t id : pool.ids) {
    Vessel& vessel = vessels_[id];
    const double share = vessel.width() / width;
    vessel.bound += unseen * share;
    if (!vessel.is_warming || vessel.ceiling >= 1) continue;
    const double due = share * vessel.ceiling;
    const double most = least_credit_kept + unseen * due;
    vessel.credit = std::clamp(vessel.credit + pool.arrivals * due - vessel.arrived, -most, most);
    const double room = vessel.credit + unseen * due + bound_spare_connections;
    vessel.bound = std::min(std::max(vessel.connections + room, 1.0), vessel.bound);
  }
}

std::vector<uint16_t> LoadWeighting::weights() const {
  std::vector<uint16_t> weights(vessels_.size());
  std::ranges::transform(vessels_, weights.begin(), [&](const Vessel& vessel) {
    const double weight = LoadWeights::neutral * vessel.efficiency * vessel.factor;
    return std::clamp<long>(std::lround(weight), 1, LoadWeights::most);
  });
  return weights;
}

std::vector<uint32_t> LoadWeighting::bounds() const {
  if (policy_.balance == Balance::weight) return {};
  std::vector<uint32_t> bounds(vessels_.size());
  std::ranges::transform(vessels_, bounds.begin(), [&](const Vessel& vessel) {
    return static_cast<uint32_t>(std::min<double>(vessel.bound, UINT32_MAX));
  });
  return bounds;
}

}  // namespace hover
