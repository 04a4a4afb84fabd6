#pragma once

#include "lab/fleet/bundle.hpp"
#include "lab/fleet/plan.hpp"
#include "os/sockets/spread_sender.hpp"

namespace hover::lab {

// A router's way to the balancers: a socket for those on this machine, and a bundle for the tunnel to the others.
// For one thread. The bytes are borrowed until flush().
class Uplink {
 public:
  Uplink(const Plan& plan, uint32_t router);

  // `flow_bits` are any evenly spread bits of the flow's hash.
  void add(uint32_t balancer, uint64_t flow_bits, ByteView bytes);
  void flush();

 private:
  const Plan& plan_;
  uint32_t router_;
  SpreadSender sockets_;
  BundleSender tunnel_{Ipv4{fabric_address}};
};

}  // namespace hover::lab
