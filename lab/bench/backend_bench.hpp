#pragma once

#include <filesystem>

#include "fleet/base/time.hpp"

namespace hover::lab {

enum class BackendWork : uint8_t {
  fake_syn,    // It is answered, and no more is heard.
  connection,  // It opens, carries one message each way, and closes.
};

// Nanoseconds of one core for each, with all of a backend's work on `cpu`: its kernel's, its server's and its gate's.
// `hover` is the program that runs the gate; without one the kernel is bare. Throws Error if an answer is wrong or
// missing.
[[nodiscard]] double time_backend(BackendWork work, const std::filesystem::path& hover, unsigned cpu, Duration time);

}  // namespace hover::lab
