#include "lab/fleet/plan.hpp"

#include <toml++/toml.h>

#include <fstream>

#include "fleet/base/error.hpp"

namespace hover::lab {

int Plan::machine_of(Node node) const {
  const int shared = machines - balancer_machines;
  switch (node.kind) {
    case NodeKind::operator_host:
      return node.index;
    case NodeKind::balancer:
      return node.index % machines;
    case NodeKind::control:  // counted from the last, since the first machine also runs the checker
      return machines - 1 - node.index % shared;
    case NodeKind::backend:
    case NodeKind::gate:
      return balancer_machines + (node.index % weight_cycle * weight_cycles + node.index / weight_cycle) % shared;
    default:
      return balancer_machines + node.index % shared;
  }
}

std::vector<Node> Plan::local(std::vector<Node> nodes) const {
  std::erase_if(nodes, [&](Node node) { return !is_local(node); });
  return nodes;
}

void Plan::save(const Folder& folder) const {
  std::ofstream file(folder.plan());
  file << toml::table{{"scale", scale},
                      {"routers", routers},
                      {"machines", machines},
                      {"machine", machine},
                      {"balancer_machines", balancer_machines},
                      {"weight_cycle", weight_cycle},
                      {"weight_cycles", weight_cycles},
                      {"socket_buckets", socket_buckets},
                      {"checked", checked},
                      {"receive_threads", receive_threads},
                      {"engine", engine},
                      {"rival", rival}}
       << '\n'
       << std::flush;
  if (!file) throw Error("cannot write {}", folder.plan().string());
}

Plan Plan::load(const Folder& folder) {
  const toml::table table = toml::parse_file(folder.plan().string());
  return {.scale = table["scale"].value<double>().value(),
          .routers = table["routers"].value<int>().value(),
          .machines = table["machines"].value<int>().value(),
          .machine = table["machine"].value<int>().value(),
          .balancer_machines = table["balancer_machines"].value<int>().value(),
          .weight_cycle = table["weight_cycle"].value<int>().value(),
          .weight_cycles = table["weight_cycles"].value<int>().value(),
          .socket_buckets = table["socket_buckets"].value<int>().value(),
          .checked = table["checked"].value<bool>().value(),
          .receive_threads = table["receive_threads"].value<bool>().value(),
          .engine = table["engine"].value<std::string>().value(),
          .rival = table["rival"].value<std::string>().value()};
}

}  // namespace hover::lab
