#include "fleet/channel/channel.hpp"
#include "fleet/records/view.hpp"
#include "fleet/set/endpoint_names.hpp"
#include "unit/edits.hpp"

namespace hover {
namespace {

using testing::HasSubstr;

constexpr Ipv4 balancer{0x0a000001};
constexpr Ipv4 node{0x0a010007};
constexpr Ipv4 other_node{0x0a010008};

Endpoint endpoint(Ipv4 on, const std::string& name) { return {on, name, "/run/netns/" + name}; }
Target target(const Endpoint& one) { return {.address = one.member(), .endpoint = one}; }

TEST(Alias, NeverChanges) { EXPECT_EQ(alias_of({0x0a800001}, "e0").value, 0xef7aca8a); }

TEST(Alias, IsNamedInTextAndOtherTextIsLeftAlone) {
  const Endpoint mqtt = endpoint(node, "mqtt");
  const std::string text = fmt::format("{0}, me@example.com, @e, @e1234567 and {0}", mqtt.member());
  EXPECT_EQ(name_endpoints(text, nullptr, {&mqtt, 1}),
            "10.1.0.7/mqtt, me@example.com, @e, @e1234567 and 10.1.0.7/mqtt");
}

struct Bundling : testing::Test {
  Bundling() {
    poller.set_node_finder([this](Ipv4 /*alias*/) { return home; });
    poller.send(node, Poll{});
    for (int round = 0; round < 2; ++round) {
      std::ignore = carry(poller, gate);
      std::ignore = carry(gate, poller);
    }
  }

  std::vector<Received> carry(Channel& from, Channel& to) {
    std::vector<Received> all;
    for (const Datagram& datagram : from.take_outgoing()) {
      EXPECT_EQ(datagram.to, to.address());
      ++datagrams;
      for (auto one = to.receive(from.address(), datagram.bytes); one; one = to.receive_next()) all.push_back(*one);
    }
    return all;
  }

  Ipv4 home = node;
  Channel poller{balancer, {{{7}}}, 1};
  Channel gate{node, {{{7}}}, 2};
  size_t datagrams = 0;
};

TEST_F(Bundling, PollsOfAHundredEndpointsShareAFewDatagramsAndEachAnswersForItself) {
  datagrams = 0;
  for (uint32_t pod = 0; pod < 100; ++pod) poller.send(alias_of(node, std::to_string(pod)), Poll{.serial = pod});
  const std::vector<Received> polls = carry(poller, gate);
  ASSERT_EQ(polls.size(), 100);
  EXPECT_LE(datagrams, 2);
  for (const Received& poll : polls)
    Channel(gate, poll.to).reply(poll, PollAnswer{.serial = std::get<Poll>(poll.message).serial});
  const std::vector<Received> answers = carry(gate, poller);
  ASSERT_EQ(answers.size(), 100);
  for (const Received& answer : answers) {
    EXPECT_EQ(answer.from, alias_of(node, std::to_string(std::get<PollAnswer>(answer.message).serial)));
    EXPECT_EQ(answer.origin(), node);
  }
}

TEST_F(Bundling, ALongQueryIsDivided) {
  poller.send(alias_of(node, "mqtt"), Query{.lookups = std::vector<Lookup>(500, {.serial = 1, .seq = 2})});
  size_t lookups = 0;
  for (const Received& part : carry(poller, gate)) lookups += std::get<Query>(part.message).lookups.size();
  EXPECT_EQ(lookups, 500);
}

TEST_F(Bundling, NothingIsSentToAnAliasWhoseNodeIsUnknown) {
  home = {};
  poller.send(alias_of(node, "mqtt"), Poll{});
  EXPECT_TRUE(poller.take_outgoing().empty());
}

TEST_F(Bundling, ANodeSpeaksForNoOtherNodeOrItsEndpoints) {
  home = other_node;
  for (const Ipv4 member : {alias_of(other_node, "mqtt"), other_node})
    Channel(gate, member).send(balancer, PollAnswer{});
  EXPECT_TRUE(carry(gate, poller).empty());
  EXPECT_EQ(poller.drops()[Drop::bad_message], 2);
}

struct EndpointEdits : Edits {
  EndpointEdits() {
    archive = {};
    commit([](Draft& draft) { draft.found(current_level); });
  }

  BackendId add(const Endpoint& one, uint64_t resting_on_node_from = UINT64_MAX) {
    EXPECT_EQ(ask({.targets = {target(one)}, .resting_on_node_from = resting_on_node_from}).count, 1);
    return member(one.member()).backend.id;
  }
  void lose(const Endpoint& one) { ask({.op = Op::remove, .targets = {target(one)}, .force = true}); }
};

TEST_F(EndpointEdits, NeedAFinishedUpgrade) {
  found();
  EXPECT_THAT(ask({.targets = {target(endpoint(node, "mqtt"))}}).reason, HasSubstr("hover upgrade finish"));
}

TEST_F(EndpointEdits, ANameWithAnothersHashNeitherReplacesNorDrainsIt) {
  absl::flat_hash_map<Ipv4, Endpoint> seen;
  Endpoint second;
  for (int serial = 0; seen.try_emplace(second.member(), second).second; ++serial)
    second = endpoint(node, fmt::format("pod-{}", serial));
  const Endpoint& first = seen.at(second.member());
  add(first);
  EXPECT_THAT(ask({.targets = {target(second)}}).reason, HasSubstr("choose another name"));
  EXPECT_EQ(ask({.op = Op::drain, .targets = {target(second)}, .force = true}).ruling, Ruling::unknown_backend);
  EXPECT_EQ(member(first.member()).endpoint, first);
  EXPECT_EQ(member(first.member()).backend.state, BackendState::active);
}

TEST_F(EndpointEdits, ANodeTakesItsOwnLostIdsAgainOldestFirstOnceTheyHaveRested) {
  const BackendId first = add(endpoint(node, "a"));
  const BackendId second = add(endpoint(node, "b"));
  lose(endpoint(node, "b"));
  const uint64_t first_loss = archive.counter;
  lose(endpoint(node, "a"));
  EXPECT_GT(add(endpoint(node, "early"), first_loss), second);
  EXPECT_GT(add(endpoint(other_node, "stranger")), second);
  EXPECT_EQ(add(endpoint(node, "c")), second);
  EXPECT_EQ(add(endpoint(node, "d")), first);
}

// Each is lost with its connections, so by the rule for hosts none of their ids would be free within the hour.
TEST_F(EndpointEdits, FiftyThousandComeAndGoInAnHourAndNoIdChangesItsNode) {
  constexpr uint32_t nodes = 50;
  constexpr size_t living = 1000;
  constexpr size_t per_step = 140;
  constexpr Duration step = 10s;
  std::deque<Endpoint> pods;
  std::deque<uint64_t> counters(1min / step, 0);  // At the start of each step of the last minute.
  std::map<BackendId, Ipv4> homes;
  for (uint32_t serial = 0; serial < 50'000; unix_ms += step / 1ms) {
    counters.push_back(archive.counter);
    Change added{.resting_from = 0, .resting_on_node_from = counters.front() + 1};
    counters.pop_front();
    while (added.targets.size() < per_step) {
      const Endpoint pod = endpoint({node.value + (serial % nodes << 24)}, fmt::format("pod-{}", serial));
      ++serial;
      if (member(pod.member()).endpoint.node) continue;  // Its hash is taken.
      added.targets.push_back(target(pods.emplace_back(pod)));
    }
    const Effect effect = ask(added);
    ASSERT_EQ(effect.count, per_step) << effect.reason;
    for (const Target& one : added.targets)
      ASSERT_EQ(homes.try_emplace(member(one.address).backend.id, one.endpoint->node).first->second,
                one.endpoint->node);
    Change lost{.op = Op::remove, .force = true};
    for (; pods.size() > living; pods.pop_front()) lost.targets.push_back(target(pods.front()));
    if (!lost.targets.empty()) std::ignore = ask(lost);
  }
  EXPECT_LT(homes.size(), living + 8 * per_step + nodes);
}

TEST_F(EndpointEdits, AnotherTargetPortIsAChange) {
  Endpoint mqtt = endpoint(node, "mqtt");
  add(mqtt);
  EXPECT_EQ(ask({.targets = {target({node, "mqtt"})}}).count, 0) << "a bare name keeps its terms";
  mqtt.target_ports = {{443, 8443}};
  EXPECT_THAT(ask({.targets = {target(mqtt)}}).reason, HasSubstr("other target ports"));
  EXPECT_EQ(member(mqtt.member()).backend.changed_at, archive.counter) << "so its gate fetches the set";
}

}  // namespace
}  // namespace hover
