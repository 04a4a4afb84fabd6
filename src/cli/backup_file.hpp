#pragma once

#include "cli/api_client.hpp"

namespace hover {

inline constexpr size_t max_backup_mib = 8;

// Writes the controllers' backup to `file`, unless that holds one with changes that theirs lacks.
// Returns the `file`, its size in `bytes`, and whether the backup is `stale`.
boost::json::object save_backup(ApiClient& api, const std::string& file);

}  // namespace hover
