// Where the host's routes lead, and what it knows of its neighbours. Failures throw Error.
#pragma once

#include <optional>
#include <vector>

#include "os/net/netlink.hpp"
#include "packet/address.hpp"

namespace hover {

struct Hop {
  unsigned device = 0;
  Address neighbour;  // A gateway, or the destination itself. None if that is this host.

  friend bool operator==(const Hop&, const Hop&) = default;
};

// Every live hop of the route to `destination`, but for those that wrap packets, as MPLS does. `netlink` is for routes.
[[nodiscard]] std::vector<Hop> hops_to(Netlink& netlink, Ipv4 destination, Ipv4 source = {});

// The same, but none if the route only names a group of hops.
[[nodiscard]] std::vector<Hop> listed_hops(Netlink& netlink, Ipv4 destination, Ipv4 source);

// The hop that the kernel's hash picks for a UDP datagram. Nothing if hops_to() would leave that one out.
[[nodiscard]] std::optional<Hop> hop_for_datagram(Netlink& netlink, Ipv4 destination, uint16_t to_port, Ipv4 source,
                                                  uint16_t from_port);

struct Neighbour {
  unsigned device = 0;
  Address address;
  uint64_t mac = 0;       // As its six bytes lie in memory.
  bool is_stale = false;  // The kernel has not heard from it lately, and checks only when it has a packet to send.
};

// Those whose MAC address is known.
[[nodiscard]] std::vector<Neighbour> list_neighbours();

// Has the kernel find or confirm the neighbour's MAC address, as it would for a packet of its own.
void call_on(Netlink& netlink, const Hop& hop);

}  // namespace hover
