#include "balancer/lookups/tracking.hpp"

#include <algorithm>
#include <ranges>

namespace hover {
namespace {

// Small tables are swept once a second.
constexpr uint32_t most_buckets_per_second = 10'000;
constexpr Duration time_to_claim = 5s;
constexpr size_t most_suspects = 65'536;
constexpr size_t most_verdicts_per_tick = 1'024;

bool is_claimed(const ClaimIndex& claims, Tracked entry) {
  bool claimed = false;
  claims.for_each_claimant(
      entry.hash_high(), [&](BackendId gate, bool exact) { claimed = claimed || (exact && gate == entry.backend()); });
  return claimed;
}

// What lies between the same gate's last entry and this one is no other backend's, and the client may send it again.
Tracked with_slack_since(Tracked last, Tracked fresh) {
  const auto low_half = static_cast<uint32_t>(fresh.word);
  const int steps = last && last.backend() == fresh.backend() ? last.seq_steps_to(low_half) : 0;
  fresh.word ^= low_half ^ (low_half - (static_cast<uint32_t>(std::clamp(steps, 0, Tracked::max_steps)) << 16));
  return fresh;
}

}  // namespace

void track(const TableView& view, const ClaimIndex& claims, FlowHash hash, Tracked fresh) {
  TrackingBucket& bucket = bucket_of(view, hash);
  const auto ways = std::views::iota(0U, TrackingBucket::ways);
  const auto first_that = [&](auto test) {
    return std::ranges::find_if(ways, [&](uint32_t way) { return test(bucket.get(way)); });
  };
  auto victim = first_that([&](Tracked entry) { return !entry || entry.hash_high() == hash.high(); });
  if (victim != ways.end()) fresh = with_slack_since(bucket.get(*victim), fresh);
  if (victim == ways.end()) victim = first_that([&](Tracked entry) { return !is_claimed(claims, entry); });
  if (fresh.is_foreign()) view.tables().foreign_flows.add(hash);
  bucket.set(victim == ways.end() ? remix(hash.bits + fresh.word) % TrackingBucket::ways : *victim, fresh);
}

void EntrySweep::tick(Duration elapsed, Instant claims_heard_at, Instant now) {
  for (size_t judged = 0; judged < most_verdicts_per_tick && !suspects_.empty(); ++judged, suspects_.pop_front()) {
    const auto& [bucket, way, entry, found_at] = suspects_.front();
    if (found_at + time_to_claim >= claims_heard_at) break;
    // A silent gate may hold connections that it has had no chance to claim.
    if (!view_.tables().route(entry.backend()).silent && !is_claimed(claims_, entry))
      (void)view_.bucket(bucket).words[way].replace(entry.word, entry.outdated().word);
  }
  const uint32_t buckets = view_.tables().tracking_buckets;
  if (suspects_.size() < most_suspects) buckets_due_ += std::min(buckets, most_buckets_per_second) * (elapsed / 1.0s);
  for (; buckets_due_ >= 1; --buckets_due_) {
    next_bucket_ = (next_bucket_ + 1) % buckets;
    for (uint32_t way = 0; way < TrackingBucket::ways; ++way) {
      const Tracked entry = view_.bucket(next_bucket_).get(way);
      if (entry.is_current() && !is_claimed(claims_, entry)) suspects_.push_back({next_bucket_, way, entry, now});
    }
  }
}

}  // namespace hover
