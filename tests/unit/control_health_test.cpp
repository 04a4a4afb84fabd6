#include <gmock/gmock.h>

#include "fleet/base/text.hpp"
#include "unit/control_rig.hpp"

namespace hover {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Ipv4 web{101};
constexpr Ipv4 both{102};
constexpr Door https{443};
constexpr Door mqtt{1883};

// Two backends that serve HTTPS, one of which serves MQTT too.
class Doors : public testing::Test, public ControlRig {
 protected:
  Doors() {
    gate(web).checkup = {.release = "9.9", .ailments = {{mqtt, Ill::no_listener}}};
    gate(both).checkup = {.release = "9.9"};
    commit({.op = Op::settings, .settings = {.ipv4 = parse_address("192.0.2.10"), .add_ports = {443, 1883}}});
    commit({.op = Op::add, .targets = {{web}, {both}}});
    run(1s);
  }

  void ail(Ipv4 address, std::vector<Ailment> ailments) {
    gate(address).checkup = {.ailments = std::move(ailments)};
    run(1s);
  }
  BackendView seen(Ipv4 address) { return controller().view(now).backends.at(address.value - web.value); }
  size_t serving(Door door) { return controller().view(now).doors.at(door == https ? 0 : 1).serving; }
  Effect change(Op op, Ipv4 address, bool force = false) {
    return commit({.op = op, .targets = {{address}}, .force = force}).effect;
  }
};

TEST_F(Doors, PortThatABackendNeverServedIsNoFault) {
  EXPECT_EQ(seen(web).health, GateHealth::up);
  run(3s);
  EXPECT_TRUE(seen(web).serving);
  EXPECT_EQ(seen(web).release, "9.9");
  EXPECT_EQ(std::pair(serving(https), serving(mqtt)), std::pair(2UL, 1UL));
  EXPECT_THAT(controller().take_news(), testing::IsEmpty());
}

TEST_F(Doors, GateThatAnswersButSeldomExaminesItsServerIsStillOnTrial) {
  GateFindings& findings = gate(web).findings.emplace();
  run(5s);
  findings.looks = 12;
  run(1s);
  EXPECT_FALSE(seen(web).serving) << "it could not have found a frozen server yet";
  findings.looks = 30;
  run(1s);
  EXPECT_TRUE(seen(web).serving);
}

TEST_F(Doors, DeadServerBesideALiveOneIsShownAndLoggedOnceEachWay) {
  ail(both, {{mqtt, Ill::no_listener}});
  EXPECT_EQ(seen(both).health, GateHealth::ailing);
  EXPECT_EQ(serving(mqtt), 0);
  gate(both).checkup = Checkup{};
  run(1s);
  EXPECT_THAT(controller().take_news(),
              ElementsAre("backend 0.0.0.102 is ailing: IPv4 port 1883: no server listens", "backend 0.0.0.102 is up"));
}

TEST_F(Doors, PortThatWasMovedAwayStopsBeingAFault) {
  ail(both, {{mqtt, Ill::no_listener}});
  now += 1h;
  run(1s);
  EXPECT_EQ(seen(both).health, GateHealth::up);
}

TEST_F(Doors, BackendServesAgainOnlyWithEveryPortThatItHadBeforeItsDrain) {
  change(Op::drain, both, true);
  ail(both, {{https, Ill::no_listener}, {mqtt, Ill::no_listener}});
  now += 2h;
  ail(both, {{mqtt, Ill::no_listener}});
  change(Op::undrain, both);
  run(5s);
  EXPECT_FALSE(seen(both).serving);
  ail(both, {});
  EXPECT_FALSE(seen(both).serving) << "it is still on trial";
  run(3s);
  EXPECT_TRUE(seen(both).serving);
}

TEST_F(Doors, PortsLastServerIsDrainedOnlyByForce) {
  for (const Op op : {Op::drain, Op::remove}) EXPECT_THAT(change(op, both).reason, HasSubstr("IPv4 port 1883"));
  EXPECT_THAT(change(Op::apply, web).reason, HasSubstr("IPv4 port 1883"));
  EXPECT_EQ(change(Op::drain, both, true).ruling, Ruling::done);
  EXPECT_EQ(change(Op::remove, both).ruling, Ruling::done) << "it is out already";
}

TEST_F(Doors, TwoDrainsAtOnceCannotEachCountOnTheOther) {
  ail(web, {});
  const Ticket one = submit({.op = Op::drain, .targets = {{web}}}, 0);
  const Ticket other = submit({.op = Op::drain, .targets = {{both}}}, 1);
  EXPECT_THAT((std::array{wait(one).effect.ruling, wait(other).effect.ruling}),
              testing::UnorderedElementsAre(Ruling::done, Ruling::conflict));
}

TEST_F(Doors, BackendThatWasJustAddedCountsOnlyOnceItsGateSaysThatItServes) {
  ail(both, {{https, Ill::not_accepting}, {mqtt, Ill::not_accepting}});
  EXPECT_EQ(change(Op::drain, web).ruling, Ruling::conflict);
  cut = {both};
  run(2s);
  EXPECT_EQ(change(Op::drain, web).ruling, Ruling::conflict);
  change(Op::add, {103});
  EXPECT_EQ(change(Op::drain, web).ruling, Ruling::conflict) << "it has no gate";
  gate({104}).status.listening = false;
  change(Op::add, {104});
  EXPECT_EQ(change(Op::drain, web).ruling, Ruling::conflict) << "it has no server";
  gate({105});
  change(Op::add, {105});
  EXPECT_EQ(change(Op::drain, web).ruling, Ruling::done);
}

TEST_F(Doors, ControllerThatHearsNoGateStillKeepsOne) {
  cut = {web, both};
  run(2s);
  EXPECT_EQ(change(Op::drain, both).ruling, Ruling::done);
  EXPECT_EQ(change(Op::drain, web).ruling, Ruling::conflict);
}

TEST_F(Doors, ABackendThatOnlyBalancersHearMayBeTheLastServer) {
  Channel balancer({21}, keys.control, 1);
  intercept = [&](Ipv4 from, const Datagram& datagram) {
    if (datagram.to == Ipv4{21}) std::ignore = balancer.receive(from, datagram.bytes);
    return false;
  };
  each_step = [&] {
    const Greeting greeting{.version = controller().set()->version};
    balancer.send({1}, Status{.greeting = greeting, .reach = {{backend_id(0), {0b10}}}});
    for (const Datagram& datagram : balancer.take_outgoing()) deliver({21}, datagram);
  };
  gate({103}).status.listening = false;
  change(Op::add, {103});
  cut = {web, both};
  run(2s);
  EXPECT_EQ(change(Op::drain, both).ruling, Ruling::unavailable);
  EXPECT_EQ(change(Op::drain, web).ruling, Ruling::done) << "nobody hears that one";
}

TEST_F(Doors, AGateThatCannotTakeTheSetIsNoSuccessor) {
  change(Op::remove, web, true);
  ail(both, {{mqtt, Ill::no_listener}});
  gate({103}).status.accepting = false;
  gate({103}).stubborn = true;
  change(Op::add, {103});
  EXPECT_EQ(change(Op::drain, both).ruling, Ruling::conflict);
}

TEST_F(Doors, ASplitOrAMoveMayNotLeaveAPortToAServerThatIsDead) {
  const auto split = [&](std::vector<PoolShare> shares) {
    return commit({.op = Op::split, .services = {{{.name = "default", .split = std::move(shares)}}}}).effect;
  };
  const auto move = [&](Ipv4 address) {
    return commit({.op = Op::add, .targets = {{address}}, .pool = "green"}).effect;
  };
  EXPECT_THAT(move(both).reason, HasSubstr("no backend that serves IPv4 port 1883"));
  EXPECT_EQ(move(web).ruling, Ruling::done);
  EXPECT_EQ(split({{"default", 100}, {"green", 0}}).ruling, Ruling::done);
  EXPECT_THAT(split({{"green", 100}}).reason, HasSubstr("no backend that serves IPv4 port 1883"));
  ail(web, {});
  EXPECT_EQ(split({{"green", 100}}).ruling, Ruling::done);
}

TEST_F(Doors, ADrainDoesNotWaitOutAWordThatItHasNotCalledOff) {
  cut = {web};
  restart(0);
  run(500ms);
  const Instant asked = now;
  EXPECT_EQ(change(Op::drain, web, true).ruling, Ruling::done);
  EXPECT_LT(now - asked, 2s);
}

TEST_F(Doors, BalancersOwnFindingsAreShown) {
  report = {"9.9", "xdp", "", {both}};
  run(1s);
  EXPECT_THAT(seen(both).ailments, ElementsAre(Ailment{https, Ill::data_path}, Ailment{mqtt, Ill::data_path}));
  report.fault = "eth0 is down";
  run(1s);
  EXPECT_EQ(controller().view(now).balancers.at(0).report.engine, "xdp");
  EXPECT_THAT(controller().take_news(), testing::Contains("balancer 0.0.0.20 cannot forward: eth0 is down"));
}

TEST(News, FloodOfChangesIsCounted) {
  News news;
  for (int line = 0; line < 1000; ++line) news.add("x");
  const std::vector<std::string> lines = news.take();
  EXPECT_EQ(lines.size(), News::max_lines + 1);
  EXPECT_THAT(lines.back(), HasSubstr("900 more"));
}

}  // namespace
}  // namespace hover
