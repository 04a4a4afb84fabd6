#include "lab/check/faults.hpp"

#include <set>

namespace hover::lab {

Faults::Faults(const std::vector<Fact>& facts) {
  std::set<Node> hosts{{NodeKind::router, 0}};
  for (const Fact& fact : facts) {
    if (fact.kind == FactKind::started) hosts.insert(host_of(fact.node));
  }
  const std::vector<Node> everyone(hosts.begin(), hosts.end());
  for (const Fact& fact : facts) {
    note(fact, fact.node);
    // Whatever happens to a host happens to its gate.
    if (fact.node.kind == NodeKind::backend) note(fact, {NodeKind::gate, fact.node.index});
    const bool is_loss = fact.kind == FactKind::losing || fact.kind == FactKind::mended;
    for (const Node peer : is_loss&& fact.peers.empty() ? everyone : fact.peers) {
      note_link(host_of(fact.node), host_of(peer), fact);
      note_link(host_of(peer), host_of(fact.node), fact);
    }
  }
}

void Faults::note(const Fact& fact, Node node) {
  const Micros time = micros(fact.time);
  switch (fact.kind) {
    case FactKind::killed:
      // A machine that lost its power took the fact of its node's start with it.
      if (!running_.contains(node)) running_[node].set(start_of_time, true);
      [[fallthrough]];
    case FactKind::started:
    case FactKind::stopping:
      running_[node].set(time, fact.kind == FactKind::started);
      crashed_[node].set(time, fact.kind != FactKind::started && fact.change != ChangeKind::drain);
      paused_[node].set(time, false);
      break;
    case FactKind::paused:
    case FactKind::resumed:
      paused_[node].set(time, fact.kind == FactKind::paused);
      break;
    case FactKind::lost_disk:
      lost_disks_.emplace(node, time);
      break;
    case FactKind::lagged:
      lagged_[node].raise(time);
      break;
    case FactKind::unlagged:
      lagged_[node].lower(time);
      break;
    default:
      break;
  }
}

void Faults::note_link(Node host, Node peer, const Fact& fact) {
  if (fact.kind == FactKind::cut) cuts_[host][peer].raise(micros(fact.time));
  if (fact.kind == FactKind::healed) cuts_[host][peer].lower(micros(fact.time));
  if (fact.kind != FactKind::losing && fact.kind != FactKind::mended) return;
  const auto record = [&](Links& links) {
    SpanRecorder& link = links[host][peer];
    fact.kind == FactKind::losing ? link.raise(micros(fact.time)) : link.lower(micros(fact.time));
  };
  const auto kind = static_cast<LossKind>(fact.value);
  record(losses_);
  if (kind == LossKind::random) record(random_losses_);
  if (kind == LossKind::total) record(cuts_);
}

Spans Faults::on_all(const Links& links, Node host, NodeKind from) const {
  const auto cuts = links.find(host);
  if (cuts == links.end()) return {};
  Spans cut_from_some;
  for (const auto& [peer, cut] : cuts->second) {
    if (peer.kind == from) cut_from_some = cut_from_some | cut.spans();
  }
  // Events cut all routers together.
  if (from == NodeKind::router) return cut_from_some;
  Spans reaches_some;
  for (const auto& [peer, running] : running_) {
    if (peer.kind == from) reaches_some = reaches_some | ~(inert(peer) | spans_of(cuts->second, peer));
  }
  return cut_from_some & ~reaches_some;
}

Spans Faults::linked(Node host, Node peer) const {
  const auto cuts = cuts_.find(host);
  return ~(cuts == cuts_.end() ? Spans() : spans_of(cuts->second, peer));
}

std::vector<Node> Faults::nodes(NodeKind kind) const {
  std::vector<Node> found;
  for (const auto& [node, running] : running_) {
    if (node.kind == kind) found.push_back(node);
  }
  return found;
}

Spans Faults::spans_of(const Recorders& recorders, Node node) {
  const auto found = recorders.find(node);
  return found == recorders.end() ? Spans() : found->second.spans();
}

}  // namespace hover::lab
