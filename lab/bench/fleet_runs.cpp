#include "lab/bench/fleet_runs.hpp"

#include <fmt/ranges.h>

#include <fstream>
#include <sstream>

#include "fleet/base/error.hpp"
#include "fleet/channel/crypto.hpp"
#include "lab/bench/dependant.hpp"
#include "lab/fleet/child.hpp"

namespace hover::lab {

FleetRuns::FleetRuns()
    : folder_(std::filesystem::temp_directory_path() / fmt::format("hover-bench-{:x}", random_seed())) {
  std::filesystem::create_directory(folder_);
}

FleetRuns::~FleetRuns() {
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

boost::json::value FleetRuns::scenario(std::string_view toml, const std::string& engine) {
  const std::filesystem::path file = folder_ / "scenario.toml";
  std::ofstream(file) << toml;
  return report_of({"run", file, "--engine", engine});
}

boost::json::value FleetRuns::balancer_among_puppets(bool few) {
  std::vector<std::string> arguments = {"bench-scale", "--roles", "balancer"};
  if (few) arguments.insert(arguments.end(), {"--balancers=4", "--backends=100", "--connections=100000"});
  return report_of(std::move(arguments));
}

boost::json::value FleetRuns::report_of(std::vector<std::string> arguments) {
  const std::filesystem::path path = folder_ / "report.json";
  const std::filesystem::path log = folder_ / "log";
  std::filesystem::remove(path);
  arguments.insert(arguments.begin(), program_path("hover-lab"));
  arguments.insert(arguments.end(), {"--report", path});
  // In this session, so that an interrupt reaches it too.
  const int exit_code = start_dependant({.arguments = arguments, .own_session = false}, log).wait();

  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  if (text.view().empty()) throw Error("`{}` wrote no report:{}", fmt::join(arguments, " "), tail_of(log));
  boost::json::value report = boost::json::parse(text.str());
  if (exit_code != 0) {
    fmt::print("A run failed, and its figure still counts:{}\n", tail_of(log));
    failures_.push_back(report);
  }
  return report;
}

}  // namespace hover::lab
