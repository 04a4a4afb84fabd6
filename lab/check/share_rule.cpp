// The rule about shares. A backend is judged while it is active, settled and not out. Each new connection that landed
// on such a backend is due to all of its pool that are judged at that moment, in proportion to their weights.
// Under another balance, the rule is only that a backend which has long been too full gets no more than that.

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <cmath>
#include <map>

#include "lab/check/rules.hpp"

namespace hover::lab {
namespace {

constexpr double least_judged = 2500;

// What one backend got while it had one weight, or what a pool of them did.
struct Account {
  double due = 0;
  int64_t landed = 0;
};

bool goes_by_weight(const Run& run) { return run.scenario.fleet.setting("--balance").value_or("weight") == "weight"; }

// When a slow start or a cap, which the scenario asked for, may have kept connections from the backend.
Spans held_back(uint32_t address, const Run& run) {
  const FleetPlan& fleet = run.scenario.fleet;
  const BackendHistory& backend = run.history.backend(address);
  Spans full = run.occupancy.when(address, [&](const Occupancy::Sample& sample) {
    return fleet.max_connections > 0 && sample.held * 10 >= fleet.max_connections * 9;
  });
  if (full.contains(run.history.began)) full = full | Spans(start_of_time, run.history.began);
  const Micros slow_start = micros(std::stod(fleet.setting("--slow-start-s").value_or("0")));
  return full.extended(settling_time) | (backend.changing | backend.out.extended(settling_time)).extended(slow_start);
}

Spans long_too_full(uint32_t address, const Run& run) {
  const Spans too_full =
      run.occupancy.when(address, [](const Occupancy::Sample& sample) { return sample.crowding > 1.25; });
  return ~(~too_full).extended(15 * one_second);
}

std::vector<Stint> judged_stints(const BackendHistory& backend, const Spans& within) {
  const Spans settled = within & ~(backend.changing | (backend.out | backend.suspect).extended(settling_time));
  std::vector<Stint> stints;
  for (const Stint& stint : backend.stints) {
    for (const Span& span : Spans(stint.span.from, stint.span.to) & settled) stints.push_back({span, stint.weight});
  }
  return stints;
}

// The connections that were due to one unit of weight, as time goes on.
class DuePerWeight {
 public:
  void add_stint(const Stint& stint) {
    epochs_[stint.span.from].weight_change += stint.weight;
    epochs_[stint.span.to].weight_change -= stint.weight;
  }

  // After the last stint has been added. The time lies in one of them.
  void add_connection(Micros time) { ++std::prev(epochs_.upper_bound(time))->second.connections; }

  // After the last connection has been added. Each is to be summed over the machines.
  void list_counts(std::vector<int64_t*>& counts) {
    for (auto& [from, epoch] : epochs_) counts.push_back(&epoch.connections);
  }

  // Once they have been.
  void sum_up() {
    int64_t weight = 0;
    double due = 0;
    for (auto& [from, epoch] : epochs_) {
      epoch.due_before = due;
      weight += epoch.weight_change;
      if (weight > 0) due += static_cast<double>(epoch.connections) / static_cast<double>(weight);
    }
  }

  [[nodiscard]] double during(const Span& stint) const {
    return epochs_.at(stint.to).due_before - epochs_.at(stint.from).due_before;
  }

 private:
  // A time in which the same backends are judged.
  struct Epoch {
    int64_t weight_change = 0;
    int64_t connections = 0;
    double due_before = 0;
  };

  std::map<Micros, Epoch> epochs_;
};

bool includes(const Stint& stint, Micros time) { return time >= stint.span.from && time < stint.span.to; }

// By weight, and then by address.
using Accounts = std::map<uint32_t, std::map<uint32_t, Account>>;

void pool_landings(Panel& panel, Accounts& accounts) {
  std::vector<int64_t*> counts;
  for (auto& [weight, of_weight] : accounts) {
    for (auto& [address, account] : of_weight) counts.push_back(&account.landed);
  }
  panel.add_up(counts);
}

void pool_connections(Panel& panel, std::map<int, DuePerWeight>& by_service) {
  std::vector<int64_t*> counts;
  for (auto& [service, due] : by_service) due.list_counts(counts);
  panel.add_up(counts);
  for (auto& [service, due] : by_service) due.sum_up();
}

Accounts settle_accounts(const Run& run) {
  absl::flat_hash_map<uint32_t, std::vector<Stint>> stints;
  absl::flat_hash_map<uint32_t, std::vector<Stint>> accounted;  // The parts of them for which a backend answers.
  std::map<int, DuePerWeight> by_service;
  for (const auto& [address, backend] : run.history.backends) {
    DuePerWeight& due = by_service[run.service_at(address)];
    const Spans free = ~held_back(address, run);
    for (const Stint& stint : stints[address] = judged_stints(backend, free)) due.add_stint(stint);
    accounted[address] = judged_stints(backend, goes_by_weight(run) ? free : free & long_too_full(address, run));
    for (const Stint& stint : accounted[address]) due.add_stint({stint.span, 0});
  }

  Accounts accounts;
  const auto went_by_reachable = [&](const Syn& syn) { return run.history.was_reachable(syn.balancer, syn.at); };
  for (const JoinedConnection& connection : run.connections) {
    if (connection.syn_ack == nullptr || !std::ranges::all_of(connection.syns, went_by_reachable)) continue;
    const Micros time = connection.syn_ack->at;
    for (const Stint& stint : stints[connection.backend]) {
      if (includes(stint, time)) by_service[run.service_at(connection.backend)].add_connection(time);
    }
    for (const Stint& stint : accounted[connection.backend]) {
      if (includes(stint, time)) ++accounts[stint.weight][connection.backend].landed;
    }
  }

  pool_connections(run.panel, by_service);
  for (const auto& [address, of_backend] : accounted) {
    const DuePerWeight& due = by_service[run.service_at(address)];
    for (const Stint& stint : of_backend) accounts[stint.weight][address].due += stint.weight * due.during(stint.span);
  }
  pool_landings(run.panel, accounts);
  return accounts;
}

}  // namespace

void judge_shares(const Run& run, Report& report) {
  std::string example;
  for (const auto& [weight, accounts] : settle_accounts(run)) {
    Account pool;
    for (const auto& [address, account] : accounts) {
      const bool stands_alone = account.due >= least_judged;
      if (!stands_alone) pool = {pool.due + account.due, pool.landed + account.landed};
      if (!stands_alone && pool.due < least_judged) continue;

      const Account judged = stands_alone ? account : std::exchange(pool, {});
      const double excess = (static_cast<double>(judged.landed) - judged.due) / judged.due;
      const double error = goes_by_weight(run) ? std::abs(excess) : excess;
      ++report.share_pools;
      if (error <= report.worst_share_error) continue;
      report.worst_share_error = error;
      example = fmt::format("share: {}{}, of weight {}, got {} connections and was due {:.0f}",
                            stands_alone ? "" : "the pool that ends with ", ipv4_text(address), weight, judged.landed,
                            judged.due);
    }
  }
  if (report.worst_share_error > most_share_error) report.examples.push_back(example);
}

}  // namespace hover::lab
