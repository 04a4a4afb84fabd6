#include "balancer/obituaries.hpp"

namespace hover {

void Obituaries::take(Ipv4 heir, const Obituary& obituary, Instant now) {
  constexpr size_t most_heirs = 8;  // Each boot has two.
  auto& heirs = heirs_[obituary.id];
  if (heirs.size() < most_heirs || heirs.contains(heir)) heirs[heir] = now;
}

void Obituaries::refer(BackendId gate, const Orphan& orphan) {
  const auto found = heirs_.find(gate);
  if (found == heirs_.end() || !referrals_.spend()) return;
  for (const auto& [heir, heard_at] : found->second) unsent_[heir].push_back(orphan);
}

void Obituaries::tick(Duration elapsed, Instant now) {
  referrals_.earn(elapsed);
  for (auto& [heir, orphans] : std::exchange(unsent_, {})) channel_.send(heir, Query{.unowned = std::move(orphans)});
  if (now < forget_at_) return;
  forget_at_ = now + Obituary::longest_interval;
  for (auto& [gate, heirs] : heirs_)
    absl::erase_if(heirs, [&](const auto& heir) { return now - heir.second > 4 * Obituary::longest_interval; });
  absl::erase_if(heirs_, [](const auto& gate) { return gate.second.empty(); });
}

}  // namespace hover
