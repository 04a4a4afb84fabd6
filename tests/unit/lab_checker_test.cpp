// Each row of the report can fail, and each excuse excuses no more than it should.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "unit/panel_of_two.hpp"

namespace hover::lab {
namespace {

using testing::Contains;
using testing::StartsWith;

constexpr Node backend(int index) { return {NodeKind::backend, index}; }
constexpr Node gate(int index) { return {NodeKind::gate, index}; }
constexpr Node balancer(int index) { return {NodeKind::balancer, index}; }
constexpr Node control(int index) { return {NodeKind::control, index}; }
constexpr uint32_t first_seq = 1000;
constexpr double duration_s = 100;

// A made-up run of 100 s with two balancers, three backends of weight 1 and a drain deadline of 20 s.
class Checker : public testing::Test {
 protected:
  Checker() {
    scenario.duration_s = duration_s;
    scenario.fleet.drain_deadline_s = 20;
    for (int index = 0; index < 3; ++index) {
      fact(-9, FactKind::started, backend(index));
      fact(-9, FactKind::started, control(index));
      change(-8, ChangeKind::add, index);
      listed[index] = {ChangeKind::add, 1};
    }
    for (int index = 0; index < 2; ++index) {
      fact(-9, FactKind::started, balancer(index));
      evidence.ecmp_changes.push_back({micros(-7.0), address_of(balancer(index)), 1});
    }
    fact(0, FactKind::begin, {});
    fact(duration_s, FactKind::finish, {});
    fact(duration_s + 1, FactKind::restored, {});
  }

  Fact& fact(double at_s, FactKind kind, Node node, ChangeKind what = ChangeKind::none) {
    return evidence.facts.emplace_back(
        Fact{std::chrono::microseconds(micros(at_s)), kind, node, address_of(node), what});
  }

  // It is acknowledged 0.1 s later, as the next counter.
  void change(double at_s, ChangeKind what, int index, uint32_t weight = 1) {
    fact(at_s, FactKind::requested, backend(index), what).weight = weight;
    Fact& acknowledged = fact(at_s + 0.1, FactKind::acknowledged, backend(index), what);
    acknowledged.weight = weight;
    acknowledged.value = ++counter;
    if (what == ChangeKind::weight) listed[index].weight = weight;
    if (what != ChangeKind::weight) listed[index].state = what == ChangeKind::undrain ? ChangeKind::add : what;
  }

  void cut(double at_s, Node node, const std::vector<Node>& peers, double until_s = 1000) {
    fact(at_s, FactKind::cut, node).peers = peers;
    fact(until_s, FactKind::healed, node).peers = peers;
  }

  void down(double from_s, double to_s, Node node) {
    fact(from_s, FactKind::killed, node);
    fact(to_s, FactKind::started, node);
  }

  // A connection whose handshake takes 1 ms. Its client never hears its backend's name.
  FlowId call(double from_s, double to_s, int index, Ending ending = Ending::passed_final_check, int through = 0) {
    const ServicePlan& services = scenario.fleet.services;
    FlowId flow = flow_id(false, first_client_block + static_cast<uint32_t>(calls.size()), 2000);
    while (services.of_flow(flow) != services.of_backend(index)) ++flow;
    const Micros at = micros(from_s);
    const uint32_t address = address_of(backend(index));
    calls.push_back({at, flow, one_millisecond, micros(to_s) - at, 100, 0, ending, false});
    syns.push_back({at, flow, first_seq, address_of(balancer(through))});
    if (ending == Ending::never_connected) return flow;
    syn_acks.push_back({at + 500, flow, first_seq + 1, address});
    server_events.push_back({at + 2000, flow, address, ServerEvent::Kind::accepted});
    return flow;
  }

  void server_resets(double at_s, FlowId flow, int index) {
    server_events.push_back({micros(at_s), flow, address_of(backend(index)), ServerEvent::Kind::reset});
  }

  void stall(FlowId flow, double from_s) { stalls.push_back({micros(from_s), flow, micros(from_s) + client_patience}); }

  void land(double at_s, const std::vector<int>& counts, int through = 0) {
    for (int index = 0; index < std::ssize(counts); ++index) {
      for (int count = 0; count < counts[index]; ++count) call(at_s, at_s + 1, index, Ending::hung_up, through);
    }
  }

  void forwards_by(int index, uint32_t set, double until_s) {
    evidence.table_uses.push_back({micros(until_s), address_of(balancer(index)), set});
  }

  Report report() {
    RunEvidence whole = evidence;
    for (const auto& [index, standing] : listed) {
      whole.facts.push_back({std::chrono::seconds(200), FactKind::listed, backend(index), address_of(backend(index)),
                             standing.state, standing.weight});
    }
    std::ranges::stable_sort(whole.facts, {}, &Fact::time);
    whole.calls = ByFlow(calls);
    whole.stalls = ByFlow(stalls);
    whole.syns = ByFlow(syns);
    whole.syn_acks = ByFlow(syn_acks);
    whole.resets = ByFlow(resets);
    whole.moves = ByFlow(moves);
    whole.losses = ByFlow(losses);
    whole.lookups = ByFlow(lookups);
    whole.server_events = ByFlow(server_events);
    whole.moved_wait_bins = moved_waits(scenario, whole, near_failures);
    Panel alone;
    Report result = judge(scenario, whole, alone);
    Report pooled = PanelOfTwo().judge(scenario, whole);
    pooled.examples = result.examples;
    for (size_t index = 0; index < pooled.phases.size(); ++index) {  // These two are about the machines.
      pooled.phases[index].machines_done = result.phases.at(index).machines_done;
      pooled.phases[index].last_machines_clients = result.phases.at(index).last_machines_clients;
    }
    EXPECT_EQ(to_json(pooled), to_json(result)) << "two machines must give the verdict that one gives";
    return result;
  }

  void expect_failure(const std::string& row) {
    const Report result = report();
    EXPECT_THAT(result.broken_promises, Contains(StartsWith(row + " ")));
    EXPECT_EQ(result.exit_code(), 1);
    EXPECT_FALSE(boost::json::parse(to_json(result)).at("ok").as_bool());
  }

  // Backend 0 is drained with a deadline at 30 s. Expects that its time to close runs out at `due_s`.
  void expect_closing_due_at(double due_s) {
    change(10, ChangeKind::drain, 0);
    server_resets(due_s - 0.5, call(1, 2, 0, Ending::vanished), 0);
    EXPECT_EQ(report().open_past_deadline, 0);
    server_resets(due_s + 0.5, call(1, 2, 0, Ending::vanished), 0);
    expect_failure("open_past_deadline");
  }

  void leaves_ecmp(double from_s, double to_s, int index) {
    evidence.ecmp_changes.push_back({micros(from_s), address_of(balancer(index)), 0});
    evidence.ecmp_changes.push_back({micros(to_s), address_of(balancer(index)), 1});
  }

  Scenario scenario;
  RunEvidence evidence;
  uint64_t counter = 0;
  std::map<int, BackendStanding> listed;
  std::vector<Call> calls;
  std::vector<Stall> stalls;
  std::vector<Wait> near_failures;
  std::vector<Syn> syns;
  std::vector<SynAck> syn_acks;
  std::vector<Reset> resets;
  std::vector<Move> moves;
  std::vector<Loss> losses;
  std::vector<LookupSeen> lookups;
  std::vector<ServerEvent> server_events;
};

TEST_F(Checker, AQuietRunPasses) {
  call(1, 100, 0);
  call(2, 3, 1, Ending::hung_up);
  call(4, 5, 2, Ending::vanished);
  EXPECT_EQ(report().exit_code(), 0);
  EXPECT_EQ(report().connections, 2);
}

TEST_F(Checker, EachBadEndingIsBrokenWhateverHappenedToOtherNodes) {
  fact(5, FactKind::killed, balancer(0));
  fact(5, FactKind::killed, backend(1));
  fact(5, FactKind::killed, gate(0));
  for (const Ending ending : {Ending::reset, Ending::closed_by_server, Ending::other_server, Ending::wrong_bytes,
                              Ending::gave_up, Ending::failed_final_check}) {
    losses.push_back({micros(5.5), call(1, 6, 0, ending)});
  }
  EXPECT_EQ(report().broken, 6);
  expect_failure("broken");
}

TEST_F(Checker, ACrashExcusesOnlyWhatItCaused) {
  fact(10, FactKind::killed, backend(0));
  fact(12, FactKind::started, backend(0));
  call(1, 50, 0, Ending::gave_up);
  call(1, 9, 0, Ending::reset);
  call(13, 50, 0, Ending::reset);
  server_resets(5, call(1, 50, 0, Ending::gave_up), 0);
  EXPECT_EQ(report().lost_with_backend, 1);
  EXPECT_EQ(report().broken, 3);
}

TEST_F(Checker, ADeploysRestartBeforeTheDeadlineExcusesNothing) {
  change(5, ChangeKind::drain, 0);
  fact(10, FactKind::stopping, backend(0), ChangeKind::drain);
  call(1, 60, 0, Ending::gave_up);
  expect_failure("broken");
}

TEST_F(Checker, AWaitIsExcusedOnlyByLossOrABackendOutSinceItWasLastQuiet) {
  fact(30, FactKind::paused, gate(1));
  fact(31, FactKind::resumed, gate(1));
  cut(20, backend(2), {balancer(0)});
  cut(50, backend(2), {balancer(1)});
  const auto stalled = [&](int index, double from_s) {
    const FlowId flow = call(1, 100, index);
    stall(flow, from_s);
    return flow;
  };
  losses.push_back({micros(26.0), stalled(0, 25)});
  stalled(1, 25);
  stalled(2, 45);
  EXPECT_EQ(report().broken, 0);
  losses.push_back({micros(24.0), stalled(0, 25)});
  stalled(1, 32);
  stalled(2, 25);
  EXPECT_EQ(report().broken, 3);
}

TEST_F(Checker, ADeadlineCountsFromTheFirstRequest) {
  change(10, ChangeKind::drain, 0);
  change(20, ChangeKind::drain, 0);
  server_resets(30.5, call(1, 31, 0, Ending::reset), 0);
  EXPECT_EQ(report().closed_at_deadline, 1);
  EXPECT_TRUE(report().ok());
  server_resets(29.9, call(1, 31, 0, Ending::reset), 0);
  expect_failure("broken");
}

TEST_F(Checker, UndrainCancelsTheDeadline) {
  change(10, ChangeKind::drain, 0);
  change(20, ChangeKind::undrain, 0);
  call(1, 100, 0);
  EXPECT_TRUE(report().ok());
  call(1, 31, 0, Ending::reset);
  expect_failure("broken");
}

TEST_F(Checker, AStrayIsToldBySequenceNumber) {
  const FlowId flow = call(1, 30, 0, Ending::gave_up);
  fact(10, FactKind::killed, backend(0));
  const uint32_t other = address_of(backend(1));
  evidence.deliveries = {{micros(9.0), flow, first_seq + 50, other}, {micros(11.0), flow, first_seq + 5000, other}};
  EXPECT_EQ(report().strays, 0);
  evidence.deliveries.push_back({micros(11.0), flow, first_seq + 50, other});
  expect_failure("strays");
}

TEST_F(Checker, TheRefusalOfASecondHandshakeIsAStrayToo) {
  const FlowId flow = call(1, 30, 0, Ending::gave_up);
  fact(10, FactKind::killed, backend(0));
  const uint32_t other = address_of(backend(1));
  for (const double at_s : {17.0, 33.0}) syn_acks.push_back({micros(at_s), flow, first_seq + 1, other});
  evidence.deliveries = {{micros(33.1), flow, first_seq + 1, other}};
  expect_failure("strays");
}

TEST_F(Checker, ADrainingBackendMayNotAcceptALaterSyn) {
  change(10, ChangeKind::drain, 0);
  change(20, ChangeKind::undrain, 0);
  call(10.05, 100, 0);
  call(20.05, 100, 0);
  EXPECT_EQ(report().new_on_draining, 0);
  call(10.2, 100, 0);
  expect_failure("new_on_draining");
}

TEST_F(Checker, OfARepeatedSynTheOneThatTheBackendTookIsJudged) {
  change(10, ChangeKind::drain, 0);
  const FlowId flow = call(9.5, 100, 0);
  syns.push_back({micros(10.5), flow, first_seq, address_of(balancer(0))});
  syn_acks.back().at = micros(10.6);
  calls.back().connect_took = micros(1.2);
  EXPECT_EQ(report().new_on_draining, 0);
  syn_acks.back().syn = 1;
  expect_failure("new_on_draining");
}

TEST_F(Checker, OfTwoSynAcksInOneBatchTheClientTookTheFirst) {
  for (int count = 0; count < 100; ++count) {
    call(1, 50, 0, Ending::reset);
    syn_acks.push_back(syn_acks.back());
    syn_acks.back().backend = address_of(backend(1));
  }
  fact(40, FactKind::killed, backend(0));
  EXPECT_EQ(report().lost_with_backend, 100);
}

TEST_F(Checker, AServersLateNoteOfTheTuplesLastConnectionIsNotThisOnesEnd) {
  change(10, ChangeKind::drain, 0);
  const FlowId flow = call(5, 31, 0, Ending::reset);
  server_events.push_back({micros(1.0), flow, address_of(backend(0)), ServerEvent::Kind::accepted});
  server_resets(5.0015, flow, 0);
  server_resets(30.5, flow, 0);
  EXPECT_EQ(report().closed_at_deadline, 1);
  server_events.back().at = micros(20.0);
  expect_failure("broken");
}

TEST_F(Checker, EachResetIsTracedToItsSenderAndItsCause) {
  const auto reset_by = [&](int index) {
    const FlowId flow = call(1, 50, 0, Ending::reset);
    resets.push_back({micros(49.0), flow, 0, address_of(backend(index))});
    return flow;
  };
  call(1, 50, 0, Ending::reset);
  reset_by(1);
  reset_by(0);
  server_resets(40, reset_by(0), 0);
  server_events.push_back({micros(40.0), reset_by(0), address_of(backend(0)), ServerEvent::Kind::hung_up});
  const FlowId by_client = reset_by(0);
  resets.push_back({micros(39.0), by_client, 0, 0});
  server_resets(40, by_client, 0);
  reset_by(0);
  server_events.pop_back();
  const std::map<std::string, int64_t> causes = {
      {"no_rst", 1},           {"other_backend", 1},      {"still_held", 1},    {"aborted_on_server", 1},
      {"closed_on_server", 1}, {"phone_reset_server", 1}, {"never_accepted", 1}};
  EXPECT_EQ(report().resets_by_cause, causes);
}

TEST_F(Checker, AGateOutOfTheControlPlanesReachGetsThreeSeconds) {
  cut(5, gate(0), {control(0), control(1), control(2)});
  change(10, ChangeKind::drain, 0);
  call(13, 14, 0, Ending::hung_up);
  EXPECT_EQ(report().new_on_draining, 0);
  call(13.2, 14, 0, Ending::hung_up);
  expect_failure("new_on_draining");
}

TEST_F(Checker, ABackendHasFifteenSecondsInServiceToCloseAfterItsDeadline) {
  fact(31, FactKind::paused, backend(0));
  fact(41, FactKind::resumed, backend(0));
  expect_closing_due_at(55);
}

TEST_F(Checker, TheTimeToCloseStandsStillWithoutAQuorum) {
  down(20, 60, control(0));
  fact(35, FactKind::paused, control(1));
  fact(40, FactKind::resumed, control(1));
  cut(42, control(1), {control(2)}, 44);
  expect_closing_due_at(52);
}

TEST_F(Checker, LagAndTheLossOfOneControllerExcuseNoLateClose) {
  down(20, 60, control(0));
  fact(20, FactKind::lost_disk, control(0));
  fact(20, FactKind::lagged, backend(0));
  expect_closing_due_at(45);
}

TEST_F(Checker, AControllerWithoutItsDiskIsNoPartOfAQuorumUntilItHasMetOne) {
  down(20, 22, control(0));
  fact(20, FactKind::lost_disk, control(0));
  down(21, 40, control(1));
  down(41, 90, control(2));
  expect_closing_due_at(55);
}

TEST_F(Checker, APathToAQuorumMayLeadThroughRunningBalancers) {
  cut(20, backend(0), {control(0), control(1), control(2), balancer(0)});
  cut(20, balancer(1), {control(0), control(1), control(2)});
  down(35, 38, balancer(0));
  expect_closing_due_at(48);
}

TEST_F(Checker, APathToAControllerOutsideTheQuorumIsNone) {
  cut(20, control(0), {control(1), control(2)}, 50);
  for (const Node host : {backend(0), balancer(0), balancer(1)}) cut(20, host, {control(1), control(2)});
  expect_closing_due_at(65);
}

TEST_F(Checker, ADrainThatIsOverdueAtTheEndIsJudgedAfterTheControlPlaneIsRestored) {
  for (const int index : {0, 1}) down(20, duration_s + 1, control(index));
  expect_closing_due_at(duration_s + 16);
}

TEST_F(Checker, AWithdrawalIsFalseUnlessAnEventDisabledThatBalancer) {
  down(10, 10.1, balancer(0));
  leaves_ecmp(10.3, 12, 0);
  cut(20, balancer(0), {{NodeKind::router, 0}}, 25);
  leaves_ecmp(20.3, 25.1, 0);
  EXPECT_EQ(report().false_withdrawals, 0);
  leaves_ecmp(20.3, 21, 1);
  cut(30, balancer(0), {control(0), control(1), control(2)});
  // Two routers drop it for one silence.
  leaves_ecmp(31, 32, 0);
  leaves_ecmp(31.01, 32.01, 0);
  EXPECT_EQ(report().false_withdrawals, 2);
  EXPECT_TRUE(report().ok());
}

TEST_F(Checker, AnAcknowledgedChangeMustBeListed) {
  change(10, ChangeKind::weight, 0, 5);
  change(10, ChangeKind::drain, 1);
  change(10, ChangeKind::remove, 2);
  listed.erase(2);
  fact(99, FactKind::requested, backend(1), ChangeKind::undrain);
  EXPECT_EQ(report().lost_changes, 0);
  listed = {{0, {ChangeKind::add, 1}}, {2, {ChangeKind::add, 1}}};
  EXPECT_EQ(report().lost_changes, 3);
  expect_failure("lost_changes");
}

TEST_F(Checker, PropagationIsJudgedOnBalancersThatStayedReachable) {
  change(10, ChangeKind::weight, 0, 2);
  forwards_by(0, counter - 1, 10.6);
  forwards_by(0, counter, 100);
  forwards_by(1, counter - 1, 14);
  expect_failure("worst_propagation_ms");
  cut(11, balancer(1), {control(0), control(1)});
  expect_failure("worst_propagation_ms");
  cut(11, control(2), {balancer(1)});
  EXPECT_NEAR(report().worst_propagation_ms, 500, 0.01);
}

TEST_F(Checker, SharesFollowTheWeightsOverTime) {
  land(-1, {3000, 3000, 3000});
  change(10, ChangeKind::weight, 0, 2);
  land(12, {0, 900, 0});
  land(12, {5000, 0, 900});
  land(20, {6000, 3000, 3000});
  EXPECT_EQ(report().worst_share_error, 0);
  EXPECT_EQ(report().share_pools, 4);
  land(30, {3000, 3000, 3000});
  expect_failure("worst_share_error");
}

TEST_F(Checker, OnlyARandomLossOnEveryWayExcusesAWaitAndNoneAReset) {
  const auto lose = [&](int index, LossKind kind) {
    Fact& loss = fact(5, FactKind::losing, balancer(index));
    loss.peers = {backend(0)};
    loss.value = static_cast<uint64_t>(kind);
  };
  stall(call(1, 100, 0), 10);
  lose(0, LossKind::random);
  lose(1, LossKind::selective);
  expect_failure("broken");
  lose(1, LossKind::random);
  EXPECT_EQ(report().broken, 0);
  call(1, 20, 0, Ending::reset);
  expect_failure("broken");
}

TEST_F(Checker, APacedDrainMayCloseEvenlyButNotAtOnceNorSooner) {
  change(10, ChangeKind::drain, 0);
  evidence.facts.rbegin()[1].value = 10;
  for (int turn = 0; turn < 100; ++turn) call(1, 20 + (turn / 10.0), 0, Ending::reset);
  EXPECT_EQ(report().broken + report().closed_ahead_of_pace, 0);
  for (int turn = 0; turn < 100; ++turn) call(1, 21, 0, Ending::reset);
  expect_failure("closed_ahead_of_pace");
  call(1, 19.9, 0, Ending::reset);
  expect_failure("broken");
}

// Backend 0 has 200 connections too many, and a rebalance at 10 a second runs from 10 s to 40 s.
class RebalanceChecker : public Checker {
 protected:
  RebalanceChecker() {
    fact(10, FactKind::rebalancing, {}).value = 10;
    fact(40, FactKind::rebalanced, {});
    for (int turn = 0; turn < 100; ++turn) call(1, 100, 0);
  }

  void move(int count, double per_s) {
    for (int turn = 0; turn < count; ++turn) {
      call(1, 11 + (turn / per_s), 0, Ending::reset);
      call(11 + (turn / per_s), 100, 1 + (turn % 2));
    }
    for (int turn = count; turn < 200; ++turn) call(1, 100, 0);
  }
};

TEST_F(RebalanceChecker, ItMayResetTheExcessAtItsRateWhileItIsAskedFor) {
  move(200, 8);
  EXPECT_THAT(report().broken_promises, testing::IsEmpty());
  EXPECT_EQ(report().closed_by_rebalance, 200);
  EXPECT_EQ(report().closed_at_deadline, 0);
  EXPECT_EQ(report().reconnects_per_s.mean, 8);
  EXPECT_EQ(report().reconnects_per_s.peak, 8);
  call(1, 44, 0, Ending::reset);
  call(1, 9, 0, Ending::reset);
  EXPECT_EQ(report().broken, 2);
}

TEST_F(RebalanceChecker, ItExcusesNoResetOnAnEmptierBackendAndNoOtherMishap) {
  move(200, 8);
  call(1, 15, 1, Ending::reset);
  call(1, 15, 0, Ending::wrong_bytes);
  stall(call(1, 100, 0), 5);
  EXPECT_EQ(report().broken, 3);
}

TEST_F(RebalanceChecker, ItMayNotHurry) {
  move(200, 11);
  expect_failure("closed_ahead_of_pace");
}

TEST_F(RebalanceChecker, ItMustEvenOutTheLoad) {
  move(180, 8);
  expect_failure("left_uneven");
}

// Backends 0 and 1 serve one service, and backend 2 another.
class ServicesChecker : public Checker {
 protected:
  ServicesChecker() { scenario.fleet.services = ServicePlan(2, 3); }
};

TEST_F(ServicesChecker, ALargeServiceDoesNotHideThatNobodyReachesASmallOne) {
  land(1, {1000, 1000});
  call(5, 15, 2, Ending::never_connected);
  EXPECT_GT(report().connect_success, least_connect_success);
  expect_failure("connect_success");
}

TEST_F(ServicesChecker, ARebalanceExcusesNoResetInAPoolThatIsEvenButBusierThanAnother) {
  fact(10, FactKind::rebalancing, {}).value = 10;
  fact(40, FactKind::rebalanced, {});
  for (const int index : {0, 1, 2, 2, 2, 2}) call(1, 100, index);
  EXPECT_DOUBLE_EQ(report().peak_load, 1);
  EXPECT_EQ(report().left_uneven, 0);
  call(1, 20, 2, Ending::reset);
  expect_failure("broken");
}

TEST_F(ServicesChecker, AConnectionInAnotherServicesPoolIsAStray) {
  call(1, 100, 0);
  EXPECT_EQ(report().strays, 0);
  syn_acks.back().backend = server_events.back().backend = address_of(backend(2));
  expect_failure("strays");
}

TEST_F(Checker, OnlyAForcedRemovalMayResetAtOnce) {
  change(10, ChangeKind::remove, 0);
  call(1, 11, 0, Ending::reset);
  expect_failure("broken");
  evidence.facts.rbegin()[1].forced = true;
  EXPECT_EQ(report().broken, 0);
}

TEST_F(Checker, ACapIsExactAndPeakLoadCountsDrainingBackends) {
  scenario.fleet.max_connections = 2;
  change(5, ChangeKind::drain, 2);
  for (const int index : {0, 0, 1}) call(10, 100, index);
  EXPECT_EQ(report().over_cap, 0);
  EXPECT_DOUBLE_EQ(report().peak_load, 2);
  call(20, 30, 0, Ending::hung_up);
  expect_failure("over_cap");
}

TEST_F(Checker, AnotherBalanceMayFavourTheEmptyButNotTheFull) {
  scenario.fleet.settings = {"--balance", "connections"};
  for (int count = 0; count < 100; ++count) call(1, 100, 0);
  land(30, {0, 4500, 4500});
  EXPECT_EQ(report().worst_share_error, 0);
  land(70, {9000, 0, 0});
  expect_failure("worst_share_error");
}

TEST_F(Checker, AClientIsOfflineFromItsBackendsDeathUntilItIsBackOrTheRunEnds) {
  fact(10, FactKind::killed, backend(0));
  evidence.comebacks = ByFlow<Comeback>({{micros(14.0), call(1, 13, 0, Ending::reset)}});
  call(1, 100, 1);
  EXPECT_EQ(report().offline_ms.max, 4'000);
  call(1, 100, 0, Ending::gave_up);
  EXPECT_EQ(report().offline_ms.max, 91'000);
}

TEST_F(Checker, TimeOfflineIsJudgedAgainstTheScenariosLimits) {
  fact(10, FactKind::killed, backend(0));
  fact(12, FactKind::requested, backend(0), ChangeKind::remove).forced = true;
  evidence.comebacks = ByFlow<Comeback>({{micros(14.0), call(1, 13, 0, Ending::reset)}});
  scenario.limits = {.offline_ms = 4'000, .after_removal_ms = 2'000};
  EXPECT_THAT(report().broken_promises, testing::IsEmpty());
  scenario.limits = {.offline_ms = 3'900};
  expect_failure("offline_ms");
  scenario.limits = {.after_removal_ms = 1'900};
  expect_failure("after_removal_ms");
}

TEST_F(Checker, AClientMustComeBackOnceItsBackendIsRemovedButNotBefore) {
  fact(10, FactKind::killed, backend(0));
  call(1, 100.5, 0, Ending::reset);
  EXPECT_EQ(report().never_back, 0);
  fact(20, FactKind::requested, backend(0), ChangeKind::remove).forced = true;
  fact(20.1, FactKind::acknowledged, backend(0), ChangeKind::remove);
  listed.erase(0);
  expect_failure("never_back");
}

TEST_F(Checker, TheEvictionOfADeadBackendIsNoLostChangeAndItsClientsMustComeBack) {
  scenario.fleet.settings = {"--evict-silent-after-s", "5"};
  listed.erase(0);
  fact(200, FactKind::evicted, backend(0));
  expect_failure("lost_changes");
  fact(10, FactKind::killed, backend(0));
  EXPECT_THAT(report().broken_promises, testing::IsEmpty());
  call(1, 100.5, 0, Ending::reset);
  expect_failure("never_back");
}

TEST_F(Checker, SharesLeaveOutAnUnreachableBalancersSyns) {
  land(1, {3000, 3000, 3000});
  land(10, {3000, 0, 0}, 1);
  expect_failure("worst_share_error");
  cut(5, balancer(1), {control(0), control(1), control(2)});
  EXPECT_EQ(report().worst_share_error, 0);
}

TEST_F(Checker, SmallBackendsArePooledAndARemainderIsNotJudged) {
  land(1, {2000, 1000, 1500});
  EXPECT_EQ(report().share_pools, 1);
  EXPECT_EQ(report().worst_share_error, 0);
  land(2, {0, 0, 900});
  expect_failure("worst_share_error");
}

TEST_F(Checker, AFailedConnectIsExcusedOnlyByLossOrABackendsFirstTwoSecondsOut) {
  land(1, {100});
  fact(10, FactKind::killed, backend(2));
  call(11.9, 22, 0, Ending::never_connected);
  losses.push_back({micros(31.0), call(30, 40, 0, Ending::never_connected)});
  EXPECT_EQ(report().connect_success, 1);
  call(12.1, 22, 0, Ending::never_connected);
  expect_failure("connect_success");
}

TEST_F(Checker, AConnectThatTakesASecondFailsOnlyAScenarioThatAsksForFirstTries) {
  land(1, {100});
  call(20, 40, 0);
  calls.back().connect_took = one_second;
  EXPECT_NEAR(report().first_try, 0.99, 0.001);
  EXPECT_TRUE(report().broken_promises.empty());
  scenario.traffic.least_first_try = 0.999;
  expect_failure("first_try");
}

TEST_F(Checker, LoadThatWasNotReachedIsExitTwoUnlessAPromiseBroke) {
  scenario.traffic = {.connections = 2, .packets_per_s = 10};
  scenario.events = {{.action = Action::flood, .for_s = 1, .flows = 100},
                     {.action = Action::surge, .for_s = 1, .connections = 1}};
  call(1, 100, 0);
  evidence.tallies = {{micros(50.0), 949, 94}, {micros(101.0), 500, 0}};
  EXPECT_EQ(report().shortfalls.size(), 4U);
  EXPECT_EQ(report().exit_code(), 2);

  call(1, 100, 0);
  calls.back().surge = true;
  evidence.tallies.push_back({micros(60.0), 2, 2});
  EXPECT_EQ(report().exit_code(), 0);

  scenario.traffic.packets_per_s = 20;
  call(1, 2, 0, Ending::reset);
  expect_failure("broken");
}

TEST_F(Checker, MovedWaitsAreThoseOfConnectionsOnTheBalancerAsItFailed) {
  fact(10, FactKind::killed, balancer(0));
  const FlowId asked = call(1, 100, 0);
  const FlowId stamped = call(1, 100, 0);
  const FlowId elsewhere = call(1, 100, 0, Ending::passed_final_check, 1);
  for (const FlowId flow : {asked, stamped}) moves.push_back({micros(10.3), flow, address_of(balancer(1)), 0});
  lookups.push_back({micros(10.3), asked});
  near_failures = {{micros(10.1), asked, 400 * one_millisecond},
                   {micros(5.0), asked, 900 * one_millisecond},
                   {micros(10.1), elsewhere, 800 * one_millisecond}};
  EXPECT_EQ(report().moved, 2);
  EXPECT_EQ(report().moved_without_lookup, 1);
  EXPECT_EQ(report().moved_wait_ms.max, 400);
}

TEST_F(Checker, WaitsBySecondMergeAllProcessesAndSkipNoSecond) {
  evidence.wait_tallies = {{2, 10, 5, 2, 8, 1}, {0, 7, 0, 0, 7, 0}, {2, 20, 1, 1, 19, 0}};
  EXPECT_EQ(boost::json::parse(to_json(report())).at("waits_by_second"),
            boost::json::parse(R"({"messages": [7, 0, 30], "over_100_ms": [0, 0, 6], "over_1_s": [0, 0, 3],
                                   "fresh": [7, 0, 27], "fresh_over_1_s": [0, 0, 1]})"));
}

TEST_F(Checker, WaitQuantilesMergeAllProcesses) {
  evidence.wait_bins = {{1000, 500}, {1000, 480}, {20'000, 15}, {300'000, 4}, {5'000'000, 1}};
  const WaitSummary waits = report().added_wait_ms;
  EXPECT_THAT((std::array{waits.p50, waits.p99, waits.p999, waits.max}), testing::ElementsAre(1, 20, 300, 5000));
}

TEST_F(Checker, TheLabsOwnDropsExplainALongWaitAndDoNotExcuseIt) {
  evidence.plan = {.routers = 3, .machines = 3};
  for (int second = -2; second < 100; ++second) {
    evidence.loads.push_back({micros(second + 1.01), 2, 0.5F, second == 24 ? 0.45F : 0});
  }
  evidence.hindrances = {{micros(25.01), 2, Hindrance::Place::tunnel, 700, micros(1.5)},
                         {micros(25.2), 2, Hindrance::Place::routers, 11, 0},
                         {micros(25.2), 2, Hindrance::Place::routers, 12, 0}};
  stall(call(1, 100, 2, Ending::passed_final_check, 1), 20);
  stall(call(1, 100, 2, Ending::passed_final_check, 1), 50);  // At another time.
  stall(call(1, 100, 1, Ending::passed_final_check, 1), 20);  // On other machines.
  expect_failure("broken");
  EXPECT_EQ(report().broken, 3);

  const std::string verdict = to_text(report());
  EXPECT_THAT(
      verdict,
      testing::HasSubstr("machine 2           dropped 723 (routers 23, tunnel 700), held one for 1500 ms (tunnel); at "
                         "worst 50% busy and 45% stolen; in 1 of the seconds from 24 s to 25 s; it had the phone of 0 "
                         "long waits, the balancer of 0 and the backend of 2\n"));
  EXPECT_THAT(verdict, testing::HasSubstr("the phone of 3 long waits, the balancer of 0 and the backend of 0"));
  EXPECT_THAT(verdict, testing::HasSubstr("the phone of 0 long waits, the balancer of 3 and the backend of 1"));
  EXPECT_THAT(verdict, testing::HasSubstr("during 1 of the 3 long waits"));
  const auto lab = boost::json::parse(to_json(report())).at("lab_itself");
  EXPECT_EQ(lab.at("first_s"), -2);
  EXPECT_EQ(lab.at_pointer("/machines/2/dropped/tunnel/26"), 700);
  EXPECT_EQ(lab.at_pointer("/machines/2/stolen_percent/26"), 45);
}

}  // namespace
}  // namespace hover::lab
