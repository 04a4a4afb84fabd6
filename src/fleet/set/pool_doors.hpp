// The doors at which a pool's gates take new connections. Balancers and gates number them alike.
#pragma once

#include "fleet/messages/checkup.hpp"
#include "fleet/set/services.hpp"

namespace hover {

struct PoolDoor {
  Door door;
  Address address;
  uint32_t index = 0;  // Twice the listener's place among the pool's, and one more for IPv6.

  friend bool operator==(const PoolDoor&, const PoolDoor&) = default;
};

// One pool's part in one door.
struct DoorShare {
  const ServiceEntry* service = nullptr;
  const PoolShare* share = nullptr;
  PoolDoor at;
};

// The door that a listener has at one of its service's addresses.
[[nodiscard]] Door door_at(const Services& services, const Address& address, const ServiceListener& listener);

// Those of every open listener, in the order of `services`, and with each door's together. A pool has room for
// Service::max_ports listeners, and takes no part in any further ones.
[[nodiscard]] std::vector<DoorShare> door_shares_of(const Services& services);

[[nodiscard]] std::vector<PoolDoor> doors_of(const Services& services, std::string_view pool);

}  // namespace hover
