#include "control/drain/permit_signer.hpp"

#include "control/drain/permit_scope.hpp"

namespace hover {
namespace {

constexpr Duration read_interval = 100ms;
constexpr size_t most_copies = 10;
constexpr size_t gates_per_tick = 64;  // A few milliseconds of signing, which is all that a change may wait.

}  // namespace

void PermitSigner::ask(const Received& message, const AskDrain& ask) {
  if (ask.way_back.size() > max_word_relays || waiting_.size() >= max_backends) return;
  std::vector<Copy>& copies = waiting_[ask.question.gate];
  if (copies.size() == most_copies) copies.erase(copies.begin());
  copies.push_back({message.from, ask});
}

bool PermitSigner::begin_read(Instant now) {
  if (waiting_.empty() || !round_.empty() || now < read_at_) return false;
  round_.swap(waiting_);
  read_at_ = now + read_interval;
  return reading_ = true;
}

void PermitSigner::end_read(const SignedSet* confirmed, Duration fleet_deadline,
                            const std::function<bool(const AskDrain&)>& is_spared) {
  reading_ = false;
  Questions asked = std::exchange(round_, {});
  if (confirmed == nullptr) return;
  const PermitScopes permit_scopes(*confirmed, fleet_deadline);
  for (const Backend& entry : confirmed->set.backends) {
    const auto found = asked.find(entry.address);
    if (found == asked.end()) continue;
    const PermitScope permit_scope = permit_scopes.of(entry);
    std::erase_if(found->second, [&](const Copy& copy) {
      return !permit_scope.allows(copy.ask.question) || (is_spared && is_spared(copy.ask));
    });
    round_.insert(asked.extract(found));
  }
}

void PermitSigner::tick(const SigningKey& key, const std::function<std::optional<Shedding>(Ipv4)>& part_of) {
  for (size_t gates = 0; gates < gates_per_tick && !reading_ && !round_.empty(); ++gates) {
    const auto answered = round_.extract(round_.begin());
    const std::optional<Shedding> part = part_of ? part_of(answered.key()) : std::nullopt;
    std::optional<DrainStands> word;
    for (const auto& [from, ask] : answered.mapped()) {
      if (ask.question.drain == rebalancing && !part) continue;
      const Shedding shedding = part.value_or(Shedding{});
      if (!word || word->question != ask.question)
        word = DrainStands{ask.question, sign(key, word_for(ask.question, shedding)), {}, shedding};
      word->way_back = ask.way_back;
      channel_.send(from, Quorum{.drain_stands = word});
    }
  }
}

}  // namespace hover
