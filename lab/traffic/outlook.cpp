#include "lab/traffic/outlook.hpp"

#include <algorithm>

namespace hover::lab {
namespace {

// How late the lab may be in dealing a fault.
constexpr Micros lateness = 3 * one_second;

}  // namespace

Outlook::Outlook(const Scenario& scenario) {
  for (const Event& event : scenario.events) {
    for (size_t position = 0; position < event.targets.size(); ++position) {
      foresee(event, position, micros(scenario.fleet.drain_deadline_s));
    }
  }
  std::ranges::sort(balancer_failures_);
}

void Outlook::foresee(const Event& event, size_t position, Micros deadline) {
  const Node node = event.targets[position];
  Micros at = micros(event.at_s);
  if (event.action == Action::deploy) at += micros(deploy_offset_s(event, position));
  if (event.action == Action::patch) at += micros(event.every_s * static_cast<double>(position));

  if (node.kind == NodeKind::balancer) {
    if (event.action != Action::start && event.action != Action::lag) balancer_failures_.push_back(at);
  } else if (shuts_down(event.action)) {
    if (node.kind == NodeKind::backend) ruins_.push_back({node.index, at + client_patience, at});
  } else if (event.action == Action::drain || event.action == Action::remove || event.action == Action::deploy) {
    // Until the control plane is there to take the drain, the backend goes on accepting.
    ruins_.push_back({node.index, std::numeric_limits<Micros>::max(),
                      event.force ? at : at + deadline - (event.spread_s * one_second)});
  }
}

bool Outlook::may_have_lost(uint32_t backend_address, Micros opened, Micros now) const {
  const std::optional<Node> backend = host_at(backend_address);
  return std::ranges::any_of(ruins_, [&](const Ruin& ruin) {
    return (!backend || backend->index == ruin.backend) && opened <= ruin.opened_by && ruin.gone_from <= now;
  });
}

bool Outlook::near_balancer_failure(Micros due, Micros answered) const {
  const auto next = std::ranges::lower_bound(balancer_failures_, due - lateness - failure_window);
  return next != balancer_failures_.end() && *next <= answered;
}

}  // namespace hover::lab
