// Where a balancer has lately sent SYNs, so that their copies can follow.
#pragma once

#include "packet/balancer/moves.hpp"

namespace hover {

// Each SYN pushes out whatever was in its cell. One SYN in 2^32 is taken for the one that it finds there.
class RecentSyns {
 public:
  struct Memory {
    BackendId gate = {};
    bool is_known = false;
    bool is_recent = false;    // A copy should follow it.
    bool was_offered = false;  // To a claimant, and not placed by the table.
  };

  // Copies of a SYN have the same name, and the next SYN on that 5-tuple has another.
  HOVER_INLINE static FlowHash name_of(FlowHash hash, uint32_t seq) { return {remix(hash.bits ^ seq)}; }

  [[nodiscard]] HOVER_INLINE Memory find(FlowHash hash, uint32_t seq) const {
    const FlowHash syn = name_of(hash, seq);
    const uint64_t held = cells_[bounded(syn.high() % size, size)].get();
    const auto age = static_cast<uint16_t>(second_.get() - (held >> 16));
    if (held >> 32 != syn.low() || age > known_seconds) return {};
    return {backend_id(held), true, age <= seconds_to_answer, (held & offered_bit) != 0};
  }
  HOVER_INLINE void add(FlowHash hash, uint32_t seq, BackendId gate, bool offered = false) {
    const FlowHash syn = name_of(hash, seq);
    cells_[bounded(syn.high() % size, size)].set(uint64_t{syn.low()} << 32 | second_.get() << 16 |
                                                 (offered ? offered_bit : 0) | index_of(gate));
  }

  void set_second(uint32_t second) { second_.set(second); }

 private:
  static constexpr uint32_t size = 1U << 20;
  static constexpr uint32_t known_seconds = 130;  // No phone repeats a SYN for longer.
  static constexpr uint32_t offered_bit = 1U << 15;

  Shared<uint32_t> second_;
  Shared<uint64_t> cells_[size];  // | the SYN's tag: 32 | second: 16 | offered: 1 | unused: 1 | backend: 14 |
};

}  // namespace hover
