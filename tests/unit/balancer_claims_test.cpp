// A gate's claim log and a balancer's index, against a plain multiset.
#include <random>

#include "daemon/balancer/work_gang.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

// The parameter is whether the reader asks for packed snapshots and an outline.
struct Claims : ::testing::TestWithParam<bool> {
  Claims() {
    configure_tables(view.tables(), config, {}, {});
    if (GetParam()) cursor = index.await(backend_id(7));
  }

  void churn(int changes) {
    for (int i = 0; i < changes; ++i) {
      if (!held.empty() && random() % 5 < 2) {
        std::swap(held[random() % held.size()], held.back());
        log.release(held.back());
        held.pop_back();
      } else {
        // Few enough values that connections share buckets, and some share claims.
        log.hold(held.emplace_back(Claim::exact(random() & 0xff00fff0)));
      }
    }
  }

  bool poll() {
    const ClaimPage page = tagged::decode<ClaimPage>(tagged::encode(log.page_after(cursor))).value();
    EXPECT_TRUE(GetParam() || (page.packed.empty() && page.kind != PageKind::outline));
    index.apply(backend_id(7), page);
    cursor = page.next;
    return page.more;
  }

  void expect_a_true_copy() {
    while (poll()) continue;
    for (int tick = 0; tick < 600; ++tick) index.tick();
    std::set<uint32_t> distinct;
    for (const Claim claim : held) {
      distinct.insert(claim.bits);
      int claimants = 0;
      index.for_each_claimant(claim.bits, [&](BackendId gate, bool /*exact*/) { claimants += gate == backend_id(7); });
      ASSERT_EQ(claimants, 1);
      ASSERT_TRUE(may_be_claimed(view, claim));
    }
    EXPECT_EQ(index.size(), distinct.size());
  }

  FleetConfig config;
  Mapping memory{TableLayout(config).size()};
  TableView view = TableLayout(config).view(memory.bytes());
  ClaimIndex index{view};
  ClaimLog log{1};
  ClaimCursor cursor;
  std::vector<Claim> held;
  std::mt19937 random{1};
};

TEST_P(Claims, ASnapshotTakenWhileClaimsChangeEndsExact) {
  churn(100'000);
  for (int page = 0; page < 200; ++page) {
    poll();
    churn(100);
  }
  expect_a_true_copy();
}

TEST_P(Claims, SeveralThreadsMakeTheSameCopy) {
  WorkGang gang(3);
  index.set_spread([&](size_t parts, WorkGang::Work work) { gang.run(parts, work); });
  for (int round = 0; round < 5; ++round) {
    churn(20'000);
    expect_a_true_copy();
  }
}

TEST_P(Claims, APageSaysHowEachClaimStandsNow) {
  poll();
  const Claim gone = Claim::exact(1U << 20);
  const Claim back = Claim::exact(2U << 20);
  for (const Claim claim : {gone, back}) {
    log.hold(claim);
    log.release(claim);
  }
  log.hold(back);
  const ClaimPage page = log.page_after(cursor);
  EXPECT_EQ(page.held, std::vector(3, back));
  EXPECT_EQ(page.released, std::vector(2, gone));
}

TEST_P(Claims, AReaderThatFellOffTheLogStartsAgain) {
  churn(1'000);
  expect_a_true_copy();
  churn(200'000);
  EXPECT_EQ(log.page_after(cursor).kind, PageKind::snapshot_start);
  expect_a_true_copy();
}

TEST_P(Claims, MemoryFollowsTheClaimsThatAreHeldAndNotThoseThatEverWere) {
  held.resize(1'000);
  for (Claim& claim : held) log.hold(claim = Claim::exact(random()));
  for (int turnover = 0; turnover < 100; ++turnover) {
    for (Claim& claim : held) {
      log.release(claim);
      log.hold(claim = Claim::exact(random()));
    }
    expect_a_true_copy();
  }
  EXPECT_LE(index.capacity(), 16 * held.size());
}

TEST_P(Claims, ARestartedGatesOldClaimsLeaveTheIndexAndTheFilter) {
  churn(1'000);
  expect_a_true_copy();
  const std::vector<Claim> old = std::exchange(held, {});
  log = ClaimLog(2);
  expect_a_true_copy();
  EXPECT_TRUE(std::ranges::none_of(old, [&](Claim claim) { return may_be_claimed(view, claim); }));
}

TEST_P(Claims, ABucketThatOneGateFillsStaysExact) {
  for (int change = 0; change < 20'000; ++change) {
    log.hold(held.emplace_back(Claim::exact(5U << Claim::rest_bits | (random() & Claim::rest_mask))));
    if (change % 3 == 0) churn(1);
    if (change > 3'000 && change % 50 == 0) poll();
  }
  expect_a_true_copy();
}

TEST_P(Claims, FromTheEndOfAnOutlineOnEveryConnectionsGateIsKnown) {
  churn(30'000);
  while (poll() && (cursor.is_outlining() || !GetParam())) continue;
  do {
    index.tick();
    for (size_t i = 0; i < held.size(); i += 20) {
      int found = 0;
      index.for_each_claimant(held[i].bits, [&](BackendId /*gate*/, bool /*exact*/) { ++found; });
      index.for_each_outlined(held[i].bits, [&](BackendId /*gate*/, uint8_t /*weight*/) { ++found; });
      ASSERT_EQ(found, 1);
      ASSERT_TRUE(may_be_claimed(view, held[i]) || view.tables().is_unfiltered({uint64_t{held[i].bits} << 32}));
    }
  } while (poll());
}

INSTANTIATE_TEST_SUITE_P(Readers, Claims, ::testing::Bool());

}  // namespace
}  // namespace hover::testing
