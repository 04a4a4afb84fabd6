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
    set->level = current_level;
    set->policy.evict_silent_after_s = 10;
    for (uint32_t index = 0; index < 6; ++index)
      set->set.backends.push_back({.id = backend_id(index), .address = {index + 1}});
  }

  // The balancers report that they hear the gates whose bits are set. Returns how many are then due for removal.
  size_t due_after(Duration time, uint8_t heard) {
    report.reach = {{backend_id(0), {heard}}};
    std::vector<Change> changes;
    for (const Instant end = now + time; now < end; now += 500ms) {
      for (uint32_t balancer = 0; balancer < reporting; ++balancer) eviction.hear({50 + balancer}, report, now);
      if (eviction.sample_size() != 0) eviction.hear({6}, PollAnswer{.findings = {{.sample = sample}}}, now);
      changes = eviction.tick(set, outlook, now);
    }
    return changes.empty() ? 0 : changes.front().targets.size();
  }
  // A balancer of three falls silent with the gates.
  void lose_zone(uint16_t answered) {
    outlook.balancers = reporting = 3;
    ASSERT_EQ(due_after(2s, 0b111111), 0);
    reporting = 2;
    sample = {1000, answered};
  }
  [[nodiscard]] Hold hold() const { return eviction.view(now).hold; }

  std::shared_ptr<SignedSet> set = std::make_shared<SignedSet>();
  Eviction eviction;
  Eviction::Outlook outlook{.balancers = 1};
  uint32_t reporting = 1;
  ClientSample sample{100, 100};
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

TEST_F(Evicting, OverAThirdTakesTwiceAsLongAtOnceOrByTurns) {
  EXPECT_EQ(due_after(19s, 0b111000), 0);
  EXPECT_EQ(due_after(2s, 0b111000), 3);
  EXPECT_EQ(due_after(3s, 0b111111), 0);
  outlook.evicted = 3;
  EXPECT_EQ(due_after(19s, 0b111110), 0);
  EXPECT_EQ(due_after(2s, 0b111110), 1);
}

TEST_F(Evicting, ItNeverTakesOverTwoThirdsAtOnceOrByTurns) {
  EXPECT_EQ(due_after(1min, 0b100000), 0);
  outlook.evicted = 7;
  EXPECT_EQ(due_after(1min, 0b111100), 0);
  EXPECT_EQ(hold(), Hold::most_are_lost);
}

TEST_F(Evicting, AZoneIsDeadIfItsBalancersPacketsHaveMovedThoughAFifthOfTheClientsHaveVanished) {
  lose_zone(800);
  EXPECT_EQ(due_after(23s, 0b111000), 3);
}

TEST_F(Evicting, AZoneThatKeepsItsShareOfThePacketsIsOnlyCutOffWhateverItsSize) {
  lose_zone(690);
  EXPECT_EQ(due_after(1min, 0b111000), 0);
  EXPECT_EQ(due_after(1min, 0b111100), 0);
  EXPECT_EQ(hold(), Hold::packets_elsewhere);
  reporting = 3;  // The cut heals, and its balancer is heard first.
  EXPECT_EQ(due_after(9s, 0b111100), 0);
}

TEST_F(Evicting, ALargeLossNeedsClientsWhosePacketsArrive) {
  sample.answered = 10;
  EXPECT_EQ(due_after(1min, 0b111000), 0);
  lose_zone(0);
  sample = {};
  EXPECT_EQ(due_after(1min, 0b111000), 0);
  EXPECT_EQ(hold(), Hold::unproven);
}

TEST_F(Evicting, TheLastToBeHeardAfterALargePartitionGetsItsWholeTime) {
  EXPECT_EQ(due_after(19s, 0b111000), 0);
  EXPECT_EQ(due_after(9s, 0b111110), 0);
  EXPECT_EQ(due_after(2s, 0b111110), 1);
}

TEST_F(Evicting, AWitnessThatSaysOffNeedsNoSettingAndHasNoCap) {
  set->policy = {};
  EXPECT_EQ(due_after(3s, 0), 0);
  while (const auto host = eviction.ask_witness(1, now)) eviction.hear_witness(*host, host->value != 1, now);
  EXPECT_EQ(due_after(500ms, 0), 5);
  EXPECT_EQ(due_after(3s, 0), 0) << "its word has lapsed";
}

TEST_F(Evicting, AWitnessIsNotBelievedOfAHostThatWasHeardMeanwhileOrAfterAPause) {
  set->policy = {};
  EXPECT_EQ(due_after(3s, 0b111110), 0);
  ASSERT_EQ(eviction.ask_witness(1, now), Ipv4{1});
  EXPECT_EQ(due_after(500ms, 0b111111) + due_after(3s, 0b111110), 0);
  eviction.hear_witness({1}, true, now);
  EXPECT_EQ(due_after(500ms, 0b111110), 0);
  EXPECT_EQ(due_after(3s, 0b111110), 0);
  ASSERT_EQ(eviction.ask_witness(1, now), Ipv4{1});
  now += 1min;
  eviction.hear_witness({1}, true, now);
  EXPECT_EQ(due_after(500ms, 0b111110), 0);
}

TEST_F(Evicting, TheViewCountsTheClientsThatWaitAndGivesTheCommand) {
  set->policy = {};
  set->terms.resize(2, {.zone = "west"});
  eviction.hear({1}, PollAnswer{.status = {.connections = 70}}, now);
  EXPECT_EQ(due_after(5s, 0b111000), 0);
  eviction.hear({6}, PollAnswer{.findings = {{.silent_lists = {{{1}, 35}, {{2}, 5}}}}}, now);
  const SilenceView view = eviction.view(now);
  EXPECT_EQ(std::pair(view.waiting_clients, view.hold), std::pair(uint64_t{75}, Hold::off));
  EXPECT_EQ(view.command, "hover backend remove --force --zone=west && hover backend remove --force 0.0.0.3");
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
