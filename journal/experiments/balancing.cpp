// The figures of journal/balancing-by-load.md that come from the model of a pool.
//
//   balancing deploys   compares weights, bounds and both
//   balancing cases     prints the five hard cases, for plot_balancing.py
//   balancing scatter   follows the table and the claims of 10,000 backends through a deploy
#include <fmt/format.h>

#include "../../tests/support/pool_cases.hpp"
#include "packet/claim.hpp"

namespace hover::testing {
namespace {

struct Way {
  const char* name;
  bool has_weights;
  bool has_bounds;
};
constexpr std::array<Way, 4> ways{
    {{"neither", false, false}, {"weights", true, false}, {"bounds", false, true}, {"both", true, true}}};

double syns_per_connection(const PoolModel& pool) {
  double syns = 0;
  double opened = 0;
  for (const PoolModel::Server& server : pool.servers) {
    syns += static_cast<double>(server.syns - server.held.size());
    opened += static_cast<double>(server.opened - server.held.size());
  }
  return syns / opened;
}

// Twenty batches begin their drains `gap` apart. Each returns two steps after its deadline.
void deploy(PoolModel& pool, const Way& way, Duration gap, Duration deadline) {
  pool.has_weights = way.has_weights;
  pool.has_bounds = way.has_bounds;
  const size_t batch = pool.servers.size() / 20;
  double peak = 0;
  double resets = 0;
  for (Duration time{}; time < 20 * gap + deadline; time += PoolModel::step) {
    const std::vector<double> loads = pool.loads();
    if (time >= deadline) peak = std::max(peak, std::ranges::max(loads));
    for (size_t id = 0; id < loads.size(); ++id) {
      const Duration age = time - static_cast<int>(id / batch) * gap;
      if (age == Duration{}) pool.set_state(id, BackendState::draining);
      if (age == deadline + 2 * PoolModel::step) pool.set_state(id, BackendState::active);
      if (age != deadline) continue;
      resets += loads[id] / static_cast<double>(loads.size());
      pool.close(id);
    }
    pool.run_for(PoolModel::step);
  }
  fmt::print("{:8} peak {:.3f}, end {:.3f}, resets {:.3f}, gates a SYN {:.2f}\n", way.name, peak,
             std::ranges::max(pool.loads()), resets, syns_per_connection(pool));
}

void compare_deploys() {
  struct Pace {
    const char* name;
    Duration gap;
    Duration deadline;
    Duration lifetime;
  };
  for (const Pace& pace : {Pace{"scaled", 6s, 60s, 6min}, {"real time", 1min, 10min, 1h}, {"in turn", 10s, 8s, {}}}) {
    fmt::print("{}\n", pace.name);
    for (const Way& way : ways) {
      PoolModel pool(40, 40'000, {.balance = Balance::connections});
      pool.lifetime = pace.lifetime;
      deploy(pool, way, pace.gap, pace.deadline);
    }
  }
}

// The mean number of gates with a connection in a range of the hash that has so many leading bits.
double gates_per_range(PoolModel& pool, uint32_t bits) {
  double pairs = 0;
  for (PoolModel::Server& server : pool.servers) {
    std::ranges::sort(server.held);
    for (uint32_t last = UINT32_MAX; const uint32_t hash : server.held) {
      const uint32_t range = hash >> (32 - bits);
      pairs += std::exchange(last, range) != range ? 1 : 0;
    }
  }
  return pairs / (1U << bits);
}

void follow_scatter() {
  for (const Way& way : {ways[3], ways[0], ways[1]}) {
    PoolModel pool(10'000, 50'000'000, {.balance = Balance::connections});
    auto report = [&, moves = 0U, since = pool.now](const char* when) mutable {
      const uint32_t moved = pool.tables().moves.count() - std::exchange(moves, pool.tables().moves.count());
      const double periods = 1.0 * (pool.now - std::exchange(since, pool.now)) / LoadWeights::period;
      fmt::print("{:8} {}: {:.1f} gates a bucket, {:.1f} a patch, {:.1f}% of slots move in a period\n", way.name, when,
                 gates_per_range(pool, Claim::bucket_bits), gates_per_range(pool, Claim::patch_bits),
                 100 * (moved / periods) / Tables::max_slots);
      (void)std::fflush(stdout);
    };
    pool.has_weights = way.has_weights;
    pool.has_bounds = way.has_bounds;
    pool.run_for(30min);
    report("at rest");
    deploy(pool, way, 1min, 10min);
    report("deployed");
  }
}

void print_cases() {
  for (const PoolCase& hard : pool_cases) {
    for (int second = 0; const Spread& spread : hard.play())
      fmt::print("{},{},{:.3f},{:.3f},{:.3f}\n", hard.name, second++, spread.emptiest, spread.fullest, spread.first);
  }
}

}  // namespace
}  // namespace hover::testing

int main(int count, char** words) {
  const std::string_view what = count == 2 ? words[1] : "deploys";
  if (what == "deploys") hover::testing::compare_deploys();
  if (what == "cases") hover::testing::print_cases();
  if (what == "scatter") hover::testing::follow_scatter();
}
