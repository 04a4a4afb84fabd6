// How a connection ends, and how a NAT's next client gets its 5-tuple.
#include "unit/gate_cases.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;
using Kind = Notice::Kind;

void expect_reuse_of_time_wait(Client& client, Bench& bench, uint32_t later_by) {
  client.connect();
  client.be_hung_up_on();
  Client next = client.successor(later_by);
  next.dial();
  EXPECT_EQ(bench.socket(client.flow).state, SocketState::time_wait) << "a SYN alone may be a fake";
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

// How a client that has sent `sent` bytes answers bytes that it has had already (RFC 2883).
Segment naming(const Client& client, uint32_t sent, const Packet& duplicate) {
  Segment answer = client.shifted(static_cast<int32_t>(sent), 0);
  answer.options = {tcp_option::nop, tcp_option::nop, 5, 10, 0, 0, 0, 0, 0, 0, 0, 0};
  store32(&answer.options[4], duplicate.seq);
  store32(&answer.options[8], duplicate.end_seq());
  return answer;
}

// The last client of a port has got its socket, and the next one speaks at each of Linux's timeouts for 10 s.
bool is_rival_served_within_10s(bool has_sack, bool names_duplicates) {
  ModelBench bench;
  bench.begin();
  bench.set_options({.sack = has_sack});
  Client gone(bench, 1, false);
  gone.dial();
  gone.wait_out_answer();
  Client next = gone.successor();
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

// The next client of a port has its socket and no signal, and two ACKs of the last one come, and then a third 9 s
// later.
bool do_late_acks_take_socket(bool has_sack) {
  ModelBench bench;
  bench.begin();
  bench.set_options({.sack = has_sack});
  Client gone(bench, 1, false);
  gone.dial();
  gone.wait_out_answer();
  Client next = gone.successor();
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
{"APhoneThatMissedAnAbortIsResetAtItsNextPacket", [](Client& client, Bench& bench) {
  client.connect();
  expect_conversation(client, bench);
  bench.abort(client.flow);
  EXPECT_TRUE(has_reset(client.hear()));
  EXPECT_THAT(notices(bench), Contains(Kind::aborted));
  EXPECT_EQ(client.say("anyone?"), reset);
  const Packet heard = client.hear().at(0);
  EXPECT_EQ(std::tuple(heard.flags, heard.seq), std::tuple(tcp::rst, client.server_seq));
}},
{"APhoneThatAlsoMissedTheLastBytesIsResetWhereItStands", [](Client& client, Bench& bench) {
  client.connect();
  bench.write(client.flow, "lost");
  bench.abort(client.flow);
  std::ignore = client.hear();
  EXPECT_EQ(client.send(client.shifted(-1, 0)), reset);
  EXPECT_EQ(client.hear().at(0).seq, client.server_seq);
}},
{"AGraveResetsNoStrangerAndAnswersNoReset", [](Client& client, Bench& bench) {
  client.connect();
  bench.abort(client.flow);
  std::ignore = client.hear();
  EXPECT_EQ(client.send(client.shifted(far, 0)), bounced);
  EXPECT_EQ(client.send(client.shifted(0, 1)), bounced);
  EXPECT_EQ(client.say("", tcp::rst), bounced);
  EXPECT_EQ(client.say("", tcp::rst | tcp::ack), dropped(Drop::no_owner));
  EXPECT_THAT(client.hear(), IsEmpty());
}},
{"ASocketThatLeftNoGraveResetsNobody", [](Client& client, Bench& bench) {
  client.connect();
  expect_conversation(client, bench);
  bench.vanish(client.flow);
  EXPECT_EQ(client.say("anyone?"), bounced);
  EXPECT_THAT(client.hear(), IsEmpty());
}},
{"CopiesOfTheHandshakeDoNotOpenAConnectionAgainHoweverItEnded", [](Client& client, Bench& bench) {
  enum : uint8_t { server_aborts, client_aborts, client_closes, server_closes };
  for (const int end : {server_aborts, client_aborts, client_closes, server_closes}) {
    SCOPED_TRACE(end);
    ++client.flow.client_port;
    const Segment syn = client.syn();
    client.dial();
    const Segment first = client.next("pay");
    EXPECT_EQ(client.say("pay"), opened);
    if (end == server_aborts) bench.abort(client.flow);
    if (end == client_aborts) client.say("", tcp::rst);
    if (end == server_closes) client.be_hung_up_on();
    if (end == client_closes) {
      client.say("", tcp::fin | tcp::ack);
      bench.finish(client.flow);
      client.listen();
      client.say("");
    }
    bench.lose_handshakes();
    EXPECT_EQ(client.send(first), end == server_closes ? delivered : reset);
    EXPECT_EQ(client.send(syn), answered);
    EXPECT_NE(client.hear().back().seq + 1, first.ack);
    EXPECT_EQ(client.send(first), end == server_closes ? delivered : reset);
  }
}},
{"ACopyOfTheFirstSegmentOpensNothingThoughItsSocketLeftNoGrave", [](Client& client, Bench& bench) {
  client.dial();
  const Segment first = client.next("pay");
  EXPECT_EQ(client.say("pay"), opened);
  bench.vanish(client.flow);
  bench.lose_handshakes();
  EXPECT_EQ(client.send(first), client.timestamps ? reset : bounced);
}},

// ---- 5-tuples that a NAT reuses ----
{"AnOpenSocketChallengesTheNextPhoneWhichResetsItAndConnects", [](Client& client, Bench& bench) {
  client.connect();
  Client next = client.successor();
  EXPECT_EQ(next.send(next.syn()), delivered);
  Segment refusal = next.next("", tcp::rst);
  refusal.seq = next.hear().at(0).ack;
  EXPECT_EQ(next.send(refusal), delivered);
  next.connect();
  EXPECT_EQ(client.say("late"), bounced);
  EXPECT_FALSE(has_reset(client.hear()));
  expect_conversation(next, bench);
}},
{"ACookieEndsATimeWait", [](Client& client, Bench& bench) { expect_reuse_of_time_wait(client, bench, far); }},
{"ACookieEndsATimeWaitWhoseNumbersAreLater", [](Client& client, Bench& bench) { expect_reuse_of_time_wait(client, bench, -far); }},
{"ACookieEndsATimeWaitThatIgnoresResets", [](Client& client, Bench& bench) {
  bench.follow_rfc_1337(true);
  expect_reuse_of_time_wait(client, bench, -far);
}},
{"TheLastPhonesLateSynAndSegmentOnlyDelayTheNextPhone", [](Client& client, Bench& bench) {
  Client copy = client;
  client.dial();
  client.wait_out_answer();
  Client next = client.successor();
  next.dial();
  bench.lose_handshakes();
  copy.dial();
  EXPECT_EQ(client.say("late"), opened);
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
{"NoLateAcksOfTheLastPhoneTakeASilentPhonesSocket", [](Client& client, Bench& bench) {
  client.dial();
  client.wait_out_answer();
  Client next = client.successor();
  next.connect();
  for (int ack = 0; ack < 4; ++ack) {
    EXPECT_NE(client.say(""), opened);
    age_contests(bench, 2s);
  }
  expect_conversation(next, bench);
}},
{"NoRetransmissionsOrKeepalivesOfTheLastPhoneTakeASilentPhonesSocket", [](Client& client, Bench& bench) {
  client.dial();
  client.wait_out_answer();
  Client next = client.successor();
  next.connect();
  EXPECT_EQ(client.say(""), answered);
  for (const Duration wait : {700ms, 1300ms}) {
    bench.pass(wait);
    EXPECT_EQ(client.send(client.next("late")), answered);
    EXPECT_EQ(client.send(client.shifted(-1, 0)), answered);
  }
  expect_conversation(next, bench);
}},
{"APhoneThatAnswersOneChallengeKeepsItsSocket", [](Client& client, Bench& bench) {
  Client copy = client;
  client.dial();
  client.wait_out_answer();
  Client next = client.successor();
  const Packet answer = next.dial();
  bench.lose_handshakes();
  copy.dial();
  EXPECT_EQ(next.say(""), opened);
  for (const Duration wait : {700ms, 1300ms}) {
    EXPECT_EQ(client.say(""), answered);
    const Packet challenge = next.hear().at(0);
    EXPECT_EQ(std::tuple(challenge.flags, challenge.seq, challenge.ack, challenge.timestamp),
              std::tuple(answer.flags, answer.seq, answer.ack, answer.timestamp));
    bench.pass(wait);
  }
  EXPECT_EQ(next.say(""), delivered);
  EXPECT_EQ(client.say(""), answered);
  expect_conversation(next, bench);
  EXPECT_EQ(client.say(""), bounced) << "a socket that has had a byte acknowledged is past dispute";
}},
{"AStraySynGetsNoAnswerOfItsOwnAndDoesNotDelayAHandshake", [](Client& client, Bench& /*bench*/) {
  const Packet answer = client.dial();
  EXPECT_EQ(client.send(client.successor().syn()), answered);
  const Packet question = client.hear().at(0);
  EXPECT_EQ(std::tuple(question.flags, question.seq, question.ack), std::tuple(tcp::ack, answer.seq, answer.ack));
  EXPECT_EQ(client.say(""), opened);
}},
{"TheNextPhoneCallsOffTheLastOnesHandshakeAndConnects", [](Client& client, Bench& bench) {
  client.dial();
  Client next = client.successor();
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

TEST(Contest, NoAcksThatAre10sLateTakeASilentClientsSocket) { EXPECT_FALSE(do_late_acks_take_socket(true)); }

TEST(Contest, NorDoThoseOfAClientWithoutSacks) {
  KNOWN_ISSUE("Handshakes", EXPECT_FALSE(do_late_acks_take_socket(false)));
}

TEST(Contest, ARivalThatNamesNoFillerIsNotAskedAtEachAnswerAndWinsAfter30s) {
  ModelBench bench;
  bench.begin();
  Client gone(bench, 1, false);
  gone.dial();
  gone.wait_out_answer();
  Client next = gone.successor();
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
