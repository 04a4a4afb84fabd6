// Promises 1 and 3 with no help from stamps.
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct LookupTest : ::testing::Test, SmallFleet {
  LookupTest() : SmallFleet(3, 6, false) {}

  void expect_all_arrive(const std::vector<Call>& calls, size_t balancer) {
    for (const Call& call : calls) ASSERT_EQ(send(balancer, call.from_client()), call.backend);
  }
};

TEST_F(LookupTest, AnEmptyBalancerFindsEveryConnectionAfterAnyNumberOfChanges) {
  const auto calls = connect_many(300);
  for (size_t change = 0; change < 23; ++change) {
    set_state(change % 5, change / 5 % 2 == 0 ? BackendState::draining : BackendState::active);
  }
  start_balancer(1, false);
  EXPECT_FALSE(balancers[1].machine->ready());
  run_for(1500ms);
  EXPECT_TRUE(balancers[1].machine->ready());
  expect_all_arrive(calls, 1);
  expect_all_arrive(calls, 1);
  EXPECT_EQ(load(1).lookups, 0);
}

TEST_F(LookupTest, AHandshakeSurvivesItsBalancerAndItsBackendsDrain) {
  const Call call = dial(Call(0));
  balancers[0].machine.reset();
  set.backends[call.backend].state = BackendState::draining;
  ++set.counter;
  start_balancer(1);
  EXPECT_EQ(send(1, call.from_client()), std::nullopt);  // Held until the claim arrives.
  run_for(100ms);
  EXPECT_EQ(status(call.backend).connections, 1);
}

TEST_F(LookupTest, AnExactResetIsNotLostWithAStaleOneJustBeforeIt) {
  const Call call = connect(Call(0));
  run_for(1s);
  Segment stale = call.from_client(tcp::rst);
  stale.seq -= 1328;
  EXPECT_EQ(send(1, stale), std::nullopt);
  EXPECT_EQ(send(1, call.from_client(tcp::rst)), call.backend);
}

TEST_F(LookupTest, ACrashedBackendsPacketsReachNoOtherHost) {
  const auto calls = connect_many(100);
  backends[2].machine.reset();
  run_for(2s);
  set_state(2, BackendState::abandoned);
  for (BackendNode& node : backends) node.arrivals = 0;
  for (const Call& call : calls) {
    if (call.backend != 2) continue;
    for (const size_t balancer : {0, 1}) EXPECT_FALSE(send(balancer, call.from_client()));
  }
  run_for(1s);
  for (const BackendNode& node : backends) EXPECT_EQ(node.arrivals, 0);
}

TEST_F(LookupTest, AReusedTupleDoesNotFollowTheOldEntry) {
  const Call old = connect(Call(0));
  set_state(old.backend, BackendState::draining);
  Call fresh(2);
  fresh.flow = old.flow;
  backends[old.backend].host.sockets.erase(old.flow);  // Or it would challenge the SYN.
  fresh = dial(fresh);
  EXPECT_NE(fresh.backend, old.backend);
  backends[old.backend].arrivals = 0;
  EXPECT_EQ(send(0, fresh.from_client()), fresh.backend);
  EXPECT_EQ(backends[old.backend].arrivals, 0);
}

TEST_F(LookupTest, AnEntryFollowsItsConnectionRoundTheSequenceSpace) {
  Call call = connect(Call(0));
  for (int step = 0; step < 70'000; ++step) {
    call.client_seq += 65'000;
    ASSERT_EQ(send(0, call.from_client()), call.backend);
    reply(call);
  }
  EXPECT_EQ(load(0).lookups, 1);
}

TEST_F(LookupTest, AnUploadsWindowIsHeldWholeButCannotCrowdOutOtherLookups) {
  auto calls = connect_many(2);
  run_for(500ms);
  for (Call& call : calls) call.client_seq += 65'535;  // Within their windows, but beyond their claims.
  const auto deliveries_after_a_slow_answer = [&](size_t balancer, size_t upload_packets) {
    for (const Call& call : calls) cut(backend_address(call.backend), balancer_address(balancer));
    Segment upload = calls[0].from_client();
    upload.payload.resize(1400);
    for (size_t i = 0; i < upload_packets; ++i) EXPECT_FALSE(send(balancer, upload));
    EXPECT_FALSE(send(balancer, calls[1].from_client()));
    for (BackendNode& node : backends) node.delivered.clear();
    heal();
    run_for(50ms);
    std::map<uint16_t, size_t> by_port;
    for (const BackendNode& node : backends) {
      for (const Bytes& bytes : node.delivered) ++by_port[parsed(bytes).source_port];
    }
    return std::pair(by_port[calls[0].flow.client_port], by_port[calls[1].flow.client_port]);
  };
  EXPECT_EQ(deliveries_after_a_slow_answer(1, 3'000), std::pair(3'000UL, 1UL));
  EXPECT_EQ(deliveries_after_a_slow_answer(2, 20'000).second, 1);
}

TEST_F(LookupTest, AFloodEvictsNothingAndLeavesRoomForRealLookups) {
  const auto calls = connect_many(200);
  run_for(500ms);
  for (uint32_t fake = 0; fake < 30'000; ++fake) {
    std::ignore = send(fake % 2, Call(1000 + fake).from_client(fake % 3 == 0 ? tcp::syn : tcp::ack));
  }
  const uint64_t lookups = load(0).lookups;
  expect_all_arrive(calls, 0);
  EXPECT_EQ(load(0).lookups, lookups);
  expect_all_arrive(calls, 1);
}

// One half of a 64-byte segment whose sender uses ECN. Only the second half carries a mark of congestion.
Bytes half_of(const Segment& segment, uint8_t offset) {
  const bool ipv4 = segment.source.is_ipv4();
  const Bytes whole = build_segment(segment);
  Bytes piece = ipv4 ? Bytes{} : Bytes{protocol::tcp, 0, 0, static_cast<uint8_t>(offset == 0 ? 1 : offset), 0, 0, 0, 7};
  std::copy_n(whole.end() - 64 + offset, 32, std::back_inserter(piece));
  piece = build_ip(segment.source, segment.destination, ipv4 ? protocol::tcp : protocol::fragment, piece);
  if (ipv4) store16(&piece[6], offset == 0 ? 0x2000 : offset / 8);
  piece[1] = (offset == 0 ? 2 : 3) << (ipv4 ? 0 : 4);
  return piece;
}

TEST_F(LookupTest, ReassemblyKeepsAMarkOfCongestion) {
  for (const Call& call : connect_many(2)) {
    const bool ipv4 = call.flow.client.is_ipv4();
    Segment segment = call.from_client();
    segment.payload.resize(32);
    for (const uint8_t offset : {32, 0}) std::ignore = send(0, half_of(segment, offset));
    EXPECT_EQ(backends[call.backend].delivered.back()[1], ipv4 ? 0x03 : 0x30);
  }
}

TEST_F(LookupTest, ASilentBackendKeepsItsConnectionsAndGetsNoNewOnes) {
  const auto calls = connect_many(60);
  for (size_t i = 0; i < balancers.size(); ++i) cut(backend_address(1), balancer_address(i));
  run_for(1200ms);
  for (const Call& call : connect_many(100)) EXPECT_NE(call.backend, 1);
  expect_all_arrive(calls, 0);
}

// It may join a lookup that has asked its last question.
TEST_F(LookupTest, NoPacketThatComesOnceItsGateIsBackIsDropped) {
  for (const Duration outage : {450ms, 550ms, 1200ms, 2500ms}) {
    for (Duration pause = 0ms; pause < 300ms; pause += 20ms) {
      const Call call = connect_many(1).at(0);
      run_for(2s);
      BackendNode& node = backends[call.backend];
      node.machine.reset();
      run_for(outage - 450ms);
      send(1, call.from_client());
      run_for(450ms);
      start_gate(call.backend, true);
      run_for(pause);
      node.delivered.clear();
      send(1, call.from_client(tcp::ack | tcp::psh));
      run_for(3s);
      EXPECT_TRUE(std::ranges::any_of(node.delivered, [](const Bytes& bytes) { return parsed(bytes).has(tcp::psh); }))
          << outage / 1ms << " ms down, " << pause / 1ms << " ms after";
    }
  }
}

TEST_F(LookupTest, WhenNoBackendAnswersHealthIsIgnored) {
  for (size_t i = 0; i < backends.size(); ++i) {
    for (size_t j = 0; j < balancers.size(); ++j) cut(backend_address(i), balancer_address(j));
  }
  run_for(2s);
  EXPECT_EQ(load(0).silent_backends, backends.size());
  EXPECT_TRUE(send(0, Call(0).from_client(tcp::syn)));
}

TEST_F(LookupTest, ABalancerCutOffFromABackendDetoursThroughAPeer) {
  const auto calls = connect_many(60);
  cut(balancer_address(1), backend_address(3));
  run_for(220ms);
  EXPECT_EQ(load(1).detoured_backends, 1);
  expect_all_arrive(calls, 1);
  heal();
  run_for(500ms);
  EXPECT_EQ(load(1).detoured_backends, 0);
}

TEST_F(LookupTest, BalancersThatAllLostTheirDisksAreFoundByTheGates) {
  const auto calls = connect_many(60);
  for (size_t i = 0; i < balancers.size(); ++i) start_balancer(i, false);
  run_for(2500ms);
  EXPECT_TRUE(balancers[2].machine->ready());
  expect_all_arrive(calls, 2);
}

TEST_F(LookupTest, ABalancerWithAnEmptyDiskThatReachesOnlyGatesIsFoundByThem) {
  const auto calls = connect_many(60);
  for (const size_t peer : {1, 2}) cut(balancer_address(peer), balancer_address(0));
  start_balancer(0, false);
  run_for(1s);
  EXPECT_TRUE(balancers[0].machine->ready());
  expect_all_arrive(calls, 0);
}

// With no controller to vouch for the set, and a gate that is dead.
TEST_F(LookupTest, ABalancerWaitsForLateNodesOnlyWhileOthersCarryTheTraffic) {
  auto calls = connect_many(60);
  std::erase_if(calls, [](const Call& call) { return call.backend == 2; });
  backends[2].machine.reset();
  start_balancer(0);
  run_for(900ms);
  EXPECT_FALSE(balancers[0].machine->ready());

  for (size_t i = 0; i < balancers.size(); ++i) start_balancer(i);
  run_for(120ms);
  for (size_t i = 0; i < balancers.size(); ++i) {
    EXPECT_TRUE(balancers[i].machine->ready());
    expect_all_arrive(calls, i);
  }
}

TEST_F(LookupTest, AWakingBalancerCatchesUpBeforeItIsReady) {
  now += 11s;
  run_for(10ms);
  EXPECT_FALSE(balancers[0].machine->ready());
  EXPECT_EQ(load(0).silent_backends, 0);
  run_for(1100ms);
  EXPECT_TRUE(balancers[0].machine->ready());
}

}  // namespace
}  // namespace hover::testing
