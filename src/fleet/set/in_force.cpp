#include "fleet/set/in_force.hpp"

namespace hover {
namespace {

SharedServices only(const Service& carried, const Service& opening) {
  ServiceEntry entry{std::string(default_name), carried.ipv4, carried.ipv6};
  for (const uint16_t port : carried.ports) {
    if (port != 0) entry.listeners.push_back({port, opening.has_port(port)});
  }
  return std::make_shared<Services>(1, entry);
}

void add_tcp_ports(Service& service, const std::vector<ServicePort>& ports) {
  for (const ServicePort port : ports) {
    if (port.is_tcp()) *std::ranges::find(service.ports, 0) = port.number;
  }
}

}  // namespace

Service opening_of(const ServiceSettings& settings) {
  Service opening{.ipv4 = settings.ipv4, .ipv6 = settings.ipv6};
  add_tcp_ports(opening, settings.ports);
  return opening;
}

InForce in_force(const SignedSet* set, const FleetConfig& config) {
  const std::optional<ServiceSettings> settings = set != nullptr ? set->service : std::nullopt;
  if (!settings) {
    return {config.service, config.service, config.drain_deadline, config.mtu, only(config.service, config.service)};
  }

  const Service opening = opening_of(*settings);
  Service service = opening;
  add_tcp_ports(service, settings->removed_ports);
  return {service, opening, std::chrono::seconds(settings->drain_deadline_s), settings->mtu,
          set->services ? set->services : only(service, opening)};
}

}  // namespace hover
