// A pool of backends that is balanced by the real Load weighting, tables, placement and bounds. It has no packets or
// messages, so it plays an hour of a small pool in a second.
#pragma once

#include <deque>
#include <random>

#include "balancer/placement/steering.hpp"
#include "control/placement/load_weighting.hpp"
#include "fleet/records/load_weights.hpp"
#include "gate/placement/limit_setter.hpp"
#include "packet/balancer/decide.hpp"

namespace hover::testing {

class PoolModel {
 public:
  static constexpr Duration step = 250ms;

  struct Server {
    std::vector<uint32_t> held;  // The high half of each connection's hash.
    uint32_t opened = 0;
    uint64_t syns = 0;
    double cost = 1;                       // The load of one connection.
    std::optional<uint32_t> claimed_load;  // What it reports in place of the truth.
    ConnectionLimit connection_limit{};
    ConnectionLimit bookings{};
    Crowding crowding{};
    LimitSetter limit_setter{connection_limit, bookings, crowding};
  };

  PoolModel(size_t backends, size_t connections, const Policy& policy) {
    set_.policy = policy;
    for (size_t id = 0; id < backends; ++id) add();
    install();
    dial(connections);
  }

  void add() {
    const size_t id = servers.size();
    servers.emplace_back();
    Backend& backend = set_.set.backends.emplace_back();
    backend.id = backend_id(id);
    backend.address = {static_cast<uint32_t>(0x0a000001 + id)};
    backend.weight = 1;
    tables_->routes[id].set(Route{.next_hop = backend.address}.pack());
    if (!set_.load_weights.empty()) set_.load_weights.push_back(weight_for_newcomers(set_.policy));
    set_state(id, BackendState::active);
  }

  void set_state(size_t id, BackendState state) {
    set_.set.backends[id].state = state;
    tables_->open_doors[id].set(state == BackendState::active ? door.bit() : 0);
    has_changed_ = true;
  }

  // Ends that many of a server's connections. Their clients dial again in the next step.
  void close(size_t id, size_t count = SIZE_MAX) {
    std::vector<uint32_t>& held = servers[id].held;
    for (; count > 0 && !held.empty(); --count, ++redialling_) {
      held[random_() % held.size()] = held.back();
      held.pop_back();
    }
  }

  void dial(size_t clients) {
    for (; clients > 0; --clients) {
      const FlowHash hash{random_()};
      Server& server = place(hash);
      server.held.push_back(hash.high());
      server.crowding.count_answer();
      ++server.opened;
    }
  }

  void run_for(Duration length) {
    for (const Instant end = now + length; now < end; now += step) {
      control();
      if (has_changed_) install();
      for (size_t id = 0; id < servers.size(); ++id) {
        const double due = lifetime == Duration{} ? 0 : 1.0 * servers[id].held.size() * step / lifetime;
        if (due > 0) close(id, std::poisson_distribution<size_t>(due)(random_));
        servers[id].limit_setter.keep_bound(servers[id].held.size(), now);
      }
      dial(std::exchange(redialling_, 0));
    }
  }

  // Each server's connections over the mean of all, draining ones included.
  [[nodiscard]] std::vector<double> loads() const {
    std::vector<double> loads;
    loads.reserve(servers.size());
    for (const Server& server : servers) loads.push_back(static_cast<double>(server.held.size()));
    const double mean = std::reduce(loads.begin(), loads.end()) / static_cast<double>(loads.size());
    for (double& load : loads) load /= mean;
    return loads;
  }

  [[nodiscard]] const Tables& tables() const { return *tables_; }

  std::deque<Server> servers;
  Instant now;
  Duration lifetime = 1h;  // A connection's mean. With zero, nobody hangs up.
  Duration staleness = step;
  bool has_weights = true;
  bool has_bounds = true;  // A flood takes them away, by using up the balancers' credit.

 private:
  static constexpr DoorIndex door{0};

  Server& place(FlowHash hash) {
    for (Label label;; label.leg = Leg::bounce) {
      label = place_syn(*tables_, hash, door, label).label;
      if (has_bounds) label.let_pass_on();
      Server& server = servers[index_of(label.backend)];
      ++server.syns;
      if (!server.crowding.passes_on(label)) return server;
    }
  }

  void install() {
    std::vector<Backend> active = set_.set.backends;
    std::erase_if(active, [](const Backend& backend) { return backend.state != BackendState::active; });
    install_standby(*tables_, door, active);
    install_table(*tables_, build_table(set_));
    has_changed_ = false;
  }

  void control() {
    std::vector<GateStatus>& fresh = counts_.emplace_back();
    for (const Server& server : servers) {
      GateStatus& status = fresh.emplace_back();
      status.accepting = true;
      status.connections = server.held.size();
      status.opened = server.opened;
      status.load = server.claimed_load.value_or(1 + server.cost * status.connections);
    }
    while (std::ssize(counts_) > staleness / step + 1) counts_.pop_front();

    std::vector<BackendView> views(servers.size());
    for (size_t id = 0; id < views.size(); ++id) {
      views[id].backend = set_.set.backends[id];
      if (id >= counts_.front().size()) continue;
      views[id].health = GateHealth::up;
      views[id].status = counts_.front()[id];
    }
    load_weighting_.observe(set_.policy, views, now);
    for (size_t id = 0; const uint32_t bound : load_weighting_.bounds())
      servers[id++].limit_setter.hear_bound(bound, now);
    if (!has_weights || now.time_since_epoch() % LoadWeights::period != Duration{}) return;
    set_.load_weights = load_weighting_.weights();
    has_changed_ = true;
  }

  SignedSet set_;
  std::unique_ptr<Tables> tables_ = std::make_unique<Tables>();
  bool has_changed_ = false;
  LoadWeighting load_weighting_;
  std::deque<std::vector<GateStatus>> counts_;  // Oldest first.
  size_t redialling_ = 0;
  std::mt19937_64 random_{1};
};

}  // namespace hover::testing
