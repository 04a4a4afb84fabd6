// Every claim of the fleet in one flat table, which the packet path searches. balancer/claims/claim_store.hpp writes
// it.
#pragma once

#include "packet/shared.hpp"
#include "packet/upgrade/short_claims.hpp"

namespace hover {

// A gate, and which of its snapshots a claim came with or after.
struct Holder {
  static constexpr uint32_t generations = 4;

  uint16_t bits = 0;

  HOVER_INLINE static Holder of(BackendId gate, uint32_t generation) {
    return {static_cast<uint16_t>(index_of(gate) * generations + generation)};
  }
  [[nodiscard]] HOVER_INLINE BackendId gate() const { return backend_id(bits / generations); }
  [[nodiscard]] HOVER_INLINE uint32_t generation() const { return bits % generations; }

  friend bool operator==(Holder, Holder) = default;
};

//   | the key's last bits, never zero: 18 | holder: 16 | rough numbers: 30 |
//
// A claim without numbers has the rest of its key in their place.
struct ClaimCell {
  static constexpr uint32_t fingerprint_bits = 18;
  static constexpr uint32_t fingerprint_at = 64 - fingerprint_bits;
  static constexpr uint64_t unknown = 1;  // As the result of a search: several claims, or one that is in no cell.

  uint64_t word = 0;

  HOVER_INLINE static uint32_t fingerprint_of(ClaimKey key) {
    const uint64_t plain = key.bits % (1U << fingerprint_bits);
    return plain | (plain - 1) >> 63;
  }
  static ClaimCell make(ClaimKey key, Holder holder, RoughNumbers numbers) {
    return {uint64_t{fingerprint_of(key)} << fingerprint_at | uint64_t{holder.bits} << RoughNumbers::width |
            (numbers ? numbers.bits % (1U << RoughNumbers::width) : key.bits >> fingerprint_bits)};
  }

  HOVER_INLINE explicit operator bool() const { return word != 0; }
  // Only then does it name a gate.
  [[nodiscard]] HOVER_INLINE bool is_sole() const { return word > unknown; }
  [[nodiscard]] HOVER_INLINE uint32_t fingerprint() const { return word >> fingerprint_at; }
  [[nodiscard]] HOVER_INLINE Holder holder() const { return {static_cast<uint16_t>(word >> RoughNumbers::width)}; }
  [[nodiscard]] HOVER_INLINE BackendId gate() const { return holder().gate(); }
  [[nodiscard]] HOVER_INLINE RoughNumbers numbers() const {
    return {static_cast<uint32_t>(word % (1U << RoughNumbers::width))};
  }
};

struct alignas(64) ClaimRow {
  static constexpr uint32_t ways = 8;

  Shared<uint64_t> cells[ways];
};

// A claim lies in one of two rows. They share a page of memory, since a miss of the TLB costs more than all else. Each
// follows from the other and the fingerprint, so a cell can be moved without its key.
struct ClaimBlock {
  static constexpr uint32_t size = 64;

  ClaimRow rows[size];

  HOVER_INLINE static uint32_t other_row(uint32_t row, uint32_t fingerprint) {
    return (row ^ (1 + (fingerprint * 0x9e3779b1U >> 16) * (size - 1) / 65'536)) % size;
  }
};

// Rows follow the order of the hashes, so a snapshot fills them in turn.
struct ClaimPlace {
  uint32_t block = 0;
  uint32_t rows[2] = {};
  uint32_t fingerprint = 0;

  HOVER_INLINE static ClaimPlace of(ClaimKey key, uint32_t blocks) {
    const uint32_t row = scale(key.hash().high(), blocks * ClaimBlock::size);
    const uint32_t fingerprint = ClaimCell::fingerprint_of(key);
    return {row / ClaimBlock::size, {row % ClaimBlock::size, ClaimBlock::other_row(row, fingerprint)}, fingerprint};
  }
};

// What the packet path knows of the claims that are in no cell: those of whole buckets, and any that found both rows
// full. Each sets three bits in one of its bucket's words.
class BucketNotes {
 public:
  static constexpr uint32_t words_per_bucket = 2;

  struct Mark {
    uint32_t word = 0;
    uint64_t mask = 0;

    HOVER_INLINE static Mark of(ClaimKey key, BackendId gate = {}) {
      const uint64_t mixed = remix(key.bits << 16 | index_of(gate));
      const auto bit = [&](int shift) __attribute__((always_inline)) { return uint64_t{1} << (mixed >> shift & 63); };
      return {key.bucket() * words_per_bucket + static_cast<uint32_t>(mixed % words_per_bucket),
              bit(58) | bit(52) | bit(46)};
    }
  };

  [[nodiscard]] HOVER_INLINE bool have(const Mark& mark) const {
    return (words_[bounded(mark.word, size)].get() & mark.mask) == mark.mask;
  }
  [[nodiscard]] Shared<uint64_t>& word(uint32_t index) { return words_[index]; }

 private:
  static constexpr uint32_t size = Claim::buckets * words_per_bucket;

  Shared<uint64_t> words_[size];
};

// The part of fixed size.
struct ClaimTables {
  uint32_t blocks;  // Written before the first packet.
  Shared<bool> has_spills;
  Shared<bool> has_short_keys;
  Shared<uint8_t> generations[max_backends];  // Only a claim of its gate's present one is followed.
  BucketNotes notes;

  [[nodiscard]] HOVER_INLINE bool is_current(Holder holder) const {
    return generations[bounded(index_of(holder.gate()), max_backends)].get() == holder.generation();
  }
};

// The cells that have a key's fingerprint.
struct ClaimMatches {
  uint64_t count = 0;
  uint64_t words = 0;

  // It does not branch, so the two cache misses overlap and the verifier has one way to follow.
  template <typename View>
  HOVER_INLINE void search(const View& view, ClaimKey key) {
    const ClaimPlace place = ClaimPlace::of(key, view.tables().claims.blocks);
    const ClaimBlock* block = view.claim_block(place.block);
    if (block == nullptr) return;
    for (const uint32_t row : place.rows) {
      for (const Shared<uint64_t>& cell : block->rows[bounded(row, ClaimBlock::size)].cells) {
        const uint64_t word = cell.get();
        uint64_t matches = static_cast<int64_t>((word >> ClaimCell::fingerprint_at ^ place.fingerprint) - 1) >> 63;
        asm("" : "+r"(matches));  // Or the compiler sees a mask, and makes it a branch again.
        count -= matches;
        words |= word & matches;
        asm("" : "+r"(count), "+r"(words));  // Or it keeps all the words on BPF's small stack.
      }
    }
  }
};

// Callers use View::find_claim(), so that XDP has only one copy of this.
template <typename View>
HOVER_INLINE ClaimCell search_claims(const View& view, FlowHash hash) {
  const ClaimTables& claims = view.tables().claims;
  ClaimMatches matches;
  matches.search(view, ClaimKey::of(hash));
  if (claims.has_short_keys.get()) [[unlikely]]
    matches.search(view, upgrade::short_key(hash));
  if (claims.has_spills.get()) [[unlikely]] {
    if (claims.notes.have(BucketNotes::Mark::of(ClaimKey::of(hash))) ||
        (claims.has_short_keys.get() && claims.notes.have(BucketNotes::Mark::of(upgrade::short_key(hash)))))
      return {ClaimCell::unknown};
  }
  return {matches.count > 1 ? ClaimCell::unknown : matches.words};
}

// Another flow's claim makes this true for one in 24,000, when the table holds what it was sized for.
template <typename View>
HOVER_INLINE bool may_be_claimed(const View& view, FlowHash hash) {
  return bool{view.find_claim(hash)};
}

// Whether the gate may have answered a SYN in this hash's bucket.
template <typename View>
HOVER_INLINE bool claims_bucket(const View& view, FlowHash hash, BackendId gate) {
  return view.tables().claims.notes.have(BucketNotes::Mark::of(ClaimKey::of(hash).whole_bucket(), gate));
}

}  // namespace hover
