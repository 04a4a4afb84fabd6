#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "lab/fleet/programs.hpp"

namespace hover::lab {

// The flags of `up` and `run` that shape a lab.
struct LabOptions {
  std::filesystem::path dir;
  std::string serve;
  std::string stamps;  // "on", "off", or empty for the product's default.
  std::string engine;  // "xdp", "udp", or empty for the default: XDP, which the rivals lack.
  std::string rival;
  double scale = 1;
  int routers = 0;           // On each machine that has any. 0 chooses by the load.
  int balancer_threads = 0;  // 0 chooses by the load.

  std::vector<std::string> machines;  // Their addresses. None for a lab on this machine alone.
  int machine = 0;
  int balancer_machines = 0;
  std::uint16_t tunnel_port = 6090;
};

// Sizes the lab for the scenario's load. Throws Error if the flags do not fit together.
[[nodiscard]] Programs plan_lab(const LabOptions& options, const Scenario& scenario, bool checked);

}  // namespace hover::lab
