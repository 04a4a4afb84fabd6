#include "balancer/claims/claim_shard.hpp"

#include <functional>
#include <numeric>
#include <utility>

namespace hover {
namespace {

// Of each kind of host repair. All the buckets take five seconds.
constexpr uint32_t buckets_per_tick = ClaimShard::buckets / 512;

// Snapshots pass through the shards one after another, and each would keep room for a whole tick's claims.
constexpr size_t most_kept_room = 16'384;

// A bucket's filter is written again once about one in 25 of the claims in it are stale.
constexpr size_t bytes_per_stale_claim = 48;
constexpr uint8_t queued_for_tidying = UINT8_MAX;

HOVER_INLINE FilterEntry entry_for(Claim claim, ClaimShard::Holder holder) {
  return claim.is_whole_bucket() ? FilterEntry::whole_bucket(claim, ClaimShard::gate_of(holder))
                                 : FilterEntry::exact(claim);
}

}  // namespace

// Each claim lands in three places far from the last one's. Asking for them some claims ahead overlaps the misses.
// It must be inlined, or g++ sees a function with no effect and drops the call.
HOVER_INLINE void ClaimShard::prefetch_after(size_t done, Change change) const {
  const size_t lead = change == Change::append ? 64 : 4;  // A snapshot's claims come many to a bucket.
  if (done + 2 * lead >= queued_.size()) return;
  const Claim later = queued_[done + 2 * lead];
  __builtin_prefetch(&bucket_of(later));
  if (change != Change::release) __builtin_prefetch(&filter_word_of(view_, {later.bits}));
  const ClaimBucket& soon = bucket_of(queued_[done + lead]);
  change == Change::append ? soon.prefetch_end() : soon.prefetch();
}

void ClaimShard::settle() {
  auto next = queued_.cbegin();
  for (const auto [holder, size, change] : batches_) {
    for (const auto end = next + size; next != end;) {
      prefetch_after(next - queued_.cbegin(), change);
      const auto first = next++;
      if (change == Change::append) {
        next = std::find_if(next, end, [&](Claim claim) { return claim.bucket() != first->bucket(); });
        append(holder, {first, next});
      } else {
        change == Change::hold ? hold(holder, *first) : release(holder, *first);
      }
    }
  }
  queued_.clear();
  if (queued_.capacity() > most_kept_room) queued_.shrink_to_fit();
  batches_.clear();
}

void ClaimShard::tidy(std::span<const uint8_t> generation_of) {
  const auto is_void = [&](Holder holder) { return holder % generations != generation_of[holder / generations]; };
  for (uint32_t done = 0; done < buckets_per_tick && buckets_to_sweep_ > 0; ++done, --buckets_to_sweep_) {
    sweep_cursor_ = (sweep_cursor_ + 1) % buckets;
    buckets_[(sweep_cursor_ + 1) % buckets].prefetch();
    const size_t erased = buckets_[sweep_cursor_].erase_holders(is_void);
    size_ -= erased;
    if (erased != 0) mark_untidy(sweep_cursor_);
  }
  for (uint32_t done = 0; done < buckets_per_tick && !untidy_.empty(); ++done, untidy_.pop_front()) {
    buckets_[untidy_.front()].prefetch();
    buckets_[untidy_.front()].trim();
    rewrite_filter(untidy_.front());
    losses_[untidy_.front()] = 0;
  }
}

size_t ClaimShard::capacity() const {
  return std::transform_reduce(buckets_.begin(), buckets_.end(), size_t{}, std::plus(),
                               std::mem_fn(&ClaimBucket::capacity));
}

// The claims are of one bucket, as in note_added().
void ClaimShard::append(Holder holder, std::span<const Claim> claims) {
  buckets_[place_of(claims.front())].append(holder, claims);
  note_added(holder, claims);
}

void ClaimShard::hold(Holder holder, Claim claim) {
  if (buckets_[place_of(claim)].insert(holder, claim)) note_added(holder, {&claim, 1});
}

void ClaimShard::release(Holder holder, Claim claim) {
  ClaimBucket& bucket = buckets_[place_of(claim)];
  if (!bucket.erase(holder, claim)) return;
  --size_;
  uint8_t& losses = losses_[place_of(claim)];
  if (losses < std::min<size_t>(bucket.size() / bytes_per_stale_claim, queued_for_tidying - 1)) {
    ++losses;
  } else {
    mark_untidy(place_of(claim));
  }
}

void ClaimShard::note_added(Holder holder, std::span<const Claim> claims) {
  size_ += claims.size();
  ++editions_[place_of(claims.front())];
  for (const Claim claim : claims) {
    const FilterEntry entry = entry_for(claim, holder);
    Shared<uint64_t>& word = filter_word_of(view_, entry);
    word.set(word.get() | entry.mask);
  }
}

void ClaimShard::mark_untidy(uint32_t place) {
  if (std::exchange(losses_[place], queued_for_tidying) != queued_for_tidying) untidy_.push_back(place);
}

// A Bloom filter cannot unset a bit, but each of its words is made from the claims of one bucket alone.
void ClaimShard::rewrite_filter(uint32_t place) {
  const uint32_t bucket = first_bucket_ + place;
  const uint32_t filter_bits = view_.tables().filter_bits;
  const uint32_t used = 1U << (filter_bits - Claim::bucket_bits);
  std::array<uint64_t, 256> words;  // Not zeroed, since most are not used.
  std::fill_n(words.begin(), used, 0);
  buckets_[place].for_each([&](Holder holder, ClaimBucket::Mark mark) {
    const FilterEntry entry = entry_for(ClaimBucket::claim_of(bucket, mark), holder);
    words[entry.place >> (32 - filter_bits) & (used - 1)] |= entry.mask;
  });
  for (uint32_t i = 0; i < used; ++i) {
    Shared<uint64_t>& word = view_.filter_word(bucket * used + i);
    if (word.get() != words[i]) word.set(words[i]);
  }
}

}  // namespace hover
