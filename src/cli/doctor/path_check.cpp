#include "cli/doctor/path_check.hpp"

#include <fmt/ranges.h>

#include <sstream>
#include <vector>

#include "fleet/base/error.hpp"

namespace hover {

std::string check_paths(const std::string& metrics) {
  constexpr std::string_view start = "hover_balancer_sick_path{";
  std::vector<std::string> paths;
  std::istringstream lines(metrics);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(start)) paths.push_back(line.substr(start.size(), line.find('}') - start.size()));
  }
  if (paths.empty()) return "none is known to lose packets";
  throw Error("the network loses packets ({}). `hover status` says which", fmt::join(paths, "; "));
}

}  // namespace hover
