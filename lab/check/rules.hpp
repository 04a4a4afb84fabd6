#pragma once

// The rules behind the report's rows. Each fills in its own fields, and check.cpp gives the verdict.

#include <string>
#include <string_view>
#include <vector>

#include "lab/check/evidence.hpp"
#include "lab/check/history.hpp"
#include "lab/check/occupancy.hpp"
#include "lab/check/report.hpp"

namespace hover::lab {

// A run, ready to be judged.
struct Run {
  Run(const Scenario& run_scenario, const RunEvidence& run_evidence, Panel& run_panel);

  [[nodiscard]] Micros round_trip(FlowId flow) const;
  [[nodiscard]] int service_of(const JoinedConnection& connection) const;
  [[nodiscard]] int service_at(uint32_t backend) const;
  // Such as "12.345 s", counted from the scenario's time 0.
  [[nodiscard]] std::string when(Micros time) const;
  // Its client, its backend and its life, for an example.
  [[nodiscard]] std::string describe(const JoinedConnection& connection) const;

  const Scenario& scenario;
  const RunEvidence& evidence;
  Panel& panel;
  History history;
  std::vector<JoinedConnection> connections;  // This machine's clients', in order of flow and then of time.
  Occupancy occupancy{history};               // Empty until judge() fills it.
};

// The first few offenders of a kind are worth an example.
inline constexpr int64_t max_examples = 5;

inline constexpr double most_share_error = 0.10;
inline constexpr double least_connect_success = 0.999;

// connection_rules.cpp
// When the server lost the connection, if it did. A quiet client finds out much later, or never.
[[nodiscard]] std::optional<Micros> lost_by_server(const JoinedConnection& connection, const Run& run);
// When it was reset, by its server's record or else its client's.
[[nodiscard]] std::optional<Micros> reset_at(const JoinedConnection& connection, const Run& run);
// Whether its backend's crash or drain allows for a mishap at that time.
[[nodiscard]] bool is_ended_by_backend(const JoinedConnection& connection, Micros time, const Run& run);
void judge_endings(const Run& run, Report& report);
void judge_connects(const Run& run, Report& report);
void judge_strays(const Run& run, Report& report);

// offline_rules.cpp
// How long the fleet may take to evict a backend, or to take it back. None if it evicts none.
[[nodiscard]] std::optional<Micros> time_to_evict(const FleetPlan& fleet);
void judge_offline(const Run& run, Report& report);
void measure_accept_waits(const Run& run, Report& report);

// reset_causes.cpp
// Who reset a connection, and why.
struct ResetCause {
  std::string_view name;
  std::string story;
};
[[nodiscard]] ResetCause trace_reset(const JoinedConnection& connection, const Run& run);

// change_rules.cpp
void judge_new_on_draining(const Run& run, Report& report);
void judge_open_past_deadline(const Run& run, Report& report);
void judge_lost_changes(const Run& run, Report& report);
void judge_propagation(const Run& run, Report& report);

// load_rules.cpp
void judge_occupancy(const Run& run, Report& report);
void judge_paced_drains(const Run& run, Report& report);
void measure_reconnects(const Run& run, Report& report);

// rebalance_rules.cpp
// The rebalance that may have reset the connection at that time, or null.
[[nodiscard]] const Rebalance* rebalance_behind(const JoinedConnection& connection, Micros lost, const Run& run);
void judge_rebalances(const Run& run, Report& report);

// phase_rules.cpp
void measure_phases(const Run& run, Report& report);

// quic_rules.cpp. It adds to the rows of the others, so it comes last.
void judge_quic(const Run& run, Report& report);

// share_rule.cpp
void judge_shares(const Run& run, Report& report);

// measures.cpp
void measure_load(const Run& run, Report& report);
void measure_moves(const Run& run, Report& report);
void measure_withdrawals(const Run& run, Report& report);
void measure_waits(const Run& run, Report& report);
// Those of the waits that a balancer's failure touched. The evidence needs the SYNs and moves of their flows.
[[nodiscard]] std::vector<MovedWaitBin> moved_waits(const Scenario& scenario, const RunEvidence& evidence,
                                                    std::span<const Wait> waits);

// Applies them all.
[[nodiscard]] Report judge(const Scenario& scenario, const RunEvidence& evidence, Panel& panel);

}  // namespace hover::lab
