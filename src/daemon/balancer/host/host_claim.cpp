#include "daemon/balancer/host/host_claim.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include "daemon/balancer/host/uplinks.hpp"

namespace hover {

bool keeps_to_loopback(const NodeOptions& options) {
  return options.address.value >> 24 == 127 && !options.fleet.routers.empty() && named_devices(options).empty();
}

// An abstract socket's name belongs to the network namespace, and is freed when its process ends.
Fd claim_host(const NodeOptions& options) {
  if (keeps_to_loopback(options)) return {};
  Fd claim(checked(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  const sockaddr_un name{AF_UNIX, "\0windhover-balancer"};
  if (bind(claim.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0) return claim;
  if (errno != EADDRINUSE) fail("claim this host for the balancer");
  throw Error("another balancer is running on this host; stop it first. `ss -xap | grep windhover-balancer` names it");
}

}  // namespace hover
