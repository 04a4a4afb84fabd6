#pragma once

#include <deque>
#include <vector>

#include "balancer/claim_bucket.hpp"
#include "balancer/outline.hpp"
#include "fleet/messages.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Every gate's claims, and the filter that is derived from them for the packet path.
// A claim that has outlived its connection costs one needless question, so stale ones are removed at leisure.
class ClaimIndex {
 public:
  explicit ClaimIndex(const TableView& view) : view_(view) {}

  // Calls for a snapshot, and returns the cursor that asks for it. The first gates that are awaited give outlines too,
  // and until their claims have come the packet path is told that the filter lacks them.
  [[nodiscard]] ClaimCursor await(BackendId gate);

  void apply(BackendId gate, const ClaimPage& page);

  // Voids all of one gate's claims.
  void forget(BackendId gate);

  // Does a bounded part of what the other methods have left to do.
  void tick();

  // Calls `visit(gate, exact)` for each gate that claims this hash exactly, or claims its whole bucket.
  void for_each_claimant(uint32_t hash_high, auto visit) const {
    const Claim wanted = Claim::exact(hash_high);
    const ClaimBucket& bucket = buckets_[wanted.bucket()];
    bucket.prefetch();
    bucket.for_each([&, exact = ClaimBucket::mark_of(wanted)](ClaimBucket::Holder holder, ClaimBucket::Mark mark) {
      if (mark == exact || mark == 0) visit(backend_id(holder / generations), mark != 0);
    });
  }

  // Calls `visit(gate, weight)` for each gate whose outline has this hash, and whose snapshot has not come as far.
  void for_each_outlined(uint32_t hash_high, auto visit) const {
    const Claim wanted = Claim::exact(hash_high);
    outline_.for_each_gate(wanted, [&](BackendId gate, uint8_t weight) {
      if (wanted.bits >= claimants_[index_of(gate)].told_below) visit(gate, weight);
    });
  }

  // Changes whenever the bucket of this hash gains a claim.
  [[nodiscard]] uint16_t edition(uint32_t hash_high) const { return editions_[Claim::bucket_for(hash_high)]; }

  // Whether all of an outline that has come was kept.
  [[nodiscard]] bool keeps_outlines() const { return outline_.is_whole(); }

  [[nodiscard]] size_t size() const { return size_; }
  // How many bytes it has for claims. It visits every bucket.
  [[nodiscard]] size_t capacity() const;

 private:
  static constexpr uint32_t generations = 16;

  struct Claimant {
    uint64_t told_below = ClaimCursor::complete;
    uint8_t generation = 0;
    bool has_claimed = false;
  };

  [[nodiscard]] ClaimBucket::Holder holder_for(BackendId gate) const;
  void prefetch(std::span<const Claim> claims) const;
  void append(BackendId gate, std::span<const Claim> claims);
  void hold(BackendId gate, Claim claim);
  void release(BackendId gate, Claim claim);
  void note_added(BackendId gate, std::span<const Claim> claims);
  void narrow_outline();
  void mark_untidy(uint32_t bucket);
  void rewrite_filter(uint32_t bucket);

  TableView view_;
  std::vector<ClaimBucket> buckets_{Claim::buckets};
  std::vector<Claimant> claimants_{max_backends};
  Outline outline_;
  std::deque<uint32_t> untidy_;  // Buckets whose part of the filter is to be written again.
  // For each bucket, how many claims it has lost since that was last done.
  std::vector<uint8_t> losses_ = std::vector<uint8_t>(Claim::buckets);
  std::vector<uint16_t> editions_ = std::vector<uint16_t>(Claim::buckets);
  std::vector<Claim> unpacked_;
  size_t size_ = 0;
  uint32_t sweep_cursor_ = 0;
  uint32_t buckets_to_sweep_ = 0;
};

}  // namespace hover
