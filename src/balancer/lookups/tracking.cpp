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
      entry.key().hash(), [&](BackendId gate, bool exact) { claimed = claimed || (exact && gate == entry.backend()); });
  return claimed;
}

bool carries_on(Tracked last, Tracked fresh) {
  constexpr uint32_t window = Tracked::widest_window;
  return last.is_current() && last.backend() == fresh.backend() && last.has_seq_within(fresh.seq(), window, window) &&
         last.has_ack_within(fresh.ack(), window, window);
}

// A retransmission does not take the entry back.
Tracked carried_on(Tracked last, Tracked fresh) {
  const bool has_leapt = !last.fits({Proof::seq_and_ack, last.seq(), fresh.ack()});
  if (!has_leapt) fresh.numbers = fresh.moved_to({Proof::seq_and_ack, last.seq(), fresh.ack()}).numbers;
  return has_leapt || last.is_fast() ? fresh.made_fast() : fresh;
}

}  // namespace

bool track(const TableView& view, const ClaimIndex& claims, FlowHash hash, Tracked fresh) {
  TrackingBucket& bucket = bucket_of(view, hash);
  const auto ways = std::views::iota(0U, TrackingBucket::ways);
  const auto first_that = [&](auto test) {
    return std::ranges::find_if(ways, [&](uint32_t way) { return test(bucket.get(way)); });
  };
  auto victim = first_that([&](Tracked entry) { return entry.is_of(hash); });
  const bool is_same = victim != ways.end() && carries_on(bucket.get(*victim), fresh);
  if (is_same) fresh = carried_on(bucket.get(*victim), fresh);
  if (victim == ways.end()) victim = first_that([](Tracked entry) { return !entry; });
  if (victim == ways.end()) victim = first_that([&](Tracked entry) { return !is_claimed(claims, entry); });
  if (fresh.is_foreign()) view.tables().foreign_flows.add(hash);
  bucket.set(victim == ways.end() ? remix(hash.bits + fresh.numbers) % TrackingBucket::ways : *victim, fresh);
  return is_same;
}

void EntrySweep::tick(Duration elapsed, Instant claims_heard_at, Instant now) {
  for (size_t judged = 0; judged < most_verdicts_per_tick && !suspects_.empty(); ++judged, suspects_.pop_front()) {
    const auto& [bucket, way, entry, found_at] = suspects_.front();
    if (found_at + time_to_claim >= claims_heard_at) break;
    // A silent gate may hold connections that it has had no chance to claim.
    if (!view_.tables().route(entry.backend()).silent && !is_claimed(claims_, entry))
      view_.bucket(bucket).outdate(way, entry);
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
