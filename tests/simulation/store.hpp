#pragma once

#include "simulation/process.hpp"
#include "support/memory_replicas.hpp"

namespace hover::sim {

class ControllerNode;

// What the controllers share: a model of etcd's clusters, and the way to each other's API. A controller's link to
// `store_address` stands for the health of its own member.
struct Store {
  struct Member {
    replication::TermRecord term_record;
    Instant ready_at;
  };

  // Whether the member at `from` reaches one that can lead, by reaching a majority of its cluster.
  [[nodiscard]] bool has_leader(const World& world, Ipv4 from) const;
  // Whether enough of the world works for this controller to be in a quorum, given time.
  [[nodiscard]] bool allows_quorum(const World& world, const ControllerNode& node) const;

  std::map<Ipv4, ControllerNode*> controllers;
  std::map<Ipv4, Member> members;
  std::map<replication::Term, replication::MemorySequencer> clusters;
  bool flaky = false;  // Many calls time out, and take effect before that, long after it, or never.
};

}  // namespace hover::sim
