#include "balancer/claim_index.hpp"

#include <cwchar>
#include <functional>
#include <numeric>

namespace hover {
namespace {

// Of each kind of upkeep. All the buckets take five seconds.
constexpr uint32_t buckets_per_tick = 512;

constexpr size_t usual_bucket_claimants = 4;

// Doubling would leave a third of a balancer's memory unused.
size_t room_for(size_t cells) { return cells + cells / 8 + 4; }

FilterEntry entry_for(Claim claim, BackendId gate) {
  return claim.is_whole_bucket() ? FilterEntry::whole_bucket(claim, gate) : FilterEntry::exact(claim);
}

}  // namespace

// Each claim lands in three places far from the last one's. Asking for a page's worth at once overlaps the misses.
// It must be inlined, or g++ sees a function with no effect and drops the call.
HOVER_INLINE void ClaimIndex::prefetch(const std::vector<Claim>& claims) const {
  for (const Claim claim : claims) {
    __builtin_prefetch(&buckets_[claim.bucket()]);
    __builtin_prefetch(&filter_word_of(view_, {claim.bits}));
  }
  for (const Claim claim : claims) __builtin_prefetch(std::to_address(buckets_[claim.bucket()].end()));
}

void ClaimIndex::apply(BackendId gate, const ClaimPage& page) {
  if (page.kind == PageKind::snapshot_start) forget(gate);
  prefetch(page.held);
  for (const Claim claim : page.held) {
    // A snapshot names each claim once, which spares a starting balancer the search.
    if (page.kind != PageKind::delta || find(gate, claim) == nullptr) append(gate, claim);
  }
  prefetch(page.released);
  for (const Claim claim : page.released) {
    Cell* cell = find(gate, claim);
    if (cell == nullptr) continue;
    Bucket& cells = buckets_[claim.bucket()];
    *cell = cells.back();
    cells.pop_back();
    --size_;
    mark_untidy(claim.bucket());
  }
}

void ClaimIndex::expect(uint64_t connections) {
  const uint64_t most = uint64_t{8} << view_.tables().filter_bits;  // More than the fleet was sized for.
  const size_t mean = std::min(connections, most) / Claim::buckets;
  expected_cells_ = mean == 0 ? 0 : mean + usual_bucket_claimants;
}

void ClaimIndex::forget(BackendId gate) {
  Claimant& claimant = claimants_[index_of(gate)];
  if (!claimant.has_claimed) return;
  claimant = {.generation = static_cast<uint8_t>((claimant.generation + 1) % 16)};
  buckets_to_sweep_ = Claim::buckets;
}

void ClaimIndex::tick() {
  const auto is_void = [&](Cell cell) { return cell.generation() != claimants_[index_of(cell.gate())].generation; };
  for (uint32_t done = 0; done < buckets_per_tick && buckets_to_sweep_ > 0; ++done, --buckets_to_sweep_) {
    sweep_cursor_ = (sweep_cursor_ + 1) % Claim::buckets;
    const size_t erased = std::erase_if(buckets_[sweep_cursor_], is_void);
    size_ -= erased;
    if (erased != 0) mark_untidy(sweep_cursor_);
  }
  for (uint32_t done = 0; done < buckets_per_tick && !untidy_.empty(); ++done, untidy_.pop_front()) {
    Bucket& cells = buckets_[untidy_.front()];
    // Connections wander over all the buckets, so whatever spare room one may keep, in time they all do.
    if (cells.capacity() > room_for(room_for(cells.size())) || cells.empty()) cells.shrink_to_fit();
    rewrite_filter(untidy_.front());
    is_untidy_[untidy_.front()] = false;
  }
}

// A bucket has hundreds of cells in a large fleet, and the C library searches words with vector instructions.
ClaimIndex::Cell* ClaimIndex::find(BackendId gate, Claim claim) {
  static_assert(sizeof(Cell) == sizeof(wchar_t));
  Bucket& cells = buckets_[claim.bucket()];
  if (cells.empty()) return nullptr;
  const auto word = static_cast<wchar_t>(cell_for(gate, claim).word);
  return reinterpret_cast<Cell*>(std::wmemchr(reinterpret_cast<wchar_t*>(cells.data()), word, cells.size()));
}

ClaimIndex::Cell ClaimIndex::cell_for(BackendId gate, Claim claim) const {
  return {claim.bits << 18 | index_of(gate) << 4 | claimants_[index_of(gate)].generation};
}

void ClaimIndex::append(BackendId gate, Claim claim) {
  Bucket& bucket = buckets_[claim.bucket()];
  if (bucket.size() == bucket.capacity()) bucket.reserve(std::max(room_for(bucket.size()), expected_cells_));
  bucket.push_back(cell_for(gate, claim));
  ++size_;
  claimants_[index_of(gate)].has_claimed = true;
  const FilterEntry entry = entry_for(claim, gate);
  Shared<uint64_t>& word = filter_word_of(view_, entry);
  word.set(word.get() | entry.mask);
}

size_t ClaimIndex::capacity() const {
  return std::transform_reduce(buckets_.begin(), buckets_.end(), size_t{}, std::plus(), std::mem_fn(&Bucket::capacity));
}

void ClaimIndex::mark_untidy(uint32_t bucket) {
  if (!is_untidy_[bucket]) untidy_.push_back(bucket);
  is_untidy_[bucket] = true;
}

// A Bloom filter cannot unset a bit, but each of its words is made from the claims of one bucket alone.
void ClaimIndex::rewrite_filter(uint32_t bucket) {
  const uint32_t filter_bits = view_.tables().filter_bits;
  const uint32_t count = 1U << (filter_bits - Claim::bucket_bits);
  std::array<uint64_t, 256> words;  // Not zeroed, since only `count` of them are used.
  std::fill_n(words.begin(), count, 0);
  for (const Cell cell : buckets_[bucket]) {
    const FilterEntry entry = entry_for(cell.claim(bucket), cell.gate());
    words[(entry.place >> (32 - filter_bits)) % count] |= entry.mask;
  }
  for (uint32_t i = 0; i < count; ++i) {
    Shared<uint64_t>& word = view_.filter_word(bucket * count + i);
    if (word.get() != words[i]) word.set(words[i]);
  }
}

}  // namespace hover
