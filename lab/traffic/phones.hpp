#pragma once

#include "lab/fleet/role.hpp"

namespace hover::lab {

// The phones behind one router. It forks workers, so the process must have one thread.
int run_phones(const RoleSetup& role);

}  // namespace hover::lab
