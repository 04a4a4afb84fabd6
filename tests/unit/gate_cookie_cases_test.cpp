// Which segments open a connection.
#include "unit/gate_cases.hpp"

namespace hover::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Kind = Notice::Kind;

// Gives the client the SYN-ACK that it would have had `age` ago, and the cache its entry.
void backdate_answer(Client& client, Bench& bench, Duration age) {
  const uint32_t isn = client.client_seq;
  const uint8_t offer = Cookie::read(client.dial().seq, client.hash(), isn).offer;
  const uint64_t then_ms = bench.clock_ms() - age / 1ms;
  client.server_seq = cookie_for(bench.view(), client.hash(), {.isn = isn, .offer = offer}, then_ms) + 1;
  SynRow& row = bench.view().syns(client.hash());
  const Handshake cached = row.find(Handshake::named(client.hash(), isn), bench.clock_ms());
  row.forget(cached);
  const Handshake older = Handshake::named(client.hash(), isn, client.server_seq - 1).offering(offer);
  ASSERT_TRUE(row.add(older.in(cached.state(), then_ms), bench.clock_ms()));
}

// clang-format off
const std::vector<Case> cases = {
{"AHandshakeOpensOneConnection", [](Client& client, Bench& bench) {
  client.connect();
  EXPECT_EQ(client.say(""), delivered);
  EXPECT_EQ(bench.socket(client.flow).client_isn(), client.client_seq - 1);
  EXPECT_EQ(bench.socket(client.flow).own_isn(), client.server_seq - 1);
  expect_conversation(client, bench);
  EXPECT_THAT(notices(bench), ElementsAre(Kind::answered, Kind::opened));
  EXPECT_FALSE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
}},
{"WhenTheAckIsLostTheFirstSegmentOpensIt", [](Client& client, Bench& bench) {
  client.dial();
  EXPECT_EQ(client.say("all of it", tcp::ack | tcp::fin), opened);
  EXPECT_EQ(bench.received(client.flow), "all of it");
}},
{"TheSecondSegmentOpensItAndNoByteIsSkipped", [](Client& client, Bench& bench) {
  client.dial();
  const Segment first = client.next("1");
  ++client.client_seq;
  Segment second = client.next("2");
  if (second.timestamp) second.timestamp->value += 100;
  EXPECT_EQ(client.send(second), opened);
  EXPECT_EQ(client.listen().ack, first.seq);
  EXPECT_EQ(bench.received(client.flow), "");
  EXPECT_EQ(client.send(first), delivered);
  EXPECT_EQ(client.send(second), delivered);
  EXPECT_EQ(bench.received(client.flow), "12");
}},
{"WithoutTheCacheTheSecondSegmentOpensNothing", [](Client& client, Bench& bench) {
  client.dial();
  bench.lose_handshakes();
  const Segment first = client.next("1");
  ++client.client_seq;
  EXPECT_EQ(client.send(client.next("2")), bounced);
  EXPECT_EQ(client.send(first), opened);
  EXPECT_EQ(client.say("2"), delivered);
  EXPECT_EQ(bench.received(client.flow), "12");
}},
{"AKeepaliveThatComesFirstOpensItAndIsAnswered", [](Client& client, Bench& bench) {
  client.dial();
  Segment keepalive = client.shifted(-1, 0);
  if (client.is_ipv4()) keepalive.payload = {'?'};  // As Windows sends it.
  if (!client.is_ipv4()) keepalive.timestamp.reset();  // As iOS does.
  EXPECT_EQ(client.send(keepalive), opened);
  const Packet answer = client.listen();
  EXPECT_EQ(std::tuple(answer.flags, answer.ack), std::tuple(tcp::ack, client.client_seq));
  expect_stamp(client, answer);
  EXPECT_EQ(bench.received(client.flow), "");
  expect_conversation(client, bench);
}},
{"OnlyTheExactAckOpens", [](Client& client, Bench& bench) {
  client.dial();
  bench.lose_handshakes();
  for (int bit = 0; bit < 32; ++bit) {
    Segment wrong = client.next();
    wrong.ack = ((wrong.ack - 1) ^ 1U << bit) + 1;
    EXPECT_EQ(client.send(wrong), bounced) << bit;
  }
  for (const uint8_t flag : {tcp::syn, tcp::rst}) EXPECT_EQ(client.send(client.next("", tcp::ack | flag)), bounced);
  EXPECT_THAT(client.hear(), IsEmpty());
  EXPECT_EQ(client.say(""), opened);
}},
{"ASynThatIsRepeatedWithoutEcnGetsTheSameNumberEvenAfterAFlood", [](Client& client, Bench& bench) {
  Client retrying = client;
  Segment with_ecn = client.syn();
  with_ecn.flags |= tcp::ece | tcp::cwr;
  const Packet first = client.dial(with_ecn);
  if (client.is_ipv4()) bench.lose_handshakes();
  const Packet second = retrying.dial();
  EXPECT_EQ(std::tuple(first.has(tcp::ece), second.has(tcp::ece), second.seq), std::tuple(true, false, first.seq));
  EXPECT_EQ(client.say(""), opened);
  expect_conversation(client, bench);
}},
{"ASynThatIsRepeatedGetsTheSameNumberWhateverElseHasChanged", [](Client& client, Bench& bench) {
  Client retrying = client;
  const Packet first = client.dial();
  ++bench.tables().sealing.period;
  bench.set_listener(Listener::full);
  Segment bare = retrying.syn();
  bare.options.clear();
  EXPECT_EQ(retrying.dial(bare).seq, first.seq);
  EXPECT_EQ(offer_in(retrying.last_heard).scale, Offer::no_scale);
  bench.set_listener(Listener::ready);
  EXPECT_EQ(retrying.say(""), opened);
  expect_conversation(retrying, bench);
}},
{"ADrainingBackendLeavesARepeatedSynToAnotherOnlyOnceItsOwnAnswerMustBeLost", [](Client& client, Bench& bench) {
  const Segment syn = client.syn();
  backdate_answer(client, bench, client.is_ipv4() ? 1s : 4s);
  bench.tables().answers_until_ms.set(0);
  EXPECT_EQ(client.send(syn), client.is_ipv4() ? dropped(Drop::out_of_order) : bounced);
  EXPECT_THAT(client.hear(), IsEmpty());
  EXPECT_EQ(client.say(""), opened);
}},
{"NoLaterSegmentOfAHandshakeThatTheCacheHasLostDrawsAReset", [](Client& client, Bench& bench) {
  client.client_seq = -100;
  client.dial();
  bench.lose_handshakes();
  for (const int32_t later : {144, 144 + 16'381, 144 + 3 * 16'381}) EXPECT_EQ(client.send(client.shifted(later, 0)), bounced);
  EXPECT_EQ(client.say(""), opened);
}},
{"ADamagedEchoDrawsNoReset", [](Client& client, Bench& bench) {
  client.dial();
  if (!client.timestamps) return;
  Bytes damaged = build_segment(client.next(std::string(777, 'x')));
  damaged.at(parsed(damaged).echo_at() + 1) ^= 1;
  EXPECT_EQ(client.send(damaged), bounced);
  bench.lose_handshakes();
  EXPECT_EQ(client.send(damaged), dropped(Drop::bad_checksum));
  EXPECT_EQ(client.say("hello"), opened);
}},
{"ASynThatComesOnlyInCaseItIsKnownBeginsNothing", [](Client& client, Bench& bench) {
  const Segment syn = client.syn();
  const Label in_case{.evidence = Evidence::tracked};
  EXPECT_EQ(client.send(syn, in_case), bounced);
  EXPECT_FALSE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
  client.dial();
  EXPECT_EQ(client.send(syn, in_case), answered);
  EXPECT_EQ(client.say(""), opened);
  bench.tables().answers_until_ms.set(0);
  EXPECT_EQ(client.send(syn, in_case), delivered);
}},
{"APhoneThatAlwaysStartsFromOneNumberIsServedEachTimeAndNoCopyIs", [](Client& client, Bench& bench) {
  std::vector<Segment> firsts;
  for (int boot = 0; boot < 40; ++boot) {
    Client device = client;
    device.dial();
    if (boot % 2 == 0) bench.lose_handshakes();
    for (const Segment& late : firsts) ASSERT_NE(device.send(late), opened) << boot;
    firsts.push_back(device.next("pay"));
    ASSERT_EQ(device.say("pay"), opened) << boot;
    bench.abort(client.flow);
  }
}},
{"ADamagedResetCallsOffNothing", [](Client& client, Bench& /*bench*/) {
  client.dial();
  for (const std::string_view text : {"", "hello"}) {
    Bytes damaged = build_segment(client.next(text));
    damaged.at(parsed(damaged).transport_at + 13) |= tcp::rst;
    EXPECT_EQ(client.send(damaged), dropped(Drop::bad_checksum));
  }
  EXPECT_EQ(client.say("hello"), opened);
}},
{"ACookieIsGoodAfterHalfAnHourOfSilence", [](Client& client, Bench& bench) {
  backdate_answer(client, bench, 34min + 50s);
  EXPECT_EQ(client.say(""), opened);
}},
{"ACookieIsNoGoodAfter35Minutes", [](Client& client, Bench& bench) {
  // Any older, and it could be two periods old, which draws a reset.
  static_assert(cookie_lifetime_ms * 1ms <= 35min);
  backdate_answer(client, bench, cookie_lifetime_ms * 1ms);
  EXPECT_EQ(client.say(""), bounced);
}},
{"LosingTheCacheRefusesNoPhone", [](Client& client, Bench& bench) {
  backdate_answer(client, bench, 34min + 50s);
  bench.lose_handshakes();
  EXPECT_EQ(client.say("hello"), opened);
  EXPECT_EQ(bench.received(client.flow), "hello");
}},
{"EvenWithoutTheCacheACookieEndsIn70Minutes", [](Client& client, Bench& bench) {
  backdate_answer(client, bench, 70min);
  bench.lose_handshakes();
  EXPECT_EQ(client.say(""), client.timestamps ? reset : bounced);
}},
{"ACacheThatHasLostNothingRefusesAGuessedCookie", [](Client& client, Bench& bench) {
  client.dial();
  bench.view().syns(client.hash()).clear();
  EXPECT_EQ(client.say(""), bounced);
}},
{"AHandshakeThatAFloodPushesOutOfTheCacheStillOpens", [](Client& client, Bench& bench) {
  const Handshake named = Handshake::named(client.hash(), client.client_seq);
  backdate_answer(client, bench, 1min);
  SynRow& row = bench.view().syns(client.hash());
  for (uint64_t fake = 1; fake <= SynRow::ways; ++fake) {
    EXPECT_FALSE(bench.view().is_unsure(client.hash(), bench.clock_ms()));
    EXPECT_TRUE(add_handshake(bench.view(), client.hash(), Handshake::named({remix(fake)}, 0).in(Handshake::State::answered, bench.clock_ms()), bench.clock_ms()));
  }
  EXPECT_FALSE(row.find(named, bench.clock_ms()));
  EXPECT_FALSE(bench.view().is_unsure(client.hash(), bench.clock_ms() + 35min / 1ms - 1min / 1ms));
  EXPECT_FALSE(bench.view().is_unsure({~client.hash().bits}, bench.clock_ms())) << "another row";
  EXPECT_EQ(client.say(""), opened);
}},
{"AHandshakeThatLateSynsOfItsOwnFlowPushOutStillOpens", [](Client& client, Bench& bench) {
  backdate_answer(client, bench, 1min);
  for (uint32_t late = 1; late <= SynRow::ways; ++late) {
    client.successor(late * far).dial();
    client.wait_out_answer();
  }
  EXPECT_FALSE(find_cookie(bench.view(), client.hash(), client.server_seq - 1, bench.clock_ms()));
  EXPECT_EQ(client.say(""), opened);
}},
{"NoOtherBackendAcceptsTheCookie", [](Client& client, Bench& bench) {
  client.dial();
  bench.lose_handshakes();
  bench.tables().id = backend_id(78);
  EXPECT_EQ(client.say(""), bounced);
}},
{"AVoidCookieOpensNothingAndWithAStampDrawsAReset", [](Client& client, Bench& bench) {
  client.dial();
  bench.lose_handshakes();
  bench.tables().sealing.period += 2;
  EXPECT_EQ(client.say(""), client.timestamps ? reset : bounced);
  EXPECT_EQ(has_reset(client.hear()), client.timestamps);
  EXPECT_EQ(client.send(client.shifted(40, 0)), bounced) << "a later segment proves nothing";
}},
{"AnEchoFromBeyondTheHandshakeOpensNothing", [](Client& client, Bench& bench) {
  client.dial();
  client.echo = Stamp{Bench::id, 1}.write(client.hash());
  if (client.timestamps) {
    EXPECT_EQ(client.say(""), bounced);
  }
  bench.lose_handshakes();
  EXPECT_EQ(client.say(std::string(777, 'x')), client.timestamps ? reset : opened);
}},
{"AnotherBackendsPacketOpensNothingThoughItsNumbersPassForACookie", [](Client& client, Bench& bench) {
  client.dial();
  bench.lose_handshakes();
  Segment foreign = client.next("1");
  foreign.timestamp = {1, Stamp{backend_id(index_of(Bench::id) + 1), 0}.write(client.hash())};
  EXPECT_EQ(client.send(foreign), bounced);
  if (!client.timestamps) {
    foreign.timestamp = {1, 1};
    EXPECT_EQ(client.send(foreign), bounced);
  }
  EXPECT_EQ(client.say("1"), opened);
}},
{"AnEchoThatAMiddleboxRewroteStillOpens", [](Client& client, Bench& bench) {
  client.dial();
  client.echo += 12'345;
  EXPECT_EQ(client.say(""), opened);
  expect_conversation(client, bench);
}},
{"APhoneWaitsUnresetWhileTheServerRestartsOrHasNoRoom", [](Client& client, Bench& bench) {
  client.dial();
  for (const Listener listener : {Listener::none, Listener::full}) {
    bench.set_listener(listener);
    EXPECT_EQ(client.send(client.next("hello")), dropped(Drop::not_opened));
  }
  EXPECT_THAT(client.hear(), IsEmpty());
  bench.set_listener(Listener::ready);
  EXPECT_EQ(client.say("hello"), opened);
  EXPECT_EQ(bench.received(client.flow), "hello");
}},
{"OnlyAnExactResetCallsOffAHandshake", [](Client& client, Bench& bench) {
  client.dial();
  EXPECT_EQ(client.send(client.shifted(1549, 0, tcp::rst)), bounced);
  EXPECT_TRUE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
  EXPECT_EQ(client.say("", tcp::rst), bounced) << "another backend may have answered the SYN too";
  EXPECT_FALSE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
  EXPECT_EQ(client.say(""), bounced);
}},
};
// clang-format on

INSTANTIATE_TEST_SUITE_P(Cookies, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace hover::testing
