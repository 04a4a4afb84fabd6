#include "lab/fleet/layout.hpp"

#include <fmt/format.h>

#include <array>

#include "fleet/base/text.hpp"

namespace hover::lab {
namespace {

// The third bytes that a kind's addresses use.
struct KindInfo {
  NodeKind kind;
  std::uint32_t first_row;
  std::uint32_t rows;
};

constexpr std::array<KindInfo, 6> kinds{{{NodeKind::balancer, 16, 4},
                                         {NodeKind::backend, 0, 0},
                                         {NodeKind::gate, 0, 0},
                                         {NodeKind::control, 1, 1},
                                         {NodeKind::router, 8, 4},
                                         {NodeKind::operator_host, 4, 4}}};
constexpr std::uint32_t hosts_per_row = 250;
constexpr std::uint32_t generations = 128;

const KindInfo& info_of(NodeKind kind) { return kinds.at(static_cast<std::size_t>(kind)); }

}  // namespace

std::string ipv4_text(std::uint32_t address) { return to_string(Ipv4{address}); }

std::uint32_t address_of(Node node, int generation) {
  const auto index = static_cast<std::uint32_t>(node.index);
  const bool backend = host_of(node).kind == NodeKind::backend;
  const std::uint32_t second = backend ? generations + static_cast<std::uint32_t>(generation) % generations : 0;
  return ipv4(10, second, info_of(node.kind).first_row + index / hosts_per_row, index % hosts_per_row + 1);
}

std::optional<Node> host_at(std::uint32_t address) {
  const std::uint32_t network = (address & any_generation_mask) >> 16U << 16U;
  const std::uint32_t row = address >> 8U & 255U;
  const std::uint32_t column = (address & 255U) - 1;
  if (column >= hosts_per_row) return std::nullopt;
  const auto index_from = [&](std::uint32_t first_row) {
    return static_cast<int>((row - first_row) * hosts_per_row + column);
  };
  if (network == ipv4(10, generations, 0, 0)) return Node{NodeKind::backend, index_from(0)};
  if (network != ipv4(10, 0, 0, 0)) return std::nullopt;
  for (const KindInfo& info : kinds) {
    if (row - info.first_row < info.rows) return Node{info.kind, index_from(info.first_row)};
  }
  return std::nullopt;
}

std::string fabric_device_of(Node node) { return fmt::format("{}{}", name_of(host_of(node).kind), node.index); }

}  // namespace hover::lab
