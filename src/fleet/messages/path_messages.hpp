// What nodes tell each other about the paths from balancers to gates (packet/paths.hpp).
#pragma once

#include <string>
#include <vector>

#include "fleet/base/codec.hpp"
#include "packet/gate/paths/arrivals.hpp"

namespace hover {

// A gate's counts of the marked packets from one balancer.
struct ArrivalCounts {
  uint32_t series = 0;  // Counts can be compared only within a series.
  Bytes counts;         // The low byte of each of the `path_counters`.
  uint8_t reading = 0;  // Rises with each answer to this balancer, and wraps.

  static ArrivalCounts of(const Arrivals::Row& row);

  static void fields(auto& self, auto& field) {
    field(1, self.series);
    field(2, self.counts);
    field(3, self.reading);
  }
};

// What a balancer does about lost packets, from the mildest on.
enum class Remedy : uint8_t { none, other_ports, detour, split, no_new_connections };
constexpr Remedy last_of(Remedy /*tag*/) { return Remedy::no_new_connections; }
constexpr Remedy stand_in_for(Remedy /*tag*/) { return Remedy::none; }

struct SickPath {
  Ipv4 gate;
  uint16_t dead_paths = 0;   // A bit for each.
  uint8_t loss_percent = 0;  // On the other paths, if that is a fault.
  bool loses_large = false;
  Remedy remedy = Remedy::none;

  static void fields(auto& self, auto& field) {
    field(1, self.gate);
    field(2, self.dead_paths);
    field(3, self.loss_percent);
    field(4, self.loses_large);
    field(5, self.remedy);
  }
};

// The gates to which the sending balancer loses packets.
struct SickPaths {
  static constexpr size_t max_listed = 32;

  std::vector<SickPath> listed;
  uint16_t total = 0;

  static void fields(auto& self, auto& field) {
    field(1, self.listed);
    field(2, self.total);
  }
};

[[nodiscard]] std::string to_string(Remedy remedy);
// The fault and the remedy, for people.
[[nodiscard]] std::string explain(const SickPath& path);

}  // namespace hover
