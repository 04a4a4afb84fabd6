#include "fleet/in_force.hpp"

namespace hover {

Service opening_of(const ServiceSettings& settings) {
  Service opening{.ipv4 = settings.ipv4, .ipv6 = settings.ipv6};
  std::ranges::copy(settings.ports, opening.ports);
  return opening;
}

InForce in_force(const SignedSet* set, const FleetConfig& config) {
  const std::optional<ServiceSettings> settings = set != nullptr ? set->service : std::nullopt;
  if (!settings) return {config.service, config.service, config.drain_deadline, config.mtu};

  const Service opening = opening_of(*settings);
  Service service = opening;
  std::ranges::copy(settings->removed_ports, std::begin(service.ports) + settings->ports.size());
  return {service, opening, std::chrono::seconds(settings->drain_deadline_s), settings->mtu};
}

}  // namespace hover
