// A store starts afresh with its clocks an hour behind, takes requests, and then meets the old store's data.
#include "fleet/base/text.hpp"
#include "fleet/records/blocks.hpp"
#include "fleet/records/tombstones.hpp"
#include "unit/edits.hpp"
#include "unit/known_issue.hpp"

namespace hover {
namespace {

using enum BackendState;

constexpr Ipv4 first{0x0a800001};
constexpr Ipv4 second{0x0a800002};
constexpr Ipv4 third{0x0a800003};
constexpr int64_t hour_ms = 3'600'000;

struct SlowClocks : Edits {
  SlowClocks() { controllers = {{1}, {2}, {3}}; }

  void start_afresh(int64_t error_ms = -hour_ms) {
    old = archive;
    unix_ms += error_ms;
    found();
  }
  void list(Op op) { ask({.op = op, .prefixes = {Prefix::of(*parse_address("198.51.100.1"))}}); }
  void serve(std::vector<ServicePort> ports, const char* address) {
    const ServiceEdit media{.name = "media", .ipv4 = parse_address(address), .ports = std::move(ports)};
    commit([](Draft& draft) { draft.seed({.ipv4 = *parse_address("192.0.2.10"), .ports = {443}}); });
    const Effect effect = ask({.op = Op::add_service, .force = true, .services = {{media}}});
    ASSERT_EQ(effect.ruling, Ruling::done) << effect.reason;
  }

  Archive old;
};

TEST_F(SlowClocks, EachFieldOfABackendIsAsItWasLastAskedToBe) {
  ask({.op = Op::apply, .targets = {{first, 1}, {second, 1, draining}}, .force = true});
  start_afresh();
  ask({.op = Op::add, .targets = {{first, 2}, {second, 3}, {third, 4}}});
  ask({.op = Op::drain, .targets = {{first}}, .force = true});
  for (int restores = 0; restores < 2; ++restores) {
    restore(old.whole());
    EXPECT_EQ(member(first).backend.weight, 2);
    EXPECT_TRUE(member(first).backend.state == draining && !member(first).is_held);
    EXPECT_EQ(member(second).backend.state, active);
    EXPECT_EQ(member(third).backend.state, active) << "the old list left it out";
    EXPECT_TRUE(covers(archive.records, old.records));
  }
}

TEST_F(SlowClocks, ARemovedBackendGetsNoClientsAgain) {
  ask(Op::add, first);
  start_afresh();
  ask(Op::add, first);
  ask({.op = Op::remove, .targets = {{first}}, .force = true});
  restore(old.whole());
  EXPECT_EQ(member(first).backend.state, abandoned);
}

TEST_F(SlowClocks, AServiceAndALiftedBlockStayAsTheyWereLastAskedToBe) {
  serve({80, 81}, "192.0.2.20");
  list(Op::block);
  start_afresh();
  serve({81, 82}, "192.0.2.21");
  serve({82}, "192.0.2.21");
  list(Op::unblock);
  restore(old.whole());
  const ServiceSettings media = settings_of(archive.records, "media").value();
  EXPECT_EQ(media.ipv4, parse_address("192.0.2.21"));
  EXPECT_THAT(media.ports, testing::ElementsAre(82));
  for (const Row& row : bundles_in(archive.records, PrefixList::blocked))
    EXPECT_FALSE(record_in<BundleRecord>(row).is_in_force(0));
}

TEST_F(SlowClocks, ARequestLastsThoughTheClocksHaveBeenSetSince) {
  ask({.op = Op::add, .targets = {{first, 1}}});
  start_afresh();
  ask({.op = Op::add, .targets = {{first, 2}}});
  unix_ms += 24 * hour_ms;
  restore(old.whole());
  EXPECT_EQ(member(first).backend.weight, 2);
}

TEST_F(SlowClocks, OnlyClocksOrderAStoreOfOtherControllers) {
  ask({.op = Op::add, .targets = {{first, 1}}});
  controllers = {{1}};
  start_afresh();
  ask({.op = Op::add, .targets = {{first, 2}}});
  restore(old.whole());
  EXPECT_EQ(member(first).backend.weight, 1);
}

TEST_F(SlowClocks, AStoreThatHasGoneBackToASnapshotYieldsToItsOwnFuture) {
  ask({.op = Op::add, .targets = {{first, 1}}});
  const Archive snapshot = archive;
  unix_ms += hour_ms;
  archive.tenure = {};
  ask({.op = Op::add, .targets = {{first, 2}}});
  restore(std::exchange(archive, snapshot).whole());
  EXPECT_EQ(member(first).backend.weight, 2);
}

TEST_F(SlowClocks, AListLeavesOutWhatOnlyTheOldStoreHad) {
  ask({.op = Op::add, .targets = {{first}, {second}}});
  start_afresh();
  ask({.op = Op::apply, .targets = {{first}}});
  restore(old.whole());
  EXPECT_EQ(member(first).backend.state, active);
  EXPECT_TRUE(member(second).backend.state == leaving && member(second).is_held);
}

TEST_F(SlowClocks, AListLeavesOutWhatTheOldStoreHadRemovedAndAddedAgain) {
  ask({.op = Op::add, .targets = {{first}, {second}}});
  ask({.op = Op::remove, .targets = {{second}}, .force = true});
  const Bytes earlier = archive.whole();
  ask(Op::add, second);
  start_afresh();
  ask({.op = Op::apply, .targets = {{first}}});
  restore(earlier);
  restore(old.whole());
  EXPECT_GT(member(second).backend.state, draining);
}

TEST_F(SlowClocks, AListOutlastsTwoCopiesThatHaveListsOfTheirOwn) {
  ask({.op = Op::apply, .targets = {{second}}});
  const Bytes earlier = archive.whole();
  ask(Op::add, third);
  start_afresh();
  ask({.op = Op::apply, .targets = {{first}}});
  restore(earlier);
  restore(old.whole());
  EXPECT_EQ(member(first).backend.state, active);
  EXPECT_TRUE(member(second).backend.state == leaving && member(third).backend.state == leaving);
}

TEST_F(SlowClocks, ARequestOutlastsTheLossOfItsOwnStoreToo) {
  ask({.op = Op::add, .targets = {{first, 1}}});
  const Bytes oldest = archive.whole();
  start_afresh();
  ask({.op = Op::add, .targets = {{first, 2}}});
  start_afresh(hour_ms);
  restore(old.whole());
  restore(oldest);
  KNOWN_ISSUE("Clocks", EXPECT_EQ(member(first).backend.weight, 2));
}

}  // namespace
}  // namespace hover
