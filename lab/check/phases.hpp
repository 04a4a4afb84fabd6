// Where the time went while clients first connected, and while those of dead backends came back.
#pragma once

#include <boost/json/array.hpp>
#include <map>
#include <string>
#include <vector>

namespace hover::lab {

// Times are in seconds from the phase's start.
struct Phase {
  struct Progress {
    double half = 0;
    double most = 0;  // 90%.
    double last = 0;  // For clients, 99.9%.
  };

  std::string name;
  int64_t clients = 0;
  int64_t never_done = 0;
  double limit_s = 0;  // The least that these machines could take.
  Progress clients_done;
  Progress machines_done;  // One is done when 99.9% of its clients are.
  double connect_median_s = 0;
  double connect_slowest_s = 0;  // The slowest 1% took longer.
  double connect_failed = 0;     // A share of the calls.

  // These two are cores, on average until 90% of the clients were done.
  std::map<std::string, double> core_states;
  std::map<std::string, double> programs;

  int last_machine = 0;
  int64_t last_machines_clients = 0;
  double last_machine_busy = 0;  // This and the next are shares of its cores.
  double last_machine_stolen = 0;
  uint64_t last_machine_dropped = 0;  // Packets, by the lab itself.
};

[[nodiscard]] boost::json::array to_json(const std::vector<Phase>& phases);
// A table with a column for each.
[[nodiscard]] std::string to_text(const std::vector<Phase>& phases);

}  // namespace hover::lab
