// The rows that are measured rather than promised.

#include <fmt/format.h>

#include <numeric>

#include "lab/check/record_file.hpp"
#include "lab/check/rules.hpp"
#include "lab/check/wait_histogram.hpp"

namespace hover::lab {
namespace {

// It counts all connections at the moment of each machine's own peak, so on several machines it may be a little low.
int64_t most_open_at_once(const Run& run) {
  std::vector<Micros> opened;
  std::vector<Micros> ended;
  for (const JoinedConnection& connection : run.connections) {
    if (!connection.connected()) continue;
    opened.push_back(connection.call->connected_at());
    ended.push_back(connection.call->ended_at());
  }
  std::ranges::sort(opened);
  std::ranges::sort(ended);
  std::vector<Micros> peaks;
  int64_t most = 0;
  auto next_to_end = ended.begin();
  for (auto opening = opened.begin(); opening != opened.end(); ++opening) {
    while (*next_to_end < *opening) ++next_to_end;
    const int64_t open = (opening - opened.begin()) + 1 - (next_to_end - ended.begin());
    if (open > std::exchange(most, std::max(most, open))) peaks = {*opening};
  }

  peaks = run.panel.agree_on(run.panel.collect(peaks));
  std::vector<int64_t> totals(peaks.size());
  std::vector<int64_t*> counts(peaks.size());
  for (size_t i = 0; i < peaks.size(); ++i) {
    totals[i] = (std::ranges::upper_bound(opened, peaks[i]) - opened.begin()) -
                (std::ranges::lower_bound(ended, peaks[i]) - ended.begin());
    counts[i] = &totals[i];
  }
  run.panel.add_up(counts);
  return totals.empty() ? 0 : std::ranges::max(totals);
}

// An event that outlasts the scenario is asked for only in part.
double asked_of(const Scenario& scenario, int64_t Event::* amount) {
  double asked = 0;
  for (const Event& event : scenario.events) {
    const double left_s = scenario.duration_s - event.at_s;
    const double for_s = event.for_s.value_or(0);
    asked += static_cast<double>(event.*amount) * (for_s > left_s ? left_s / for_s : 1);
  }
  return asked;
}

double least_packets_per_s(const Run& run) {
  std::vector<double> seconds((run.history.finished - run.history.began) / one_second);
  for (const RouterTally& tally : run.evidence.tallies) {
    const Micros since = tally.at - run.history.began;
    if (since > 0 && since / one_second < std::ssize(seconds)) seconds[since / one_second] += tally.client_packets;
  }
  constexpr int window_s = 5;
  std::vector<double> means;
  for (auto first = seconds.begin(); seconds.end() - first >= window_s; ++first) {
    means.push_back(std::reduce(first, first + window_s) / window_s);
  }
  return means.empty() ? 0 : std::ranges::min(means);
}

}  // namespace

void measure_load(const Run& run, Report& report) {
  const History& history = run.history;
  int64_t packets = 0;
  for (const RouterTally& tally : run.evidence.tallies) {
    if (tally.at > history.began && tally.at <= history.finished) packets += tally.client_packets;
    report.flood_flows += tally.flood_flows;
  }
  const double duration_s = static_cast<double>(history.finished - history.began) / one_second;
  report.packets_per_s = duration_s > 0 ? static_cast<double>(packets) / duration_s : 0;
  report.least_packets_per_s = least_packets_per_s(run);
  report.connections = most_open_at_once(run);
  report.surge_connections = std::ranges::count_if(run.evidence.calls.all(), &Call::surge);
  run.panel.add_up({&report.surge_connections});

  const auto compare = [&](std::string_view key, auto reached, auto asked) {
    if (static_cast<double>(reached) >= 0.95 * static_cast<double>(asked)) return;
    report.shortfalls.push_back(fmt::format("{}: the lab reached {:.0f} of {:.0f}; lower --scale", key,
                                            static_cast<double>(reached), static_cast<double>(asked)));
  };
  compare("connections", report.connections, run.scenario.traffic.connections);
  compare("packets_per_s", report.packets_per_s,
          run.scenario.traffic.packets_per_s + run.scenario.traffic.quic_packets_per_s);
  compare("flood_flows", report.flood_flows, asked_of(run.scenario, &Event::flows));
  compare("surge_connections", report.surge_connections, asked_of(run.scenario, &Event::connections));
}

void measure_moves(const Run& run, Report& report) {
  for (const JoinedConnection& connection : run.connections) {
    const Call& call = *connection.call;
    if (!connection.connected() || run.evidence.moves.of(call.flow, call.connected_at(), call.ended_at()).empty())
      continue;
    ++report.moved;
    if (run.evidence.lookups.of(call.flow, call.at, call.ended_at()).empty()) ++report.moved_without_lookup;
  }
  report.lookups = std::ssize(run.evidence.lookups.all());
  run.panel.add_up({&report.moved, &report.moved_without_lookup, &report.lookups});
}

void measure_withdrawals(const Run& run, Report& report) {
  // The routers may take three hellos to notice a fault that is already over, and a balancer a second to resume.
  const Micros aftermath = one_second + 3 * one_millisecond * run.scenario.fleet.hello_ms;
  for (const auto& [address, balancer] : run.history.balancers) {
    for (const Micros time : balancer.withdrawals) {
      if (balancer.disabled.overlaps(time - aftermath, time) || ++report.false_withdrawals > max_examples) continue;
      report.examples.push_back(fmt::format("false withdrawal: {} at {}", ipv4_text(address), run.when(time)));
    }
  }
}

void measure_waits(const Run& run, Report& report) {
  WaitHistogram all;
  for (const WaitBin& bin : run.evidence.wait_bins) all.add(bin.added, bin.messages);
  report.added_wait_ms = all.summary();
  std::map<int64_t, WaitHistogram> by_service;
  for (const WaitBin& bin : run.evidence.wait_bins) by_service[bin.service].add(bin.added, bin.messages);
  for (const auto& [service, waits] : by_service) report.services.at(service).added_wait_ms = waits.summary();
  for (const WaitTally& tally : run.evidence.wait_tallies) {
    report.waits_by_second.resize(std::max<size_t>(report.waits_by_second.size(), tally.second + 1));
    WaitTally& total = report.waits_by_second[tally.second];
    total = {tally.second,
             total.messages + tally.messages,
             total.over_100_ms + tally.over_100_ms,
             total.over_1_s + tally.over_1_s,
             total.fresh + tally.fresh,
             total.fresh_over_1_s + tally.fresh_over_1_s};
  }

  WaitHistogram moved;
  for (const WaitBin& bin : run.evidence.moved_wait_bins) moved.add(bin.added, bin.messages);
  report.moved_wait_ms = moved.summary();
}

std::vector<MovedWaitBin> moved_waits(const Scenario& scenario, const RunEvidence& evidence,
                                      std::span<const Wait> waits) {
  Panel alone;
  const Run run(scenario, evidence, alone);
  std::vector<std::pair<Micros, uint32_t>> failures;
  for (const auto& [address, balancer] : run.history.balancers) {
    for (const Micros time : balancer.failures) failures.emplace_back(time, address);
  }
  WaitHistogram moved;
  for (const Wait& wait : waits) {
    const Micros answered = wait.at + run.round_trip(wait.flow) + wait.added;
    const auto felt = [&](const auto& failure) {
      const auto [time, balancer] = failure;
      return answered >= time && wait.at <= time + failure_window &&
             evidence.balancer_before(wait.flow, time) == balancer;
    };
    if (std::ranges::any_of(failures, felt)) moved.add(wait.added);
  }
  std::vector<MovedWaitBin> bins;
  for (const WaitBin& bin : moved.bins()) bins.push_back({bin});
  return bins;
}

// A client's router is on its machine, so these records are all here.
void condense_waits(const Scenario& scenario, const Folder& folder) {
  const auto path = folder.records();
  const RunEvidence evidence{.facts = read_facts(folder),
                             .syns = ByFlow(read_records<Syn>(path)),
                             .moves = ByFlow(read_records<Move>(path)),
                             .ecmp_changes = read_records<EcmpChange>(path)};
  RecordWriter<MovedWaitBin> bins(path);
  for (const MovedWaitBin& bin : moved_waits(scenario, evidence, read_records<Wait>(path))) bins.write(bin);
  bins.flush();
  for (const auto& file : record_files(path, Wait::record_name)) std::filesystem::remove(file);
}

}  // namespace hover::lab
