#pragma once

#include <filesystem>
#include <span>

#include "fleet/base/time.hpp"

namespace hover::lab {

struct UploadFigures {
  double gigabits = 0;            // A second.
  double backend_ns_per_kib = 0;  // Of its one core: its kernel's, its server's and its gate's.
};

// One upload by real TCP, with a core each for the backend, the client and the hop between them, as far as `cpus` go.
// The backend's device takes segments one by one, as from a wire, and has GRO. `hover` is the program that runs the
// gate; without one the path is direct. Throws Error if a byte is wrong or missing.
[[nodiscard]] UploadFigures time_upload(const std::filesystem::path& hover, std::span<const unsigned> cpus,
                                        Duration time);

}  // namespace hover::lab
