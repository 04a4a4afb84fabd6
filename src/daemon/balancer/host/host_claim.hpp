// A host has room for one balancer: its cards hold one XDP program, and its routers know it by one BFD session.
#pragma once

#include "daemon/node.hpp"
#include "os/fd.hpp"

namespace hover {

// A balancer that takes tunnels at a loopback address uses nothing of the host's, so any number can run for a trial.
[[nodiscard]] bool keeps_to_loopback(const NodeOptions& options);

// Keeps other balancers off this network namespace while the result is open. Throws Error if one is there already.
[[nodiscard]] Fd claim_host(const NodeOptions& options);

}  // namespace hover
