#include <gtest/gtest.h>

#include <random>

#include "balancer/floods/syn_throttle.hpp"

namespace hover {
namespace {

// A way to the gates that carries so many packets a second, and loses any kind alike beyond that.
struct SynFlood : testing::Test {
  struct Load {
    uint64_t syns = 0;
    uint64_t others = 10'000;
    double capacity = 100'000;
    uint64_t real_syns = 0;  // Of `syns`.
    double dead_part = 0;    // Of the polls.
  };
  struct Outcome {
    double loss = 0;
    uint64_t shed = 0;
  };

  Outcome run(int seconds, const Load& load) {
    constexpr int ticks_per_second = 100;
    Outcome outcome;
    for (int tick = 0; tick < seconds * ticks_per_second; ++tick) {
      uint64_t shed = 0;
      for (uint64_t i = 0; i < load.syns / ticks_per_second; ++i) shed += sieve->sheds({random()}, 1) ? 1 : 0;
      const uint64_t sent = (load.syns + load.others) / ticks_per_second - shed;
      const double loss = std::max(0.0, 1 - load.capacity / static_cast<double>(sent * ticks_per_second));
      packets.forwarded += sent;
      packets.drops.count(Drop::first_syn, shed);
      ++polls.sent;
      if (std::bernoulli_distribution(loss)(random)) {
        ++unanswered;
      } else if (tick % 10 >= 10 * load.dead_part) {
        ++polls.answered;
        polls.lost += std::exchange(unanswered, 0);
      }
      throttle.tick(10ms, polls, packets, opened += load.real_syns / ticks_per_second, 1);
      outcome.loss += loss / (seconds * ticks_per_second);
      outcome.shed += shed;
    }
    return outcome;
  }

  std::unique_ptr<SynSieve> sieve = std::make_unique<SynSieve>();
  SynThrottle throttle{*sieve};
  PollTally polls;
  uint64_t unanswered = 0;
  uint64_t opened = 0;
  PacketCounts packets;
  std::mt19937_64 random{1};
};

TEST_F(SynFlood, ThatTheFleetCanCarryIsNotShed) { EXPECT_EQ(run(3, {.syns = 500'000, .capacity = 1e6}).shed, 0); }

TEST_F(SynFlood, OfFiveTimesTheCapacityCostsConnectionsLittleAfterASecond) {
  run(1, {.syns = 500'000});
  const Outcome outcome = run(20, {.syns = 500'000});
  EXPECT_LT(outcome.loss, 0.02);
  EXPECT_GT(20 * 500'000 - outcome.shed, 20 * 50'000);
}

TEST_F(SynFlood, LetsMostClientsInAtTheirSecondTry) {
  run(1, {.syns = 500'000});
  const auto refused = [&] {
    int count = 0;
    for (uint64_t client = 0; client < 1'000; ++client) count += sieve->sheds({remix(client)}, 7) ? 1 : 0;
    return count;
  };
  EXPECT_GT(refused(), 700);
  run(1, {.syns = 500'000});
  EXPECT_LT(refused(), 150);
}

TEST_F(SynFlood, IsShedNoLongerThanItLasts) {
  run(2, {.syns = 500'000});
  run(1, {.syns = 1'000});
  EXPECT_EQ(run(1, {.syns = 1'000}).shed, 0);
}

TEST_F(SynFlood, LossAmongRealTrafficShedsNothing) {
  EXPECT_EQ(run(3, {.syns = 50'000, .others = 200'000}).shed, 0);
  EXPECT_EQ(run(3, {.syns = 5'000, .others = 0, .capacity = 1'000}).shed, 0);
}

TEST_F(SynFlood, AStormOfRealClientsIsNotShedThoughPollsAreLost) {
  EXPECT_EQ(run(3, {.syns = 60'000, .others = 55'000, .real_syns = 55'000}).shed, 0);
}

TEST_F(SynFlood, DeadGatesAreNoCongestion) {
  EXPECT_EQ(run(3, {.syns = 500'000, .capacity = 1e6, .dead_part = 0.7}).shed, 0);
}

TEST_F(SynFlood, ThatLetsNoPollThroughIsShed) { EXPECT_GT(run(1, {.syns = 500'000, .capacity = 0}).shed, 200'000); }

TEST_F(SynFlood, AThreadThatIsBehindShedsEveryFirstSyn) {
  EXPECT_TRUE(sieve->sheds({7}, 1, true));
  EXPECT_FALSE(sieve->sheds({7}, 1, true));
  EXPECT_TRUE(sieve->sheds({7}, 2, true));
}

}  // namespace
}  // namespace hover
