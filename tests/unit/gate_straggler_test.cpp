// A phone that has had a SYN-ACK believes that it is connected, whatever became of its ACK.
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

// These packets have no options, and parse() refuses one that has no flags.
uint8_t flags_of(const Bytes& bytes) { return bytes[bytes.size() - 7]; }

struct StragglerTest : ::testing::Test, SmallFleet {
  StragglerTest() : SmallFleet(1, 1) {}

  Call dial_with_socket(uint32_t number) {
    const Call call = dial(Call(number));
    backends[0].host.handshakes.push_back(call.flow);
    return call;
  }

  void use_old_kernel() {
    backends[0].host.old_kernel = true;
    start_gate(0);
    run_for(1500ms);
  }

  // Handshakes that the gate knows only from its kernel, because it has lost its state since.
  std::vector<Call> inherit(uint32_t count) {
    std::vector<Call> calls;
    calls.reserve(count);
    for (uint32_t i = 0; i < count; ++i) calls.push_back(dial_with_socket(i));
    start_gate(0);
    run_for(1s);
    for (Call answer : calls) EXPECT_FALSE(reply(answer));
    return calls;
  }

  // The SYNs that the gate makes for its kernel in that time.
  size_t syns_within(Duration time) {
    backends[0].delivered.clear();
    run_for(time);
    std::erase_if(backends[0].delivered, [](const Bytes& bytes) { return flags_of(bytes) != tcp::syn; });
    return backends[0].delivered.size();
  }

  std::vector<Bytes> reminders_within(Duration time) {
    run_for(time);
    return backends[0].machine->take_for_phones();
  }
};

TEST_F(StragglerTest, ACookiesPhoneIsAskedForItsAckUntilTheKernelHasIt) {
  backends[0].host.has_room_for_time_wait = false;
  const Call call = dial(Call(0));
  const Bytes reminder = reminders_within(2s).at(0);
  EXPECT_EQ(parsed(reminder).outbound_flow(), call.flow);
  EXPECT_EQ(parsed(reminder).seq, call.server_seq - 1);
  EXPECT_EQ(parsed(reminder).ack, call.phone_seq);
  EXPECT_EQ(timestamp_of(reminder), call.echo);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(reminders_within(5s).size(), 1) << "the kernel had no room for the connection";
  backends[0].host.sockets.push_back(call.flow);
  EXPECT_EQ(reminders_within(2min).size(), 0);
}

TEST_F(StragglerTest, AFakeSynsCookieDrawsSixRemindersInAll) {
  dial(Call(0));
  EXPECT_EQ(reminders_within(3min).size(), 5);
  EXPECT_EQ(reminders_within(Stragglers::patience).size(), 1);
}

TEST_F(StragglerTest, APhoneIsAskedOnceTheKernelHasStoppedAsking) {
  dial_with_socket(0);
  EXPECT_EQ(reminders_within(50s).size(), 0);
  EXPECT_EQ(reminders_within(Stragglers::patience).size(), 3);
}

TEST_F(StragglerTest, AnOldKernelsPhoneIsAskedTwiceMoreBeforeAFloodMakesItGiveUp) {
  use_old_kernel();
  dial_with_socket(0);
  EXPECT_EQ(reminders_within(6500ms).size(), 2);
  EXPECT_EQ(reminders_within(3min).size(), 0);
}

TEST_F(StragglerTest, AnOldKernelIsKeptWaitingAndKeepsItsCookies) {
  use_old_kernel();
  const Call with_cookie = dial(Call(1));
  dial_with_socket(0);
  EXPECT_EQ(syns_within(30s), 0);
  EXPECT_EQ(send(0, with_cookie.from_phone()), 0);
  EXPECT_TRUE(backends[0].host.revivals.empty());
  EXPECT_EQ(syns_within(160s), 10);
}

TEST_F(StragglerTest, AFloodDrawsARationOfReminders) {
  for (uint32_t i = 0; i < 50'000; ++i) {
    Call fake(i);
    reply(fake, tcp::syn | tcp::ack);
  }
  EXPECT_LE(reminders_within(3s).size(), 3 * Stragglers::reminders_per_second);
}

TEST_F(StragglerTest, TheKernelIsKeptWaitingForAnInheritedHandshakeThroughARestartOfTheGate) {
  const Call call = inherit(1)[0];
  for (int wait = 0; wait < 20; ++wait) {
    if (wait == 10) start_gate(0, true);
    ASSERT_GE(syns_within(30s), 1);
    EXPECT_EQ(parsed(backends[0].delivered.back()).seq, call.phone_seq - 1);
  }
  EXPECT_EQ(send(0, call.from_phone()), 0);
}

TEST_F(StragglerTest, AGateThatLostItsStateLearnsAHandshakeAndKeepsItAtOnce) {
  Call call = dial_with_socket(0);
  run_for(40s);
  start_gate(0);
  run_for(1s);
  EXPECT_EQ(flags_of(backends[0].delivered.back()), 0);
  Call answer = call;
  EXPECT_FALSE(reply(answer)) << "the answer to the probe, which the phone never sees";
  EXPECT_EQ(status(0).handshakes, 1);
  EXPECT_EQ(reminders_within(0s).size(), 1);
  EXPECT_EQ(syns_within(600ms), 0) << "the kernel would ignore it so soon after the probe";
  EXPECT_EQ(syns_within(1500ms), 1);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(parsed(backends[0].host.received.back()).timestamp_echo, 0);
}

TEST_F(StragglerTest, ASocketThatARepeatedSynMadeGivesWayToTheCookieThatThePhoneTook) {
  use_old_kernel();  // A newer one revives the handshake, and needs no echo.
  const Call call = dial_with_socket(0);
  Call later = call;
  later.server_seq += 1'000'000;
  later.clock += 165;
  EXPECT_TRUE(reply(later, tcp::syn | tcp::ack));
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_TRUE(backends[0].host.handshakes.empty());
  EXPECT_EQ(parsed(backends[0].delivered.back()).timestamp_echo % 64, call.clock % 64);
}

TEST_F(StragglerTest, ACookiesEchoOutlastsASwitchOfStampsBetweenItsRivalsSynAcks) {
  use_old_kernel();
  switch_stamps(false);
  run_for(1s);
  const Call call = dial_with_socket(0);
  Call rival = call;
  rival.server_seq += 1'000'000;
  rival.clock += 165;
  Call repeat = rival;
  EXPECT_TRUE(reply(rival, tcp::syn | tcp::ack));
  switch_stamps(true);
  run_for(1s);
  repeat.clock += 1'000;
  EXPECT_TRUE(reply(repeat, tcp::syn | tcp::ack));
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(parsed(backends[0].delivered.back()).timestamp_echo % 64, call.clock % 64);
}

TEST_F(StragglerTest, AThirdSynAckDoesNotPushOutTheOneThatThePhoneHasShown) {
  use_old_kernel();
  const Call call = dial_with_socket(0);
  Call second = call;
  second.server_seq += 1'000'000;
  EXPECT_TRUE(reply(second, tcp::syn | tcp::ack));
  Segment early = call.from_phone();
  early.seq += 40;
  EXPECT_FALSE(send(0, early)) << "a cookie needs the first segment";

  Call third = call;
  third.server_seq += 2'000'000;
  EXPECT_FALSE(reply(third, tcp::syn | tcp::ack));
  EXPECT_EQ(send(0, call.from_phone()), 0);
}

TEST_F(StragglerTest, ASocketThatARepeatedSynMadeGivesWayThoughTheCookiesAckHasAlreadyMetIt) {
  Call call = dial_with_socket(0);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  Call rival = call;
  rival.server_seq += 1'000'000;
  EXPECT_FALSE(reply(rival, tcp::syn | tcp::ack));
  EXPECT_TRUE(backends[0].host.handshakes.empty());
  EXPECT_FALSE(reply(call, tcp::rst)) << "the rival's answer to the ACK";
  EXPECT_EQ(reminders_within(0s).size(), 1);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(status(0).connections, 1);
}

TEST_F(StragglerTest, AStraySynOfTheTuplesLastUserDoesNotEndAHandshakeButOneThatComesAgainLaterDoes) {
  for (const int syns : {1, 2}) {
    const Call call = dial(Call(syns));
    Call other = call;
    other.phone_seq += 1'000'000;
    other.server_seq += 1'000'000;
    EXPECT_FALSE(reply(other, tcp::syn | tcp::ack));
    EXPECT_EQ(parsed(reminders_within(0s).at(0)).ack, call.phone_seq);
    EXPECT_FALSE(reply(other, tcp::syn | tcp::ack)) << "a copy that the network made";
    reminders_within(1s);
    EXPECT_TRUE(syns == 1 || reply(other, tcp::syn | tcp::ack));
    EXPECT_EQ(send(0, call.from_phone()).has_value(), syns == 1);
  }
}

TEST_F(StragglerTest, FewHandshakesAreKeptAndNoneForEver) {
  inherit(100);
  run_for(3min);
  EXPECT_EQ(syns_within(16s), 32);
  run_for(Stragglers::patience);
  EXPECT_EQ(status(0).handshakes, 0);
  EXPECT_EQ(syns_within(1min), 0);
}

TEST_F(StragglerTest, AHandshakeThatCanBeRevivedTakesNoPlaceInTheListenersBacklog) {
  dial_with_socket(0);
  EXPECT_EQ(syns_within(3min), 0);
}

TEST_F(StragglerTest, AKeptHandshakeEndsAtADrainsDeadline) {
  inherit(1);
  run_for(3min);
  set_state(0, BackendState::draining);
  run_for(6s);
  EXPECT_EQ(status(0).handshakes, 0);
  EXPECT_EQ(syns_within(1min), 0);
}

}  // namespace
}  // namespace hover::testing
