#pragma once

#include <boost/json.hpp>
#include <filesystem>

namespace hover::lab {

// Runs `hover-lab` itself, for the figures that take a whole fleet. Its files are in a temporary folder.
class FleetRuns {
 public:
  FleetRuns();
  ~FleetRuns();
  FleetRuns(const FleetRuns&) = delete;
  FleetRuns& operator=(const FleetRuns&) = delete;

  // These return the command's report, and throw Error if it wrote none.
  [[nodiscard]] boost::json::value scenario(std::string_view toml, const std::string& engine);
  [[nodiscard]] boost::json::value balancer_among_puppets(bool few);

  // The reports of the scenarios that broke a promise or fell short of their load.
  [[nodiscard]] const boost::json::array& failures() const { return failures_; }

 private:
  boost::json::value report_of(std::vector<std::string> arguments);

  std::filesystem::path folder_;
  boost::json::array failures_;
};

}  // namespace hover::lab
