// A SYN goes only where a client would be served, on its own port and family.
#include <gmock/gmock.h>

#include "unit/balancer_rig.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr Door chat{5222, true};
constexpr Door mqtt{1883, true};

struct HealthTest : ::testing::Test, BalancerRig {
  HealthTest() : BalancerRig(3, 100) {
    for (ScriptedGate& gate : gates) gate.bounces_offers = true;
  }

  void await_missed_poll(size_t gate) {
    for (int tick = 0; tick < 100 && !nodes[0].view.tables().is_overdue[gate].get(); ++tick) run_for(10ms);
  }

  // How many SYNs each gate gets, for those that get any.
  std::map<size_t, size_t> spread(Door door, uint32_t syns = 5'000) {
    for (ScriptedGate& gate : gates) gate.placed = 0;
    ++calls;  // A copy of a SYN would follow the first, and so would one whose 5-tuple a gate claims, as client 0's.
    for (uint32_t client = 1; client <= syns; ++client) {
      Segment syn = segment(client, tcp::syn);
      syn.seq += calls;
      syn.destination_port = door.port;
      send(syn);
    }
    std::map<size_t, size_t> got;
    size_t placed = 0;
    for (size_t gate = 0; gate < gates.size(); ++gate) {
      if (gates[gate].placed != 0) got[gate] = gates[gate].placed;
      placed += gates[gate].placed;
      gates[gate].packets.clear();
    }
    EXPECT_EQ(placed, syns);
    return got;
  }
  void afflict(size_t first, Ailment ailment) {
    for (size_t gate = first; gate < gates.size(); ++gate) gates[gate].ailments = {ailment};
    run_for(500ms);
  }
  std::vector<std::string> news() { return nodes[0].machine->take_news(); }

  uint32_t calls = 0;
};

TEST_F(HealthTest, TheOnlyServerOfAPortGetsAllItsClientsAndOtherPortsAreUntouched) {
  afflict(1, {mqtt, Ill::no_listener});
  EXPECT_THAT(spread(mqtt), ElementsAre(std::pair(0, 5'000)));
  EXPECT_EQ(spread(chat).size(), 100);
}

TEST_F(HealthTest, AnAilmentOfTheOtherFamilyChangesNothing) {
  afflict(1, {{mqtt.port, false}, Ill::no_listener});
  EXPECT_EQ(spread(mqtt).size(), 100);
}

TEST_F(HealthTest, SharesAmongTheFewThatServeStayEven) {
  afflict(7, {mqtt, Ill::not_accepting});
  const auto got = spread(mqtt, 21'000);
  ASSERT_EQ(got.size(), 7);
  for (const auto& [gate, syns] : got) EXPECT_NEAR(syns, 3'000, 300);
}

TEST_F(HealthTest, ADoorThatNobodyServesIgnoresHealthByItself) {
  afflict(0, {mqtt, Ill::not_ready});
  gates[3].ailments.push_back({chat, Ill::not_ready});
  run_for(500ms);
  EXPECT_EQ(spread(mqtt).size(), 100);
  EXPECT_EQ(spread(chat).size(), 99);
}

TEST_F(HealthTest, EvenThenACrashedBackendIsPassedOver) {
  gates[0].up = false;
  run_for(2s);
  afflict(1, {mqtt, Ill::not_ready});
  const auto got = spread(mqtt);
  EXPECT_EQ(got.size(), 99);
  EXPECT_FALSE(got.contains(0));
}

TEST_F(HealthTest, EvenThenABackendWithNoListenerIsPassedOver) {
  gates[0].ailments = {{mqtt, Ill::not_ready}};
  afflict(1, {mqtt, Ill::no_listener});
  EXPECT_THAT(spread(mqtt), ElementsAre(std::pair(0, 5'000)));
}

TEST_F(HealthTest, AnAilingBackendKeepsItsConnectionsAndComesBack) {
  own(99, segment(0));
  afflict(99, {chat, Ill::not_accepting});
  EXPECT_THAT(news(), ElementsAre(HasSubstr(to_string(gates[99].ailments[0]))));
  EXPECT_FALSE(spread(chat).contains(99));
  send(segment(0));
  EXPECT_EQ(gates[99].packets.size(), 1);

  gates[99].ailments.clear();
  run_for(1300ms);
  EXPECT_TRUE(spread(chat).contains(99));
  EXPECT_THAT(news(), ElementsAre(HasSubstr("healthy again")));
}

TEST_F(HealthTest, ABlockedDataPortIsLeftOutInTwoSecondsAndStaysOutWhileItsClaimsStillCome) {
  gates[5].blocked_port = data_port;
  run_for(1900ms);
  EXPECT_FALSE(spread(chat).contains(5));
  own(5, segment(0));
  run_for(10s);
  EXPECT_THAT(news(), ElementsAre(HasSubstr(explain(Ill::data_path))));
  EXPECT_EQ(load().claims, 1);
  EXPECT_EQ(load().silent_backends, 0);

  gates[5].blocked_port = 0;
  run_for(1s);
  EXPECT_TRUE(spread(chat).contains(5));
}

TEST_F(HealthTest, AilmentsEndThoughTheFirstAnswerWithoutThemIsLost) {
  gates[5].ailments = {{chat, Ill::not_ready}};
  bool checkup_has_passed = false;
  network = [&](Ipv4 from, Ipv4 to) -> std::optional<Duration> {
    if (from != gate_at(5) || to != balancer_at(0) || gates[5].ailments.empty()) return 0ms;
    if (!std::exchange(checkup_has_passed, true)) return 0ms;
    gates[5].ailments.clear();
    return std::nullopt;
  };
  run_for(3s);
  EXPECT_THAT(news(), ::testing::Not(::testing::Contains(HasSubstr("does not answer"))));
  EXPECT_TRUE(spread(chat).contains(5));
}

TEST_F(HealthTest, ADataPortThatIsOnlySlowerThanTheControlPortIsNotTakenForBlocked) {
  gates[5].data_port_delay = 450ms;
  run_for(10s);
  EXPECT_THAT(news(), ElementsAre());
}

TEST_F(HealthTest, AGateWhoseAnswersAreOnlyLateIsNeverTakenForSilent) {
  network = [](Ipv4 from, Ipv4 /*to*/) { return from == gate_at(0) ? 800ms : 0ms; };
  size_t silent_ticks = 0;
  for (const Instant end = now + 3s; now < end; run_for(tick_interval)) silent_ticks += load().silent_backends;
  KNOWN_ISSUE("Floods", EXPECT_EQ(silent_ticks, 0));
}

// The lost balancer may have sent that gate a copy of any of them.
TEST_F(HealthTest, AGatesSynsWaitIfItFallsSilentAsABalancerIsLostButNotForLong) {
  run_for(10s);
  std::vector<Segment> its_syns;
  std::vector<Segment> other_syns;
  for (uint32_t client = 0; its_syns.size() < 10; ++client)
    (tables_choice(segment(client)) == 5 ? its_syns : other_syns).push_back(segment(client, tcp::syn));
  gates[5].up = false;
  network = [](Ipv4 from, Ipv4 /*to*/) { return from == balancer_at(1) ? std::nullopt : std::optional(Duration{}); };
  run_for(1500ms);
  for (const Segment& syn : other_syns) ASSERT_TRUE(send(syn).next_hop);
  for (int copy = 0; copy < 2; ++copy) {
    for (const Segment& syn : its_syns) EXPECT_EQ(send(syn).reason, Drop::out_of_order);
    run_for(1s);
  }
  run_for(500ms);
  for (const Segment& syn : its_syns) EXPECT_TRUE(send(syn).next_hop);
}

TEST_F(HealthTest, ASynsWaitsForOneLostGateAfterAnotherDoNotAddUp) {
  run_for(10s);
  const Segment syn = segment(0, tcp::syn);
  const auto is_placed = [&] {
    nodes[0].view.tables().moves.set_rehashing(true);
    send(syn);
    run_for(150ms);
    return std::ranges::any_of(gates, [](const ScriptedGate& gate) { return gate.placed != 0; });
  };
  std::vector<bool> tries;
  for (int second = 0; second < 5; ++second) {
    gates[tables_choice(syn)].up = false;
    nodes[0].view.tables().moves.note_slot(scale(hash_of(syn).high(), 65'521), backend_id(tables_choice(syn)));
    run_for(900ms);
    tries.push_back(is_placed());
  }
  EXPECT_THAT(tries, ElementsAre(false, false, false, false, true));
}

TEST_F(HealthTest, ABalancerThatStartsJustAfterADrainOffersASynToTheGateThatHadItsSlot) {
  const Segment syn = segment(0, tcp::syn);
  const size_t first = tables_choice(syn);
  gates[first].claims.hold(claim_of(syn).whole_bucket());
  set_state(first, BackendState::draining);
  rebuild_table();
  start_balancer(0);
  run_for(1s);
  ASSERT_TRUE(nodes[0].machine->ready());
  ASSERT_NE(tables_choice(syn), first);
  send(syn);
  EXPECT_EQ(gates[first].packets.size(), 1);
}

TEST_F(HealthTest, ASilentGatesSynWaitsOnlyIfAPeerHasSentItACopy) {
  run_for(10s);
  std::vector<Segment> syns;
  for (uint32_t client = 0; syns.size() < 2; ++client) {
    if (tables_choice(segment(client)) == 5) syns.push_back(segment(client, tcp::syn));
  }
  nodes[1].view.tables().recent_syns.add(hash_of(syns[0]), syns[0].seq, backend_id(5));
  gates[5].up = false;
  run_for(1s);
  const auto is_placed = [&](const Segment& syn) {
    for (ScriptedGate& gate : gates) gate.placed = 0;
    send(syn);
    run_for(150ms);
    return std::ranges::any_of(gates, [](const ScriptedGate& gate) { return gate.placed != 0; });
  };
  EXPECT_FALSE(is_placed(syns[0]));
  EXPECT_TRUE(is_placed(syns[1]));
  run_for(1700ms);
  EXPECT_TRUE(is_placed(syns[0]));
}

// The rig's gates go on accepting, as a paused one does.
TEST_F(HealthTest, AGateThatIsRemovedOrMissesItsDrainIsSentNoCopyOfAPeersSynAndNorIsAnother) {
  for (const auto& [gate, state] : {std::pair{5U, BackendState::draining}, {6U, BackendState::removed}}) {
    run_for(10s);
    std::vector<Segment> syns;
    for (uint32_t client = 0; syns.size() < 2; ++client) {
      if (tables_choice(segment(client)) == gate) syns.push_back(segment(client, tcp::syn));
    }
    nodes[1].view.tables().recent_syns.add(hash_of(syns[0]), syns[0].seq, backend_id(gate));
    gates[gate].claims.hold(claim_of(syns[0]).whole_bucket());
    set_state(gate, state);
    run_for(500ms);
    nodes[0].machine->handle_table(build_table(*nodes[0].machine->take_new_set()));
    const auto goes_anywhere = [&](const Segment& syn) {
      const size_t before = total(&ScriptedGate::packets);
      send(syn);
      run_for(150ms);
      return total(&ScriptedGate::packets) != before;
    };
    EXPECT_FALSE(goes_anywhere(syns[0])) << gate;
    EXPECT_TRUE(goes_anywhere(syns[1])) << gate;
  }
}

TEST_F(HealthTest, AClientThatDialsADeadGateAfterItsFirstMissedPollIsServedAtItsSecondTry) {
  run_for(10s);
  const Segment syn = segment(0, tcp::syn);
  ScriptedGate& dead = gates[tables_choice(syn)];
  dead.up = false;
  await_missed_poll(tables_choice(syn));
  send(syn);
  ASSERT_EQ(dead.packets.size(), 1);
  run_for(1s);
  send(syn);
  run_for(20ms);
  EXPECT_EQ(gates[tables_choice(syn)].placed, 1);
}

TEST_F(HealthTest, AGateWhoseProcessIsOnlyLateGetsItsSynsAtOnce) {
  run_for(10s);
  const Segment syn = segment(0, tcp::syn);
  ScriptedGate& late = gates[tables_choice(syn)];
  late.blocked_port = data_port;
  await_missed_poll(tables_choice(syn));
  send(syn);
  EXPECT_EQ(std::pair(late.packets.size(), late.placed), std::pair(2UL, 1UL));
}

TEST_F(HealthTest, ABalancerThatStartsAsAGateIsRemovedLeavesTheCopiesOfItsSynsToItsPeers) {
  run_for(10s);
  set_state(5, BackendState::removed);
  run_for(300ms);
  rebuild_table();
  start_balancer(0);
  run_for(2s);
  EXPECT_FALSE(nodes[0].machine->ready());
  run_for(1s);
  EXPECT_TRUE(nodes[0].machine->ready());
}

TEST_F(HealthTest, NoneOfTheSynsOfTwoBusySecondsIsForgotten) {
  constexpr uint32_t clients = 3'000;
  for (uint32_t client = 0; client < clients; ++client) send(segment(client, tcp::syn));
  run_for(2s);
  const RecentSyns& syns = nodes[0].view.tables().recent_syns;
  for (uint32_t client = 0; client < clients; ++client)
    EXPECT_TRUE(syns.find(hash_of(segment(client)), segment(client).seq).is_awaited) << client;
}

TEST_F(HealthTest, ARelayDropsTheCopyOfASynThatItTookToAGateThatIsNowSilent) {
  const Bytes syn = build_segment(segment(0, tcp::syn));
  const auto relay = [&] {
    Arrival arrival;
    return decide_packet(nodes[0].view, syn.data(), std::to_address(syn.end()), arrival, {backend_id(5), Leg::detour});
  };
  ASSERT_EQ(relay().next_hop, gate_at(5));
  gates[5].up = false;
  run_for(2s);
  EXPECT_EQ(relay().reason, Drop::out_of_order);
  run_for(2s);
  EXPECT_TRUE(relay().next_hop && relay().next_hop != gate_at(5));
}

TEST_F(HealthTest, AGateWithABlockedDataPortThatThenCrashesIsSilent) {
  gates[5].blocked_port = data_port;
  run_for(3s);
  gates[5].up = false;
  run_for(3s);
  EXPECT_EQ(load().silent_backends, 1);
}

TEST_F(HealthTest, AStartingBalancerSendsNoSynToADataPortThatItHasNotTried) {
  gates[5].blocked_port = data_port;
  start_balancer(0);
  for (int tick = 0; tick < 200; ++tick) {
    run_for(10ms);
    ASSERT_FALSE(nodes[0].machine->ready() && spread(chat, 1'000).contains(5)) << tick;
  }
  EXPECT_TRUE(nodes[0].machine->ready());
  EXPECT_EQ(spread(chat).size(), 99);
}

TEST_F(HealthTest, ALookupGetsRoundABlockedControlPort) {
  own(5, segment(0));
  gates[5].blocked_port = control_port;
  run_for(1s);
  send(segment(0));
  run_for(50ms);
  EXPECT_EQ(gates[5].packets.size(), 1);
}

TEST_F(HealthTest, ABalancerThatHearsNobodyWithdrawsAndReturnsWithThePath) {
  const auto whole = std::exchange(network, [](Ipv4 from, Ipv4 to) {
    return from == balancer_at(0) || to == balancer_at(0) ? std::nullopt : std::optional(Duration{});
  });
  run_for(900ms);
  EXPECT_TRUE(nodes[0].machine->ready());
  run_for(500ms);
  EXPECT_FALSE(nodes[0].machine->ready());
  EXPECT_TRUE(nodes[1].machine->ready());
  own(5, segment(0));
  run_for(5s);
  network = whole;
  run_for(500ms);
  EXPECT_TRUE(nodes[0].machine->ready());
  EXPECT_EQ(load().claims, 1);
}

TEST_F(HealthTest, ABalancerThatDropsAllThatItIsSentStaysInService) {
  network = [&](Ipv4 /*from*/, Ipv4 to) -> std::optional<Duration> {
    if (to != balancer_at(0)) return 0ms;
    nodes[0].machine->handle_lost_answers();
    return std::nullopt;
  };
  run_for(5s);
  EXPECT_TRUE(nodes[0].machine->ready());
}

TEST(OnlyBalancer, StaysInServiceThoughItHearsNobody) {
  BalancerRig rig(1, 3);
  rig.network = [](Ipv4 /*from*/, Ipv4 /*to*/) { return std::nullopt; };
  rig.run_for(5s);
  EXPECT_TRUE(rig.nodes[0].machine->ready());
}

TEST_F(HealthTest, AStormOfChangesIsLoggedWithinABudgetAndTheRestAreCounted) {
  afflict(0, {chat, Ill::blocked});
  afflict(0, {chat, Ill::not_ready});
  afflict(0, {chat, Ill::not_wired});
  run_for(2s);
  const std::vector<std::string> lines = news();
  EXPECT_LT(lines.size(), 130);
  EXPECT_THAT(lines.back(), HasSubstr("more changes"));
}

}  // namespace
}  // namespace hover::testing
