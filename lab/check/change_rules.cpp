// The rules about backend changes: what a drain stops, what its deadline ends, and how changes spread and last.

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "lab/check/record_file.hpp"
#include "lab/check/rules.hpp"

namespace hover::lab {
namespace {

bool was_accepted_while_draining(const JoinedConnection& connection, const Run& run) {
  const BackendHistory& backend = run.history.backend(connection.backend);
  return std::ranges::any_of(backend.drains, [&](const Drain& drain) {
    if (connection.syn_ack->at < drain.acknowledged || connection.syn_ack->at >= drain.end_requested) return false;
    const Micros grace = backend.uncontrolled.overlaps(drain.requested, drain.acknowledged) ? settling_time : 0;
    return connection.accepted_syn_at() > drain.acknowledged + grace;
  });
}

// A moment at which a backend must hold nothing, and what it has taken and let go since it last started.
struct Inspection {
  Span since_start;
  int64_t held = 0;
};

using Inspections = absl::flat_hash_map<uint32_t, std::vector<Inspection>>;

// Of each drain whose deadline had passed by `overdue_by`. The clock stands still in `excused`.
std::vector<Inspection> inspections_of(const BackendHistory& backend, const Spans& excused, Micros overdue_by) {
  const Spans up = ~backend.down;
  std::vector<Inspection> inspections;
  for (const Drain& drain : backend.drains) {
    const Micros due = excused.after_outside(drain.deadline, micros(time_to_close));
    const auto life = up.first_within(due, due);
    if (life && drain.acknowledged < due && due < drain.end_requested && drain.deadline <= overdue_by) {
      inspections.push_back({{life->from, due}});
    }
  }
  return inspections;
}

void count_held(Inspections& inspections, std::span<const ServerEvent> events) {
  for (const ServerEvent& event : events) {
    for (Inspection& inspection : inspections[event.backend]) {
      if (event.at < inspection.since_start.from || event.at > inspection.since_start.to) continue;
      inspection.held += event.kind == ServerEvent::Kind::accepted ? 1 : -1;
    }
  }
}

bool has_counter(const TableUse& use, const Commit& commit) {
  return static_cast<int32_t>(use.counter - static_cast<uint32_t>(commit.counter)) >= 0;
}

// How long after the commit a balancer still forwarded by an older set. `uses` are its own, in order of time.
Micros lag_behind(const Commit& commit, std::span<const TableUse> uses, const BalancerHistory& balancer) {
  const auto reachable = balancer.reachable.first_within(commit.at, commit.at);
  if (!reachable) return 0;
  Micros behind_until = commit.at;
  auto use = std::ranges::lower_bound(uses, commit.at, {}, &TableUse::at);
  for (; use != uses.end() && !has_counter(*use, commit); ++use) behind_until = use->at;
  // One that did not stay reachable is judged only if its time was up before that.
  if (behind_until >= reachable->to && reachable->to - commit.at <= settling_time) return 0;
  return std::min(behind_until, reachable->to) - commit.at;
}

}  // namespace

void judge_new_on_draining(const Run& run, Report& report) {
  for (const JoinedConnection& connection : run.connections) {
    if (connection.syn_ack == nullptr || !was_accepted_while_draining(connection, run)) continue;
    if (++report.new_on_draining <= max_examples)
      report.examples.push_back("new on draining: " + run.describe(connection));
  }
  run.panel.add_up({&report.new_on_draining});
}

void judge_open_past_deadline(const Run& run, Report& report) {
  Inspections inspections;
  for (const auto& [address, backend] : run.history.backends) {
    inspections[address] = inspections_of(backend, backend.out | backend.unconfirmed, run.history.restored);
  }
  count_held(inspections, run.evidence.server_events.all());
  std::vector<int64_t*> counts;
  for (const auto& [address, backend] : run.history.backends) {
    for (Inspection& inspection : inspections[address]) counts.push_back(&inspection.held);
  }
  run.panel.add_up(counts);

  int64_t offenders = 0;
  for (const auto& [address, of_backend] : inspections) {
    for (const Inspection& inspection : of_backend) {
      if (inspection.held <= 0) continue;
      report.open_past_deadline += inspection.held;
      if (++offenders > max_examples) continue;
      report.examples.push_back(fmt::format("open past the deadline: {} held {} at {}", ipv4_text(address),
                                            inspection.held, run.when(inspection.since_start.to)));
    }
  }
}

// One machine's facts do not show every fault, so all time up to `restored` counts as excused.
bool holds_overdue(const Scenario& scenario, const Folder& folder, LabTime restored) {
  const History history({.facts = read_facts(folder)}, micros(scenario.fleet.drain_deadline_s));
  Inspections inspections;
  for (const auto& [address, backend] : history.backends) {
    inspections[address] = inspections_of(backend, Spans(start_of_time, micros(restored)), micros(restored));
  }
  count_held(inspections, read_records<ServerEvent>(folder.records()));
  return std::ranges::any_of(inspections, [](const auto& of_backend) {
    return std::ranges::any_of(of_backend.second, [](const Inspection& inspection) { return inspection.held > 0; });
  });
}

void judge_lost_changes(const Run& run, Report& report) {
  for (const auto& [address, backend] : run.history.backends) {
    const auto is_listed = [&listed = backend.listed](const BackendStanding& expected) {
      return expected.state == ChangeKind::remove ? listed.state == ChangeKind::remove : listed == expected;
    };
    if (is_listed(backend.acknowledged) || std::ranges::any_of(backend.possible, is_listed)) continue;
    if (backend.is_evicted && backend.out.overlaps(run.history.began, end_of_time)) continue;
    if (++report.lost_changes <= max_examples) report.examples.push_back("lost change: " + ipv4_text(address));
  }
}

void judge_propagation(const Run& run, Report& report) {
  absl::flat_hash_map<uint32_t, std::vector<TableUse>> uses;
  for (const TableUse& use : run.evidence.table_uses) uses[use.balancer].push_back(use);
  Micros worst = 0;
  std::string example;
  for (const auto& [address, balancer] : run.history.balancers) {
    std::ranges::sort(uses[address], {}, &TableUse::at);
    for (const Commit& commit : run.history.commits) {
      const Micros lag = lag_behind(commit, uses[address], balancer);
      if (lag <= worst) continue;
      worst = lag;
      example = fmt::format("slow propagation: set {}, acknowledged at {}, to balancer {}", commit.counter,
                            run.when(commit.at), ipv4_text(address));
    }
  }
  report.worst_propagation_ms = static_cast<double>(worst) / one_millisecond;
  if (worst > settling_time) report.examples.push_back(example);
}

}  // namespace hover::lab
