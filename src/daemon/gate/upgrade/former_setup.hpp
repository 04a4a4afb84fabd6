// A gate of 0.6.1 made the services' addresses the host's own, and had filters and rules that undid that for some
// calls.
#pragma once

#include <filesystem>

namespace hover {

// Removes those, if the host has any. Call it once the addresses are served by ServiceRoutes. `pins` may be empty.
// Throws Error.
void remove_former_setup(const std::filesystem::path& pins);

}  // namespace hover
