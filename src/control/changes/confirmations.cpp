#include "control/changes/confirmations.hpp"

#include <algorithm>

namespace hover {
namespace {

constexpr Duration confirm_patience = 1500ms;
constexpr Duration silent_gate_patience = 400ms;
constexpr Duration poll_interval = 10ms;

std::vector<Ipv4> named_by(const Change& change) {
  std::vector<Ipv4> gates(change.targets.size());
  std::ranges::transform(change.targets, gates.begin(), &Target::address);
  return gates;
}

// The gates whose refusal the answer vouches for. A repeated drain vouches for as much as the first.
std::vector<Ipv4> stopped_by(const Change& change, const BackendSet& set, const GateWatch& watch) {
  if (change.op == Op::drain || change.op == Op::remove) return named_by(change);
  if (change.op == Op::remove_service && change.services) return watch.gates_of(change.services->at(0).name);
  std::vector<Ipv4> gates;
  for (const Backend& backend : set.backends) {
    if (change.op == Op::apply && backend.is_member() && backend.drain != 0) gates.push_back(backend.address);
  }
  return gates;
}

// The backends whose drain this request may have begun. An `apply` lists backends that others are draining, too.
std::vector<Ipv4> timed_by(const Change& change, const Effect& effect) {
  if (effect.count == 0) return {};
  if (change.op == Op::drain || change.op == Op::remove) return named_by(change);
  std::vector<Ipv4> gates;
  for (const auto& [address, before, after] : effect.changed) {
    if (before.state == BackendState::active && after.state != BackendState::active) gates.push_back(address);
  }
  return gates;
}

// The gates whose closing the answer vouches for: those that the change has stopped, and those that it names, since a
// repeat vouches for as much as the first. To name a service is to name them all. A change to a backend that was active
// has called nothing off.
std::vector<Ipv4> vouched_for(const Change& change, const Outcome& outcome, const BackendSet& set,
                              const GateWatch& watch) {
  absl::flat_hash_set<Ipv4> were_active;
  for (const auto& [address, before, after] : outcome.effect.changed) {
    if (before.state == BackendState::active) were_active.insert(address);
  }
  std::vector<Ipv4> gates = named_by(change);
  std::erase_if(gates, [&](Ipv4 gate) { return were_active.contains(gate); });
  for (const Backend& backend : set.backends) {
    if (backend.is_member() && (change.services || watch.was_narrowed_by(backend.address, outcome.version.counter)))
      gates.push_back(backend.address);
  }
  return gates;
}

}  // namespace

void Confirmations::add(Ticket ticket, const std::optional<Change>& change, Outcome outcome, const BackendSet& set,
                        const Version& served, Instant now) {
  std::vector<Ipv4> closing;
  if (change && !change->dry_run && outcome.effect.ruling == Ruling::done) {
    outcome.unconfirmed = stopped_by(*change, set, gates_);
    closing = vouched_for(*change, outcome, set, gates_);
    for (const Ipv4 gate : timed_by(*change, outcome.effect)) {
      gates_.backdate(gate, outcome.version.counter, change->deadline_s, now - change->waited);
    }
  }
  outcome.version = served;
  waiting_.push_back(
      {{ticket, std::move(outcome)}, std::move(closing), now, change && change->op == Op::remove_service});
}

std::vector<Confirmations::Answer> Confirmations::take_due(Instant now) {
  std::vector<Answer> due;
  std::erase_if(waiting_, [&](Waiting& waiting) {
    if (!is_due(waiting, now)) return false;
    Outcome& outcome = waiting.answer.outcome;
    if (!outcome.unconfirmed.empty()) outcome.balancers_behind = balancers_.ready_without(outcome.version, now);
    due.push_back(std::move(waiting.answer));
    return true;
  });
  return due;
}

bool Confirmations::is_due(Waiting& waiting, Instant now) {
  std::vector<Ipv4>& unconfirmed = waiting.answer.outcome.unconfirmed;
  std::erase_if(unconfirmed, [&](Ipv4 gate) {
    return waiting.removes_service ? gates_.has_applied(gate, waiting.answer.outcome.version.counter)
                                   : !gates_.unconfirmed(gate);
  });
  std::erase_if(waiting.closing, [&](Ipv4 gate) { return !gates_.may_be_closing(gate, waiting.since, now); });
  if (waiting.closing.empty() && (unconfirmed.empty() || !is_worth_waiting_for_refusals(waiting, now))) return true;
  if (now >= waiting.poll_at) {
    waiting.poll_at = now + poll_interval;
    for (const Ipv4 gate : unconfirmed) gates_.hurry(gate);
    for (const Ipv4 gate : waiting.closing) gates_.hurry(gate);
  }
  return false;
}

// A gate that has only just gone quiet may be paused, and would take the SYNs of a balancer that lacks the change.
// So it is given up early only once no balancer does.
bool Confirmations::is_worth_waiting_for_refusals(const Waiting& waiting, Instant now) const {
  if (now - waiting.since < silent_gate_patience) return true;
  if (now - waiting.since >= confirm_patience) return false;
  const Outcome& outcome = waiting.answer.outcome;
  if (!balancers_.ready_without(outcome.version, now).empty()) return true;
  const bool steered_round = balancers_.all_hold(outcome.version);
  return std::ranges::any_of(outcome.unconfirmed, [&](Ipv4 gate) {
    const std::optional<Instant> answered = gates_.answered_at(gate);
    return answered && (!steered_round || now - *answered < silent_gate_patience);
  });
}

}  // namespace hover
