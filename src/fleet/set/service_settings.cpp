#include "fleet/set/service_settings.hpp"

namespace hover {

std::optional<ServiceSettings> settings_in(const FleetConfig& config) {
  const Service& service = config.service;
  if (!service.ipv4 && !service.ipv6) return std::nullopt;
  std::vector<ServicePort> ports(std::begin(service.ports), std::ranges::find(service.ports, 0));
  ports.insert(ports.end(), config.udp_ports.begin(), config.udp_ports.end());
  return ServiceSettings{.ipv4 = service.ipv4,
                         .ipv6 = service.ipv6,
                         .drain_deadline_s = static_cast<uint32_t>(config.drain_deadline / 1s),
                         .mtu = static_cast<uint16_t>(config.mtu),
                         .ports = std::move(ports)};
}

}  // namespace hover
