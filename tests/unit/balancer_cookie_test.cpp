// A new client without timestamps is placed by its gate's cookie, and a flood of ACKs gets a fixed number of lookups.
#include <random>

#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct CookieTest : ::testing::Test, SmallFleet {
  CookieTest() : SmallFleet(2, 4) {}

  [[nodiscard]] Verdict decide(const Segment& segment) const {
    const Bytes bytes = build_segment(segment);
    Arrival arrival;
    return decide_packet(view, bytes.data(), bytes.data() + bytes.size(), arrival);
  }
  [[nodiscard]] FlowHash hash_of(const Call& call) const { return hash_flow(keys.flow, call.flow); }

  void claim(FlowHash hash) { store.add(ClaimKey::of(hash), {}, {}); }

  // Each SYN goes by one balancer, and the rest by the other.
  void expect_no_lookups(uint32_t first_call) {
    const uint64_t before = load(1).lookups;
    for (uint32_t i = 0; i < 50; ++i) {
      Call call = dial(Call(first_call + i, false));
      EXPECT_EQ(send(1, call.from_client()), call.backend);
      call.client_seq += 100;
      EXPECT_TRUE(reply(call));
      EXPECT_EQ(send(1, call.from_client()), call.backend);
    }
    EXPECT_EQ(load(1).lookups, before);
  }

  const TableView& view = balancers[1].view;
  ClaimStore store{view};
};

TEST_F(CookieTest, ANewClientNeedsNoLookupAfterARebootOrARestartOrInALaterPeriod) {
  expect_no_lookups(0);
  reboot(2);
  run_for(3s);
  expect_no_lookups(100);
  run_for(10s);
  start_balancer(1);
  run_for(2s);
  expect_no_lookups(200);
  now += std::chrono::milliseconds(cookie_lifetime_ms);
  run_for(3s);
  expect_no_lookups(300);
}

TEST_F(CookieTest, NoOtherNumberPassesForTheCookie) {
  const Call call = dial(Call(1, false));
  for (int bit = 0; bit < 64; ++bit) {
    Segment segment = call.from_client();
    (bit < 32 ? segment.ack : segment.seq) ^= 1U << bit % 32;
    EXPECT_FALSE(decide(segment).next_hop) << bit;
  }
  EXPECT_FALSE(decide(call.from_client(tcp::rst | tcp::ack)).next_hop);
  EXPECT_EQ(decide(call.from_client()).next_hop, backend_address(call.backend));
}

TEST_F(CookieTest, AConnectionThatAGateClaimsIsNeverTakenForNew) {
  const Call call = dial(Call(1, false));
  claim(hash_of(call));
  const Verdict verdict = decide(call.from_client());
  EXPECT_FALSE(verdict.next_hop);
  EXPECT_EQ(verdict.slow_task, SlowTask::reserved_lookup);
}

TEST_F(CookieTest, OnlyTheTablesChoiceIsBelieved) {
  Call call = dial(Call(1, false));
  Cookie cookie = Cookie::read(call.server_seq - 1, hash_of(call), call.client_seq - 1);
  cookie.backend = backend_id((call.backend + 1) % backends.size());
  cookie.seal = view.tables().sealing(cookie.backend).seal(keys.flow, hash_of(call), call.client_seq - 1, cookie.offer);
  call.server_seq = cookie.write(hash_of(call), call.client_seq - 1) + 1;
  EXPECT_FALSE(decide(call.from_client()).next_hop);
}

TEST_F(CookieTest, ACookiePushesOutOnlyAnEntryWhoseConnectionHasEnded) {
  const Call call = dial(Call(1, false));
  TrackingBucket& bucket = bucket_of(view, hash_of(call));
  for (uint32_t way = 0; way < TrackingBucket::ways; ++way) {
    bucket.set(way, Tracked::make({remix(way)}, {}, {}));
    claim({remix(way)});
  }
  EXPECT_FALSE(decide(call.from_client()).next_hop);

  bucket.set(3, Tracked::make({remix(99)}, {}, {}).outdated());
  EXPECT_TRUE(decide(call.from_client()).next_hop);
  for (uint32_t way = 0; way < TrackingBucket::ways; ++way) {
    EXPECT_TRUE(bucket.get(way).is_of(way == 3 ? hash_of(call) : FlowHash{remix(way)}));
  }
}

struct AckFlood : CookieTest {
  // As when the table is far too small for the fleet, one fake in 64 may be claimed.
  AckFlood() {
    ClaimTables& claims = view.tables().claims;
    claims.has_spills.set(true);
    for (uint32_t word = 0; word < Claim::buckets * BucketNotes::words_per_bucket; word += 64)
      claims.notes.word(word).set(~0ULL);
  }

  // Returns how many of so many fakes, all within one tick, are given a lookup.
  size_t flood(size_t fakes) {
    size_t lookups = 0;
    for (size_t i = 0; i < fakes; ++i) {
      Arrival fake{{.destination_port = 5222, .ack = static_cast<uint32_t>(random()), .flags = tcp::ack}, {random()}};
      lookups += decide_arrival(view, fake, {}).slow_task == SlowTask::none ? 0 : 1;
    }
    return lookups;
  }

  std::mt19937_64 random{1};
};

TEST_F(AckFlood, ALargerFloodDrawsNoMoreLookups) {
  EXPECT_LT(flood(100'000), 2'000);
  EXPECT_LT(flood(2'000'000), 100);
}

TEST_F(AckFlood, AClientThatSendsAgainGetsItsLookupAndOneFlowCannotTakeThemAll) {
  Call call = connect_many(1, false).front();
  run_for(1s);
  call.server_seq += 1 << 20;  // It has outrun its claim.
  flood(100'000);
  EXPECT_EQ(decide(call.from_client()).reason, Drop::over_budget);
  run_for(200ms);
  flood(100'000);
  EXPECT_EQ(decide(call.from_client()).slow_task, SlowTask::reserved_lookup);
  EXPECT_EQ(decide(call.from_client()).reason, Drop::over_budget);
}

TEST_F(AckFlood, MovedClientsAreNoFloodHoweverMany) {
  for (uint32_t i = 0; i < 200'000; ++i) {
    const Arrival moved{{.flags = tcp::ack}, {random()}};
    claim(moved.hash);
    ASSERT_EQ(decide_arrival(view, moved, {}).slow_task, SlowTask::reserved_lookup);
  }
}

}  // namespace
}  // namespace hover::testing
