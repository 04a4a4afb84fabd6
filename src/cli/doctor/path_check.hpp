#pragma once

#include <string>

namespace hover {

// The doctor's finding on a balancer's paths to the gates, from its metrics. Throws Error if it loses packets on any.
[[nodiscard]] std::string check_paths(const std::string& metrics);

}  // namespace hover
