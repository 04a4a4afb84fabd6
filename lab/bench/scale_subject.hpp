#pragma once

#include <boost/json/object.hpp>
#include <functional>

#include "daemon/config.hpp"
#include "lab/bench/scale_puppets.hpp"
#include "lab/fleet/child.hpp"
#include "lab/fleet/net_namespace.hpp"

namespace hover::lab {

// One real `hover` process among puppets, and the figures measured of it.
class Subject {
 public:
  // Is called again and again during a measurement, with the seconds since that began.
  using Load = std::function<void(double elapsed_s)>;

  // `root` holds the fleet's files.
  Subject(const ScaleFleet& size, Role role, const std::filesystem::path& root);
  ~Subject();
  Subject(const Subject&) = delete;

  // Returns the seconds since the process was started. Throws Error if it dies, or after a minute.
  double await(std::string_view what, const std::function<bool()>& done);

  // Runs `load` for a few seconds, and records NAME_cores and each counter's rate as NAME_COUNTER_per_s.
  void measure(const std::string& name, const Load& load,
               std::map<std::string, std::function<uint64_t()>> counters = {});
  // Records the most memory that the process has had resident so far.
  void note_memory(const std::string& name);

  [[nodiscard]] double cpu_s() const;
  [[nodiscard]] PuppetStrings& strings() { return puppets_.strings; }
  [[nodiscard]] const Population& population() const { return puppets_.population.value(); }

  const ScaleFleet fleet;
  const NetNamespace host;
  const std::filesystem::path config;
  const NodeKeys keys;
  boost::json::object figures;

 private:
  Role role_;
  std::filesystem::path log_;
  std::filesystem::path state_;
  Puppets puppets_;
  Instant started_;
  Child child_;
};

// Each of these starts a process of its role and returns its figures.
[[nodiscard]] boost::json::object measure_balancer(const ScaleFleet& fleet, const std::filesystem::path& root);
// A balancer that is given its share of the clients without stamps, and a flood, the moment that it is ready.
[[nodiscard]] boost::json::object measure_newcomer(const ScaleFleet& fleet, const std::filesystem::path& root);
// A balancer while a third of the backends crash and are removed. All their clients speak, and then redial.
[[nodiscard]] boost::json::object measure_lost_zone(const ScaleFleet& fleet, const std::filesystem::path& root);
[[nodiscard]] boost::json::object measure_gate(const ScaleFleet& fleet, const std::filesystem::path& root);
[[nodiscard]] boost::json::object measure_controller(const ScaleFleet& fleet, const std::filesystem::path& root);

}  // namespace hover::lab
