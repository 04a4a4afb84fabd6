#pragma once

#include <atomic>
#include <memory>
#include <stop_token>

#include "fleet/codec.hpp"
#include "lab/fleet/role.hpp"
#include "lab/scenario/random.hpp"
#include "lab/wire/ecmp.hpp"

namespace hover::lab {

// One router's part of a flood: one packet for each fake flow.
struct Flood {
  FloodKind kind = FloodKind::syn;
  int64_t flows = 0;
  Duration span{};
  Random random{0, 0};
};

// The router's present ECMP group, for its other threads.
using SharedEcmp = std::atomic<std::shared_ptr<const EcmpGroup>>;

// A packet of a new fake flow. Half are IPv6, and half carry a random timestamp.
[[nodiscard]] Bytes build_flood_packet(FloodKind kind, Random& random);

// The balancers that a router of this machine floods, each listed once for every machine's share that it is sent from
// here. Fakes start on their balancer's own machine if that has routers, which spares the link between machines.
[[nodiscard]] std::vector<uint32_t> flood_targets(const Plan& plan, const std::vector<uint32_t>& balancers);

// Spreads the flood evenly over its span and records how much went out. It does not run late to make up a shortfall.
void send_flood(const RoleSetup& role, Flood flood, const SharedEcmp& ecmp, const std::stop_token& stop);

}  // namespace hover::lab
