// How a gate asks a quorum whether the services that it takes for closing still are.
#pragma once

#include "fleet/messages/permit.hpp"
#include "fleet/set/services.hpp"

namespace hover {

// With this deadline, a DrainQuestion is about services. Its `drain` is then their name_of_closing(), or the
// name_of_door() of one of the FormerDoors.
inline constexpr uint32_t of_closing_services = DrainQuestion::of_boot - 1;

[[nodiscard]] inline uint64_t name_of(ByteView doors) {
  const Digest whole = digest(doors);
  uint64_t name = 0;
  Reader(whole).read(name);
  return name;
}

[[nodiscard]] inline uint64_t name_of_door(const Address& address, ServicePort port) {
  Bytes door = encode(address);
  Writer(door).write(port);
  return name_of(door);
}

// A hash of the addresses and ports of all the services that are closing.
[[nodiscard]] inline uint64_t name_of_closing(const Services& services) {
  Bytes doors;
  Writer writer(doors);
  for (const ServiceEntry& service : services) {
    if (service.stage != ServiceStage::closing) continue;
    for (const ServiceListener& listener : service.listeners) {
      writer.write(std::array{service.ipv4, service.ipv6});
      writer.write(listener.service_port());
    }
  }
  return name_of(doors);
}

}  // namespace hover
