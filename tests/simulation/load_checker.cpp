#include "simulation/load_checker.hpp"

#include "fleet/base/text.hpp"

namespace hover::sim {
namespace {

constexpr Duration window = 5s;
constexpr Duration quiet_interval = 100ms;  // Between the polls of one gate, in a fleet of up to ten.
constexpr int most_asks = 3;

}  // namespace

void LoadChecker::has_members(size_t members, Instant now) {
  if (!members_.empty()) members_.back().until = now;
  members_.push_back({members, Instant::max()});
}

void LoadChecker::sends(const Datagram& datagram, Instant now) {
  Envelope envelope;
  Reader(datagram.bytes).read(envelope);
  const bool relayed = envelope.from != balancer_;
  if (relayed) ++tally_["messages relayed"];
  if (envelope.type == Poll::type || envelope.type == PollAnswer::type) count_poll(relayed, now);
  if (envelope.type == Query::type && !relayed) {
    const auto query = std::get<Query>(peek(datagram.bytes).value().message);
    for (const Lookup& lookup : query.lookups) {
      // One that clears a 5-tuple for an heir is about no packet, and is asked once.
      if (lookup.proof != Proof::none || lookups_.contains(lookup.serial)) count_question(envelope.to, lookup);
    }
  }
}

void LoadChecker::count_poll(bool relayed, Instant now) {
  (relayed ? relays_ : polls_).push_back(now);
  for (std::deque<Instant>* sent : {&polls_, &relays_}) {
    while (!sent->empty() && sent->front() <= now - window) sent->pop_front();
  }
  while (!members_.empty() && members_.front().until <= now - window) members_.pop_front();
  const size_t members = members_.empty() ? 0 : std::ranges::max(members_, {}, &Members::count).count;
  const size_t quiet = std::max<size_t>(members, 1) * (window / quiet_interval);
  // One whose own polls are at their quiet rate has no trouble, and may be its peers' only way to the gates.
  const bool is_calm = polls_.size() <= quiet + quiet / 20;
  if (is_calm && relays_.size() <= 2 * quiet * peers_) return;  // Each peer's quiet polls, and their answers.
  if (polls_.size() + relays_.size() <= 2 * quiet) return;
  throw Violation(Violation::budget, "{} sent {} polls and relays in 5 s, and sends {} when all is quiet", balancer_,
                  polls_.size() + relays_.size(), quiet);
}

void LoadChecker::count_question(Ipv4 gate, const Lookup& lookup) {
  const int asks = ++asks_[{lookups_.at(lookup.serial), gate}];
  if (asks == most_asks) ++tally_["gates that a lookup asked three times"];
  if (asks > most_asks) {
    throw Violation(Violation::budget, "{} asked {} about port {} {} times", balancer_, gate, lookup.flow.client_port,
                    asks);
  }
}

}  // namespace hover::sim
