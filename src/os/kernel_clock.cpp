#include "os/kernel_clock.hpp"

#include <fstream>
#include <string>

namespace hover {
namespace {

// A kernel without time namespaces has no such file.
Duration lead_of(std::string_view clock) {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string name;
  for (int64_t seconds = 0, nanoseconds = 0; offsets >> name >> seconds >> nanoseconds;) {
    if (name == clock) return seconds * 1s + nanoseconds * 1ns;
  }
  return {};
}

// Read as the program starts, when it is sure to have a descriptor to spare.
const Duration monotonic_lead = lead_of("monotonic");  // NOLINT(cert-err58-cpp)
const Duration boot_lead = lead_of("boottime");        // NOLINT(cert-err58-cpp)

}  // namespace

Duration kernel_time() { return std::chrono::steady_clock::now().time_since_epoch() - monotonic_lead; }
Duration boot_time_lead() { return boot_lead; }

}  // namespace hover
