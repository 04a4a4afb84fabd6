#pragma once

#include "lab/fleet/role.hpp"

namespace hover::lab {

// Watches the fabric for lookups, for probes, and for packets on their way to a backend other than their own.
// It sees a packet as it enters the fabric, whether a socket sent it or XDP.
int run_observer(const RoleSetup& role);

}  // namespace hover::lab
