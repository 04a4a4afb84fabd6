#pragma once

#include <map>

#include "control/view.hpp"

namespace hover {

// Decides how to share new connections so that the backends' loads become level (journal/balancing-by-load.md).
//
// It pours the connections that it expects in a pool over its backends, like water, emptiest first. What each would get
// is its weight. Weights may change only every few seconds, so each gate also gets a bound, above which it passes SYNs
// on.
class LoadWeighting {
 public:
  // Call it a few times a second, with every member.
  void observe(const Policy& policy, std::span<const BackendView> members, Instant now);

  // By id, as LoadWeights has them.
  [[nodiscard]] std::vector<uint16_t> weights() const;
  // By id. Zero means none.
  [[nodiscard]] std::vector<uint32_t> bounds() const;

 private:
  struct Vessel {
    Ipv4 address;
    bool is_open = false;     // It takes new connections.
    bool is_cold = false;     // It does not serve, so it will start slowly.
    bool is_warming = false;  // Its slow start is not over.
    std::optional<uint32_t> opened;
    double weight = 1;
    double efficiency = 1;  // The connections that it holds for a given load and weight, over the pool's median.
    double connections = 0;
    double yield = 0;       // Its connections for each unit of weight and load. Zero if that is not known.
    double high_water = 0;  // The most that it has held lately.
    double owed = 0;        // Its fair share of the arrivals since then.
    double ceiling = 1;     // The most that it may get, over its fair share.
    double factor = 1;      // What it does get.
    double bound = 0;
    double arrived = 0;  // Since the last observation.
    double credit = 0;   // While it warms: the new connections that were due to it, less those that it took.

    [[nodiscard]] double width() const { return weight * efficiency; }
  };

  struct Pool {
    std::vector<size_t> ids;
    double arrivals = 0;  // Since the last observation.
    double arrivals_per_s = 0;
    double peak_per_s = 0;  // The highest of the last few seconds.
    double mean = 0;        // In connections for each unit of width.
  };

  // Returns how many connections it has opened since the last call.
  uint32_t follow(Vessel& vessel, const BackendView& member) const;
  void close_leaks(const Pool& pool);
  void learn_efficiencies(const Pool& pool, Duration elapsed);
  [[nodiscard]] static std::optional<double> mean_of_warm(std::span<const Vessel> vessels);
  void pour(Pool& pool);
  void shield_warming(const Pool& pool);
  [[nodiscard]] double factor_at(double level, double depth, const Vessel& vessel) const;

  Policy policy_;
  std::vector<Vessel> vessels_;  // By id.
  std::map<std::string, Pool> pools_;
  std::optional<Instant> observed_at_;
};

}  // namespace hover
