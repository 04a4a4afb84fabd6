#include "lab/scenario/targets.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "fleet/base/error.hpp"

namespace hover::lab {
namespace {

template <typename Number>
std::optional<Number> number_in(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || !(value >= 0)) return std::nullopt;
  return value;
}

int count_of(NodeKind kind, const Lineup& lineup) {
  if (kind == NodeKind::control) return controller_count;
  return kind == NodeKind::balancer ? lineup.balancers : lineup.backends;
}

bool is_candidate(Node node, Action action, const Lineup& lineup) {
  const bool down = lineup.down.contains(node) || lineup.down.contains(host_of(node));
  const bool outside = lineup.outside.contains(host_of(node));
  if (action == Action::start) return down;
  if (action == Action::add) return outside;
  if (action == Action::remove) return !outside;
  return !down && !outside;
}

std::vector<Node> candidates_for(NodeKind kind, Action action, const Lineup& lineup) {
  std::vector<Node> nodes;
  for (int index = 0; index < count_of(kind, lineup); ++index) {
    if (is_candidate({kind, index}, action, lineup)) nodes.push_back({kind, index});
  }
  return nodes;
}

std::vector<Node> draw(std::vector<Node> nodes, size_t count, Random& random) {
  if (nodes.empty()) throw Error("no node is left to draw at this point; name one by its number");
  for (size_t drawn = 0; drawn < count; ++drawn) {
    std::swap(nodes[drawn], nodes[drawn + random.below(nodes.size() - drawn)]);
  }
  nodes.resize(count);
  std::ranges::sort(nodes);
  return nodes;
}

// A share that rounds to nothing still draws one node.
size_t count_for_percentage(std::string_view text, size_t total) {
  const auto percent = number_in<double>(text);
  if (!percent || *percent == 0 || *percent > 100) throw Error("the percentage must be above 0 and at most 100");
  return std::max<size_t>(1, std::llround(static_cast<double>(total) * *percent / 100));
}

std::vector<Node> range_of(NodeKind kind, std::string_view text, const Lineup& lineup) {
  const size_t dash = text.find('-');
  const auto first = number_in<int>(text.substr(0, dash));
  const auto last = dash == std::string_view::npos ? first : number_in<int>(text.substr(dash + 1));
  if (!first || !last || *first > *last) {
    throw Error("cannot read \"{:.64}\"; write a number, a rising range such as 0-9, all, any or a percentage", text);
  }
  if (*last >= count_of(kind, lineup)) {
    throw Error("there is no {}; the last is {}", name_of(Node{kind, *last}),
                name_of(Node{kind, count_of(kind, lineup) - 1}));
  }
  std::vector<Node> nodes;
  for (int index = *first; index <= *last; ++index) nodes.push_back({kind, index});
  return nodes;
}

std::vector<Node> zone_of(std::string_view text, Action action, const Lineup& lineup) {
  const auto zone = number_in<int>(text);
  if (!zone || *zone >= lineup.zones) throw Error("there is no zone:{:.64}; fleet.zones is {}", text, lineup.zones);
  std::vector<Node> nodes;
  for (const NodeKind kind : {NodeKind::balancer, NodeKind::backend, NodeKind::control}) {
    std::ranges::copy_if(candidates_for(kind, action, lineup), std::back_inserter(nodes),
                         [&](Node node) { return node.index % lineup.zones == *zone; });
  }
  return nodes;
}

}  // namespace

std::vector<Node> resolve_target(std::string_view target, Action action, const Lineup& lineup, Random& random) {
  const size_t colon = target.find(':');
  if (target.starts_with("zone:")) return zone_of(target.substr(colon + 1), action, lineup);
  const auto first_of_kind = node_named(fmt::format("{}:0", target.substr(0, colon)));
  if (colon == std::string_view::npos || !first_of_kind || first_of_kind->kind > NodeKind::control) {
    throw Error("unknown node \"{:.64}\"; write balancer:N, backend:N, gate:N or control:N", target);
  }
  const NodeKind kind = first_of_kind->kind;
  const std::string_view which = target.substr(colon + 1);
  if (kind == NodeKind::control && which == "leader") return {{kind, leader_index}};
  if (which != "all" && which != "any" && !which.ends_with('%')) return range_of(kind, which, lineup);

  std::vector<Node> nodes = candidates_for(kind, action, lineup);
  if (which == "all") return nodes;
  const size_t count = which == "any" ? 1 : count_for_percentage(which.substr(0, which.size() - 1), nodes.size());
  return draw(std::move(nodes), count, random);
}

Lineup::Lineup(const FleetPlan& fleet)
    : balancers(fleet.balancers + fleet.spare_balancers),
      backends(fleet.backends + fleet.spare_backends),
      zones(fleet.zones),
      services(fleet.services.count()) {
  for (int index = fleet.balancers; index < balancers; ++index) down.insert({NodeKind::balancer, index});
  for (int index = fleet.backends; index < backends; ++index) outside.insert({NodeKind::backend, index});
}

void Lineup::apply(const Event& event) {
  for (const Node node : event.targets) {
    if (shuts_down(event.action) && !event.for_s) down.insert(node);
    if (event.action == Action::start) down.erase(node);
    if (event.action == Action::add) outside.erase(node);
    if (event.action == Action::remove) outside.insert(node);
  }
}

}  // namespace hover::lab
