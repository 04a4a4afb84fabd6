#pragma once

#include <optional>
#include <span>

#include "os/bpf.hpp"
#include "os/net/links.hpp"
#include "packet/address.hpp"

namespace hover {

// Lets a balancer on the gate's host have the packets that routers send to the service. Its filters outlive the
// process, as the service's addresses do.
class Diverter {
 public:
  // Does nothing on a host with no balancer. `addresses` must have every one that the host serves, or is about to: its
  // kernel would reset other backends' connections. Throws Error.
  void tend(std::span<const Link> fleet_devices, std::span<const Address> addresses);

 private:
  uint32_t balancers_device_ = 0;
  std::optional<BpfObject> object_;
};

// Gives a program's map of local addresses these, and no others. See bpf/gate/own_calls/local_map.hpp.
void list_local_addresses(const BpfObject& object, std::span<const Address> addresses);

}  // namespace hover
