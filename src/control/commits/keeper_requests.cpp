// The part of Keeper in which requests wait.
#include "control/commits/keeper.hpp"

namespace hover {
namespace {

constexpr Duration longest_election = 2s;
constexpr Duration least_patience = 500ms;  // No sender is expected to give up sooner.
constexpr size_t max_waiting = 4096;

Outcome unavailable(std::string reason) { return {.effect = {Ruling::unavailable, std::move(reason)}}; }

}  // namespace

void Keeper::submit(Ticket ticket, std::optional<Change> change, Instant now) {
  if (waiting_.size() >= max_waiting) {
    finished_.push_back({ticket, std::move(change), unavailable("too many requests are waiting; send it again"), now});
    return;
  }
  // This controller's own retries need an id as much as a client's do.
  if (change && change->request_id.empty()) change->request_id = new_request_id();
  // A read that waits in vain holds up its client's others, and a backup may be among those.
  const bool in_vain = failing_since_ && now - *failing_since_ > longest_election;
  const Instant deadline =
      change ? std::min(now + change_patience, change->expires) : now + (in_vain ? Duration{} : read_patience);
  waiting_.push_back({ticket, std::move(change), now, deadline});
}

void Keeper::finish(const std::function<bool(const Request&)>& is_confirmed) {
  std::erase_if(waiting_, [&](Request& request) {
    std::optional<Outcome> outcome = std::exchange(request.outcome, std::nullopt);
    if (!outcome || !is_confirmed(request)) return false;
    answer(request, std::move(*outcome));
    return true;
  });
}

std::vector<Keeper::Finished> Keeper::take_finished(Instant now) {
  std::erase_if(waiting_, [&](Request& request) {
    if (now < request.deadline) return false;
    answer(request, unavailable(why_unavailable(now)));
    return true;
  });
  return std::exchange(finished_, {});
}

std::string Keeper::why_unavailable(Instant now) const {
  if (current(now) && lost_) {
    return "the store is behind the balancers and their set has not been fetched; check the network and the set's keys";
  }
  if (current(now) && version().epoch == 0 && !may_found_) {
    return "the store is empty and no balancer has a set; restore a backup, or start a new fleet with --bootstrap";
  }
  std::string why = trouble(now).empty() ? "" : fmt::format("this controller {}", trouble(now));
  if (current(now) && !why.empty()) return why;
  return fmt::format("no quorum of controllers answered in time; send the request again with the same request_id{}",
                     why.empty() ? "" : " (" + why + ")");
}

std::optional<uint64_t> Keeper::fence_for(const Change& change, Instant now) const {
  const bool is_guarded = change.as_of != UINT64_MAX || change.expires != Instant::max();
  if (is_guarded || !change.sent_after || now - *change.sent_after < least_patience) return std::nullopt;
  return milestones_.reached_at(*change.sent_after);
}

Outcome Keeper::as_late(Outcome outcome) {
  if (outcome.effect.ruling != Ruling::overtaken) return outcome;
  return unavailable(
      "the request or its connection has waited, and it could undo a change that was made meanwhile; send it again if "
      "it stands, or give as_of");
}

std::string Keeper::new_request_id() { return fmt::format("{:016x}/{}", seed_, ++requests_made_); }

}  // namespace hover
