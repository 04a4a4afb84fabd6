#pragma once

#include <optional>
#include <span>

#include "os/bpf.hpp"
#include "os/net/links.hpp"

namespace hover {

// Lets a balancer on the gate's host have the packets that routers send to the service. Its filters outlive the
// process, as the service's addresses do.
class Diverter {
 public:
  // It diverts the addresses in that map. See bpf/gate/own_calls/local_addresses.hpp.
  explicit Diverter(int locals_fd) : locals_fd_(locals_fd) {}

  // Does nothing on a host with no balancer. Call it before the host gets the addresses, or its kernel would reset
  // other backends' connections. Throws Error.
  void tend(std::span<const Link> fleet_devices);

 private:
  int locals_fd_;
  uint32_t balancers_device_ = 0;
  std::optional<BpfObject> object_;
};

}  // namespace hover
