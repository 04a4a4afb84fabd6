// Measures the phases of phases.hpp. They decide no verdict.
#include <cmath>

#include "lab/check/rules.hpp"
#include "lab/check/wait_histogram.hpp"

namespace hover::lab {
namespace {

// What plain Linux spends on a connection (journal/lab/where-the-time-goes.md).
constexpr double least_cpu_per_connection_s = 32e-6;

double seconds(Micros time) { return static_cast<double>(time) / one_second; }

// What one machine's clients did in a phase.
struct Part {
  WaitHistogram done;  // Since the phase began for each client.
  int64_t clients = 0;
  int64_t never_done = 0;

  void add(Micros took, bool is_done) {
    done.add(took);
    ++clients;
    never_done += is_done ? 0 : 1;
  }
};

WaitHistogram pooled(const WaitHistogram& own, Panel& panel) {
  WaitHistogram all;
  for (const WaitBin& bin : panel.agree_on(panel.collect(own.bins()))) all.add(bin.added, bin.messages);
  return all;
}

Micros earliest(Micros own, Panel& panel) { return std::ranges::min(panel.agree_on(panel.collect(std::vector{own}))); }

void measure_connects(const Run& run, Span calls, Phase& phase) {
  WaitHistogram own;
  int64_t made = 0;
  int64_t failed = 0;
  for (const Call& call : run.evidence.calls.all()) {
    if (call.at < calls.from || call.at > calls.to) continue;
    ++made;
    call.ending == Ending::never_connected ? void(++failed) : own.add(call.connect_took);
  }
  run.panel.add_up({&made, &failed});
  const WaitHistogram all = pooled(own, run.panel);
  phase.connect_median_s = seconds(all.quantile(500));
  phase.connect_slowest_s = seconds(all.quantile(990));
  phase.connect_failed = static_cast<double>(failed) / static_cast<double>(std::max<int64_t>(made, 1));
}

// A record counts by the part of it that lies in `span`. Returns the cores of the machines that have backends.
double measure_cores(const Run& run, Span span, Phase& phase) {
  double backends_cores = 0;
  for (const CpuUse& used : run.evidence.cpu_uses) {
    const Micros within = std::min(used.to, span.to) - std::max(used.from, span.from);
    if (within <= 0) continue;
    const double cores = used.seconds / seconds(used.to - used.from) * seconds(within) / seconds(span.to - span.from);
    const bool is_state = std::ranges::count(core_states, used.use.data()) != 0;
    (is_state ? phase.core_states : phase.programs)[used.use.data()] += cores;
    if (is_state && std::cmp_greater_equal(used.machine, run.evidence.plan.balancer_machines)) backends_cores += cores;
  }
  return backends_cores;
}

void measure_machines(const Run& run, Micros began, const Part& own, Phase& phase) {
  struct Finish {
    Micros took;
    int64_t clients;
    int64_t machine;
  };
  std::vector<Finish> finishes =
      run.panel.collect(std::vector<Finish>{{own.done.quantile(999), own.clients, run.evidence.plan.machine}});
  std::erase_if(finishes, [](const Finish& finish) { return finish.clients == 0; });
  if (finishes.empty()) return;
  std::ranges::sort(finishes, {}, &Finish::took);
  const auto by = [&](size_t percent) { return seconds(finishes[(finishes.size() * percent - 1) / 100].took); };
  phase.machines_done = {by(50), by(90), by(100)};

  const Finish& last = finishes.back();
  phase.last_machine = static_cast<int>(last.machine);
  phase.last_machines_clients = last.clients;
  const auto is_its = [&](const auto& record) {
    return record.machine == last.machine && record.at > began && record.at <= began + last.took + one_second;
  };
  const auto samples = static_cast<double>(std::ranges::count_if(run.evidence.loads, is_its));
  for (const MachineLoad& load : run.evidence.loads) {
    if (!is_its(load)) continue;
    phase.last_machine_busy += load.busy / samples;
    phase.last_machine_stolen += load.stolen / samples;
  }
  for (const Hindrance& hindrance : run.evidence.hindrances)
    phase.last_machine_dropped += is_its(hindrance) ? hindrance.dropped : 0;
}

// `idle` is the time in which the scenario itself let nothing happen.
void add_phase(const Run& run, std::string name, Micros began, Micros idle, const Part& own, Report& report) {
  Phase phase{std::move(name), own.clients, own.never_done};
  run.panel.add_up({&phase.clients, &phase.never_done});
  if (phase.clients == 0) return;
  const WaitHistogram done = pooled(own.done, run.panel);
  phase.clients_done = {seconds(done.quantile(500)), seconds(done.quantile(900)), seconds(done.quantile(999))};
  measure_connects(run, {began, began + done.quantile(999)}, phase);
  measure_machines(run, began, own, phase);
  const double cores = measure_cores(run, {began, began + std::max<Micros>(done.quantile(900), 1)}, phase);
  phase.limit_s = seconds(idle) + run.scenario.traffic.rtt_ms.high / 1000 +
                  static_cast<double>(phase.clients) * least_cpu_per_connection_s / std::max(cores, 1.0);
  report.phases.push_back(std::move(phase));
}

void measure_opening(const Run& run, Report& report) {
  Micros first = end_of_time;
  for (const Call& call : run.evidence.calls.all()) first = std::min(first, call.at);
  first = earliest(first, run.panel);
  Part own;
  for (const Call& call : run.evidence.calls.all()) {
    if (call.at >= run.history.began) continue;
    const bool connected = call.ending != Ending::never_connected;
    own.add((connected ? call.connected_at() : call.ended_at()) - first, connected);
  }
  add_phase(run, "all connect", first, 0, own, report);
}

// From the first death. Clients hear of it only once the backend has been removed or has restarted.
void measure_comeback(const Run& run, Report& report) {
  Micros first = end_of_time;
  Micros idle = 0;
  for (const auto& [address, backend] : run.history.backends) {
    for (const Span& death : backend.crashed) {
      if (death.from >= first) continue;
      first = death.from;
      Micros known = std::min(death.to, run.history.finished);
      for (const Drain& drain : backend.drains) known = drain.forced >= first ? std::min(known, drain.forced) : known;
      idle = known < run.history.finished ? known - first : 0;
    }
  }
  Part own;
  for (const JoinedConnection& connection : run.connections) {
    const Call& call = *connection.call;
    if (!connection.connected() ||
        !run.history.backend(connection.backend).crashed.first_within(connection.held_from(), call.ended_at()))
      continue;
    const auto back = run.evidence.comebacks.of(call.flow, call.ended_at(), end_of_time);
    own.add((back.empty() ? run.history.restored : back.front().at) - first, !back.empty());
  }
  add_phase(run, "dead backends' clients return", first, idle, own, report);
}

}  // namespace

void measure_phases(const Run& run, Report& report) {
  measure_opening(run, report);
  measure_comeback(run, report);
}

}  // namespace hover::lab
