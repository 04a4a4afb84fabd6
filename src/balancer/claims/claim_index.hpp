#pragma once

#include <vector>

#include "balancer/claims/claim_store.hpp"
#include "fleet/messages/claim_changes.hpp"

namespace hover {

// Every gate's claims, as their pages tell of them.
//
// Each snapshot of a gate's begins a generation. The last one's claims still say whom to ask until the snapshot is
// whole. Then they are void, and a sweep removes those that it has not replaced.
class ClaimIndex {
 public:
  explicit ClaimIndex(const TableView& view) : view_(view), store_(view) {}

  // A snapshot is to come. Until the first that are awaited have, the packet path is told that the table lacks them.
  void await(BackendId gate);

  // It must be the gate's next page. Returns false, and takes none of it, if a snapshot has to wait for the sweep.
  bool apply(BackendId gate, const ClaimPage& page);

  // Voids all of one gate's claims.
  void forget(BackendId gate);

  // Removes a bounded number of void claims.
  void tick();

  // Calls `visit(gate, exact)` for each gate that claims this hash exactly, or claims its whole bucket.
  void for_each_claimant(FlowHash hash, absl::FunctionRef<void(BackendId, bool)> visit) const;

  // Every gate has told of the hashes whose high halves are less, unless it is silent or excused.
  [[nodiscard]] uint64_t told_below(absl::FunctionRef<bool(BackendId)> is_excused) const;

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t spills() const { return store_.spills(); }

 private:
  struct Generation {
    uint32_t claims = 0;
    bool has_short_keys = false;
  };
  struct Claimant {
    uint64_t told_below = ClaimCursor::complete;
    std::array<Generation, Holder::generations> generations;
    std::optional<Holder> present;
    std::optional<Holder> former;  // Until the present one's snapshot is whole.
  };

  [[nodiscard]] Generation& generation_of(Holder holder) {
    return claimants_[index_of(holder.gate())].generations.at(holder.generation());
  }
  [[nodiscard]] bool begin_generation(BackendId gate);
  void end_generation(std::optional<Holder>& holder);
  void take(const Claimant& claimant, const ClaimChange& change);
  void remove(ClaimKey key, Holder holder);
  void outdate_entry(BackendId gate, const ClaimChange& change) const;
  void sweep();

  TableView view_;
  ClaimStore store_;
  std::vector<Claimant> claimants_;                                                            // By id.
  std::vector<bool> is_void_ = std::vector<bool>(size_t{max_backends} * Holder::generations);  // By Holder.
  size_t size_ = 0;
  size_t voids_ = 0;  // Of those.
  uint32_t next_part_ = 0;
  bool has_awaited_ = false;
};

}  // namespace hover
