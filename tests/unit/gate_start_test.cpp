#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

TEST(GateStart, AGateThatTellsABalancerThatItAcceptsAnswersSynsBeforeItsNextTick) {
  SmallFleet fleet(1, 1);
  fleet.reboot(0);
  fleet.run_for(590ms);
  ASSERT_FALSE(fleet.status(0).accepting);

  fleet.now += 150ms;
  fleet.balancers[0].machine->tick(fleet.now);
  ASSERT_TRUE(fleet.status(0).accepting);
  EXPECT_EQ(fleet.send(0, Call(1).from_phone(tcp::syn)), 0);
}

TEST(GateStart, AGateThatIsUndrainedLooksAtItsServerBeforeItSaysThatItAccepts) {
  SmallFleet fleet(1, 2);
  fleet.set_state(0, BackendState::draining);
  fleet.run_for(1s);
  fleet.backends[0].host.listener = Listener::none;
  fleet.set_state(0, BackendState::active);
  fleet.balancers[0].machine->tick(fleet.now);
  std::ignore = fleet.send(0, Call(1).from_phone(tcp::syn));
  ASSERT_EQ(fleet.backends[0].machine->stats(fleet.now).standing.entry.state, BackendState::active);
  EXPECT_FALSE(fleet.status(0).accepting);
}

TEST(GateStart, AnOldDiskDoesNotUndoADrainThatTheTablesKnowOf) {
  SmallFleet fleet(1, 2);
  const Bytes old = fleet.backends[0].standing;
  fleet.set_state(0, BackendState::draining);
  fleet.run_for(1s);
  fleet.backends[0].standing = old;
  fleet.start_gate(0, true);
  for (int tick = 0; tick < 10; ++tick) fleet.backends[0].machine->tick(fleet.now += 100ms);
  EXPECT_FALSE(fleet.status(0).accepting);

  fleet.set_state(0, BackendState::active);
  fleet.run_for(2s);
  EXPECT_TRUE(fleet.status(0).accepting);
}

}  // namespace
}  // namespace hover::testing
