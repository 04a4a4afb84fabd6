// A balancer that is ready on its gates' outlines, while their claims are still coming.
#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

struct OutlineTest : ::testing::Test, BalancerRig {
  static constexpr uint32_t claims_per_gate = 60'000;

  // Each gate's outline is one page and its claims are fifty, at 40 ms a page. The client's claim is among the last.
  explicit OutlineTest(size_t balancers = 1) : BalancerRig(balancers, 8) {
    for (uint32_t client = 0; hash_of(packet = segment(client)).high() < 0xf0000000; ++client) continue;
    owner = other_gate(packet, 1);
    neighbour = other_gate(packet, 2);
    for (uint32_t gate = 0; gate < gates.size(); ++gate) {
      for (uint32_t i = 0; i < claims_per_gate; ++i)
        gates[gate].claims.hold(Claim::exact((i / 600 * 10'000 + gate) << 12 | (i % 600 * 6 + 2)));
    }
    gates[neighbour].claims.hold({claim_of(packet).bits ^ 4});
    network = [](Ipv4, Ipv4) { return 20ms; };
  }

  void restart() {
    start_balancer(0);
    for (int ticks = 0; ticks < 2'000 && !nodes[0].machine->ready(); ++ticks) run_for(tick_interval);
    ASSERT_TRUE(nodes[0].machine->ready());
  }
  void restart_on_outlines() {
    restart();
    ASSERT_LT(load().claims, gates.size() * claims_per_gate / 4);
  }
  // Returns how many fakes bought a lookup.
  size_t flood(Duration time) {
    size_t referred = 0;
    for (const Instant end = now + time; now < end;) {
      run_for(tick_interval);
      for (int i = 0; i < 3'000; ++i) referred += offer(segment(++fakes)).slow_task != SlowTask::none ? 1 : 0;
    }
    return referred;
  }

  Segment packet;
  size_t owner = 0;
  size_t neighbour = 0;
  uint32_t fakes = 1'000;
};

TEST_F(OutlineTest, AClientIsRescuedBeforeItsClaimHasCome) {
  own(owner, packet);
  restart_on_outlines();
  send(packet);
  run_for(100ms);
  EXPECT_EQ(gates[owner].packets.size(), 1);
  EXPECT_EQ(total(&ScriptedGate::packets), 1);
  EXPECT_TRUE(gates[other_gate(packet, 3)].asked.empty());
}

TEST_F(OutlineTest, TheGateWithTheMostConnectionsNearbyIsAskedFirst) {
  own(owner, packet);
  for (uint32_t i = 1; i < 10; ++i) gates[owner].claims.hold({claim_of(packet).bits ^ 8 * i});
  restart_on_outlines();
  network = [](Ipv4, Ipv4) { return 0ms; };
  send(packet);
  EXPECT_EQ(gates[owner].packets.size(), 1);
  EXPECT_TRUE(gates[neighbour].asked.empty());
}

TEST_F(OutlineTest, InAFloodItIsRescuedAtItsSecondTryAndFewFakesBuyALookup) {
  own(owner, packet);
  restart_on_outlines();
  size_t referred = flood(300ms);
  EXPECT_EQ(send(packet).reason, Drop::over_budget);
  referred += flood(200ms);
  send(packet);
  run_for(100ms);
  ASSERT_TRUE(nodes[0].view.tables().is_unfiltered(hash_of(packet)));
  EXPECT_EQ(gates[owner].packets.size(), 1);
  EXPECT_EQ(total(&ScriptedGate::packets), 1);
  EXPECT_LT(referred, 5'000);
}

TEST_F(OutlineTest, InASmallFloodItIsRescuedAtItsFirstTry) {
  restart_on_outlines();
  for (int ticks = 0; ticks < 30; ++ticks) {
    run_for(tick_interval);
    for (int i = 0; i < 40; ++i) offer(segment(++fakes));
  }
  ASSERT_TRUE(nodes[0].view.tables().is_unfiltered(hash_of(packet)));
  EXPECT_NE(offer(packet).slow_task, SlowTask::none);
}

TEST_F(OutlineTest, WhatXdpHasPassedUpIsNotTurnedAwayAgain) {
  own(owner, packet);
  restart_on_outlines();
  nodes[0].machine->set_engine("xdp");
  run_for(tick_interval);
  EXPECT_EQ(send(packet).slow_task, SlowTask::reserved_lookup);
}

TEST_F(OutlineTest, OnceTheClaimsHaveComeOnlyTheOwnerIsAsked) {
  own(owner, packet);
  restart_on_outlines();
  run_for(3s);
  EXPECT_EQ(load().claims, gates.size() * claims_per_gate + 2);
  EXPECT_EQ(nodes[0].view.tables().unfiltered_buckets.get(), 0);
  EXPECT_EQ(send(packet).slow_task, SlowTask::reserved_lookup);
  run_for(50ms);
  EXPECT_EQ(total(&ScriptedGate::asked), 1);
}

TEST_F(OutlineTest, NoClientIsResetUntilEveryGateHasGivenAllItsClaims) {
  gates[owner].claims.hold(claim_of(packet));
  for (uint32_t i = 0; i < 600'000; ++i) gates[neighbour].claims.hold({(claim_of(packet).bits | 0x0f000000) - 2 * i});
  restart_on_outlines();
  for (int tries = 0; tries < 10; ++tries, run_for(1s)) send(packet);
  EXPECT_EQ(total(&ScriptedGate::orphans), 0);
  run_for(20s);
  send(packet);
  run_for(2s);
  EXPECT_EQ(gates[owner].orphans.size(), 1);
}

TEST_F(OutlineTest, ACookieThatFitsByChanceDoesNotTakeAConnectionWhoseClaimHasYetToCome) {
  const size_t choice = tables_choice(packet);
  const FlowHash hash = hash_of(packet);
  const uint32_t seal = Sealing{}.seal(nodes[0].view.tables().key, hash, packet.seq - 1, 0);
  packet.ack = Cookie{backend_id(choice), seal, 0}.write(hash, packet.seq - 1) + 1;
  gates[choice].judge = [](const Lookup& /*lookup*/) { return LookupAnswer{.ownership = Ownership::half_open}; };
  own(owner, packet);
  restart_on_outlines();
  network = [&](Ipv4 from, Ipv4) { return from == gate_at(owner) ? 150ms : 20ms; };
  send(packet);
  run_for(300ms);
  EXPECT_EQ(gates[owner].packets.size(), 1);
  EXPECT_TRUE(gates[choice].packets.empty());
}

TEST_F(OutlineTest, ADeadGateDoesNotKeepTheFilterOutOfUse) {
  gates[neighbour].up = false;
  restart();
  run_for(3s);
  EXPECT_EQ(nodes[0].view.tables().unfiltered_buckets.get(), 0);
}

// The neighbour has answered a SYN that the table places elsewhere.
struct EarlySynTest : OutlineTest {
  EarlySynTest() {
    packet.flags = tcp::syn;
    gates[neighbour].claims.hold(claim_of(packet).whole_bucket());
    for (size_t gate = 0; gate < gates.size(); ++gate) gates[gate].bounces_offers = gate != neighbour;
  }

  void expect_copies_to_reach_only_the_neighbour() {
    for (int tries = 0; tries < 4; ++tries, run_for(1s)) send(packet);
    EXPECT_FALSE(gates[neighbour].packets.empty());
    EXPECT_TRUE(gates[tables_choice(packet)].packets.empty());
  }
};

TEST_F(EarlySynTest, ACopyWaitsForTheClaimOfTheGateThatAnswered) {
  restart_on_outlines();
  expect_copies_to_reach_only_the_neighbour();
}

TEST_F(EarlySynTest, SoDoesOneThatComesBeforeTheBalancerIsReady) {
  start_balancer(0);
  for (int ticks = 0; ticks < 2'000 && !nodes[0].machine->ready(); ++ticks, run_for(tick_interval)) send(packet);
  expect_copies_to_reach_only_the_neighbour();
}

TEST_F(EarlySynTest, ACopyIsOfferedToThatGateOnceTheClaimsHaveCome) {
  restart_on_outlines();
  run_for(3s);
  expect_copies_to_reach_only_the_neighbour();
}

TEST_F(EarlySynTest, ANewSynNeedsNoSecondTryIfTheClaimsComeSoon) {
  gates[neighbour].bounces_offers = true;
  restart_on_outlines();
  for (ScriptedGate& gate : gates) gate.streams = true;
  send(packet);
  run_for(700ms);
  EXPECT_EQ(gates[tables_choice(packet)].placed, 1);
}

struct OutlineAmongPeersTest : OutlineTest {
  OutlineAmongPeersTest() : OutlineTest(2) {}

  // Returns for how long the first balancer wanted traffic while its filter lacked claims.
  Duration flood_peer(Duration time) {
    Duration exposed{};
    for (const Instant end = now + time; now < end;) {
      counts.drops.count(Drop::over_budget, 100);
      nodes[1].machine->set_engine_counts(counts);
      run_for(tick_interval);
      if (nodes[0].machine->ready() && nodes[0].view.tables().unfiltered_buckets.get() != 0) exposed += tick_interval;
    }
    return exposed;
  }

  PacketCounts counts;
};

TEST_F(OutlineAmongPeersTest, InAFloodItLeavesTheClientsToItsPeersUntilItHasItsClaims) {
  restart_on_outlines();
  run_for(300ms);
  EXPECT_TRUE(nodes[0].machine->ready());
  EXPECT_LE(flood_peer(4s), 600ms);
  EXPECT_TRUE(nodes[0].machine->ready());
}

TEST_F(OutlineAmongPeersTest, ButNotIfTheyAreOut) {
  restart_on_outlines();
  flood_peer(700ms);
  ASSERT_FALSE(nodes[0].machine->ready());
  nodes[1].machine->withdraw(now);
  EXPECT_GE(flood_peer(300ms), 250ms);
}

TEST(TurnedAway, TwoClientsThatShareACellBothComeAgain) {
  const auto marks = std::make_unique<TurnedAway>();
  const std::array<FlowHash, 2> clients = {{{2U << 20 | 7}, {4U << 20 | 7}}};
  for (const FlowHash client : clients) EXPECT_FALSE(marks->comes_again(client));
  marks->turn();
  for (const FlowHash client : clients) EXPECT_TRUE(marks->comes_again(client));
  for (const FlowHash client : clients) EXPECT_FALSE(marks->comes_again(client));
}

}  // namespace
}  // namespace hover::testing
