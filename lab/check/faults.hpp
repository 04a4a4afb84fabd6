#pragma once

#include <map>
#include <vector>

#include "lab/check/spans.hpp"
#include "lab/fleet/facts.hpp"

namespace hover::lab {

// When each node suffered each kind of fault.
class Faults {
 public:
  explicit Faults(const std::vector<Fact>& facts);

  // Killed or stopped, and not yet started again. A node that never started is always down.
  [[nodiscard]] Spans down(Node node) const { return ~spans_of(running_, node); }
  // The part of that which an event caused, and not a deploy's restart of a drained backend.
  [[nodiscard]] Spans crashed(Node node) const { return spans_of(crashed_, node); }
  // Down or paused.
  [[nodiscard]] Spans inert(Node node) const { return down(node) | spans_of(paused_, node); }
  [[nodiscard]] Spans lagged(Node host) const { return spans_of(lagged_, host); }
  // Cut, in either direction, from at least one node of this kind and from all of those that were working.
  [[nodiscard]] Spans cut_off(Node host, NodeKind from) const { return on_all(cuts_, host, from); }
  // The same for links that lose packets whatever their port and size, and for links that lose any.
  [[nodiscard]] Spans losing_at_random(Node host, NodeKind to) const { return on_all(random_losses_, host, to); }
  [[nodiscard]] Spans losing(Node host, NodeKind to) const { return on_all(losses_, host, to); }
  // Not cut in either direction.
  [[nodiscard]] Spans linked(Node host, Node peer) const;
  // Those that ever ran.
  [[nodiscard]] std::vector<Node> nodes(NodeKind kind) const;
  // When each node's disk was emptied or rolled back.
  [[nodiscard]] const std::multimap<Node, Micros>& lost_disks() const { return lost_disks_; }

 private:
  using Recorders = std::map<Node, SpanRecorder>;
  using Links = std::map<Node, Recorders>;

  [[nodiscard]] static Spans spans_of(const Recorders& recorders, Node node);
  void note(const Fact& fact, Node node);
  void note_link(Node host, Node peer, const Fact& fact);
  [[nodiscard]] Spans on_all(const Links& links, Node host, NodeKind from) const;

  Recorders running_, crashed_, paused_, lagged_;
  Links cuts_, random_losses_, losses_;
  std::multimap<Node, Micros> lost_disks_;
};

}  // namespace hover::lab
