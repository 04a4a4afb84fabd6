#pragma once

#include <optional>
#include <span>
#include <vector>

#include "gate/host.hpp"
#include "os/net/routing.hpp"

namespace hover {

// Tells the programs which of the services' addresses the host has, and which of their doors other backends serve.
// See bpf/gate/own_calls/own_calls.hpp. Failures throw Error.
class OwnCalls {
 public:
  // If the gate has yet to learn its far doors, those that an earlier gate left stay as they are.
  OwnCalls(int map_fd, Ipv4 self, std::span<const Address> addresses, const std::optional<std::vector<FarDoor>>& doors);

  // Call it before the host gets any of the addresses, and before a filter is attached.
  void announce() const;
  // Call it before the host gets this one. Linux would make a call to one of its own addresses from that same address.
  void choose_source_for(const Address& address) const;
  // Call it once the host has given up all others.
  void forget_the_rest() const;

 private:
  int map_fd_;
  bool knows_doors_;
  std::vector<std::pair<uint64_t, uint32_t>> entries_;  // Of the map.
  std::vector<CallSource> sources_;
};

}  // namespace hover
