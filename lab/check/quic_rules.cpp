// The promises that QUIC clients are owed.

#include <fmt/format.h>

#include "lab/check/rules.hpp"

namespace hover::lab {
namespace {

// A gate cannot reset a QUIC connection, so its client finds out only by waiting.
bool was_closed_at_deadline(const QuicCall& call, const BackendHistory& backend) {
  return std::ranges::any_of(backend.drains, [&](const Drain& drain) {
    const Micros from = std::min(drain.deadline, drain.forced);
    return from < drain.end_acknowledged && call.at < drain.end_acknowledged && from <= call.ended_at;
  });
}

bool began_on_draining(const QuicCall& call, const BackendHistory& backend) {
  return std::ranges::any_of(backend.drains, [&](const Drain& drain) {
    return call.at - settling_time > drain.acknowledged && call.connected_at < drain.end_requested;
  });
}

bool was_lost_with(const QuicCall& call, const BackendHistory& backend) {
  return backend.crashed.overlaps(call.at, call.ended_at) ||
         backend.out.overlaps(call.ended_at - client_patience, call.ended_at) ||
         backend.lossy.overlaps(call.ended_at - client_patience, call.ended_at);
}

std::string story_of(const QuicCall& call, const Run& run) {
  return fmt::format("QUIC client {}:{} of backend {}, from {}: {} at {}", ipv4_text(address_tail_of(call.flow)),
                     port_of(call.flow), ipv4_text(call.backend), run.when(call.at),
                     call.ending == Ending::gave_up ? "no answer" : "another server", run.when(call.ended_at));
}

void summarise(std::vector<Micros>& waits, QuicReport& quic) {
  if (waits.empty()) return;
  std::ranges::sort(waits);
  const auto wait_ms = [&](double share) {
    const auto place = static_cast<size_t>(share * static_cast<double>(waits.size() - 1));
    return static_cast<double>(waits[place]) / one_millisecond;
  };
  quic.longest_wait_ms = {waits.size(), wait_ms(0.5), wait_ms(0.99), wait_ms(0.999), wait_ms(1)};
}

}  // namespace

void judge_quic(const Run& run, Report& report) {
  if (run.scenario.traffic.quic_connections == 0) return;
  QuicReport& quic = report.quic;
  int64_t on_draining = 0;
  int64_t strays = 0;
  std::vector<Micros> waits;
  for (const QuicCall& call : run.evidence.quic_calls) {
    const BackendHistory& backend = run.history.backend(call.backend);
    const bool is_open = call.connected_at != 0;
    ++(is_open ? quic.connected : quic.not_connected);
    if (!is_open) continue;
    if (call.connected_at <= run.history.began && call.ended_at > run.history.began) ++quic.connections;
    if (call.ending == Ending::other_server) ++strays;
    quic.rebound += call.rebindings;
    on_draining += static_cast<int64_t>(began_on_draining(call, backend));
    waits.push_back(call.longest_wait);
    if (call.ending == Ending::hung_up) continue;
    if (call.ending == Ending::gave_up && was_closed_at_deadline(call, backend)) {
      ++quic.closed_at_deadline;
    } else if (call.ending == Ending::other_server || !was_lost_with(call, backend)) {
      if (++quic.broken <= max_examples) report.examples.push_back(story_of(call, run));
    }
  }
  summarise(waits, quic);
  run.panel.add_up({&quic.connections, &quic.connected, &quic.not_connected, &quic.rebound, &quic.broken,
                    &quic.closed_at_deadline, &on_draining, &strays});

  report.connections += quic.connections;
  report.broken += quic.broken;
  report.strays += strays;
  report.new_on_draining += on_draining;
  if (quic.broken != 0) report.broken_by_cause["quic"] = quic.broken;
  const auto calls = static_cast<double>(quic.connected + quic.not_connected);
  if (static_cast<double>(quic.connected) < least_connect_success * calls)
    report.broken_promises.push_back(fmt::format("{} of {} QUIC clients could not connect", quic.not_connected, calls));
  if (const int64_t asked = run.scenario.traffic.quic_connections; 100 * quic.connections < 95 * asked)
    report.shortfalls.push_back(fmt::format("QUIC connections: the lab reached {} of {}", quic.connections, asked));
}

}  // namespace hover::lab
