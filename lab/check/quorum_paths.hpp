#pragma once

#include <map>

#include "lab/check/faults.hpp"

namespace hover::lab {

// When the scenario's own faults left a way to hear from a quorum of controllers. Lag, starvation, floods and elections
// leave one.
class QuorumPaths {
 public:
  explicit QuorumPaths(const Faults& faults);

  // When the host had a two-way path, direct or through running balancers, to a controller in a quorum.
  [[nodiscard]] Spans from(Node host) const { return through(host, informed_); }

 private:
  using NodeSpans = std::map<Node, Spans>;

  // When the host was linked to any other of these nodes, during that node's spans.
  [[nodiscard]] Spans through(Node host, const NodeSpans& nodes) const;
  [[nodiscard]] NodeSpans quorum_of(const NodeSpans& voters) const;
  [[nodiscard]] NodeSpans voters_given(const NodeSpans& quorum) const;

  const Faults& faults_;
  NodeSpans informed_;  // When each controller was in a quorum, and each balancer ran and had a path to one.
};

}  // namespace hover::lab
