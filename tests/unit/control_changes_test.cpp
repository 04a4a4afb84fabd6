#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "fleet/records/view.hpp"
#include "unit/edits.hpp"

namespace hover {
namespace {

using enum BackendState;

// The addresses from `first` to just before `end`.
std::vector<Target> hosts(uint32_t first, uint32_t end, std::optional<uint16_t> weight = {}) {
  std::vector<Target> targets;
  for (uint32_t address = first; address < end; ++address) targets.push_back({{address}, weight});
  return targets;
}

class Changes : public Edits {
 protected:
  Effect make(Op op, std::vector<Target> targets, bool force = false) {
    return ask({.op = op, .targets = std::move(targets), .force = force});
  }
  [[nodiscard]] Backend at(uint32_t address) const { return member({address}).backend; }
  [[nodiscard]] std::vector<Backend> entries() const { return backends_of(archive.records, default_name).backends; }

  void remove_cleanly(std::vector<Target> targets) {
    make(Op::drain, targets);
    make(Op::remove, targets);
    const uint64_t drain = at(targets.front().address.value).drain;
    for (Target& target : targets) target = {.address = target.address, .state = removed, .drain = drain};
    make(Op::finish, std::move(targets));
  }
};

TEST_F(Changes, EachIsIdempotent) {
  for (const Op op : {Op::add, Op::drain, Op::undrain, Op::weight, Op::remove, Op::apply}) {
    const auto targets = hosts(1, 4, op == Op::weight ? 5 : 2);
    EXPECT_EQ(make(op, targets, op == Op::remove).count, 3) << to_string(op);
    const std::vector<Backend> once = entries();
    EXPECT_EQ(make(op, targets, op == Op::remove).count, 0) << to_string(op);
    EXPECT_EQ(entries(), once) << to_string(op);
  }
}

TEST_F(Changes, DrainKeepsItsDeadlineUntilItIsCancelled) {
  make(Op::add, hosts(1, 2));
  make(Op::drain, hosts(1, 2));
  const uint64_t drain = at(1).drain;
  make(Op::weight, hosts(1, 2, 9));
  make(Op::remove, hosts(1, 2));
  make(Op::drain, hosts(1, 2));
  EXPECT_EQ(at(1).drain, drain);
  EXPECT_EQ(at(1).state, leaving);

  make(Op::undrain, hosts(1, 2));
  make(Op::remove, hosts(1, 2));
  make(Op::finish, {{.address = {1}, .state = removed, .drain = drain}});
  EXPECT_EQ(at(1).state, leaving) << "the end of an earlier drain must not remove it";
}

TEST_F(Changes, ApplyLeavesADeployAloneAndRemovesGently) {
  make(Op::add, hosts(1, 6, 3));
  make(Op::drain, hosts(2, 3));
  make(Op::apply, hosts(2, 7));
  EXPECT_EQ(at(1).state, leaving);
  EXPECT_EQ(at(2).state, draining);
  EXPECT_EQ(at(3).weight, 1);
  EXPECT_EQ(at(6).state, active);
}

TEST_F(Changes, TakingOutMoreThanHalfAtOnceIsRefusedUnlessForced) {
  make(Op::add, hosts(1, 11));
  const std::vector<Backend> before = entries();
  EXPECT_EQ(make(Op::remove, hosts(1, 7)).ruling, Ruling::conflict);
  EXPECT_EQ(make(Op::apply, hosts(1, 5)).ruling, Ruling::conflict);
  EXPECT_EQ(make(Op::apply, hosts(101, 111)).ruling, Ruling::conflict) << "a list of wrong addresses";
  EXPECT_EQ(make(Op::apply, {}).ruling, Ruling::conflict);
  EXPECT_EQ(entries(), before);
  EXPECT_EQ(make(Op::apply, hosts(1, 5), true).count, 6);
  EXPECT_EQ(at(10).state, leaving);
}

TEST_F(Changes, RollingDeployNeverTripsTheCapacityRule) {
  make(Op::add, hosts(1, 101));
  EXPECT_EQ(make(Op::drain, hosts(1, 61)).ruling, Ruling::done);
  EXPECT_EQ(make(Op::remove, hosts(1, 66)).ruling, Ruling::done);
  EXPECT_EQ(make(Op::drain, hosts(66, 101)).ruling, Ruling::done);
}

TEST_F(Changes, WeightThatTheTableCannotHonourIsRefused) {
  make(Op::add, hosts(1, 2001, 1000));
  const std::vector<Backend> before = entries();
  EXPECT_THAT(make(Op::weight, hosts(1, 2, 1)).reason, testing::HasSubstr("give it at least"));
  EXPECT_EQ(entries(), before);
}

TEST_F(Changes, IdsGoOldAddressThenUnusedThenRemovedThenAbandoned) {
  make(Op::add, hosts(1, max_backends));
  make(Op::remove, hosts(1, 2), true);
  for (const uint32_t address : {9, 5, 7}) remove_cleanly(hosts(address, address + 1));

  std::vector<Target> joining = hosts(100'000, 100'004);
  joining.push_back({Ipv4{9}});
  make(Op::add, joining);
  std::vector<uint32_t> ids;
  ids.reserve(joining.size());
  for (const Target& target : joining) ids.push_back(index_of(at(target.address.value).id));
  EXPECT_THAT(ids, testing::ElementsAre(max_backends - 1, 4, 6, 0, 8));
  EXPECT_EQ(make(Op::add, hosts(200'000, 200'001)).ruling, Ruling::conflict);
}

// Each day replaces all 10,000 hosts, in four steps that add before they remove, and 20 of them have crashed.
// Clients give up on a crashed host within hours. Its id must rest far longer, for as long as the fleet runs.
TEST(SpareIds, CrashedHostsIdRestsForMonthsThroughAYearOfDeploys) {
  constexpr uint32_t fleet = 10'000;
  constexpr uint32_t step = 2500;
  constexpr uint32_t crashes = 5;
  constexpr uint32_t steps_per_day = fleet / step;
  BackendSet set;
  std::deque<BackendId> members;  // Oldest first.
  const auto add = [&](size_t count) {
    for (const BackendId id : spare_ids(set, count)) {
      set.backends.resize(std::max<size_t>(set.backends.size(), index_of(id) + 1));
      set.backends[index_of(id)] = {.id = id, .changed_at = ++set.counter};
      members.push_back(id);
    }
  };
  add(fleet);

  std::map<BackendId, uint32_t> crashed_at;
  uint32_t reused = 0;
  uint32_t shortest_rest = UINT32_MAX;
  for (uint32_t now = 0; now < 365 * steps_per_day; ++now) {
    add(step);
    ASSERT_EQ(members.size(), fleet + step);
    std::erase_if(crashed_at, [&](const auto& crash) {
      if (!set.backends[index_of(crash.first)].is_member()) return false;
      shortest_rest = std::min(shortest_rest, now - crash.second);
      ++reused;
      return true;
    });
    ++set.counter;
    for (uint32_t leaver = 0; leaver < step; ++leaver, members.pop_front()) {
      const BackendId id = members.front();
      set.backends[index_of(id)] = {
          .id = id, .state = leaver < crashes ? abandoned : removed, .changed_at = set.counter};
      if (leaver < crashes) crashed_at[id] = now;
    }
  }
  EXPECT_GT(reused, 3000) << "the year must be long enough to need them";
  EXPECT_GE(shortest_rest / steps_per_day, 190);
  RecordProperty("shortest_rest_days", static_cast<int>(shortest_rest / steps_per_day));
}

}  // namespace
}  // namespace hover
