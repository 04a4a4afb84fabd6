#include "control/health/node_watch.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include "fleet/base/times.hpp"

namespace hover {
namespace {

constexpr Duration forget_after = 10min;
constexpr Duration sample_interval = 1s;
constexpr size_t max_history = 16'384;

}  // namespace

bool NodeWatch::Node::up(Instant now) const { return view.greeting && now - heard_at < times::node_down_after; }

NodeWatch::NodeWatch(const std::vector<Ipv4>& configured) {
  for (const Ipv4 address : configured) nodes_[address] = {.view = {address}, .configured = true};
}

void NodeWatch::handle(Ipv4 from, const Greeting& greeting, Instant now) {
  Node& node = nodes_[from];
  const bool first = !node.view.greeting;
  node.view.address = from;
  node.view.greeting = greeting;
  node.has_run = true;
  recalled_.erase(from);
  node.heard_at = now;
  if (!first && now - node.sampled_at < sample_interval) return;

  const auto rate = [&](uint64_t BalancerLoad::* total) {
    const bool restarted = first || greeting.load.*total < node.sample.*total;
    const std::chrono::duration<double> elapsed = now - node.sampled_at;
    return restarted ? 0 : static_cast<double>(greeting.load.*total - node.sample.*total) / elapsed.count();
  };
  node.view.forwarded_per_s = rate(&BalancerLoad::forwarded);
  node.view.dropped_per_s = rate(&BalancerLoad::dropped);
  node.view.lookups_per_s = rate(&BalancerLoad::lookups);
  node.sample = greeting.load;
  node.sampled_at = now;
}

bool NodeWatch::handle(Ipv4 from, const NodeReport& report) {
  const auto node = nodes_.find(from);
  return node != nodes_.end() && std::exchange(node->second.view.report, report).fault != report.fault;
}

void NodeWatch::handle(Ipv4 from, const SickPaths& paths) {
  if (const auto node = nodes_.find(from); node != nodes_.end()) node->second.view.sick_paths = paths;
}

uint64_t NodeWatch::note_reach(Ipv4 from, Instant now) {
  const auto node = nodes_.find(from);
  if (node == nodes_.end()) return 0;
  node->second.tells_reach_until = now + times::reach_life;
  return node->second.view.greeting.value_or(Greeting{}).version.counter;
}

std::vector<Ipv4> NodeWatch::known_to_run() const {
  std::vector<Ipv4> nodes;
  for (const auto& [address, node] : nodes_) {
    if (node.has_run) nodes.push_back(address);
  }
  for (const auto& [address, since] : recalled_) nodes.push_back(address);
  nodes.resize(std::min(nodes.size(), Roll::max_balancers));
  return nodes;
}

size_t NodeWatch::may_be_running(Instant now) const {
  return recalled_.size() + std::ranges::count_if(nodes_, [&](const auto& entry) {
           const Node& node = entry.second;
           return node.has_run && (node.up(now) || !node.view.greeting || !node.view.greeting->is_stopping);
         });
}

void NodeWatch::note_running(std::span<const Ipv4> addresses) {
  for (const Ipv4 address : addresses) {
    if (const auto node = nodes_.find(address); node != nodes_.end()) node->second.has_run = true;
  }
}

void NodeWatch::handle(Ipv4 from, const Fitness& fitness, Instant now) {
  if (const auto node = nodes_.find(from); node != nodes_.end()) node->second.fitness.hear(fitness, now);
}

void NodeWatch::recall(std::span<const Ipv4> addresses, Instant at) {
  note_running(addresses);
  for (const Ipv4 address : addresses) {
    if (!nodes_.contains(address)) recalled_[address] = at;
  }
}

void NodeWatch::published(const Version& version, Instant now) {
  history_.emplace_back(version, now);
  if (history_.size() > max_history) history_.pop_front();
}

void NodeWatch::tick(Instant now) {
  absl::erase_if(recalled_, [&](const auto& entry) { return now - entry.second > forget_after; });
  absl::erase_if(nodes_, [&](const auto& entry) {
    return !entry.second.configured && now - entry.second.heard_at > forget_after;
  });
}

std::vector<std::pair<Ipv4, Version>> NodeWatch::up(Instant now) const {
  std::vector<std::pair<Ipv4, Version>> nodes;
  for (const auto& [address, node] : nodes_) {
    if (node.view.greeting && node.up(now)) nodes.emplace_back(address, node.view.greeting->version);
  }
  return nodes;
}

Version NodeWatch::newest_whole(Instant now) const {
  Version newest;
  for (const auto& [address, node] : nodes_) {
    if (node.view.greeting && node.up(now)) newest = std::max(newest, node.view.greeting->whole());
  }
  return newest;
}

std::vector<Ipv4> NodeWatch::best_informed(Instant now) const {
  std::vector<Ipv4> nodes;
  uint16_t fewest = UINT16_MAX;
  for (const auto& [address, node] : nodes_) {
    const std::optional<Greeting>& greeting = node.view.greeting;
    if (!greeting || !greeting->ready || !node.up(now) || greeting->load.silent_backends > fewest) continue;
    if (greeting->load.silent_backends < fewest) nodes.clear();
    fewest = greeting->load.silent_backends;
    nodes.push_back(address);
  }
  return nodes;
}

bool NodeWatch::any_hears_gates(const Version& version, size_t members, Instant now) const {
  return std::ranges::any_of(best_informed(now), [&](Ipv4 address) {
    const std::optional<Greeting>& greeting = nodes_.at(address).view.greeting;
    return greeting && greeting->version >= version && greeting->load.silent_backends < members;
  });
}

std::vector<Ipv4> NodeWatch::down(Instant now) const {
  std::vector<Ipv4> nodes;
  for (const auto& [address, node] : nodes_) {
    if (!node.up(now)) nodes.push_back(address);
  }
  return nodes;
}

Roll NodeWatch::roll_for(Ipv4 asker, Instant now) const {
  Roll roll;
  for (const auto& [address, node] : nodes_) {
    if (address != asker && node.view.greeting && node.up(now) && roll.balancers.size() < Roll::max_balancers)
      roll.balancers.push_back(address);
  }
  return roll;
}

Betters NodeWatch::better_than(Ipv4 asker, const Losses& losses, Instant now) const {
  Betters betters;
  for (const auto& [address, node] : nodes_) {
    if (address != asker && node.ready(now)) betters.consider(node.fitness.at(now), losses);
  }
  return betters;
}

absl::flat_hash_set<Ipv4> NodeWatch::blocked_gates(Instant now) const {
  size_t ready = 0;
  absl::flat_hash_map<Ipv4, size_t> complaints;
  for (const auto& [address, node] : nodes_) {
    if (!node.ready(now)) continue;
    ++ready;
    for (const Ipv4 gate : node.view.report.data_path) ++complaints[gate];
  }
  absl::flat_hash_set<Ipv4> gates;
  for (const auto& [gate, count] : complaints) {
    if (count >= ready) gates.insert(gate);
  }
  return gates;
}

bool NodeWatch::all_tell_reach(Instant now) const {
  const auto nodes = up(now);
  return !known_to_run().empty() &&
         std::ranges::all_of(nodes, [&](const auto& node) { return now < nodes_.at(node.first).tells_reach_until; });
}

bool NodeWatch::all_heard() const {
  return std::ranges::all_of(nodes_, [](const auto& entry) { return entry.second.view.greeting.has_value(); });
}

bool NodeWatch::all_hold(const Version& version) const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    const std::optional<Greeting>& greeting = entry.second.view.greeting;
    return greeting && greeting->version >= version;
  });
}

std::vector<Ipv4> NodeWatch::ready_without(const Version& version, Instant now) const {
  std::vector<Ipv4> nodes;
  for (const auto& [address, node] : nodes_) {
    const std::optional<Greeting>& greeting = node.view.greeting;
    if (greeting ? (greeting->ready || !node.up(now)) && greeting->version < version : node.has_run)
      nodes.push_back(address);
  }
  for (const auto& [address, since] : recalled_) nodes.push_back(address);
  return nodes;
}

std::vector<NodeView> NodeWatch::view(Instant now) const {
  std::vector<NodeView> views;
  for (const auto& [address, node] : nodes_) {
    NodeView& view = views.emplace_back(node.view);
    if (!view.greeting) continue;
    view.up = node.up(now);
    view.is_passed_over = node.ready(now) && node.fitness.lacks_router(now) && view.forwarded_per_s == 0;
    view.silent_for = now - node.heard_at;
    const Version& theirs = view.greeting->whole();
    const auto lacked = std::ranges::partition_point(history_, [&](const auto& past) { return past.first <= theirs; });
    if (lacked == history_.end()) continue;
    const uint64_t newest = history_.back().first.counter;
    view.lag = newest > theirs.counter ? newest - theirs.counter : 1;
    view.lag_time = now - lacked->second;
  }
  return views;
}

}  // namespace hover
