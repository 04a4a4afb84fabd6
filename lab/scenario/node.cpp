#include "lab/scenario/node.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace hover::lab {
namespace {

constexpr std::array<std::string_view, 6> kind_names{"balancer", "backend", "gate", "control", "router", "operator"};

}  // namespace

std::string_view name_of(NodeKind kind) { return kind_names.at(static_cast<std::size_t>(kind)); }

std::string name_of(Node node) { return fmt::format("{}:{}", name_of(node.kind), node.index); }

std::optional<Node> node_named(std::string_view name) {
  const auto colon = name.find(':');
  const auto* kind = std::ranges::find(kind_names, name.substr(0, colon));
  if (colon == std::string_view::npos || kind == kind_names.end()) return std::nullopt;
  int index = 0;
  const auto [end, error] = std::from_chars(name.data() + colon + 1, name.data() + name.size(), index);
  if (error != std::errc{} || end != name.data() + name.size() || index < 0) return std::nullopt;
  return Node{static_cast<NodeKind>(kind - kind_names.begin()), index};
}

std::vector<Node> nodes_of(NodeKind kind, int count) {
  std::vector<Node> nodes;
  nodes.reserve(static_cast<std::size_t>(count));
  for (int index = 0; index < count; ++index) nodes.push_back({kind, index});
  return nodes;
}

}  // namespace hover::lab
