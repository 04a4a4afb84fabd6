// Balancers and gates in a fleet whose store has had two histories, and the import of the first one.
#include "control/changes/draft.hpp"
#include "fleet/records/tombstones.hpp"
#include "unit/requests.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct Recovered : ::testing::Test, SmallFleet {
  Recovered() : SmallFleet(2, 3) {}

  void announce(const Requests& history) {
    publish(history.copy({{6}}));
    run_for(1500ms);
  }

  Requests lost = Requests{.records = sign_set(set, {}, config)->copy->records, .counter = set.counter}.recovered();
  Requests store = lost.recovered();
};

TEST_F(Recovered, AGateObeysALostDrainAcrossARebootUntilTheStoreOverrulesIt) {
  lost.drain(backend_address(0));
  announce(lost);
  announce(store);
  reboot(0);
  run_for(1500ms);
  EXPECT_EQ(backends[0].machine->stats(now).standing.version.epoch, store.epoch);
  EXPECT_FALSE(status(0).accepting);
  for (const Call& call : connect_many(30)) EXPECT_NE(call.backend, 0U);

  store.undrain(backend_address(0));
  announce(store);
  EXPECT_TRUE(status(0).accepting);
}

TEST_F(Recovered, ALiveGateKeepsAContestedIdAndNoPacketStrays) {
  announce(lost);
  std::vector<Call> calls = connect_many(30);
  store.ask({member_key(default_name, backend_address(0)).row({.id = {backend_id(7), store.date()}}),
             member_key(default_name, backend_address(1)).row({.id = {backend_id(0), store.date()}})});
  announce(store);
  for (const bool timestamps : {true, false})
    std::ranges::copy(connect_many(30, timestamps), std::back_inserter(calls));
  balancers[0].view.credits().best_effort.set(0);  // As in a flood.
  std::ranges::copy(connect_many(30), std::back_inserter(calls));
  start_balancer(1, false);
  run_for(3s);

  const auto arrivals = [&] { return backends[0].arrivals + backends[1].arrivals + backends[2].arrivals; };
  const size_t before = arrivals();
  for (Call& call : calls) {
    const uint32_t stamp = call.echo;
    for (const size_t balancer : {0, 1}) EXPECT_EQ(send(balancer, call.from_client()), call.backend);
    reply(call);
    EXPECT_EQ(call.echo, stamp);
  }
  EXPECT_EQ(arrivals() - before, 2 * calls.size());
  EXPECT_EQ(status(0).id, backend_id(0));

  store.drain(backend_address(0));
  backends[0].host.sockets.clear();
  announce(store);
  run_for(90s);
  EXPECT_EQ(status(0).id, backend_id(7)) << "an empty gate takes its entry's id";
}

TEST_F(Recovered, ABalancerLearnsAKeptIdWhileItsGatesProcessIsDown) {
  announce(lost);
  const std::vector<Call> calls = connect_many(30);
  backends[0].is_deaf = true;
  store = lost.recovered();
  store.absorb(store.records.with({member_key(default_name, backend_address(0)).row({{backend_id(7), store.date()}})}));
  announce(store);
  start_balancer(1, false);
  run_for(5s);
  for (const Call& call : calls) EXPECT_EQ(send(1, call.from_client()), call.backend);
}

TEST_F(Recovered, ConnectionsWithAContestedIdGoOnWhileBothGatesProcessesAreDown) {
  announce(lost);
  std::vector<Call> calls = connect_many(30);
  store.ask({member_key(default_name, backend_address(0)).row({.id = {backend_id(7), store.date()}}),
             member_key(default_name, backend_address(1)).row({.id = {backend_id(0), store.date()}})});
  announce(store);
  reboot(1);  // So it takes the id that the other keeps.
  run_for(3s);
  std::erase_if(calls, [](const Call& call) { return call.backend == 1; });
  std::ranges::copy(connect_many(30), std::back_inserter(calls));
  ASSERT_EQ(status(0).id, status(1).id);

  for (const size_t gate : {0, 1}) backends[gate].is_deaf = backends[gate].answers_knocks = true;
  run_for(3s);
  const auto hangs = [&](const Call& call) { return send(1, call.from_client()) != call.backend; };
  EXPECT_EQ(std::ranges::count_if(calls, hangs), 0);
}

struct ForgottenRemoval : Recovered {
  ForgottenRemoval() {
    store.force_out(removed);
    store.commit(without_old_tombstones(store.records, store.date(), 0));
  }

  Ipv4 removed = backend_address(0);
};

TEST_F(ForgottenRemoval, IsNotUndoneByAHistoryThatPartedBeforeIt) {
  lost.unix_ms = store.unix_ms + 1000;
  lost.drain(backend_address(1));
  ASSERT_FALSE(is_beyond_horizon(store.records, lost.records));
  ASSERT_FALSE(membership_of(store.records, default_name, removed));
  store.absorb(lost.records);
  const Membership back = membership_of(store.records, default_name, removed).value();
  EXPECT_TRUE(back.backend.state == BackendState::draining && back.is_held) << "no new clients, and no resets";
  EXPECT_EQ(membership_of(store.records, default_name, backend_address(2)).value().backend.state, BackendState::active);
  EXPECT_TRUE(covers(store.records, lost.records));
  store.undrain(removed);
  store.absorb(lost.records);
  EXPECT_EQ(membership_of(store.records, default_name, removed).value().backend.state, BackendState::active);
}

TEST_F(Recovered, ACopyFromBeforeTheHorizonStillBringsItsChangesToOtherBackends) {
  lost.drain(backend_address(1));
  store.unix_ms = lost.unix_ms + 1000;
  store.force_out(backend_address(0));
  store.commit(without_old_tombstones(store.records, store.date(), 0));
  ASSERT_TRUE(is_beyond_horizon(store.records, lost.records));
  Shelf shelf(true);
  shelf.add(store.copy());
  shelf.add(lost.copy());
  ASSERT_EQ(shelf.kept().size(), 1);

  Archive archive{store.epoch, store.counter, store.records};
  Viewer viewer;
  Draft draft(archive, viewer, store.unix_ms, 7);
  draft.take_late({lost.epoch, lost.counter, shelf.kept().front()->records}, Source::fleet);
  archive.apply(draft.commit().value());
  EXPECT_FALSE(membership_of(archive.records, default_name, backend_address(0)));
  EXPECT_TRUE(membership_of(archive.records, default_name, backend_address(1)).value().is_held);
  shelf.add(sign_copy(archive.records, archive.epoch, archive.counter, {}));
  EXPECT_TRUE(shelf.kept().empty());
}

TEST_F(ForgottenRemoval, MakesNoNodeComplainOfACopyThatTheStoreWasRecoveredFrom) {
  Shelf shelf(true);
  shelf.add(lost.copy());
  shelf.add(store.copy());
  ASSERT_EQ(shelf.version(), store.copy()->version);
  EXPECT_TRUE(shelf.take_news().empty());
}

TEST_F(ForgottenRemoval, StillMakesANodeComplainOfACopyThatWentOnAfterwards) {
  lost.add({0x0a090909});
  Shelf shelf(true);
  shelf.add(lost.copy());
  shelf.add(store.copy());
  ASSERT_EQ(shelf.version(), store.copy()->version);
  EXPECT_EQ(shelf.take_news().size(), 1);
}

TEST(Drafts, OneThatIsGivenUpIsNotUndoneByReadingEveryMember) {
  Requests store;
  store.add({1}, 3);
  const Archive archive{store.epoch, store.counter, store.records};
  Viewer viewer;
  const SharedSet committed = viewer.view(archive.records, std::string(default_name));
  Draft(archive, viewer, store.unix_ms, 7).add({.op = Op::add, .targets = {{{9}}}, .force = true});
  Draft(archive, viewer, store.unix_ms, 7).add({.op = Op::unblock, .prefixes = {{true, 64, 1}}});
  EXPECT_EQ(viewer.view(archive.records, std::string(default_name)), committed);
}

}  // namespace
}  // namespace hover::testing
