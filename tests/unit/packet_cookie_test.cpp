// A handshake needs no memory: the cookie, the options that it holds, and the bounded records beside it.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <thread>

#include "unit/gate_bench.hpp"

namespace hover::testing {
namespace {

uint32_t below(uint32_t limit) { return *rc::gen::resize(100, rc::gen::inRange(0U, limit)); }

// A balancer reads the backend, and a gate's next release opens what this one answered. These come from a separate
// program.
TEST(Cookie, IsLaidOutAsReleased) {
  struct Row {
    uint64_t hash;
    uint32_t backend, seal;
    uint8_t offer;
    uint32_t client_isn, cookie;
  };
  for (const auto [hash, backend, seal, offer, client_isn, cookie] : std::vector<Row>{
           {0x5108e469bf4b2b51, 0, 0, 0x00, 0, 0x908000bf},
           {0x5108e469bf4b2b51, 5000, 777, 0xb9, 123456789, 0xb2970906},
           {0x63cfdfb1633fbeb9, 16383, 1023, 0xff, 4294967295, 0x8c9fff9c},
       }) {
    EXPECT_EQ((Cookie{backend_id(backend), seal, offer}.write({hash}, client_isn)), cookie);
    const Cookie read = Cookie::read(cookie, {hash}, client_isn);
    EXPECT_EQ(std::tuple(index_of(read.backend), read.seal, read.offer), std::tuple(backend, seal, offer));
  }
}

// A gate that takes cookies that its cache does not know.
struct Cookies : ::testing::Test {
  Cookies() {
    bench.begin();
    bench.view().be_unsure_until(UINT64_MAX / 2);
  }

  [[nodiscard]] bool finishes(FlowHash hash, uint32_t seq, uint32_t ack, bool keepalive, uint64_t now_ms) const {
    return find_finish(bench.view(), hash, {Proof::seq_and_ack, seq, ack}, keepalive, now_ms).valid;
  }

  // Of `trials` random segments.
  uint32_t count_opened(uint64_t trials, bool keepalive) {
    uint32_t count = 0;
    const uint64_t now_ms = bench.clock_ms();
    for (uint64_t trial = 0; trial < trials; ++trial) {
      const uint64_t numbers = remix(2 * trial + 1);
      count += finishes({remix(2 * trial)}, numbers, numbers >> 32, keepalive, now_ms) ? 1 : 0;
    }
    return count;
  }

  ModelBench bench;
};

// A gate that is upgraded in place must open what its predecessor answered. These values were recorded from the
// product.
TEST_F(Cookies, TheSealIsMadeAsReleased) {
  const FlowHash hash{0x5108e469bf4b2b51};
  EXPECT_EQ(cookie_for(bench.view(), hash, {.isn = 123'456'789, .offer = 0xb9}, 1'000'000'000), 3'967'333'894);
}

// A socket of the one would take the other's segments for its own, from a client that starts from the same number.
TEST_F(Cookies, NeighbouringBackendsAnswerOneSynFarApart) {
  uint32_t near = 0;
  for (uint64_t trial = 0; trial < 100'000; ++trial) {
    const auto answer = [&](uint32_t id) {
      bench.tables().id = backend_id(id);
      bench.tables().sealing.life = remix(id);
      return cookie_for(bench.view(), {remix(trial)}, {}, bench.clock_ms());
    };
    near += answer(16) - answer(17) + (1 << 19) < 1 << 20 ? 1 : 0;
  }
  RecordProperty("near", std::to_string(near));
  EXPECT_LE(near, 200);
}

TEST_F(Cookies, OneSynGetsAFreshCookie512TimesAndEachIsGoodWithoutTheCacheOnce) {
  const FlowHash hash{remix(1)};
  uint64_t now_ms = bench.clock_ms();
  for (int round = 0; round < 2; ++round, now_ms += 3 * cookie_lifetime_ms) {
    for (int boot = 0; boot < 512; ++boot) {
      const uint32_t cookie = cookie_for(bench.view(), hash, {}, now_ms);
      ASSERT_TRUE(finishes(hash, 1, cookie + 1, false, now_ms + cookie_lifetime_ms)) << boot;
      bench.view().spend(hash, cookie, now_ms);
      ASSERT_FALSE(finishes(hash, 1, cookie + 1, false, now_ms + cookie_lifetime_ms)) << boot;
    }
    EXPECT_TRUE(bench.view().is_spent(hash, cookie_for(bench.view(), hash, {}, now_ms), now_ms));
  }
}

RC_GTEST_FIXTURE_PROP(Cookies, OneIsGoodFor35MinutesWheneverItIsMade, (uint64_t flow, uint32_t isn, uint8_t offer)) {
  const FlowHash hash{remix(flow)};
  const uint64_t period = below(3) * uint64_t{65'535} / 2;  // The last is where its number wraps.
  const uint64_t made_ms =
      period * cookie_lifetime_ms + *rc::gen::element(0U, below(cookie_lifetime_ms), cookie_lifetime_ms - 1);
  const uint32_t cookie = cookie_for(bench.view(), hash, {.isn = isn, .offer = offer}, made_ms);
  for (const uint32_t age_ms : {0U, below(cookie_lifetime_ms), cookie_lifetime_ms}) {
    const Finish finish =
        find_finish(bench.view(), hash, {Proof::seq_and_ack, isn + 1, cookie + 1}, false, made_ms + age_ms);
    RC_ASSERT(finish.valid && finish.offer == (offer & ~Offer::ecn_bit) && finish.client_isn == isn);
  }
}

RC_GTEST_FIXTURE_PROP(Cookies, NoOtherBackendAcceptsOneAndABalancerKnowsWhomToAsk, (uint64_t flow, uint32_t isn)) {
  const FlowHash hash{remix(flow)};
  const BackendId owner = bench.tables().id = backend_id(below(max_backends));
  const uint32_t cookie = cookie_for(bench.view(), hash, {.isn = isn}, bench.clock_ms());
  std::vector<BackendId> takers;
  for (uint32_t id = 0; id < max_backends; ++id) {
    bench.tables().id = backend_id(id);
    if (finishes(hash, isn + 1, cookie + 1, false, bench.clock_ms())) takers.push_back(backend_id(id));
  }
  RC_ASSERT(takers == std::vector{owner});

  for (const uint32_t seq : {isn + 1, isn}) {
    bool asked = false;
    for_each_cookie_owner(hash, {.seq = seq, .ack = cookie + 1, .flags = tcp::ack},
                          [&](BackendId id) { asked = asked || id == owner; });
    RC_ASSERT(asked);
  }
}

// A socket that was made from one would skip the bytes before it.
RC_GTEST_PROP(Cookie, NoLaterSegmentOfAFirstFlightNamesItsBackend, (uint64_t flow, uint8_t offer)) {
  const FlowHash hash{remix(flow)};
  const uint32_t isn = below(UINT32_MAX - first_window);
  const uint32_t cookie = Cookie{Bench::id, below(Cookie::seals), offer}.write(hash, isn);
  for (uint32_t later = 1; later < 16'381; ++later)
    RC_ASSERT(Cookie::read(cookie, hash, isn + later).backend != Bench::id);
}

TEST_F(Cookies, NoLaterSegmentThatNamesItsBackendPassesTheSeal) {
  for (uint64_t trial = 0; trial < 20'000; ++trial) {
    const FlowHash hash{remix(trial)};
    const uint32_t isn = trial % 2 == 0 ? remix(~trial) : -100;
    const uint32_t cookie = cookie_for(bench.view(), hash, {.isn = isn}, bench.clock_ms());
    for (uint32_t later = trial % 2 == 0 ? Cookie::prime : 144; later <= first_window; later += Cookie::prime)
      ASSERT_FALSE(finishes(hash, isn + 1 + later, cookie + 1, false, bench.clock_ms())) << trial;
  }
}

RC_GTEST_FIXTURE_PROP(Cookies, EverySegmentOfAFirstFlightIsKnownToBeUnderWayWithoutTheCache, (uint64_t flow)) {
  const FlowHash hash{remix(flow)};
  const uint32_t isn = *rc::gen::element(below(UINT32_MAX), -below(first_window), below(20'000));
  const uint32_t cookie = cookie_for(bench.view(), hash, {.isn = isn}, bench.clock_ms());
  for (uint32_t later = 0; later <= first_window; later += 1 + below(3'000))
    RC_ASSERT(may_be_under_way(bench.view(), hash, {Proof::seq_and_ack, isn + later, cookie + 1}, 0, bench.clock_ms()));
}

// Its client is then not told that its connection has gone. Each of four first numbers may have one of two seals.
TEST_F(Cookies, OneStrangerIn260PassesForAHandshakeThatTheCacheHasLost) {
  double passed = 0;
  for (uint64_t trial = 0; trial < 260'000; ++trial) {
    const uint64_t bits = remix(2 * trial + 1);
    const Numbers numbers{Proof::seq_and_ack, static_cast<uint32_t>(bits), static_cast<uint32_t>(bits >> 32)};
    passed += may_be_under_way(bench.view(), {remix(2 * trial)}, numbers, 0, bench.clock_ms()) ? 1 : 0;
  }
  EXPECT_NEAR(passed, 1000, 4 * 32);
}

// Two periods are tried, each with a seal of ten bits. The tolerances here are four standard deviations.
TEST_F(Cookies, OneIn512OfABootWhoseDiskIsLostPassesWhileTheCacheIsUnsure) {
  double passed = 0;
  for (uint64_t trial = 0; trial < 1 << 19; ++trial) {
    bench.tables().sealing.life = remix(2 * trial);
    const uint32_t cookie = cookie_for(bench.view(), {remix(trial)}, {}, bench.clock_ms());
    bench.tables().sealing.life = remix(2 * trial + 1);
    passed += finishes({remix(trial)}, 1, cookie + 1, false, bench.clock_ms()) ? 1 : 0;
  }
  RecordProperty("passed", std::to_string(passed));
  EXPECT_NEAR(passed, 1024, 4 * 32);
}

TEST_F(Cookies, OneRandomAckInEightMillionOpensASocketWhileTheCacheIsUnsureAndOtherwiseNone) {
  EXPECT_THAT(count_opened(1 << 26, true), ::testing::AllOf(::testing::Ge(1), ::testing::Le(8 + 11)));
  bench.tables().unsure_until_ms.set(0);
  EXPECT_EQ(count_opened(1 << 25, true), 0);
}

// It takes a few minutes, and prints the chances to within 3%.
TEST_F(Cookies, DISABLED_MeasureRandomAcks) {
  constexpr uint64_t trials = 1ULL << 32;
  fmt::print("of {}: bare {}, with data {}\n", trials, count_opened(trials, true), count_opened(trials, false));
  bench.tables().unsure_until_ms.set(0);
  for (uint64_t fake = 0; fake < 1'000'000; ++fake) {
    const FlowHash hash{remix(~fake)};
    std::ignore = bench.view().syns(hash).add(
        Handshake::named(hash, 0).in(Handshake::State::answered, bench.clock_ms()), bench.clock_ms());
  }
  fmt::print("with a full cache that is sure: {}\n", count_opened(trials, true));
}

RC_GTEST_PROP(Offer, NeverComesBackAsMoreThanWasOfferedOrThanTheKernelRefuses,
              (bool ipv4, bool sack, bool timestamps, bool ecn)) {
  const uint16_t least = ipv4 ? 536 : 1220;
  const Offer asked{static_cast<uint16_t>(below(*rc::gen::element(1600U, 65'536U))),
                    static_cast<uint8_t>(*rc::gen::element(uint32_t{Offer::no_scale}, below(15), below(15))), sack,
                    timestamps, ecn};
  const Offer kept = Offer::unpack(asked.pack(ipv4), ipv4);
  RC_ASSERT(kept.mss >= least && kept.mss <= std::max(asked.mss, least));
  RC_ASSERT(kept.scale ==
            (asked.scale == Offer::no_scale || !sack ? Offer::no_scale : std::min<uint8_t>(asked.scale, 13)));
  RC_ASSERT(kept.sack == sack && kept.timestamps == timestamps && kept.ecn == ecn);
}

TEST(Offer, CommonSegmentSizesLoseLittle) {
  for (const auto& [ipv4, asked, kept] : std::vector<std::tuple<bool, uint16_t, int>>{{true, 8960, 1420},
                                                                                      {true, 1460, 1420},
                                                                                      {true, 1420, 1420},
                                                                                      {true, 1419, 1360},
                                                                                      {true, 1360, 1360},
                                                                                      {true, 1240, 1240},
                                                                                      {true, 1239, 536},
                                                                                      {true, 0, 536},
                                                                                      {false, 1440, 1400},
                                                                                      {false, 1340, 1340},
                                                                                      {false, 1220, 1220},
                                                                                      {false, 0, 1220}}) {
    EXPECT_EQ(Offer::unpack(Offer{.mss = asked}.pack(ipv4), ipv4).mss, kept) << asked;
  }
}

RC_GTEST_PROP(BarePacket, IsWholeAndSaysWhatItWasGiven,
              (const std::array<uint32_t, 4>& words, uint8_t offer, bool ipv4, bool to_client)) {
  const Flow flow = Call(2 * below(30'000) + (ipv4 ? 0 : 1)).flow;
  const auto [seq, ack, timestamp, echo] = words;
  const Offer options = Offer::unpack(offer, ipv4);
  const BarePacket bare(
      test_service.address_for(flow), flow,
      {seq, ack, timestamp, echo, options, 7, tcp::syn | tcp::ack, static_cast<uint8_t>(below(256)), to_client});
  const ByteView bytes(bare.data(), bare.size());
  const Packet packet = parsed(bytes);
  RC_ASSERT(checksum_error(bytes) == 0 && (!ipv4 || checksum(add_words(0, bytes.data(), 20)) == 0));
  RC_ASSERT((to_client ? packet.outbound_flow() : packet.inbound_flow()) == flow);
  RC_ASSERT(packet.seq == seq && packet.ack == ack && packet.length == bytes.size() && packet.payload_size() == 0U);
  RC_ASSERT(!options.timestamps || (packet.timestamp == timestamp && packet.timestamp_echo == echo));
  const Offer read = offer_in(bytes);
  RC_ASSERT(read.mss == options.mss && read.scale == options.scale && read.sack == options.sack &&
            read.timestamps == options.timestamps);
}

// Each number has a flow of its own. All start from one sequence number, as small devices do.
FlowHash flow_of(uint64_t number) { return {(number + 1) << 40}; }

Handshake answered_at(uint64_t number, uint64_t time_ms) {
  return Handshake::named(flow_of(number), 6510, number).in(Handshake::State::answered, time_ms);
}

bool holds(const SynRow& row, uint64_t number, uint64_t now_ms) {
  const Handshake held = row.find(answered_at(number, 0), now_ms);
  return held && held.cookie == number;
}

TEST(SynRow, AFullRowLosesItsOldestAndSaysForHowLong) {
  constexpr uint64_t start_ms = (1 << 23) - 4;  // The entries' times wrap.
  SynRow row{};
  const auto has_lost = [&](uint64_t now_ms) { return row.may_have_lost(flow_of(0), now_ms); };
  for (uint32_t i = 0; i < SynRow::ways; ++i) EXPECT_TRUE(row.add(answered_at(i, start_ms + i), start_ms + i));
  EXPECT_FALSE(has_lost(start_ms));
  EXPECT_TRUE(row.add(answered_at(SynRow::ways, start_ms + 100), start_ms + 100));
  EXPECT_TRUE(has_lost(start_ms + cookie_lifetime_ms - 1));
  for (uint32_t i = 0; i <= SynRow::ways; ++i) EXPECT_EQ(holds(row, i, start_ms + 100), i != 0);

  row.forget(answered_at(5, 0));
  EXPECT_TRUE(row.add(answered_at(20, start_ms + 100), start_ms + 100));
  EXPECT_TRUE(row.add(answered_at(21, start_ms + 1), start_ms + 1 + cookie_lifetime_ms)) << "one has expired";
  EXPECT_FALSE(has_lost(start_ms + cookie_lifetime_ms));
}

TEST(SynRow, AFlowPushesOutOnlyItsOwnAndLeavesOnlyItselfInDoubt) {
  SynRow row{};
  const auto dial = [&](uint64_t flow, uint32_t isn) {
    EXPECT_TRUE(row.add(Handshake::named(flow_of(flow), isn).in(Handshake::State::answered, isn), isn));
  };
  ASSERT_TRUE(row.add(answered_at(0, 0), 0));
  for (uint32_t isn = 1; isn <= 100; ++isn) dial(1, isn);
  EXPECT_TRUE(holds(row, 0, 100));
  EXPECT_EQ(row.sweep(100), 1 + SynRow::ways_per_flow);
  EXPECT_TRUE(row.may_have_lost(flow_of(1), 100));
  EXPECT_FALSE(row.may_have_lost(flow_of(0), 100));

  for (uint32_t isn = 101; isn <= 101 + SynRow::ways_per_flow; ++isn) dial(2, isn);
  for (const uint64_t flow : {1, 2}) EXPECT_TRUE(row.may_have_lost(flow_of(flow), 200));
}

// The one that finished first used to take the other's entry with it, and that client was then refused.
TEST(SynRow, HandshakesWhoseFlowsOrNumbersDifferByOneBitHaveEntriesOfTheirOwn) {
  const Handshake first = Handshake::named({remix(1)}, 6510).in(Handshake::State::answered, 1);
  for (int bit = 0; bit < 32 + 31; ++bit) {
    const Handshake second = bit < 32 ? Handshake::named({remix(1)}, 6510 ^ 1U << bit)
                                      : Handshake::named({remix(1) ^ uint64_t{2} << bit}, 6510);
    SynRow row{};
    ASSERT_TRUE(row.add(first, 1) && row.add(second.in(first.state(), 1), 1)) << bit;
    row.forget(first);
    EXPECT_TRUE(row.find(second, 1)) << bit;
  }
}

TEST(SynRow, AnEntryFromACoreWhoseClockIsAheadCountsAndASweptOneNeverComesBack) {
  SynRow row{};
  ASSERT_TRUE(row.add(answered_at(1, 1005), 1005));
  EXPECT_EQ(row.sweep(1000), 1);
  EXPECT_EQ(row.sweep(1005 + cookie_lifetime_ms - 1), 1);
  EXPECT_EQ(row.sweep(1005 + cookie_lifetime_ms), 0);
  EXPECT_FALSE(holds(row, 1, 1005 + (1 << 23)));
}

TEST(SynRow, CoresThatShareARowWithRoomLoseNothingAndReportNoLoss) {
  SynRow row{};
  std::vector<std::jthread> cores;
  cores.reserve(4);
  for (uint64_t core = 0; core < 4; ++core) {
    cores.emplace_back([&, core] {
      for (uint64_t number = core; number < 400'000; number += 4) {
        if (!row.add(answered_at(number, 1), 1)) continue;
        row.sweep(1);
        ASSERT_TRUE(holds(row, number, 1)) << number;
        row.forget(answered_at(number, 1));
      }
    });
  }
  cores.clear();
  EXPECT_FALSE(row.may_have_lost({}, 1));
  EXPECT_EQ(row.sweep(1), 0);
}

TEST(ClosedRecordRow, AConnectionHasOneClosedRecordAndTheOldestGoesFirst) {
  const FlowHash hash{remix(1)};
  constexpr uint32_t start_ms = -10'000;  // The times wrap.
  ClosedRecordRow row;
  const auto bury = [&](uint32_t cookie, uint32_t seconds) {
    row.add({.flow_tag = ClosedRecord::tag_for(hash), .cookie = cookie, .made_at_ms = start_ms + 1000 * seconds});
  };
  for (uint32_t cookie = 0; cookie < ClosedRecordRow::ways; ++cookie) bury(cookie, 4 * cookie);
  for (int again = 0; again < 10; ++again) bury(0, 20);
  bury(4, 21);
  for (uint32_t cookie = 0; cookie <= 4; ++cookie) {
    const auto is_its = [&](const ClosedRecord& closed_record) { return closed_record.cookie == cookie; };
    EXPECT_EQ(row.find(hash, is_its) != nullptr, cookie != 1) << cookie;
    EXPECT_EQ(row.find({remix(2)}, is_its), nullptr);
  }
}

TEST(SpentRow, HoldsEachCookieOnceAndTheOldestGoesFirst) {
  const auto key = [](uint32_t cookie) { return SpentRow::key({remix(1)}, cookie); };
  SpentRow row{};
  for (uint32_t cookie = 0; cookie <= SpentRow::ways; ++cookie) row.add(key(cookie), 0), row.add(key(cookie), 0);
  for (uint32_t cookie = 0; cookie <= SpentRow::ways; ++cookie)
    EXPECT_EQ(row.has(key(cookie), 0), cookie != 0) << cookie;
  EXPECT_FALSE(row.has(SpentRow::key({remix(2)}, 1), 0));
}

TEST(SpentRow, AGateOfTheDefaultSizeForgetsNoneOfItsLastHalfMillionConnectionsThoughTheyShareAFlow) {
  for (const uint32_t flows : {1U, UINT32_MAX}) {
    GateMemory memory(GateLayout::for_connections(1'000'000));
    const GateView gate = memory.view();
    uint32_t forgotten = 0;
    for (uint32_t number = 0; number < 3'500'000; ++number) {
      gate.spend({remix(number % flows)}, number, 0);
      const uint32_t old = number - std::min(number, 500'000U);
      forgotten += gate.is_spent({remix(old % flows)}, old, 0) ? 0 : 1;
    }
    EXPECT_EQ(forgotten, 0);
  }
}

// A paused balancer can hold it while a download runs on.
TEST(Position, OnlyTheVeryNextSegmentsAckMayLagByAWholeWindow) {
  const SocketView socket{.state = SocketState::open, .bytes_received = 1000, .bytes_acked = 1 << 20};
  EXPECT_TRUE(socket.owns({Proof::seq_and_ack, 0, -300'000U}));
  EXPECT_FALSE(socket.owns({Proof::seq_and_ack, 1, -300'000U}));
  EXPECT_FALSE(socket.owns({Proof::seq_and_ack, 0, -(1U << 20) - 1}));
  EXPECT_FALSE(socket.owns({Proof::seq_and_ack, 0, 1}));
}

TEST(Position, AnIdleConnectionFitsOneStrangerIn2To30) {
  const SocketView socket{.state = SocketState::open,
                          .window = 65'536,
                          .buffer = 131'072,
                          .bytes_received = 1 << 20,
                          .bytes_acked = 1 << 20};
  double seqs = 0;
  double acks = 0;
  double with_one_exact = 0;  // The other number may then lag further.
  for (int32_t offset = -(1 << 21); offset < 1 << 21; ++offset) {
    with_one_exact += socket.owns({Proof::seq_and_ack, static_cast<uint32_t>(offset), 0}) ? 1 : 0;
    with_one_exact += socket.owns({Proof::seq_and_ack, 0, static_cast<uint32_t>(offset)}) ? 1 : 0;
    seqs += socket.owns({Proof::seq_and_ack, static_cast<uint32_t>(offset), -1U}) ? 1 : 0;
    acks += socket.owns({Proof::seq_and_ack, 1, static_cast<uint32_t>(offset)}) ? 1 : 0;
  }
  EXPECT_NEAR(64 - std::log2(seqs * acks + with_one_exact), 30.4, 0.1);
}

}  // namespace
}  // namespace hover::testing
