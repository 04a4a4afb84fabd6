// A lost zone's clients send more packets than a balancer has room to look up. Each must reach an heir, and none may
// cost a live client its lookup.
#include <set>

#include "daemon/balancer/engines/referral_queue.hpp"
#include "daemon/balancer/tick_clock.hpp"
#include "unit/balancer_rig.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

struct LostZone : ::testing::Test, BalancerRig {
  static constexpr size_t lost = 40;  // Gates, from the first. Each has an heir among the others.
  static constexpr uint32_t orphans = 36'000;

  LostZone() : BalancerRig(1, 2 * lost) {
    for (uint32_t client = 0; client < orphans; ++client) gates[client % lost].claims.hold(claim_of(segment(client)));
    own(lost, live);
    run_for(1s);
    for (size_t gate = 0; gate < lost; ++gate) gates[gate].up = false;
    run_for(5s);
    is_sent = [this](const Received& sent) {
      if (const auto* query = std::get_if<Query>(&sent.message)) {
        for (const Orphan& orphan : query->unowned) shown.insert(orphan.flow.client.tail);
      }
      return true;
    };
  }

  void remove_zone() {
    for (size_t gate = 0; gate < lost; ++gate) set_state(gate, BackendState::removed);
    run_for(1s);
  }

  void announce_heirs() {
    for (size_t gate = 0; gate < lost; ++gate)
      gates[lost + gate].channel.send(balancer_at(0), ListUpdates{.death_notice = DeathNotice{backend_id(gate)}});
    run_for(1s);
  }

  // The live client's packet comes last.
  void send_all() {
    for (uint32_t client = 0; client < orphans; ++client) {
      if (client % 2'000 == 0) run_for(10ms);
      offer(segment(client));
    }
    send(live);
    run_for(20ms);
    EXPECT_EQ(gates[lost].packets.size(), 1);
    EXPECT_EQ(nodes[0].machine->stats().drops[Drop::queue_full], 0);
  }

  Segment live = segment(orphans);
  std::set<uint64_t> shown;  // The clients whose packets have gone to an heir.
};

TEST_F(LostZone, ALiveClientHasRoomWhileTheZoneIsSilent) { send_all(); }

TEST_F(LostZone, ALiveClientHasRoomWhileTheZoneHasNoHeirs) {
  remove_zone();
  send_all();
}

TEST_F(LostZone, HeirsAreShownEveryPacketAndFewGatesAreAsked) {
  remove_zone();
  announce_heirs();
  send_all();
  run_for(100ms);
  EXPECT_EQ(shown.size(), orphans);
  EXPECT_LT(total(&ScriptedGate::asked), orphans / 10);
}

TEST_F(LostZone, PacketsThatNobodyClaimsAreShownToAllHeirsWithinABudget) {
  remove_zone();
  announce_heirs();
  for (uint32_t burst = 1; burst <= 2; ++burst) {
    for (uint32_t client = 0; client < 100; ++client) send(segment(orphans + 100 * burst + client));
    run_for(2s);
    EXPECT_EQ(shown.size(), 10 * burst);
  }
}

TEST_F(LostZone, SoIsARebootedGatesPacketThatAFloodedGateIsUnsureOf) {
  remove_zone();
  gates[lost].judge = [](const Lookup& /*lookup*/) { return LookupAnswer{.ownership = Ownership::unsure}; };
  announce_heirs();
  send(live);
  run_for(3s);
  EXPECT_EQ(shown.size(), 1);
}

TEST_F(LostZone, ALiveConnectionOnADeadOnesTupleIsShownToNoHeir) {
  remove_zone();
  own(lost, segment(0));
  announce_heirs();
  send(segment(0));
  run_for(3s);
  EXPECT_EQ(gates[lost].packets.size(), 1);
  EXPECT_TRUE(shown.empty());
}

TEST_F(LostZone, AnHeirIsToldWhichTuplesHaveOrMayHaveALiveConnection) {
  remove_zone();
  own(lost, segment(0));
  gates[lost + 1].claims.hold(claim_of(segment(1)));  // By chance.
  own(lost + 2, segment(2));
  own(lost + 3, segment(3));
  run_for(1s);
  gates[lost + 2].up = false;
  run_for(5s);
  gates[lost + 3].up = false;  // Too lately to be called silent.
  std::vector<ResetCheck> answers;
  is_sent = [&](const Received& sent) {
    if (const ResetCheck* answer = part_of(sent.message, &Answers::reset_check)) answers.push_back(*answer);
    return true;
  };
  AskResetCheck question{.serial = 9};
  for (uint32_t client = 0; client < AskResetCheck::max_flows; ++client)
    question.flows.push_back(flow_of(segment(client)));
  gates.back().channel.send(balancer_at(0), Query{.ask_reset_check = question});
  run_for(1s);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].serial, 9);
  EXPECT_EQ(answers[0].in_use, 0b0001);
  EXPECT_EQ(answers[0].in_doubt, 0b1100);
}

TEST_F(LostZone, EvenIfTheConnectionIsNewerThanItsGatesLastPoll) {
  remove_zone();
  own(lost, segment(0));
  uint32_t spared = 0;
  is_sent = [&](const Received& sent) {
    if (const ResetCheck* answer = part_of(sent.message, &Answers::reset_check))
      spared = answer->in_use | answer->in_doubt;
    return true;
  };
  gates[lost].up = false;  // So that no poll fetches the claim first.
  gates.back().channel.send(balancer_at(0), Query{.ask_reset_check = AskResetCheck{1, {flow_of(segment(0))}}});
  run_for(1s);
  KNOWN_ISSUE("Chance", EXPECT_EQ(spared, 1));
}

TEST(ReferralQueue, StampsOfRemovedBackendsDoNotStandInFrontOfLiveClients) {
  ReferralQueue queue;
  std::vector<Referral> referrals;
  for (uint64_t flow = 1; flow < 70'000; ++flow) {
    Referral& stamped = referrals.emplace_back(Referral{SlowTask::reserved_lookup, {.hash = {remix(flow)}}, Bytes(60)});
    stamped.arrival.packet.timestamp_echo = Stamp{backend_id(7)}.write(stamped.arrival.hash);
  }
  referrals.push_back({SlowTask::reserved_lookup, {}, Bytes(40)});
  EXPECT_GT(queue.push(referrals), 0);
  EXPECT_EQ(queue.pop(1).front().bytes.size(), 40);
}

TEST(TickClock, WaitingWorkGetsMostOfTheThreadWhenTicksAreLong) {
  const Instant began;
  TickClock clock(began);
  clock.note_tick(began, began, began + 1ms);
  EXPECT_TRUE(clock.is_due(true, began + Balancer::tick_interval));
  clock.note_tick(began, began, began + 30ms);
  EXPECT_TRUE(clock.is_due(false, began + 31ms));
  EXPECT_FALSE(clock.is_due(true, began + 89ms));
  EXPECT_TRUE(clock.is_due(true, began + 90ms));
  clock.note_tick(began, began, began + 5s);
  EXPECT_TRUE(clock.is_due(true, began + 5100ms));
}

}  // namespace
}  // namespace hover::testing
