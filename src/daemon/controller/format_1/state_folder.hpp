#pragma once

#include "os/store/store_folder.hpp"

namespace hover {

// If a controller's state folder holds a store in format 1 and none in today's, imports it. There is no way back.
// Each controller imports its own disk, and the store's usual recovery joins the results. A start that is killed part
// way loses nothing.
void import_state_folder(const std::filesystem::path& state_dir, StoreFolder& folder, size_t controllers,
                         const ControlKey& key);

}  // namespace hover
