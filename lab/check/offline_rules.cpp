// The rules about a dead backend's clients: how long they were offline, and whether they came back at all.

#include "lab/check/rules.hpp"
#include "lab/check/wait_histogram.hpp"

namespace hover::lab {
namespace {

// A client has not come back "never" until it has had this long, beyond what the scenario's servers and backoff take.
constexpr Micros time_to_tell = 25 * one_second;
// No other node knows of a connection that is this new, until its client sends something.
constexpr Micros time_to_list = 500 * one_millisecond;

WaitSummary summary_of_all(const WaitHistogram& own, Panel& panel) {
  WaitHistogram all;
  for (const WaitBin& bin : panel.collect(own.bins())) all.add(bin.added, bin.messages);
  return all.summary();
}

// The forced removal that followed a backend's death, or that it died during.
const Drain* removal_of(const BackendHistory& backend, Micros death) {
  const auto found = std::ranges::find_if(
      backend.drains, [&](const Drain& drain) { return drain.forced != end_of_time && drain.end_requested > death; });
  return found != backend.drains.end() ? &*found : nullptr;
}

// By when the fleet had given the backend up.
Micros given_up_at(const BackendHistory& backend, Micros death, const Run& run) {
  if (const Drain* removal = removal_of(backend, death))
    return std::max({death, removal->forced, removal->acknowledged});
  return backend.is_evicted ? death + time_to_evict(run.scenario.fleet).value_or(0) : end_of_time;
}

Micros time_to_come_back(const Run& run, int64_t lost) {
  const FleetPlan& fleet = run.scenario.fleet;
  const auto is_up = [&](const auto& one) { return !one.second.out.contains(run.history.finished); };
  const double logins_per_s =
      fleet.logins_per_s * static_cast<double>(std::ranges::count_if(run.history.backends, is_up));
  const double logging_in_s = logins_per_s > 0 ? 1.5 * static_cast<double>(lost) / logins_per_s : 0;
  return time_to_tell + micros(logging_in_s + run.scenario.traffic.backoff_s.high);
}

}  // namespace

std::optional<Micros> time_to_evict(const FleetPlan& fleet) {
  constexpr Micros time_to_notice = 15 * one_second;
  const double silence_s = std::stod(fleet.setting("--evict-silent-after-s").value_or("0"));
  if (silence_s == 0 && !fleet.witness) return std::nullopt;
  return time_to_notice + (fleet.witness ? 0 : micros(2 * silence_s));
}

void judge_offline(const Run& run, Report& report) {
  WaitHistogram offline;
  WaitHistogram after_removal;
  const Micros allowed = time_to_come_back(run, report.lost_with_backend);
  for (const JoinedConnection& connection : run.connections) {
    const Call& call = *connection.call;
    const BackendHistory& backend = run.history.backend(connection.backend);
    const auto death = backend.crashed.first_within(connection.held_from(), call.ended_at());
    if (!connection.connected() || !death) continue;
    const auto back = run.evidence.comebacks.of(call.flow, call.ended_at(), end_of_time);
    const Micros back_at = back.empty() ? run.history.restored : back.front().at;
    offline.add(back_at - death->from);
    if (const Drain* removal = removal_of(backend, death->from))
      after_removal.add(std::max<Micros>(back_at - std::max(removal->forced, death->from), 0));

    if (!back.empty() || given_up_at(backend, death->from, run) + allowed > run.history.finished) continue;
    // The final check makes a silent client speak.
    const bool was_unknown = connection.held_from() + run.round_trip(call.flow) + time_to_list > death->from;
    if (was_unknown && call.ending == Ending::reset && call.ended_at() > run.history.finished) continue;
    if (++report.never_back <= max_examples) report.examples.push_back("never came back: " + run.describe(connection));
  }
  run.panel.add_up({&report.never_back});
  report.offline_ms = summary_of_all(offline, run.panel);
  report.after_removal_ms = summary_of_all(after_removal, run.panel);
}

// The client's last ACK takes half a round trip to arrive.
void measure_accept_waits(const Run& run, Report& report) {
  WaitHistogram waits;
  for (const JoinedConnection& connection : run.connections) {
    const Call& call = *connection.call;
    if (!connection.connected() || call.at < run.history.began) continue;
    const auto events = run.evidence.server_events.of(call.flow, connection.held_from(), call.ended_at());
    const auto accepted = std::ranges::find(events, ServerEvent::Kind::accepted, &ServerEvent::kind);
    if (accepted == events.end()) continue;
    waits.add(std::max<Micros>(accepted->at - call.connected_at() - run.round_trip(call.flow) / 2, 0));
  }
  report.accept_wait_ms = summary_of_all(waits, run.panel);
}

}  // namespace hover::lab
