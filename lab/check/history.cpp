#include "lab/check/history.hpp"

#include "lab/check/faults.hpp"
#include "lab/check/quorum_paths.hpp"

namespace hover::lab {
namespace {

bool drains(ChangeKind change) { return change == ChangeKind::drain || change == ChangeKind::remove; }
bool activates(ChangeKind change) { return change == ChangeKind::add || change == ChangeKind::undrain; }

BackendStanding after(BackendStanding standing, const Fact& change) {
  if (change.weight != 0 && (change.change == ChangeKind::add || change.change == ChangeKind::weight)) {
    standing.weight = change.weight;
  }
  if (activates(change.change)) standing.state = ChangeKind::add;
  // Draining a backend that is leaving does not keep it.
  if (drains(change.change) && standing.state != ChangeKind::remove) standing.state = change.change;
  return standing;
}

// Follows the requests and acknowledgements of one backend, in order of time.
class ChangeReader {
 public:
  ChangeReader(BackendHistory& backend, Micros drain_deadline) : backend_(backend), drain_deadline_(drain_deadline) {}

  void requested(const Fact& fact) {
    const Micros time = micros(fact.time);
    pending_.push_back(fact);
    changing_.raise(time);
    std::vector<Drain>& all = backend_.drains;
    const bool is_draining = !all.empty() && all.back().end_requested == end_of_time;
    if (drains(fact.change) && !is_draining) all.push_back({.requested = time, .deadline = time + drain_deadline_});
    if (drains(fact.change)) {
      Drain& drain = all.back();
      const Micros spread = static_cast<Micros>(fact.value) * one_second;
      if (spread > 0) drain.paced_from = std::min(drain.paced_from, std::max(time, drain.deadline - spread));
      if (fact.change == ChangeKind::remove) drain.removed = std::min(drain.removed, time);
      if (fact.forced) drain.forced = std::min(drain.forced, time);
    }
    if (activates(fact.change) && is_draining) all.back().end_requested = time;
  }

  void acknowledged(const Fact& fact) {
    const Micros time = micros(fact.time);
    const auto request = std::ranges::find(pending_, fact.change, &Fact::change);
    if (request != pending_.end()) pending_.erase(request);
    changing_.lower(time);
    for (Drain& drain : backend_.drains) {
      if (drains(fact.change)) drain.acknowledged = std::min(drain.acknowledged, time);
      if (activates(fact.change) && drain.end_requested != end_of_time) {
        drain.end_acknowledged = std::min(drain.end_acknowledged, time);
      }
    }
    backend_.acknowledged = after(backend_.acknowledged, fact);
    if (!backend_.stints.empty()) backend_.stints.back().span.to = std::min(backend_.stints.back().span.to, time);
    if (backend_.acknowledged.state == ChangeKind::add) {
      backend_.stints.push_back({{.from = time}, backend_.acknowledged.weight});
    }
  }

  void finish() {
    backend_.changing = changing_.spans().extended(settling_time);
    for (const Fact& request : pending_) backend_.possible.push_back(after(backend_.acknowledged, request));
  }

 private:
  BackendHistory& backend_;
  Micros drain_deadline_;
  std::vector<Fact> pending_;
  SpanRecorder changing_;
};

Micros time_of(const std::vector<Fact>& facts, FactKind kind) {
  const auto fact = std::ranges::find(facts, kind, &Fact::kind);
  return fact == facts.end() ? 0 : micros(fact->time);
}

void read_backend(BackendHistory& backend, const std::vector<Fact>& facts, Micros drain_deadline) {
  ChangeReader changes(backend, drain_deadline);
  for (const Fact& fact : facts) {
    if (fact.kind == FactKind::requested) changes.requested(fact);
    if (fact.kind == FactKind::acknowledged) changes.acknowledged(fact);
    if (fact.kind == FactKind::evicted) backend.is_evicted = true;
    if (fact.kind == FactKind::listed) backend.listed = {fact.change, fact.weight};
  }
  changes.finish();
}

// When each address was its backend's present one. A deploy may replace it with another.
std::map<uint32_t, SpanRecorder> tenancies(const std::vector<Fact>& facts) {
  std::map<uint32_t, SpanRecorder> tenancy;
  std::map<int, uint32_t> present;
  for (const Fact& fact : facts) {
    if (fact.kind != FactKind::started || fact.node.kind != NodeKind::backend) continue;
    tenancy[std::exchange(present[fact.node.index], fact.address)].set(micros(fact.time), false);
    tenancy[fact.address].set(micros(fact.time), true);
  }
  return tenancy;
}

void read_backend_faults(BackendHistory& backend, Node host, const Spans& tenancy, const Faults& faults) {
  const Spans inert = ~tenancy | faults.inert({NodeKind::gate, host.index});
  backend.out = inert | faults.cut_off(host, NodeKind::balancer);
  backend.lossy = faults.losing_at_random(host, NodeKind::balancer);
  backend.suspect = faults.losing(host, NodeKind::balancer) | faults.losing(host, NodeKind::router);
  backend.crashed = faults.crashed(host) & tenancy;
  backend.down = faults.down(host) | ~tenancy;
  backend.uncontrolled = inert | faults.cut_off(host, NodeKind::control) | faults.lagged(host);
}

// A balancer's place in the routers' ECMP groups.
struct Membership {
  SpanRecorder in_any;
  SpanRecorder dropped_by_any;
};

std::map<uint32_t, Membership> ecmp_memberships(std::vector<EcmpChange> changes) {
  std::ranges::stable_sort(changes, {}, &EcmpChange::at);
  std::map<uint32_t, Membership> memberships;
  for (const EcmpChange& change : changes) {
    auto& [in_any, dropped_by_any] = memberships[change.balancer];
    (change.member != 0 ? in_any : dropped_by_any).raise(change.at);
    (change.member != 0 ? dropped_by_any : in_any).lower(change.at);
  }
  return memberships;
}

BalancerHistory read_balancer(Node node, const Membership& membership, const Faults& faults) {
  const Spans in_ecmp = membership.in_any.spans();
  BalancerHistory balancer{.reachable = in_ecmp & ~(faults.inert(node) | faults.cut_off(node, NodeKind::control))};
  const Spans failed = faults.inert(node) | faults.cut_off(node, NodeKind::router);
  balancer.disabled = failed | faults.cut_off(node, NodeKind::backend) | faults.losing(node, NodeKind::backend) |
                      faults.losing(node, NodeKind::router);
  for (const Span& span : membership.dropped_by_any.spans()) balancer.withdrawals.push_back(span.from);
  for (const Span& span : failed) {
    if (span.from != start_of_time) balancer.failures.push_back(span.from);
  }
  return balancer;
}

}  // namespace

History::History(const RunEvidence& evidence, Micros drain_deadline)
    : began(time_of(evidence.facts, FactKind::begin)),
      finished(time_of(evidence.facts, FactKind::finish)),
      restored(time_of(evidence.facts, FactKind::restored)) {
  std::map<uint32_t, std::vector<Fact>> facts_by_backend;
  for (const Fact& fact : evidence.facts) {
    if (fact.node.kind == NodeKind::backend && fact.address != 0) facts_by_backend[fact.address].push_back(fact);
    if (fact.kind == FactKind::rebalancing)
      rebalances.push_back({{.from = micros(fact.time)}, static_cast<int64_t>(fact.value)});
    if (fact.kind == FactKind::rebalanced && !rebalances.empty()) rebalances.back().span.to = micros(fact.time);
    const bool is_new = commits.empty() || commits.back().counter != fact.value;
    if (fact.kind == FactKind::acknowledged && micros(fact.time) >= began && is_new) {
      commits.push_back({micros(fact.time), fact.value});
    }
  }

  const Faults faults(evidence.facts);
  const QuorumPaths paths(faults);
  auto tenancy = tenancies(evidence.facts);
  for (const auto& [address, facts] : facts_by_backend) {
    BackendHistory& history = backends[address];
    read_backend(history, facts, drain_deadline);
    read_backend_faults(history, facts.front().node, tenancy[address].spans(), faults);
    history.unconfirmed = ~paths.from(facts.front().node);
  }
  for (const auto& [address, membership] : ecmp_memberships(evidence.ecmp_changes)) {
    if (const auto node = host_at(address)) balancers[address] = read_balancer(*node, membership, faults);
  }
}

const BackendHistory& History::backend(uint32_t address) const {
  static const BackendHistory unknown;
  const auto found = backends.find(address);
  return found == backends.end() ? unknown : found->second;
}

bool History::was_reachable(uint32_t balancer, Micros time) const {
  const auto found = balancers.find(balancer);
  return found != balancers.end() && found->second.reachable.contains(time);
}

}  // namespace hover::lab
