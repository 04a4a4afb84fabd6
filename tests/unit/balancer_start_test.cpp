// A balancer that starts while its gates' claims take seconds to come.
#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

struct SlowClaims : ::testing::Test, BalancerRig {
  static constexpr uint32_t claims_per_gate = 15'000;

  // Each gate's claims are about eighty pages, at 40 ms a page. The client's claim is among the last.
  explicit SlowClaims(size_t balancers = 1) : BalancerRig(balancers, 8) {
    for (uint32_t client = 0; hash_of(packet = segment(client)).high() < 0xf0000000; ++client) continue;
    owner = other_gate(packet, 1);
    neighbour = other_gate(packet, 2);
    for (uint32_t gate = 0; gate < gates.size(); ++gate) {
      for (uint32_t i = 0; i < claims_per_gate; ++i)
        gates[gate].claims.hold(ClaimKey::of({remix(gate * claims_per_gate + i)}));
    }
    network = [](Ipv4, Ipv4) { return 20ms; };
  }

  void restart() {
    start_balancer(0);
    for (int ticks = 0; ticks < 2'000 && !nodes[0].machine->ready(); ++ticks) run_for(tick_interval);
    ASSERT_TRUE(nodes[0].machine->ready());
  }
  void restart_early() {
    restart();
    ASSERT_LT(load().claims, gates.size() * claims_per_gate * 3 / 4);
  }

  Segment packet;
  size_t owner = 0;
  size_t neighbour = 0;
};

TEST_F(SlowClaims, OneThatIsNeededServesStampsAfterTwoSecondsAndTheRestAsTheirClaimsCome) {
  open(owner, packet);
  const Instant began = now;
  restart_early();
  EXPECT_LT(now - began, 2100ms);
  EXPECT_FALSE(send(packet).next_hop);
  run_for(4s);
  EXPECT_EQ(send(packet).next_hop, gate_at(owner));
  EXPECT_EQ(total(&ScriptedGate::packets), gates[owner].packets.size());
}

TEST_F(SlowClaims, OnceTheClaimsHaveComeOnlyTheOwnerIsAsked) {
  own(owner, packet);
  restart_early();
  run_for(3s);
  EXPECT_EQ(load().claims, gates.size() * claims_per_gate + 1);
  EXPECT_EQ(nodes[0].view.tables().unfiltered_buckets.get(), 0);
  EXPECT_EQ(send(packet).slow_task, SlowTask::reserved_lookup);
  run_for(50ms);
  EXPECT_EQ(total(&ScriptedGate::asked), 1);
}

TEST_F(SlowClaims, NoClientIsResetUntilEveryGateHasGivenAllItsClaims) {
  gates[owner].claims.hold(claim_of(packet));
  for (uint32_t i = 0; i < 70'000; ++i) gates[neighbour].claims.hold(ClaimKey::of({remix(~uint64_t{i})}));
  restart_early();
  for (int tries = 0; tries < 10; ++tries, run_for(1s)) send(packet);
  EXPECT_EQ(total(&ScriptedGate::orphans), 0);
  run_for(20s);
  send(packet);
  run_for(2s);
  EXPECT_EQ(gates[owner].orphans.size(), 1);
}

TEST_F(SlowClaims, ACookieThatFitsByChanceDoesNotTakeAConnectionWhoseClaimHasYetToCome) {
  const size_t choice = tables_choice(packet);
  const FlowHash hash = hash_of(packet);
  const uint32_t seal = Sealing{}.seal(nodes[0].view.tables().key, hash, packet.seq - 1, 0);
  packet.ack = Cookie{backend_id(choice), seal, 0}.write(hash, packet.seq - 1) + 1;
  gates[choice].judge = [](const Lookup& /*lookup*/) { return LookupAnswer{.ownership = Ownership::half_open}; };
  own(owner, packet);
  restart_early();
  network = [&](Ipv4 from, Ipv4) { return from == gate_at(owner) ? 150ms : 20ms; };
  for (int tries = 0; tries < 20; ++tries, run_for(1s)) send(packet);
  EXPECT_FALSE(gates[owner].packets.empty());
  EXPECT_TRUE(gates[choice].packets.empty());
}

TEST_F(SlowClaims, ADeadGateDoesNotKeepTheFilterOutOfUse) {
  gates[neighbour].up = false;
  restart();
  run_for(3s);
  EXPECT_EQ(nodes[0].view.tables().unfiltered_buckets.get(), 0);
}

// The neighbour has answered a SYN that the table places elsewhere.
struct EarlySynTest : SlowClaims {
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
  restart_early();
  expect_copies_to_reach_only_the_neighbour();
}

TEST_F(EarlySynTest, SoDoesOneThatComesBeforeTheBalancerIsReady) {
  start_balancer(0);
  for (int ticks = 0; ticks < 2'000 && !nodes[0].machine->ready(); ++ticks, run_for(tick_interval)) send(packet);
  expect_copies_to_reach_only_the_neighbour();
}

TEST_F(EarlySynTest, ACopyIsOfferedToThatGateOnceTheClaimsHaveCome) {
  restart_early();
  run_for(3s);
  expect_copies_to_reach_only_the_neighbour();
}

TEST_F(EarlySynTest, ANewSynNeedsNoSecondTryIfTheClaimsComeSoon) {
  gates[neighbour].bounces_offers = true;
  restart_early();
  for (ScriptedGate& gate : gates) gate.streams = true;
  send(packet);
  run_for(700ms);
  EXPECT_EQ(gates[tables_choice(packet)].placed, 1);
}

struct SlowClaimsAmongPeers : SlowClaims {
  SlowClaimsAmongPeers() : SlowClaims(2) { run_for(8s); }
};

TEST_F(SlowClaimsAmongPeers, ItLeavesTheClientsToItsPeersUntilItHasItsClaims) {
  restart();
  EXPECT_EQ(load().claims, gates.size() * claims_per_gate);
  EXPECT_EQ(nodes[0].view.tables().unfiltered_buckets.get(), 0);
}

TEST_F(SlowClaimsAmongPeers, ButNotIfTheyAreOut) {
  start_balancer(0);
  run_for(2500ms);
  ASSERT_FALSE(nodes[0].machine->ready());
  nodes[1].machine->withdraw(now);
  run_for(300ms);
  EXPECT_TRUE(nodes[0].machine->ready());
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
