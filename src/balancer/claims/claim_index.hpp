#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <vector>

#include "balancer/claims/claim_shard.hpp"
#include "balancer/claims/outline.hpp"
#include "fleet/messages/messages.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Every gate's claims, and the filter that is derived from them for the packet path.
// A claim that has outlived its connection costs one needless question, so stale ones are removed at leisure.
class ClaimIndex {
 public:
  explicit ClaimIndex(const TableView& view);

  // Calls `work(part)` for each part below `parts`, on any threads, and returns when all have ended. Without one, the
  // caller's thread does all the work.
  using Spread = std::function<void(size_t parts, absl::FunctionRef<void(size_t)> work)>;
  void set_spread(Spread spread) { spread_ = std::move(spread); }

  // Calls for a snapshot, and returns the cursor that asks for it. The first gates that are awaited give outlines too,
  // and until their claims have come the packet path is told that the filter lacks them.
  [[nodiscard]] ClaimCursor await(BackendId gate);

  // Its claims can be found by the end of the next tick.
  void apply(BackendId gate, const ClaimPage& page);

  // Voids all of one gate's claims.
  void forget(BackendId gate);

  // Takes in the pages that have come, and removes a bounded number of stale claims.
  void tick();

  // Calls `visit(gate, exact)` for each gate that claims this hash exactly, or claims its whole bucket.
  void for_each_claimant(uint32_t hash_high, auto visit) const {
    const Claim wanted = Claim::exact(hash_high);
    const ClaimBucket& bucket = shard_of(wanted).bucket_of(wanted);
    bucket.prefetch();
    bucket.for_each_holder(wanted,
                           [&](ClaimShard::Holder holder, bool exact) { visit(ClaimShard::gate_of(holder), exact); });
  }

  // Calls `visit(gate, weight)` for each gate whose outline has this hash, and whose snapshot has not come as far.
  void for_each_outlined(uint32_t hash_high, auto visit) const {
    const Claim wanted = Claim::exact(hash_high);
    outline_.for_each_gate(wanted, [&](BackendId gate, uint8_t weight) {
      if (wanted.bits >= claimants_[index_of(gate)].told_below) visit(gate, weight);
    });
  }

  // Changes whenever the bucket of this hash gains a claim.
  [[nodiscard]] uint16_t edition(uint32_t hash_high) const { return shard_of({hash_high}).edition({hash_high}); }

  // Every gate has told of its claims below this one, unless it is silent or excused.
  [[nodiscard]] uint64_t told_below(absl::FunctionRef<bool(BackendId)> is_excused) const;

  // Whether all of an outline that has come was kept.
  [[nodiscard]] bool keeps_outlines() const { return outline_.is_whole(); }

  [[nodiscard]] size_t size() const;
  // How many bytes it has for claims. It visits every bucket.
  [[nodiscard]] size_t capacity() const;

 private:
  struct Claimant {
    uint64_t told_below = ClaimCursor::complete;
    bool has_claimed = false;
  };

  [[nodiscard]] ClaimShard& shard_of(Claim claim) const { return *shards_[claim.bucket() / ClaimShard::buckets]; }
  void void_claims(BackendId gate);
  void settle(absl::FunctionRef<void(ClaimShard&)> and_then = [](ClaimShard& /*shard*/) {});
  void narrow_outline();

  TableView view_;
  Spread spread_;
  std::vector<std::unique_ptr<ClaimShard>> shards_;
  std::vector<Claimant> claimants_{max_backends};
  std::vector<uint8_t> generations_ = std::vector<uint8_t>(max_backends);
  Outline outline_;
  size_t queued_ = 0;                                     // Claims that the shards have yet to settle.
  std::vector<std::pair<BackendId, uint64_t>> progress_;  // Each gate's `told_below` once they have.
};

}  // namespace hover
