#pragma once

#include "lab/fleet/role.hpp"

namespace hover::lab {

// The simulated router in front of one block of clients. It also orders its part of each flood.
int run_router(const RoleSetup& role);

}  // namespace hover::lab
