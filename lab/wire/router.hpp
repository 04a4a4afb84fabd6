#pragma once

#include "lab/fleet/role.hpp"

namespace hover::lab {

// The simulated router in front of one block of phones. Floods start here too.
int run_router(const RoleSetup& role);

}  // namespace hover::lab
