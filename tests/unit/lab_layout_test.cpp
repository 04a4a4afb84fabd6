#include "lab/fleet/layout.hpp"

#include <gtest/gtest.h>

#include <set>

#include "fleet/base/error.hpp"
#include "lab/run/describe.hpp"
#include "lab/run/options.hpp"

namespace hover::lab {
namespace {

TEST(LabLayout, EveryHostOfTheLargestLabHasItsOwnAddress) {
  std::set<std::uint32_t> seen{fabric_address};
  for (const auto& [kind, count] : {std::pair{NodeKind::balancer, max_lab_balancers},
                                    {NodeKind::backend, max_lab_backends},
                                    {NodeKind::control, controller_count},
                                    {NodeKind::router, max_lab_routers},
                                    {NodeKind::operator_host, max_lab_balancers}}) {
    for (const Node node : nodes_of(kind, count)) {
      ASSERT_TRUE(seen.insert(address_of(node)).second) << name_of(node);
      ASSERT_EQ(host_at(address_of(node)), node);
      ASSERT_EQ(node_named(name_of(node)), node);
    }
  }
  EXPECT_EQ(host_at(fabric_address), std::nullopt);
  EXPECT_EQ(host_at(vip4), std::nullopt);
}

TEST(LabLayout, AReplacedBackendHasANewAddressThatPartitionsStillMatch) {
  const Node backend{NodeKind::backend, 1799};
  EXPECT_NE(address_of(backend, 1), address_of(backend));
  EXPECT_EQ(address_of(backend, 1) & any_generation_mask, address_of(backend));
  EXPECT_EQ(host_at(address_of(backend, 1)), backend);
}

TEST(LabPlan, BalancerMachinesHoldNothingElseAndEveryOtherHasARouter) {
  const Scenario scenario{.fleet = {.balancers = 2, .backends = 9}};
  const LabOptions options{
      .dir = "lab", .machines = {"192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4"}, .balancer_machines = 2};
  const Plan plan = plan_lab(options, scenario, true).plan;
  const auto machines_with = [&](NodeKind kind, int count) {
    std::set<int> machines;
    for (const Node node : nodes_of(kind, count)) machines.insert(plan.machine_of(node));
    return machines;
  };
  EXPECT_EQ(machines_with(NodeKind::balancer, 2), (std::set{0, 1}));
  EXPECT_EQ(machines_with(NodeKind::backend, 9), (std::set{2, 3}));
  EXPECT_EQ(machines_with(NodeKind::control, controller_count), (std::set{2, 3}));
  EXPECT_EQ(machines_with(NodeKind::router, plan.routers), (std::set{2, 3}));
}

TEST(LabPlan, MachinesThatCannotMakeALabAreRefused) {
  const Scenario scenario{.fleet = {.balancers = 2, .backends = 2}};
  for (const LabOptions& options :
       {LabOptions{.machines = {"192.0.2.1", "second"}}, LabOptions{.machines = {"192.0.2.1", "192.0.2.1"}},
        LabOptions{.machines = {"192.0.2.1", "192.0.2.2"}, .machine = 2},
        LabOptions{.machines = {"192.0.2.1", "192.0.2.2"}, .balancer_machines = 2}}) {
    EXPECT_THROW(std::ignore = plan_lab(options, scenario, true), Error);
  }
}

TEST(LabNarration, NamesTheNodesThatWereDrawn) {
  Event event{.action = Action::kill, .for_s = 8, .disk = DiskState::empty};
  for (const int index : {3, 7, 8, 9}) event.targets.push_back({NodeKind::backend, index});
  EXPECT_EQ(describe(event), "kill backend:3,7-9 for 8 s, with an empty disk");
}

TEST(LabLayout, MachinesGetEqualWeightThoughTheirNumberIsAMultipleOfTheCycle) {
  const FleetPlan fleet{.backends = 1800, .weights = {1, 2, 2, 3}};
  const Plan plan{.machines = 44, .weight_cycle = 4, .weight_cycles = 450};
  std::vector<int> weights(44);
  for (const Node node : nodes_of(NodeKind::backend, 1800))
    weights[plan.machine_of(node)] += fleet.weight_of(node.index);
  EXPECT_LE(std::ranges::max(weights) - std::ranges::min(weights), 3);
}

}  // namespace
}  // namespace hover::lab
