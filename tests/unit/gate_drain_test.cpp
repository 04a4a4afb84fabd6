// Promise 2, with a deadline of 5 s.
#include "unit/frames.hpp"
#include "unit/known_issue.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct Drain : ::testing::Test, SmallFleet {
  Drain() : SmallFleet(2, 2) {
    calls = connect_many(200);
    held = sockets();
    set_state(0, BackendState::draining);
    run_for(10ms);
  }

  [[nodiscard]] size_t sockets() const { return backends[0].host.sockets.size(); }

  std::vector<Call> calls;
  size_t held = 0;
};

TEST_F(Drain, DrainingBackendGetsNoNewConnectionsEvenFromAStaleTable) {
  ASSERT_LT(balancers[1].machine->stats().greeting.version.counter, set.counter);
  for (uint32_t i = 0; i < 100; ++i) EXPECT_EQ(send(1, Call(1000 + i).from_client(tcp::syn)), 1);
}

TEST_F(Drain, WhatIsLeftClosesAfterTheDeadlineOverAFewSeconds) {
  auto& all = backends[0].host.sockets;
  for (uint32_t i = 0; i < 10'000; ++i) all[Call(1000 + i).flow] = all.begin()->second;
  held = sockets();
  run_for(4990ms);
  EXPECT_EQ(sockets(), held);
  run_for(2s);
  EXPECT_GT(sockets(), held / 4);
  EXPECT_LT(sockets(), held * 3 / 4);
  run_for(2500ms);
  EXPECT_EQ(sockets(), 0);
}

TEST_F(Drain, AScannersSynDoesNotHoldItUp) {
  set_state(0, BackendState::active);
  run_for(2s);
  for (uint32_t i = 0; i < 20; ++i) send(1, Call(1000 + i).from_client(tcp::syn));
  set_state(0, BackendState::draining);
  run_for(4s);
  KNOWN_ISSUE("Drains", EXPECT_EQ(status(0).handshakes, 0));
}

TEST_F(Drain, ANewDrainHasANewDeadline) {
  run_for(4s);
  set_state(0, BackendState::active);
  set_state(0, BackendState::draining);
  run_for(4900ms);
  EXPECT_EQ(sockets(), held);
}

TEST_F(Drain, AGateThatLostItsStateKeepsTheDeadline) {
  run_for(4s);
  start_gate(0);
  run_for(900ms);
  EXPECT_NEAR(status(0).drain.milliseconds, 4'890, 20);
}

TEST_F(Drain, TheDeadlineOutlastsEveryProcessAndTheGatesDisk) {
  run_for(4s);
  start_gate(0);
  for (size_t i = 0; i < balancers.size(); ++i) start_balancer(i);
  run_for(900ms);
  EXPECT_NEAR(status(0).drain.milliseconds, 4'890, 20);
  EXPECT_EQ(sockets(), held);
}

TEST_F(Drain, AStallInTheMiddleOfATurnDoesNotAgeTheDrain) {
  run_for(1s);
  const Instant read = std::exchange(now, now + 1500ms);
  backends[0].machine->tick(read);
  EXPECT_NEAR(status(0).drain.milliseconds, 2'500, 20);
}

TEST_F(Drain, AGateThatMissedItsWholeRemovalClosesOnceItCanAsk) {
  set_state(0, BackendState::active);
  run_for(1s);
  for (size_t i = 0; i < balancers.size(); ++i) cut(balancer_address(i), backend_address(0));
  run_for(20s);
  EXPECT_EQ(sockets(), held) << "nobody polls it, but it is a member";
  set_state(0, BackendState::abandoned);
  run_for(5s);
  EXPECT_EQ(sockets(), 0);
}

// Each FIN that such a socket repeats takes it off the count of connections.
TEST_F(Drain, AGateThatMissedItsWholeRemovalClosesHalfClosedSocketsToo) {
  set_state(0, BackendState::active);
  run_for(1s);
  for (size_t i = 0; i < balancers.size(); ++i) cut(balancer_address(i), backend_address(0));
  set_state(0, BackendState::abandoned);
  ModelHost& host = backends[0].host;
  for (int second = 0; second < 10; ++second) {
    for (const SocketEntry& socket : host.socket_dump()) host.transmit(socket.flow, tcp::fin | tcp::ack);
    run_for(1s);
  }
  EXPECT_EQ(sockets(), 0);
}

TEST_F(Drain, AGateThatLostItsStateIsNeverTakenForEmpty) {
  start_gate(0);
  for (int ticks = 0; ticks < 100; ++ticks) {
    run_for(10ms);
    ASSERT_NE(status(0).connections, 0);
  }
}

TEST_F(Drain, ADrainOutlastsARebootWithNobodyToAsk) {
  for (size_t i = 0; i < balancers.size(); ++i) cut(balancer_address(i), backend_address(0));
  cut(controller, backend_address(0));
  reboot(0);
  run_for(2s);
  EXPECT_NE(status(0).drain.drain, 0);
  EXPECT_EQ(backends[0].host.tables().answers_until_ms.get(), 0);
}

TEST_F(Drain, AGateThatMayHaveMissedADrainAnswersNoSynAndKeepsItsConnections) {
  set_state(0, BackendState::active);
  run_for(2s);
  ModelHost& host = backends[0].host;
  const auto offer = [&](const Segment& segment) {
    Bytes datagram = labelled({}, build_segment(segment));
    return host.take_in(balancer_address(0), datagram).action;
  };
  const Call call = *std::ranges::find(calls, 0U, &Call::backend);
  now += 1900ms;  // Its process does not run.
  EXPECT_EQ(offer(Call(1000).from_client(tcp::syn)), Action::answer);
  now += 200ms;
  EXPECT_EQ(offer(Call(1001).from_client(tcp::syn)), Action::bounce);
  EXPECT_EQ(offer(call.from_client()), Action::deliver);
  run_for(100ms);
  EXPECT_EQ(offer(Call(1002).from_client(tcp::syn)), Action::bounce) << "it has yet to be polled by all";
  run_for(1s);
  EXPECT_EQ(offer(Call(1003).from_client(tcp::syn)), Action::answer);
}

TEST_F(Drain, AGateThatIsCutOffDoesNotCloseForADrainThatWasCalledOff) {
  for (size_t i = 0; i < balancers.size(); ++i) cut(balancer_address(i), backend_address(0));
  set_state(0, BackendState::active);
  run_for(10s);
  heal();
  run_for(5s);
  EXPECT_EQ(sockets(), held);
  EXPECT_TRUE(status(0).accepting);
}

}  // namespace
}  // namespace hover::testing
