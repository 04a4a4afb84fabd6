// The rules that keep services out of one another's way. Each check throws Error to refuse the change.
#pragma once

#include "control/changes/change.hpp"

namespace hover {

// Checks what a change makes of the services and their pools.
void check_services(const Change& change, const SignedSet& before, const SignedSet& after);

// Checks that a change whose sender is limited to one service alters nothing that another depends on.
void check_within_service(const Change& change, const SignedSet& before, const SignedSet& after);

}  // namespace hover
