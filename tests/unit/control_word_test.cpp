// Real controllers, real gates' members and real balancers' uplinks, on a network that can be cut and slowed.
#include <gmock/gmock.h>

#include "balancer/uplink.hpp"
#include "control/changes/draft.hpp"
#include "control/drain/permit_scope.hpp"
#include "fleet/messages/closing_services.hpp"
#include "fleet/records/assembly.hpp"
#include "gate/standing.hpp"
#include "unit/control_rig.hpp"

namespace hover {
namespace {

constexpr Ipv4 backend{1000};
const std::vector<Ipv4> controllers = {{1}, {2}, {3}};
const std::vector<Ipv4> relays = {{31}, {32}, {33}};

class Word : public testing::Test, public ControlRig {
 protected:
  struct Host {
    Host(Word& rig, Ipv4 address, ByteView stored, uint64_t life)
        : channel(address, rig.keys.control, ++rig.seed),
          member(address, rig.fleet, rig.keys, channel, stored, life, ++rig.seed, rig.now) {}

    Channel channel;
    Member member;
    Bytes disk;
    bool has_connections = true;
    bool closed = false;
  };

  struct Relay {
    Relay(Word& rig, Ipv4 address)
        : channel(address, rig.keys.control, ++rig.seed),
          peers(address, relays),
          uplink(address, controllers, channel, peers) {}

    Channel channel;
    Peers peers;
    Uplink uplink;
  };

  Word() {
    intercept = [this](Ipv4 from, const Datagram& datagram) { return carry(from, datagram); };
    each_step = [this] { step_nodes(); };
    for (const Ipv4 address : relays) relay_nodes.try_emplace(address, *this, address);
    boot(backend);
    change(Op::add);
  }

  Host& boot(Ipv4 address, Bytes disk = {}, uint64_t life = 1) {
    hosts.erase(address);
    Host& started = hosts.try_emplace(address, *this, address, disk, life).first->second;
    started.disk = std::move(disk);
    return started;
  }
  Host& host() { return hosts.at(backend); }

  void change(Op op, std::optional<uint32_t> deadline_s = std::nullopt) {
    Change change{.op = op, .deadline_s = deadline_s};
    for (const auto& [address, one] : hosts) change.targets.push_back({address});
    ASSERT_EQ(commit(change).effect.ruling, Ruling::done);
    run(1s);
  }

  void separate(Ipv4 node, const std::vector<Ipv4>& others) {
    for (const Ipv4 other : others) separated.insert({{node, other}, {other, node}});
  }

  // What a relay with the fleet's control key, but not its signing key, can make the gate hear.
  void tell_gate(const Message& message) {
    relay_nodes.at(relays[0]).channel.send(backend, message);
    step();
  }

  uint64_t seed = 5000;
  std::map<Ipv4, Host> hosts;
  std::map<Ipv4, Relay> relay_nodes;
  std::set<std::pair<Ipv4, Ipv4>> separated;
  std::map<Ipv4, Duration> lag;  // Of what the controllers send there.
  std::vector<DrainQuestion> questions;
  std::vector<DrainStands> words;

 private:
  bool carry(Ipv4 from, const Datagram& datagram) {
    if (const auto seen = peek(datagram.bytes)) {
      if (const auto* ask = part_of(seen->message, &Quorum::ask_drain)) questions.push_back(ask->question);
      if (const auto* word = part_of(seen->message, &Quorum::drain_stands)) words.push_back(*word);
    }
    if (separated.contains({from, datagram.to})) return true;
    if (!hosts.contains(datagram.to) && !relay_nodes.contains(datagram.to)) return false;
    in_flight_.emplace(now + (from.value <= controllers.size() ? lag[datagram.to] : 0s), std::pair(from, datagram));
    return true;
  }

  void arrive(Ipv4 from, const Datagram& datagram) {
    if (const auto relay = relay_nodes.find(datagram.to); relay != relay_nodes.end()) {
      if (const auto got = relay->second.channel.receive(from, datagram.bytes)) relay->second.uplink.handle(*got, now);
      return;
    }
    Host& to = hosts.at(datagram.to);
    const auto got = to.channel.receive(from, datagram.bytes);
    if (!got) return;
    to.member.handle(*got, now);
    if (const auto* poll = std::get_if<Poll>(&got->message)) {
      const GateStatus status{.accepting = to.member.is_active(), .drain = to.member.drain_age(now), .connections = 1};
      to.channel.reply(*got, PollAnswer{poll->serial, to.member.version(), status});
    }
  }

  void step_nodes() {
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      const auto [from, datagram] = in_flight_.extract(in_flight_.begin()).mapped();
      arrive(from, datagram);
    }
    for (auto& [address, relay] : relay_nodes) {
      relay.uplink.tick(now);
      if (now.time_since_epoch() % 250ms == 0ms) relay.channel.send(backend, Poll{});
      for (const Datagram& datagram : relay.channel.take_outgoing()) deliver(address, datagram);
    }
    for (auto& [address, one] : hosts) {
      one.member.tick(now, one.has_connections);
      one.closed = one.closed || one.member.must_close(now);
      if (auto bytes = one.member.take_to_store()) one.disk = std::move(*bytes);
      for (const Datagram& datagram : one.channel.take_outgoing()) deliver(address, datagram);
    }
  }

  std::multimap<Instant, std::pair<Ipv4, Datagram>> in_flight_;
};

class DatedWord : public Word {};

TEST_F(DatedWord, StoreThatHasLostABackendsReturnGivesNoneAndFetchesTheGatesCopy) {
  commit({.op = Op::remove, .targets = {{backend}}, .force = true});
  run(1s);
  const auto earlier = replicas.hosts;
  change(Op::add);

  // At first all that could tell the gate of the old store is lost, and only a word could reach it.
  bool hears_all = false;
  intercept = [&, carry = intercept](Ipv4 from, const Datagram& datagram) {
    const auto seen = peek(datagram.bytes);
    const bool tells = seen && (std::holds_alternative<CopyPart>(seen->message) ||
                                (std::holds_alternative<Poll>(seen->message) && from.value <= controllers.size()));
    return (tells && !hears_all) || carry(from, datagram);
  };
  cut = {balancer_address};
  for (auto& [address, one] : replicas.hosts) one.disk = {earlier.at(address).disk.file};
  restart_all();
  run(word_life);
  host().closed = false;  // Any word for the forced removal has lapsed.
  run(60s);
  EXPECT_FALSE(host().closed);
  ASSERT_EQ(entry(backend).state, BackendState::abandoned);
  hears_all = true;
  run(15s);
  EXPECT_EQ(entry(backend).state, BackendState::active);
}

TEST_F(Word, GateClosesJustAfterTheDeadlineAndKeepsItsWordFresh) {
  change(Op::drain);
  run(drain_deadline - 2s);
  EXPECT_FALSE(host().closed);
  EXPECT_THAT(questions, testing::IsEmpty());
  run(1500ms);
  for (const Instant end = now + 10s; now < end; step()) ASSERT_TRUE(host().member.must_close(now));
}

TEST_F(Word, UndrainAcrossAPartitionEndsNoConnection) {
  change(Op::drain, 10);
  for (const Ipv4 node : {backend, relays[0]}) separate(node, {{1}, {2}, {3}, relays[1], relays[2]});
  change(Op::undrain);
  run(30s);
  EXPECT_TRUE(host().member.is_draining()) << "it has not heard";
  EXPECT_FALSE(host().closed);
}

TEST_F(Word, GateThatOnlyStaleBalancersPollAsksSeldomAndLearnsOfItsRemoval) {
  separate(backend, controllers);
  run(35s);
  EXPECT_FALSE(host().closed);
  EXPECT_LE(questions.size(), 3);
  ASSERT_EQ(commit({.op = Op::remove, .targets = {{backend}}, .force = true}).effect.ruling, Ruling::done);
  run(20s);
  separated.clear();
  run(11s);
  EXPECT_TRUE(host().closed);
}

TEST_F(Word, OldDiskRevivesADrainButEndsNoConnection) {
  change(Op::drain, 5);
  const Bytes old = host().disk;
  change(Op::undrain);
  separate(backend, controllers);
  boot(backend, old);
  run(20s);
  EXPECT_TRUE(host().member.is_draining());
  EXPECT_THAT(questions, testing::Not(testing::IsEmpty()));
  EXPECT_FALSE(host().closed);
}

TEST_F(Word, ControllerWithoutAQuorumGivesNone) {
  change(Op::drain, 5);
  run(3900ms);
  set_quorum(false);
  run(20s);
  EXPECT_FALSE(host().closed);
  set_quorum(true);
  run(2s);
  EXPECT_TRUE(host().closed);
}

TEST_F(Word, ItComesThroughAChainOfBalancers) {
  change(Op::drain, 5);
  separate(backend, {{1}, {2}, {3}, relays[1], relays[2]});
  separate(relays[0], {{1}, {2}, {3}, relays[2]});
  separate(relays[1], controllers);
  run(10s);
  EXPECT_TRUE(host().closed);
}

TEST_F(Word, ItGoesRoundEveryLaggedNode) {
  change(Op::drain, 5);
  separate(backend, {relays[1], relays[2]});
  lag = {{backend, 5s}, {relays[0], 5s}, {relays[1], 5s}};
  run(10s);
  EXPECT_TRUE(host().closed);
}

TEST_F(Word, ItIsGoodForThreeSecondsFromTheAskingHoweverLateItComes) {
  change(Op::drain, 5);
  separate(backend, relays);
  lag[backend] = word_life;
  run(15s);
  EXPECT_THAT(words, testing::Not(testing::IsEmpty()));
  EXPECT_FALSE(host().closed);
  lag[backend] = 2500ms;
  run(5s);
  EXPECT_TRUE(host().closed);
}

TEST_F(Word, RelayCanNeitherForgeNorReplayIt) {
  change(Op::drain, 5);
  run(6s);
  const DrainStands genuine = words.at(0);
  set_quorum(false);
  boot(backend, host().disk);
  run(5s);

  const DrainQuestion open = questions.back();
  tell_gate(Quorum{.drain_stands = genuine});
  tell_gate(Quorum{.drain_stands = DrainStands{open, genuine.signature}});
  tell_gate(Quorum{.drain_stands = DrainStands{open, sign(SigningKey{{8}}, word_for(open))}});
  run(100ms);
  EXPECT_FALSE(host().closed);
  tell_gate(Quorum{.drain_stands = DrainStands{open, sign(signing, word_for(open))}});
  run(100ms);
  EXPECT_TRUE(host().closed) << "the same way, with the key";
}

TEST_F(Word, GateWithAShorterDeadlineInItsOwnFileGetsNone) {
  fleet.drain_deadline = 5s;
  boot(backend);
  change(Op::drain);
  run(drain_deadline / 2);
  EXPECT_FALSE(host().closed);
}

TEST_F(Word, GateThatHoldsNothingDoesNotAsk) {
  host().has_connections = false;
  change(Op::drain, 1);
  run(5s);
  EXPECT_THAT(questions, testing::IsEmpty());
}

TEST_F(Word, EighteenHundredGatesShareAFewReads) {
  for (uint32_t index = 1; index < 1800; ++index) boot({backend.value + index});
  change(Op::add);
  change(Op::drain, 4);
  run(2s);
  size_t reads = 0;
  replicas.link = [&](const auto& call, auto& cluster) { return ++reads, cluster.call(call); };
  run(2s);
  EXPECT_TRUE(std::ranges::all_of(hosts, [](const auto& entry) { return entry.second.closed; }));
  EXPECT_LE(reads, controllers.size() * 2 * 11);
}

TEST_F(Word, DrainOutlastsARebootAndNoOlderSetUndoesIt) {
  const SharedSet older = controller().set();
  change(Op::drain);
  separate(backend, controllers);
  boot(backend, host().disk, 2);
  EXPECT_TRUE(host().member.is_draining());
  run(1s);
  CopyPart whole{.head = older->copy->head, .cause = CopyPart::Cause::answer};
  add_new_pages(whole.pages, older->copy->records, {});
  tell_gate(whole);
  run(1s);
  EXPECT_TRUE(host().member.is_draining());
  EXPECT_EQ(host().member.version(), controller().set()->version);
}

TEST_F(Word, DrainsAgeOutlastsTheProcessButOnlyGossipBringsItAcrossAReboot) {
  change(Op::drain);
  run(20s);
  EXPECT_NEAR(boot(backend, host().disk).member.drain_age(now).milliseconds, 21'000, 500);
  EXPECT_EQ(boot(backend, host().disk, 2).member.drain_age(now).milliseconds, 0);
  run(1s);
  EXPECT_NEAR(boot(backend, host().disk, 2).member.drain_age(now).milliseconds, 22'000, 500);
}

TEST_F(Word, DamagedFileCountsAsNone) {
  change(Op::drain);
  const Bytes intact = host().disk;
  for (size_t at = 0; at < intact.size(); ++at) {
    Bytes damaged = intact;
    damaged[at] ^= 1;
    ASSERT_EQ(boot(backend, damaged).member.version(), Version{}) << at;
  }
}

TEST_F(Word, BalancerLearnsOfAControllerThatGreetsIt) {
  Uplink& uplink = relay_nodes.at(relays[0]).uplink;
  uplink.handle({.from = {4}, .message = Status{.greeting = Greeting{.role = Role::controller}}}, now);
  EXPECT_THAT(uplink.controllers(), testing::ElementsAre(Ipv4{1}, Ipv4{2}, Ipv4{3}, Ipv4{4}));
  uplink.tick(now + 1h);
  EXPECT_EQ(uplink.controllers(), controllers);
}

TEST_F(DatedWord, GateLearnsOfControllersThatItsFileLacks) {
  fleet.controllers = {{7}, {8}, {9}};
  boot(backend);
  fleet.controllers = controllers;
  run(5s);
  EXPECT_FALSE(host().member.is_unwatched(now));
  separate(backend, controllers);
  ASSERT_EQ(commit({.op = Op::remove, .targets = {{backend}}, .force = true}).effect.ruling, Ruling::done);
  run(1s);
  separated.clear();
  run(90s);
  EXPECT_TRUE(host().closed) << "only a controller can tell it that it has left";
}

TEST(PermitScope, AHeldDrainSparesLiveConnectionsButNotThoseOfABootThatIsOver) {
  const PermitScope held{.is_withheld = true, .drain = 5};
  EXPECT_FALSE(held.allows({.gate = backend, .drain = 5, .deadline_s = 60}));
  EXPECT_TRUE(held.allows({.gate = backend, .drain = 77, .deadline_s = DrainQuestion::of_boot}));
}

class ServicesWord : public Word {
 protected:
  void edit(Op op, const ServiceEdit& service) {
    ASSERT_EQ(commit({.op = op, .force = true, .services = std::vector{service}}).effect.ruling, Ruling::done);
    run(1s);
  }

  bool is_confirmed(uint64_t services) {
    run(word_life);
    for (const Instant end = now + 5s; now < end; step()) {
      if (now < host().member.confirm_closing(services, now)) return true;
    }
    return false;
  }
};

TEST_F(ServicesWord, OnlyAQuorumConfirmsAClosingAndOnlyUntilItIsCalledOff) {
  commit({.op = Op::settings, .settings = {.ipv4 = Address::of({0xc0000201}), .add_ports = {443}}});
  edit(Op::add_service, {.name = "media", .ipv4 = Address::of({0xc0000202}), .ports = {443}});
  edit(Op::remove_service, {.name = "media"});
  ASSERT_EQ(host().member.services()->back().stage, ServiceStage::closing);
  const uint64_t closing = name_of_closing(*host().member.services());
  EXPECT_TRUE(is_confirmed(closing));
  separate(backend, controllers);
  EXPECT_TRUE(is_confirmed(closing)) << "balancers relay the word";

  edit(Op::add_service, {.name = "media"});
  EXPECT_FALSE(is_confirmed(closing));
  edit(Op::remove_service, {.name = "media"});
  EXPECT_TRUE(is_confirmed(closing));
  set_quorum(false);
  EXPECT_FALSE(is_confirmed(closing));
  EXPECT_FALSE(host().closed) << "it is no word about the backend's own drain";
}

TEST_F(ServicesWord, AGateThatKnowsOfAReprieveWhichTheStoreHasLostClosesNothing) {
  commit({.op = Op::settings, .settings = {.ipv4 = Address::of({0xc0000201}), .add_ports = {443}}});
  edit(Op::add_service, {.name = "media", .ipv4 = Address::of({0xc0000202}), .ports = {443}});
  commit({.op = Op::remove_service, .deadline_s = 20, .services = {{{.name = "media"}}}});
  run(1s);
  const auto earlier = replicas.hosts;
  edit(Op::add_service, {.name = "media"});

  // The store never gets the gate's copy.
  intercept = [&, carry = intercept](Ipv4 from, const Datagram& datagram) {
    const auto seen = peek(datagram.bytes);
    return (seen && std::holds_alternative<CopyPart>(seen->message) && from == backend) || carry(from, datagram);
  };
  cut = {balancer_address};
  for (auto& [address, one] : replicas.hosts) one.disk = {earlier.at(address).disk.file};
  restart_all();
  run(30s);
  commit({.op = Op::stamps});
  run(5s);
  ASSERT_EQ(host().member.services()->back().stage, ServiceStage::closing);
  EXPECT_FALSE(is_confirmed(name_of_closing(*host().member.services())));
}

// A way of ending connections, and a way of calling it off.
struct Countermand {
  const char* name;
  Change order;
  Change reprieve;
  bool comes_in_a_backup = false;
};

std::vector<Countermand> countermands() {
  const std::vector<Target> it = {{backend}};
  const std::vector<ServiceEdit> media = {{.name = "media", .ipv4 = Address::of({0xc0000202}), .ports = {443}}};
  const Change drain{.op = Op::drain, .targets = it, .deadline_s = 1, .force = true};
  const Change spread{.op = Op::drain, .targets = it, .deadline_s = 600, .spread_s = 600, .force = true};
  const Change remove{.op = Op::remove, .targets = it, .force = true};
  const Change close{.op = Op::remove_service, .force = true, .services = media};
  const Change undrain{.op = Op::undrain, .targets = it};
  const Change list{
      .op = Op::apply, .targets = {{.address = backend, .state = BackendState::active}}, .services = media};
  return {{"DrainUndrain", drain, undrain},
          {"DrainApply", drain, list},
          {"DrainLater", drain, {.op = Op::drain, .targets = it, .deadline_s = 600}},
          {"DrainRestore", drain, undrain, true},
          {"SpreadUndrain", spread, undrain},
          {"SpreadShorter", spread, {.op = Op::drain, .targets = it, .spread_s = 5}},
          {"SpreadRemove", spread, {.op = Op::remove, .targets = it, .spread_s = 0}},
          {"RemovalAdd", remove, {.op = Op::add, .targets = it}},
          {"ServiceAdd", close, {.op = Op::add_service, .services = media}},
          {"ServiceApply", close, list}};
}

class CalledOff : public ServicesWord {
 protected:
  bool may_close() {
    Member& member = host().member;
    const bool is_closing = member.services()->back().stage == ServiceStage::closing;
    return member.must_close(now) || now < member.spread_until(now) ||
           (is_closing && now < member.confirm_closing(name_of_closing(*member.services()), now));
  }

  // What a history that was lost would have made of the store.
  Change in_a_backup(const Change& change) {
    Archive archive = Archive::from(controller().store().back_up(true)());
    Viewer viewer;
    const Date later{archive.records.latest().clock + 1000, archive.records.latest().founding};
    EXPECT_EQ(apply_change(archive.records, change, later, ++archive.counter, viewer, 0).ruling, Ruling::done);
    return {.op = Op::restore, .backup = archive.whole(), .backup_is_ours = true};
  }
};

TEST_F(CalledOff, AGateThatIsCutOffHasNoWordLeftOnceTheAnswerHasCome) {
  commit({.op = Op::settings, .settings = {.ipv4 = Address::of({0xc0000201}), .add_ports = {443}}});
  edit(Op::add_service, {.name = "media", .ipv4 = Address::of({0xc0000202}), .ports = {443}});
  for (const auto& [name, order, reprieve, comes_in_a_backup] : countermands()) {
    ASSERT_EQ(commit(order).effect.ruling, Ruling::done) << name;
    for (const Instant end = now + 20s; !may_close(); step()) ASSERT_LT(now, end) << name;
    separate(backend, controllers);
    separate(backend, relays);
    ASSERT_EQ(commit(comes_in_a_backup ? in_a_backup(reprieve) : reprieve).effect.ruling, Ruling::done) << name;
    EXPECT_FALSE(may_close()) << name;
    separated.clear();
    change(Op::add);
    run(5s);
  }
}

}  // namespace
}  // namespace hover
