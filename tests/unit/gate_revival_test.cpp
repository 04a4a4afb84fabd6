// A handshake that the kernel has forgotten is begun again when the phone is heard, and never one that it finished.
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct RevivalTest : ::testing::Test, SmallFleet {
  RevivalTest() : SmallFleet(1, 1) {}

  FakeHost& host() { return backends[0].host; }

  // The kernel has a socket for it.
  Call dial_with(const Offer& offer, const Offer& answer, uint32_t server_seq_step = 0) {
    Call call(0);
    call.server_seq += server_seq_step;
    Segment syn = call.from_phone(tcp::syn);
    offer.add_to(syn);
    EXPECT_EQ(send(0, syn), 0);
    ++call.phone_seq;
    Segment syn_ack = call.from_server(tcp::syn | tcp::ack);
    answer.add_to(syn_ack);
    syn_ack.flags &= ~tcp::cwr;
    Bytes bytes = build_segment(syn_ack);
    EXPECT_TRUE(backends[0].pass_outbound(bytes, now));
    call.echo = timestamp_of(bytes);
    ++call.server_seq;
    host().handshakes = {call.flow};
    return call;
  }

  Call forgotten(const Offer& offer = {1440, 7, true, true}, const Offer& answer = {1400, 9, true, true}) {
    const Call call = dial_with(offer, answer);
    run_for(7s);
    host().handshakes.clear();
    return call;
  }

  Offer revived_offer() {
    const Bytes& syn = host().revivals.at(0).syn;
    return Offer::of(parsed(syn), syn);
  }
};

TEST_F(RevivalTest, TheKernelIsBroughtToTheNumbersAndOptionsThatThePhoneHolds) {
  const Call call = forgotten();
  run_for(14min);
  start_gate(0, true);
  run_for(1s);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(parsed(host().received.back()).timestamp_echo, 0);

  const auto& [time_wait, syn] = host().revivals.at(0);
  EXPECT_EQ(time_wait.sent_next + 65'537, call.server_seq - 1);
  EXPECT_TRUE(after(parsed(syn).seq, time_wait.received_next));
  EXPECT_EQ(parsed(syn).seq, call.phone_seq - 1);
  EXPECT_NE(parsed(syn).timestamp_at, 0);
  EXPECT_EQ(revived_offer(), (Offer{1440, 7, true, true}));
}

TEST_F(RevivalTest, TheAckWithWhichTheKernelEntersTimeWaitIsNotTakenForTheConnections) {
  const Call call = forgotten();
  host().has_room = false;
  send(0, call.from_phone());
  Call made_up = call;
  made_up.server_seq = host().revivals.at(0).from.sent_next;
  made_up.phone_seq = host().revivals.at(0).from.received_next;
  EXPECT_FALSE(reply(made_up));
}

TEST_F(RevivalTest, WhatTheSynAckTurnedDownIsNotOfferedAgain) {
  EXPECT_EQ(send(0, forgotten({8961, 7, true, true}, {1400}).from_phone()), 0);
  EXPECT_EQ(revived_offer(), Offer{4092});
}

TEST_F(RevivalTest, AnExpiredSocketIsRevivedThoughARepeatedSynHasMadeAnother) {
  const Offer offer{1440, 7, true, true};
  const Call call = forgotten(offer, {1400, 9, true, true});
  dial_with(offer, {1400, 9, true, true}, 1'000'000);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  ASSERT_EQ(host().revivals.size(), 1);
  EXPECT_EQ(host().revivals[0].from.sent_next + 65'537, call.server_seq - 1);
}

TEST_F(RevivalTest, ACookieIsNotRevivedWithTheOptionsOfALaterSynAck) {
  const Offer offer{1440, 7, true, true};
  const Call call = dial_with(offer, {1400});
  dial_with(offer, {1400, 9, true, true}, 1'000'000);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(revived_offer(), Offer{1440});
}

TEST_F(RevivalTest, ThePhoneMayTakeAnyOfManySynAcks) {
  for (uint32_t taken = 0; taken < 4; ++taken) {
    host().sockets.clear();
    host().handshakes.clear();
    start_gate(0);
    run_for(1s);
    std::vector<Call> answers;
    answers.reserve(4);
    for (uint32_t i = 0; i < 4; ++i) answers.push_back(dial_with({1440}, {1400}, i * 1'000'000));
    Segment stranger = answers[taken].from_phone();
    stranger.ack += 500'000;
    EXPECT_FALSE(send(0, stranger));
    EXPECT_EQ(send(0, answers[taken].from_phone()), 0) << taken;
  }
}

TEST_F(RevivalTest, TheFirstOfThreeSynAcksIsRevivedOnceWithItsOwnOptions) {
  const Offer offer{1440, 7, true, true};
  const Call call = dial_with(offer, {1400});
  const Call second = dial_with(offer, {1400, 9}, 1'000'000);
  dial_with(offer, {1400, 9, true, true}, 2'000'000);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_FALSE(send(0, second.from_phone()));
  ASSERT_EQ(host().revivals.size(), 1);
  EXPECT_EQ(host().revivals[0].from.sent_next + 65'537, call.server_seq - 1);
  EXPECT_EQ(revived_offer(), Offer{1440});
}

TEST_F(RevivalTest, TheEarlierOfTwoLikeSynAcksIsRevivedAfterARestart) {
  const Call call = dial_with({1440}, {1400});
  dial_with({1440}, {1400}, 1'000'000);
  start_gate(0, true);
  run_for(1s);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(host().revivals.size(), 1);
}

TEST_F(RevivalTest, TheEarlierOfTwoUnlikeSynAcksIsLeftToItsCookieAfterARestart) {
  const Offer offer{1440, 7, true, true};
  const Call call = dial_with(offer, {1400});
  dial_with(offer, {1400, 9, true, true}, 1'000'000);
  start_gate(0, true);
  run_for(1s);
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_TRUE(host().revivals.empty());
}

TEST_F(RevivalTest, APromptAckIsLeftToItsCookie) {
  const Call call = dial(Call(0));
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_TRUE(host().revivals.empty());
}

TEST_F(RevivalTest, OnlyTheExactAckRevivesAndOnlyFromWithinTheWindow) {
  const Call call = forgotten();
  for (const auto& [seq, ack] : {std::pair(70'000, 0), {-1, 0}, {0, 1}, {0, -1}, {1, 1}, {1, -1}}) {
    Segment segment = call.from_phone();
    segment.seq += seq;
    segment.ack += ack;
    EXPECT_FALSE(send(0, segment));
  }
  EXPECT_TRUE(host().revivals.empty());
}

TEST_F(RevivalTest, APhoneWhoseFirstBytesWereLostIsRevivedByWhatFollowsThem) {
  const Call call = forgotten();
  Segment later = call.from_phone();
  later.seq += 100;
  host().has_room_for_time_wait = false;
  EXPECT_FALSE(send(0, later)) << "the listener would reset it";
  host().has_room_for_time_wait = true;
  EXPECT_EQ(send(0, later), 0);
  EXPECT_EQ(parsed(host().revivals.at(0).syn).seq, call.phone_seq - 1);
}

TEST_F(RevivalTest, APhoneWaitsUnresetWhileTheListenerHasNoRoom) {
  const Call call = forgotten();
  host().has_room = false;
  EXPECT_FALSE(send(0, call.from_phone()));
  host().has_room = true;
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(status(0).opened, 1);
}

TEST_F(RevivalTest, AnAckThatTheKernelHadNoRoomForIsNotItsLastChance) {
  const Call call = dial_with({1440}, {1400});
  EXPECT_EQ(send(0, call.from_phone()), 0);
  run_for(6s);
  host().has_room = false;
  EXPECT_FALSE(send(0, call.from_phone()));
  host().handshakes.clear();  // At once.
  host().has_room = true;
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(host().revivals.size(), 1);
  EXPECT_EQ(status(0).opened, 1);
}

TEST_F(RevivalTest, AChallengeFromASocketThatHadNoRoomDoesNotPassForTheConnection) {
  Call call = dial_with({1440}, {1400});
  EXPECT_EQ(send(0, call.from_phone()), 0);
  run_for(200ms);
  reply(call);
  host().handshakes.clear();
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_EQ(host().revivals.size(), 1);
}

TEST_F(RevivalTest, OneThatIsRevivedWhileTheSweepAsksAboutItIsNotReset) {
  Call call = dial_with({1440}, {1400});
  EXPECT_EQ(send(0, call.from_phone()), 0);
  run_for(200ms);
  host().handshakes.clear();
  EXPECT_FALSE(reply(call, tcp::rst));  // So the next tick asks.
  host().during_next_survey = [&] {
    now += 1s;
    EXPECT_EQ(send(0, call.from_phone()), 0);
  };
  backends[0].machine->tick(now);
  EXPECT_EQ(host().revivals.size(), 1);
  EXPECT_EQ(backends[0].machine->take_for_phones(), std::vector<Bytes>{});
  EXPECT_EQ(status(0).connections, 1);
}

TEST_F(RevivalTest, AnAckThatReachesTheKernelJustAfterTheSweepAskedIsNotLeftAsRefused) {
  const Call call = dial_with({1440}, {1400});
  EXPECT_EQ(send(0, call.from_phone()), 0);
  host().during_next_survey = [&] { host().sockets = std::exchange(host().handshakes, {}); };
  run_for(200ms);
  host().sockets.clear();  // The server aborts it, and the RST is lost.
  send(0, call.from_phone());
  EXPECT_TRUE(host().revivals.empty());
}

TEST_F(RevivalTest, AConnectionThatTheServerMayHaveHadIsNotOpenedASecondTime) {
  const Call call = dial_with({1440}, {1400});
  EXPECT_EQ(send(0, call.from_phone()), 0);
  host().handshakes.clear();  // The server accepts it and aborts it, and the RST dies with the gate.
  start_gate(0, true);
  run_for(5s);
  send(0, call.from_phone());
  EXPECT_TRUE(host().revivals.empty());
}

TEST_F(RevivalTest, TheSecondSynAckBeginsNoHandshakeThoughItsConnectionIsAlreadyOver) {
  const Call call = forgotten();
  EXPECT_EQ(send(0, call.from_phone()), 0);
  host().sockets.clear();
  Call syn_ack = call;
  --syn_ack.server_seq;
  reply(syn_ack, tcp::syn | tcp::ack);
  EXPECT_EQ(status(0).handshakes, 0);
}

TEST_F(RevivalTest, AKernelThatMakesNoTimeWaitStillGetsTheAckWhichMayHoldACookie) {
  host().has_room_for_time_wait = false;
  EXPECT_EQ(send(0, forgotten().from_phone()), 0);
  EXPECT_TRUE(host().revivals.empty());
}

TEST_F(RevivalTest, ACookieThatCannotBeRevivedKeepsItsEchoThroughARivalsSynAck) {
  host().has_room_for_time_wait = false;
  const Call call = dial_with({1440}, {1400});
  Call rival = call;
  rival.server_seq += 1'000'000;
  rival.clock += 165;
  EXPECT_TRUE(reply(rival, tcp::syn | tcp::ack));
  EXPECT_EQ(send(0, call.from_phone()), 0);
  EXPECT_TRUE(host().handshakes.empty());
  EXPECT_EQ(parsed(backends[0].delivered.back()).timestamp_echo % 64, call.clock % 64);
}

TEST_F(RevivalTest, NothingIsRevivedPastADrainsDeadline) {
  const Call call = forgotten();
  set_state(0, BackendState::draining);
  run_for(6s);
  EXPECT_FALSE(send(0, call.from_phone()));
  EXPECT_TRUE(host().revivals.empty());
}

}  // namespace
}  // namespace hover::testing
