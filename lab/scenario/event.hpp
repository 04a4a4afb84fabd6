#pragma once

#include "lab/scenario/random.hpp"
#include "lab/scenario/scenario.hpp"
#include "os/toml.hpp"

namespace hover::lab {

inline constexpr double max_seconds = 7 * 24 * 3600;
inline constexpr int64_t max_count = 1'000'000'000;

// Opens an `[[event]]` table, whatever its action.
[[nodiscard]] TomlTable open_event(const TomlValue& value);

// Reads all of an event but its time. A key that its action does not take is an error.
[[nodiscard]] Event read_event(const TomlTable& table, const Lineup& lineup, Random random);

}  // namespace hover::lab
