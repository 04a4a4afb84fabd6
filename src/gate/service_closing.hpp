#pragma once

#include <functional>

#include "fleet/services.hpp"
#include "gate/closing_queue.hpp"

namespace hover {

// Resets the connections that are left when a service's removal reaches its deadline. The controllers time that, and
// say so in the signed set. But the set may be old and the removal called off, so this also needs a quorum's fresh
// word. A service that merely vanishes from the set loses nothing.
//
// Call follow() and tick() at each tick, and tell it of every census.
class ServiceClosing {
 public:
  using Confirm = std::function<Instant(uint64_t services, Instant now)>;  // See Member::confirm_closing().

  ServiceClosing(const GateView& gate, Claims& claims, Host& host, Confirm confirm)
      : gate_(gate), confirm_(std::move(confirm)), doomed_(gate, claims, host) {}

  void follow(const SharedServices& services);
  void tick(Duration elapsed, Instant now);

  // A handshake that was under way may open a socket late, so it looks for as long as the service is closing.
  [[nodiscard]] bool needs_census() const { return !doors_.empty() && !is_closing(); }
  void finish_census(const Census& census);

  [[nodiscard]] bool is_closing() const { return (has_word_ && doomed_.waiting() != 0) || doomed_.pending() != 0; }
  [[nodiscard]] uint64_t closed() const { return doomed_.closed(); }

 private:
  GateView gate_;
  Confirm confirm_;
  SharedServices services_;
  uint64_t name_ = 0;  // Their name_of_closing().
  bool has_word_ = false;
  std::vector<uint64_t> doors_;  // The door_key() of each that is closing, at an address that the host has.
  ClosingQueue doomed_;
};

}  // namespace hover
