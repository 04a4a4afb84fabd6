#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "fleet/base/error.hpp"
#include "lab/scenario/scenario.hpp"

namespace hover::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Scenario load(std::string_view events, double scale = 1, int seed = 7) {
  const auto path = std::filesystem::temp_directory_path() / fmt::format("scenario-{}.toml", getpid());
  std::ofstream(path) << "seed = " << seed << R"(
duration_s = 90
[fleet]
balancers = 4
backends = 100
spare_balancers = 1
spare_backends = 10
[traffic]
connections = 2000
packets_per_s = 1000
)" << events;
  const std::shared_ptr<void> remove(nullptr, [&](void*) { std::filesystem::remove(path); });
  return load_scenario(path, scale);
}

Event command(const std::vector<std::string>& words) { return parse_event(words, Lineup(load("").fleet), 1); }

TEST(Scenario, MissingKeysTakeTheirDefaults) {
  const Scenario scenario = load("");
  EXPECT_THAT(scenario.fleet.weights, ElementsAre(1));
  EXPECT_EQ(scenario.fleet.drain_deadline_s, 600);
  EXPECT_EQ(scenario.fleet.ecmp, Ecmp::modulo);
  EXPECT_EQ(scenario.traffic.payload_bytes.low, 40);
  EXPECT_EQ(scenario.traffic.payload_bytes.high, 400);
}

TEST(Scenario, ScaleMultipliesLoadAndLeavesTheFleet) {
  const Scenario scenario = load(R"(
[[event]]
at_s = 2
do = "surge"
connections = 500
for_s = 1
[[event]]
at_s = 1
do = "flood"
kind = "rst"
flows = 1000
for_s = 1)",
                                 0.1);
  EXPECT_EQ(scenario.traffic.connections, 200);
  EXPECT_EQ(scenario.traffic.packets_per_s, 100);
  EXPECT_EQ(scenario.events.at(0).flows, 100);
  EXPECT_EQ(scenario.events.at(1).connections, 50);
  EXPECT_EQ(scenario.fleet.backends, 100);
}

TEST(Scenario, DrawsFollowTheSeedAndSkipNodesThatAreDown) {
  const std::string events = R"(
[[event]]
at_s = 1
do = "kill"
target = "backend:0-79"
[[event]]
at_s = 2
do = "pause"
target = "gate:25%")";
  const auto drawn = load(events).events.at(1).targets;
  ASSERT_EQ(drawn.size(), 5U);
  EXPECT_GE(drawn.front().index, 80);
  EXPECT_LT(drawn.back().index, 100);
  EXPECT_EQ(drawn, load(events).events.at(1).targets);
  EXPECT_NE(drawn, load(events, 1, 8).events.at(1).targets);
}

TEST(Scenario, AMisspeltKeyNamesItsLine) {
  EXPECT_THAT([] { load("idle_shar = 0.1"); }, ThrowsMessage<Error>(HasSubstr(":11: traffic.idle_shar")));
}

TEST(Event, CommandLineReadsAsAFileDoes) {
  const Event event = command({"partition", "balancer:all", "from=router,control:leader", "for_s=1.5", "one_way=true"});
  EXPECT_EQ(event.targets.size(), 4U);
  EXPECT_THAT(event.from, ElementsAre(Node{NodeKind::control, leader_index}, Node{NodeKind::router, 0}));
  EXPECT_EQ(event.for_s, 1.5);
  EXPECT_TRUE(event.one_way);
}

TEST(Event, StartAndAddDrawFromTheSpares) {
  EXPECT_THAT(command({"start", "balancer:any"}).targets, ElementsAre(Node{NodeKind::balancer, 4}));
  EXPECT_GE(command({"add", "backend:any"}).targets.at(0).index, 100);
}

TEST(Event, BadEventsAreRefusedByName) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"explode", "balancer:0"}, "explode"},
      {{"kill"}, "target"},
      {{"kill", "balancer:5"}, "there is no balancer:5"},
      {{"kill", "backend:9-3"}, "rising range"},
      {{"kill", "backend:0%"}, "percentage"},
      {{"kill", "router:0"}, "unknown node"},
      {{"kill", "backend:1", "disk=gone"}, "disk"},
      {{"kill", "backend:1", "weight=2"}, "kill does not take"},
      {{"drain", "balancer:1"}, "backend:0"},
      {{"weight", "backend:1", "weight=-1"}, "weight"},
      {{"kill", "backend:1'\nfor_s = '"}, "quote"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { command(bad.first); }, ThrowsMessage<Error>(HasSubstr(bad.second)));
  }
}

TEST(Event, DeployDrainsTheFloorOfWhatIsDue) {
  const Event deploy = command({"deploy", "backend:all", "percent_per_min=50", "step_s=2"});
  // Five thirds of a backend are due at each step.
  std::vector<double> offsets(6);
  for (size_t position = 0; position < 6; ++position) offsets[position] = deploy_offset_s(deploy, position);
  EXPECT_THAT(offsets, ElementsAre(2, 4, 4, 6, 6, 8));
}

}  // namespace
}  // namespace hover::lab
