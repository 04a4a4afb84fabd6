// The settings of a service, which every node must agree on.
#pragma once

#include <optional>

#include "fleet/fleet_config.hpp"

namespace hover {

inline constexpr uint32_t max_drain_deadline_s = 7 * 24 * 3600;
inline constexpr uint32_t least_mtu = 1400;
// A network may carry more, but a server must not be invited to send what a node cannot read whole.
inline constexpr uint32_t largest_mtu = 9216;

// Format 1 encodes the fields in this order.
struct ServiceSettings {
  Address ipv4;
  Address ipv6;
  uint32_t drain_deadline_s = FleetConfig().drain_deadline / 1s;
  uint16_t mtu = FleetConfig().mtu;
  std::vector<ServicePort> ports;
  std::vector<ServicePort> removed_ports;  // Their connections are still carried. The latest to be removed is last.

  friend bool operator==(const ServiceSettings&, const ServiceSettings&) = default;
};

// What a fleet.toml says, unless it names no service.
[[nodiscard]] std::optional<ServiceSettings> settings_in(const FleetConfig& config);

}  // namespace hover
