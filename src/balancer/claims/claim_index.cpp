#include "balancer/claims/claim_index.hpp"

#include "balancer/upgrade/short_pages.hpp"

namespace hover {
namespace {

using Kind = ClaimChange::Kind;

// Each change lands far from the last. Asking for its memory so many changes ahead overlaps the misses.
constexpr size_t prefetch_lead = 8;

constexpr uint8_t no_generation = Holder::generations;

}  // namespace

void ClaimIndex::await(BackendId gate) {
  claimants_.resize(std::max<size_t>(claimants_.size(), index_of(gate) + 1));
  claimants_[index_of(gate)].told_below = 0;
  if (!std::exchange(has_awaited_, true)) view_.tables().unfiltered_buckets.set(Claim::buckets);
}

bool ClaimIndex::apply(BackendId gate, const ClaimPage& page) {
  claimants_.resize(std::max<size_t>(claimants_.size(), index_of(gate) + 1));
  Claimant& claimant = claimants_[index_of(gate)];
  if ((page.kind == PageKind::snapshot_start || !claimant.present) && !begin_generation(gate)) return false;
  const std::vector<ClaimChange> changes = read_claim_changes(page.changes);
  for (size_t next = 0; next < changes.size() + prefetch_lead; ++next) {
    if (next < changes.size()) {
      store_.prefetch(changes[next].key);
      __builtin_prefetch(&bucket_of(view_, changes[next].key.hash()));
    }
    if (next < prefetch_lead) continue;
    take(claimant, changes[next - prefetch_lead]);
    outdate_entry(gate, changes[next - prefetch_lead]);
  }
  upgrade::read_short_page(page, store_, *claimant.present, [&](const ClaimChange& change) {
    generation_of(*claimant.present).has_short_keys = true;
    view_.tables().claims.has_short_keys.set(true);
    take(claimant, change);
  });
  claimant.told_below = page.next.told_below;
  if (page.next.is_complete()) end_generation(claimant.former);
  return true;
}

// A snapshot that was cut short says less than the generation before it, so that one stays.
bool ClaimIndex::begin_generation(BackendId gate) {
  Claimant& claimant = claimants_[index_of(gate)];
  for (uint32_t number = 0; number < Holder::generations; ++number) {
    const Holder next = Holder::of(gate, number);
    if (generation_of(next).claims != 0 || next == claimant.former || next == claimant.present) continue;
    if (claimant.former) end_generation(claimant.present);
    if (claimant.present) claimant.former = claimant.present;
    claimant.present = next;
    generation_of(next) = {};
    is_void_[next.bits] = false;
    view_.tables().claims.generations[index_of(gate)].set(number);
    return true;
  }
  return false;
}

void ClaimIndex::end_generation(std::optional<Holder>& holder) {
  if (!holder) return;
  is_void_[holder->bits] = true;
  voids_ += generation_of(*holder).claims;
  holder.reset();
}

void ClaimIndex::take(const Claimant& claimant, const ClaimChange& change) {
  const Holder holder = claimant.present.value();
  if (change.kind == Kind::add) {
    store_.add(change.key, holder, change.numbers);
    ++generation_of(holder).claims;
    ++size_;
    if (claimant.former && generation_of(*claimant.former).claims != 0) remove(change.key, *claimant.former);
  } else if (change.kind == Kind::renew) {
    store_.renew(change.key, holder, change.numbers);
  } else if (change.kind == Kind::remove) {
    remove(change.key, holder);
  }
}

void ClaimIndex::remove(ClaimKey key, Holder holder) {
  if (!store_.remove(key, holder)) return;
  --generation_of(holder).claims;
  --size_;
}

// An entry's connection may be over if its gate has no open socket any more, or if another gate has one.
void ClaimIndex::outdate_entry(BackendId gate, const ClaimChange& change) const {
  TrackingBucket& bucket = bucket_of(view_, change.key.hash());
  const uint64_t way = bucket.way_of(change.key.hash());
  const Tracked entry = bucket.get(way);
  if (!entry.is_current() || entry.key() != change.key) return;
  if (change.numbers ? entry.backend() != gate : entry.backend() == gate && change.kind != Kind::add)
    bucket.outdate(way, entry);
}

void ClaimIndex::forget(BackendId gate) {
  if (index_of(gate) >= claimants_.size()) return;
  Claimant& claimant = claimants_[index_of(gate)];
  claimant.told_below = ClaimCursor::complete;
  view_.tables().claims.generations[index_of(gate)].set(no_generation);
  end_generation(claimant.former);
  end_generation(claimant.present);
}

void ClaimIndex::tick() {
  if (voids_ != 0) sweep();
  Tables& tables = view_.tables();
  if (const uint32_t lacking = tables.unfiltered_buckets.get(); lacking != 0) {
    const uint64_t told = told_below([](BackendId /*gate*/) { return false; }) >> Claim::rest_bits;
    tables.unfiltered_buckets.set(std::min<uint64_t>(lacking, Claim::buckets - told));
  }
  if (!tables.claims.has_short_keys.get()) return;
  const auto has_short_keys = [](const Generation& one) { return one.has_short_keys && one.claims != 0; };
  if (std::ranges::none_of(claimants_,
                           [&](const Claimant& one) { return std::ranges::any_of(one.generations, has_short_keys); }))
    tables.claims.has_short_keys.set(false);
}

void ClaimIndex::sweep() {
  store_.sweep(next_part_++ % ClaimStore::sweep_parts, [&](Holder holder) {
    if (!is_void_[holder.bits]) return false;
    --generation_of(holder).claims;
    --size_;
    --voids_;
    return true;
  });
}

void ClaimIndex::for_each_claimant(FlowHash hash, absl::FunctionRef<void(BackendId, bool)> visit) const {
  const auto search = [&](ClaimKey key) {
    store_.for_each_holder(key, [&](Holder holder) {
      if (!is_void_[holder.bits]) visit(holder.gate(), !key.is_whole_bucket());
    });
  };
  store_.prefetch(ClaimKey::of(hash));
  search(ClaimKey::of(hash).whole_bucket());
  search(ClaimKey::of(hash));
  if (view_.tables().claims.has_short_keys.get()) search(upgrade::short_key(hash));
}

// A silent gate is not waited for, here as in catching up.
uint64_t ClaimIndex::told_below(absl::FunctionRef<bool(BackendId)> is_excused) const {
  uint64_t least = ClaimCursor::complete;
  for (uint32_t index = 0; index < claimants_.size(); ++index) {
    const BackendId gate = backend_id(index);
    if (claimants_[index].told_below < least && !view_.tables().route(gate).silent && !is_excused(gate))
      least = claimants_[index].told_below;
  }
  return least;
}

}  // namespace hover
