// What `hover doctor` checks on a backend. Each returns what it found, or throws an Error with the fault and its fix.
#pragma once

#include <string>

#include "fleet/fleet_config.hpp"

namespace hover {

// All that a gate would refuse to start without.
[[nodiscard]] std::string check_gate_host(const FleetConfig& fleet, Ipv4 address);

// The device, filters, addresses and rules that a gate leaves in the kernel.
[[nodiscard]] std::string check_gate_host_setup(const std::vector<Address>& addresses);

// That the server's packets go through the gate's filters while no process holds its device.
[[nodiscard]] std::string check_no_way_round_gate();

[[nodiscard]] std::string check_conntrack_room();

// By the running gate's metrics.
[[nodiscard]] std::string check_replies(const std::string& metrics);

}  // namespace hover
