#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "packet/balancer/tables.hpp"

namespace hover {

// Writes the flat table of claims (packet/balancer/claims/claim_cells.hpp), and lists those that have no cell.
// It is a multiset: a holder can have one key twice.
class ClaimStore {
 public:
  static constexpr uint32_t sweep_parts = 512;

  explicit ClaimStore(const TableView& view) : view_(view), tables_(view.tables().claims) {}

  void add(ClaimKey key, Holder holder, RoughNumbers numbers);
  void renew(ClaimKey key, Holder holder, RoughNumbers numbers);
  // Returns whether it was there.
  bool remove(ClaimKey key, Holder holder);

  // Calls `visit(holder)` for each that has this key, or one that a cell cannot tell from it.
  void for_each_holder(ClaimKey key, absl::FunctionRef<void(Holder)> visit) const;

  // Removes the claims of one part of the table for which `removes(holder)` is true.
  void sweep(uint32_t part, absl::FunctionRef<bool(Holder)> removes);

  // It must be inlined, or g++ sees a function with no effect and drops the call.
  HOVER_INLINE void prefetch(ClaimKey key) const {
    if (key.is_whole_bucket()) return __builtin_prefetch(&lists_[key.bucket()]);
    const ClaimPlace place = ClaimPlace::of(key, tables_.blocks);
    for (const uint32_t row : place.rows) __builtin_prefetch(&view_.claims[place.block].rows[row]);
  }

  // How many connections' claims have found no cell. Each costs a lookup when its client moves.
  [[nodiscard]] size_t spills() const { return spills_; }

 private:
  struct Listed {
    uint64_t word = 0;

    Listed(ClaimKey key, Holder holder) : word(key.bits << 16 | holder.bits) {}
    [[nodiscard]] ClaimKey key() const { return {word >> 16}; }
    [[nodiscard]] Holder holder() const { return {static_cast<uint16_t>(word)}; }
    [[nodiscard]] BucketNotes::Mark mark() const;
    friend bool operator==(Listed, Listed) = default;
  };

  [[nodiscard]] Shared<uint64_t>* make_room(const ClaimPlace& place) const;
  [[nodiscard]] Shared<uint64_t>* find_cell(ClaimKey key, Holder holder) const;
  [[nodiscard]] bool may_be_listed(ClaimKey key) const { return key.is_whole_bucket() || spills_ != 0; }
  [[nodiscard]] bool is_listed(ClaimKey key, Holder holder) const;
  void unlist(uint32_t bucket, absl::FunctionRef<bool(Listed)> removes);

  TableView view_;
  ClaimTables& tables_;
  // By bucket. A SYN flood has gates claim every one, and that should allocate nothing.
  std::vector<absl::InlinedVector<Listed, 2>> lists_{Claim::buckets};
  size_t spills_ = 0;
};

}  // namespace hover
