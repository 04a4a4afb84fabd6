#pragma once

#include "lab/fleet/role.hpp"

namespace hover::lab {

// The chat server. It answers each line with its backend's name and address, followed by that line. A process that
// nears its descriptor limit forks another, so signal the whole process group.
int run_chat(const RoleSetup& role);

}  // namespace hover::lab
