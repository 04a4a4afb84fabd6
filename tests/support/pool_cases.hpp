// The cases in which balancing by load could swing, or send a herd to one backend.
#pragma once

#include "pool_model.hpp"

namespace hover::testing {

// Connections over the mean.
struct Spread {
  double first;  // Of the first backend, to which each case does something. The other two are of the rest.
  double emptiest;
  double fullest;
};

struct PoolCase {
  const char* name;
  Balance balance;
  void (*disturb)(PoolModel& pool, int second);

  // Forty backends for ten minutes, a sample each second. Connections last six minutes, ten times less than Kestrel's,
  // so that a stale count or weight does ten times the harm.
  [[nodiscard]] std::vector<Spread> play() const {
    PoolModel pool(40, 40'000, {.balance = balance});
    pool.lifetime = 6min;
    std::vector<Spread> spreads;
    for (int second = 0; second < 600; ++second) {
      disturb(pool, second);
      pool.run_for(1s);
      const std::vector<double> loads = pool.loads();
      const auto [emptiest, fullest] = std::minmax_element(loads.begin() + 1, loads.end());
      spreads.push_back({loads[0], *emptiest, *fullest});
    }
    return spreads;
  }
};

// Their clients move to the others at 55 s, and they return empty at 60 s.
inline void restart_first(PoolModel& pool, size_t count, int second) {
  for (size_t id = 0; id < count && (second == 55 || second == 60); ++id) {
    pool.set_state(id, second == 55 ? BackendState::draining : BackendState::active);
    pool.close(id);
  }
}

inline constexpr PoolCase stale_counts{"Counts are 5 s stale; one returns empty", Balance::connections,
                                       [](PoolModel& pool, int second) {
                                         pool.staleness = 5s;
                                         restart_first(pool, 1, second);
                                       }};

inline constexpr PoolCase overload{"All report full load as the phones double", Balance::load,
                                   [](PoolModel& pool, int second) {
                                     if (second < 60) return;
                                     if (second < 100) pool.dial(1000);
                                     for (PoolModel::Server& server : pool.servers) server.claimed_load = 1000;
                                   }};

inline constexpr PoolCase liar{"One says that it is idle", Balance::load, [](PoolModel& pool, int second) {
                                 if (second == 60) pool.servers[0].claimed_load = 1;
                               }};

inline constexpr PoolCase half_return{"Half return empty together", Balance::connections,
                                      [](PoolModel& pool, int second) { restart_first(pool, 20, second); }};

inline constexpr PoolCase flood{"A flood leaves only the weights; one returns empty", Balance::connections,
                                [](PoolModel& pool, int second) {
                                  pool.has_bounds = false;
                                  restart_first(pool, 1, second);
                                }};

inline constexpr std::array pool_cases{stale_counts, overload, liar, half_return, flood};

}  // namespace hover::testing
