#include "balancer/resets/death_notices.hpp"

#include <absl/container/btree_set.h>

namespace hover {

void DeathNotices::take(Ipv4 heir, const DeathNotice& death_notice, Instant now) {
  constexpr size_t most_heirs = size_t{6} * ListPart::most;  // Each part of each boot has two.
  auto& heirs = heirs_[death_notice.id];
  if (heirs.size() == most_heirs && !heirs.contains(heir)) return;
  Heard& heard = heirs.try_emplace(heir, Heard{now, death_notice.part}).first->second;
  heard.at = now;
  if (heard.part != death_notice.part) heard.part.reset();
}

void DeathNotices::refer(BackendId gate, const Orphan& orphan) {
  const auto found = heirs_.find(gate);
  if (found == heirs_.end() || !referrals_.spend()) return;
  const FlowHash hash = hash_flow(key_, orphan.flow);
  for (const auto& [heir, heard] : found->second) {
    if (heard.part && !heard.part->includes(hash)) continue;
    std::vector<Orphan>& unsent = unsent_[heir];
    if (unsent.empty()) turns_.push_back(heir);
    unsent.push_back(orphan);
  }
}

void DeathNotices::refer_to_all(const Orphan& orphan) {
  if (!guesses_.spend(static_cast<double>(heirs_.size()))) return;
  std::vector<BackendId> gates;
  gates.reserve(heirs_.size());
  for (const auto& [gate, heirs] : heirs_) gates.push_back(gate);
  std::ranges::sort(gates);  // So that a simulation can be replayed.
  for (const BackendId gate : gates) refer(gate, orphan);
}

void DeathNotices::ask_heirs(const Lookup& question) {
  constexpr double heirs_per_boot = 2;
  if (!questions_.spend(heirs_per_boot * static_cast<double>(heirs_.size()))) return;
  const FlowHash hash = hash_flow(key_, question.flow);
  absl::btree_set<Ipv4> all;
  for (const auto& [gate, heirs] : heirs_) {
    for (const auto& [heir, heard] : heirs) {
      if (!heard.part || heard.part->includes(hash)) all.insert(heir);
    }
  }
  for (const Ipv4 heir : all) channel_.send(heir, Query{.recalls = {question}});
}

void DeathNotices::tick(Duration elapsed, Instant now) {
  referrals_.earn(elapsed);
  guesses_.earn(elapsed);
  questions_.earn(elapsed);
  for (size_t turn = 0; turn < turns_per_tick && !turns_.empty(); ++turn, turns_.pop_front())
    channel_.send(turns_.front(), Query{.unowned = std::move(unsent_.extract(turns_.front()).mapped())});
  if (now < forget_at_) return;
  forget_at_ = now + DeathNotice::longest_interval;
  for (auto& [gate, heirs] : heirs_)
    absl::erase_if(heirs, [&](const auto& heir) { return now - heir.second.at > 4 * DeathNotice::longest_interval; });
  absl::erase_if(heirs_, [](const auto& gate) { return gate.second.empty(); });
}

}  // namespace hover
