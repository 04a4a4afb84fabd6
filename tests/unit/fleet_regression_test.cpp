// Faults that the simulation found, each cut down to its few steps. journal/simulation.md tells their stories.
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct Regression : ::testing::Test, SmallFleet {
  Regression() : SmallFleet(1, 1) {}
};

TEST_F(Regression, AGateThatLostItsStateIsNotTakenForEmpty) {
  connect(Call(0));
  start_gate(0);
  EXPECT_EQ(status(0).connections, 1);
}

TEST_F(Regression, AGateWhoseKernelHasYetToAnswerASynIsNotTakenForEmpty) {
  EXPECT_EQ(send(0, Call(0).from_phone(tcp::syn)), 0);
  set_state(0, BackendState::draining);
  run_for(10ms);
  ASSERT_FALSE(status(0).accepting);
  EXPECT_EQ(status(0).handshakes, 1);
  now += 1500ms;  // A pause.
  backends[0].machine->tick(now);
  EXPECT_EQ(status(0).handshakes, 1);
  run_for(1s);
  EXPECT_EQ(status(0).handshakes, 0);
}

TEST_F(Regression, ADrainedGateLetsNoHandshakeOfItsKernelsFinish) {
  set_state(0, BackendState::draining);
  run_for(1s);
  Call unknown(0);
  EXPECT_FALSE(reply(unknown, tcp::syn | tcp::ack));
  EXPECT_EQ(status(0).handshakes, 0);
}

TEST_F(Regression, WhatTheTuplesLastUserIsStillSentLeavesACookiesEchoAlone) {
  const Call call = dial(Call(0));
  Call last = call;
  last.server_seq += 1'000'000'000;
  last.clock += 5;
  EXPECT_FALSE(reply(last));
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(parsed(backends[0].delivered.back()).timestamp_echo, call.clock);
}

TEST_F(Regression, SynAcksThatWaitedOutAPauseMayBeOfASocketThatHasExpired) {
  const Call call = dial(Call(0));
  Call repeat = call;
  --repeat.server_seq;
  EXPECT_TRUE(reply(repeat, tcp::syn | tcp::ack));
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(backends[0].host.revivals.size(), 1);
}

TEST_F(Regression, ALateResetOfTheTuplesLastUserDoesNotEndAHandshakeInWhoseWindowItFalls) {
  const Call call = dial(Call(0));
  Segment late = call.from_phone(tcp::rst);
  late.seq += 1'549;
  EXPECT_FALSE(send(0, late));
  run_for(200ms);
  EXPECT_EQ(send(0, call.from_phone()), 0);
}

TEST_F(Regression, TheLoserOfASynRaceRebuildsOnlyTheResetThatEndsItsHandshake) {
  Call call = dial(Call(0, false));
  const Segment exact = call.from_phone(tcp::rst);
  call.phone_seq += 40;
  run_for(1s);
  backends[0].delivered.clear();
  send(0, call.from_phone(tcp::rst));
  run_for(500ms);
  EXPECT_TRUE(backends[0].delivered.empty());
  send(0, exact);
  run_for(500ms);
  EXPECT_EQ(backends[0].delivered.size(), 1);
}

TEST_F(Regression, ASynAckThatTheTuplesLastUserOvertookIsWithheld) {
  Call next = connect(Call(0));
  next.phone_seq += 1'000'000;
  next.server_seq += 1'000'000;
  EXPECT_FALSE(reply(next, tcp::syn | tcp::ack));
}

TEST_F(Regression, TheSocketOfAStraySynDoesNotSpeakForTheHandshakeThatItDisplaced) {
  Call call = dial(Call(0));
  backends[0].host.handshakes = {call.flow};
  EXPECT_EQ(send(0, call.from_phone()), 0);
  Call stray = call;
  stray.phone_seq += 1'000'000;
  stray.server_seq += 1'000'000'000;
  EXPECT_FALSE(reply(stray, tcp::syn | tcp::ack));
  EXPECT_FALSE(reply(stray));
  EXPECT_FALSE(reply(call, tcp::rst)) << "its answer to the phone's ACK";
  EXPECT_EQ(send(0, call.from_phone()), 0);
}

TEST_F(Regression, ARetransmissionDoesNotEndAnAdoption) {
  Call call = connect(Call(0));
  start_gate(0);
  run_for(1s);
  Segment retransmission = call.from_server();
  retransmission.payload.resize(100);
  Bytes bytes = build_segment(retransmission);
  EXPECT_TRUE(backends[0].machine->handle_outbound(bytes, now));

  backends[0].delivered.clear();
  run_for(1s);
  ASSERT_FALSE(backends[0].delivered.empty()) << "the kernel is probed again";
  call.server_seq += 3000;
  reply(call);
  EXPECT_EQ(send(0, call.from_phone()), 0);
}

TEST_F(Regression, TimestampsDoNotGoBackWhenStateIsLostAndStampsAreSwitchedOff) {
  Call call = connect(Call(0));
  start_gate(0);
  run_for(1s);
  reply(call);
  ASSERT_TRUE(reply(call));
  const Call phone = call;
  ASSERT_TRUE(after(phone.echo, call.clock)) << "an adopted connection is stamped ahead of the clock";

  switch_stamps(false);
  start_gate(0);
  run_for(1s);
  reply(call);
  EXPECT_EQ(send(0, phone.from_phone()), 0);
  EXPECT_EQ(timestamp_of(reply(call).value()), phone.echo);
}

TEST_F(Regression, TimestampsDoNotGoBackWhenAnOldStateMissesASpellWithoutStamps) {
  Call call = connect(Call(0));
  const std::span<uint8_t> state = backends[0].memory->bytes();
  const Bytes old_state(state.begin(), state.end());
  switch_stamps(false);
  run_for(1s);
  reply(call);
  const Call phone = call;

  switch_stamps(true);
  std::ranges::copy(old_state, state.begin());
  start_gate(0, true);
  run_for(1s);
  reply(call);
  ASSERT_TRUE(after(phone.echo, timestamp_of(reply(call).value()))) << "the gate cannot know until the phone speaks";
  EXPECT_EQ(send(0, phone.from_phone()), 0);
  EXPECT_FALSE(after(phone.echo, timestamp_of(reply(call).value())));
}

TEST_F(Regression, AShiftedEchoPutsStampsOneStepAheadAtMostAndAnOldStateFollowsIt) {
  Call call = connect(Call(0));
  const std::span<uint8_t> state = backends[0].memory->bytes();
  const Bytes old_state(state.begin(), state.end());
  const uint32_t first = call.echo;
  for (int round_trip = 0; round_trip < 3; ++round_trip) {
    call.echo += 5;
    EXPECT_EQ(send(0, call.from_phone()), 0);
    reply(call);
  }
  Call phone = call;
  ASSERT_EQ(phone.echo, first + max_backends);

  std::ranges::copy(old_state, state.begin());
  start_gate(0, true);
  run_for(1s);
  reply(call);
  phone.echo += 5;
  EXPECT_EQ(send(0, phone.from_phone()), 0);
  EXPECT_EQ(timestamp_of(reply(call).value()), first + max_backends);
}

TEST_F(Regression, AResetThatLagsIsLeftForTheLoserOfTheSynRace) {
  Call call = connect(Call(0));
  const Segment lagging = call.from_phone(tcp::rst);
  call.phone_seq += 40;
  reply(call);
  EXPECT_FALSE(send(0, lagging));
  EXPECT_EQ(send(0, call.from_phone(tcp::rst)), 0);
}

TEST_F(Regression, AnAnswerToAnEarlierProcessDoesNotSilenceAGate) {
  Channel late_gate(backend_address(0), keys.control, 99);
  Balancer& balancer = *balancers[0].machine;
  for (int twice = 0; twice < 2; ++twice) {
    late_gate.send(balancer_address(0), PollAnswer{.serial = 1000});
    balancer.handle_message(backend_address(0), late_gate.take_outgoing().back().bytes, now);
    for (const Datagram& hello : balancer.take_datagrams())
      std::ignore = late_gate.receive(balancer_address(0), hello.bytes);
  }
  run_for(3s);
  EXPECT_EQ(load(0).silent_backends, 0);
}

TEST_F(Regression, ARestartedNodeRefusesALateMessageToItsPredecessor) {
  const Ipv4 here{1};
  const Ipv4 there{2};
  Channel gate(there, keys.control, 1);
  Channel restarted(here, keys.control, 2);
  const auto answer = [&] {
    gate.send(here, PollAnswer{});
    return gate.take_outgoing().back().bytes;
  };
  const Bytes late = answer();
  EXPECT_FALSE(restarted.receive(there, answer()));
  EXPECT_TRUE(gate.receive(here, restarted.take_outgoing().back().bytes));
  EXPECT_TRUE(restarted.receive(there, answer()));
  EXPECT_FALSE(restarted.receive(there, late));
}

}  // namespace
}  // namespace hover::testing
