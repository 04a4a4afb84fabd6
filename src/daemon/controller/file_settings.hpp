// Releases before 0.4.0 take the service from fleet.toml, and leave the set's settings as they were. So what the file
// gains while a fleet has gone back to one of those is in use, and must reach the set at the next upgrade.
#pragma once

#include <filesystem>

#include "control/change.hpp"

namespace hover {

// Notes what the file says now. Returns a change for what it has gained while an older release ran, and returns the
// same at every start until forget_file_gains().
[[nodiscard]] std::optional<Change> note_file_settings(const std::optional<ServiceSettings>& in_file,
                                                       const std::filesystem::path& state_dir, bool went_back);
void forget_file_gains(const std::filesystem::path& state_dir);

}  // namespace hover
