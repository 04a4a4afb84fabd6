#pragma once

#include <deque>
#include <vector>

#include "fleet/messages.hpp"
#include "packet/tables.hpp"

namespace hover {

// Every gate's claims, four bytes each, and the filter that is derived from them for the packet path.
// A claim that has outlived its connection costs one needless question, so stale ones are removed at leisure.
class ClaimIndex {
 public:
  explicit ClaimIndex(const TableView& view) : view_(view) {}

  void apply(BackendId gate, const ClaimPage& page);

  // How many connections the gates say that they hold. A starting balancer then sizes each bucket once.
  void expect(uint64_t connections);

  // Voids all of one gate's claims.
  void forget(BackendId gate);

  // Does a bounded part of what the other methods have left to do.
  void tick();

  // Calls `visit(gate, exact)` for each gate that claims this hash exactly, or claims its whole bucket.
  void for_each_claimant(uint32_t hash_high, auto visit) const {
    const Claim wanted = Claim::exact(hash_high);
    for (const Cell cell : buckets_[wanted.bucket()]) {
      const Claim claim = cell.claim(wanted.bucket());
      if (claim.plain() == wanted || claim.is_whole_bucket()) visit(cell.gate(), !claim.is_whole_bucket());
    }
  }

  [[nodiscard]] size_t size() const { return size_; }
  // How many claims it has memory for. It visits every bucket.
  [[nodiscard]] size_t capacity() const;

 private:
  // | the claim's bits below its bucket: 14 | gate: 14 | the gate's generation: 4 |
  struct Cell {
    uint32_t word;

    [[nodiscard]] Claim claim(uint32_t bucket) const { return {bucket << Claim::rest_bits | word >> 18}; }
    [[nodiscard]] BackendId gate() const { return backend_id(word >> 4); }
    [[nodiscard]] uint8_t generation() const { return word & 15; }
  };
  using Bucket = std::vector<Cell>;

  struct Claimant {
    uint8_t generation = 0;
    bool has_claimed = false;
  };

  [[nodiscard]] Cell cell_for(BackendId gate, Claim claim) const;
  void prefetch(const std::vector<Claim>& claims) const;
  void append(BackendId gate, Claim claim);
  [[nodiscard]] Cell* find(BackendId gate, Claim claim);
  void mark_untidy(uint32_t bucket);
  void rewrite_filter(uint32_t bucket);

  TableView view_;
  std::vector<Bucket> buckets_{Claim::buckets};
  std::vector<Claimant> claimants_{max_backends};
  std::deque<uint32_t> untidy_;  // Buckets that have lost claims since their part of the filter was written.
  std::vector<bool> is_untidy_ = std::vector<bool>(Claim::buckets);
  size_t size_ = 0;
  size_t expected_cells_ = 0;  // In a bucket.
  uint32_t sweep_cursor_ = 0;
  uint32_t buckets_to_sweep_ = 0;
};

}  // namespace hover
