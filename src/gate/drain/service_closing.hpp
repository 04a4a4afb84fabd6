#pragma once

#include <functional>

#include "fleet/set/services.hpp"
#include "gate/drain/closing_queue.hpp"

namespace hover {

// Resets the connections that are left when a service's removal reaches its deadline. The controllers time that, and
// say so in the signed set. But the set may be old and the removal called off, so this also needs a quorum's fresh
// word. A gate that has missed all of that closes them once the set has the service's doors as former ones. It does so
// only for doors that it saw go, and only until they are empty, since another balancer may bring clients there later. A
// service that merely vanishes from the set loses nothing.
//
// Call follow() and tick() at each tick, and tell it of every socket dump.
class ServiceClosing {
 public:
  using Confirm = std::function<Instant(uint64_t services, Instant now)>;  // See Member::confirm_closing().

  ServiceClosing(const GateView& gate, Claims& claims, Host& host, Confirm confirm)
      : gate_(gate), notes_(host.notes()), confirm_(std::move(confirm)), doomed_(gate, claims, host) {}

  void follow(const SharedServices& services, const SharedFormerDoors& former = nullptr);
  void tick(Duration elapsed, Instant now);

  // A handshake that was under way may open a socket late, so it looks for as long as the service is closing.
  [[nodiscard]] bool needs_socket_dump() const { return (!doors_.empty() || !owed_.empty()) && !is_closing(); }
  void finish_socket_dump(const SocketDump& socket_dump);

  [[nodiscard]] bool is_closing() const { return (has_word_ && doomed_.waiting() != 0) || doomed_.pending() != 0; }
  [[nodiscard]] uint64_t closed() const { return doomed_.closed(); }

 private:
  void remember_doors();

  GateView gate_;
  GateNotes& notes_;
  Confirm confirm_;
  SharedServices services_;
  SharedFormerDoors former_;
  uint64_t name_ = 0;    // The services' name_of_closing().
  uint64_t wanted_ = 0;  // The name of the doors at which the doomed sockets are.
  bool has_word_ = false;
  std::vector<uint64_t> doors_;           // The door_key() of each that is closing, at an address that the host has.
  std::map<uint64_t, uint64_t> owed_;     // The same of the former doors, by name_of_door().
  std::map<uint64_t, uint64_t> present_;  // And of every service that has not gone.
  ClosingQueue doomed_;
};

}  // namespace hover
