// What a gate needs of its host.
#pragma once

#include "fleet/fleet_config.hpp"
#include "os/links.hpp"
#include "packet/gate_tables.hpp"

namespace hover {

// What a gate sets up is known by these.
inline constexpr const char* gate_device = "hover0";
inline constexpr uint32_t gate_routing_table = 6080;
inline constexpr uint16_t gate_filter_priority = 6080;

// The devices on which balancers' packets arrive: `interface`, or else the one with the address and those that lead to
// the balancers.
[[nodiscard]] std::vector<Link> fleet_devices(const FleetConfig& fleet, Ipv4 address, const std::string& interface);

// Each names its fix. It changes nothing.
[[nodiscard]] std::vector<std::string> gate_host_faults(const FleetConfig& fleet, Ipv4 address,
                                                        const std::string& interface);

[[nodiscard]] HostOptions read_host_options();

}  // namespace hover
