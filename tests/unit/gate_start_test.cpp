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
  EXPECT_EQ(fleet.send(0, Call(1).from_client(tcp::syn)), 0);
}

TEST(GateStart, AGateThatIsUndrainedLooksAtItsServerBeforeItSaysThatItAccepts) {
  SmallFleet fleet(1, 2);
  fleet.set_state(0, BackendState::draining);
  fleet.run_for(1s);
  fleet.backends[0].host.listener = Listener::none;
  fleet.set_state(0, BackendState::active);
  fleet.balancers[0].machine->tick(fleet.now);
  std::ignore = fleet.send(0, Call(1).from_client(tcp::syn));
  ASSERT_EQ(fleet.backends[0].machine->stats(fleet.now).standing.entry.state, BackendState::active);
  EXPECT_FALSE(fleet.status(0).accepting);
}

TEST(GateStart, AGateThatComesBackIsPolledAtOnceByABalancerThatHadGivenItUp) {
  SmallFleet fleet(3, 40);
  for (Duration away = 2s; away < 2400ms; away += 90ms) {
    fleet.backends[0].machine.reset();
    fleet.run_for(away);
    ASSERT_EQ(fleet.load(2).silent_backends, 1);
    fleet.start_gate(0, true);
    fleet.run_for(50ms);
    for (size_t balancer = 0; balancer < 3; ++balancer) EXPECT_EQ(fleet.load(balancer).silent_backends, 0);
  }
}

TEST(GateStart, ADenseGateAnswersBeforeItHasItsClaimsAndBalancersKeepTheOldOnes) {
  SmallFleet fleet(1, 1);
  fleet.connect_many(1);
  auto& sockets = fleet.backends[0].host.sockets;
  for (uint64_t client = 1; client < 100'000; ++client)
    sockets[{{0xb80d0120, client}, 1, 5222}].state = SocketState::open;
  fleet.start_gate(0);
  fleet.run_for(3s);
  const auto claims = fleet.load(0).claims;
  ASSERT_GT(claims, 99'900);

  fleet.backends[0].machine.reset();
  fleet.run_for(2s);
  fleet.start_gate(0, true);
  fleet.run_for(50ms);
  EXPECT_TRUE(fleet.status(0).is_counting);
  EXPECT_EQ(fleet.load(0).silent_backends, 0);
  EXPECT_EQ(fleet.load(0).claims, claims);
  EXPECT_GT(fleet.backends[0].opened.size(), 1'000'000) << "half-loaded claims must not replace the stored ones";
  fleet.run_for(1s);
  EXPECT_FALSE(fleet.status(0).is_counting);
  EXPECT_EQ(fleet.status(0).connections, 100'000);
}

TEST(GateStart, ABalancerThatOnlyKnockedIsForgotten) {
  constexpr Ipv4 knocker{77};
  SmallFleet fleet(1, 1);
  TrustedHosts& trusted = fleet.backends[0].host.view().tables->balancers;
  for (int twice = 0; twice < 2; ++twice) {
    trusted.add(knocker);
    fleet.run_for(50s);
    EXPECT_TRUE(trusted.contains(knocker));
    fleet.run_for(75s);
    EXPECT_FALSE(trusted.contains(knocker));
    EXPECT_TRUE(trusted.contains(SmallFleet::balancer_address(0)));
  }
}

TEST(GateStart, ADrainIsObeyedAtOnceAndConfirmedOnlyWhenItIsOnDisk) {
  SmallFleet fleet(1, 2);
  fleet.backends[0].machine->set_storing(true);
  fleet.set_state(0, BackendState::draining);
  fleet.run_for(1s);
  EXPECT_FALSE(fleet.status(0).accepting);
  EXPECT_EQ(fleet.status(0).drain.drain, 0);

  fleet.backends[0].machine->set_storing(false);
  EXPECT_NE(fleet.status(0).drain.drain, 0);
}

TEST(GateStart, AGateThatStandsByInvitesNobodyHoweverLongThatTakes) {
  SmallFleet fleet(1, 1);
  fleet.start_gate(0, true);
  for (int turn = 0; turn < 10; ++turn) fleet.backends[0].machine->stand_by(fleet.now += 100ms);
  EXPECT_TRUE(fleet.status(0).listening);
  EXPECT_FALSE(fleet.status(0).accepting);
  fleet.run_for(1s);
  EXPECT_TRUE(fleet.status(0).accepting);
}

TEST(GateStart, AGateThatStandsByStillTakesInItsSocketDump) {
  constexpr uint32_t sockets = 20'000;  // That takes several steps.
  SmallFleet fleet(1, 1);
  ModelHost& host = fleet.backends[0].host;
  for (uint32_t client = 0; client < sockets; ++client) host.sockets[Call(client).flow].state = SocketState::open;
  fleet.start_gate(0);
  Gate& gate = *fleet.backends[0].machine;
  ASSERT_TRUE(gate.begin_socket_dump(fleet.now));
  gate.finish_socket_dump(host.socket_dump(), fleet.now);
  ASSERT_TRUE(fleet.status(0).is_counting);
  for (int step = 0; step < 10; ++step) gate.stand_by(fleet.now);
  EXPECT_FALSE(fleet.status(0).is_counting);
  EXPECT_EQ(fleet.status(0).connections, sockets);
}

TEST(GateStart, AGateThatIsWiredForOneFamilyAilsOnlyInTheOther) {
  SmallFleet fleet(1, 1);
  fleet.backends[0].machine->set_wired({.ipv4 = true});
  fleet.run_for(1s);
  EXPECT_TRUE(fleet.status(0).accepting);
  const std::vector<Ailment> ailments = fleet.backends[0].machine->ailments();
  EXPECT_FALSE(ailments.empty());
  for (const Ailment& ailment : ailments) EXPECT_TRUE(ailment.door.ipv6 && ailment.ill == Ill::not_wired);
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
