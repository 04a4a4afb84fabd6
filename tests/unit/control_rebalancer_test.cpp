#include <gtest/gtest.h>

#include "control/placement/rebalancer.hpp"

namespace hover {
namespace {

using State = RebalanceProgress::State;

struct Rebalancing : testing::Test {
  void add(uint32_t connections, uint16_t weight = 1) {
    backends.push_back({{.address = {static_cast<uint32_t>(backends.size() + 1)}, .weight = weight},
                        GateHealth::up,
                        GateStatus{.accepting = true, .connections = connections}});
  }
  uint32_t& held(size_t backend) { return backends[backend].status.value().connections; }

  // Closed clients dial these backends in turn, or stay away if there are none.
  RebalanceProgress run(const std::vector<size_t>& dialled) {
    for (size_t dials = 0; now < Instant{1h}; now += 1s) {
      const RebalanceProgress progress = rebalancer.renew({"one", 100}, backends, services, now);
      if (progress.state != State::running) return progress;
      uint64_t rate = 0;
      for (BackendView& one : backends) {
        const Shedding part = rebalancer.part_of(one.backend.address, now).value_or(Shedding{});
        GateStatus& status = one.status.value();
        rate += part.per_1000_s;
        for (uint64_t done = 0; done < part.per_1000_s && status.connections > part.keep; done += 1000) {
          --status.connections;
          ++status.rebalanced;
          if (!dialled.empty()) ++held(dialled[dials++ % dialled.size()]);
        }
      }
      EXPECT_LE(rate, 100'000);
    }
    return {};
  }

  Rebalancer rebalancer;
  std::vector<BackendView> backends;
  Services services = {{.name = "default", .listeners = {{443}, {80, true, {{"video", 100}}}}}};
  Instant now;
};

TEST_F(Rebalancing, ItEndsAlthoughClientsComeBackByWeight) {
  add(3000);
  add(1000, 2);
  add(0);
  EXPECT_EQ(run({0, 1, 1, 2}).state, State::even);
  EXPECT_LE(held(0), 1050);
  EXPECT_LE(held(1), 2100);
}

TEST_F(Rebalancing, EachPoolIsEvenedOutByItself) {
  for (const uint32_t connections : {2000, 0, 9300, 8700}) add(connections);
  backends[2].terms.pool = backends[3].terms.pool = "video";
  EXPECT_EQ(run({1}).state, State::even);
  EXPECT_LE(held(0), 1050);
  EXPECT_EQ(held(2), 9300);
}

TEST_F(Rebalancing, ClientsThatStayAwayDoNotLowerTheShares) {
  add(2000);
  add(0);
  EXPECT_EQ(run({}).state, State::even);
  EXPECT_GE(held(0), 1000);
}

TEST_F(Rebalancing, ItGivesUpIfTheEmptyBackendGetsNobody) {
  add(2000);
  add(0);
  const RebalanceProgress end = run({0});
  EXPECT_EQ(end.state, State::futile);
  EXPECT_LE(end.closed, 2100);
  EXPECT_FALSE(rebalancer.part_of({1}, now));
}

TEST_F(Rebalancing, ABackendThatTakesNoClientsHasNoShare) {
  add(2000);
  add(0);
  backends[1].health = GateHealth::not_listening;
  EXPECT_EQ(run({0}).closed, 0);
}

TEST_F(Rebalancing, ItGoesOnForAsLongAsItGainsHoweverManyItCloses) {
  add(2000);
  add(0);
  const RebalanceProgress end = run({0, 0, 0, 1});
  EXPECT_EQ(end.state, State::even);
  EXPECT_GT(end.closed, 2000);
}

TEST_F(Rebalancing, ALargePoolLendsNoPatienceToASmallOne) {
  for (const uint32_t connections : {200, 0, 10'000, 10'000}) add(connections);
  backends[2].terms.pool = backends[3].terms.pool = "video";
  const RebalanceProgress end = run({0});
  EXPECT_EQ(end.state, State::futile);
  EXPECT_LE(end.closed, 300);
}

TEST_F(Rebalancing, NobodyIsClosedForABackendThatIsAtItsCap) {
  add(1000);
  add(100);
  backends[1].terms.max_connections = 100;
  const RebalanceProgress end = run({0});
  EXPECT_EQ(end.state, State::even);
  EXPECT_EQ(end.closed, 0);
}

TEST_F(Rebalancing, APoolThatGetsNoNewConnectionsIsLeftAlone) {
  add(1000);
  add(0);
  services[0].listeners[0].split = {{"default", 0}, {"video", 100}};
  EXPECT_EQ(run({}).closed, 0);
}

TEST_F(Rebalancing, APoolWaitsForABackendThatMayBeRestarting) {
  for (const uint32_t connections : {2700, 300, 0}) add(connections);
  backends[0].health = GateHealth::silent;
  backends[0].is_in_doubt = true;
  for (; now < Instant{10s}; now += 1s) {
    EXPECT_EQ(rebalancer.renew({"one", 100}, backends, services, now).state, State::running);
    EXPECT_FALSE(rebalancer.part_of({2}, now));
  }
}

TEST_F(Rebalancing, ItWaitsForOneThatAnotherControllerRunsUnlessThatIsItself) {
  add(2000);
  add(0);
  rebalancer.hear_of(RebalanceRequest{"one"}.name(), now);
  EXPECT_EQ(rebalancer.renew({"two", 100}, backends, services, now).state, State::waiting);
  EXPECT_EQ(rebalancer.renew({"one", 100}, backends, services, now).state, State::running);
}

TEST_F(Rebalancing, ItLapsesUnlessItIsRepeatedAndASecondWaitsForThat) {
  add(2000);
  add(0);
  rebalancer.renew({"one", 100}, backends, services, now);
  EXPECT_EQ(rebalancer.renew({"two", 100}, backends, services, now + 1s).state, State::waiting);
  EXPECT_TRUE(rebalancer.part_of({1}, now + 1s));
  EXPECT_FALSE(rebalancer.part_of({1}, now + 2s));
  EXPECT_EQ(rebalancer.renew({"two", 100}, backends, services, now + 2s).state, State::running);
}

}  // namespace
}  // namespace hover
