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
  int fleet_size = 1;  // All balancers, spares too.
};

// The router's present ECMP group, for its other threads.
using SharedEcmp = std::atomic<std::shared_ptr<const EcmpGroup>>;

// A packet of a new fake flow. Half are IPv6, and half carry a random timestamp.
[[nodiscard]] Bytes build_flood_packet(FloodKind kind, Random& random);

// Where a router of this machine sends fakes, in parts of one `fleet_size`th of its share. Those for a member of ECMP
// start on its own machine if that has routers, which spares the link between machines. The part of each balancer that
// is out of ECMP is listed as 0, for any member: so a router that loses sight of the others does not bury its own.
[[nodiscard]] std::vector<uint32_t> flood_targets(const Plan& plan, const std::vector<uint32_t>& balancers,
                                                  int fleet_size);

// Spreads the flood evenly over its span and records how much went out. It does not run late to make up a shortfall.
void send_flood(const RoleSetup& role, Flood flood, const SharedEcmp& ecmp, const std::stop_token& stop);

}  // namespace hover::lab
