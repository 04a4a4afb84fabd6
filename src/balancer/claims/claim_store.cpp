#include "balancer/claims/claim_store.hpp"

#include <algorithm>
#include <array>

namespace hover {
namespace {

struct Vacancies {
  uint32_t count = 0;
  Shared<uint64_t>* first = nullptr;
};

Vacancies vacancies_in(ClaimRow& row) {
  uint32_t bits = 0;
  uint32_t count = 0;
  for (uint32_t way = 0; way < ClaimRow::ways; ++way) {
    const uint32_t is_vacant = row.cells[way].get() == 0 ? 1 : 0;
    bits |= is_vacant << way;
    count += is_vacant;
  }
  return {count, count != 0 ? &row.cells[std::countr_zero(bits)] : nullptr};
}

// A cell with numbers has only its key's fingerprint to go by.
bool may_be_of(ClaimCell cell, ClaimKey key) {
  return cell.fingerprint() == ClaimCell::fingerprint_of(key) &&
         (cell.numbers() || cell.word == ClaimCell::make(key, cell.holder(), {}).word);
}

}  // namespace

BucketNotes::Mark ClaimStore::Listed::mark() const {
  return BucketNotes::Mark::of(key(), key().is_whole_bucket() ? holder().gate() : BackendId{});
}

// A cell that makes way is copied before it is overwritten, so a reader can miss it only between two of its own loads.
Shared<uint64_t>* ClaimStore::make_room(const ClaimPlace& place) const {
  ClaimBlock& block = view_.claims[place.block];
  const Vacancies one = vacancies_in(block.rows[place.rows[0]]);
  const Vacancies other = vacancies_in(block.rows[place.rows[1]]);
  if (one.count + other.count != 0) return one.count >= other.count ? one.first : other.first;
  for (const uint32_t row : place.rows) {
    for (Shared<uint64_t>& cell : block.rows[row].cells) {
      const uint32_t elsewhere = ClaimBlock::other_row(row, ClaimCell{cell.get()}.fingerprint());
      if (Shared<uint64_t>* vacant = vacancies_in(block.rows[elsewhere]).first) {
        vacant->set(cell.get());
        return &cell;
      }
    }
  }
  return nullptr;
}

void ClaimStore::add(ClaimKey key, Holder holder, RoughNumbers numbers) {
  if (!key.is_whole_bucket()) {
    if (Shared<uint64_t>* cell = make_room(ClaimPlace::of(key, tables_.blocks)))
      return cell->set(ClaimCell::make(key, holder, numbers).word);
    if (++spills_ == 1) tables_.has_spills.set(true);
  }
  const BucketNotes::Mark mark = lists_[key.bucket()].emplace_back(key, holder).mark();
  Shared<uint64_t>& word = tables_.notes.word(mark.word);
  word.set(word.get() | mark.mask);
}

// One with the whole key comes first, since one with numbers may be another connection's.
Shared<uint64_t>* ClaimStore::find_cell(ClaimKey key, Holder holder) const {
  const ClaimPlace place = ClaimPlace::of(key, tables_.blocks);
  const uint64_t bare = ClaimCell::make(key, holder, {}).word;
  Shared<uint64_t>* found = nullptr;
  for (const uint32_t row : place.rows) {
    for (Shared<uint64_t>& cell : view_.claims[place.block].rows[row].cells) {
      const uint64_t word = cell.get();
      if ((word ^ bare) >> RoughNumbers::width != 0) continue;
      if (word == bare) return &cell;
      if (ClaimCell{word}.numbers()) found = &cell;
    }
  }
  return found;
}

bool ClaimStore::is_listed(ClaimKey key, Holder holder) const {
  return may_be_listed(key) && std::ranges::count(lists_[key.bucket()], Listed(key, holder)) != 0;
}

void ClaimStore::renew(ClaimKey key, Holder holder, RoughNumbers numbers) {
  if (is_listed(key, holder)) return;
  if (Shared<uint64_t>* cell = find_cell(key, holder)) cell->set(ClaimCell::make(key, holder, numbers).word);
}

bool ClaimStore::remove(ClaimKey key, Holder holder) {
  if (is_listed(key, holder)) {
    bool has_one = false;
    unlist(key.bucket(), [&](Listed one) { return one == Listed(key, holder) && !std::exchange(has_one, true); });
    return true;
  }
  Shared<uint64_t>* cell = key.is_whole_bucket() ? nullptr : find_cell(key, holder);
  if (cell != nullptr) cell->set(0);
  return cell != nullptr;
}

// A note's bit may be another's too, so the bucket's words are made anew from what is left.
void ClaimStore::unlist(uint32_t bucket, absl::FunctionRef<bool(Listed)> removes) {
  auto& all = lists_[bucket];
  std::array<uint64_t, BucketNotes::words_per_bucket> words{};
  auto* kept = all.begin();
  for (const Listed one : all) {
    if (removes(one)) {
      if (!one.key().is_whole_bucket() && --spills_ == 0) tables_.has_spills.set(false);
      continue;
    }
    const BucketNotes::Mark mark = one.mark();
    words.at(mark.word % words.size()) |= mark.mask;
    *kept++ = one;
  }
  if (kept == all.end()) return;
  all.erase(kept, all.end());
  if (all.size() <= 1) all.shrink_to_fit();
  for (uint32_t index = 0; index < words.size(); ++index)
    tables_.notes.word(bucket * words.size() + index).set(words.at(index));
}

void ClaimStore::for_each_holder(ClaimKey key, absl::FunctionRef<void(Holder)> visit) const {
  if (may_be_listed(key)) {
    for (const Listed one : lists_[key.bucket()]) {
      if (one.key() == key) visit(one.holder());
    }
  }
  if (key.is_whole_bucket()) return;
  const ClaimPlace place = ClaimPlace::of(key, tables_.blocks);
  for (const uint32_t row : place.rows) {
    for (const Shared<uint64_t>& word : view_.claims[place.block].rows[row].cells) {
      if (const ClaimCell cell{word.get()}; may_be_of(cell, key)) visit(cell.holder());
    }
  }
}

void ClaimStore::sweep(uint32_t part, absl::FunctionRef<bool(Holder)> removes) {
  const auto start_of = [](uint64_t nth, uint32_t all) { return nth * all / sweep_parts; };
  for (uint32_t block = start_of(part, tables_.blocks); block < start_of(part + 1, tables_.blocks); ++block) {
    for (ClaimRow& row : view_.claims[block].rows) {
      for (Shared<uint64_t>& word : row.cells) {
        if (const ClaimCell cell{word.get()}; cell && removes(cell.holder())) word.set(0);
      }
    }
  }
  for (uint32_t bucket = start_of(part, Claim::buckets); bucket < start_of(part + 1, Claim::buckets); ++bucket)
    unlist(bucket, [&](Listed one) { return removes(one.holder()); });
}

}  // namespace hover
