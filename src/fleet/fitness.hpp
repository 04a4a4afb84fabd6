// How balancers compare themselves, so that one leaves its phones only to others that get traffic and can deliver it.
// Each tells its peers and the controllers.
#pragma once

#include <algorithm>

#include "fleet/backend_set.hpp"
#include "fleet/time.hpp"

namespace hover {

// What has lately shown a balancer that a router sends to it.
enum class RouterSign : uint8_t { none, bfd, packets, bgp };
constexpr RouterSign last_of(RouterSign /*tag*/) { return RouterSign::bgp; }
constexpr RouterSign stand_in_for(RouterSign /*tag*/) { return RouterSign::none; }

// A router may hold a BFD session with a host whose BIRD is down. So that is enough only in a fleet without BGP.
class RouterTest {
 public:
  void note(RouterSign sign) { has_seen_bgp_ = has_seen_bgp_ || sign == RouterSign::bgp; }
  [[nodiscard]] bool passes(RouterSign sign) const {
    return sign >= (has_seen_bgp_ ? RouterSign::packets : RouterSign::bfd);
  }

 private:
  bool has_seen_bgp_ = false;
};

// The gates to which a balancer has no way. It asks the controllers how many balancers do better.
struct Losses {
  static constexpr size_t max_gates = 200;

  Version members_since;         // No backend has joined in a later set.
  std::vector<BackendId> gates;  // In order. Any beyond `max_gates` are left out.

  static void fields(auto& self, auto& field) {
    field(1, self.members_since);
    field(2, self.gates);
  }
};

struct Fitness {
  static constexpr Duration lifetime = 5s;

  RouterSign router = RouterSign::none;
  bool is_sound = false;      // Its host has no fault, and `unproven` is complete.
  bool still_relays = false;  // It has withdrawn only because others do better.
  Version version;
  std::vector<BackendId> unproven;  // In order: the gates that have not lately answered by the way that packets take.

  // Whether it reaches every gate that the other balancer does, and more. No two can each do better than the other.
  [[nodiscard]] bool does_better_than(const Losses& other) const {
    return is_sound && version >= other.members_since && unproven.size() < other.gates.size() &&
           std::ranges::includes(other.gates, unproven);
  }

  static void fields(auto& self, auto& field) {
    field(1, self.router);
    field(2, self.is_sound);
    field(3, self.still_relays);
    field(4, self.version);
    field(5, self.unproven);
  }
};

// A balancer's last word on its fitness.
class HeardFitness {
 public:
  void hear(Fitness fitness, Instant now) {
    fitness_ = std::move(fitness);
    good_until_ = now + Fitness::lifetime;
  }

  // Null if it has not lately said.
  [[nodiscard]] const Fitness* at(Instant now) const { return now < good_until_ ? &fitness_ : nullptr; }

  [[nodiscard]] bool lacks_router(RouterTest test, Instant now) const {
    return at(now) != nullptr && !test.passes(fitness_.router);
  }
  [[nodiscard]] bool does_better_than(const Losses& other, RouterTest test, Instant now) const {
    return at(now) != nullptr && test.passes(fitness_.router) && fitness_.does_better_than(other);
  }

 private:
  Fitness fitness_;
  Instant good_until_ = Instant::min();
};

}  // namespace hover
