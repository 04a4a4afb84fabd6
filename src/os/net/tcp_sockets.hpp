// The host's TCP sockets, through sock_diag.
#pragma once

#include "fleet/base/time.hpp"
#include "gate/claims/socket_dump.hpp"
#include "gate/placement/held_addresses.hpp"
#include "os/net/netlink.hpp"

namespace hover {

// Not thread-safe. Failures throw Error.
class TcpSockets {
 public:
  // The kernel's answers about so many fit a socket's buffer, and it takes about a millisecond to abort them.
  static constexpr size_t most_destroyed = 32;

  struct Connection {
    Address own;
    Address peer;
    uint16_t own_port = 0;
    uint16_t peer_port = 0;
    bool is_repeating = false;  // A segment has timed out, and still has no ACK.
    uint32_t device = 0;        // To which it is bound, if any.
  };

  TcpSockets();

  // All that are on those addresses, but for listeners. Their silences make the listing slower.
  [[nodiscard]] SocketDump list(const HeldAddresses& held, bool with_silences = false);

  // Those that are established, and have this port at either end.
  [[nodiscard]] std::vector<Connection> connections_on(uint16_t port);

  // Aborts up to `most_destroyed` that list() gave, unless `until` has come. Returns those that were still there.
  std::vector<Flow> destroy(const HeldAddresses& held, std::span<const SocketEntry> sockets, Instant until);

 private:
  Netlink netlink_;
};

}  // namespace hover
