#pragma once

#include <filesystem>

#include "lab/run/options.hpp"

namespace hover::lab {

// How much of the verdict is printed.
enum class Detail : std::uint8_t { table, summary };

// `hover-lab run`. Without `options.dir`, the lab's files are temporary. `report` may be empty. Returns the exit code.
int run_scenario(const std::filesystem::path& file, LabOptions options, const std::filesystem::path& report,
                 Detail detail = Detail::table);

// `hover-lab demo`: runs a small scenario that is built in.
int run_demo();

}  // namespace hover::lab
