#pragma once

#include "fleet/fleet_config.hpp"
#include "fleet/set/backend_set.hpp"
#include "fleet/set/service_settings.hpp"

namespace hover {

// The settings that a node acts on.
struct InForce {
  Service service;  // Whose packets are carried. It keeps a removed port, for the sake of that port's connections.
  Service opening;  // The same addresses, and only the ports that take new connections.
  Duration drain_deadline{};
  uint32_t mtu = 0;
  SharedServices services;  // Never null. `service` and `opening` have the TCP ports of its first, the default one.
};

[[nodiscard]] Service opening_of(const ServiceSettings& settings);

// The set's settings. Only while there is no set, or it has none, does the node's own file count.
[[nodiscard]] InForce in_force(const SignedSet* set, const FleetConfig& config);

}  // namespace hover
