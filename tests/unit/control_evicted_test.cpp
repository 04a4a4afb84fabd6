// What requests do to a backend that has been evicted.
#include "control/changes/evicted.hpp"

#include "unit/edits.hpp"

namespace hover {
namespace {

using enum BackendState;

constexpr Ipv4 dead{0x0a800001};
constexpr Ipv4 other{0x0a800002};

struct Evicted : Edits {
  Evicted() {
    apply({{dead, 3}, {other}});
    evict();
  }

  Effect apply(std::vector<Target> targets) {
    return ask({.op = Op::apply, .targets = std::move(targets), .force = true});
  }
  void evict() { ask({.op = Op::remove, .targets = {{dead}}, .force = true, .is_eviction = true}); }
  BackendState state_once_it_serves() {
    ask({.op = Op::add, .targets = {{dead}}, .force = true, .is_eviction = true});
    return member(dead).backend.state;
  }
};

TEST_F(Evicted, AnUnchangedListLeavesItOutUntilItServes) {
  const Membership before = member(dead);
  EXPECT_EQ(apply({{dead, 3}, {other}}).count, 0);
  EXPECT_EQ(member(dead), before);
  EXPECT_EQ(member(dead).backend.state, abandoned);
  EXPECT_EQ(state_once_it_serves(), active);
  EXPECT_EQ(member(dead).backend.weight, 3);
}

TEST_F(Evicted, AListSetsTheTermsOnWhichItReturns) {
  apply({{dead, 5, draining}, {other}});
  apply({{dead, 5}, {other}});
  EXPECT_EQ(member(dead).backend.state, abandoned);
  EXPECT_EQ(state_once_it_serves(), draining);
  EXPECT_EQ(member(dead).backend.weight, 5);
}

TEST_F(Evicted, AListThatLeavesItOutEndsItsReturnAndOneThatNamesItAgainAddsIt) {
  apply({{other}});
  EXPECT_EQ(state_once_it_serves(), abandoned);
  apply({{dead}, {other}});
  EXPECT_EQ(member(dead).backend.state, active);
}

TEST_F(Evicted, ARemovalEndsItsReturnWhetherItCameBeforeOrAfter) {
  ask(Op::remove, dead);
  EXPECT_EQ(state_once_it_serves(), abandoned);
  ask(Op::add, dead);
  ask(Op::remove, dead);
  ASSERT_EQ(member(dead).backend.state, leaving);
  evict();
  EXPECT_EQ(state_once_it_serves(), abandoned);
}

TEST_F(Evicted, ADrainIsRefusedWithTheReason) {
  EXPECT_THAT(ask(Op::drain, dead).reason, testing::HasSubstr("was evicted"));
}

}  // namespace
}  // namespace hover
