#include "lab/run/describe.hpp"

#include <fmt/format.h>

namespace hover::lab {
namespace {

std::string describe(const std::vector<Node>& nodes) {
  std::string text;
  for (std::size_t first = 0, last = 0; first < nodes.size(); first = ++last) {
    const Node node = nodes[first];
    if (node.index == leader_index || node.kind == NodeKind::router) {
      text += node.index == leader_index ? " control:leader" : " router";
      continue;
    }
    while (last + 1 < nodes.size() && nodes[last + 1] == Node{node.kind, nodes[last].index + 1}) ++last;
    const bool same_kind = first > 0 && nodes[first - 1].kind == node.kind;
    text += same_kind ? fmt::format(",{}", node.index) : " " + name_of(node);
    if (last > first) text += fmt::format("-{}", nodes[last].index);
  }
  return text;
}

std::string amounts(const Event& event) {
  switch (event.action) {
    case Action::partition:
      return " from" + describe(event.from) + (event.one_way ? ", one way," : "");
    case Action::lose:
      return fmt::format(": {:g}% of its {}{}{}", event.share * 100, event.by_path ? "paths" : "packets",
                         event.over_bytes > 0 ? fmt::format(" over {} bytes", event.over_bytes) : "",
                         event.from.empty() ? "" : " to" + describe(event.from));
    case Action::limit:
      return fmt::format(" to {} packets a second {}", event.packets_per_s, event.inbound ? "in" : "out");
    case Action::stall:
      return fmt::format(": {:g}% of every {} s", event.share * 100, event.every_s);
    case Action::starve:
      return fmt::format(" to {} of a core", event.cpu);
    case Action::lag:
      return fmt::format(" by {} s", event.delay_s);
    case Action::weight:
      return fmt::format(" to {}", event.weight);
    case Action::deploy:
      return fmt::format(" at {}% a minute{}", event.percent_per_min, event.replace ? ", to new addresses" : "");
    case Action::patch:
      return fmt::format(", one every {} s", event.every_s);
    case Action::flood:
      return fmt::format(" of {} fake {} flows", event.flows, name_of(event.kind));
    case Action::surge:
      return fmt::format(" of {} phones", event.connections);
    case Action::rebind:
      return fmt::format(" {:g}% of the QUIC clients", event.share * 100);
    case Action::rebalance:
      return fmt::format(" at {} connections a second", event.rate);
    default:
      return "";
  }
}

}  // namespace

std::string describe(const Event& event) {
  std::string text = std::string(name_of(event.action)) + describe(event.targets) + amounts(event);
  if (event.force) text += " by force";
  if (event.spread_s > 0) text += fmt::format(", closing over {} s", event.spread_s);
  if (event.for_s) text += fmt::format(" for {} s", *event.for_s);
  if (event.disk != DiskState::kept)
    text += event.disk == DiskState::empty ? ", with an empty disk" : ", with an old disk";
  return text;
}

}  // namespace hover::lab
