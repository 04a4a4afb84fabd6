// The rules about a rebalance: whose connections it may close, how fast, and what it must achieve.

#include <fmt/format.h>

#include <cmath>
#include <ranges>

#include "lab/check/rules.hpp"

namespace hover::lab {
namespace {

// The product stops at 1.05. The rest is for clients that come and go before the next sample.
constexpr double most_crowding = 1.10;

// By how many the closes of any stretch of time were more than `rate` allows in that time and another second.
int64_t ahead_of_rate(std::vector<Micros> closes, int64_t rate) {
  std::ranges::sort(closes);
  int64_t worst = 0;
  int64_t backlog = 0;  // In millionths of a close.
  for (Micros last = closes.empty() ? 0 : closes.front(); const Micros time : closes) {
    backlog = std::max<int64_t>(backlog - (rate * (time - std::exchange(last, time))), 0) + one_second;
    worst = std::max(worst, (backlog / one_second) - rate);
  }
  return worst;
}

void judge_outcome(const Rebalance& rebalance, const Run& run, Report& report) {
  const Micros end = std::min(rebalance.span.to, run.history.finished);
  for (const auto& [address, backend] : run.history.backends) {
    const Occupancy::Sample& sample = run.occupancy.at(address, end);
    if (sample.crowding <= most_crowding) continue;
    const double share = static_cast<double>(sample.held) / sample.crowding;
    const int64_t excess = sample.held - static_cast<int64_t>(std::ceil(most_crowding * share));
    if (excess > 0 && report.left_uneven == 0) {
      report.examples.push_back(fmt::format("left uneven: {} held {} at {}, and its share was {:.0f}",
                                            ipv4_text(address), sample.held, run.when(end), share));
    }
    report.left_uneven += excess;
  }
}

}  // namespace

// A gate acts on counts and on a word that may each be a few seconds old.
const Rebalance* rebalance_behind(const JoinedConnection& connection, Micros lost, const Run& run) {
  if (!run.history.backends.contains(connection.backend)) return nullptr;
  const auto was_overfull = [&](Micros time) { return run.occupancy.at(connection.backend, time).crowding > 1; };
  for (const Rebalance& rebalance : run.history.rebalances | std::views::reverse) {
    if (lost < rebalance.span.from || lost - settling_time > rebalance.span.to) continue;
    const bool fits = reset_at(connection, run) == lost && (was_overfull(lost) || was_overfull(lost - settling_time));
    return fits ? &rebalance : nullptr;
  }
  return nullptr;
}

void judge_rebalances(const Run& run, Report& report) {
  if (run.history.rebalances.empty()) return;
  std::map<const Rebalance*, std::vector<Micros>> closes;
  for (const JoinedConnection& connection : run.connections) {
    const std::optional<Micros> lost = reset_at(connection, run);
    if (lost && !is_ended_by_backend(connection, *lost, run))
      closes[rebalance_behind(connection, *lost, run)].push_back(*lost);
  }
  for (const Rebalance& rebalance : run.history.rebalances) {
    std::vector<Micros> all = run.panel.collect(closes[&rebalance]);
    report.closed_by_rebalance += std::ssize(all);
    report.closed_ahead_of_pace += ahead_of_rate(std::move(all), rebalance.rate);
    judge_outcome(rebalance, run, report);
  }
}

}  // namespace hover::lab
