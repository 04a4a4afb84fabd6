#include "control/changes/upgrade_guard.hpp"

#include "fleet/base/release.hpp"
#include "fleet/base/some_of.hpp"
#include "fleet/base/text.hpp"

namespace hover {

std::optional<std::string> obstacle_to_finishing(const FleetView& fleet, bool force) {
  std::vector<std::string> earlier;
  std::vector<std::string> silent;
  const auto check = [&](std::string_view role, Ipv4 address, bool is_up, const std::string& its_release) {
    if (!is_up || its_release.empty()) {
      silent.push_back(fmt::format("{} {}", role, address));
    } else if (its_release != release()) {
      earlier.push_back(fmt::format("{} {}", role, address));
    }
  };
  for (const NodeView& node : fleet.controllers) check("controller", node.address, node.up, node.report.release);
  for (const NodeView& node : fleet.balancers) check("balancer", node.address, node.up, node.report.release);
  for (const BackendView& gate : fleet.backends) {
    check("gate", gate.backend.address, gate.health != GateHealth::silent, gate.release);
  }
  if (!earlier.empty()) return fmt::format("not on {} yet: {}; upgrade every node first", release(), some_of(earlier));
  if (silent.empty() || force) return std::nullopt;
  return fmt::format("the release of {} is not known; start each, or force it if none will run an earlier one again",
                     some_of(silent));
}

}  // namespace hover
