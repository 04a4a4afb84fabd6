#include "daemon/role_metrics.hpp"

#include <map>
#include <ranges>

#include "control/controller.hpp"
#include "control/health/service_view.hpp"
#include "fleet/base/text.hpp"

namespace hover {
namespace {

void describe_backends(Metrics& metrics, const std::vector<BackendView>& backends) {
  const auto count = [&](auto matches) { return std::ranges::count_if(backends, matches); };
  for (const BackendState state : {BackendState::active, BackendState::draining, BackendState::leaving}) {
    metrics.gauge("backends", "Members of the backend set.",
                  count([&](const BackendView& view) { return view.backend.state == state; }),
                  {{"state", to_string(state)}});
  }
  for (const auto& [health, name] : {std::pair{GateHealth::silent, "silent"},
                                     {GateHealth::not_listening, "not_listening"},
                                     {GateHealth::ailing, "ailing"}}) {
    metrics.gauge("unhealthy_backends", "Active backends that turn new connections away, as this controller sees them.",
                  count([wanted = health](const BackendView& view) {
                    return view.backend.state == BackendState::active && view.health == wanted;
                  }),
                  {{"health", name}});
  }
  for (uint8_t index = 0; index <= static_cast<uint8_t>(last_of(Ill{})); ++index) {
    const Ill ill{index};
    metrics.gauge("ailing_backends", "Active backends that are unhealthy, by reason.",
                  count([&](const BackendView& view) {
                    return view.backend.state == BackendState::active && view.is_unhealthy() &&
                           std::ranges::count(view.ailments, ill, &Ailment::ill) > 0;
                  }),
                  {{"reason", to_string(ill)}});
  }
}

void describe_joins(Metrics& metrics, const FleetView& view) {
  metrics.gauge("held_backends", "Backends whose drain or removal turned up late, and resets nothing.",
                std::ranges::count_if(view.backends, &BackendView::is_held));
  metrics.gauge("contested_ids", "Backends that have connections under an id that the set no longer gives them.",
                std::ranges::count_if(view.backends, &BackendView::has_contested_id));
  metrics.gauge("emptied_pools", "Pools that have no active backend since drains turned up late.",
                emptied_pools(view).size());
  metrics.gauge("refused_copies",
                "Copies of the set that nodes have lately offered, and that are too old to be joined in.",
                view.refused_copies.size());
}

void describe_silence(Metrics& metrics, const SilenceView& view) {
  metrics.gauge("waiting_clients", "Clients of the members that no node hears.", view.waiting_clients);
  metrics.gauge("untold_clients", "Clients of removed backends that have yet to be reset.", view.untold_clients);
  metrics.gauge("evicted_backends", "Backends that were evicted, and return when they serve.", view.evicted.size());
  if (view.hold == Hold::none) return;
  metrics.gauge("unevicted_backends", "Members that no node hears, with why they stay and what removes them.",
                view.silent.size(),
                {{"reason", to_string(view.hold)}, {"why", explain(view.hold)}, {"command", view.command}});
}

void describe_doors(Metrics& metrics, const std::vector<DoorView>& doors) {
  for (const auto& [door, serving] : doors) {
    metrics.gauge("serving_backends", "Active backends that serve a port in a family.", serving,
                  {{"port", to_string(door.service_port())}, {"family", door.ipv6 ? "ipv6" : "ipv4"}});
  }
}

// A fleet with only the default service and pool gets no series here.
void describe_services(Metrics& metrics, const FleetView& view) {
  const std::vector<ServiceView> all = service_views(view, *view.services);
  const auto services = std::span(all).subspan(1);
  for (const ServiceView& service : services) {
    if (service.doors.empty()) continue;
    metrics.gauge("service_backends", "Active backends that serve the worst served port of a service.",
                  std::ranges::min(service.doors, {}, &DoorView::serving).serving, {{"service", service.entry->name}});
  }
  if (!services.empty()) {
    metrics.gauge("held_services", "Services whose removal turned up late, and resets nothing.",
                  std::ranges::count_if(services, &ServiceView::is_held));
  }
  const std::map<std::string, PoolView> pools = pool_views(view);
  if (pools.size() < 2) return;
  for (const auto& [name, pool] : pools | std::views::take(max_services)) {
    metrics.gauge("pool_connections", "Connections on a pool's backends.", pool.connections, {{"pool", name}});
  }
}

void describe_releases(Metrics& metrics, const FleetView& view) {
  std::map<std::array<std::string, 3>, size_t> counts;
  for (const BackendView& gate : view.backends)
    counts[{"gate", gate.release}] += gate.health != GateHealth::silent ? 1 : 0;
  for (const auto& [role, nodes] : {std::pair{"balancer", &view.balancers}, {"controller", &view.controllers}}) {
    for (const NodeView& node : *nodes) counts[{role, node.report.release, node.report.engine}] += node.up ? 1 : 0;
  }
  for (const auto& [labels, count] : counts) {
    metrics.gauge("nodes", "Nodes that answer, by release and engine.", count,
                  {{"role", labels[0]}, {"release", labels[1]}, {"engine", labels[2]}});
  }
}

void describe_balancers(Metrics& metrics, const std::vector<NodeView>& balancers) {
  for (const NodeView& node : balancers) {
    metrics.gauge("balancer_ready", "Whether a balancer greets this controller and wants traffic.",
                  node.up && node.greeting && node.greeting->ready, {{"balancer", to_string(node.address)}});
  }
  for (const NodeView& node : balancers) {
    metrics.gauge("balancer_fault", "Whether a balancer says that it cannot forward.",
                  node.up && !node.report.fault.empty(), {{"balancer", to_string(node.address)}});
  }
  for (const NodeView& node : balancers) {
    if (!node.up) continue;
    metrics.gauge("balancer_lag_seconds", "How long a balancer has lacked a committed change.", node.lag_time / 1.0s,
                  {{"balancer", to_string(node.address)}});
  }
}

}  // namespace

void describe(Metrics& metrics, const Controller& controller, Instant now) {
  const FleetView view = controller.view(now);
  metrics.version(view.set ? view.set->version : Version{});
  metrics.gauge("quorum", "Whether it has just confirmed its backend set with etcd.", controller.has_quorum(now));
  describe_backends(metrics, view.backends);
  metrics.gauge("format", "The format of the store.", 2);
  metrics.gauge("upgrade_finished", "Whether the fleet uses all that this release can do.",
                controller.set() && controller.set()->is_upgrade_finished() ? 1 : 0);
  metrics.gauge("full_pools", "Pools in which every backend is at its cap.", full_pools(view).size());
  metrics.gauge("balances_by_load", "Whether shares follow load, and not the weights alone.",
                view.set && view.set->policy.balance != Balance::weight);
  describe_joins(metrics, view);
  describe_silence(metrics, view.silence);
  describe_doors(metrics, view.doors);
  describe_services(metrics, view);
  describe_balancers(metrics, view.balancers);
  describe_releases(metrics, view);
  metrics.drops(controller.drops());
}

}  // namespace hover
