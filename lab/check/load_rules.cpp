// The rules about how much each backend holds, and how fast a paced drain lets it go.

#include <fmt/format.h>

#include "lab/check/rules.hpp"

namespace hover::lab {
namespace {

// By how many the closes ran ahead of 1.5 times the even pace, which is given a second's start.
int64_t ahead_of_pace(const Drain& drain, int64_t held, std::vector<Micros> closes) {
  std::ranges::sort(closes);
  int64_t worst = 0;
  for (int64_t closed = 0; const Micros time : closes) {
    const int64_t due = 3 * held * (time - drain.paced_from + one_second) / (2 * (drain.deadline - drain.paced_from));
    worst = std::max(worst, closed++ - due);
  }
  return worst;
}

struct Progress {
  int64_t held = 0;
  std::vector<Micros> closes;
};

std::map<const Drain*, Progress> progress_of_drains(const Run& run) {
  std::map<const Drain*, Progress> drains;
  for (const JoinedConnection& connection : run.connections) {
    for (const Drain& drain : run.history.backend(connection.backend).drains) {
      if (drain.paced_from >= drain.deadline || connection.call->ended_at() < drain.paced_from) continue;
      if (connection.held_from() >= drain.end_requested) continue;
      ++drains[&drain].held;
      const Micros lost = reset_at(connection, run).value_or(end_of_time);
      const bool paced = lost >= drain.paced_from && lost < std::min(drain.deadline, drain.forced);
      if (paced && !run.history.backend(connection.backend).crashed.contains(lost))
        drains[&drain].closes.push_back(lost);
    }
  }
  return drains;
}

}  // namespace

// A client learns late that its connection is over, so only those that last another second count against a cap.
void judge_occupancy(const Run& run, Report& report) {
  const int64_t cap = run.scenario.fleet.max_connections;
  for (const auto& [address, samples] : run.occupancy.by_backend()) {
    report.peak_load = std::max(report.peak_load, std::ranges::max(samples, {}, &Occupancy::Sample::load).load);
    const int64_t most = std::ranges::max(samples, {}, &Occupancy::Sample::lasting).lasting;
    if (cap == 0 || most <= cap) continue;
    if (report.over_cap == 0)
      report.examples.push_back(fmt::format("over its cap: {} held {}", ipv4_text(address), most));
    report.over_cap += most - cap;
  }
}

void judge_paced_drains(const Run& run, Report& report) {
  std::map<const Drain*, Progress> drains = progress_of_drains(run);
  // All drains share one exchange, since each costs a round trip between the machines.
  struct Close {
    size_t drain;
    Micros at;
  };
  std::vector<const Drain*> paced;
  std::vector<int64_t*> held;
  std::vector<Close> closes;
  for (const auto& [address, backend] : run.history.backends) {
    for (const Drain& drain : backend.drains) {
      if (drain.paced_from >= drain.deadline) continue;
      for (const Micros time : std::exchange(drains[&drain].closes, {})) closes.push_back({paced.size(), time});
      paced.push_back(&drain);
      held.push_back(&drains[&drain].held);
    }
  }
  run.panel.add_up(held);
  for (const Close& close : run.panel.collect(closes)) drains[paced.at(close.drain)].closes.push_back(close.at);
  for (const Drain* drain : paced) {
    report.closed_ahead_of_pace += ahead_of_pace(*drain, drains[drain].held, drains[drain].closes);
  }
}

// A client dials again as soon as it is reset. The busiest second may begin at any moment.
void measure_reconnects(const Run& run, Report& report) {
  std::vector<Micros> times;
  for (const Call& call : run.evidence.calls.all()) {
    if (call.ending == Ending::reset && call.ended_at() < run.history.finished) times.push_back(call.ended_at());
  }
  times = run.panel.collect_sorted(std::move(times));
  if (times.empty()) return;
  for (auto first = times.begin(), last = first; last != times.end(); ++last) {
    while (*last - *first >= one_second) ++first;
    report.reconnects_per_s.peak = std::max<int64_t>(report.reconnects_per_s.peak, last - first + 1);
  }
  report.reconnects_per_s.mean = std::ssize(times) * one_second / std::max(times.back() - times.front(), one_second);
}

}  // namespace hover::lab
