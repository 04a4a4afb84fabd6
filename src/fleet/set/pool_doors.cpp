#include "fleet/set/pool_doors.hpp"

#include <absl/container/flat_hash_map.h>

namespace hover {

Door door_at(const Services& services, const Address& address, const ServiceListener& listener) {
  const bool is_default = address == services.front().ipv4 || address == services.front().ipv6;
  const uint32_t in_tcp = is_default ? 0 : called_name(address);
  return {listener.port, !address.is_ipv4(), listener.protocol == Protocol::tcp ? in_tcp : called_name_in_udp(address),
          listener.protocol};
}

std::vector<DoorShare> door_shares_of(const Services& services) {
  std::vector<DoorShare> shares;
  absl::flat_hash_map<std::string_view, uint32_t> places;
  const auto add_door = [&](const ServiceEntry& service, const ServiceListener& listener, const Address& address) {
    const Door door = door_at(services, address, listener);
    for (const PoolShare& share : listener.split) {
      if (const uint32_t place = places[share.pool]; address && place < Service::max_ports)
        shares.push_back({&service, &share, {door, address, 2 * place + (door.ipv6 ? 1 : 0)}});
    }
  };
  for (const ServiceEntry& service : services) {
    for (const ServiceListener& listener : service.listeners) {
      if (!listener.is_open) continue;
      add_door(service, listener, service.ipv4);
      add_door(service, listener, service.ipv6);
      for (const PoolShare& share : listener.split) ++places[share.pool];
    }
  }
  return shares;
}

std::vector<PoolDoor> doors_of(const Services& services, std::string_view pool) {
  std::vector<PoolDoor> doors;
  for (const DoorShare& one : door_shares_of(services)) {
    if (one.share->pool == pool) doors.push_back(one.at);
  }
  return doors;
}

}  // namespace hover
