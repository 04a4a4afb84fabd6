// After a flood a gate opens a socket for the cookies that it has given out, and for no others.
#include "gate/handshake/seals.hpp"
#include "unit/gate_cases.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

// As the programs do for that many fake SYNs.
void flood(Bench& bench, uint64_t fakes) {
  const GateView gate = bench.view();
  const uint64_t now_ms = bench.clock_ms() + 1;
  for (uint64_t fake = 0; fake < fakes; ++fake) {
    const FlowHash hash{remix(~fake)};
    const Handshake answered =
        Handshake::named(hash, fake, fake).in(Handshake::State::answered, now_ms + fake / 10'000);
    std::ignore = add_handshake(gate, hash, answered, now_ms + fake / 10'000);
  }
}

// Fakes fill the client's own row of the cache.
void push_out(const Client& client) {
  Bench& bench = client.bench;
  for (uint32_t fake = 1; fake <= SynRow::ways; ++fake) {
    bench.pass(2ms);
    const Handshake other = Handshake::named({remix(bench.clock_ms())}, fake, fake);
    ASSERT_TRUE(add_handshake(bench.view(), client.hash(), other.in(Handshake::State::answered, bench.clock_ms()),
                              bench.clock_ms()));
  }
  ASSERT_FALSE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
}

// Gives the client the numbers of a handshake that has never been, as chance or a blind guess can.
void guess_cookie(Client& client) {
  const Syn syn{.isn = client.client_seq - 1,
                .offer = static_cast<uint8_t>(client.timestamps ? Offer::timestamps_bit : 0)};
  client.server_seq = cookie_for(client.bench.view(), client.hash(), syn, client.bench.clock_ms()) + 1;
  client.echo = syn_ack_timestamp(client.bench.tables(), client.hash());
}

// clang-format off
const std::vector<Case> cases = {
{"ACookieThatWasNeverGivenOutOpensNothing", [](Client& client, Bench& bench) {
  push_out(client);
  guess_cookie(client);
  EXPECT_EQ(Client(client).say("forged"), bounced);
  bench.lose_handshakes();
  EXPECT_EQ(client.say("forged"), opened) << "the guess was good";
}},
{"AHandshakeThatWasPushedOutOpensOnceWhateverTheSeals", [](Client& client, Bench& bench) {
  client.dial();
  push_out(client);
  bench.tables().sealing.period += 10;
  Client copy = client;
  ASSERT_EQ(client.say("hello"), opened);
  expect_conversation(client, bench);
  bench.abort(client.flow);
  const GateView gate = bench.view();
  const uint64_t key = SpentRow::key(copy.hash(), copy.server_seq - 1);
  gate.spent(key).erase(key, bench.clock_ms());  // As a million later connections would.
  EXPECT_NE(copy.say("hello"), opened);
}},
{"AResetCallsOffAHandshakeThatWasPushedOut", [](Client& client, Bench& /*bench*/) {
  client.dial();
  push_out(client);
  EXPECT_EQ(client.send(client.next("", tcp::rst)), bounced);
  EXPECT_EQ(client.say("hello"), bounced);
}},
{"ADeviceThatRepeatsItsNumbersGetsNoSocketThatSkipsBytes", [](Client& client, Bench& bench) {
  Client again = client;
  client.connect();
  bench.abort(client.flow);
  std::ignore = client.hear();
  again.dial();
  push_out(again);
  EXPECT_NE(again.send(again.shifted(Cookie::prime, 0)), opened);
  bench.lose_handshakes();
  EXPECT_NE(again.send(again.shifted(Cookie::prime, 0)), opened);
  ASSERT_EQ(again.say("first"), opened);
  EXPECT_EQ(bench.received(again.flow), "first");
}},
};
// clang-format on

INSTANTIATE_TEST_SUITE_P(Overflows, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

struct FloodedGate : ::testing::Test {
  FloodedGate() { bench.begin(); }

  [[nodiscard]] uint64_t overflow_size() const {
    return uint64_t{Overflow::rows_for(bench.view().layout.rows)} * OverflowRow::ways;
  }
  void overrun() {
    flood(bench, 4 * overflow_size());
    bench.pass(1s);
  }
  // A process starts with new tables.
  Seals boot(ByteView file = {}) {
    const uint64_t life = std::exchange(bench.tables().life, 0);
    return {bench.view(), life, file, bench.clock_ms()};
  }

  ModelBench bench;
  Client client{bench, 1, false};
};

TEST_F(FloodedGate, AHandshakeStillOpensAfterAFloodThatOverrunsTheOverflow) {
  boot();
  bench.pass(71min);
  client.dial();
  overrun();
  EXPECT_EQ(client.say("hello"), opened);
}

TEST_F(FloodedGate, SoDoesOneWithNewTablesIfItsClientAnswersBeforeItSpeaks) {
  boot();
  client.dial();
  overrun();
  EXPECT_EQ(client.say(""), opened);
  EXPECT_EQ(client.say("hello"), delivered);
}

TEST_F(FloodedGate, SoDoesOneWithNewTablesWhoseClientSpeaksFirst) {
  boot();
  client.dial();
  overrun();
  KNOWN_ISSUE("Handshakes", EXPECT_EQ(client.say("hello"), opened));
}

TEST_F(FloodedGate, ACookieThatWasNeverGivenOutOpensNothingEvenThen) {
  overrun();
  guess_cookie(client);
  KNOWN_ISSUE("Chance", EXPECT_EQ(client.say("forged"), bounced));
}

// The guess stands for the one old cookie in 512 that has a good seal.
TEST_F(FloodedGate, WithNewTablesItTakesBytesOnlyForCookiesThatItRemembersWhateverItHasBeenTold) {
  const Bytes old_file = boot().take_to_store(bench.clock_ms()).value();
  uint32_t port = 1;
  for (const auto& [file, told] : {std::pair{Bytes{}, Sealing{}}, {Bytes{}, Sealing{7, 7}}, {old_file, Sealing{}}}) {
    bench.pass(71min);
    boot(file).hear_of(told, bench.clock_ms());
    overrun();
    Client old(bench, ++port, false);
    guess_cookie(old);
    EXPECT_EQ(old.say("read by the last boot"), bounced);
    Client fresh(bench, ++port, false);
    fresh.dial();
    push_out(fresh);
    EXPECT_EQ(fresh.say("hello"), opened);
  }
}

TEST_F(FloodedGate, AHandshakeOutlastsTheLossOfTheProcessAndItsFileAndManyTurns) {
  boot();
  client.dial();
  push_out(client);
  const Seals next(bench.view(), bench.tables().life, ByteView{}, bench.clock_ms());
  bench.tables().sealing.period += 100;
  bench.pass(34min);
  EXPECT_EQ(client.say("hello"), opened);
}

TEST(Overflow, AGateOfTheDefaultSizeForgetsUnderOneInAThousandOfTwoMillionFakes) {
  GateMemory memory(GateLayout::for_connections(1'000'000));
  const GateView gate = memory.view();
  constexpr uint32_t fakes = 2'000'000;
  for (uint32_t fake = 0; fake < fakes; ++fake) {
    const FlowHash hash{remix(~uint64_t{fake})};
    ASSERT_TRUE(add_handshake(gate, hash, Handshake::named(hash, 0, fake).in(Handshake::State::answered, 1), 1));
  }
  uint32_t doubted = 0;
  for (uint32_t stranger = 0; stranger < fakes; ++stranger)
    doubted += recall(gate, {remix(stranger)}, 1, stranger, 2) != Recall::none ? 1 : 0;
  EXPECT_LT(doubted, fakes / 1'000);
}

}  // namespace
}  // namespace hover::testing
