// A 5-tuple is used again and again, and what its last connection left must not mislead the next one's packets.
#include "daemon/queue_age.hpp"
#include "unit/balancer_rig.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

struct ReusedPort : ::testing::Test, BalancerRig {
  ReusedPort() : BalancerRig(1, 8) {}

  void bury(size_t gate) {
    gates[gate].claims.hold(claim_of(segment(0)));
    gates[gate].judge = [](const Lookup& /*lookup*/) { return LookupAnswer{0, Ownership::remnant}; };
  }
  void delay(size_t gate, Duration by) {
    network = [=](Ipv4 from, Ipv4 /*to*/) { return from == gate_at(gate) ? by : Duration{}; };
  }
  // Leaves the balancer with an entry for segment(0), whose gate then falls silent.
  void track_and_silence(size_t gate) {
    own(gate, segment(0));
    run_for(500ms);
    send(segment(0));
    gates[gate].up = false;
    run_for(1s);
  }
  // The gates that get it with no wait.
  std::vector<size_t> receivers_of(const Segment& packet) {
    for (ScriptedGate& gate : gates) gate.packets.clear();
    send(packet);
    std::vector<size_t> receivers;
    for (size_t gate = 0; gate < gates.size(); ++gate)
      receivers.insert(receivers.end(), gates[gate].packets.size(), gate);
    return receivers;
  }

  size_t former = other_gate(segment(0));
  size_t live = other_gate(segment(0), 2);
};

TEST_F(ReusedPort, AClosedRecordWaitsForASlowerGateWithTheSocket) {
  bury(former);
  own(live, segment(0));
  run_for(500ms);
  delay(live, 300ms);
  send(segment(0));
  run_for(1s);
  EXPECT_EQ(gates[former].packets.size(), 0);
  EXPECT_EQ(gates[live].packets.size(), 1);
}

TEST_F(ReusedPort, AClosedRecordComesAfterAHandshake) {
  bury(former);
  gates[tables_choice(segment(0))].judge = [](const Lookup&) { return LookupAnswer{0, Ownership::half_open}; };
  run_for(500ms);
  send(segment(0));
  run_for(1s);
  EXPECT_EQ(gates[former].packets.size(), 0);
  EXPECT_EQ(gates[tables_choice(segment(0))].packets.size(), 1);
}

TEST_F(ReusedPort, AClosedRecordAloneGetsThePacketButNoEntry) {
  bury(former);
  run_for(500ms);
  send(segment(0));
  EXPECT_EQ(gates[former].packets.size(), 1);
  EXPECT_FALSE(send(segment(0)).next_hop);
}

TEST_F(ReusedPort, AnEntryFollowsBothNumbersAndFitsNoOtherAck) {
  own(former, segment(0));
  run_for(500ms);
  Segment next = segment(0);
  send(next);
  for (int step = 0; step < 100; ++step) {
    (step % 2 == 0 ? next.seq : next.ack) += 200'000;
    ASSERT_EQ(send(next).next_hop, gate_at(former));
  }
  gates[former].up = false;
  next.ack += 1 << 20;
  EXPECT_FALSE(send(next).next_hop);
}

TEST_F(ReusedPort, AnAckThatLeapsStillReachesAGateWhoseProcessIsDown) {
  track_and_silence(live);
  Segment next = segment(0);
  next.ack += 4 << 20;
  EXPECT_EQ(receivers_of(next), std::vector{live});

  for (ScriptedGate& gate : gates) gate.up = false;
  run_for(3s);
  next.ack += 4 << 20;
  EXPECT_EQ(receivers_of(next), std::vector{live}) << "with nobody left to ask";
}

TEST_F(ReusedPort, AnEntryFollowsLeapAfterLeapButNoAckThatIsBeyondAnyWindow) {
  track_and_silence(live);
  Segment next = segment(0);
  for (int leap = 0; leap < 200; ++leap) {
    next.ack += 15 << 20;
    EXPECT_EQ(receivers_of(next), std::vector{live});
    EXPECT_EQ(send(next).next_hop, gate_at(live));
  }
  next.ack += 64 << 20;
  EXPECT_TRUE(receivers_of(next).empty());
}

TEST_F(ReusedPort, ALeapThatWasQueuedBehindAnotherFollowsTheEntryThatTheOtherMoved) {
  track_and_silence(live);
  Segment next = segment(0);
  next.ack += 4 << 20;
  Referral queued{.bytes = build_segment(next)};
  queued.slow_task =
      decide_packet(nodes[0].view, queued.bytes.data(), std::to_address(queued.bytes.end()), queued.arrival).slow_task;
  ASSERT_EQ(receivers_of(next), std::vector{live});
  nodes[0].machine->handle_referral(queued, now);
  run_for(10ms);
  EXPECT_EQ(gates[live].packets.size(), 2);
}

TEST_F(ReusedPort, AnAckWithinAWindowOfASilentGatesEntryGoesToAGateThatOwnsIt) {
  track_and_silence(former);
  gates[live].claims.hold(claim_of(segment(0)).whole_bucket());
  gates[live].judge = [](const Lookup&) { return LookupAnswer{0, Ownership::established}; };
  run_for(500ms);
  Segment next = segment(0);
  next.ack += 4 << 20;
  EXPECT_EQ(receivers_of(next), std::vector{live});
}

TEST_F(ReusedPort, AnAckThatLeapsWaitsWhileTwoSilentGatesClaimItsFlow) {
  gates[live].claims.hold(claim_of(segment(0)));
  track_and_silence(former);
  gates[live].up = false;
  run_for(2s);
  Segment next = segment(0);
  next.ack += 4 << 20;
  EXPECT_TRUE(receivers_of(next).empty());
  run_for(3s);
  EXPECT_EQ(total(&ScriptedGate::packets), 0);
}

TEST_F(ReusedPort, AfterANewSynEvenBothNumbersOfTheOldEntryNeedALookup) {
  track_and_silence(former);
  const size_t fresh = tables_choice(segment(0));
  send(segment(0, tcp::syn));
  EXPECT_EQ(receivers_of(segment(0)), std::vector{former}) << "the SYN was a fake";
  EXPECT_EQ(send(segment(0)).next_hop, gate_at(former));

  run_for(5s);
  send(segment(0, tcp::syn));
  gates[fresh].judge = [](const Lookup&) { return LookupAnswer{0, Ownership::established}; };
  EXPECT_EQ(receivers_of(segment(0)), std::vector{fresh});
}

// Linux starts a port's next connection 65,537 further on. Here its cookie falls near the last one's by chance.
struct NextConnection : ReusedPort {
  // The first segment of a connection that `gate` alone owns.
  Segment open_at(size_t gate) {
    Segment first = segment(0);
    first.seq |= 1 << 19;
    const uint32_t seal = Sealing{}.seal(nodes[0].view.tables().key, hash_of(first), first.seq - 1, 0);
    first.ack = Cookie{backend_id(gate), seal, 0}.write(hash_of(first), first.seq - 1) + 1;
    gates[gate].judge = [first](const Lookup& lookup) {
      return LookupAnswer{0, lookup.ack == first.ack ? Ownership::established : Ownership::none};
    };
    return first;
  }
  static Segment late_segment(Segment first, uint32_t ack) {
    first.seq -= 65'538;
    first.ack = ack;
    return first;
  }
  bool ever_arrives(const Segment& sent) {
    run_for(3s);
    return std::ranges::any_of(
        gates, [&](const ScriptedGate& gate) { return std::ranges::count(gate.packets, build_segment(sent)) != 0; });
  }
};

TEST_F(NextConnection, ItsEntryTakesAKeepaliveButNoLateSegmentOfTheLastOne) {
  gates[live].claims.hold(claim_of(segment(0)).whole_bucket());
  run_for(500ms);
  for (const size_t gate : {tables_choice(segment(0)), live}) {
    Segment first = open_at(gate);
    ASSERT_EQ(bool{send(first).next_hop}, gate != live) << "a cookie makes one entry, and a lookup the other";
    const Segment near = late_segment(first, first.ack + 1'000);
    send(near);
    EXPECT_FALSE(ever_arrives(near));

    gates[gate].up = false;
    run_for(1s);
    const Segment leap = late_segment(first, first.ack + (4 << 20));
    send(leap);
    EXPECT_FALSE(ever_arrives(leap));
    --first.seq;
    EXPECT_EQ(send(first).next_hop, gate_at(gate));
  }
}

TEST_F(NextConnection, AnEntryThatIsMadeInMidStreamTakesNoLateSegmentEither) {
  Segment later = open_at(tables_choice(segment(0)));
  const Segment late = late_segment(later, later.ack + 1'000);
  later.seq += 100;
  ASSERT_EQ(receivers_of(later).size(), 1);
  send(late);
  EXPECT_FALSE(ever_arrives(late));

  later.ack += 2 << 16;
  ASSERT_TRUE(send(later).next_hop);
  const Segment after_move = late_segment(later, later.ack + 1'000);
  send(after_move);
  EXPECT_FALSE(ever_arrives(after_move));
}

TEST_F(ReusedPort, AnEntryThatALeapMakesAnewStillTakesRetransmissions) {
  own(former, segment(0));
  run_for(500ms);
  send(segment(0));
  Segment leap = segment(0);
  leap.seq += 200'000;
  leap.ack += 4 << 20;
  ASSERT_EQ(receivers_of(leap), std::vector{former});
  gates[former].up = false;
  run_for(1s);
  leap.seq -= 200'000;
  EXPECT_EQ(send(leap).next_hop, gate_at(former));
}

// The next connection opens by another balancer, and its numbers fit the last one's entry by chance.
TEST_F(ReusedPort, AnEntryLeadsNowhereOnceItsConnectionHasEnded) {
  own(former, segment(0));
  run_for(500ms);
  send(segment(0));
  run_for(30s);
  ASSERT_EQ(send(segment(0)).next_hop, gate_at(former));
  gates[former].claims.release(claim_of(segment(0)));
  gates[former].judge = [](const Lookup& /*lookup*/) { return LookupAnswer{}; };
  run_for(30s);
  own(live, segment(0));
  run_for(500ms);
  EXPECT_EQ(receivers_of(segment(0)), std::vector{live});
}

TEST_F(ReusedPort, NorDoesItInTheSecondsAfterThat) {
  own(former, segment(0));
  run_for(500ms);
  send(segment(0));
  gates[former].claims.release(claim_of(segment(0)));
  gates[former].judge = [](const Lookup& /*lookup*/) { return LookupAnswer{}; };
  own(live, segment(0));
  KNOWN_ISSUE("Chance", EXPECT_EQ(receivers_of(segment(0)), std::vector{live}));
}

TEST_F(NextConnection, ItsLookupTakesNoLateSegmentOfTheLastOneAlong) {
  const Segment first = open_at(live);
  gates[live].claims.hold(claim_of(first));
  run_for(500ms);
  const Segment late = late_segment(first, first.ack ^ 1 << 19);
  offer(first);
  send(late);
  EXPECT_TRUE(ever_arrives(first));
  EXPECT_FALSE(ever_arrives(late));
}

TEST_F(ReusedPort, ASynThatAClaimantKeepsForSecondsGoesByTheTable) {
  const Segment syn = segment(0, tcp::syn);
  gates[former].claims.hold(claim_of(syn));
  run_for(500ms);
  for (int copy = 0; copy < 5; ++copy) {
    send(syn);
    run_for(1s);
  }
  EXPECT_EQ(gates[former].packets.size(), 4);
  EXPECT_EQ(gates[tables_choice(syn)].packets.size(), 1);
}

TEST_F(ReusedPort, AHeldPacketIsNotSentOnAfterAPause) {
  own(live, segment(0));
  run_for(500ms);
  delay(live, 20ms);
  send(segment(0));
  now += 5s;
  run_for(100ms);
  EXPECT_EQ(gates[live].packets.size(), 0);
  EXPECT_EQ(send(segment(0)).next_hop, gate_at(live));
}

TEST_F(ReusedPort, ASynIsOfferedToEachClaimantBeforeTheTablePlacesIt) {
  const Segment syn = segment(0, tcp::syn);
  for (const size_t gate : {former, live}) {
    gates[gate].claims.hold(claim_of(syn));
    gates[gate].bounces = true;
  }
  run_for(500ms);
  send(syn);
  run_for(50ms);
  for (const size_t gate : {former, live, tables_choice(syn)})
    EXPECT_EQ(std::ranges::count(gates[gate].packets, build_segment(syn)), 1) << gate;
}

TEST_F(ReusedPort, ACopyOfASynFollowsTheFirstForAFewSeconds) {
  const Segment syn = segment(0, tcp::syn);
  const Ipv4 first = send(syn).next_hop;
  gates[tables_choice(syn)].ailments = {{{syn.destination_port, true}, Ill::not_ready}};
  run_for(2900ms);
  const Verdict copy = send(syn);
  EXPECT_EQ(copy.next_hop, first);
  EXPECT_EQ(copy.label.evidence, Evidence::tracked);
  run_for(1200ms);
  EXPECT_NE(send(syn).next_hop, first);
}

TEST_F(ReusedPort, ACopyOfASilentGatesSynWaitsWhetherOrNotItsProgramsRun) {
  const Segment syn = segment(0, tcp::syn);
  const size_t first = tables_choice(syn);
  for (const bool programs_run : {true, false}) {
    ASSERT_EQ(send(syn).next_hop, gate_at(first));
    gates[first].up = false;
    gates[first].answers_knocks = programs_run;
    run_for(2s);
    ASSERT_EQ(load().silent_backends, 1);
    const Verdict copy = send(syn);
    EXPECT_NE(copy.next_hop, gate_at(first));
    EXPECT_FALSE(copy.next_hop);
    EXPECT_EQ(copy.reason, Drop::out_of_order);
    run_for(2100ms);
    const Ipv4 later = send(syn).next_hop;
    EXPECT_TRUE(later && later != gate_at(first));
    gates[first].up = true;
    run_for(5s);
  }
}

TEST_F(ReusedPort, ASynsTryAt3sWaitsForASilentGateOnlyIfThatHadALaterCopyToo) {
  for (const uint32_t copies : {1, 2}) {
    const Segment syn = segment(copies, tcp::syn);
    const size_t first = tables_choice(syn);
    ASSERT_EQ(send(syn).next_hop, gate_at(first));
    run_for(1s);
    if (copies == 2) send(syn);
    gates[first].up = false;
    run_for(1700ms);
    EXPECT_EQ(send(syn).reason, Drop::out_of_order);
    run_for(200ms);
    EXPECT_EQ(send(syn).reason, copies == 2 ? Drop::out_of_order : Drop::none);
    gates[first].up = true;
    run_for(15s);
  }
}

// Its crash is noticed only after the client's second try, as in a large fleet. The try after this one is at 7 s.
TEST_F(ReusedPort, AClientThatSentTwoTriesToADeadGateIsServedAtItsThird) {
  const Segment syn = segment(0, tcp::syn);
  ScriptedGate& dead = gates[tables_choice(syn)];
  send(syn);
  run_for(990ms);
  dead.up = false;
  send(syn);
  run_for(2s);
  ASSERT_EQ(dead.packets.size(), 2);
  KNOWN_ISSUE("Handshakes", EXPECT_EQ(send(syn).reason, Drop::none));
}

TEST_F(ReusedPort, ASynThatWasOnlyOfferedToASilentGateDoesNotWaitForIt) {
  const Segment syn = segment(0, tcp::syn);
  gates[former].claims.hold(claim_of(syn));
  run_for(10s);
  ASSERT_EQ(receivers_of(syn), std::vector{former});
  gates[former].up = false;
  run_for(1s);
  EXPECT_EQ(receivers_of(syn), std::vector{tables_choice(syn)});
}

// The first copy came by another balancer.
TEST_F(ReusedPort, AfterAChangeASynIsOfferedToTheGateThatWouldHaveAnsweredItsFirstCopy) {
  const size_t first = tables_choice(segment(0));
  std::vector<Segment> syns;
  for (uint32_t client = 0; syns.size() < 3; ++client) {
    if (tables_choice(segment(client)) == first) syns.push_back(segment(client, tcp::syn));
  }
  run_for(10s);
  gates[first].bounces = true;
  for (const size_t answered : {0, 2}) gates[first].claims.hold(claim_of(syns[answered]).whole_bucket());
  const auto is_offered = [&](const Segment& syn) {
    send(syn);
    run_for(20ms);
    EXPECT_EQ(std::ranges::count(gates[tables_choice(syn)].packets, build_segment(syn)), 1);
    return std::ranges::count(gates[first].packets, build_segment(syn)) == 1;
  };
  gates[first].ailments = {{{syns[0].destination_port, true}, Ill::not_ready}};
  run_for(3s);
  EXPECT_TRUE(is_offered(syns[0]));
  EXPECT_FALSE(is_offered(syns[1])) << "it has answered no SYN in that bucket";
  run_for(6s);
  EXPECT_FALSE(is_offered(syns[2]));
}

// That gate may have answered a first copy since it was last polled.
TEST_F(ReusedPort, JustAfterAChangeASynIsOfferedEvenToAGateThatClaimsNothing) {
  const Segment syn = segment(0, tcp::syn);
  const size_t first = tables_choice(syn);
  run_for(10s);
  set_state(first, BackendState::draining);
  for (int tick = 0; tick < 100 && tables_choice(syn) == first; ++tick) run_for(10ms);
  ASSERT_NE(tables_choice(syn), first);
  EXPECT_EQ(receivers_of(syn), std::vector{first});
}

// That gate had the slot only under the set that the balancer missed.
TEST_F(ReusedPort, ABalancerThatHasSleptThroughTwoChangesOffersASynToEveryGateThatMayHaveAnswered) {
  const Segment syn = segment(0, tcp::syn);
  run_for(10s);
  gates[live].claims.hold(claim_of(syn).whole_bucket());
  set_state(former, BackendState::draining);
  set_state(former, BackendState::active);
  now += 2s;
  run_for(1s);
  EXPECT_EQ(receivers_of(syn), std::vector{live});
}

TEST_F(ReusedPort, InAFloodANewBalancerStillOffersTheSynsThatItHasSeenMove) {
  const Segment moved = segment(0, tcp::syn);
  const size_t first = tables_choice(moved);
  uint32_t client = 1;
  while (tables_choice(segment(client)) == first) ++client;
  gates[first].claims.hold(claim_of(moved).whole_bucket());
  start_balancer(0);
  run_for(1s);
  gates[first].ailments = {{{moved.destination_port, true}, Ill::not_ready}};
  run_for(1s);
  Tables& tables = nodes[0].view.tables();
  ASSERT_TRUE(tables.moves.is_new());
  for (Credits& credits : tables.credits) credits.claimed_syns.set(0);
  const Verdict offer = send(moved);
  EXPECT_EQ(std::pair(offer.next_hop, offer.label.evidence), std::pair(gate_at(first), Evidence::tracked));
  EXPECT_TRUE(send(segment(client, tcp::syn)).next_hop);
}

struct OffersInAFlood : ReusedPort {
  // One tick's part of 20,000 fakes a second, and if it `repeats`, those of 0.2 s before.
  void flood(bool repeats) {
    run_for(tick_interval);
    for (int count = 0; count < 200; ++count) {
      offer(segment(++fakes, tcp::syn));
      if (repeats) offer(segment(fakes - 4'000, tcp::syn));
    }
  }

  // Returns how many of a client's two tries go to the table's choice, while the `first` gate is offered none.
  size_t tries_that_pass(size_t first, const Segment& syn, bool repeats) {
    for (int tries = 0; tries < 2; ++tries) {
      for (int ticks = 0; ticks < 100; ++ticks) flood(repeats);
      send(syn);
    }
    const auto copies_at = [&](size_t gate) { return std::ranges::count(gates[gate].packets, build_segment(syn)); };
    return copies_at(first) == 0 ? copies_at(tables_choice(syn)) : 0;
  }

  uint32_t fakes = 10'000;
};

TEST_F(OffersInAFlood, AMovedSynIsOfferedToItsFormerGateThoughTheFloodRepeatsItsSyns) {
  const Segment syn = segment(0, tcp::syn);
  const size_t first = tables_choice(syn);
  run_for(10s);
  for (size_t gate = 0; gate < gates.size(); ++gate) {
    gates[gate].streams = true;
    if (gate == former) continue;
    for (uint32_t bucket = 0; bucket < Claim::buckets; ++bucket) gates[gate].claims.hold(ClaimKey::of_bucket(bucket));
    gates[gate].ailments = {{{syn.destination_port, true}, Ill::not_ready}};
  }
  run_for(2s);
  ASSERT_EQ(tables_choice(syn), former);
  EXPECT_EQ(tries_that_pass(first, syn, true), 0);
}

TEST_F(OffersInAFlood, ANewBalancerOffersASynToTheGateThatAnsweredIt) {
  const Segment syn = segment(0, tcp::syn);
  gates[former].claims.hold(claim_of(syn).whole_bucket());
  start_balancer(0);
  run_for(1s);
  KNOWN_ISSUE("Handshakes", EXPECT_EQ(tries_that_pass(former, syn, false), 0));
}

// A balancer that is needed takes traffic before it has given such a gate up.
TEST_F(ReusedPort, ANewBalancerOffersNoSynToAGateThatHasMissedAllItsPolls) {
  const Segment syn = segment(0, tcp::syn);
  const size_t dead = tables_choice(syn);
  gates[dead].up = false;
  start_balancer(0);
  set_state(dead, BackendState::draining);
  for (int tick = 0; tick < 100 && !nodes[0].machine->ready(); ++tick) {
    run_for(10ms);
    if (const SharedSet set = nodes[0].machine->take_new_set()) nodes[0].machine->handle_table(build_table(*set));
  }
  ASSERT_TRUE(nodes[0].machine->ready());
  ASSERT_FALSE(nodes[0].view.tables().route(backend_id(dead)).silent);
  for (ScriptedGate& gate : gates) gate.bounces_offers = true;
  send(syn);
  run_for(20ms);
  EXPECT_EQ(gates[dead].packets.size(), 0);
  EXPECT_EQ(gates[tables_choice(syn)].placed, 1);
}

TEST_F(ReusedPort, ANewBalancerThatHasReachedNoGateTakesNoTrafficUntilTheyAreSilent) {
  for (ScriptedGate& gate : gates) gate.up = false;
  start_balancer(0);
  set_state(0, BackendState::draining);
  for (int tick = 0; tick < 300 && !nodes[0].machine->ready(); ++tick) {
    run_for(10ms);
    if (const SharedSet set = nodes[0].machine->take_new_set()) nodes[0].machine->handle_table(build_table(*set));
  }
  ASSERT_TRUE(nodes[0].machine->ready());
  EXPECT_TRUE(nodes[0].view.tables().route(backend_id(1)).silent);
}

TEST_F(ReusedPort, ASegmentThatFitsAnEntryEndsNoOtherGatesHandshakeOnTheCookieAlone) {
  own(former, segment(0));
  run_for(500ms);
  send(segment(0));
  gates[former].bounces = true;
  gates[former].judge = [](const Lookup&) { return LookupAnswer{}; };
  const size_t stranger = tables_choice(segment(0));
  gates[stranger].judge = [](const Lookup&) { return LookupAnswer{0, Ownership::half_open}; };
  send(segment(0));
  run_for(3s);
  EXPECT_FALSE(gates[stranger].asked.empty());
  EXPECT_EQ(gates[stranger].packets.size(), 0);
}

TEST(PeersEntry, DecidesBetweenACookieAndTheClaimOfABackendThatHasLostItsConnection) {
  for (const bool is_tracked : {false, true}) {
    BalancerRig rig(2, 8);
    const Segment segment = rig.segment(0);
    const size_t former = rig.other_gate(segment);
    rig.gates[former].claims.hold(rig.claim_of(segment));
    auto& stranger = rig.gates[rig.tables_choice(segment)];
    stranger.judge = [](const Lookup&) { return LookupAnswer{0, Ownership::half_open}; };
    rig.run_for(500ms);
    const Numbers numbers{Proof::seq_and_ack, segment.seq, segment.ack};
    const Tracked entry = Tracked::make(rig.hash_of(segment), numbers, backend_id(former));
    if (is_tracked) bucket_of(rig.nodes[1].view, rig.hash_of(segment)).set(0, entry);
    rig.send(segment);
    rig.run_for(is_tracked ? 3s : 150ms);
    EXPECT_EQ(stranger.packets.size(), is_tracked ? 0 : 1);
  }
}

TEST(QueueAge, WhatWaitedThroughAPauseIsStaleUntilTheQueueIsEmpty) {
  Instant time;
  QueueAge age(4096, 2s, time);
  EXPECT_FALSE(age.are_stale(1, time, time));
  time += 10s;
  EXPECT_TRUE(age.are_stale(batch_size, time, time));
  EXPECT_TRUE(age.are_stale(3, time, time));
  EXPECT_FALSE(age.are_stale(3, time, time));
}

TEST(PauseWatch, OnlyWhatWaitedThroughAPauseIsStale) {
  Instant time;
  PauseWatch watch(1'000'000, 750ms, time);
  for (int batch = 0; batch < 200; ++batch) {
    time += 10ms;
    ASSERT_FALSE(watch.are_stale(batch_size, time, time));
  }
  time += 1s;
  EXPECT_TRUE(watch.are_stale(batch_size, time, time));
  EXPECT_TRUE(watch.are_stale(3, time, time));
  EXPECT_FALSE(watch.are_stale(3, time, time));
}

TEST(QueueAge, AQueueThatNeverEmptiesButMovesIsNotStale) {
  Instant time;
  QueueAge age(4096, 2s, time);
  for (int batch = 0; batch < 10'000; ++batch) {
    time += 10ms;
    ASSERT_FALSE(age.are_stale(batch_size, time, time));
  }
}

}  // namespace
}  // namespace hover::testing
