#include "balancer/claim_index.hpp"

#include <functional>
#include <numeric>

namespace hover {
namespace {

// Of each kind of upkeep. All the buckets take five seconds.
constexpr uint32_t buckets_per_tick = 512;

// A bucket's filter is written again once about one in 25 of the claims in it are stale.
constexpr size_t bytes_per_stale_claim = 48;
constexpr uint8_t queued_for_tidying = UINT8_MAX;

HOVER_INLINE FilterEntry entry_for(Claim claim, BackendId gate) {
  return claim.is_whole_bucket() ? FilterEntry::whole_bucket(claim, gate) : FilterEntry::exact(claim);
}

}  // namespace

// Each claim lands in three places far from the last one's. Asking for a page's worth at once overlaps the misses.
// It must be inlined, or g++ sees a function with no effect and drops the call.
HOVER_INLINE void ClaimIndex::prefetch(std::span<const Claim> claims) const {
  for (const Claim claim : claims) {
    __builtin_prefetch(&buckets_[claim.bucket()]);
    __builtin_prefetch(&filter_word_of(view_, {claim.bits}));
  }
  for (const Claim claim : claims) buckets_[claim.bucket()].prefetch();
}

ClaimCursor ClaimIndex::await(BackendId gate) {
  claimants_[index_of(gate)].told_below = 0;
  outline_.begin();
  view_.tables().unfiltered_buckets.set(outline_.buckets());
  return {.copy_from = ClaimCursor::packed | (outline_.is_whole() ? ClaimCursor::outline : 0)};
}

void ClaimIndex::apply(BackendId gate, const ClaimPage& page) {
  if (page.kind == PageKind::snapshot_start || page.kind == PageKind::outline) forget(gate);
  claimants_[index_of(gate)].told_below = page.next.told_below();
  if (page.kind == PageKind::outline) return outline_.add(gate, page.packed);
  if (page.kind == PageKind::delta) {
    prefetch(page.held);
    prefetch(page.released);
    for (const Claim claim : page.held) hold(gate, claim);
    for (const Claim claim : page.released) release(gate, claim);
    return;
  }
  unpacked_ = page.held;
  read_gaps(page.packed, [&](uint32_t number) { unpacked_.push_back({number << 1}); });
  append(gate, unpacked_);
}

void ClaimIndex::forget(BackendId gate) {
  Claimant& claimant = claimants_[index_of(gate)];
  claimant.told_below = ClaimCursor::complete;
  if (!claimant.has_claimed) return;
  claimant = {.generation = static_cast<uint8_t>((claimant.generation + 1) % generations)};
  buckets_to_sweep_ = Claim::buckets;
}

void ClaimIndex::tick() {
  if (outline_.is_open()) narrow_outline();
  const auto is_void = [&](ClaimBucket::Holder holder) {
    return holder != holder_for(backend_id(holder / generations));
  };
  for (uint32_t done = 0; done < buckets_per_tick && buckets_to_sweep_ > 0; ++done, --buckets_to_sweep_) {
    sweep_cursor_ = (sweep_cursor_ + 1) % Claim::buckets;
    buckets_[(sweep_cursor_ + 1) % Claim::buckets].prefetch();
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

// A silent gate is not waited for, here as in catching up.
void ClaimIndex::narrow_outline() {
  uint64_t told_below = ClaimCursor::complete;
  for (uint32_t index = 0; index < max_backends; ++index) {
    if (!view_.tables().route(backend_id(index)).silent)
      told_below = std::min(told_below, claimants_[index].told_below);
  }
  outline_.drop_below(told_below);
  view_.tables().unfiltered_buckets.set(outline_.buckets());
}

ClaimBucket::Holder ClaimIndex::holder_for(BackendId gate) const {
  return index_of(gate) * generations + claimants_[index_of(gate)].generation;
}

// A snapshot names each claim once, which spares a starting balancer the search.
void ClaimIndex::append(BackendId gate, std::span<const Claim> claims) {
  const auto for_each_bucket = [&](auto visit) __attribute__((always_inline)) {
    for (auto first = claims.begin(), last = first; first != claims.end(); first = last) {
      last = std::find_if(first, claims.end(), [&](Claim claim) { return claim.bucket() != first->bucket(); });
      visit(buckets_[first->bucket()], std::span(first, last));
    }
  };
  for (const Claim claim : claims) __builtin_prefetch(&buckets_[claim.bucket()]);
  for_each_bucket([&](const ClaimBucket& bucket, auto /*own*/)
                      __attribute__((always_inline)) { bucket.prefetch_end(); });
  note_added(gate, claims);
  for_each_bucket([&](ClaimBucket& bucket, std::span<const Claim> own) {
    bucket.append(holder_for(gate), own);
    ++editions_[own.front().bucket()];
  });
}

void ClaimIndex::hold(BackendId gate, Claim claim) {
  if (!buckets_[claim.bucket()].insert(holder_for(gate), claim)) return;
  ++editions_[claim.bucket()];
  note_added(gate, {&claim, 1});
}

void ClaimIndex::release(BackendId gate, Claim claim) {
  ClaimBucket& bucket = buckets_[claim.bucket()];
  if (!bucket.erase(holder_for(gate), claim)) return;
  --size_;
  uint8_t& losses = losses_[claim.bucket()];
  if (losses < std::min<size_t>(bucket.size() / bytes_per_stale_claim, queued_for_tidying - 1)) {
    ++losses;
  } else {
    mark_untidy(claim.bucket());
  }
}

void ClaimIndex::note_added(BackendId gate, std::span<const Claim> claims) {
  size_ += claims.size();
  claimants_[index_of(gate)].has_claimed |= !claims.empty();
  for (const Claim claim : claims) {
    const FilterEntry entry = entry_for(claim, gate);
    Shared<uint64_t>& word = filter_word_of(view_, entry);
    word.set(word.get() | entry.mask);
  }
}

size_t ClaimIndex::capacity() const {
  return std::transform_reduce(buckets_.begin(), buckets_.end(), size_t{}, std::plus(),
                               std::mem_fn(&ClaimBucket::capacity));
}

void ClaimIndex::mark_untidy(uint32_t bucket) {
  if (std::exchange(losses_[bucket], queued_for_tidying) != queued_for_tidying) untidy_.push_back(bucket);
}

// A Bloom filter cannot unset a bit, but each of its words is made from the claims of one bucket alone.
void ClaimIndex::rewrite_filter(uint32_t bucket) {
  const uint32_t filter_bits = view_.tables().filter_bits;
  const uint32_t count = 1U << (filter_bits - Claim::bucket_bits);
  std::array<uint64_t, 256> words;  // Not zeroed, since only `count` of them are used.
  std::fill_n(words.begin(), count, 0);
  buckets_[bucket].for_each([&](ClaimBucket::Holder holder, ClaimBucket::Mark mark) {
    const FilterEntry entry = entry_for(ClaimBucket::claim_of(bucket, mark), backend_id(holder / generations));
    words[entry.place >> (32 - filter_bits) & (count - 1)] |= entry.mask;
  });
  for (uint32_t i = 0; i < count; ++i) {
    Shared<uint64_t>& word = view_.filter_word(bucket * count + i);
    if (word.get() != words[i]) word.set(words[i]);
  }
}

}  // namespace hover
