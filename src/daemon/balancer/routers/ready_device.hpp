#pragma once

#include <set>
#include <span>

#include "os/net/tun.hpp"
#include "packet/address.hpp"

namespace hover {

// Shows the balancer's state to a routing daemon that redistributes connected routes, as FRR does. While it is ready,
// the device `hover-ready` is up and has each service's address as a peer. The device goes with the process.
//
// A peer is not the host's own address, and its route loses to the one into `hover-in`, so no packet changes its way.
class ReadyDevice {
 public:
  ReadyDevice();

  // Throws Error.
  void show(bool ready, std::span<const Address> addresses);

 private:
  using Key = std::pair<uint64_t, uint64_t>;

  TunQueue link_;
  std::set<Key> shown_;
};

}  // namespace hover
