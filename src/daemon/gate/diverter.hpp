#pragma once

#include <optional>
#include <span>

#include "bpf/gate/divert.hpp"
#include "os/bpf.hpp"
#include "os/links.hpp"

namespace hover {

// Lets a balancer on the gate's host have the packets that routers send to the service. Its filters outlive the
// process, as the service's addresses do.
class Diverter {
 public:
  // Does nothing on a host with no balancer. Call it before the host gets the addresses, or its kernel would reset
  // other backends' connections. Throws Error.
  void tend(std::span<const Address> held, std::span<const Link> fleet_devices);

 private:
  Diversion loaded_;
  std::optional<BpfObject> object_;
};

}  // namespace hover
