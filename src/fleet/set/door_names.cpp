#include "fleet/set/door_names.hpp"

#include <algorithm>

#include "fleet/set/pool_doors.hpp"

namespace hover {

std::string service_name_at(const Services& services, Door door) {
  const auto family = door.ipv6 ? &ServiceEntry::ipv6 : &ServiceEntry::ipv4;
  for (const ServiceEntry& service : services) {
    const Address& address = service.*family;
    const auto has_door = [&](const ServiceListener& listener) { return door_at(services, address, listener) == door; };
    if (address && std::ranges::any_of(service.listeners, has_door))
      return service.name == default_name ? "" : service.name;
  }
  return door.called == 0 ? "" : std::to_string(door.called);
}

std::vector<std::string> describe_each(const std::vector<Ailment>& ailments, const Services& services) {
  std::vector<std::string> lines;
  lines.reserve(ailments.size());
  for (const Ailment& ailment : ailments) {
    const std::string name = service_name_at(services, ailment.door);
    lines.push_back((name.empty() ? "" : "service " + name + ", ") + to_string(ailment));
  }
  return lines;
}

}  // namespace hover
