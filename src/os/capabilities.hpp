// The calling thread's Linux capabilities, named as in <linux/capability.h>.
#pragma once

#include <linux/capability.h>

namespace hover {

[[nodiscard]] bool has_capability(int capability);

// Gives it up for good, as do the threads and programs that this thread starts afterwards.
void drop_capability(int capability);

}  // namespace hover
