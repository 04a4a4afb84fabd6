#include "balancer/resets/clearing.hpp"

namespace hover {
namespace {

constexpr size_t most_pending = 4'096;

}  // namespace

// A question's serial is its request's number and its flow's place.
void Clearing::take(const Received& message, const AskResetCheck& ask, Instant now) {
  if (pending_.size() == most_pending) return;
  if (begun_ == 0) begun_ = now.time_since_epoch() / 1us;  // So that no answer to an earlier process fits.
  const uint64_t number = ++begun_;
  Pending pending{message.from, message.via, {ask.serial}, now + AskResetCheck::patience};
  for (uint32_t place = 0; place < ask.flows.size(); ++place) {
    const auto consider = [&](BackendId gate) {
      const Route route = tables_.route(gate);
      if (!route.next_hop) return;
      if (route.silent) {
        pending.answer.in_doubt |= 1U << place;
        return;
      }
      pending.awaited.emplace_back(gate, place);
      questions_.add(gate, {.serial = number * AskResetCheck::max_flows + place, .flow = ask.flows[place]});
    };
    const FlowHash hash = hash_flow(tables_.key, ask.flows[place]);
    claims_.for_each_claimant(hash, [&](BackendId gate, bool exact) {
      if (exact) consider(gate);
    });
    if (tables_.is_unfiltered(hash)) pending.answer.in_doubt |= 1U << place;
  }
  if (pending.awaited.empty()) return reply(pending);
  pending_.emplace(number, std::move(pending));
}

void Clearing::take(BackendId gate, const LookupAnswer& answer) {
  const auto found = pending_.find(answer.serial / AskResetCheck::max_flows);
  const uint32_t place = answer.serial % AskResetCheck::max_flows;
  if (found == pending_.end() || std::erase(found->second.awaited, std::pair(gate, place)) == 0) return;
  Pending& pending = found->second;
  if (answer.is_live() || answer.ownership == Ownership::unsure) pending.answer.in_use |= 1U << place;
  if (!pending.awaited.empty()) return;
  reply(pending);
  pending_.erase(found);
}

void Clearing::tick(Instant now) {
  questions_.send_all();
  for (; !pending_.empty() && pending_.begin()->second.until <= now; pending_.erase(pending_.begin()))
    reply(pending_.begin()->second);
}

void Clearing::reply(Pending& pending) {
  for (const auto& [gate, place] : pending.awaited) pending.answer.in_doubt |= 1U << place;
  channel_.send(pending.heir, Answers{.reset_check = pending.answer}, pending.via);
}

}  // namespace hover
