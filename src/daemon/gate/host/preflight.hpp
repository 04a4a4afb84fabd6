// What a gate needs of its host.
#pragma once

#include <span>

#include "daemon/host_names.hpp"
#include "fleet/fleet_config.hpp"
#include "os/net/links.hpp"
#include "packet/gate/tables.hpp"

namespace hover {

// What a gate sets up is known by these.
inline constexpr const char* gate_device = "hover0";
inline constexpr const char* decoy_device = "hover-decoy";
inline constexpr uint32_t decoy_group = 6080;
inline constexpr uint32_t gate_routing_table = 6080;
inline constexpr uint8_t longest_covering_prefix = 2;    // In that table, of any route but the local ones.
inline constexpr uint32_t least_device_mtu = 1280;       // Below this a device loses IPv6.
inline constexpr uint16_t guard_filter_priority = 6082;  // On the other devices that replies and calls leave by.

// The devices on which balancers' packets arrive: `interface`, or else the one with the address and those that lead to
// the balancers.
[[nodiscard]] std::vector<Link> fleet_devices(const FleetConfig& fleet, Ipv4 address, const std::string& interface);

// What keeps a gate from serving. Each names its fix.
struct HostFaults {
  std::vector<std::string> general;
  std::vector<std::string> ipv4;
  std::vector<std::string> ipv6;

  [[nodiscard]] std::vector<std::string> all() const;
};

// These change nothing.
[[nodiscard]] std::optional<std::string> kernel_fault();
[[nodiscard]] bool kernel_opens_from_acks();  // Or else every connection is spliced.
[[nodiscard]] HostFaults host_faults(const Service& service, std::span<const Link> devices);
[[nodiscard]] std::string no_device_fault(Ipv4 address, const std::string& interface);
// A gate serves by such a device, but cannot stamp a reply that leaves by it while the gate's rule is missing.
[[nodiscard]] std::optional<std::string> egress_fault(const Link& device);

// All of those.
[[nodiscard]] std::vector<std::string> gate_host_faults(const FleetConfig& fleet, Ipv4 address,
                                                        const std::string& interface);

// Throws Error if one cannot be read.
[[nodiscard]] HostOptions read_host_options();

}  // namespace hover
