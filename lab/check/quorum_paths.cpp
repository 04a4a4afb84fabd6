#include "lab/check/quorum_paths.hpp"

#include <utility>

namespace hover::lab {

// Both steps start from nothing and grow until they settle, so no node vouches for itself.
QuorumPaths::QuorumPaths(const Faults& faults) : faults_(faults) {
  for (NodeSpans before; before.empty() || before != informed_;) {
    before = std::exchange(informed_, quorum_of(voters_given(informed_)));
  }
  for (NodeSpans before; before != informed_;) {
    before = informed_;
    for (const Node balancer : faults.nodes(NodeKind::balancer)) {
      informed_[balancer] = from(balancer) & ~faults.inert(balancer);
    }
  }
}

Spans QuorumPaths::through(Node host, const NodeSpans& nodes) const {
  Spans reached;
  for (const auto& [node, spans] : nodes) {
    if (node != host) reached = reached | (spans & faults_.linked(host, node));
  }
  return reached;
}

QuorumPaths::NodeSpans QuorumPaths::quorum_of(const NodeSpans& voters) const {
  static_assert(controller_count == 3, "any two make a quorum");
  NodeSpans quorum;
  for (const auto& [controller, votes] : voters) quorum[controller] = votes & through(controller, voters);
  return quorum;
}

// A controller that lost its disk has no vote until it has met a quorum of the others.
QuorumPaths::NodeSpans QuorumPaths::voters_given(const NodeSpans& quorum) const {
  NodeSpans voters;
  for (const Node controller : nodes_of(NodeKind::control, controller_count)) {
    voters[controller] = ~faults_.inert(controller);
  }
  for (const auto& [node, lost_at] : faults_.lost_disks()) {
    if (node.kind != NodeKind::control) continue;
    const auto met = (through(node, quorum) & ~faults_.inert(node)).first_within(lost_at, end_of_time);
    voters[node] = voters[node] & ~Spans(lost_at, met ? met->from : end_of_time);
  }
  return voters;
}

}  // namespace hover::lab
