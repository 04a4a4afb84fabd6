// The services of a fleet, as balancers and gates act on them.
//
// Backends and their ids belong to the fleet, and each backend is in one pool. A service is an address of each family
// and some listeners. A listener is a port, which splits its new connections between pools.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "fleet/base/service_port.hpp"

namespace hover {

inline constexpr size_t max_services = 1024;
inline constexpr size_t max_name = 63;  // Of a service, pool or zone. A name has no zero byte.
// The service and the pool that a request means if it names none.
inline constexpr std::string_view default_name = "default";

struct PoolShare {
  std::string pool;
  uint16_t parts = 0;  // Out of 100. A pool with none gets no new connections, but its gates stay ready for them.

  friend bool operator==(const PoolShare&, const PoolShare&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.pool, max_name);
    field(2, self.parts);
  }
};

// One protocol and port, on each of its service's addresses.
struct ServiceListener {
  static constexpr size_t max_pools = 8;

  uint16_t port = 0;
  bool is_open = true;  // If not, it takes no new connections, but those that it has are carried.
  std::vector<PoolShare> split = {{std::string(default_name), 100}};
  Protocol protocol = Protocol::tcp;

  [[nodiscard]] ServicePort service_port() const { return {port, protocol}; }
  friend bool operator==(const ServiceListener&, const ServiceListener&) = default;
};

// A removal goes through these in order. The controllers time it, so each step is a quorum's word.
enum class ServiceStage : uint8_t {
  open,
  draining,  // No listener is open.
  closing,   // The deadline has passed, and gates reset the connections that are left.
  gone,
};
constexpr ServiceStage last_of(ServiceStage /*tag*/) { return ServiceStage::gone; }

struct ServiceEntry {
  std::string name;
  Address ipv4;
  Address ipv6;
  std::vector<ServiceListener> listeners;
  ServiceStage stage = ServiceStage::open;

  friend bool operator==(const ServiceEntry&, const ServiceEntry&) = default;
};

// The default service comes first, and the others that have not gone follow by name. No two share both an address and a
// port. Versions in which no service differs share one list, so comparing the pointers finds a change cheaply.
using Services = std::vector<ServiceEntry>;
using SharedServices = std::shared_ptr<const Services>;

// The addresses and ports of services whose removal is over, unless another has them now. Each is listed by its
// name_of_door(), with the service's name. Versions share it as they do the services.
using FormerDoors = std::map<uint64_t, std::string>;
using SharedFormerDoors = std::shared_ptr<const FormerDoors>;

}  // namespace hover
