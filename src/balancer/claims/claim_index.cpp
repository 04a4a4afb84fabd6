#include "balancer/claims/claim_index.hpp"

#include <numeric>

namespace hover {
namespace {

using Change = ClaimShard::Change;

// Fewer changes are not worth waking a thread for.
constexpr size_t least_to_spread = 2'048;
constexpr size_t most_queued = 256 << 10;

}  // namespace

ClaimIndex::ClaimIndex(const TableView& view) : view_(view) {
  shards_.reserve(ClaimShard::count);
  while (shards_.size() < ClaimShard::count) shards_.push_back(std::make_unique<ClaimShard>(view, shards_.size()));
}

ClaimCursor ClaimIndex::await(BackendId gate) {
  settle();
  claimants_[index_of(gate)].told_below = 0;
  outline_.begin();
  view_.tables().unfiltered_buckets.set(outline_.buckets());
  return {.copy_from = ClaimCursor::packed | (outline_.is_whole() ? ClaimCursor::outline : 0)};
}

// A snapshot names each claim once, which spares a starting balancer the search.
void ClaimIndex::apply(BackendId gate, const ClaimPage& page) {
  if (page.kind == PageKind::snapshot_start || page.kind == PageKind::outline) void_claims(gate);
  progress_.emplace_back(gate, page.next.told_below());
  if (page.kind == PageKind::outline) return outline_.add(gate, page.packed);

  const ClaimShard::Holder holder = index_of(gate) * ClaimShard::generations + generations_[index_of(gate)];
  const size_t before = queued_;
  const auto queue = [&](Change change, Claim claim) {
    shard_of(claim).queue(change, holder, claim);
    ++queued_;
  };
  for (const Claim claim : page.held) queue(page.kind == PageKind::delta ? Change::hold : Change::append, claim);
  for (const Claim claim : page.released) queue(Change::release, claim);
  if (page.kind != PageKind::delta)
    read_gaps(page.packed, [&](uint32_t number) { queue(Change::append, {number << 1}); });
  claimants_[index_of(gate)].has_claimed |= queued_ != before;
  if (queued_ >= most_queued) settle();
}

void ClaimIndex::forget(BackendId gate) {
  settle();
  claimants_[index_of(gate)].told_below = ClaimCursor::complete;
  void_claims(gate);
}

void ClaimIndex::void_claims(BackendId gate) {
  if (!std::exchange(claimants_[index_of(gate)].has_claimed, false)) return;
  generations_[index_of(gate)] = (generations_[index_of(gate)] + 1) % ClaimShard::generations;
  for (const auto& shard : shards_) shard->begin_sweep();
}

void ClaimIndex::tick() {
  settle([this](ClaimShard& shard) { shard.tidy(generations_); });
  if (outline_.is_open()) narrow_outline();
}

void ClaimIndex::settle(absl::FunctionRef<void(ClaimShard&)> and_then) {
  const auto work = [&](size_t index) {
    shards_[index]->settle();
    and_then(*shards_[index]);
  };
  if (std::exchange(queued_, 0) >= least_to_spread && spread_) {
    spread_(shards_.size(), work);
  } else {
    for (size_t index = 0; index < shards_.size(); ++index) work(index);
  }
  for (const auto& [gate, told_below] : progress_) claimants_[index_of(gate)].told_below = told_below;
  progress_.clear();
}

// A silent gate is not waited for, here as in catching up.
uint64_t ClaimIndex::told_below(absl::FunctionRef<bool(BackendId)> is_excused) const {
  uint64_t least = ClaimCursor::complete;
  for (uint32_t index = 0; index < max_backends; ++index) {
    const BackendId gate = backend_id(index);
    if (claimants_[index].told_below < least && !view_.tables().route(gate).silent && !is_excused(gate))
      least = claimants_[index].told_below;
  }
  return least;
}

void ClaimIndex::narrow_outline() {
  outline_.drop_below(told_below([](BackendId /*gate*/) { return false; }));
  view_.tables().unfiltered_buckets.set(outline_.buckets());
}

size_t ClaimIndex::size() const {
  return std::transform_reduce(shards_.begin(), shards_.end(), size_t{}, std::plus(), std::mem_fn(&ClaimShard::size));
}

size_t ClaimIndex::capacity() const {
  return std::transform_reduce(shards_.begin(), shards_.end(), size_t{}, std::plus(),
                               std::mem_fn(&ClaimShard::capacity));
}

}  // namespace hover
