// A balancer returns with a set that the controllers have lost.
#include <gmock/gmock.h>

#include "unit/control_rig.hpp"

namespace hover {
namespace {

constexpr Ipv4 first{101};
constexpr Ipv4 second{102};

// Only the balancer learns of `second`, and it is away while the fleet is founded again and `backup` is restored.
void lose_an_add(ControlRig& rig, const std::function<Bytes()>& backup) {
  rig.commit({.targets = {{second}}});
  rig.run(1s);
  rig.cut = {ControlRig::balancer_address};
  for (auto& [address, host] : rig.replicas.hosts) host.disk = {};
  rig.restart_all(true);
  rig.run(3s);
  ASSERT_EQ(rig.commit({.op = Op::restore, .backup = backup(), .backup_is_ours = true}).effect.ruling, Ruling::done);
  rig.cut.clear();
  rig.run(30s);
  EXPECT_EQ(rig.balancer().version(), rig.controller().store().version());
  EXPECT_FALSE(rig.balancer().has_offers());
}

TEST(LateCopies, OneIsJoinedIn) {
  ControlRig rig;
  rig.commit({.targets = {{first}}});
  lose_an_add(rig, rig.controller().store().back_up(true));
  EXPECT_EQ(rig.entry(first).state, BackendState::active);
  EXPECT_EQ(rig.entry(second).state, BackendState::active);
}

TEST(LateCopies, OneFromBeforeTheHorizonIsRefusedAndNamed) {
  ControlRig rig;
  lose_an_add(rig, [&] {
    const uint64_t horizon = rig.controller().set()->copy->records.latest().clock;
    return Archive{1, 1, Records().with({fleet_key().row({.horizon = {horizon, {horizon}}})})}.whole();
  });
  EXPECT_EQ(rig.entry(second).state, BackendState::removed);
  EXPECT_THAT(rig.controller().view(rig.now).refused_copies, testing::ElementsAre(testing::HasSubstr("1.2")));
}

TEST(LateRequests, OneThatWaitedForAControllersStartIsRefusedOnlyIfItUndoesAnother) {
  ControlRig rig;
  rig.commit({.targets = {{first}, {second}}});
  rig.run(3s);
  const Instant sent = rig.now;
  rig.commit({.op = Op::weight, .targets = {{second, 2}}});
  rig.restart_all();
  rig.run(1s);
  const auto weigh = [&](Ipv4 backend) {
    return rig.commit({.op = Op::weight, .targets = {{backend, 3}}, .sent_after = sent}).effect.ruling;
  };
  EXPECT_EQ(weigh(first), Ruling::done);
  EXPECT_EQ(weigh(second), Ruling::unavailable);
}

TEST(LateCopies, TheSetFollowsTheIdThatAGateStampsWith) {
  ControlRig rig;
  rig.commit({.targets = {{first}}});
  const BackendId own = rig.entry(first).id;
  for (const BackendId stamped : {backend_id(9), own}) {
    const uint64_t counter = rig.balancer().version().counter;
    rig.gate(first).status.id = stamped;
    rig.run(5s);
    EXPECT_EQ(rig.balancer().set()->stamped_id(own), stamped);
    EXPECT_EQ(rig.balancer().version().counter, counter + 1);
  }
}

}  // namespace
}  // namespace hover
