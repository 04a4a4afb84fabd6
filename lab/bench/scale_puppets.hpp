#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <thread>

#include "fleet/fleet_config.hpp"
#include "lab/bench/scale_population.hpp"

namespace hover::lab {

// The fleet that one real process is put into.
struct ScaleFleet {
  uint32_t balancers = 0;
  uint32_t backends = 0;
  uint64_t connections = 0;
  uint32_t threads = 1;        // Of a real balancer.
  uint32_t round_trip_ms = 0;  // Between the real node and the puppets.
  uint32_t zone_load = 3;      // Three is what the target's packets bring.

  // Every puppet has its address on loopback. The process under test is the first of its role.
  [[nodiscard]] static Ipv4 address(Role role, uint32_t index = 0) {
    return {0x0a010001 + (static_cast<uint32_t>(role) << 16) + index};
  }
  // Makes all those addresses local in the calling thread's network namespace.
  static void take_addresses();
  // A backend's connections are numbered as they open.
  [[nodiscard]] static Flow flow(uint32_t backend, uint32_t number);

  [[nodiscard]] FleetConfig config() const;

  // A deploy drains 5% of the backends a minute and brings as many back, and a connection lasts an hour.
  [[nodiscard]] double changes_per_s() const { return 2 * 0.05 * backends / 60; }
  [[nodiscard]] double connections_per_s() const { return static_cast<double>(connections) / 3600; }
};

// What the benchmark and the puppets tell each other.
struct PuppetStrings {
  std::atomic<uint64_t> replaced;     // Connections in the whole fleet. The gates' claims follow it.
  std::atomic<uint64_t> peers_drops;  // What each puppet balancer says that it has dropped.
  std::atomic<bool> deploying;
  std::atomic<uint32_t> crashed;  // This many gates, from the first, answer nothing.
  std::atomic<bool> removed;      // They have left the set, and the other gates are their heirs.
  // Is called for each packet that is shown to the right heir. Set it before `removed`.
  std::function<void(const Flow&)> inherit;

  std::atomic<bool> ready;  // The real balancer has greeted the router as ready, or the real gate is accepting.
  std::atomic<uint64_t> polls;
  std::atomic<uint64_t> datagrams;  // To and from the real node, less those that nodes of its own role count.
  std::atomic<uint64_t> relayed;    // Polls and lookups that reached a gate by a peer.
  std::atomic<uint64_t> lookups;
  std::atomic<uint64_t> claims;  // Sent by puppet gates, or got by puppet balancers.
  std::atomic<uint64_t> snapshot_pages;
  std::atomic<uint32_t> told_all;  // Gates that have sent the last page of a snapshot.
  std::atomic<uint64_t> sets_delivered;
  std::atomic<uint64_t> committed;  // The counter of the puppet controller's set.
  std::atomic<uint64_t> applied;    // And of the real balancer's.
};

// Every node of the fleet but one. Each has its own socket and channel and speaks the real protocol, but a gate's
// connections are only computed, so 100 million of them cost four bytes each.
class Puppets {
 public:
  Puppets(const ScaleFleet& fleet, Role real, const NodeKeys& keys, const SigningKey& signing);

  PuppetStrings strings;
  std::optional<Population> population;

 private:
  std::list<std::jthread> threads_;
};

}  // namespace hover::lab
