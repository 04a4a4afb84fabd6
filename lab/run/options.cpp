#include "lab/run/options.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "fleet/base/error.hpp"
#include "fleet/base/text.hpp"
#include "os/net/host_facts.hpp"

namespace hover::lab {
namespace {

// What one thread carries with room to spare.
constexpr double router_packets_per_s = 12'500;  // It is preempted by whatever it wakes, so it queues at half a core.
// Between machines a router hands most packets to the tunnel, and runs no balancer's or gate's program for them.
constexpr double linked_router_packets_per_s = 25'000;
constexpr double router_connections = 100'000;
constexpr double light_saving = 0.75;  // A router runs no kernel's TCP for a light client.
constexpr double daemon_packets_per_s = 60'000;
constexpr double core_packets_per_s = 1'500;              // From client to server and back.
constexpr double receiving_core_packets_per_s = 100'000;  // From a balancer's device to the server's socket.
constexpr int most_routers_per_machine = 48;
constexpr int most_balancer_threads = 4;
constexpr int least_backend_connections = 4000;
constexpr int most_backend_connections = 1'000'000;
constexpr double longest_silence_s = 35 * 60;
constexpr int most_socket_buckets = 1 << 20;

int enough_for(double need, int most) { return std::clamp(static_cast<int>(std::ceil(std::min(need, 1e6))), 1, most); }

double worst_flood_per_s(const Scenario& scenario) {
  double worst = 0;
  for (const Event& moment : scenario.events) {
    double rate = 0;
    for (const Event& flood : scenario.events) {
      if (flood.action == Action::flood && flood.at_s <= moment.at_s && moment.at_s <= flood.at_s + *flood.for_s) {
        rate += static_cast<double>(flood.flows) / std::max(*flood.for_s, 1.0);
      }
    }
    worst = std::max(worst, rate);
  }
  return worst;
}

// A gate holds four times an even share of the connections. In a SYN flood it must also be four times as large as what
// it opens while a client is unheard (docs/limits.md), and a busy one opens twice the mean.
int gate_size_for(const Scenario& scenario, double connections) {
  const auto floods_syns = [](const Event& event) {
    return event.action == Action::flood && event.kind == FloodKind::syn;
  };
  const double lifetime_s = scenario.traffic.mean_lifetime_s;
  double need = 4 * connections;
  if (lifetime_s > 0 && std::ranges::any_of(scenario.events, floods_syns))
    need = std::max(need, 8 * connections * std::min(scenario.duration_s, longest_silence_s) / lifetime_s);
  return std::max(least_backend_connections, enough_for(need / scenario.fleet.backends, most_backend_connections));
}

void check_machines(const LabOptions& options, const Scenario& scenario) {
  const int machines = std::max(1, static_cast<int>(options.machines.size()));
  for (const std::string& address : options.machines) {
    if (!parse_ipv4(address)) throw Error("--machines: \"{:.64}\" is not an IPv4 address", address);
  }
  if (std::set(options.machines.begin(), options.machines.end()).size() != options.machines.size()) {
    throw Error("--machines: an address is listed twice; list each machine once");
  }
  if (options.machine >= machines) throw Error("--machine must be below {}, the number of --machines", machines);
  const int balancers = scenario.fleet.balancers + scenario.fleet.spare_balancers;
  if (options.balancer_machines >= machines || options.balancer_machines > balancers) {
    throw Error("--balancer-machines must be below the number of --machines, and at most that of the balancers");
  }
}

}  // namespace

Programs plan_lab(const LabOptions& options, const Scenario& scenario, bool checked) {
  check_machines(options, scenario);
  if (!options.rival.empty() && (options.engine == "xdp" || options.stamps == "on")) {
    throw Error("--rival: the rivals have neither XDP nor stamps; drop --engine xdp and --stamps on");
  }
  const std::string default_engine = options.rival.empty() ? "xdp" : "udp";
  const auto weight_cycle = static_cast<int>(scenario.fleet.weights.size());
  Plan plan{.scale = options.scale,
            .machines = std::max(1, static_cast<int>(options.machines.size())),
            .machine = options.machine,
            .balancer_machines = options.balancer_machines,
            .weight_cycle = weight_cycle,
            .weight_cycles = (scenario.fleet.backends + weight_cycle - 1) / weight_cycle,
            .checked = checked,
            .engine = options.engine.empty() ? default_engine : options.engine,
            .rival = options.rival};

  const TrafficPlan& traffic = scenario.traffic;
  const double flood = worst_flood_per_s(scenario);
  auto connections = static_cast<double>(traffic.connections);
  for (const Event& event : scenario.events) connections += static_cast<double>(event.connections);
  const double need =
      std::max(traffic.packets_per_s / (plan.machines > 1 ? linked_router_packets_per_s : router_packets_per_s),
               connections * (1 - (traffic.light_share * light_saving)) / router_connections);
  plan.socket_buckets =
      std::max(plan.socket_buckets, enough_for(connections / scenario.fleet.backends, most_socket_buckets));
  plan.receive_threads = traffic.packets_per_s > receiving_core_packets_per_s &&
                         std::ranges::count(scenario.events, Action::partition, &Event::action) != 0;
  const int shared = plan.machines - plan.balancer_machines;
  const int most_routers = std::clamp(max_lab_routers / shared, 1, most_routers_per_machine);
  plan.routers = shared * (options.routers > 0 ? options.routers : enough_for(need / shared, most_routers));
  if (plan.routers > max_lab_routers) throw Error("--routers: a lab has at most {} routers in all", max_lab_routers);

  const double threads = (traffic.packets_per_s + flood) / daemon_packets_per_s;
  const double polls_per_s = 2.5 * scenario.fleet.balancers * scenario.fleet.backends;
  return {.folder = {std::filesystem::absolute(options.dir)},
          .plan = plan,
          .serve = options.serve,
          .balancer_threads = options.balancer_threads > 0
                                  ? options.balancer_threads
                                  : enough_for(threads / scenario.fleet.balancers, most_balancer_threads),
          .fleet_connections = std::max(Programs{}.fleet_connections, static_cast<std::uint64_t>(connections)),
          .backend_connections = gate_size_for(scenario, connections),
          .crowded = (traffic.packets_per_s + flood + polls_per_s) / shared > core_packets_per_s * usable_cores(),
          .has_endpoints = scenario.fleet.endpoints != 0};
}

}  // namespace hover::lab
