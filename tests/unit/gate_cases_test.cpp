// The gate's rules, as one table of cases. Each is played against the pure functions with a model of the host, and
// against the loaded programs with the real kernel, and must end the same way.
#include <arpa/inet.h>

#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Kind = Notice::Kind;

constexpr int32_t far = 100'000'000;
constexpr Fate waits = dropped(Drop::out_of_order);

bool has_reset(const std::vector<Packet>& packets) {
  return std::ranges::any_of(packets, [](const Packet& packet) { return packet.has(tcp::rst); });
}

std::vector<Kind> notices(Bench& bench) {
  std::vector<Kind> kinds;
  for (const Notice& notice : bench.take_notices()) kinds.push_back(notice.kind);
  return kinds;
}

// Gives the phone the SYN-ACK that it would have had `age` ago, and the cache its entry.
void backdate_answer(Phone& phone, Bench& bench, Duration age) {
  const uint32_t isn = phone.phone_seq;
  const uint8_t offer = Cookie::read(phone.dial().seq, phone.hash(), isn).offer;
  const uint64_t then_ms = bench.clock_ms() - age / 1ms;
  phone.server_seq = cookie_for(bench.tables(), phone.hash(), {.isn = isn, .offer = offer}, then_ms) + 1;
  SynRow& row = bench.view().syns(phone.hash());
  const Handshake cached = row.find(Handshake::named(phone.hash(), isn), bench.clock_ms());
  ASSERT_TRUE(row.change(cached, cached.in(cached.state(), then_ms)));
}

void expect_stamp(const Phone& phone, const Packet& packet) {
  ASSERT_EQ(packet.timestamp_at != 0, phone.timestamps);
  if (!phone.timestamps) return;
  EXPECT_TRUE(Stamp::is_one(packet.timestamp, phone.hash()));
  EXPECT_EQ(Stamp::read(packet.timestamp, phone.hash()).backend, Bench::id);
}

void expect_conversation(Phone& phone, Bench& bench) {
  const std::string before = bench.received(phone.flow);
  EXPECT_EQ(phone.say("ping"), delivered);
  EXPECT_EQ(bench.received(phone.flow), before + "ping");
  bench.write(phone.flow, "pong");
  const Packet pong = phone.listen();
  EXPECT_EQ(std::tuple(pong.payload_size(), pong.ack), std::tuple(4, phone.phone_seq));
  EXPECT_EQ(phone.say(""), delivered);
  EXPECT_EQ(bench.socket(phone.flow).send_unacked, phone.server_seq);
}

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

struct Case {
  const char* name;
  void (*play)(Phone& phone, Bench& bench);

  friend std::ostream& operator<<(std::ostream& out, const Case& one) { return out << one.name; }
};

// clang-format off
const std::vector<Case> cases = {
// ---- SYNs ----
{"ASynDrawsOneAnswerAndLeavesNoSocket", [](Phone& phone, Bench& bench) {
  const Segment syn = phone.syn();
  EXPECT_EQ(phone.send(syn), answered);
  const auto heard = phone.hear();
  ASSERT_EQ(heard.size(), 1);
  EXPECT_EQ(std::tuple(heard[0].flags, heard[0].ack), std::tuple(tcp::syn | tcp::ack, syn.seq + 1));
  EXPECT_EQ(heard[0].timestamp_echo, phone.timestamps ? 1 : 0);
  expect_stamp(phone, heard[0]);
  const Offer offer = offer_in(phone.last_heard);
  EXPECT_EQ(std::tuple(offer.mss, offer.scale, offer.sack), std::tuple(phone.is_ipv4() ? 1420 : 1400, 10, true));
  EXPECT_EQ(Cookie::read(heard[0].seq, phone.hash(), syn.seq).backend, Bench::id);
  EXPECT_EQ(bench.socket(phone.flow).state, SocketState::none);
}},
{"ASynFromAnAddressThatNoPhoneCanHaveIsNotAnswered", [](Phone& phone, Bench& bench) {
  const std::vector ipv4 = {"0.0.0.0", "127.0.0.1", "127.255.0.9", "224.0.0.1", "239.255.255.250", "255.255.255.255"};
  for (const char* source : phone.is_ipv4() ? ipv4 : std::vector{"::", "::1", "ff02::1", "ff0e::101"}) {
    Segment syn = phone.syn();
    std::array<uint8_t, 16> bytes{};
    ASSERT_EQ(inet_pton(phone.is_ipv4() ? AF_INET : AF_INET6, source, bytes.data()), 1);
    syn.source = phone.is_ipv4() ? Address::from_ipv4(bytes.data()) : Address::from_ipv6(bytes.data());
    EXPECT_EQ(phone.send(syn), dropped(Drop::bad_ip_header)) << source;
  }
  EXPECT_THAT(bench.take_sent(), IsEmpty());
  EXPECT_THAT(notices(bench), IsEmpty());
}},
{"APhoneThatOffersNothingIsOfferedNothing", [](Phone& phone, Bench& bench) {
  Segment syn = phone.syn();
  syn.options.clear();
  phone.dial(syn);
  const Offer offer = offer_in(phone.last_heard);
  EXPECT_EQ(std::tuple(offer.scale, offer.sack), std::tuple(Offer::no_scale, false));
  EXPECT_EQ(phone.say(""), opened);
  expect_conversation(phone, bench);
}},
{"WhatTheHostHasTurnedOffIsNotAgreedTo", [](Phone& phone, Bench& bench) {
  for (const auto off : {&HostOptions::timestamps, &HostOptions::sack, &HostOptions::window_scaling, &HostOptions::ecn}) {
    HostOptions host;
    host.*off = false;
    bench.set_options(host);
    Phone caller = phone;
    caller.flow.phone_port = ++phone.flow.phone_port;
    Segment syn = caller.syn();
    syn.flags |= tcp::ece | tcp::cwr;
    EXPECT_EQ(caller.dial(syn).has(tcp::ece), host.ecn);
    const Offer offer = offer_in(caller.last_heard);
    EXPECT_EQ(offer.timestamps, host.timestamps && phone.timestamps);
    EXPECT_EQ(offer.sack, host.sack);
    EXPECT_EQ(offer.scale != Offer::no_scale, host.window_scaling);
    caller.timestamps = offer.timestamps;
    EXPECT_EQ(caller.say(""), opened);
    expect_conversation(caller, bench);
  }
}},
{"APhoneIsResetIfTheHostTurnsOffWhatItsAnswerAgreedTo", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.set_options({.timestamps = !phone.timestamps, .window_scaling = phone.timestamps});
  EXPECT_EQ(phone.say("hello"), reset);
  EXPECT_EQ(phone.hear().at(0).seq, phone.server_seq);
}},
{"TheAnswerHasTheSynsTrafficClassOnlyIfTheHostReflectsIt", [](Phone& phone, Bench& bench) {
  const int shift = phone.is_ipv4() ? 0 : 4;
  Bytes syn = build_segment(phone.syn());
  store16(syn.data(), load16(syn.data()) | 0xba << shift);
  if (phone.is_ipv4()) seal_ipv4_header(syn.data(), 20);
  for (const bool reflects : {false, true}) {
    bench.set_options({.reflects_traffic_class = reflects});
    EXPECT_EQ(phone.send(syn), answered);
    phone.listen();
    EXPECT_EQ(load16(phone.last_heard.data()) >> shift & 0xff, reflects ? 0xb8 : 0);
  }
}},
{"TheDataInASynIsLeftToBeSentAgain", [](Phone& phone, Bench& bench) {
  Segment syn = phone.syn();
  syn.payload.resize(1000, 'x');
  EXPECT_EQ(phone.dial(syn).ack, syn.seq + 1);
  EXPECT_EQ(phone.say("x"), opened);
  EXPECT_EQ(bench.received(phone.flow), "x");
}},
{"ABackendThatCannotServeLeavesTheSynToAnother", [](Phone& phone, Bench& bench) {
  for (const Listener listener : {Listener::none, Listener::full, Listener::multipath}) {
    bench.set_listener(listener);
    EXPECT_EQ(bench.socket(phone.flow).listener, listener);
    EXPECT_EQ(phone.send(phone.syn()), bounced);
  }
  EXPECT_THAT(phone.hear(), IsEmpty());
}},
{"ADrainingBackendAnswersNoSynAndKeepsWhatItHas", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.tables().answers_until_ms.set(bench.clock_ms());
  EXPECT_EQ(phone.send(phone.successor().syn()), bounced);
  EXPECT_EQ(phone.say(""), opened);
  expect_conversation(phone, bench);
}},
{"APortThatIsRemovedAnswersNoSynAndKeepsWhatItHas", [](Phone& phone, Bench& bench) {
  phone.connect();
  bench.tables().service.ports[0] = 443;
  expect_conversation(phone, bench);
  ++phone.flow.phone_port;
  EXPECT_EQ(phone.send(phone.syn()), bounced);
}},

// ---- Cookies ----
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
{"TheSecondSegmentOpensNothingSoNoByteIsSkipped", [](Phone& phone, Bench& bench) {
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
{"ThePhoneMayTakeAnyOfItsAnswers", [](Phone& phone, Bench& bench) {
  Phone retrying = phone;
  Segment with_ecn = phone.syn();
  with_ecn.flags |= tcp::ece | tcp::cwr;
  EXPECT_NE(phone.dial(with_ecn).seq, retrying.dial().seq);
  Phone& chosen = phone.is_ipv4() ? phone : retrying;
  EXPECT_EQ(chosen.say(""), opened);
  expect_conversation(chosen, bench);
}},
{"ACookieIsGoodAfterHalfAnHourOfSilence", [](Phone& phone, Bench& bench) {
  backdate_answer(phone, bench, 34min + 50s);
  EXPECT_EQ(phone.say(""), opened);
}},
{"ACookieIsNoGoodAfter35Minutes", [](Phone& phone, Bench& bench) {
  backdate_answer(phone, bench, 35min);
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
  EXPECT_EQ(phone.say(""), bounced);
}},
{"ACacheThatHasLostNothingRefusesAGuessedCookie", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.view().syns(phone.hash()).clear();
  EXPECT_EQ(phone.say(""), bounced);
}},
{"AHandshakeThatAFloodPushesOutOfTheCacheStillOpens", [](Phone& phone, Bench& bench) {
  const Handshake named = Handshake::named(phone.hash(), phone.phone_seq);
  backdate_answer(phone, bench, 1min);
  for (uint32_t fake = 1; fake <= SynRow::ways; ++fake) {
    EXPECT_FALSE(bench.view().is_unsure(bench.clock_ms()));
    EXPECT_EQ(phone.send(phone.successor(fake * far).syn()), answered);
  }
  EXPECT_EQ(bench.view().syns(phone.hash()).find(named, bench.clock_ms()).state(), Handshake::State::none);
  EXPECT_FALSE(bench.view().is_unsure(bench.clock_ms() + 35min / 1ms - 1min / 1ms));
  bench.view().syns(phone.hash()).clear();  // These fakes had its 5-tuple only so as to share its row.
  EXPECT_EQ(phone.say(""), opened);
}},
{"NoOtherBackendAcceptsTheCookie", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.tables().id = backend_id(78);
  EXPECT_EQ(phone.say(""), bounced);
}},
{"NoOtherBootAcceptsTheCookie", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.lose_handshakes();
  bench.tables().life += 32;  // One whose SYN-ACKs have the same stamp.
  EXPECT_EQ(phone.say(""), bounced);
}},
{"AnEchoFromBeyondTheHandshakeOpensNothing", [](Phone& phone, Bench& /*bench*/) {
  phone.dial();
  phone.echo = Stamp{Bench::id, 0}.write(phone.hash());
  EXPECT_EQ(phone.say(""), phone.timestamps ? bounced : opened);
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
  EXPECT_TRUE(may_be_under_way(bench.view(), phone.hash(), bench.clock_ms()));
  EXPECT_EQ(phone.say("", tcp::rst), bounced) << "another backend may have answered the SYN too";
  EXPECT_FALSE(may_be_under_way(bench.view(), phone.hash(), bench.clock_ms()));
  EXPECT_EQ(phone.say(""), bounced);
}},
{"ShowingAFirewallTheHandshakeChangesNothingForThePhone", [](Phone& phone, Bench& bench) {
  bench.set_options({.tracks_connections = true});
  phone.dial();
  EXPECT_EQ(phone.say("hello"), opened);
  for (const Packet& heard : phone.hear()) EXPECT_EQ(heard.flags, tcp::ack);
  EXPECT_EQ(bench.received(phone.flow), "hello");
  expect_conversation(phone, bench);
}},

// ---- Open sockets ----
{"BothNumbersMustFitTheSocket", [](Phone& phone, Bench& bench) {
  phone.connect();
  expect_conversation(phone, bench);
  struct Row { int32_t seq_by, ack_by; uint8_t flags; Fate fate; };
  for (const auto [seq_by, ack_by, flags, fate] : std::vector<Row>{
           {-5, -4, tcp::ack, delivered},  // A keepalive from before the first byte of each side.
           {-6, 0, tcp::ack, bounced},
           {0, -5, tcp::ack, bounced},
           {0, 1, tcp::ack, bounced},
           {65'536, 0, tcp::ack, delivered},
           {far, 0, tcp::ack, bounced},
           {0, far, tcp::rst | tcp::ack, bounced},
           {-2, 0, tcp::rst, bounced},
           {far, 0, tcp::rst, bounced},
           {0, 0, tcp::syn | tcp::ack, bounced}}) {
    EXPECT_EQ(phone.send(phone.shifted(seq_by, ack_by, flags)), fate) << seq_by << ", " << ack_by;
  }
  EXPECT_FALSE(has_reset(phone.hear()));
  expect_conversation(phone, bench);
}},
{"AConnectionCarriesOnRoundTheEndOfTheSequenceSpace", [](Phone& phone, Bench& bench) {
  phone.phone_seq = UINT32_MAX - 2;
  phone.connect();
  for (int turn = 0; turn < 2; ++turn) expect_conversation(phone, bench);
}},
{"AnIcmpErrorMustQuoteWhatTheSocketSent", [](Phone& phone, Bench& bench) {
  EXPECT_EQ(phone.send(phone.too_big(phone.server_seq, 1400)), bounced);
  phone.connect();
  bench.write(phone.flow, "lost");
  EXPECT_EQ(phone.send(phone.too_big(phone.server_seq + 5, 1400)), bounced);
  EXPECT_EQ(phone.send(phone.too_big(phone.server_seq, 1400)), delivered);
}},
{"AResetThatIsNotExactIsChallengedAndEndsNothing", [](Phone& phone, Bench& bench) {
  phone.connect();
  EXPECT_EQ(phone.send(phone.shifted(100, 0, tcp::rst)), delivered);
  EXPECT_EQ(phone.listen().flags, tcp::ack);
  expect_conversation(phone, bench);
}},
{"ALateCopyOfTheSynEndsNothing", [](Phone& phone, Bench& bench) {
  const Segment syn = phone.syn();
  phone.connect();
  EXPECT_EQ(phone.send(syn), delivered);
  EXPECT_EQ(phone.listen().flags, tcp::ack);
  expect_conversation(phone, bench);
}},
{"AnOpenSocketNeedsNothingThatTheGateRemembers", [](Phone& phone, Bench& bench) {
  phone.connect();
  bench.begin();
  bench.tables().answers_until_ms.set(0);
  bench.set_listener(Listener::none);
  expect_conversation(phone, bench);
  expect_stamp(phone, parsed(phone.last_heard));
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
  bench.set_options({.tracks_connections = phone.timestamps});
  expect_reuse_of_time_wait(phone, bench, -far);
}},
{"AnOvertakenHandshakeDoesNotShutOutTheNextPhone", [](Phone& phone, Bench& bench) {
  phone.dial();
  Phone next = phone.successor();
  next.dial();
  EXPECT_EQ(phone.say(""), waits);
  EXPECT_EQ(next.say(""), opened);
  expect_conversation(next, bench);
}},
{"AStraySynOnlyDelaysAHandshake", [](Phone& phone, Bench& bench) {
  const Handshake named = Handshake::named(phone.hash(), phone.phone_seq);
  phone.dial();
  phone.successor().dial();
  EXPECT_EQ(phone.say(""), waits);
  SynRow& row = bench.view().syns(phone.hash());
  const Handshake doubted = row.find(named, bench.clock_ms());
  ASSERT_TRUE(row.change(doubted, doubted.in(doubted.state(), bench.clock_ms() - 500)));
  EXPECT_EQ(phone.say(""), opened);
}},
{"ASocketFromTheLastPhonesLateSegmentYieldsToTheNextPhone", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.lose_handshakes();
  Phone next = phone.successor();
  next.dial();
  EXPECT_EQ(phone.say(""), waits) << "the cache lacks it, and has another of its flow";
  SynRow& row = bench.view().syns(phone.hash());
  const Handshake doubted = row.find(Handshake::named(phone.hash(), phone.phone_seq - 1), bench.clock_ms());
  ASSERT_TRUE(row.change(doubted, doubted.in(doubted.state(), bench.clock_ms() - 500)));
  EXPECT_EQ(phone.say(""), opened);
  EXPECT_EQ(next.say(""), opened);
  expect_conversation(next, bench);
}},
{"ALateCopyOfTheLastPhonesSynGivesItNoRightToTheSocket", [](Phone& phone, Bench& bench) {
  Phone copy = phone;
  phone.dial();
  Phone next = phone.successor();
  next.dial();
  copy.dial();
  EXPECT_EQ(next.say(""), opened);
  EXPECT_EQ(phone.say(""), bounced);
  expect_conversation(next, bench);
}},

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
    EXPECT_EQ(phone.send(syn), bounced);
  }
}},

// ---- Stamps ----
{"EverySegmentCarriesTheStampAndNoneGoesBack", [](Phone& phone, Bench& bench) {
  phone.connect();
  for (const bool closes : {false, true}) {
    const uint32_t before = phone.echo;
    closes ? phone.be_hung_up_on() : expect_conversation(phone, bench);
    expect_stamp(phone, parsed(phone.last_heard));
    EXPECT_FALSE(after(before, phone.echo));
  }
}},
{"ATimeWaitRepeatsItsLastStamp", [](Phone& phone, Bench& /*bench*/) {
  phone.connect();
  phone.be_hung_up_on();
  const uint32_t last = phone.echo;
  EXPECT_EQ(phone.send(phone.shifted(-1, 0, tcp::fin | tcp::ack)), delivered);
  EXPECT_EQ(phone.listen().timestamp, last);
}},
{"ASocketKeepsForLifeTheRuleThatItOpenedUnder", [](Phone& phone, Bench& bench) {
  for (int switches = 0; switches < 4; ++switches) {
    ++phone.flow.phone_port;
    phone.echo = 0;
    bench.tables().stamps = switches / 2 != 0;
    const uint32_t first = phone.dial().timestamp;
    EXPECT_EQ(Stamp::is_one(first, phone.hash()), bench.tables().stamps && phone.timestamps);
    const bool stamped = (bench.tables().stamps = switches % 2 != 0) && phone.timestamps;
    EXPECT_EQ(phone.say(""), opened);
    bench.tables().stamps = !bench.tables().stamps;
    expect_conversation(phone, bench);
    EXPECT_EQ(bench.socket(phone.flow).stamped, stamped);
    EXPECT_EQ(Stamp::is_one(phone.echo, phone.hash()), stamped);
    EXPECT_FALSE(after(first, phone.echo));
  }
}},
{"AGateThatLacksItsIdLetsNoWrongStampOut", [](Phone& phone, Bench& bench) {
  phone.connect();
  bench.tables().has_id = false;
  bench.write(phone.flow, "wait");
  EXPECT_EQ(phone.hear().empty(), phone.timestamps);
  bench.vanish(phone.flow);
}},

// ---- Strangers and bad packets ----
{"AStrangersPacketBouncesUnchangedAndOnlyOnce", [](Phone& phone, Bench& /*bench*/) {
  phone.echo = Stamp{Bench::id, 0}.write(phone.hash());
  for (const uint8_t flags : std::array<uint8_t, 4>{tcp::ack, tcp::rst, tcp::fin | tcp::ack, tcp::syn | tcp::ack}) {
    const Bytes packet = build_segment(phone.next("who?", flags));
    EXPECT_EQ(phone.send(packet, {Bench::id, Leg::to_gate, Evidence::stamp, 0, 9}), bounced);
    EXPECT_EQ(phone.datagram, labelled({Bench::id, Leg::bounce, Evidence::stamp, 0, 9}, packet));
    EXPECT_EQ(phone.send(packet, {.evidence = Evidence::lookup}), dropped(Drop::no_owner));
  }
  EXPECT_THAT(phone.hear(), IsEmpty());
}},
{"OnlyABalancerIsHeard", [](Phone& phone, Bench& /*bench*/) {
  EXPECT_EQ(phone.send(build_segment(phone.syn()), {}, Bench::router), dropped(Drop::untrusted_source));
  EXPECT_EQ(phone.send(phone.syn(), {.leg = Leg::detour}), dropped(Drop::bad_tunnel));
}},
{"EachBadPacketIsDroppedForItsReason", [](Phone& phone, Bench& /*bench*/) {
  const Bytes syn = build_segment(phone.syn());
  const bool ipv4 = phone.is_ipv4();
  const size_t tcp_at = parsed(syn).transport_at;
  struct Row { size_t at; uint8_t value; Drop reason; };
  for (const auto [at, value, reason] : std::vector<Row>{
           {0, 0x55, Drop::bad_ip_header},
           {ipv4 ? 2U : 4U, 1, Drop::truncated},
           {ipv4 ? 9U : 6U, protocol::udp, Drop::not_tcp},
           {6, ipv4 ? uint8_t{0x20} : protocol::fragment, Drop::bad_fragment},
           {tcp_at - 1, 2, Drop::not_service},
           {tcp_at + 12, 0x40, Drop::bad_tcp_header},
           {tcp_at + 12, 0xf0, Drop::truncated},
           {tcp_at + 13, tcp::syn | tcp::fin, Drop::bad_tcp_header},
           {tcp_at + 13, 0, Drop::bad_tcp_header},
           {tcp_at + 14, 0x77, Drop::bad_checksum},
           {syn.size() - 1, 0x77, Drop::bad_checksum}}) {
    Bytes bad = syn;
    bad[at] = value;
    EXPECT_EQ(phone.send(bad), dropped(reason)) << at;
  }
  for (Bytes prefix = syn; prefix.size() > 1;) {
    prefix.pop_back();
    EXPECT_EQ(phone.send(prefix), dropped(Drop::truncated)) << prefix.size();
  }
  EXPECT_THAT(phone.hear(), IsEmpty());
}},
{"ABrokenOptionEndsTheListButNotTheHandshake", [](Phone& phone, Bench& bench) {
  for (const uint8_t length : {0, 1, 200}) {
    ++phone.flow.phone_port;
    Segment syn = phone.syn();
    syn.options = {tcp_option::sack_permitted, 2, 99, length, tcp_option::window_scale, 3, 7};
    phone.dial(syn);
    EXPECT_EQ(std::tuple(offer_in(phone.last_heard).sack, offer_in(phone.last_heard).scale), std::tuple(true, Offer::no_scale));
    EXPECT_EQ(phone.say(""), opened);
    expect_conversation(phone, bench);
  }
}},
{"ATimestampAtAnOddOffsetKeepsItsChecksum", [](Phone& phone, Bench& bench) {
  phone.connect();
  Segment odd = phone.next("odd");
  odd.timestamp.reset();
  odd.options = {tcp_option::nop, tcp_option::timestamp, 10, 0, 0, 0, 1, 0, 0, 0, 0};
  store32(&odd.options[7], phone.echo);
  EXPECT_EQ(phone.send(odd), delivered);
  EXPECT_EQ(bench.received(phone.flow), "odd");
}},
};
// clang-format on

struct GateCase : ::testing::TestWithParam<Case> {};
INSTANTIATE_TEST_SUITE_P(Rules, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

TEST_P(GateCase, InTheModel) {
  ModelBench bench;
  for_each_phone(bench, GetParam().play);
}

TEST_P(GateCase, InTheKernel) {
  KernelBench bench;
  for_each_phone(bench, GetParam().play);
}

}  // namespace
}  // namespace hover::testing
