#include "gate/drain/permit_seeker.hpp"

namespace hover {
namespace {

constexpr Duration retry_interval = 500ms;
constexpr Duration neighbour_memory = 5s;
// Most first questions are answered. Later ones go through 48 balancers in 3 s.
constexpr size_t first_relays = 1;
constexpr size_t later_relays = 8;

}  // namespace

PermitSeeker::PermitSeeker(Ipv4 self, const FleetConfig& config, Channel& channel, uint64_t secret)
    : self_(self),
      controllers_(config.controllers),
      balancers_(config.balancers),
      channel_(channel),
      secret_(secret),
      turn_(self.value) {}

AskDrain PermitSeeker::pose(uint64_t drain, Duration deadline, Instant now) {
  ask_at_ = now + retry_interval;
  std::erase_if(unanswered_, [&](const Asked& asked) { return now >= asked.at + word_life; });

  AskDrain ask{{.gate = self_,
                .drain = drain,
                .deadline_s = static_cast<uint32_t>(deadline / 1s),
                .nonce = digest(encode(std::array{secret_, ++asked_}))},
               {},
               drain_date_};
  unanswered_.push_back({ask.question, now});
  return ask;
}

void PermitSeeker::seek_shedding(Ipv4 controller, Instant now) {
  if (now >= ask_at_) channel_.send(controller, Quorum{.ask_drain = pose(rebalancing, {}, now)});
}

void PermitSeeker::seek(uint64_t drain, Duration deadline, Instant now, Way way) {
  if (now < ask_at_) return;
  const size_t relays = way == Way::direct ? 0 : unanswered_.empty() ? first_relays : later_relays;
  const AskDrain ask = pose(drain, deadline, now);
  if (!controllers_.empty())
    channel_.send(controllers_[(self_.value + asked_) % controllers_.size()], Quorum{.ask_drain = ask});
  const std::vector<Ipv4> nodes = neighbours(now);
  for (size_t sent = 0; sent < std::min(relays, nodes.size()); ++sent)
    channel_.send(nodes[turn_++ % nodes.size()], Quorum{.ask_drain = ask});
}

void PermitSeeker::repeat(Ipv4 node) {
  if (!unanswered_.empty())
    channel_.send(node, Quorum{.ask_drain = AskDrain{unanswered_.back().question, {}, drain_date_}});
}

void PermitSeeker::take(const DrainStands& word, std::span<const VerifyingKey> keys, Instant now) {
  const auto asked = std::ranges::find(unanswered_, word.question, &Asked::question);
  if (asked == unanswered_.end() || now >= asked->at + word_life) return;
  if (!signed_by_any(keys, word_for(word.question, word.shedding), word.signature)) return;
  vouched_ = word.question.drain;
  shedding_ = word.shedding;
  good_until_ = asked->at + word_life;
  ask_at_ = std::max(ask_at_, asked->at + word_life / 2);
  unanswered_.erase(unanswered_.begin(), std::next(asked));
}

std::vector<Ipv4> PermitSeeker::neighbours(Instant now) {
  std::erase_if(heard_at_, [&](const auto& entry) { return now - entry.second > neighbour_memory; });
  std::vector<Ipv4> nodes;
  nodes.reserve(heard_at_.size());
  for (const auto& [node, heard_at] : heard_at_) nodes.push_back(node);
  return nodes.empty() ? balancers_ : nodes;
}

}  // namespace hover
