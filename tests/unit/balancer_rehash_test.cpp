// When very many flows need a lookup at once, each must cost less and not more.
#include "unit/balancer_rig.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

struct Rehash : ::testing::Test, BalancerRig {
  static constexpr uint32_t clients = 4'800;

  Rehash() : BalancerRig(1, 8) {
    for (uint32_t client = 0; client < clients; ++client) gates[0].claims.hold(claim_of(segment(client)));
    gates[0].judge = [](const Lookup& /*lookup*/) { return LookupAnswer{.ownership = Ownership::established}; };
    run_for(1s);
  }

  void move_all() {
    for (uint32_t client = 0; client < clients; ++client) offer(segment(client));
  }
};

TEST_F(Rehash, QuestionsForOneGateShareDatagrams) {
  size_t queries = 0;
  is_sent = [&](const Received& sent) {
    queries += std::holds_alternative<Query>(sent.message) ? 1 : 0;
    return true;
  };
  move_all();
  run_for(10ms);
  EXPECT_EQ(gates[0].packets.size(), clients);
  const size_t named_by_chance = total(&ScriptedGate::asked) - gates[0].asked.size();
  EXPECT_LE(queries, clients / Questions::per_datagram + named_by_chance);
  EXPECT_LT(named_by_chance, 10);
}

// Each that is dropped waits for TCP's backoff.
TEST_F(Rehash, NoPacketIsDroppedIfFlowsComeFasterThanAnswers) {
  constexpr uint32_t crowd = 50'000;
  for (uint32_t client = clients; client < crowd; ++client) gates[0].claims.hold(claim_of(segment(client)));
  run_for(5s);
  for (uint32_t client = 0; client < crowd; ++client) offer(segment(client));
  run_for(1s);
  ASSERT_GE(gates[0].packets.size(), clients);
  KNOWN_ISSUE("Rehashes", EXPECT_EQ(gates[0].packets.size(), crowd));
}

TEST_F(Rehash, LateAnswersDrawFewQuestionsToOtherGates) {
  network = [](Ipv4 from, Ipv4 /*to*/) { return from == gate_at(0) ? 70ms : Duration{}; };
  move_all();
  run_for(100ms);
  EXPECT_EQ(gates[0].packets.size(), clients);
  EXPECT_LT(total(&ScriptedGate::asked) - gates[0].asked.size(), clients / 8);
}

TEST_F(Rehash, SynsThatMatchAClaimGoByTheTableOnceAFewHaveReachedTheProcess) {
  size_t slow_tasks = 0;
  for (uint32_t client = 0; client < clients; ++client) {
    const Verdict verdict = offer(segment(client, tcp::syn));
    ASSERT_EQ(verdict.reason, Drop::none);
    slow_tasks += verdict.slow_task == SlowTask::none ? 0 : 1;
  }
  EXPECT_EQ(slow_tasks, 400);
}

TEST(DenseGate, StreamsItsClaimsAcrossALongRoundTripThoughPagesAreLost) {
  constexpr uint32_t claims = 500'000;  // About 2,000 pages, or a minute at one for each round trip.
  BalancerRig rig(1, 2);
  rig.gates[0].streams = true;
  for (uint32_t i = 0; i < claims; ++i) rig.gates[0].claims.hold(ClaimKey::of({remix(i)}));
  rig.network = [sent = 0](Ipv4 from, Ipv4 /*to*/) mutable -> std::optional<Duration> {
    if (from == BalancerRig::gate_at(0) && ++sent % 101 == 0) return std::nullopt;
    return from == BalancerRig::gate_at(0) ? 30ms : 0ms;
  };
  rig.start_balancer(0);
  rig.run_for(3s);
  EXPECT_EQ(rig.load().claims, claims);
}

}  // namespace
}  // namespace hover::testing
