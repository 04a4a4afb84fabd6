#pragma once

#include "lab/fleet/layout.hpp"
#include "lab/scenario/scenario.hpp"

namespace hover::lab {

// Copies a node's state folder as it is now, for a later `disk = "old"`.
void save_old_disk(const Folder& folder, Node node);

// Leaves, empties or rolls back the state folder of a node that is down. A backend's is its gate's.
void change_disk(const Folder& folder, Node node, DiskState disk);

}  // namespace hover::lab
