#pragma once

#include <vector>

#include "fleet/base/service_port.hpp"
#include "fleet/base/time.hpp"
#include "fleet/channel/crypto.hpp"
#include "packet/hash.hpp"
#include "packet/udp/quic.hpp"

namespace hover {

// The keys that every node holds. The lists have several entries only during a rotation; the first one signs.
struct NodeKeys {
  FlowKey flow;
  std::vector<ControlKey> control;
  std::vector<VerifyingKey> set;
};

// What every node of a fleet is told: the contents of fleet.toml.
struct FleetConfig {
  static constexpr size_t max_balancers = 512;
  static constexpr size_t max_routers = 512;
  static constexpr uint32_t max_backend_connections = 4'000'000;

  // These and the MTU only give the signed set its first settings, and may be missing. Act on in_force().
  Service service;
  std::vector<ServicePort> udp_ports;  // The service's, plain or QUIC.
  Duration drain_deadline = 10min;

  std::vector<Ipv4> controllers;
  std::vector<Ipv4> balancers;  // Where to start looking. Any other node that proves that it has the keys is learnt.
  std::vector<Ipv4> routers;    // Those that speak IP in UDP. With none, packets come and go as plain IP.
  uint32_t mtu = 1500;          // Of the fleet's own network.
  IdField quic_server_id;

  // These size a balancer's tables. Going past them costs lookups and flood resistance, never a connection.
  uint64_t tracked_connections = 500'000;
  uint64_t fleet_connections = 10'000'000;
  // This sizes a gate's tables.
  uint32_t backend_connections = 1'000'000;
};

}  // namespace hover
