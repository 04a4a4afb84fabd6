// Whom a lookup asks, and when it may say that nobody owns a connection.
#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

struct InquiryTest : ::testing::Test, BalancerRig {
  explicit InquiryTest(size_t balancers = 1) : BalancerRig(balancers, 40) {}

  // The first segment after `gate`'s SYN-ACK, which is the only one that the gate recognises.
  Segment answer_cookie(size_t gate) {
    Segment ack = packet;
    ack.ack = Cookie{backend_id(gate), 5, 9}.write(hash_of(ack), ack.seq - 1) + 1;
    gates[gate].judge = [ack](const Lookup& lookup) {
      if (lookup.ack != ack.ack) return LookupAnswer{};
      return lookup.seq == ack.seq ? LookupAnswer{.ownership = Ownership::half_open}
                                   : LookupAnswer{.ownership = Ownership::unsure};
    };
    return ack;
  }
  void claim_bucket(size_t gate) { gates[gate].claims.hold(claim_of(packet).whole_bucket()); }
  void flood() {
    for (uint32_t fake = 1; fake < 3'000; ++fake) send(segment(fake));
  }
  [[nodiscard]] size_t asks_of(size_t gate) const {
    return std::ranges::count(gates[gate].asked, flow_of(packet), &Lookup::flow);
  }

  Segment packet = segment(0);
  size_t first = other_gate(packet, 1);
  size_t second = other_gate(packet, 2);
};

TEST_F(InquiryTest, AHandshakeWithTheTablesChoiceIsFoundInAFlood) {
  flood();
  EXPECT_EQ(send(answer_cookie(tables_choice(packet))).slow_task, SlowTask::handshake_lookup);
  EXPECT_EQ(gates[tables_choice(packet)].packets.size(), 1);
}

TEST_F(InquiryTest, AHandshakeWithABucketsClaimantIsFoundInAFloodAndTheOthersAreNotAsked) {
  for (const size_t gate : {first, second}) claim_bucket(gate);
  run_for(500ms);
  flood();
  EXPECT_EQ(send(answer_cookie(first)).slow_task, SlowTask::handshake_lookup);
  EXPECT_EQ(gates[first].packets.size(), 1);
  EXPECT_EQ(asks_of(second), 0);
}

TEST_F(InquiryTest, AHandshakeWhoseGateHasJustFallenIllIsFoundInAFlood) {
  const size_t gate = tables_choice(packet);
  gates[gate].ailments = {{{packet.destination_port, true}, Ill::not_accepting}};
  run_for(500ms);
  ASSERT_NE(tables_choice(packet), gate);
  flood();
  EXPECT_EQ(send(answer_cookie(gate)).slow_task, SlowTask::handshake_lookup);
  EXPECT_EQ(gates[gate].packets.size(), 1);
}

TEST_F(InquiryTest, AHandshakeIsFoundAmongTheResetsOfThePortsLastCall) {
  gates[first].claims.hold(claim_of(packet));
  run_for(500ms);
  for (Segment reset = segment(0, tcp::rst); reset.seq != packet.seq + 60'000; reset.seq += 1'000) send(reset);
  send(answer_cookie(tables_choice(packet)));
  EXPECT_EQ(gates[tables_choice(packet)].packets.size(), 1);
}

TEST_F(InquiryTest, FakesThatMatchClaimsAndWaitForAProofLeaveRoomForAClient) {
  constexpr uint32_t fakes = 15'000;
  for (uint32_t fake = 1; fake <= fakes; ++fake) gates[fake % gates.size()].claims.hold(claim_of(segment(fake)));
  own(first, packet);
  run_for(2s);
  vouches_for.reset();
  for (uint32_t fake = 1; fake <= fakes; ++fake) {
    if (fake % 80 == 0) run_for(10ms);
    Segment full = segment(fake);
    full.payload.resize(1'200);
    offer(full);
  }
  send(packet);
  EXPECT_EQ(gates[first].packets.size(), 1);
}

TEST_F(InquiryTest, ACookieAloneGetsNoGateAsked) {
  EXPECT_EQ(send(answer_cookie(first)).slow_task, SlowTask::best_effort_lookup);
  run_for(3s);
  EXPECT_EQ(asks_of(first), 0);
}

TEST_F(InquiryTest, ACookieAloneMakesAnOrphanOnlyIfItComesAgainWithinAnHourOfItsGatesBoot) {
  const auto orphans_after_a_copy = [&] {
    send(answer_cookie(first));
    run_for(2500ms);
    return total(&ScriptedGate::orphans);
  };
  const auto reboot = [&] {
    ++gates[first].life;
    run_for(1s);
  };
  reboot();
  EXPECT_EQ(orphans_after_a_copy(), 0);
  EXPECT_EQ(orphans_after_a_copy(), 1);
  now += 1h;
  run_for(5s);
  for (int copy = 0; copy < 2; ++copy) EXPECT_EQ(orphans_after_a_copy(), 1);
  reboot();
  EXPECT_EQ(orphans_after_a_copy(), 2);
  EXPECT_EQ(asks_of(first), 0);
}

TEST_F(InquiryTest, ABucketClaimThatComesDuringTheLookupIsPickedUpThoughLaterSegmentsFollow) {
  Segment ack = answer_cookie(first);
  send(ack);
  ack.seq += 100;
  send(ack);
  claim_bucket(first);
  run_for(500ms);
  EXPECT_EQ(gates[first].packets.size(), 2);
}

TEST_F(InquiryTest, AFirstSegmentThatComesLateIsAskedAboutAtOnceAndDeliveredFirst) {
  const size_t gate = tables_choice(packet);
  const Segment ack = answer_cookie(gate);
  Segment later = ack;
  later.seq += 100;
  offer(later);
  send(ack);
  EXPECT_EQ(gates[gate].packets, std::vector({build_segment(ack), build_segment(later)}));
}

TEST_F(InquiryTest, AKernelsHandshakeIsFoundByItsBucketClaimAlone) {
  claim_bucket(first);
  gates[first].judge = [](const Lookup& /*lookup*/) { return LookupAnswer{.ownership = Ownership::half_open}; };
  run_for(500ms);
  send(packet);
  run_for(200ms);
  EXPECT_EQ(gates[first].packets.size(), 1);
}

// In these a live or crashed connection's packet passes for the ACK of a cookie by chance.
TEST_F(InquiryTest, ACookieWaitsForASlowClaimant) {
  const Segment chance = answer_cookie(tables_choice(packet));
  own(first, chance);
  run_for(500ms);
  network = [&](Ipv4 from, Ipv4 /*to*/) { return from == gate_at(first) ? 400ms : 0ms; };
  send(chance);
  run_for(3s);
  EXPECT_EQ(gates[first].packets.size(), 1);
  EXPECT_EQ(total(&ScriptedGate::packets), 1);
}

TEST_F(InquiryTest, ACookieNeverBeatsASilentClaimant) {
  const Segment chance = answer_cookie(tables_choice(packet));
  own(first, chance);
  run_for(500ms);
  gates[first].up = false;
  for (int copy = 0; copy < 3; ++copy) {
    send(chance);
    run_for(3s);
  }
  EXPECT_EQ(total(&ScriptedGate::packets), 0);
}

TEST_F(InquiryTest, ACookieNeverBeatsAnotherGatesStampThoughThatGateSaysNo) {
  Segment chance = answer_cookie(tables_choice(packet));
  chance.timestamp = {1, Stamp{backend_id(first), 1}.write(hash_of(chance))};
  gates[first].bounces = true;
  send(chance);
  run_for(3s);
  EXPECT_EQ(gates[tables_choice(packet)].packets.size(), 0);
  EXPECT_EQ(gates[first].orphans.size(), 1);
}

TEST_F(InquiryTest, AKernelsClaimedHandshakeBeatsAChanceStamp) {
  gates[second].claims.hold(claim_of(packet));
  run_for(500ms);
  Segment ack = answer_cookie(second);
  ack.timestamp = {1, Stamp{backend_id(first), 1}.write(hash_of(ack))};
  gates[first].bounces = true;
  send(ack);
  EXPECT_EQ(gates[second].packets.size(), 1);
}

TEST_F(InquiryTest, ACookieWinsOnceAnEarlierConnectionsClaimantHasSaidNo) {
  gates[first].claims.hold(claim_of(packet));
  run_for(500ms);
  send(answer_cookie(tables_choice(packet)));
  EXPECT_EQ(gates[tables_choice(packet)].packets.size(), 1);
}

TEST_F(InquiryTest, AClaimantThatOwnsItIsTheOnlyGateAsked) {
  own(first, packet);
  run_for(500ms);
  send(packet);
  EXPECT_EQ(gates[first].packets.size(), 1);
  EXPECT_EQ(total(&ScriptedGate::asked), 1);
}

TEST_F(InquiryTest, TheTablesChoiceIsAskedAsSoonAsTheClaimantSaysNo) {
  gates[first].claims.hold(claim_of(packet));
  run_for(500ms);
  own(tables_choice(packet), packet);
  send(packet);
  EXPECT_EQ(gates[tables_choice(packet)].packets.size(), 1);
}

TEST_F(InquiryTest, ABareResetReachesTheTablesChoice) {
  own(first, packet);
  run_for(500ms);
  send(segment(0, tcp::rst));
  EXPECT_EQ(asks_of(tables_choice(packet)), 1);
}

TEST_F(InquiryTest, ABareResetIsKeptOnlyFromAGateThatWasTheSecondToAnswer) {
  Segment reset = segment(0, tcp::rst);
  RecentSyns& syns = nodes[0].view.tables().recent_syns;
  own(first, packet);
  run_for(500ms);
  for (const auto& [at_first_gate, asks] : {std::pair{3000ms, 0}, {100ms, 1}}) {
    ++reset.seq;
    syns.add(hash_of(reset), reset.seq - 1, backend_id(first));
    run_for(at_first_gate);
    for (int copy = 0; copy < 2; ++copy) syns.add(hash_of(reset), reset.seq - 1, backend_id(tables_choice(packet)));
    const auto before = asks_of(first);
    send(reset);
    EXPECT_EQ(asks_of(first), before + 1);
    EXPECT_EQ(asks_of(tables_choice(packet)), asks);
  }
}

TEST_F(InquiryTest, AnExplanationNamesAGateWhoseClaimsHaveYetToCome) {
  gates[first].up = false;
  start_balancer(0);
  run_for(3s);
  Channel& asker = gates[second].channel;
  asker.send(balancer_at(0), Query{.explain = Explain{1, flow_of(packet)}});
  nodes[0].machine->handle_message(gate_at(second), asker.take_outgoing().at(0).bytes, now);
  const auto answer = asker.receive(balancer_at(0), nodes[0].machine->take_datagrams().at(0).bytes);
  EXPECT_EQ(std::get<Answers>(answer.value().message).explanation.value().claimants, std::vector{gate_at(first)});
}

// `first` has rebooted, and still claims the connection. `second` claims its bucket.
struct Orphans : InquiryTest {
  explicit Orphans(size_t balancers = 1) : InquiryTest(balancers) {
    gates[first].claims.hold(claim_of(packet));
    claim_bucket(second);
    run_for(500ms);
  }

  size_t orphans_after(const Segment& sent) {
    send(sent);
    run_for(3s);
    return total(&ScriptedGate::orphans);
  }
};

TEST_F(Orphans, TheClaimantIsToldOnceEveryClaimantHasSaidNo) {
  send(packet);
  run_for(500ms);
  EXPECT_EQ(asks_of(second), 1);
  EXPECT_EQ(total(&ScriptedGate::orphans), 1);
  ASSERT_EQ(gates[first].orphans.size(), 1);
  EXPECT_EQ(tagged::encode(gates[first].orphans[0]), tagged::encode(Orphan{flow_of(packet), packet.seq, packet.ack}));
  EXPECT_EQ(total(&ScriptedGate::packets), 0);
}

TEST_F(Orphans, TheTrackedGateIsToldThoughItClaimsNothing) {
  const Segment other = segment(1);
  own(3, other);
  run_for(500ms);
  send(other);
  gates[3].claims = ConnectionTable(2);
  gates[3].judge = gates[second].judge;
  gates[3].bounces = true;
  run_for(6s);
  EXPECT_EQ(orphans_after(other), 1);
  EXPECT_TRUE(gates[3].orphans.at(0).tracked);
}

TEST_F(Orphans, NobodyIsToldWithoutEvidence) { EXPECT_EQ(orphans_after(segment(1)), 0); }

TEST_F(Orphans, AResetDrawsNone) { EXPECT_EQ(orphans_after(segment(0, tcp::rst | tcp::ack)), 0); }

TEST_F(Orphans, AnOwnerWhoseClaimIsStillOnItsWayIsFoundInstead) {
  const size_t owner = other_gate(packet, 3);
  own(owner, packet);
  EXPECT_EQ(orphans_after(packet), 0);
  EXPECT_EQ(gates[owner].packets.size(), 1);
}

TEST_F(Orphans, AnyMemberThatDoesNotAnswerItsPollBlocksIt) {
  gates[other_gate(packet, 3)].up = false;
  EXPECT_EQ(orphans_after(packet), 0);
  EXPECT_EQ(orphans_after(packet), 0);
}

TEST_F(Orphans, AnAnswerToAPollFromBeforeTheLookupDoesNotCount) {
  const size_t owner = other_gate(packet, 3);
  network = [&](Ipv4 from, Ipv4 /*to*/) { return from == gate_at(owner) ? 500ms : 0ms; };
  run_for(2s);
  own(owner, packet);
  EXPECT_EQ(orphans_after(packet), 0);
  EXPECT_EQ(gates[owner].packets.size(), 1);
}

TEST_F(Orphans, AClaimantThatNeverAnswersTheQuestionBlocksIt) {
  size_t heard = 0;
  network = [&](Ipv4 from, Ipv4 /*to*/) -> std::optional<Duration> {
    if (from == gate_at(second) && std::exchange(heard, asks_of(second)) != asks_of(second)) return std::nullopt;
    return 0ms;
  };
  EXPECT_EQ(orphans_after(packet), 0);
  EXPECT_EQ(asks_of(second), 3);
}

// A balancer that is behind can follow a removal and a return within one lookup, long after both were made.
TEST_F(Orphans, AnOwnerThatLeftAndCameBackMeanwhileHasNotSaidNo) {
  const size_t owner = other_gate(packet, 3);
  own(owner, packet);
  run_for(500ms);
  confirmed_ms_ago = 5'000;
  gates[owner].up = false;
  send(packet);
  set_state(owner, BackendState::removed);
  run_for(600ms);
  gates[owner].up = true;
  set_state(owner, BackendState::active);
  confirmed_ms_ago = 0;
  run_for(3s);
  EXPECT_EQ(total(&ScriptedGate::orphans), 0);
  EXPECT_EQ(orphans_after(packet), 0);
  EXPECT_EQ(gates[owner].packets.size(), 1);
}

TEST_F(Orphans, ABalancerThatIsUnsureOfItsSetTellsNobody) {
  ++vouches_for->counter;
  EXPECT_EQ(orphans_after(packet), 0);
  vouches_for.reset();
  EXPECT_EQ(orphans_after(packet), 0);
}

TEST_F(Orphans, AVouchThatWasDelayedProvesNothing) {
  network = [&](Ipv4 from, Ipv4 /*to*/) -> std::optional<Duration> { return from == controller ? 5s : 0s; };
  run_for(6s);
  EXPECT_EQ(orphans_after(packet), 0);
}

TEST_F(Orphans, AVouchThatRestsOnAnOldReadOfTheStoreProvesNothing) {
  confirmed_ms_ago = 5'000;
  EXPECT_EQ(orphans_after(packet), 0);
}

TEST_F(Orphans, AnUnsureAnswerBlocksAllButAStamp) {
  gates[second].judge = [](const Lookup& /*lookup*/) { return LookupAnswer{.ownership = Ownership::unsure}; };
  EXPECT_EQ(orphans_after(packet), 0);
  const size_t named = other_gate(packet, 3);
  gates[named].bounces = true;
  packet.timestamp = {1, Stamp{backend_id(named), 1}.write(hash_of(packet))};
  EXPECT_EQ(orphans_after(packet), 1);
  EXPECT_EQ(gates[named].orphans.size(), 1);
}

TEST_F(Orphans, FiveThousandAtOnceAreAllReportedInThreeSeconds) {
  constexpr uint32_t clients = 5'000;
  for (uint32_t client = 1; client < clients; ++client) {
    gates[first].claims.hold(claim_of(segment(client)));
    for (size_t gate = 0; gate < 5; ++gate)
      gates[(client + gate) % 40].claims.hold(claim_of(segment(client)).whole_bucket());
  }
  run_for(500ms);
  for (uint32_t client = 1; client < clients; ++client) send(segment(client));
  EXPECT_EQ(orphans_after(packet), clients);
}

// What tells a connection that has gone from its 5-tuple's next.
struct Records : Orphans {
  Records() : Orphans(2) { gates[first].bounces = true; }

  void track_at(size_t node, const Segment& sent) {
    const Tracked entry = Tracked::make(hash_of(sent), {Proof::seq_and_ack, sent.seq, sent.ack}, backend_id(first));
    bucket_of(nodes[node].view, hash_of(sent)).set(0, entry);
  }
  void stamp(Segment& sent) const { sent.timestamp = {1, Stamp{backend_id(first), 1}.write(hash_of(sent))}; }
  void silence(size_t gate) {
    gates[gate].up = false;
    run_for(3s);
  }

  size_t third = other_gate(packet, 3);
  Segment unclaimed = segment(1);
};

TEST_F(Records, APeersEntryIsEvidence) {
  track_at(1, unclaimed);
  ASSERT_EQ(orphans_after(unclaimed), 1);
  EXPECT_TRUE(gates[first].orphans.at(0).tracked);
}

TEST_F(Records, APeersEntryThatFitsOneNumberIsNone) {
  track_at(1, unclaimed);
  unclaimed.ack += 1 << 20;
  EXPECT_EQ(orphans_after(unclaimed), 0);
}

TEST_F(Records, AStampIsEvidenceAfterStampsAreTurnedOff) {
  nodes[0].view.tables().stamps.set(0);
  stamp(unclaimed);
  EXPECT_EQ(orphans_after(unclaimed), 1);
}

TEST_F(Records, AnEntryNeedsAnAnswerFromASilentGate) {
  silence(third);
  track_at(0, packet);
  track_at(1, packet);
  EXPECT_EQ(orphans_after(packet), 0);
}

TEST_F(Records, AStampDoesUnlessItsGateClaimsTheConnection) {
  silence(third);
  stamp(unclaimed);
  EXPECT_EQ(orphans_after(unclaimed), 0);
  stamp(packet);
  EXPECT_EQ(orphans_after(packet), 1);
}

TEST_F(Records, ASilentGateThatClaimedTheBucketStillBlocksIt) {
  silence(second);
  stamp(packet);
  EXPECT_EQ(orphans_after(packet), 0);
}

TEST_F(Records, ASilentGateThatClaimedTheConnectionStillBlocksIt) {
  own(third, packet);
  run_for(500ms);
  silence(third);
  stamp(packet);
  EXPECT_EQ(orphans_after(packet), 0);
}

}  // namespace
}  // namespace hover::testing
