// How a connection ends, and how a NAT's next phone gets its 5-tuple.
#include "unit/gate_cases.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;
using Kind = Notice::Kind;

void expect_reuse_of_time_wait(Phone& phone, Bench& bench, uint32_t later_by) {
  phone.connect();
  phone.be_hung_up_on();
  Phone next = phone.successor(later_by);
  next.dial();
  EXPECT_EQ(bench.socket(phone.flow).state, SocketState::time_wait) << "a SYN alone may be a fake";
  EXPECT_EQ(next.say("first"), opened);
  EXPECT_EQ(bench.received(next.flow), "first");
  EXPECT_FALSE(has_reset(next.hear()));
  expect_conversation(next, bench);
}

// As if that much time had passed.
void age_contests(Bench& bench, Duration by) {
  for (SynRow& row : bench.tables().contests) {
    row.for_each(bench.clock_ms(),
                 [&](const Handshake& held) { row.change(held, held.in(held.state(), held.word - by / 1ms)); });
  }
}

// clang-format off
const std::vector<Case> cases = {
// ---- Ends ----
{"APhoneThatMissedAnAbortIsResetAtItsNextPacket", [](Phone& phone, Bench& bench) {
  phone.connect();
  expect_conversation(phone, bench);
  bench.abort(phone.flow);
  EXPECT_TRUE(has_reset(phone.hear()));
  EXPECT_THAT(notices(bench), Contains(Kind::aborted));
  EXPECT_EQ(phone.say("anyone?"), reset);
  const Packet heard = phone.hear().at(0);
  EXPECT_EQ(std::tuple(heard.flags, heard.seq), std::tuple(tcp::rst, phone.server_seq));
}},
{"APhoneThatAlsoMissedTheLastBytesIsResetWhereItStands", [](Phone& phone, Bench& bench) {
  phone.connect();
  bench.write(phone.flow, "lost");
  bench.abort(phone.flow);
  std::ignore = phone.hear();
  EXPECT_EQ(phone.send(phone.shifted(-1, 0)), reset);
  EXPECT_EQ(phone.hear().at(0).seq, phone.server_seq);
}},
{"AGraveResetsNoStrangerAndAnswersNoReset", [](Phone& phone, Bench& bench) {
  phone.connect();
  bench.abort(phone.flow);
  std::ignore = phone.hear();
  EXPECT_EQ(phone.send(phone.shifted(far, 0)), bounced);
  EXPECT_EQ(phone.send(phone.shifted(0, 1)), bounced);
  EXPECT_EQ(phone.say("", tcp::rst), bounced);
  EXPECT_EQ(phone.say("", tcp::rst | tcp::ack), dropped(Drop::no_owner));
  EXPECT_THAT(phone.hear(), IsEmpty());
}},
{"ASocketThatLeftNoGraveResetsNobody", [](Phone& phone, Bench& bench) {
  phone.connect();
  expect_conversation(phone, bench);
  bench.vanish(phone.flow);
  EXPECT_EQ(phone.say("anyone?"), bounced);
  EXPECT_THAT(phone.hear(), IsEmpty());
}},
{"CopiesOfTheHandshakeDoNotOpenAConnectionAgainHoweverItEnded", [](Phone& phone, Bench& bench) {
  enum : uint8_t { server_aborts, phone_aborts, phone_closes, server_closes };
  for (const int end : {server_aborts, phone_aborts, phone_closes, server_closes}) {
    SCOPED_TRACE(end);
    ++phone.flow.phone_port;
    const Segment syn = phone.syn();
    phone.dial();
    const Segment first = phone.next("pay");
    EXPECT_EQ(phone.say("pay"), opened);
    if (end == server_aborts) bench.abort(phone.flow);
    if (end == phone_aborts) phone.say("", tcp::rst);
    if (end == server_closes) phone.be_hung_up_on();
    if (end == phone_closes) {
      phone.say("", tcp::fin | tcp::ack);
      bench.finish(phone.flow);
      phone.listen();
      phone.say("");
    }
    bench.lose_handshakes();
    EXPECT_EQ(phone.send(first), end == server_closes ? delivered : reset);
    EXPECT_EQ(phone.send(syn), answered);
    EXPECT_NE(phone.hear().back().seq + 1, first.ack);
    EXPECT_EQ(phone.send(first), end == server_closes ? delivered : reset);
  }
}},
{"ACopyOfTheFirstSegmentOpensNothingThoughItsSocketLeftNoGrave", [](Phone& phone, Bench& bench) {
  phone.dial();
  const Segment first = phone.next("pay");
  EXPECT_EQ(phone.say("pay"), opened);
  bench.vanish(phone.flow);
  bench.lose_handshakes();
  EXPECT_EQ(phone.send(first), phone.timestamps ? reset : bounced);
}},

// ---- 5-tuples that a NAT reuses ----
{"AnOpenSocketChallengesTheNextPhoneWhichResetsItAndConnects", [](Phone& phone, Bench& bench) {
  phone.connect();
  Phone next = phone.successor();
  EXPECT_EQ(next.send(next.syn()), delivered);
  Segment refusal = next.next("", tcp::rst);
  refusal.seq = next.hear().at(0).ack;
  EXPECT_EQ(next.send(refusal), delivered);
  next.connect();
  EXPECT_EQ(phone.say("late"), bounced);
  EXPECT_FALSE(has_reset(phone.hear()));
  expect_conversation(next, bench);
}},
{"ACookieEndsATimeWait", [](Phone& phone, Bench& bench) { expect_reuse_of_time_wait(phone, bench, far); }},
{"ACookieEndsATimeWaitWhoseNumbersAreLater", [](Phone& phone, Bench& bench) { expect_reuse_of_time_wait(phone, bench, -far); }},
{"ACookieEndsATimeWaitThatIgnoresResets", [](Phone& phone, Bench& bench) {
  bench.follow_rfc_1337(true);
  expect_reuse_of_time_wait(phone, bench, -far);
}},
{"TheLastPhonesLateSynAndSegmentOnlyDelayTheNextPhone", [](Phone& phone, Bench& bench) {
  Phone copy = phone;
  phone.dial();
  phone.wait_out_answer();
  Phone next = phone.successor();
  next.dial();
  bench.lose_handshakes();
  copy.dial();
  EXPECT_EQ(phone.say("late"), opened);
  const Segment first = next.next("first");
  for (const Duration wait : {700ms, 1300ms}) {
    std::ignore = next.hear();
    EXPECT_EQ(next.send(first), answered);
    const Packet question = next.hear().back();
    EXPECT_EQ(std::tuple(question.flags, question.seq, question.ack), std::tuple(tcp::ack, first.ack - 1, first.seq));
    EXPECT_EQ(next.send(next.shifted(5, 0)), answered);
    for (const Packet& heard : next.hear()) next.echo = heard.seq == first.ack ? heard.timestamp : next.echo;
    bench.pass(wait);
  }
  if (!next.timestamps) {
    age_contests(bench, 4s);
    EXPECT_EQ(next.send(next.shifted(5, 0)), dropped(Drop::out_of_order)) << "it may be a late packet";
    age_contests(bench, 3s);
    EXPECT_EQ(next.send(first), answered);
    EXPECT_EQ(next.send(next.shifted(5, 0)), opened);
    std::ignore = next.hear();
  }
  EXPECT_EQ(next.say("first"), next.timestamps ? opened : delivered);
  EXPECT_EQ(bench.received(next.flow), "first");
  EXPECT_FALSE(has_reset(next.hear()));
  expect_conversation(next, bench);
}},
{"NoLateAcksOfTheLastPhoneTakeASilentPhonesSocket", [](Phone& phone, Bench& bench) {
  phone.dial();
  phone.wait_out_answer();
  Phone next = phone.successor();
  next.connect();
  for (int ack = 0; ack < 4; ++ack) {
    EXPECT_NE(phone.say(""), opened);
    age_contests(bench, 2s);
  }
  expect_conversation(next, bench);
}},
{"NoRetransmissionsOrKeepalivesOfTheLastPhoneTakeASilentPhonesSocket", [](Phone& phone, Bench& bench) {
  phone.dial();
  phone.wait_out_answer();
  Phone next = phone.successor();
  next.connect();
  EXPECT_EQ(phone.say(""), answered);
  for (const Duration wait : {700ms, 1300ms}) {
    bench.pass(wait);
    EXPECT_EQ(phone.send(phone.next("late")), answered);
    EXPECT_EQ(phone.send(phone.shifted(-1, 0)), answered);
  }
  expect_conversation(next, bench);
}},
{"APhoneThatAnswersOneChallengeKeepsItsSocket", [](Phone& phone, Bench& bench) {
  Phone copy = phone;
  phone.dial();
  phone.wait_out_answer();
  Phone next = phone.successor();
  const Packet answer = next.dial();
  bench.lose_handshakes();
  copy.dial();
  EXPECT_EQ(next.say(""), opened);
  for (const Duration wait : {700ms, 1300ms}) {
    EXPECT_EQ(phone.say(""), answered);
    const Packet challenge = next.hear().at(0);
    EXPECT_EQ(std::tuple(challenge.flags, challenge.seq, challenge.ack, challenge.timestamp),
              std::tuple(answer.flags, answer.seq, answer.ack, answer.timestamp));
    bench.pass(wait);
  }
  EXPECT_EQ(next.say(""), delivered);
  EXPECT_EQ(phone.say(""), answered);
  expect_conversation(next, bench);
  EXPECT_EQ(phone.say(""), bounced) << "a socket that has had a byte acknowledged is past dispute";
}},
{"AStraySynGetsNoAnswerOfItsOwnAndDoesNotDelayAHandshake", [](Phone& phone, Bench& /*bench*/) {
  const Packet answer = phone.dial();
  EXPECT_EQ(phone.send(phone.successor().syn()), answered);
  const Packet question = phone.hear().at(0);
  EXPECT_EQ(std::tuple(question.flags, question.seq, question.ack), std::tuple(tcp::ack, answer.seq, answer.ack));
  EXPECT_EQ(phone.say(""), opened);
}},
{"TheNextPhoneCallsOffTheLastOnesHandshakeAndConnects", [](Phone& phone, Bench& bench) {
  phone.dial();
  Phone next = phone.successor();
  EXPECT_EQ(next.send(next.syn()), answered);
  Segment refusal = next.next("", tcp::rst);
  refusal.seq = next.hear().at(0).ack;
  EXPECT_EQ(next.send(refusal), bounced);
  next.connect();
  expect_conversation(next, bench);
}},
};
// clang-format on

TEST(Contest, ARivalWithoutTimestampsIsServedWithin10s) {
  ModelBench bench;
  bench.begin();
  Phone gone(bench, 1, false);
  gone.dial();
  gone.wait_out_answer();
  Phone next = gone.successor();
  next.dial();
  ASSERT_EQ(gone.say(""), opened);
  bool is_served = false;
  for (Duration waited{}, timeout = 200ms; waited < 10s; waited += timeout, timeout *= 2) {
    is_served = is_served || next.say("") == opened;
    bench.pass(timeout);
  }
  KNOWN_ISSUE("Handshakes", EXPECT_TRUE(is_served));
}

TEST(Contest, NoAcksThatAre10sLateTakeASilentPhonesSocket) {
  ModelBench bench;
  bench.begin();
  Phone gone(bench, 1, false);
  gone.dial();
  gone.wait_out_answer();
  Phone next = gone.successor();
  next.connect();
  for (const Duration wait : {1s, 9s}) {
    ASSERT_EQ(gone.say(""), answered);
    bench.pass(wait);
  }
  KNOWN_ISSUE("Handshakes", EXPECT_NE(gone.say(""), opened));
}

INSTANTIATE_TEST_SUITE_P(Endings, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace hover::testing
