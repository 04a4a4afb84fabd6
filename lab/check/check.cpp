#include <fmt/ranges.h>

#include <sstream>

#include "lab/check/rules.hpp"
#include "lab/scenario/random.hpp"

namespace hover::lab {
namespace {

constexpr uint64_t clients_per_tolerated_loss = 100'000;

void give_verdict(Report& report, const Limits& limits) {
  const auto at_most = [&](std::string_view key, auto value, auto limit) {
    if (value > limit) report.broken_promises.push_back(fmt::format("{} is {}, above {}", key, value, limit));
  };
  at_most("broken", report.broken, 0);
  at_most("strays", report.strays, 0);
  at_most("new_on_draining", report.new_on_draining, 0);
  at_most("open_past_deadline", report.open_past_deadline, 0);
  at_most("closed_ahead_of_pace", report.closed_ahead_of_pace, 0);
  at_most("left_uneven", report.left_uneven, 0);
  at_most("over_cap", report.over_cap, 0);
  at_most("lost_changes", report.lost_changes, 0);
  at_most("never_back", report.never_back,
          static_cast<int64_t>(report.offline_ms.messages / clients_per_tolerated_loss));
  if (limits.offline_ms) at_most("offline_ms at p99.9", report.offline_ms.p999, *limits.offline_ms);
  if (limits.after_removal_ms)
    at_most("after_removal_ms at p99.9", report.after_removal_ms.p999, *limits.after_removal_ms);
  if (limits.accept_wait_ms)
    at_most("accept_wait_ms at its longest", report.accept_wait_ms.max, *limits.accept_wait_ms);
  at_most("worst_propagation_ms", report.worst_propagation_ms, settling_time / one_millisecond);
  at_most("worst_share_error", report.worst_share_error, most_share_error);
  // Each service is judged alone, since all the calls of a small one may be under a thousandth of the fleet's.
  const auto worst = std::ranges::min_element(report.services, {}, &ServiceReport::connect_success);
  if (worst->connect_success() < least_connect_success) {
    report.broken_promises.push_back(
        fmt::format("connect_success is {}{}, below {}", worst->connect_success(),
                    report.services.size() > 1 ? fmt::format(" for service {}", worst - report.services.begin()) : "",
                    least_connect_success));
  }
}

// An example about the fleet is found on every machine, and is kept once.
void pool_examples(Panel& panel, std::vector<std::string>& examples) {
  constexpr size_t enough = 60;
  for (const std::string& message : panel.to_first(fmt::format("{}", fmt::join(examples, "\n")))) {
    std::istringstream lines(message);
    for (std::string line; examples.size() < enough && std::getline(lines, line);) {
      if (std::ranges::count(examples, line) == 0) examples.push_back(line);
    }
  }
}

}  // namespace

Run::Run(const Scenario& run_scenario, const RunEvidence& run_evidence, Panel& run_panel)
    : scenario(run_scenario),
      evidence(run_evidence),
      panel(run_panel),
      history(evidence, micros(scenario.fleet.drain_deadline_s)),
      connections(join_connections(evidence)) {
  // A backend that was evicted is due no share until it has been taken back.
  if (const std::optional<Micros> time = time_to_evict(scenario.fleet)) {
    for (auto& [address, backend] : history.backends)
      backend.suspect = backend.suspect | (backend.out & Spans(history.began, end_of_time)).extended(*time);
  }
}

Micros Run::round_trip(FlowId flow) const { return round_trip_us(scenario.traffic.rtt_ms, scenario.seed, flow); }

int Run::service_of(const JoinedConnection& connection) const {
  return scenario.fleet.services.of_flow(connection.call->flow);
}

int Run::service_at(uint32_t backend) const {
  return scenario.fleet.services.of_backend(host_at(backend).value_or(Node{}).index);
}

std::string Run::when(Micros time) const {
  return fmt::format("{:.3f} s", static_cast<double>(time - history.began) / one_second);
}

std::string Run::describe(const JoinedConnection& connection) const {
  const Call& call = *connection.call;
  const std::string tail = ipv4_text(address_tail_of(call.flow));
  return fmt::format("phone {}:{}, backend {}, from {} to {}, {} bytes sent",
                     is_ipv6(call.flow) ? fmt::format("[{}{}]", client_prefix6, tail) : tail, port_of(call.flow),
                     connection.backend == 0 ? "unknown" : ipv4_text(connection.backend), when(call.at),
                     when(call.ended_at()), call.bytes_sent);
}

Report judge(const Scenario& scenario, const RunEvidence& evidence, Panel& panel) {
  Run run(scenario, evidence, panel);
  for (const JoinedConnection& connection : run.connections) {
    if (!connection.connected()) continue;
    const Call& call = *connection.call;
    run.occupancy.add(connection.backend,
                      {call.connected_at(), lost_by_server(connection, run).value_or(call.ended_at())});
  }
  run.occupancy.sum_up(run.history, [&](uint32_t backend) { return run.service_at(backend); }, panel);
  Report report{.name = scenario.name,
                .services = std::vector<ServiceReport>(scenario.fleet.services.count()),
                .lab_itself = {evidence.plan.machines, run.history.began, evidence.hindrances, evidence.loads}};
  for (const auto rule :
       {judge_endings,      judge_connects,      judge_strays,  judge_new_on_draining, judge_open_past_deadline,
        judge_lost_changes, judge_propagation,   judge_shares,  judge_occupancy,       judge_paced_drains,
        judge_rebalances,   measure_reconnects,  judge_offline, measure_accept_waits,  measure_load,
        measure_moves,      measure_withdrawals, measure_waits, measure_phases,        judge_quic}) {
    rule(run, report);
  }
  pool_examples(panel, report.examples);
  give_verdict(report, scenario.limits);
  return report;
}

Report check(const Scenario& scenario, const Folder& folder, Panel& panel) {
  return judge(scenario, RunEvidence::read(folder), panel);
}

}  // namespace hover::lab
