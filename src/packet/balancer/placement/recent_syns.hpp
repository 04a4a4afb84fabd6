// Where a balancer has lately sent SYNs, so that their copies can follow.
#pragma once

#include "packet/balancer/placement/moves.hpp"
#include "packet/dated_row.hpp"

namespace hover {

// Each SYN pushes out the older of two. One SYN in 2^31 is taken for one that it finds in its row.
class RecentSyns {
 public:
  struct Memory {
    BackendId gate = {};
    bool is_known = false;
    bool is_recent = false;    // A copy should follow it.
    bool was_offered = false;  // To a claimant, and not placed by the table.
    bool is_awaited = false;   // The gate's answer may still be on its way, so no other gate may give one.
    bool is_second = false;    // It was placed here after another gate may have answered it.
  };

  // Copies of a SYN have the same name, and the next SYN on that 5-tuple has another.
  HOVER_INLINE static FlowHash name_of(FlowHash hash, uint32_t seq) { return {remix(hash.bits ^ seq)}; }

  [[nodiscard]] HOVER_INLINE Memory find(FlowHash hash, uint32_t seq) const {
    const FlowHash syn = name_of(hash, seq);
    const uint64_t held = rows_[bounded(syn.high() % size, size)].word_for(syn.low(), beat_.get());
    const auto age = static_cast<uint16_t>(beat_.get() - (held >> 16));
    if (held >> 32 != syn.low() || age > known_beats) return {};
    const uint64_t marks = held & (offered_bit | moved_bit);
    return {backend_id(held), true, age < recent_beats, marks >= offered_bit, age < awaited_beats, marks == moved_bit};
  }
  HOVER_INLINE void add(FlowHash hash, uint32_t seq, BackendId gate, bool offered = false) {
    const FlowHash syn = name_of(hash, seq);
    Shared<uint64_t>& cell = rows_[bounded(syn.high() % size, size)].cell_for(syn.low(), beat_.get());
    const uint64_t place = (offered ? offered_bit : 0) | index_of(gate);
    const uint64_t held = cell.get();
    const uint64_t moved = held >> 32 == syn.low() ? moved_mark(held, place) : 0;
    cell.set(uint64_t{syn.low()} << 32 | beat_.get() << 16 | moved | place);
  }

  void set_clock(uint64_t now_ms) { beat_.set(now_ms / beat_ms); }

 private:
  static constexpr uint32_t size = 1U << 19;
  static constexpr uint32_t known_beats = 130'000 / beat_ms;  // No client repeats a SYN for longer.
  // These two count from the last copy that a gate in service was sent, since the earlier ones may have been lost.
  // A client that is still unanswered after its try at 3 s is better off elsewhere.
  static constexpr uint32_t recent_beats = 3'625 / beat_ms;
  // With a round trip of under 3 s, a client makes that try only if that copy drew no answer. Its next is at 7 s.
  static constexpr uint32_t awaited_beats = 2'875 / beat_ms;
  static constexpr uint32_t offered_bit = 1U << 15;
  static constexpr uint32_t moved_bit = 1U << 14;
  static_assert(max_backends <= moved_bit);

  // A gate that does not answer a SYN bounces it at once. So one that had it for longer is taken to have answered.
  [[nodiscard]] HOVER_INLINE uint64_t moved_mark(uint64_t held, uint64_t place) const {
    const auto age = static_cast<uint16_t>(beat_.get() - (held >> 16));
    const bool leaves = (held & offered_bit) == 0 && age >= awaited_beats && index_of(backend_id(held)) != place;
    return leaves ? moved_bit : held & moved_bit;
  }

  Shared<uint32_t> beat_;
  DatedRow<2, 32, 16, 16> rows_[size];  // | the SYN's tag: 32 | beat: 16 | offered: 1 | moved: 1 | backend: 14 |
};

}  // namespace hover
