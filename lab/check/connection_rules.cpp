// The rules about single connections: how they began, how they ended and where their packets went.

#include <fmt/format.h>

#include <sstream>

#include "lab/check/rules.hpp"
#include "lab/check/wait_histogram.hpp"

namespace hover::lab {
namespace {

constexpr std::string_view long_wait = "waited_over_10_s";

// Something that must not happen to a connection whose backend is up.
struct Mishap {
  Micros at;
  std::string_view cause;
};

std::optional<std::string_view> cause_of(Ending ending) {
  switch (ending) {
    case Ending::reset:
      return "reset";
    case Ending::closed_by_server:
      return "closed_by_server";
    case Ending::other_server:
      return "other_server";
    case Ending::wrong_bytes:
      return "wrong_bytes";
    case Ending::gave_up:
      return "no_answer";
    case Ending::failed_final_check:
      return "failed_final_check";
    default:
      return std::nullopt;
  }
}

bool is_excused(const Stall& stall, const JoinedConnection& connection, const Run& run) {
  const BackendHistory& backend = run.history.backend(connection.backend);
  return !run.evidence.losses.of(stall.flow, stall.at, stall.until).empty() ||
         backend.out.overlaps(stall.at, stall.until) || backend.lossy.overlaps(stall.at, stall.until);
}

// Whether its server had yet to see the end of the 5-tuple's last connection when this one began.
bool follows_unended(const JoinedConnection& connection, const Run& run) {
  const ServerEvent* last = nullptr;
  for (const ServerEvent& event :
       run.evidence.server_events.of(connection.call->flow, start_of_time, connection.held_from())) {
    if (event.backend == connection.backend) last = &event;
  }
  return last != nullptr && last->kind == ServerEvent::Kind::accepted && last->at < connection.call->at &&
         !run.history.backend(connection.backend).down.overlaps(last->at, connection.held_from());
}

}  // namespace

std::optional<Micros> lost_by_server(const JoinedConnection& connection, const Run& run) {
  const Call& call = *connection.call;
  const auto down = run.history.backend(connection.backend).down.first_within(connection.held_from(), call.ended_at());
  bool next_end_is_anothers = follows_unended(connection, run);
  for (const ServerEvent& event :
       run.evidence.server_events.of(call.flow, connection.held_from(), down ? down->from : call.ended_at())) {
    if (event.backend != connection.backend || event.kind == ServerEvent::Kind::accepted) continue;
    if (std::exchange(next_end_is_anothers, false)) continue;
    if (event.kind == ServerEvent::Kind::reset && event.at >= call.connected_at()) return event.at;
  }
  return down ? std::optional(std::max(down->from, connection.held_from())) : std::nullopt;
}

namespace {

std::optional<Mishap> first_mishap(const JoinedConnection& connection, const Run& run) {
  const Call& call = *connection.call;
  std::optional<Mishap> mishap;
  bool waited_with_excuse = false;
  for (const Stall& stall : run.evidence.stalls.of(call.flow, call.at, call.ended_at())) {
    waited_with_excuse = is_excused(stall, connection, run);
    if (!waited_with_excuse && !mishap) mishap = {stall.until, long_wait};
  }
  const auto cause = cause_of(call.ending);
  if (!cause) return mishap;

  const auto lost = lost_by_server(connection, run);
  // A client that stopped waiting because its backend might have crashed has shown nothing but its wait.
  if (!lost && call.ending == Ending::gave_up && waited_with_excuse) return mishap;
  const Micros ended = lost.value_or(call.ended_at());
  return mishap && mishap->at < ended ? mishap : Mishap{ended, *cause};
}

// An undrain cancels a deadline that has not come, and needs time to stop one that has.
bool is_past_deadline(const JoinedConnection& connection, const BackendHistory& backend, Micros time) {
  return std::ranges::any_of(backend.drains, [&](const Drain& drain) {
    const Micros from = std::min({drain.deadline, drain.paced_from, drain.forced});
    const bool came = from < drain.end_acknowledged && connection.held_from() < drain.end_acknowledged;
    return came && from <= time && time <= drain.end_acknowledged + settling_time;
  });
}

Spans first_moments_out(const History& history) {
  constexpr Micros first_moments = 2 * one_second;
  std::vector<Span> moments;
  for (const auto& [address, backend] : history.backends) {
    for (const Span& out : backend.out) moments.push_back({out.from, std::min(out.from + first_moments, out.to)});
  }
  return Spans(std::move(moments));
}

// A carrier's NAT reuses 5-tuples, so the sequence number says which of a flow's connections a packet belongs to.
const JoinedConnection* connection_of(const Delivery& packet, const Run& run) {
  const auto flow_of = [](const JoinedConnection& connection) { return connection.call->flow; };
  const JoinedConnection* latest = nullptr;
  for (const JoinedConnection& connection : std::ranges::equal_range(run.connections, packet.flow, {}, flow_of)) {
    if (connection.syns.empty() || connection.call->at > packet.at) continue;
    // Its SYN and its FIN take a number each.
    if (packet.seq - connection.syns.back().seq <= connection.call->bytes_sent + 2) latest = &connection;
  }
  return latest;
}

bool is_allowed(const JoinedConnection& connection, Micros mishap_at, const Run& run) {
  return is_ended_by_backend(connection, mishap_at, run) || rebalance_behind(connection, mishap_at, run) != nullptr;
}

Strain::LongWait place_wait(const JoinedConnection& connection, Micros until, const Run& run) {
  const FlowId flow = connection.call->flow;
  const auto machine_of = [&](std::optional<Node> node) { return node ? run.evidence.plan.machine_of(*node) : -1; };
  const Node router{NodeKind::router, static_cast<int>(router_of_client(address_tail_of(flow)))};
  return {until - client_patience,
          until,
          {machine_of(router), machine_of(host_at(run.evidence.balancer_before(flow, until))),
           machine_of(host_at(connection.backend))}};
}

// A reset is traced even if a long wait had broken the connection first. Each cause gets examples of its own.
void add_up_by_service(Panel& panel, Report& report, int64_t ServiceReport::* count) {
  std::vector<int64_t*> counts;
  counts.reserve(report.services.size());
  for (ServiceReport& service : report.services) counts.push_back(&(service.*count));
  panel.add_up(counts);
}

void count_broken(const JoinedConnection& connection, const Mishap& mishap, const Run& run, Report& report) {
  const Call& call = *connection.call;
  ++report.broken;
  ++report.services.at(run.service_of(connection)).broken;
  int64_t alike = ++report.broken_by_cause[std::string(mishap.cause)];
  std::string story;
  if (call.ending == Ending::reset &&
      !is_allowed(connection, lost_by_server(connection, run).value_or(call.ended_at()), run)) {
    const ResetCause cause = trace_reset(connection, run);
    alike = ++report.resets_by_cause[std::string(cause.name)];
    story = fmt::format("; {}: {}", cause.name, cause.story);
  }
  if (alike > max_examples) return;
  report.examples.push_back(
      fmt::format("broken, {} at {}: {}{}", mishap.cause, run.when(mishap.at), run.describe(connection), story));
}

void pool_causes(Panel& panel, std::map<std::string, int64_t>& causes) {
  std::string own;
  for (const auto& [cause, count] : std::exchange(causes, {})) own += fmt::format("{} {}\n", cause, count);
  for (const std::string& message : panel.to_first(own)) {
    std::istringstream lines(message);
    std::string cause;
    for (int64_t count = 0; lines >> cause >> count;) causes[cause] += count;
  }
}

}  // namespace

std::optional<Micros> reset_at(const JoinedConnection& connection, const Run& run) {
  if (const auto lost = lost_by_server(connection, run)) return lost;
  return connection.call->ending == Ending::reset ? std::optional(connection.call->ended_at()) : std::nullopt;
}

bool is_ended_by_backend(const JoinedConnection& connection, Micros time, const Run& run) {
  const BackendHistory& backend = run.history.backend(connection.backend);
  return backend.crashed.overlaps(connection.held_from(), time) || is_past_deadline(connection, backend, time);
}

void judge_endings(const Run& run, Report& report) {
  std::vector<Strain::LongWait> long_waits;
  for (const JoinedConnection& connection : run.connections) {
    const auto mishap = connection.connected() ? first_mishap(connection, run) : std::nullopt;
    if (!mishap) continue;
    if (!is_allowed(connection, mishap->at, run)) {
      count_broken(connection, *mishap, run, report);
      if (mishap->cause == long_wait) long_waits.push_back(place_wait(connection, mishap->at, run));
    } else if (run.history.backend(connection.backend).crashed.overlaps(connection.held_from(), mishap->at)) {
      ++report.lost_with_backend;
    } else if (cause_of(connection.call->ending) && is_ended_by_backend(connection, mishap->at, run)) {
      ++report.closed_at_deadline;
    }
  }
  run.panel.add_up({&report.broken, &report.lost_with_backend, &report.closed_at_deadline});
  add_up_by_service(run.panel, report, &ServiceReport::broken);
  pool_causes(run.panel, report.broken_by_cause);
  pool_causes(run.panel, report.resets_by_cause);
  for (const Strain::LongWait& wait : run.panel.collect(long_waits)) report.lab_itself.add(wait);
}

void judge_connects(const Run& run, Report& report) {
  const Spans excusing = first_moments_out(run.history);
  int64_t succeeded = 0;
  int64_t failed = 0;
  int64_t prompt = 0;
  int64_t late = 0;
  for (const JoinedConnection& connection : run.connections) {
    const Call& call = *connection.call;
    const bool is_prompt = connection.connected() && call.connect_took < one_second;
    const bool excused =
        !is_prompt &&
        (!run.evidence.losses.of(call.flow, call.at, std::min(call.ended_at(), call.at + client_patience)).empty() ||
         std::ranges::any_of(connection.syns, [&](const Syn& syn) { return excusing.contains(syn.at); }));
    if (!excused && call.at >= run.history.began) ++(is_prompt ? prompt : late);
    if (connection.connected() && call.connect_took <= client_patience) {
      ++succeeded;
      ++report.services.at(run.service_of(connection)).connected;
      continue;
    }
    if (!excused) ++report.services.at(run.service_of(connection)).not_connected;
    if (!excused && ++failed <= max_examples) report.examples.push_back("did not connect: " + run.describe(connection));
  }
  report.calls = std::ssize(run.connections);
  run.panel.add_up({&report.calls, &succeeded, &failed, &prompt, &late});
  if (late > 0) report.first_try = static_cast<double>(prompt) / static_cast<double>(prompt + late);
  if (const double least = run.scenario.traffic.least_first_try; report.first_try < least)
    report.broken_promises.push_back(fmt::format("first_try is {}, below {}", report.first_try, least));
  add_up_by_service(run.panel, report, &ServiceReport::connected);
  add_up_by_service(run.panel, report, &ServiceReport::not_connected);
  if (failed > 0) report.connect_success = static_cast<double>(succeeded) / static_cast<double>(succeeded + failed);
}

void judge_strays(const Run& run, Report& report) {
  for (const Delivery& packet : run.evidence.deliveries) {
    const JoinedConnection* connection = connection_of(packet, run);
    if (connection == nullptr || connection->backend == packet.backend) continue;
    if (!run.history.backend(connection->backend).crashed.overlaps(connection->held_from(), packet.at)) continue;
    if (++report.strays > max_examples) continue;
    report.examples.push_back(fmt::format("stray to {} at {}: {}", ipv4_text(packet.backend), run.when(packet.at),
                                          run.describe(*connection)));
  }
  for (const JoinedConnection& connection : run.connections) {
    if (connection.backend == 0 || run.service_at(connection.backend) == run.service_of(connection)) continue;
    if (++report.strays <= max_examples)
      report.examples.push_back("in another service's pool: " + run.describe(connection));
  }
  run.panel.add_up({&report.strays});
}

}  // namespace hover::lab
