#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <string>

#include "fleet/fleet_config.hpp"

namespace hover {

// What a balancer or a gate is started with.
struct NodeOptions {
  FleetConfig fleet;
  std::function<NodeKeys()> load_keys;  // Called at the start and on SIGHUP. Throws Error.
  Ipv4 address;
  std::filesystem::path state_dir;
  unsigned threads = 1;
  std::string interface;          // Where the fleet's packets arrive. If it is empty, that is found from the address.
  std::string ready_check;        // For a gate: a URL, or nothing.
  std::string on_drain;           // Likewise.
  std::filesystem::path pin_dir;  // For a gate: a folder for a BPF file system, or nothing.
  std::vector<std::filesystem::path> namespaces;  // For a gate: the folders in which its endpoints' may be.
  uint32_t endpoint_connections = 4096;           // Sizes each endpoint's tables.
  bool in_container = false;                      // These are an endpoint's, and `address` is its node's.
  std::string witness;                            // For a controller: a program, or nothing.

  // This gate's own part of that. A BPF file system allows no dot in a name.
  [[nodiscard]] std::filesystem::path pins() const {
    return pin_dir.empty() ? pin_dir : pin_dir / std::to_string(address.value);
  }
};

// The default number of packet threads. A balancer has its host to itself, and leaves one core for its control thread.
[[nodiscard]] constexpr unsigned balancer_threads_for(unsigned cores) { return std::clamp(cores, 2U, 17U) - 1; }

// These run until SIGTERM or SIGINT, and throw Error if they cannot start.
void run_balancer(const NodeOptions& options);
void run_gate(const NodeOptions& options);

}  // namespace hover
