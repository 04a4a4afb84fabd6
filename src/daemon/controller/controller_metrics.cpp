#include "daemon/role_metrics.hpp"

#include "control/controller.hpp"
#include "fleet/text.hpp"

namespace hover {
namespace {

void describe_backends(Metrics& metrics, const std::vector<BackendView>& backends) {
  const auto count = [&](auto matches) { return std::ranges::count_if(backends, matches); };
  for (const BackendState state : {BackendState::active, BackendState::draining, BackendState::leaving}) {
    metrics.gauge("backends", "Members of the backend set.",
                  count([&](const BackendView& view) { return view.backend.state == state; }),
                  {{"state", to_string(state)}});
  }
  for (const auto& [health, name] :
       {std::pair{GateHealth::silent, "silent"}, {GateHealth::not_listening, "not_listening"}}) {
    metrics.gauge("unhealthy_backends", "Active backends that take no new connections, as this controller sees them.",
                  count([wanted = health](const BackendView& view) {
                    return view.backend.state == BackendState::active && view.health == wanted;
                  }),
                  {{"health", name}});
  }
}

void describe_balancers(Metrics& metrics, const std::vector<NodeView>& balancers) {
  for (const NodeView& node : balancers) {
    metrics.gauge("balancer_ready", "Whether a balancer greets this controller and wants traffic.",
                  node.up && node.greeting && node.greeting->ready, {{"balancer", to_string(node.address)}});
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
  describe_balancers(metrics, view.balancers);
  metrics.drops(controller.drops());
}

}  // namespace hover
