#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "control/view.hpp"

namespace hover {

// What the nodes of one role, balancers or controllers, last said in their greetings.
class NodeWatch {
 public:
  // The `configured` nodes are always listed. Any other is listed from its first greeting until it has long been
  // silent.
  explicit NodeWatch(const std::vector<Ipv4>& configured);

  void handle(Ipv4 from, const Greeting& greeting, Instant now);
  // Returns whether the node is listed here and its fault has changed.
  bool handle(Ipv4 from, const NodeReport& report);
  void handle(Ipv4 from, const SickPaths& paths);
  // Notes that the node says which gates it reaches. Returns the counter of its set, or 0.
  uint64_t note_reach(Ipv4 from, Instant now);
  // The nodes that have been heard. Controllers tell each other of the configured ones, and recall all after a restart.
  [[nodiscard]] std::vector<Ipv4> known_to_run() const;
  // How many of those have not gone silent after saying that they stop.
  [[nodiscard]] size_t may_be_running(Instant now) const;
  void note_running(std::span<const Ipv4> addresses);
  void recall(std::span<const Ipv4> addresses, Instant at);
  void handle(Ipv4 from, const Fitness& fitness, Instant now);
  // This controller has just learnt of `version`. A node's lag is timed from that.
  void published(const Version& version, Instant now);
  void tick(Instant now);

  // Each node that is up, with the version that it holds.
  [[nodiscard]] std::vector<std::pair<Ipv4, Version>> up(Instant now) const;
  // The newest version that one of those has with its blocks.
  [[nodiscard]] Version newest_whole(Instant now) const;
  // Of those that are up and ready, the ones that miss the fewest gates.
  [[nodiscard]] std::vector<Ipv4> best_informed(Instant now) const;
  // Whether one of those hears from some of the set's `members`.
  [[nodiscard]] bool any_hears_gates(const Version& version, size_t members, Instant now) const;
  // Those that are not up.
  [[nodiscard]] std::vector<Ipv4> down(Instant now) const;
  // The gates that every node that is ready reaches only on their control port.
  [[nodiscard]] absl::flat_hash_set<Ipv4> blocked_gates(Instant now) const;
  [[nodiscard]] Roll roll_for(Ipv4 asker, Instant now) const;
  // Whether some node has run, and each that is up says which gates it reaches.
  [[nodiscard]] bool all_tell_reach(Instant now) const;
  [[nodiscard]] Betters better_than(Ipv4 asker, const Losses& losses, Instant now) const;
  [[nodiscard]] bool all_heard() const;
  // Whether every listed node, up or not, has said that it holds `version` or a later one.
  [[nodiscard]] bool all_hold(const Version& version) const;
  // The nodes, up or not, that may be in service on a set older than `version`. One that has run and is silent
  // may be, whatever it last said.
  [[nodiscard]] std::vector<Ipv4> ready_without(const Version& version, Instant now) const;
  [[nodiscard]] std::vector<NodeView> view(Instant now) const;

 private:
  struct Node {
    NodeView view;
    bool configured = false;
    bool has_run = false;
    Instant heard_at;
    Instant tells_reach_until;
    HeardFitness fitness;
    BalancerLoad sample;  // Rates are taken between samples about a second apart.
    Instant sampled_at;

    [[nodiscard]] bool up(Instant now) const;
    [[nodiscard]] bool ready(Instant now) const { return view.greeting && view.greeting->ready && up(now); }
  };

  absl::btree_map<Ipv4, Node> nodes_;
  absl::btree_map<Ipv4, Instant> recalled_;  // Not configured, and heard only by an earlier process.
  std::deque<std::pair<Version, Instant>> history_;
};

}  // namespace hover
