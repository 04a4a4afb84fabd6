#include <gmock/gmock.h>

#include <random>

#include "control/format_1/ledger.hpp"
#include "unit/control_rig.hpp"

namespace hover {
namespace {

using enum BackendState;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Ipv4 first{101};
constexpr Ipv4 second{102};

Change change(Op op, Ipv4 address, std::string request_id = {}) {
  return {.op = op, .targets = {{address}}, .request_id = std::move(request_id)};
}

// One backend, whose gate holds five connections.
class Controllers : public testing::Test, public ControlRig {
 protected:
  Controllers() {
    gate(first).status.connections = 5;
    commit(change(Op::add, first));
    run(1s);
  }
};

TEST_F(Controllers, BalancerIsSentAChangeBeforeItIsAcknowledged) {
  const Outcome outcome = commit(change(Op::add, second));
  EXPECT_EQ(balancer().version(), outcome.version);
}

TEST_F(Controllers, BalancerThatMissedThePushCatchesUpWithoutTheCommitter) {
  cut = {balancer_address};
  const Outcome outcome = commit(change(Op::add, second));
  EXPECT_FALSE(controller().view(now).tables_agree);
  EXPECT_EQ(controller().view(now).balancers.at(0).lag, 1);
  cut = {Ipv4{1}};
  run(1s);
  EXPECT_EQ(balancer().version(), outcome.version);
  EXPECT_TRUE(controller(1).view(now).tables_agree);
}

TEST_F(Controllers, ManyRequestsForOneSilentGateDrawNoMorePollsThanOne) {
  gate(first).stubborn = true;
  size_t polls = 0;
  intercept = [&](Ipv4 from, const Datagram& datagram) {
    return polls += from == Ipv4{1} && datagram.to == first, false;
  };
  for (int request = 0; request < 100; ++request) submit(change(Op::drain, first));
  run(1s);
  EXPECT_LE(polls, 110);
}

TEST_F(Controllers, DrainIsCalledOffOnlyOnceItsGateKnowsOrItsWordHasLapsed) {
  run(5s);
  const auto time_of = [&](const Change& one, size_t index = 0) {
    const Instant began = now;
    EXPECT_EQ(commit(one, index).effect.ruling, Ruling::done);
    return now - began;
  };
  const Change drain{.op = Op::drain, .targets = {{first}}, .force = true};
  commit(drain);
  EXPECT_LT(time_of(change(Op::undrain, first)), 100ms);

  for (const Change& sparing : {change(Op::undrain, first), change(Op::add, first),
                                Change{.op = Op::drain, .targets = {{first}}, .deadline_s = 900, .force = true}}) {
    cut = {};
    commit(drain);
    cut = {first};
    submit(sparing);
    run(100ms);
    EXPECT_GT(time_of(sparing, 1), word_life - 100ms) << "a repeat, at another controller";
  }
  EXPECT_LT(time_of(change(Op::add, second)), 100ms) << "a newcomer has no word";
}

TEST_F(Controllers, IdOfALostBackendIsGivenAwayOnlyAfterItsRest) {
  Change fill{.op = Op::add};
  for (uint32_t index = 1; index < max_backends; ++index) fill.targets.push_back({{1000 + index}});
  ASSERT_EQ(commit(fill).effect.ruling, Ruling::done);
  commit({.op = Op::remove, .targets = {{first}}, .force = true});
  now += 2h;
  EXPECT_EQ(commit(change(Op::add, second)).effect.ruling, Ruling::conflict);
  now += 1h;
  EXPECT_EQ(commit(change(Op::add, second)).effect.ruling, Ruling::done);
}

TEST_F(Controllers, BalancerThatDoesNotGreetIsGreeted) {
  size_t greetings = 0;
  intercept = [&](Ipv4 from, const Datagram& datagram) {
    greetings += datagram.to == balancer_address ? 1 : 0;
    return from == balancer_address;
  };
  restart_all();
  run(1s);
  EXPECT_GT(greetings, 0);
}

TEST_F(Controllers, NothingIsAcknowledgedWithoutAQuorum) {
  set_quorum(false);
  EXPECT_EQ(commit(change(Op::add, second)).effect.ruling, Ruling::unavailable);
  EXPECT_EQ(commit(change(Op::add, first)).effect.ruling, Ruling::unavailable) << "even if it seems to alter nothing";
  EXPECT_EQ(balancer().set()->set.find(second), nullptr);
}

TEST_F(Controllers, ChangesThatArriveTogetherShareACommitAndFailApart) {
  const uint64_t before = controller().store().version().counter;
  const Ticket good = submit(change(Op::add, second));
  const Ticket bad = submit({.op = Op::drain, .targets = {{first}, {Ipv4{999}}}});
  const Ticket later = submit({.op = Op::weight, .targets = {{second, 7}}});
  EXPECT_EQ(wait(good).effect.ruling, Ruling::done);
  EXPECT_EQ(wait(bad).effect.ruling, Ruling::unknown_backend);
  EXPECT_EQ(wait(later).effect.ruling, Ruling::done);
  EXPECT_EQ(controller().store().version().counter, before + 1);
  EXPECT_EQ(entry(first).state, active);
  EXPECT_EQ(entry(second).weight, 7);
}

TEST_F(Controllers, DelayedRetryDoesNotUndoALaterChange) {
  commit(change(Op::drain, first, "altered"));
  commit(change(Op::drain, first, "altered nothing"));
  commit(change(Op::drain, second, "refused"));
  commit(change(Op::undrain, first));
  commit(change(Op::add, second));
  restart(2);

  EXPECT_TRUE(commit(change(Op::drain, first, "altered"), 2).replayed);
  EXPECT_TRUE(commit(change(Op::drain, first, "altered nothing"), 2).replayed);
  EXPECT_EQ(commit(change(Op::drain, second, "refused"), 2).effect.ruling, Ruling::unknown_backend);
  EXPECT_EQ(entry(first).state, active);
  EXPECT_EQ(entry(second).state, active);
}

TEST_F(Controllers, RequestIdCannotBeUsedForAnotherChange) {
  commit(change(Op::drain, first, "id"));
  EXPECT_EQ(commit(change(Op::undrain, first, "id")).effect.ruling, Ruling::conflict);
}

TEST_F(Controllers, WriteThatTimedOutCannotLandAfterALaterOne) {
  std::vector<replication::SequencerCall> delayed;
  replicas.link = [&](const auto& call, auto& /*cluster*/) {
    delayed.push_back(call);
    return replication::SequencerReply();
  };
  commit(change(Op::drain, first));
  replicas.link = nullptr;
  run(3s);
  commit(change(Op::undrain, first), 1);
  for (const auto& call : delayed) replicas.clusters[call.term].call(call);
  run(1s);
  EXPECT_EQ(entry(first).state, active);
}

TEST_F(Controllers, EachChangeIsMadeOnceWhateverTheStoreLoses) {
  std::mt19937 random(1);
  replicas.link = [&](const auto& call, auto& cluster) {
    using Reply = replication::SequencerReply;
    if (random() % 4 == 0) return Reply();
    const Reply reply = cluster.call(call);
    return random() % 4 == 0 ? Reply() : reply;
  };
  for (uint32_t round = 0; round < 200; ++round) {
    std::vector<Ticket> tickets(3);
    for (size_t index = 0; index < tickets.size(); ++index) {
      tickets[index] = submit(change(Op::add, Ipv4{1000 + round}, fmt::format("add {}", round)), index);
    }
    for (const Ticket ticket : tickets) ASSERT_EQ(wait(ticket).effect.count, 1);
  }
  run(1s);
  EXPECT_EQ(controller().store().log().last_changes(1000).size(), 202);
  EXPECT_EQ(balancer().set()->set.backends.size(), 201);
}

TEST_F(Controllers, ReadSeesWhatAnotherControllerAcknowledged) {
  cut = {Ipv4{3}};
  commit(change(Op::add, second));
  EXPECT_EQ(entry(second, 2).state, active);
}

TEST_F(Controllers, DryRunShowsTheChangeAndWritesNothing) {
  const Bytes contents = controller().store().back_up(true)();
  EXPECT_EQ(commit({.op = Op::drain, .targets = {{first}}, .dry_run = true}).effect.count, 1);
  EXPECT_EQ(controller().store().back_up(true)(), contents);
}

TEST_F(Controllers, StoreStaysSmallAndANewControllerCanReadIt) {
  for (uint16_t step = 0; step < 11'000; ++step) commit({.op = Op::weight, .targets = {{first, 1 + step % 1000}}});
  size_t bytes = 0;
  for (const auto& [sequence, record] : replicas.clusters.rbegin()->second.records) bytes += record.size();
  EXPECT_LT(bytes, 2'200'000) << "two spans between trims";
  restart(1);
  EXPECT_EQ(entry(first, 1).weight, 1000);
  EXPECT_EQ(controller(1).store().log().entries().size(), RequestLog::max_size);
}

TEST_F(Controllers, DrainIsAcknowledgedOnlyOnceTheGateRefuses) {
  gate(first).stubborn = true;
  const Ticket ticket = submit(change(Op::drain, first, "id"));
  run(500ms);
  const Ticket retry = submit(change(Op::drain, first, "id"), 1);
  run(500ms);
  EXPECT_FALSE(answered(ticket));
  EXPECT_FALSE(answered(retry));
  gate(first).stubborn = false;
  EXPECT_THAT(wait(ticket).unconfirmed, IsEmpty());
  EXPECT_FALSE(gate(first).status.accepting);
}

TEST_F(Controllers, DrainOfASilentGateIsAcknowledgedAndSaysSo) {
  cut = {first};
  const Outcome outcome = commit(change(Op::drain, first));
  EXPECT_EQ(outcome.effect.ruling, Ruling::done);
  EXPECT_THAT(outcome.unconfirmed, ElementsAre(first));
}

TEST_F(Controllers, DrainOfAGateThatHasJustGoneSilentWaitsOnlyForTheBalancers) {
  cut = {first};
  const Instant asked = now;
  const Outcome outcome = commit(change(Op::drain, first));
  EXPECT_LE(now - asked, 500ms);
  EXPECT_EQ(balancer().version(), outcome.version);
}

TEST_F(Controllers, DrainKeepsWaitingForAQuietGateWhileABalancerMayStillSendToIt) {
  cut = {first, balancer_address};
  const Ticket ticket = submit(change(Op::drain, first));
  run(600ms);
  EXPECT_FALSE(answered(ticket));
  cut = {balancer_address};
  EXPECT_THAT(wait(ticket).unconfirmed, IsEmpty());
}

TEST_F(Controllers, RetriedDrainCountsFromItsFirstRequest) {
  Change drain = change(Op::drain, first, "id");
  drain.waited = 40s;
  commit(drain);
  EXPECT_NEAR(gate(first).status.drain.milliseconds, 40'000, 100);
}

TEST_F(Controllers, LateRetryDoesNotAgeALaterDrain) {
  Change drain = change(Op::drain, first, "id");
  commit(drain);
  commit(change(Op::undrain, first));
  commit(change(Op::drain, first));
  drain.waited = 40s;
  EXPECT_TRUE(commit(drain).replayed);
  run(1s);
  EXPECT_LT(gate(first).status.drain.milliseconds, 2'000);
}

TEST_F(Controllers, RemovalEndsWhenTheGateIsEmptyEvenIfEveryControllerRestarts) {
  commit(change(Op::remove, first));
  restart_all();
  gate(first).status.connections = 0;
  gate(first).status.handshakes = 1;
  run(2 * drain_deadline);
  EXPECT_EQ(entry(first).state, leaving);
  gate(first).status.handshakes = 0;
  run(1s);
  EXPECT_EQ(entry(first).state, removed);
}

TEST_F(Controllers, HostThatWasSwitchedOffEmptyIsRemovedCleanly) {
  commit(change(Op::drain, first));
  gate(first).status.connections = 0;
  run(1s);
  cut = {first};
  run(5s);
  commit(change(Op::remove, first));
  run(1s);
  EXPECT_EQ(entry(first).state, removed);
}

TEST_F(Controllers, SilentGateIsAbandonedAfterTheDeadlineAndNotBefore) {
  cut = {first};
  commit(change(Op::remove, first));
  run(drain_deadline);
  EXPECT_EQ(entry(first).state, leaving);
  run(20s);
  EXPECT_EQ(entry(first).state, abandoned);
}

TEST_F(Controllers, PauseOfTheControllersMakesNoGateLookDead) {
  commit(change(Op::remove, first));
  now += 1h;
  run(2s);
  EXPECT_EQ(entry(first).state, leaving);
}

TEST_F(Controllers, HostThatRebootedWithConnectionsIsAbandonedHoweverLateItIsRemoved) {
  gate(first).status = {.accepting = true, .listening = true, .life = 2};
  run(1s);
  restart_all();
  commit(change(Op::remove, first));
  run(1s);
  EXPECT_EQ(entry(first).state, abandoned);
}

TEST_F(Controllers, RestoringAnOldBackupKeepsTheFleetsNewerSet) {
  const Change saved = restore_of_now();
  const Version before = commit(change(Op::add, second)).version;
  restart_on({});
  const Outcome outcome = commit(saved);
  EXPECT_GT(outcome.version.epoch, before.epoch);
  EXPECT_GT(outcome.version.counter, before.counter);
  run(1s);
  EXPECT_EQ(balancer().version(), outcome.version);
  EXPECT_NE(balancer().set()->set.find(second), nullptr);
  EXPECT_EQ(controller().store().log().entries().at(1).op, Op::add) << "the backup's log is kept";
}

TEST_F(Controllers, BackupIsUsedWhenNothingElseIsLeft) {
  const Change saved = restore_of_now();
  cut = {balancer_address};
  restart_on({});
  EXPECT_THAT(commit(change(Op::add, second)).effect.reason, testing::HasSubstr("restore a backup"));
  EXPECT_EQ(commit(saved).effect.source, Source::backup);
  EXPECT_EQ(entry(first).state, active);
}

TEST_F(Controllers, BackupBringsItsLogToAControlPlaneThatWasFoundedAfresh) {
  commit(change(Op::drain, first, "id"));
  const Change saved = restore_of_now();
  cut = {balancer_address};
  restart_on({}, true);
  run(2s);
  EXPECT_EQ(commit(saved).effect.source, Source::backup);
  EXPECT_TRUE(commit(change(Op::drain, first, "id")).replayed);
}

TEST_F(Controllers, StoreThatWentBackIsRepairedFromTheFleetBeforeAnyWrite) {
  const Disks old = disks();
  commit(change(Op::add, second));
  restart_on(old);
  EXPECT_EQ(commit(change(Op::drain, first)).version.epoch, 2);
  run(1s);
  EXPECT_EQ(entry(second).state, active);
  EXPECT_EQ(balancer().set()->set.find(first)->state, draining);
}

TEST_F(Controllers, RestoreOverrulesNoSilentBalancer) {
  const Change saved = restore_of_now();
  commit(change(Op::add, second));
  run(1s);
  cut = {balancer_address};
  restart_on({});
  EXPECT_EQ(commit(saved).effect.source, Source::backup);
  cut.clear();
  run(2s);
  EXPECT_EQ(entry(second).state, active);
}

TEST_F(Controllers, ChangesAfterARecoveryOutlastABalancerThatReturnsWithALongerHistory) {
  const Disks lagging = disks();
  for (const uint16_t weight : {2, 3, 4}) commit({.op = Op::weight, .targets = {{first, weight}}});
  run(1s);
  cut = {balancer_address};
  restart_on({*lagging.begin()});
  EXPECT_GT(commit(change(Op::add, second)).version, balancer().version());
  cut.clear();
  run(2s);
  EXPECT_NE(balancer().set()->set.find(second), nullptr);
  EXPECT_EQ(entry(first).weight, 4);
  EXPECT_EQ(balancer().version(), controller().set()->version);
}

TEST(Backups, ChangeThatAFullLogHasAgedOutIsNotLost) {
  const auto logging = [](uint64_t from, uint64_t count) {
    Record record;
    for (uint64_t counter = from; counter < from + count; ++counter)
      record.log.push_back({.request = digest(encode(counter)), .epoch = 1, .counter = counter});
    return record.log;
  };
  EXPECT_FALSE(has_lost_changes(logging(1, 9), logging(1, 5)));
  EXPECT_TRUE(has_lost_changes(logging(6, 9), logging(1, 5)));
  EXPECT_FALSE(has_lost_changes(logging(6, RequestLog::max_size), logging(1, 5)));
  EXPECT_TRUE(has_lost_changes(logging(6, RequestLog::max_size), logging(20'000, 1)));
}

TEST_F(Controllers, ChangesAfterABlindFoundingAreMadeAgainOnTheFleetsSet) {
  for (const uint16_t weight : {2, 3, 4}) commit({.op = Op::weight, .targets = {{first, weight}}});
  run(1s);
  cut = {balancer_address};
  restart_on({}, true);
  commit(change(Op::add, second));
  commit({.op = Op::drain, .targets = {{second}}, .deadline_s = 900, .force = true});
  cut.clear();
  run(2s);
  EXPECT_EQ(entry(first).weight, 4);
  EXPECT_EQ(deadline_of(entry(second).drain, {}), 900s);
  EXPECT_EQ(balancer().version(), controller().set()->version);
}

TEST_F(Controllers, ChangesAfterABlindFoundingAreKeptEvenAfterAPowerCut) {
  for (const uint16_t weight : {2, 3, 4, 5, 6}) commit({.op = Op::weight, .targets = {{first, weight}}});
  run(1s);
  cut = {balancer_address};
  restart_on({}, true);
  commit(change(Op::add, second));
  restart_on(disks());
  cut.clear();
  run(2s);
  EXPECT_EQ(entry(first).weight, 6);
  EXPECT_EQ(entry(second).state, active);
}

TEST_F(Controllers, LaggingDiskPutsNothingOldOverTheFleetsSet) {
  commit(change(Op::add, second));
  commit({.op = Op::weight, .targets = {{first, 2}}});
  const Disks lagging = disks();
  commit({.op = Op::weight, .targets = {{first, 3}, {second, 3}}});
  run(1s);
  const Version newest = balancer().version();
  restart_on({*lagging.begin()});
  run(2s);
  EXPECT_EQ(entry(first).weight, 3);
  EXPECT_EQ(entry(second).weight, 3);
  EXPECT_GT(controller().set()->version.epoch, newest.epoch);
}

TEST_F(Controllers, BackupBringsWhatALaterEpochNeverHadAndUndoesNothingSince) {
  const auto older = restore_of_now();
  cut = {balancer_address};
  commit(change(Op::add, second));
  for (const uint16_t weight : {2, 3, 4, 5}) commit({.op = Op::weight, .targets = {{first, weight}}});
  const auto newest = restore_of_now();
  restart_on({});
  cut.clear();
  commit({.op = Op::weight, .targets = {{first, 7}}});
  EXPECT_EQ(commit(newest).effect.count, 1);
  EXPECT_EQ(entry(second).state, active);
  EXPECT_EQ(entry(first).weight, 7);
  commit(change(Op::drain, second));
  for (const Change& saved : {older, newest}) EXPECT_EQ(commit(saved).effect.count, 0);
}

// The store returns from a balancer that has missed all that the test does before come_back().
class Forked : public Controllers {
 protected:
  Forked() { cut = {balancer_address}; }

  void come_back() {
    restart_on({});
    cut.clear();
    run(3s);
  }
};

TEST_F(Forked, RequestThatAltersNothingOutlastsEveryBackup) {
  commit({.op = Op::weight, .targets = {{first, 2}}});
  const Change older = restore_of_now();
  commit({.op = Op::weight, .targets = {{first, 3}}});
  const Change newest = restore_of_now();
  come_back();
  commit(older);
  const Outcome outcome = commit({.op = Op::weight, .targets = {{first, 2}}});
  EXPECT_EQ(outcome.effect.count, 0);
  commit(newest);
  EXPECT_EQ(entry(first).weight, 2);
}

TEST_F(Forked, NewestBackupWinsInAnyOrder) {
  std::vector<Change> restores;
  for (const uint16_t weight : {2, 3, 4}) {
    commit({.op = Op::weight, .targets = {{first, weight}}});
    commit({.op = Op::stamps, .stamps = weight == 3});
    restores.push_back(restore_of_now());
  }
  come_back();
  for (const size_t index : {0, 2, 1, 0}) EXPECT_EQ(commit(restores[index]).effect.ruling, Ruling::done);
  EXPECT_EQ(entry(first).weight, 4);
  EXPECT_FALSE(controller().set()->set.settings.stamps);
}

TEST_F(Forked, BackupUndoesNoRequestThatFoundASettingAsItAsked) {
  commit({.op = Op::stamps, .stamps = false});
  const Change restore = restore_of_now();
  come_back();
  commit({.op = Op::stamps, .stamps = true});
  EXPECT_EQ(commit(restore).effect.ruling, Ruling::done);
  EXPECT_TRUE(controller().set()->set.settings.stamps);
  for (const bool stamps : {false, true}) commit({.op = Op::stamps, .stamps = stamps});
  EXPECT_EQ(commit(restore).effect.ruling, Ruling::done);
  EXPECT_TRUE(controller().set()->set.settings.stamps);
}

TEST_F(Controllers, EpochThatSkippedCountersStillTakesWhatOnlyABackupHas) {
  const Disks lagging = disks();
  cut = {balancer_address};
  commit({.op = Op::weight, .targets = {{first, 2}}});
  const Change saved = restore_of_now();
  restart_on({*lagging.begin()});
  commit(change(Op::add, second));
  commit(saved);
  EXPECT_EQ(entry(first).weight, 2);
  EXPECT_EQ(entry(second).state, active);
}

TEST_F(Controllers, BackupThatNamesNoFleetMustHaveSomethingInCommonWithThisOne) {
  const auto stranger = encode(Record{.whole = true, .epoch = 9, .entries = {{{.address = {999}}}}});
  EXPECT_EQ(commit({.op = Op::restore, .backup = stranger}).effect.ruling, Ruling::conflict);
  EXPECT_EQ(entry(first).state, active);
}

TEST_F(Controllers, BootstrapOverARunningFleetDoesNotEmptyIt) {
  restart_on({}, true);
  run(3s);
  EXPECT_EQ(entry(first).state, active);
  EXPECT_EQ(balancer().version(), controller().set()->version);
}

TEST_F(Controllers, NewSigningKeyReachesTheFleetWithoutAChange) {
  const SigningKey next{{8}};
  keys.set.push_back(verifying_key(next));
  balancer().set_keys(keys.set);
  for (size_t index = 0; index < 3; ++index) controller(index).set_keys(keys, next, now);
  run(1s);
  EXPECT_TRUE(balancer().set()->copy->head.open(std::vector{verifying_key(next)}));
}

TEST_F(Controllers, StoreOfALaterFormatIsRefusedAndNotOverwritten) {
  replication::Copy copy = replicas.hosts[{1}].disk.load(store_key).copy;
  copy.parts = {encode(Commit::format + 1)};
  Bytes file;
  replication::append_entry(file, {.term_record = replicas.hosts[{1}].etcd, .snapshot = copy}, store_key);
  replicas.hosts[{1}].disk.file = file;
  EXPECT_THROW((restart(0), run(3s)), Error);
  EXPECT_EQ((replicas.hosts[{1}].disk.file), file);
}

TEST(Backups, DataOfAnotherFormatIsRefused) {
  EXPECT_THROW(std::ignore = Archive::from(encode(Commit::format + 1)), Error);
}

}  // namespace
}  // namespace hover
