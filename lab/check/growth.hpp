// What each program held as a run went on. It is reported, and not judged.
#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <string>
#include <vector>

#include "lab/check/records.hpp"

namespace hover::lab {

// All the processes of one program.
struct Growth {
  struct Sample {
    int processes = 0;
    Resources mean;
    Resources most;
  };

  std::map<double, Sample> samples;  // By the scenario's time.
  // The most that any one process gained from its own first sample to its last. Restarts would hide it in the mean.
  Resources most_gained;
};

using GrowthByProgram = std::map<std::string, Growth>;

[[nodiscard]] GrowthByProgram measure_growth(std::vector<Footprint> footprints);

[[nodiscard]] boost::json::object to_json(const GrowthByProgram& programs);
// A line for each program, with the first, the middle and the last sample.
[[nodiscard]] std::string to_text(const GrowthByProgram& programs);

}  // namespace hover::lab
