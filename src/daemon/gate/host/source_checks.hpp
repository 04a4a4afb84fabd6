// The kernel's checks of an IPv4 packet's source. Clients' packets arrive on the fleet's devices, and the way back
// leads into the gate's, so a strict reverse-path filter drops them. These throw Error if a setting cannot be changed.
#pragma once

#include <span>

#include "os/net/links.hpp"

namespace hover {

// Makes each strict filter a loose one, and leaves alone those that are off.
void loosen_reverse_path_filters();

// On a link with no IPv4 address, Linux's loose filter acts as the strict one. This turns it off on those of `devices`,
// and keeps it as it is on all others.
void unfilter_unnumbered(std::span<const Link> devices);

// Lets the gate's programs hand the kernel, by that device, a packet from one of the host's own addresses.
void accept_own_sources(std::string_view device);

// Linux ties a packet to its socket before routing it, and will not forward one that is tied. That is how a container's
// call comes to the gate, if it is open on this host and not masqueraded. So this turns the tying off.
void forward_to_own_sockets();
[[nodiscard]] bool forwards_to_own_sockets();

}  // namespace hover
