// A balancer's own notes of where the connections without a stamp belong. See journal/claims/entries-that-fit.md.
#pragma once

#include "packet/claim_key.hpp"
#include "packet/shared.hpp"
#include "packet/tcp/numbers.hpp"

namespace hover {

// A tracking entry: a gate, its claim or its cookie said that the connection with this key and these numbers is its
// own.
struct Tracked {
  static constexpr uint32_t key_at = 64 - ClaimKey::width;
  // Linux starts a port's next connection at least 65,537 past the last one's end.
  static constexpr uint32_t seq_reach = 65'535;
  static constexpr uint32_t widest_window = 32 << 20;

  uint64_t word = 0;     // | key: 44 | unused: 3 | fast: 1 | backend: 14 | foreign: 1 | current: 1 |
  uint64_t numbers = 0;  // The furthest that it has seen: | sequence number: 32 | ACK number: 32 |

  // A connection is `foreign` if its timestamps are not its own gate's stamps.
  HOVER_INLINE static Tracked make(FlowHash hash, const Numbers& at, BackendId backend, bool foreign = false) {
    return {ClaimKey::of(hash).bits << key_at | index_of(backend) << 2 | (foreign ? 3 : 1),
            uint64_t{at.seq} << 32 | at.ack};
  }

  HOVER_INLINE explicit operator bool() const { return word != 0; }
  [[nodiscard]] HOVER_INLINE ClaimKey key() const { return {word >> key_at}; }
  [[nodiscard]] HOVER_INLINE bool is_of(FlowHash hash) const { return key().bits == ClaimKey::of(hash).bits; }
  [[nodiscard]] HOVER_INLINE BackendId backend() const { return backend_id(word >> 2); }
  [[nodiscard]] HOVER_INLINE bool is_foreign() const { return (word & 2) != 0; }
  [[nodiscard]] HOVER_INLINE uint32_t seq() const { return numbers >> 32; }
  [[nodiscard]] HOVER_INLINE uint32_t ack() const { return static_cast<uint32_t>(numbers); }

  // An entry stops being current at a sign that its connection has ended. A lookup can make it so again.
  [[nodiscard]] HOVER_INLINE bool is_current() const { return (word & 1) != 0; }
  [[nodiscard]] HOVER_INLINE Tracked outdated() const { return {word & ~uint64_t{1}, numbers}; }

  // Its gate has confirmed that its ACKs leap, as a fast download's do.
  [[nodiscard]] HOVER_INLINE bool is_fast() const { return (word & fast_bit) != 0; }
  [[nodiscard]] Tracked made_fast() const { return {word | fast_bit, numbers}; }

  [[nodiscard]] HOVER_INLINE bool has_seq_within(uint32_t number, uint32_t behind, uint32_t ahead) const {
    return number - seq() + behind <= behind + ahead;
  }
  [[nodiscard]] HOVER_INLINE bool has_ack_within(uint32_t number, uint32_t behind, uint32_t ahead) const {
    return number - ack() + behind <= behind + ahead;
  }

  // A 5-tuple's next connection may begin near the last one's sequence number, so only the two numbers together tell
  // them apart. But a transfer moves one and leaves the other exactly as it was, and then that one is proof enough.
  [[nodiscard]] HOVER_INLINE bool fits(const Numbers& segment) const {
    if (has_seq_within(segment.seq, seq_reach, seq_reach) && has_ack_within(segment.ack, 32 << 10, 224 << 10))
        [[likely]]
      return true;
    if (segment.ack == ack()) return has_seq_within(segment.seq, widest_window, widest_window);
    const uint32_t leap = segment.seq == seq() ? widest_window : 1 << 20;
    return is_fast() && has_seq_within(segment.seq, seq_reach, seq_reach) && has_ack_within(segment.ack, leap, leap);
  }

  // Whether a segment that does not fit may be of this connection all the same.
  [[nodiscard]] HOVER_INLINE bool may_leap_to(const Numbers& segment) const {
    return has_seq_within(segment.seq, seq_reach, 512 << 10) &&
           (segment.proof == Proof::seq ? is_current() : has_ack_within(segment.ack, 16 << 20, 16 << 20));
  }

  // Whether a segment may follow it with no lookup.
  [[nodiscard]] HOVER_INLINE bool is_evidence_for(const Numbers& segment) const {
    return segment.proof == Proof::seq_and_ack && is_current() && fits(segment);
  }

  // It follows its connection, and never goes back.
  [[nodiscard]] HOVER_INLINE Tracked moved_to(const Numbers& segment) const {
    return {word, uint64_t{later(seq(), segment.seq)} << 32 | later(ack(), segment.ack)};
  }

 private:
  static constexpr uint64_t fast_bit = 1 << 16;

  HOVER_INLINE static uint32_t later(uint32_t one, uint32_t other) {
    const uint32_t step = other - one;
    uint32_t is_behind = static_cast<int32_t>(step) >> 31;
    asm("" : "+r"(is_behind));  // Or it becomes a branch, which doubles the verifier's work.
    return one + (step & ~is_behind);
  }
};

// An entry is written in two parts. One that is read in between matches as a stale one would, or not at all.
struct alignas(64) TrackingBucket {
  static constexpr uint32_t ways = 4;

  Shared<uint64_t> words[ways];
  Shared<uint64_t> numbers[ways];

  [[nodiscard]] HOVER_INLINE Tracked get(uint64_t way) const { return {words[way].get(), numbers[way].get()}; }
  HOVER_INLINE void set(uint64_t way, Tracked entry) {
    words[way].set(entry.word);
    numbers[way].set(entry.numbers);
  }
  // Returns false, and changes nothing, if another writer came first.
  HOVER_INLINE bool replace(uint64_t way, Tracked old, Tracked entry) {
    if (!words[way].replace(old.word, entry.word)) return false;
    numbers[way].set(entry.numbers);
    return true;
  }
  HOVER_INLINE void outdate(uint64_t way, Tracked old) { (void)words[way].replace(old.word, old.outdated().word); }

  // The way that holds this flow's entry, if any does.
  [[nodiscard]] HOVER_INLINE uint64_t way_of(FlowHash hash) const {
    const uint64_t key = ClaimKey::of(hash).bits;
    uint64_t place = 0;
    // No branch: a mispredicted one would wait for the cache miss before anything else could start.
    // If racing writers have left two entries, the first is the one that a lookup corrects.
    for (uint32_t way = ways; way-- > 0;) {
      uint64_t matches = static_cast<int64_t>((words[way].get() >> Tracked::key_at ^ key) - 1) >> 63;
      asm("" : "+r"(matches));  // Or the compiler sees a mask, and makes it a branch again.
      place ^= (place ^ way) & matches;
    }
    return bounded(place, ways);
  }
};

// The flows that may have a foreign entry. It is small enough to stay in the cache, so other stamped packets need not
// wait for their bucket.
class ForeignFlows {
 public:
  [[nodiscard]] HOVER_INLINE bool may_hold(FlowHash hash) const {
    return (words_[bounded(hash.high() % size, size)].get() >> (hash.high() >> 26) & 1) != 0;
  }
  HOVER_INLINE void add(FlowHash hash) {
    words_[bounded(hash.high() % size, size)].set_bits(uint64_t{1} << (hash.high() >> 26));
  }

 private:
  static constexpr uint32_t size = 4096;

  Shared<uint64_t> words_[size];
};

// A claim's key is enough to find it.
template <typename View>
HOVER_INLINE TrackingBucket& bucket_of(const View& view, FlowHash hash) {
  return view.bucket(scale(hash.high(), view.tables().tracking_buckets));
}

// The entry for a segment, which it moves along as the connection does.
//
// A silent gate cannot confirm a leap in a lookup, so its entry is found with more slack. Check
// Tracked::is_evidence_for() before following what this returns.
template <typename View>
HOVER_INLINE Tracked find_tracked(const View& view, FlowHash hash, const Numbers& numbers) {
  if (numbers.proof > Proof::seq) return {};
  TrackingBucket& bucket = bucket_of(view, hash);
  const uint64_t place = bucket.way_of(hash);
  const Tracked found = bucket.get(place);
  if (!found.is_of(hash)) return {};
  if (numbers.proof == Proof::seq || !found.fits(numbers)) [[unlikely]]
    return view.tables().route(found.backend()).silent && found.may_leap_to(numbers) ? found : Tracked{};
  if (const Tracked moved = found.moved_to(numbers); moved.numbers != found.numbers && found.is_current())
    (void)bucket.numbers[place].replace(found.numbers, moved.numbers);
  return found;
}

// For a sign that the flow's connection near `seq` has ended. The sign may be a fake or a late copy, so the entry
// stays, and a live connection pays one lookup.
template <typename View>
HOVER_INLINE void outdate_tracked(const View& view, FlowHash hash, uint32_t seq) {
  TrackingBucket& bucket = bucket_of(view, hash);
  const uint64_t place = bucket.way_of(hash);
  const Tracked found = bucket.get(place);
  if (found.is_of(hash) && found.has_seq_within(seq, 256 << 10, 512 << 10)) bucket.outdate(place, found);
}

// Makes a tracking entry, unless that would push out another flow's that is current.
template <typename View>
HOVER_INLINE bool track_if_room(const View& view, FlowHash hash, Tracked fresh) {
  TrackingBucket& bucket = bucket_of(view, hash);
  if (const uint64_t own = bucket.way_of(hash); bucket.get(own).is_of(hash))
    return bucket.replace(own, bucket.get(own), fresh);
  for (uint32_t way = 0; way < TrackingBucket::ways; ++way) {
    if (bucket.words[way].get() == 0) return bucket.replace(way, {}, fresh);
  }
  for (uint32_t way = 0; way < TrackingBucket::ways; ++way) {
    if (const Tracked old = bucket.get(way); !old.is_current()) return bucket.replace(way, old, fresh);
  }
  return false;
}

}  // namespace hover
