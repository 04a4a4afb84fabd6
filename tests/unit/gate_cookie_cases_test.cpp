// Which segments open a connection.
#include "unit/gate_cases.hpp"

namespace hover::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Kind = Notice::Kind;

// Gives the phone the SYN-ACK that it would have had `age` ago, and the cache its entry.
void backdate_answer(Phone& phone, Bench& bench, Duration age) {
  const uint32_t isn = phone.phone_seq;
  const uint8_t offer = Cookie::read(phone.dial().seq, phone.hash(), isn).offer;
  const uint64_t then_ms = bench.clock_ms() - age / 1ms;
  phone.server_seq = cookie_for(bench.view(), phone.hash(), {.isn = isn, .offer = offer}, then_ms) + 1;
  SynRow& row = bench.view().syns(phone.hash());
  const Handshake cached = row.find(Handshake::named(phone.hash(), isn), bench.clock_ms());
  row.forget(cached);
  const Handshake older = Handshake::named(phone.hash(), isn, phone.server_seq - 1).offering(offer);
  ASSERT_TRUE(row.add(older.in(cached.state(), then_ms), bench.clock_ms()));
}

// clang-format off
const std::vector<Case> cases = {
{"AHandshakeOpensOneConnection", [](Phone& phone, Bench& bench) {
  phone.connect();
  EXPECT_EQ(phone.say(""), delivered);
  EXPECT_EQ(bench.socket(phone.flow).phone_isn(), phone.phone_seq - 1);
  EXPECT_EQ(bench.socket(phone.flow).own_isn(), phone.server_seq - 1);
  expect_conversation(phone, bench);
  EXPECT_THAT(notices(bench), ElementsAre(Kind::answered, Kind::opened));
  EXPECT_FALSE(bench.view().syns(phone.hash()).has_flow(phone.hash(), bench.clock_ms()));
}},
{"WhenTheAckIsLostTheFirstSegmentOpensIt", [](Phone& phone, Bench& bench) {
  phone.dial();
  EXPECT_EQ(phone.say("all of it", tcp::ack | tcp::fin), opened);
  EXPECT_EQ(bench.received(phone.flow), "all of it");
}},
{"TheSecondSegmentOpensItAndNoByteIsSkipped", [](Phone& phone, Bench& bench) {
  phone.dial();
  const Segment first = phone.next("1");
  ++phone.phone_seq;
  Segment second = phone.next("2");
  if (second.timestamp) second.timestamp->value += 100;
  EXPECT_EQ(phone.send(second), opened);
  EXPECT_EQ(phone.listen().ack, first.seq);
  EXPECT_EQ(bench.received(phone.flow), "");
  EXPECT_EQ(phone.send(first), delivered);
  EXPECT_EQ(phone.send(second), delivered);
  EXPECT_EQ(bench.received(phone.flow), "12");
}},
{"WithoutTheCacheTheSecondSegmentOpensNothing", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.lose_handshakes();
  const Segment first = phone.next("1");
  ++phone.phone_seq;
  EXPECT_EQ(phone.send(phone.next("2")), bounced);
  EXPECT_EQ(phone.send(first), opened);
  EXPECT_EQ(phone.say("2"), delivered);
  EXPECT_EQ(bench.received(phone.flow), "12");
}},
{"AKeepaliveThatComesFirstOpensItAndIsAnswered", [](Phone& phone, Bench& bench) {
  phone.dial();
  Segment keepalive = phone.shifted(-1, 0);
  if (phone.is_ipv4()) keepalive.payload = {'?'};  // As Windows sends it.
  if (!phone.is_ipv4()) keepalive.timestamp.reset();  // As iOS does.
  EXPECT_EQ(phone.send(keepalive), opened);
  const Packet answer = phone.listen();
  EXPECT_EQ(std::tuple(answer.flags, answer.ack), std::tuple(tcp::ack, phone.phone_seq));
  expect_stamp(phone, answer);
  EXPECT_EQ(bench.received(phone.flow), "");
  expect_conversation(phone, bench);
}},
{"OnlyTheExactAckOpens", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.lose_handshakes();
  for (int bit = 0; bit < 32; ++bit) {
    Segment wrong = phone.next();
    wrong.ack = ((wrong.ack - 1) ^ 1U << bit) + 1;
    EXPECT_EQ(phone.send(wrong), bounced) << bit;
  }
  for (const uint8_t flag : {tcp::syn, tcp::rst}) EXPECT_EQ(phone.send(phone.next("", tcp::ack | flag)), bounced);
  EXPECT_THAT(phone.hear(), IsEmpty());
  EXPECT_EQ(phone.say(""), opened);
}},
{"ASynThatIsRepeatedWithoutEcnGetsTheSameNumberEvenAfterAFlood", [](Phone& phone, Bench& bench) {
  Phone retrying = phone;
  Segment with_ecn = phone.syn();
  with_ecn.flags |= tcp::ece | tcp::cwr;
  const Packet first = phone.dial(with_ecn);
  if (phone.is_ipv4()) bench.lose_handshakes();
  const Packet second = retrying.dial();
  EXPECT_EQ(std::tuple(first.has(tcp::ece), second.has(tcp::ece), second.seq), std::tuple(true, false, first.seq));
  EXPECT_EQ(phone.say(""), opened);
  expect_conversation(phone, bench);
}},
{"ASynThatIsRepeatedGetsTheSameNumberWhateverElseHasChanged", [](Phone& phone, Bench& bench) {
  Phone retrying = phone;
  const Packet first = phone.dial();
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
{"ADrainingBackendLeavesARepeatedSynToAnotherOnlyOnceItsOwnAnswerMustBeLost", [](Phone& phone, Bench& bench) {
  const Segment syn = phone.syn();
  backdate_answer(phone, bench, phone.is_ipv4() ? 1s : 4s);
  bench.tables().answers_until_ms.set(0);
  EXPECT_EQ(phone.send(syn), phone.is_ipv4() ? dropped(Drop::out_of_order) : bounced);
  EXPECT_THAT(phone.hear(), IsEmpty());
  EXPECT_EQ(phone.say(""), opened);
}},
{"NoLaterSegmentOfAHandshakeThatTheCacheHasLostDrawsAReset", [](Phone& phone, Bench& bench) {
  phone.phone_seq = -100;
  phone.dial();
  bench.lose_handshakes();
  for (const int32_t later : {144, 144 + 16'381, 144 + 3 * 16'381}) EXPECT_EQ(phone.send(phone.shifted(later, 0)), bounced);
  EXPECT_EQ(phone.say(""), opened);
}},
{"ADamagedEchoDrawsNoReset", [](Phone& phone, Bench& bench) {
  phone.dial();
  if (!phone.timestamps) return;
  Bytes damaged = build_segment(phone.next(std::string(777, 'x')));
  damaged.at(parsed(damaged).echo_at() + 1) ^= 1;
  EXPECT_EQ(phone.send(damaged), bounced);
  bench.lose_handshakes();
  EXPECT_EQ(phone.send(damaged), dropped(Drop::bad_checksum));
  EXPECT_EQ(phone.say("hello"), opened);
}},
{"ASynThatComesOnlyInCaseItIsKnownBeginsNothing", [](Phone& phone, Bench& bench) {
  const Segment syn = phone.syn();
  const Label in_case{.evidence = Evidence::tracked};
  EXPECT_EQ(phone.send(syn, in_case), bounced);
  EXPECT_FALSE(bench.view().syns(phone.hash()).has_flow(phone.hash(), bench.clock_ms()));
  phone.dial();
  EXPECT_EQ(phone.send(syn, in_case), answered);
  EXPECT_EQ(phone.say(""), opened);
  bench.tables().answers_until_ms.set(0);
  EXPECT_EQ(phone.send(syn, in_case), delivered);
}},
{"APhoneThatAlwaysStartsFromOneNumberIsServedEachTimeAndNoCopyIs", [](Phone& phone, Bench& bench) {
  std::vector<Segment> firsts;
  for (int boot = 0; boot < 40; ++boot) {
    Phone device = phone;
    device.dial();
    if (boot % 2 == 0) bench.lose_handshakes();
    for (const Segment& late : firsts) ASSERT_NE(device.send(late), opened) << boot;
    firsts.push_back(device.next("pay"));
    ASSERT_EQ(device.say("pay"), opened) << boot;
    bench.abort(phone.flow);
  }
}},
{"ADamagedResetCallsOffNothing", [](Phone& phone, Bench& /*bench*/) {
  phone.dial();
  for (const std::string_view text : {"", "hello"}) {
    Bytes damaged = build_segment(phone.next(text));
    damaged.at(parsed(damaged).transport_at + 13) |= tcp::rst;
    EXPECT_EQ(phone.send(damaged), dropped(Drop::bad_checksum));
  }
  EXPECT_EQ(phone.say("hello"), opened);
}},
{"ACookieIsGoodAfterHalfAnHourOfSilence", [](Phone& phone, Bench& bench) {
  backdate_answer(phone, bench, 34min + 50s);
  EXPECT_EQ(phone.say(""), opened);
}},
{"ACookieIsNoGoodAfter35Minutes", [](Phone& phone, Bench& bench) {
  // Any older, and it could be two periods old, which draws a reset.
  static_assert(cookie_lifetime_ms * 1ms <= 35min);
  backdate_answer(phone, bench, cookie_lifetime_ms * 1ms);
  EXPECT_EQ(phone.say(""), bounced);
}},
{"LosingTheCacheRefusesNoPhone", [](Phone& phone, Bench& bench) {
  backdate_answer(phone, bench, 34min + 50s);
  bench.lose_handshakes();
  EXPECT_EQ(phone.say("hello"), opened);
  EXPECT_EQ(bench.received(phone.flow), "hello");
}},
{"EvenWithoutTheCacheACookieEndsIn70Minutes", [](Phone& phone, Bench& bench) {
  backdate_answer(phone, bench, 70min);
  bench.lose_handshakes();
  EXPECT_EQ(phone.say(""), phone.timestamps ? reset : bounced);
}},
{"ACacheThatHasLostNothingRefusesAGuessedCookie", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.view().syns(phone.hash()).clear();
  EXPECT_EQ(phone.say(""), bounced);
}},
{"AHandshakeThatAFloodPushesOutOfTheCacheStillOpens", [](Phone& phone, Bench& bench) {
  const Handshake named = Handshake::named(phone.hash(), phone.phone_seq);
  backdate_answer(phone, bench, 1min);
  SynRow& row = bench.view().syns(phone.hash());
  for (uint64_t fake = 1; fake <= SynRow::ways; ++fake) {
    EXPECT_FALSE(bench.view().is_unsure(phone.hash(), bench.clock_ms()));
    EXPECT_TRUE(add_handshake(bench.view(), phone.hash(), Handshake::named({remix(fake)}, 0).in(Handshake::State::answered, bench.clock_ms()), bench.clock_ms()));
  }
  EXPECT_FALSE(row.find(named, bench.clock_ms()));
  EXPECT_FALSE(bench.view().is_unsure(phone.hash(), bench.clock_ms() + 35min / 1ms - 1min / 1ms));
  EXPECT_FALSE(bench.view().is_unsure({~phone.hash().bits}, bench.clock_ms())) << "another row";
  EXPECT_EQ(phone.say(""), opened);
}},
{"AHandshakeThatLateSynsOfItsOwnFlowPushOutStillOpens", [](Phone& phone, Bench& bench) {
  backdate_answer(phone, bench, 1min);
  for (uint32_t late = 1; late <= SynRow::ways; ++late) {
    phone.successor(late * far).dial();
    phone.wait_out_answer();
  }
  EXPECT_FALSE(find_cookie(bench.view(), phone.hash(), phone.server_seq - 1, bench.clock_ms()));
  EXPECT_EQ(phone.say(""), opened);
}},
{"NoOtherBackendAcceptsTheCookie", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.lose_handshakes();
  bench.tables().id = backend_id(78);
  EXPECT_EQ(phone.say(""), bounced);
}},
{"AVoidCookieOpensNothingAndWithAStampDrawsAReset", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.lose_handshakes();
  bench.tables().sealing.period += 2;
  EXPECT_EQ(phone.say(""), phone.timestamps ? reset : bounced);
  EXPECT_EQ(has_reset(phone.hear()), phone.timestamps);
  EXPECT_EQ(phone.send(phone.shifted(40, 0)), bounced) << "a later segment proves nothing";
}},
{"AnEchoFromBeyondTheHandshakeOpensNothing", [](Phone& phone, Bench& bench) {
  phone.dial();
  phone.echo = Stamp{Bench::id, 0}.write(phone.hash());
  if (phone.timestamps) {
    EXPECT_EQ(phone.say(""), bounced);
  }
  bench.lose_handshakes();
  EXPECT_EQ(phone.say(std::string(777, 'x')), phone.timestamps ? reset : opened);
}},
{"AnotherBackendsPacketOpensNothingThoughItsNumbersPassForACookie", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.lose_handshakes();
  Segment foreign = phone.next("1");
  foreign.timestamp = {1, Stamp{backend_id(index_of(Bench::id) + 1), 0}.write(phone.hash())};
  EXPECT_EQ(phone.send(foreign), bounced);
  if (!phone.timestamps) {
    foreign.timestamp = {1, 1};
    EXPECT_EQ(phone.send(foreign), bounced);
  }
  EXPECT_EQ(phone.say("1"), opened);
}},
{"AnEchoThatAMiddleboxRewroteStillOpens", [](Phone& phone, Bench& bench) {
  phone.dial();
  phone.echo += 12'345;
  EXPECT_EQ(phone.say(""), opened);
  expect_conversation(phone, bench);
}},
{"APhoneWaitsUnresetWhileTheServerRestartsOrHasNoRoom", [](Phone& phone, Bench& bench) {
  phone.dial();
  for (const Listener listener : {Listener::none, Listener::full}) {
    bench.set_listener(listener);
    EXPECT_EQ(phone.send(phone.next("hello")), dropped(Drop::not_opened));
  }
  EXPECT_THAT(phone.hear(), IsEmpty());
  bench.set_listener(Listener::ready);
  EXPECT_EQ(phone.say("hello"), opened);
  EXPECT_EQ(bench.received(phone.flow), "hello");
}},
{"OnlyAnExactResetCallsOffAHandshake", [](Phone& phone, Bench& bench) {
  phone.dial();
  EXPECT_EQ(phone.send(phone.shifted(1549, 0, tcp::rst)), bounced);
  EXPECT_TRUE(bench.view().syns(phone.hash()).has_flow(phone.hash(), bench.clock_ms()));
  EXPECT_EQ(phone.say("", tcp::rst), bounced) << "another backend may have answered the SYN too";
  EXPECT_FALSE(bench.view().syns(phone.hash()).has_flow(phone.hash(), bench.clock_ms()));
  EXPECT_EQ(phone.say(""), bounced);
}},
};
// clang-format on

INSTANTIATE_TEST_SUITE_P(Cookies, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace hover::testing
