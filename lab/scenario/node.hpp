#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace hover::lab {

// A gate shares its backend's host. There is one operator on each machine, numbered like the machine.
enum class NodeKind : std::uint8_t { balancer, backend, gate, control, router, operator_host };

// One of the things that an event can happen to.
struct Node {
  NodeKind kind = NodeKind::balancer;
  int index = 0;

  auto operator<=>(const Node&) const = default;
};

inline constexpr int controller_count = 3;
inline constexpr int max_lab_balancers = 1000;
inline constexpr int max_lab_backends = 16000;
inline constexpr int max_lab_routers = 512;

[[nodiscard]] std::string_view name_of(NodeKind kind);
// Such as "backend:3".
[[nodiscard]] std::string name_of(Node node);
[[nodiscard]] std::optional<Node> node_named(std::string_view name);
// Those numbered from 0 to `count` - 1.
[[nodiscard]] std::vector<Node> nodes_of(NodeKind kind, int count);

[[nodiscard]] constexpr Node host_of(Node node) {
  return node.kind == NodeKind::gate ? Node{NodeKind::backend, node.index} : node;
}

}  // namespace hover::lab
