#pragma once

#include <string>
#include <string_view>

#include "lab/fleet/child.hpp"
#include "lab/fleet/plan.hpp"
#include "lab/scenario/scenario.hpp"

namespace hover::lab {

// The command lines of the programs that a lab runs.
struct Programs {
  Folder folder;
  Plan plan;
  std::string serve;  // A shell command in place of the chat server.
  int balancer_threads = 1;
  std::uint64_t fleet_connections = 1'000'000;  // It sizes a balancer's claims.
  int backend_connections = 1000;               // It sizes a gate's maps.
  // The lab may need the whole machine, so it ranks its processes. A small one does not, or other work would starve it.
  bool crowded = false;
  bool has_endpoints = false;

  // Makes the fleet's configuration and keys with `hover init`.
  void init(const FleetPlan& fleet, bool has_quic = false) const;

  // A balancer, a gate, a controller, or a backend's server.
  [[nodiscard]] Command node(Node node, std::uint32_t address, bool first_start) const;
  [[nodiscard]] Command role(std::string_view name, int index) const;

 private:
  [[nodiscard]] Command program_of(Node node, std::uint32_t address, bool first_start) const;
};

// What `--serve` and `exec` are told about the service and the node.
[[nodiscard]] Environment service_environment(std::string_view node);

}  // namespace hover::lab
