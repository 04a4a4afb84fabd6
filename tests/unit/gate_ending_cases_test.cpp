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

// How a phone that has sent `sent` bytes answers bytes that it has had already (RFC 2883).
Segment naming(const Phone& phone, uint32_t sent, const Packet& duplicate) {
  Segment answer = phone.shifted(static_cast<int32_t>(sent), 0);
  answer.options = {tcp_option::nop, tcp_option::nop, 5, 10, 0, 0, 0, 0, 0, 0, 0, 0};
  store32(&answer.options[4], duplicate.seq);
  store32(&answer.options[8], duplicate.end_seq());
  return answer;
}

// The last phone of a port has got its socket, and the next one speaks at each of Linux's timeouts for 10 s.
bool is_rival_served_within_10s(bool has_sack, bool names_duplicates) {
  ModelBench bench;
  bench.begin();
  bench.set_options({.sack = has_sack});
  Phone gone(bench, 1, false);
  gone.dial();
  gone.wait_out_answer();
  Phone next = gone.successor();
  next.dial();
  EXPECT_EQ(gone.say(""), opened);
  for (Duration waited{}, timeout = 200ms; waited < 10s; waited += timeout, timeout *= 2) {
    if (next.say("") == opened) return true;
    for (const Packet& heard : next.hear()) {
      if (names_duplicates && heard.payload_size() != 0 && next.send(naming(next, 0, heard)) == opened) return true;
    }
    bench.pass(timeout);
  }
  return false;
}

// The next phone of a port has its socket and no signal, and two ACKs of the last one come, and then a third 9 s later.
bool do_late_acks_take_socket(bool has_sack) {
  ModelBench bench;
  bench.begin();
  bench.set_options({.sack = has_sack});
  Phone gone(bench, 1, false);
  gone.dial();
  gone.wait_out_answer();
  Phone next = gone.successor();
  next.connect();
  for (const Duration wait : {1s, 9s}) {
    EXPECT_EQ(gone.say(""), answered);
    bench.pass(wait);
  }
  return gone.say("") == opened;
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
    EXPECT_EQ(next.send(first), answered);
    const Packet filler = next.hear().back();
    EXPECT_EQ(std::tuple(filler.payload_size(), filler.end_seq()), std::tuple(4, first.ack - 1));
    EXPECT_NE(next.send(next.shifted(5, 0)), opened) << "it may be a late packet";
    EXPECT_EQ(next.send(naming(next, 5, filler)), opened);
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

TEST(Contest, ARivalWithoutTimestampsIsServedWithin10s) { EXPECT_TRUE(is_rival_served_within_10s(true, true)); }

TEST(Contest, SoIsOneWithoutSacksEither) {
  KNOWN_ISSUE("Handshakes", EXPECT_TRUE(is_rival_served_within_10s(false, false)));
}

TEST(Contest, SoIsOneThatAgreesToSacksAndNamesNoDuplicate) {
  KNOWN_ISSUE("Handshakes", EXPECT_TRUE(is_rival_served_within_10s(true, false)));
}

TEST(Contest, NoAcksThatAre10sLateTakeASilentPhonesSocket) { EXPECT_FALSE(do_late_acks_take_socket(true)); }

TEST(Contest, NorDoThoseOfAPhoneWithoutSacks) {
  KNOWN_ISSUE("Handshakes", EXPECT_FALSE(do_late_acks_take_socket(false)));
}

TEST(Contest, ARivalThatNamesNoFillerIsNotAskedAtEachAnswerAndWinsAfter30s) {
  ModelBench bench;
  bench.begin();
  Phone gone(bench, 1, false);
  gone.dial();
  gone.wait_out_answer();
  Phone next = gone.successor();
  next.dial();
  ASSERT_EQ(gone.say(""), opened);
  for (const Duration wait : {700ms, 1300ms, 0ms}) {
    ASSERT_EQ(next.say(""), answered);
    bench.pass(wait);
  }
  EXPECT_EQ(next.say(""), dropped(Drop::out_of_order));
  bench.pass(29s);
  EXPECT_EQ(next.say(""), opened);
}

INSTANTIATE_TEST_SUITE_P(Endings, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace hover::testing
