#pragma once

// Which machine needs which records. A connection is judged on its client's machine, which has most of them already.

#include <filesystem>
#include <string>

#include "lab/fleet/plan.hpp"

namespace hover::lab {

// Moves what this machine's servers and observers saw into `parcels`/N, where N is the machine of each record's client.
void pack_parcels(const Plan& plan, const std::filesystem::path& records, const std::filesystem::path& parcels);

// Whether every machine needs this file, to know what happened to the fleet.
[[nodiscard]] bool is_history_file(const std::string& name);
// Whether only the first machine needs it, because it is about no single connection.
[[nodiscard]] bool is_summary_file(const std::string& name);

}  // namespace hover::lab
