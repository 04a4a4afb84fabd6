// How the controllers turn counts into weights and bounds, and what those do to a pool over time.
#include <gmock/gmock.h>

#include <set>

#include "support/pool_cases.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

constexpr uint16_t neutral = LoadWeights::neutral;

struct Levelling : ::testing::Test {
  GateStatus& add(uint32_t connections, uint16_t weight = 1) {
    BackendView view;
    view.backend.id = backend_id(members.size());
    view.backend.address = {static_cast<uint32_t>(members.size() + 1)};
    view.backend.weight = weight;
    view.backend.state = BackendState::active;
    view.health = GateHealth::up;
    members.push_back(view);
    return statuses.emplace_back(GateStatus{.accepting = true, .connections = connections});
  }

  void observe_for(Duration length) {
    for (size_t id = 0; id < members.size(); ++id) members[id].status = statuses[id];
    for (const Instant end = now + length; now < end; now += 1s) load_weighting.observe(policy, members, now);
  }

  Policy policy{.balance = Balance::connections};
  std::vector<BackendView> members;
  std::deque<GateStatus> statuses;
  LoadWeighting load_weighting;
  Instant now;
};

TEST_F(Levelling, BackendsThatAreLevelForTheirWeightsKeepTheirPlainShares) {
  add(1000);
  add(3000, 3);
  observe_for(1s);
  EXPECT_THAT(load_weighting.weights(), Each(neutral));
  EXPECT_THAT(load_weighting.bounds(), ElementsAre(1012, 3032));
}

TEST_F(Levelling, EachPoolHasALevelOfItsOwn) {
  for (const uint32_t connections : {1000, 9000, 1000, 9000}) add(connections);
  members[1].terms.pool = members[3].terms.pool = "video";
  observe_for(1s);
  EXPECT_THAT(load_weighting.weights(), Each(neutral));
  EXPECT_NEAR(load_weighting.bounds()[0], 1000, 20);
  EXPECT_NEAR(load_weighting.bounds()[1], 9000, 100);

  statuses[3].connections = 5000;
  observe_for(1s);
  EXPECT_THAT(load_weighting.weights(), ElementsAre(neutral, 1, neutral, 2 * neutral - 1));
}

TEST_F(Levelling, OneEmptyBackendOfAThousandGetsABoundedShare) {
  add(0);
  while (members.size() < 1000) add(5000);
  observe_for(1s);
  EXPECT_EQ(load_weighting.weights().front(), LoadWeights::most);
  EXPECT_NEAR(load_weighting.weights().back(), neutral, 3);
}

TEST_F(Levelling, AGateWithNoTrueCountIsNotTakenForEmpty) {
  add(1000);
  add(0).is_counting = true;
  add(0);
  members[2].health = GateHealth::silent;
  observe_for(1s);
  EXPECT_THAT(load_weighting.weights(), Each(neutral));
  EXPECT_GT(load_weighting.bounds()[0], 1000);
}

TEST_F(Levelling, ABackendThatCannotServeDoesNotLowerTheOthersBounds) {
  add(1000);
  add(0);
  members[1].health = GateHealth::not_listening;
  observe_for(1s);
  EXPECT_EQ(load_weighting.weights()[0], neutral);
  EXPECT_GT(load_weighting.bounds()[0], 1000);
}

TEST_F(Levelling, ABackendThatStaysEmptyThoughFavouredStopsDrawingSyns) {
  add(0);
  while (members.size() < 5) add(1000);
  for (int second = 0; second < 60; ++second) {
    for (size_t id = 1; id < statuses.size(); ++id) statuses[id].opened += 10;
    observe_for(1s);
  }
  EXPECT_THAT(load_weighting.weights(), Each(neutral));
  EXPECT_GT(load_weighting.bounds()[1], 1000);
  statuses[0].opened = statuses[0].connections = 1;
  observe_for(1s);
  EXPECT_GT(load_weighting.weights()[0], 2 * neutral);
}

TEST_F(Levelling, AServerThatHangsUpOnEveryoneIsNotFavouredForBeingEmpty) {
  add(0);
  while (members.size() < 5) add(1000);
  for (int second = 0; second < 10; ++second) {
    for (GateStatus& status : statuses) status.opened += 10;
    observe_for(1s);
  }
  EXPECT_THAT(load_weighting.weights(), Each(neutral));
  EXPECT_GT(load_weighting.bounds()[1], 1000);
}

TEST_F(Levelling, ByWeightOnlyAFullBackendLosesItsShare) {
  policy = {};
  add(10);
  add(1000);
  add(1000).is_full = true;
  observe_for(1s);
  EXPECT_THAT(load_weighting.weights(), ElementsAre(neutral, neutral, LoadWeights::starting));
  EXPECT_TRUE(load_weighting.bounds().empty());
}

TEST_F(Levelling, ASlowStartRisesSteadilyAndSparesThoseThatAlreadyServe) {
  policy = {.slow_start_s = 60};
  add(1000);
  observe_for(1s);
  add(0);
  for (uint32_t age_ms = 0; const int weight : {4, 8, 16, 32, 64, 64}) {
    statuses[1].warming_ms = std::exchange(age_ms, age_ms + 15'000);
    observe_for(1s);
    EXPECT_THAT(load_weighting.weights(), ElementsAre(neutral, weight));
  }
}

TEST_F(Levelling, AGateThatIsSilentOnlyHereKeepsItsWeight) {
  policy = {.slow_start_s = 60};
  add(1000);
  add(1000);
  for (BackendView& member : members) member.health = GateHealth::silent;
  members[0].is_heard_elsewhere = true;
  observe_for(1s);
  EXPECT_THAT(load_weighting.weights(), ElementsAre(neutral, LoadWeights::starting));
}

TEST_F(Levelling, ADrainedBackendHasItsStartingWeightBeforeItReturnsAndNobodyPassesItSyns) {
  policy.slow_start_s = 60;
  add(1000);
  add(0);
  members[1].backend.state = BackendState::draining;
  observe_for(100s);
  EXPECT_THAT(load_weighting.weights(), ElementsAre(neutral, LoadWeights::starting));
  members[1].backend.state = BackendState::active;
  statuses[1].warming_ms = 0;
  observe_for(1s);
  EXPECT_EQ(load_weighting.weights()[1], LoadWeights::starting);
  EXPECT_GT(load_weighting.bounds()[0], 1000);
}

TEST(LevelledPool, AServerWhoseConnectionsCostMoreEndsWithTheSameLoad) {
  PoolModel pool(20, 20'000, {.balance = Balance::load});
  pool.lifetime = 3min;
  pool.servers[0].cost = 1.5;
  pool.run_for(5min);
  EXPECT_NEAR(1.5 * pool.loads()[0] / pool.loads()[1], 1, 0.05);
}

TEST(LevelledPool, NewBackendsFillAsFastAsClientsArrive) {
  PoolModel pool(40, 40'000, {.balance = Balance::connections});
  pool.run_for(5s);
  while (pool.servers.size() < 50) pool.add();
  pool.run_for(13min);  // If every client that redials went to them, they would need 11.9 minutes.
  const std::vector<double> loads = pool.loads();
  EXPECT_GE(std::reduce(loads.begin() + 40, loads.end()) / 10, 0.9);
}

// From that second on, no backend but the first leaves the band.
void expect_level(const std::vector<Spread>& spreads, size_t from) {
  const std::span rest = std::span(spreads).subspan(from);
  EXPECT_LT(std::ranges::max(rest, {}, &Spread::fullest).fullest, 1.05);
  EXPECT_GT(std::ranges::min(rest, {}, &Spread::emptiest).emptiest, 0.93);
}

double peak_of_first(const std::vector<Spread>& spreads) {
  return std::ranges::max(std::span(spreads).subspan(60), {}, &Spread::first).first;
}

TEST(LevelledPool, EmptyBackendsFillWithoutOvershoot) {
  for (const PoolCase& hard : {stale_counts, half_return, flood}) {
    SCOPED_TRACE(hard.name);
    const std::vector<Spread> spreads = hard.play();
    expect_level(spreads, 330);
    EXPECT_NEAR(peak_of_first(spreads), 1, 0.04);
  }
}

TEST(LevelledPool, StaysLevelWhenEveryServerReportsFullLoad) { expect_level(overload.play(), 120); }

TEST(LevelledPool, ALiarGetsTwiceItsShareAtMost) {
  const std::vector<Spread> spreads = liar.play();
  expect_level(spreads, 60);
  EXPECT_LT(peak_of_first(spreads), 2);
}

// The gates that hold connections in a range of four slots, as a bucket of the largest table has, once every backend
// has been drained and restarted.
double claimants_after_a_deploy(Balance balance) {
  constexpr size_t batch = 5;
  PoolModel pool(20 * batch, 100'000, {.balance = balance});
  pool.has_weights = pool.has_bounds = balance != Balance::weight;
  for (size_t first = 0; first < pool.servers.size(); first += batch) {
    for (size_t id = first; id < first + batch; ++id) {
      pool.set_state(id, BackendState::draining);
      pool.close(id);
    }
    pool.run_for(1s);
    for (size_t id = first; id < first + batch; ++id) pool.set_state(id, BackendState::active);
    pool.run_for(9s);
  }
  const uint32_t ranges = LiveTable::unpack(pool.tables().live_table.get()).size / 4;
  std::set<std::pair<uint32_t, size_t>> claims;
  for (size_t id = 0; id < pool.servers.size(); ++id) {
    for (const uint32_t hash : pool.servers[id].held) claims.emplace(scale(hash, ranges), id);
  }
  return static_cast<double>(claims.size()) / ranges;
}

TEST(Deploys, ScatterClaimsLittleMoreByConnectionsThanByWeight) {
  const double by_weight = claimants_after_a_deploy(Balance::weight);
  KNOWN_ISSUE("Rehashes", EXPECT_LT(claimants_after_a_deploy(Balance::connections), 1.25 * by_weight));
}

}  // namespace
}  // namespace hover::testing
