#include "simulation/call_checker.hpp"

#include "fleet/base/text.hpp"

namespace hover::sim {
namespace {

constexpr Duration settling_time = 2500ms;  // For a router to notice a death, or a balancer to find a detour.

// For a gate to write down a new connection. If its notice is lost it waits for a socket dump too, which may take 2.4
// s.
Duration recording_time(const Plan& plan) { return plan.notice_room < plan.clients ? 3s : 300ms; }

// A call may need a second try to get past a lookup, and a third if it must first reset its 5-tuple's last user.
constexpr int most_calm_tries = 3;

}  // namespace

Tag CallChecker::dialled(const Flow& flow) {
  ++tally_["calls"];
  do {
    ++last_tag_;
    if (last_tag_ == calls_.size()) calls_.push_back({.over = true});
  } while (!calls_[last_tag_].over);
  calls_[last_tag_] = {flow};
  return last_tag_;
}

bool CallChecker::promised(Tag tag) const {
  const Call& call = calls_[tag];
  return !call.released && (call.established() || (call.server_isn && call.answers.contains(*call.server_isn)));
}

void CallChecker::connected(Tag tag, uint32_t server_isn) { calls_[tag].server_isn = server_isn; }

void CallChecker::answered(Tag tag, Ipv4 backend, uint32_t server_isn) {
  Call& call = calls_[tag];
  if (tag == 0) return;
  call.answered_by.emplace(server_isn, backend);
  if (given_up_.at(number_of(backend))) {
    call.forsaken.insert(server_isn);
  } else {
    call.answers.emplace(server_isn, backend);
  }
}

void CallChecker::accepted(Tag tag, Ipv4 backend, uint32_t server_isn, bool stamped) {
  Call& call = calls_[tag];
  if (call.server_isn != server_isn) throw Violation(1, "{} accepted call {}, which never answered it", backend, tag);
  if (call.established()) throw Violation(1, "{} accepted call {} twice", backend, tag);
  ++tally_["calls established"];
  call.held = !given_up_.at(number_of(backend)) && !call.forsaken.contains(server_isn);
  call.released = call.released || !call.held;
  call.backend = backend;
  call.accepted_at = time_.now();
  call.stamped = stamped;
  call.keeps_id = !leaving_.at(number_of(backend));
}

void CallChecker::meddled_with(Tag tag, bool foreign) {
  calls_[tag].stamped = false;
  calls_[tag].foreign = calls_[tag].foreign || foreign;
}

bool CallChecker::goes_by_stamp(const Call& call) const {
  return call.stamped && plan_.stamps && !plan_.switches_stamps;
}

bool CallChecker::is_owed_reset(Tag tag) const {
  const Call& call = calls_[tag];
  return call.gone && call.keeps_id && (goes_by_stamp(call) || (call.recorded && !call.passed_for_handshake));
}

void CallChecker::timed_out(Tag tag, const Flow& flow, const Numbers& numbers) {
  Call& call = calls_[tag];
  const bool may_connect = !call.server_isn && services_.has_room_for(flow) &&
                           (flow.service_port != second_port || changes_.is_second_port_open());
  call.calm_tries = (is_awaited(tag) || may_connect) && is_calm_for(call) ? call.calm_tries + 1 : 0;
  if (call.calm_tries <= most_calm_tries) return;
  // Without a stamp, one call in 260 passes for a handshake that a gate has lost. This must be such a call.
  const auto passes_at = [&](const auto& backend) { return backend.second(flow, numbers); };
  if (call.gone && !goes_by_stamp(call) && std::ranges::any_of(overflowed_, passes_at) &&
      ++untold_ <= 2 + gone_unstamped_ / 40) {
    ++tally_["calls that were not reset, since they passed for a lost handshake"];
    call.passed_for_handshake = true;
    return;
  }
  if (call.gone) throw Violation(Violation::liveness, "call {} is not told that {} has lost it", tag, call.backend);
  if (call.established()) throw Violation(1, "call {} to {} hangs, with nothing in its way", tag, call.backend);
  throw Violation(Violation::liveness, "call {} cannot connect, with nothing in its way", tag);
}

bool CallChecker::may_wait_for_a_place(const Call& call) const {
  return call.server_isn && !call.established() && !services_.has_no_cap(call.answered_by.at(*call.server_isn));
}

bool CallChecker::is_calm_for(const Call& call) const {
  if (!services_.passes(call.flow) || may_wait_for_a_place(call) || time_.now() - settling_time < call.back_at)
    return false;
  if (plan_.has_services && (!call.established() || call.flow.client == Address::of(blockable_source)) &&
      !(all_have_lasted(survey_.in_touch, plan_.backends) && all_have_lasted(survey_.in_touch, plan_.fleet.balancers)))
    return false;
  if (call.established() && !call.gone) {
    return all_have_lasted(survey_.served, {call.backend}) ||
           (goes_by_stamp(call) && all_have_lasted(survey_.carried, {call.backend}));
  }
  const bool needs_newest_set = call.gone || call.flow.service_port == second_port;
  return all_have_lasted(survey_.served, plan_.backends) &&
         (!needs_newest_set || all_have_lasted(survey_.in_touch, plan_.fleet.balancers));
}

bool CallChecker::all_have_lasted(const Streaks& streaks, const std::vector<Ipv4>& nodes) const {
  return std::ranges::all_of(
      nodes, [&](Ipv4 node) { return streaks.at(number_of(node)).has_lasted(settling_time, time_.now()); });
}

void CallChecker::end(Call& call) {
  call.gone = call.released = true;
  gone_unstamped_ += goes_by_stamp(call) ? 0 : 1;
  call.recorded = call.accepted_at <= time_.now() - recording_time(plan_) &&
                  survey_.keeps_up.at(number_of(call.backend)).has_lasted(recording_time(plan_), time_.now());
}

void CallChecker::aborted(Tag tag) {
  if (calls_[tag].held) end(calls_[tag]);
}

void CallChecker::closed_on_a_word(Ipv4 backend, uint32_t server_isn) {
  for (Call& call : calls_) {
    const auto answer = call.answers.find(server_isn);
    if (answer != call.answers.end() && answer->second == backend) call.answers.erase(answer);
  }
}

void CallChecker::lost_records(Ipv4 backend) {
  for (Call& call : calls_) call.recorded = call.recorded && call.backend != backend;
}

void CallChecker::may_lose_id(Ipv4 backend) {
  for (Call& call : calls_) call.keeps_id = call.keeps_id && call.backend != backend;
  leaving_.at(number_of(backend)) = true;
}

void CallChecker::was_reset(Tag tag) {
  if (calls_[tag].held) throw Violation(1, "call {} was reset while {} held it", tag, calls_[tag].backend);
  if (calls_[tag].crashed) ++tally_["calls reset after a reboot"];
  failed(tag, "was reset");
}

void CallChecker::drew_reset(Tag tag, Ipv4 backend) const {
  if (calls_[tag].held) throw Violation(1, "{} reset call {}, which {} holds", backend, tag, calls_[tag].backend);
}

void CallChecker::lost_sockets(Ipv4 backend) {
  for (Call& call : calls_) call.held = call.held && call.backend != backend;
}

void CallChecker::failed(Tag tag, std::string_view how) {
  if (promised(tag)) throw Violation(1, "call {} to {} {}", tag, calls_[tag].backend, how);
  ++tally_[calls_[tag].established() ? "calls lost to a crash, a deadline or a forced removal" : "handshakes failed"];
}

const CallChecker::Call* CallChecker::owned_elsewhere(const Packet& packet, Ipv4 backend) const {
  const Call& call = calls_[packet.window];
  return !packet.opens() && call.established() && call.backend != backend ? &call : nullptr;
}

void CallChecker::reached_gate(const Packet& packet, Ipv4 backend) {
  if (calls_[packet.window].foreign) ++tally_["packets with a foreign timestamp"];
  const Call* call = owned_elsewhere(packet, backend);
  if (call == nullptr) return;
  if (is_alias(call->backend) && plan_.endpoints.at(call->backend).node == backend) {
    ++tally_["packets for an endpoint that its node's own gate took"];
  } else if (call->foreign) {
    ++tally_[call->crashed ? "packets that a foreign timestamp sent to another gate after a crash"
                           : "packets that a foreign timestamp sent to another gate"];
  } else if (call->crashed) {
    throw Violation(3, "a packet of call {} to the crashed {} was sent to {}", packet.window, call->backend, backend);
  } else {
    ++tally_["other packets sent to another gate"];
  }
}

void CallChecker::reached_kernel(const Packet& packet, Ipv4 backend) {
  if (const Call* call = owned_elsewhere(packet, backend)) {
    throw Violation(1, "a packet of call {} to {} was delivered to {}", packet.window, call->backend, backend);
  }
}

void CallChecker::release_handshakes(Ipv4 backend) {
  for (Call& call : calls_) std::erase_if(call.answers, [&](const auto& answer) { return answer.second == backend; });
}

void CallChecker::release_for_removals() {
  for (Call& call : calls_) {
    if (services_.may_be_closing(call.flow)) call.answers.clear();
    if (services_.may_be_gone(call.flow)) call.released = true;
  }
}

void CallChecker::release_all(Ipv4 backend) {
  release_handshakes(backend);
  lost_sockets(backend);
  for (Call& call : calls_) call.released = call.released || call.backend == backend;
}

void CallChecker::give_up(Ipv4 backend) {
  given_up_.at(number_of(backend)) = true;
  for (Call& call : calls_) {
    for (const auto& [server_isn, answerer] : call.answered_by) {
      if (answerer == backend) call.forsaken.insert(server_isn);
    }
  }
  release_all(backend);
}

void CallChecker::crashed(Ipv4 backend) {
  overflowed_.erase(backend);
  for (Call& call : calls_) {
    if (call.held && call.backend == backend) end(call);
  }
  release_all(backend);
  for (Call& call : calls_) call.crashed = call.crashed || call.backend == backend;
}

}  // namespace hover::sim
