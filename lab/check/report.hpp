#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "lab/check/growth.hpp"
#include "lab/check/panel.hpp"
#include "lab/check/phases.hpp"
#include "lab/check/records.hpp"
#include "lab/check/strain.hpp"
#include "lab/fleet/layout.hpp"
#include "lab/scenario/scenario.hpp"

namespace hover::lab {

// Quantiles of a wait, in milliseconds.
struct WaitSummary {
  uint64_t messages = 0;
  double p50 = 0;
  double p99 = 0;
  double p999 = 0;
  double max = 0;
};

// How many a second, from the first to the last, and in the busiest second.
struct RateSummary {
  int64_t mean = 0;
  int64_t peak = 0;
};

// One service's part of a report.
struct ServiceReport {
  int64_t broken = 0;
  int64_t connected = 0;
  int64_t not_connected = 0;
  WaitSummary added_wait_ms;

  [[nodiscard]] double connect_success() const {
    return not_connected == 0 ? 1 : static_cast<double>(connected) / static_cast<double>(connected + not_connected);
  }
};

// The QUIC clients' part. They count in `connections`, `broken`, `strays` and `new_on_draining` too.
struct QuicReport {
  int64_t connections = 0;
  int64_t connected = 0;
  int64_t not_connected = 0;
  int64_t rebound = 0;
  int64_t broken = 0;
  int64_t closed_at_deadline = 0;
  WaitSummary longest_wait_ms;  // Each connection's, on the first machine.
};

// The verdict on one run. docs/lab.md defines the fields.
struct Report {
  std::string name;
  int64_t connections = 0;
  double packets_per_s = 0;
  int64_t flood_flows = 0;
  int64_t surge_connections = 0;
  int64_t broken = 0;
  int64_t strays = 0;
  int64_t new_on_draining = 0;
  int64_t closed_at_deadline = 0;
  int64_t open_past_deadline = 0;
  int64_t lost_changes = 0;
  double worst_propagation_ms = 0;
  double worst_share_error = 0;
  double connect_success = 1;
  double first_try = 1;
  int64_t moved = 0;
  int64_t moved_without_lookup = 0;
  int64_t false_withdrawals = 0;
  WaitSummary added_wait_ms;
  WaitSummary moved_wait_ms;
  WaitSummary offline_ms;  // It counts clients in place of messages, as the next two do.
  WaitSummary after_removal_ms;
  WaitSummary accept_wait_ms;
  int64_t never_back = 0;
  double peak_load = 0;
  int64_t over_cap = 0;
  int64_t closed_ahead_of_pace = 0;
  int64_t closed_by_rebalance = 0;
  int64_t left_uneven = 0;
  RateSummary reconnects_per_s;
  std::vector<ServiceReport> services;
  QuicReport quic;

  int64_t calls = 0;               // Connections that clients attempted.
  double least_packets_per_s = 0;  // Over any 5 s. The mean hides clients that gave way during a fault.
  int64_t lost_with_backend = 0;
  int64_t lookups = 0;
  int64_t share_pools = 0;                 // Backends, or pools of them, whose share was judged.
  std::vector<WaitTally> waits_by_second;  // From time 0, with none left out.
  std::map<std::string, int64_t> broken_by_cause;
  std::map<std::string, int64_t> resets_by_cause;  // Of those that are broken by a reset.
  std::map<std::string, double> costs;             // Not the checker's: CPU and memory that the runner measured.
  GrowthByProgram growth;
  Strain lab_itself;
  std::vector<Phase> phases;

  std::vector<int> lost_machines;            // Their records are missing, so there is no verdict.
  std::vector<std::string> broken_promises;  // One line for each row that failed.
  std::vector<std::string> shortfalls;       // One line for each load that the lab did not reach.
  std::vector<std::string> examples;         // The first few offenders of each kind, to start looking from.

  [[nodiscard]] bool ok() const { return lost_machines.empty() && broken_promises.empty() && shortfalls.empty(); }
  // 0 if every row holds, 1 if a promise is known to have broken, and otherwise 2.
  [[nodiscard]] int exit_code() const;
};

// How long after its deadline a backend may hold connections.
inline constexpr std::chrono::seconds time_to_close{15};

// While a run goes on: whether a server of this machine still holds a connection whose drain was overdue at `restored`.
[[nodiscard]] bool holds_overdue(const Scenario& scenario, const Folder& folder, LabTime restored);

// Replaces this machine's Wait records, which would be most of a large run's, by their histogram. The folder must hold
// every machine's facts.
void condense_waits(const Scenario& scenario, const Folder& folder);

// Judges a run from the records in its folder, with the panel's other machines.
[[nodiscard]] Report check(const Scenario& scenario, const Folder& folder, Panel& panel);

[[nodiscard]] std::string to_json(const Report& report);
// A table for the terminal that ends with the verdict.
[[nodiscard]] std::string to_text(const Report& report);
// A few sentences if every promise held, and otherwise that table.
[[nodiscard]] std::string to_summary(const Report& report);

}  // namespace hover::lab
