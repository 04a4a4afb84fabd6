// The host's TCP sockets, through sock_diag.
#pragma once

#include "fleet/time.hpp"
#include "gate/census.hpp"
#include "gate/held_addresses.hpp"
#include "os/netlink.hpp"

namespace hover {

// Not thread-safe. Failures throw Error.
class TcpSockets {
 public:
  // The kernel's answers about so many fit a socket's buffer, and it takes about a millisecond to abort them.
  static constexpr size_t most_destroyed = 32;

  TcpSockets();

  // All that are on those addresses, but for listeners. Their silences make the listing slower.
  [[nodiscard]] Census list(const HeldAddresses& held, bool with_silences = false);

  // Whether a connection is established that has this port at either end.
  [[nodiscard]] bool has_connection_on(uint16_t port);

  // Aborts up to `most_destroyed` that list() gave, unless `until` has come. Returns those that were still there.
  std::vector<Flow> destroy(const HeldAddresses& held, std::span<const Sighting> sockets, Instant until);

 private:
  Netlink netlink_;
};

}  // namespace hover
