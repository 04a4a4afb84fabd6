// The host's TCP sockets, through sock_diag.
#pragma once

#include "gate/host.hpp"
#include "os/netlink.hpp"

namespace hover {

// Not thread-safe. Failures throw Error.
class TcpSockets {
 public:
  TcpSockets();

  // All that are on the service's addresses, but for listeners.
  [[nodiscard]] std::vector<Sighting> list(const Service& service);

  // Whether a connection is established that has this port at either end.
  [[nodiscard]] bool has_connection_on(uint16_t port);

  // Returns false if the flow has no socket that can be aborted. One that is bound to a device is found only by it.
  bool destroy(const Address& service, const Flow& flow, unsigned bound_device);

 private:
  Netlink netlink_;
};

}  // namespace hover
