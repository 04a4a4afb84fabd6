#pragma once

#include "cli/api_client.hpp"
#include "daemon/controller/api/api_requests.hpp"

namespace hover {

// Writes the controllers' backup to `file`, unless that holds one with changes that theirs lacks.
// Returns the `file`, its size in `bytes`, and whether the backup is `stale`.
boost::json::object save_backup(ApiClient& api, const std::string& file);

}  // namespace hover
