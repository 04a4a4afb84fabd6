// When silence removes a backend, and when another boot ends the last.
#include <gtest/gtest.h>

#include "control/health/boots.hpp"
#include "control/health/eviction.hpp"
#include "fleet/records/copy.hpp"

namespace hover {
namespace {

struct Evicting : ::testing::Test {
  Evicting() {
    set->copy = sign_copy({}, 1, 1, {{6}});
    set->policy.evict_silent_after_s = 10;
    for (uint32_t index = 0; index < 6; ++index)
      set->set.backends.push_back({.id = backend_id(index), .address = {index + 1}});
  }

  // A balancer reports that it hears the gates whose bits are set. Returns how many are then due for removal.
  size_t due_after(Duration time, uint8_t heard) {
    report.reach = {{backend_id(0), {heard}}};
    std::optional<Change> change;
    for (const Instant end = now + time; now < end; now += 500ms) {
      eviction.hear({50}, report, now);
      change = eviction.tick(set, outlook, now);
    }
    return change ? change->targets.size() : 0;
  }

  std::shared_ptr<SignedSet> set = std::make_shared<SignedSet>();
  Eviction eviction;
  Eviction::Outlook outlook{.balancers = 1};
  Status report;
  Instant now;
};

TEST_F(Evicting, ItTakesUnbrokenSilence) {
  EXPECT_EQ(due_after(9s, 0b111100), 0);
  EXPECT_EQ(due_after(500ms, 0b111110), 0);
  EXPECT_EQ(due_after(2s, 0b111100), 1);
  EXPECT_EQ(due_after(9s, 0b111100), 2);
}

TEST_F(Evicting, ItIsOffByDefault) {
  set->policy = {};
  EXPECT_EQ(due_after(1h, 0b111110), 0);
}

TEST_F(Evicting, ItNeverTakesOverAThirdAtOnceOrByTurns) {
  EXPECT_EQ(due_after(1min, 0b111000), 0);
  set->set.backends[0].state = set->set.backends[1].state = BackendState::abandoned;
  EXPECT_EQ(due_after(1min, 0b111000), 0);
}

TEST_F(Evicting, TheLastToBeHeardAfterALargePartitionGetsItsWholeTime) {
  EXPECT_EQ(due_after(1min, 0b111000), 0);
  EXPECT_EQ(due_after(9s, 0b111110), 0);
  EXPECT_EQ(due_after(2s, 0b111110), 1);
}

TEST_F(Evicting, ItNeverTakesAWholePoolOfSeveralAtOnce) {
  set->terms.resize(2, {.pool = "media"});
  EXPECT_EQ(due_after(1min, 0b111100), 0);
  EXPECT_EQ(due_after(1min, 0b111110), 1);
}

TEST_F(Evicting, ProgramsThatRunAreNotSilent) {
  report.programs_heard = {backend_id(0)};
  EXPECT_EQ(due_after(1min, 0b111110), 0);
}

TEST_F(Evicting, TimeCountsOnlyWhileMostBalancersReportAndTheControllerRuns) {
  outlook.balancers = 2;
  EXPECT_EQ(due_after(1min, 0b111110), 0);
  outlook.balancers = 1;
  EXPECT_EQ(due_after(2s, 0b111110), 0);
  now += 1h;
  EXPECT_EQ(due_after(2s, 0b111110), 0);
}

TEST(BootWatch, AnotherBootMustAnswerAloneAndLatelyAndHaveAServer) {
  BootWatch watch;
  const Instant now;
  const auto ends_the_first = [&](std::initializer_list<uint64_t> lives, bool listening) {
    for (const uint64_t life : lives) watch.hear({.listening = listening, .life = life}, now);
    return watch.is_over(1, now);
  };
  EXPECT_FALSE(ends_the_first({1, 1, 1}, true));
  EXPECT_FALSE(ends_the_first({2, 2, 1, 2, 2}, true));
  EXPECT_FALSE(ends_the_first({2, 2, 2}, false));
  EXPECT_TRUE(ends_the_first({2}, true));
  EXPECT_FALSE(watch.is_over(1, now + 4s));
}

}  // namespace
}  // namespace hover
