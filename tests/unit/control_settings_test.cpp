#include <gmock/gmock.h>

#include "fleet/base/text.hpp"
#include "unit/control_rig.hpp"

namespace hover {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Ipv4 first{101};
const Address service_ipv4 = *parse_address("192.0.2.10");

// A fleet whose set was made without settings, and whose controllers have then started with a whole fleet.toml.
class Settings : public testing::Test, public ControlRig {
 protected:
  Settings() {
    gate(first).status.connections = 5;
    commit({.op = Op::add, .targets = {{first}}});
    fleet.service = {.ipv4 = service_ipv4, .ports = {443}};
    restart_all();
    run(2s);
  }

  Effect edit(SettingsEdit settings, bool force = false) {
    return commit({.op = Op::settings, .settings = std::move(settings), .force = force}).effect;
  }
  // What a balancer whose own file says otherwise acts on.
  InForce at_balancer() {
    run(500ms);
    return in_force(balancer().set().get(), {.service = {.ports = {1}}, .drain_deadline = 1s, .mtu = 1400});
  }
  Duration deadline() { return deadline_of(entry(first).drain, {}); }
};

TEST_F(Settings, FirstComeFromTheControllersFileAndNoFileOverridesThem) {
  fleet.drain_deadline = 5s;
  restart_all();
  run(2s);
  const InForce settings = at_balancer();
  EXPECT_EQ(settings.service.ipv4, service_ipv4);
  EXPECT_TRUE(settings.opening.has_port(443));
  EXPECT_FALSE(settings.service.has_port(1));
  EXPECT_EQ(std::pair(settings.drain_deadline, settings.mtu), std::pair(drain_deadline, 1500U));
  EXPECT_EQ(entry(first).id, backend_id(0)) << "no backend moves";
}

TEST_F(Settings, ChangeConcernsEveryGateAndIsLogged) {
  EXPECT_EQ(edit({.mtu = 9000, .add_ports = {8883}}).reason, "ports 443 -> 443, 8883; mtu 1500 -> 9000");
  EXPECT_EQ(at_balancer().mtu, 9000);
  EXPECT_EQ(gate(first).status.applied, controller().set()->version.counter);
  EXPECT_THAT(controller(1).store().log().last_changes(1).at(0).effect.reason, HasSubstr("mtu"));

  EXPECT_EQ(edit({.add_ports = {8883}}).reason, "");
}

TEST_F(Settings, RequestThatOnlyDatesASettingIsLoggedWithItsVersion) {
  const Version made = commit({.op = Op::settings, .settings = {.mtu = 1500}}).version;
  EXPECT_EQ(controller().store().log().last_changes(1).at(0).counter, made.counter);
}

TEST_F(Settings, RemovedPortIsStillCarriedButOpensNothing) {
  edit({.add_ports = {8883}, .remove_ports = {443}});
  const InForce settings = at_balancer();
  EXPECT_TRUE(settings.service.has_port(443) && settings.opening.has_port(8883));
  EXPECT_FALSE(settings.opening.has_port(443));
  edit({.add_ports = {443}});
  EXPECT_TRUE(at_balancer().opening.has_port(443));
}

TEST_F(Settings, NothingThatBreaksConnectionsGoesWithoutForce) {
  const SettingsEdit moved{.ipv4 = parse_address("192.0.2.11")};
  const SettingsEdit crowded{.add_ports = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16},
                             .remove_ports = {443}};
  for (const SettingsEdit& harmful : {moved, crowded}) {
    EXPECT_THAT(edit(harmful).reason, HasSubstr("force it"));
    EXPECT_EQ(edit(harmful, true).ruling, Ruling::done);
  }
  EXPECT_FALSE(at_balancer().service.has_port(443));
  EXPECT_EQ(edit({.ipv6 = parse_address("2001:db8::10")}).ruling, Ruling::done);
}

TEST_F(Settings, ServiceKeepsAnAddressAndAPortEvenByForce) {
  EXPECT_EQ(edit({.remove_ports = {443}}, true).ruling, Ruling::conflict);
  EXPECT_EQ(edit({.ipv4 = Address{}}, true).ruling, Ruling::conflict);
}

TEST_F(Settings, ServicesAddressIsNoBackend) {
  const Effect effect = commit({.op = Op::add, .targets = {{*parse_ipv4("192.0.2.10")}}}).effect;
  EXPECT_THAT(effect.reason, HasSubstr("the service's address"));
}

TEST_F(Settings, TheyComeBackFromTheBalancersWhenTheStoreIsLost) {
  edit({.add_ports = {8883}});
  restart_on({});
  run(3s);
  EXPECT_THAT(settings_of(Archive::from(backup()).records, default_name).value_or(ServiceSettings{}).ports,
              ElementsAre(443, 8883));
}

TEST_F(Settings, DrainKeepsTheDeadlineThatItBeganWith) {
  commit({.op = Op::drain, .targets = {{first}}, .force = true});
  edit({.drain_deadline_s = 1});
  commit({.op = Op::remove, .targets = {{first}}});
  EXPECT_EQ(deadline(), drain_deadline);
}

TEST_F(Settings, OnlyAnotherDeadlineStartsADrainAgain) {
  commit({.op = Op::drain, .targets = {{first}}, .deadline_s = max_drain_deadline_s, .force = true});
  const uint64_t drain = entry(first).drain;
  commit({.op = Op::drain, .targets = {{first}}, .deadline_s = max_drain_deadline_s});
  commit({.op = Op::drain, .targets = {{first}}});
  EXPECT_EQ(entry(first).drain, drain);
  EXPECT_EQ(deadline(), max_drain_deadline_s * 1s);

  run(20s);
  EXPECT_EQ(commit({.op = Op::drain, .targets = {{first}}, .deadline_s = 30}).effect.count, 1);
  EXPECT_GT(controller().view(now).backends.at(0).drain_left, 29s);
}

}  // namespace
}  // namespace hover
