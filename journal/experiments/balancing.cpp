// The figures of journal/balancing-by-load.md that come from the model of a pool.
//
//   balancing deploys   compares weights, bounds and both
//   balancing cases     prints the five hard cases, for plot_balancing.py
//   balancing scatter WAY BACKENDS   follows the claims through a deploy, and what they cost a balancer
#include <fmt/format.h>

#include <ctime>

#include "../../tests/support/pool_cases.hpp"
#include "balancer/claims/claim_index.hpp"
#include "os/files.hpp"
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

double nanoseconds_since(std::clock_t began) {
  return 1e9 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
}

// Puts the pool's claims into a balancer's real index. Then it finds, releases and claims again one in 50 of them.
void print_index_cost(const PoolModel& pool) {
  const TableLayout layout{FleetConfig{}};
  const Mapping memory(layout.size());
  const TableView view = layout.view(memory.bytes());
  configure_tables(view.tables(), {}, {}, {});
  ClaimIndex index(view);
  const auto tell = [&](std::vector<Claim> ClaimPage::* list, size_t stride) {
    for (size_t id = 0; const PoolModel::Server& server : pool.servers) {
      ClaimPage page;
      for (size_t i = 0; i < server.held.size(); i += stride) (page.*list).push_back(Claim::exact(server.held[i]));
      index.apply(backend_id(id++), page);
    }
    index.tick();
  };
  tell(&ClaimPage::held, 1);
  const double megabytes = static_cast<double>(index.size() * sizeof(ClaimCell)) / 1e6;

  constexpr size_t stride = 50;
  std::vector<uint32_t> sample;
  for (const PoolModel::Server& server : pool.servers) {
    for (size_t i = 0; i < server.held.size(); i += stride) sample.push_back(server.held[i]);
  }
  std::ranges::shuffle(sample, std::mt19937_64(1));
  const auto count = static_cast<double>(sample.size());
  std::clock_t began = std::clock();
  double asked = 0;
  for (const uint32_t hash : sample)
    index.for_each_claimant({uint64_t{hash} << 32}, [&](BackendId /*gate*/, bool /*exact*/) { ++asked; });
  const double finding = nanoseconds_since(began) / count;
  began = std::clock();
  tell(&ClaimPage::released, stride);
  tell(&ClaimPage::held, stride);
  fmt::print("  index: {:.0f} MB, {:.0f} ns a search, which names {:.3f} gates, {:.0f} ns a change\n", megabytes,
             finding, asked / count, nanoseconds_since(began) / count / 2);
}

void follow_scatter(std::string_view name, size_t backends) {
  for (const Way& way : ways) {
    if (way.name != name) continue;
    PoolModel pool(backends, 5'000 * backends, {.balance = Balance::connections});
    auto report = [&, moves = 0U, since = pool.now](const char* when) mutable {
      const uint32_t moved = pool.tables().moves.count() - std::exchange(moves, pool.tables().moves.count());
      const double periods = 1.0 * (pool.now - std::exchange(since, pool.now)) / LoadWeights::period;
      fmt::print("{:8} {}: {:.1f} gates a bucket, {:.1f} a patch, {:.1f}% of slots move in a period\n", way.name, when,
                 gates_per_range(pool, Claim::bucket_bits), gates_per_range(pool, Claim::patch_bits),
                 100 * (moved / periods) / Tables::max_slots);
      print_index_cost(pool);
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
  const std::string_view what = count >= 2 ? words[1] : "deploys";
  if (what == "deploys") hover::testing::compare_deploys();
  if (what == "cases") hover::testing::print_cases();
  if (what == "scatter" && count == 4) hover::testing::follow_scatter(words[2], std::stoul(words[3]));
}
