#pragma once

#include "lab/fleet/role.hpp"

namespace hover::lab {

// The clients behind one router. It forks workers, so the process must have one thread.
int run_clients(const RoleSetup& role);

}  // namespace hover::lab
