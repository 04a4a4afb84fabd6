#pragma once

#include "fleet/services.hpp"
#include "gate/closing_queue.hpp"

namespace hover {

// Resets the connections that are left when a service's removal reaches its deadline. The controllers time that, and
// say so in the signed set, which is a quorum's word. A service that merely vanishes from the set loses nothing.
//
// Call follow() and tick() at each tick, and tell it of every census.
class ServiceClosing {
 public:
  ServiceClosing(const GateView& gate, Claims& claims, Host& host) : gate_(gate), doomed_(gate, claims, host) {}

  void follow(const SharedServices& services);
  void tick(Duration elapsed, Instant now);

  // A handshake that was under way may open a socket late, so it looks for as long as the service is closing.
  [[nodiscard]] bool needs_census() const { return !doors_.empty() && !is_closing(); }
  void finish_census(const Census& census);

  [[nodiscard]] bool is_closing() const { return doomed_.waiting() != 0 || doomed_.pending() != 0; }
  [[nodiscard]] uint64_t closed() const { return doomed_.closed(); }

 private:
  GateView gate_;
  SharedServices services_;
  std::vector<uint64_t> doors_;  // The door_key() of each that is closing, at an address that the host has.
  ClosingQueue doomed_;
};

}  // namespace hover
