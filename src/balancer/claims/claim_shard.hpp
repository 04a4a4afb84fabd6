#pragma once

#include <deque>
#include <vector>

#include "balancer/claims/claim_bucket.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// One range of the claims' buckets, and the words of the filter that are made from them. Shards share nothing that they
// write, so each can work on a core of its own.
class alignas(64) ClaimShard {
 public:
  static constexpr uint32_t count = 16;
  static constexpr uint32_t buckets = Claim::buckets / count;
  static constexpr uint32_t generations = 16;  // A holder is a gate's id times this, plus its generation.

  using Holder = ClaimBucket::Holder;
  static BackendId gate_of(Holder holder) { return backend_id(holder / generations); }

  enum class Change : uint8_t {
    append,  // The holder is known not to have the claim.
    hold,
    release,
  };

  ClaimShard(const TableView& view, uint32_t index) : view_(view), first_bucket_(index * buckets) {}

  // Changes take effect in their order, at the next settle().
  void queue(Change change, Holder holder, Claim claim) {
    if (batches_.empty() || batches_.back().change != change || batches_.back().holder != holder)
      batches_.push_back({holder, 0, change});
    ++batches_.back().size;
    queued_.push_back(claim);
  }
  void settle();

  // Call this when a holder has become void.
  void begin_sweep() { buckets_to_sweep_ = buckets; }
  // Does a bounded part of the removal of stale claims. `generation_of` is by gate.
  void tidy(std::span<const uint8_t> generation_of);

  [[nodiscard]] const ClaimBucket& bucket_of(Claim claim) const { return buckets_[place_of(claim)]; }
  [[nodiscard]] uint16_t edition(Claim claim) const { return editions_[place_of(claim)]; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t capacity() const;

 private:
  // So many of the queued claims in a row.
  struct Batch {
    Holder holder;
    uint32_t size;
    Change change;
  };

  static uint32_t place_of(Claim claim) { return claim.bucket() % buckets; }

  void prefetch_after(size_t done, Change change) const;
  void append(Holder holder, std::span<const Claim> claims);
  void hold(Holder holder, Claim claim);
  void release(Holder holder, Claim claim);
  void note_added(Holder holder, std::span<const Claim> claims);
  void mark_untidy(uint32_t place);
  void rewrite_filter(uint32_t place);

  TableView view_;
  uint32_t first_bucket_;
  std::vector<Claim> queued_;
  std::vector<Batch> batches_;
  std::vector<ClaimBucket> buckets_{buckets};
  std::deque<uint32_t> untidy_;  // Buckets whose part of the filter is to be written again.
  // For each bucket, how many claims it has lost since that was last done.
  std::vector<uint8_t> losses_ = std::vector<uint8_t>(buckets);
  std::vector<uint16_t> editions_ = std::vector<uint16_t>(buckets);
  size_t size_ = 0;
  uint32_t sweep_cursor_ = 0;
  uint32_t buckets_to_sweep_ = 0;
};

}  // namespace hover
