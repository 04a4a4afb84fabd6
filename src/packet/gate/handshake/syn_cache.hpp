// SPDX-License-Identifier: MIT OR GPL-2.0
// What a gate remembers of the SYNs that it has answered. The cookie alone can open the connection, so this is a cache
// of fixed size. It gives a repeated SYN the same answer, times the first round trip, counts what a drain waits for,
// and refuses guessed cookies.
#pragma once

#include "packet/hash.hpp"
#include "packet/shared.hpp"

namespace hover {

// How long a client may take over its handshake's last ACK. It outlasts the half hour for which clients stay silent.
inline constexpr uint32_t cookie_lifetime_ms = 1U << 21;

// One unfinished handshake. Its row, its flow's tag and the client's first number name it.
struct Handshake {
  enum class State : uint8_t {
    none,
    answered,  // Once, so its ACK gives the round trip.
    repeated,  //
    opening,   // Its ACK has gone to the kernel.
  };

  uint64_t word = 0;  // | the flow's tag: 31 | offer: 8 | state: 2 | time in ms: 23 |
  uint32_t client_isn = 0;
  uint32_t cookie = 0;

  HOVER_INLINE static Handshake named(FlowHash hash, uint32_t client_isn, uint32_t cookie = 0) {
    return {hash.bits >> 33 << 33, client_isn, cookie};
  }
  [[nodiscard]] HOVER_INLINE Handshake in(State state, uint64_t now_ms) const {
    return {word >> 25 << 25 | uint64_t{static_cast<uint8_t>(state)} << 23 | now_ms % times, client_isn, cookie};
  }
  [[nodiscard]] HOVER_INLINE Handshake offering(uint8_t bits) const {
    return {word ^ uint64_t{static_cast<uint8_t>(offer() ^ bits)} << 25, client_isn, cookie};
  }

  [[nodiscard]] HOVER_INLINE State state() const { return static_cast<State>(word >> 23 & 3); }
  [[nodiscard]] HOVER_INLINE uint8_t offer() const { return word >> 25; }
  [[nodiscard]] HOVER_INLINE bool shares_flow(const Handshake& other) const { return (word ^ other.word) >> 33 == 0; }
  HOVER_INLINE explicit operator bool() const { return state() != State::none; }

  // Another core may have read the clock later than this one did.
  [[nodiscard]] HOVER_INLINE uint32_t age_ms(uint64_t now_ms) const {
    const uint32_t age = (now_ms - word) % times;
    return age > times - cookie_lifetime_ms ? 0 : age;
  }
  [[nodiscard]] HOVER_INLINE uint32_t left_ms(uint64_t now_ms) const {
    return word != 0 && age_ms(now_ms) < cookie_lifetime_ms ? cookie_lifetime_ms - age_ms(now_ms) : 0;
  }

 private:
  static constexpr uint32_t times = 1U << 23;
};

// The handshakes of the flows that hash alike, and what it has lost of them. Any number of cores may use it at once.
// Its loops are unrolled, which halves the work of Linux 6.12's verifier.
class alignas(64) SynRow {
 public:
  static constexpr uint32_t ways = 11;
  static constexpr uint32_t ways_per_flow = 4;

  // A pending handshake of `flow`'s that passes `test`, or none.
  template <typename Test>
  [[nodiscard]] HOVER_INLINE Handshake find_if(const Handshake& flow, uint64_t now_ms, Test test) const {
#pragma GCC unroll 11
    for (const Cell& cell : cells_) {
      if (const Handshake held = cell.read_for(flow); held && test(held) && held.left_ms(now_ms) != 0) return held;
    }
    return {};
  }
  [[nodiscard]] HOVER_INLINE Handshake find(const Handshake& named, uint64_t now_ms) const {
    return find_if(named, now_ms, [&](const Handshake& held) __attribute__((always_inline)) {
      return held.client_isn == named.client_isn;
    });
  }
  [[nodiscard]] HOVER_INLINE bool has_flow(FlowHash hash, uint64_t now_ms) const {
    return static_cast<bool>(find_if(Handshake::named(hash, 0), now_ms,
                                     [](const Handshake& /*held*/) __attribute__((always_inline)) { return true; }));
  }

  // Whether it has pushed out a handshake that may be this flow's, and still under way.
  [[nodiscard]] HOVER_INLINE bool may_have_lost(FlowHash hash, uint64_t now_ms) const {
    const uint64_t crowded = crowded_.get();
    return now_ms < lost_until_ms_.get() || ((crowded ^ hash.bits) / instants == 0 && now_ms < crowded % instants);
  }

  // Calls `visit(handshake)` for each that is pending.
  void for_each(uint64_t now_ms, auto visit) const {
    for (const Cell& cell : cells_) {
      if (const Handshake held = cell.read_for({cell.word.get()}); held && held.left_ms(now_ms) != 0) visit(held);
    }
  }

  // Gives `held` the state, time and offer of `changed`. Returns false if it has changed meanwhile.
  HOVER_INLINE bool change(const Handshake& held, const Handshake& changed) {
#pragma GCC unroll 11
    for (Cell& cell : cells_) {
      if (cell.word.get() == held.word && cell.numbers.get() == numbers_of(held))
        return cell.word.replace(held.word, changed.word);
    }
    return false;
  }

  // Takes the place of the oldest, or of its flow's oldest if that has its share of the row.
  // Returns false if it is here already, or another core came first.
  [[nodiscard]] HOVER_INLINE bool add(const Handshake& handshake, uint64_t now_ms) {
    return add(handshake, now_ms, [](const Handshake& /*pending*/) __attribute__((always_inline)) {});
  }
  // The same, and calls `save(pending)` just before it would push one out.
  template <typename Save>
  [[nodiscard]] HOVER_INLINE bool add(const Handshake& handshake, uint64_t now_ms, Save save) {
    if (find(handshake, now_ms)) return false;
    uint64_t own = 0;
#pragma GCC unroll 11
    for (const Cell& cell : cells_) own += (((cell.word.get() ^ handshake.word) >> 33) - 1) >> 63;
    const bool is_crowded = own >= ways_per_flow && handshake.word >> 33 != 0;

    uint64_t victim = 0;
    uint32_t least_left = ~0U;
#pragma GCC unroll 11
    for (const Cell& cell : cells_) {
      const Handshake held{cell.word.get()};
      const uint32_t left = held.left_ms(now_ms);
      if ((left != 0 && !held) || (is_crowded && !held.shares_flow(handshake))) continue;
      // A plain comparison would narrow the bounds of both, and the verifier would follow each pair of bounds.
      int64_t lead = int64_t{left} - least_left;
      asm("" : "+r"(lead));
      if (lead < 0) victim = held.word, least_left = left;
      if (left == 0) break;
    }
    // The loss is told first, so that no reader misses both it and the handshake.
    if (least_left == ~0U || (least_left != 0 && !note_loss(victim, is_crowded, now_ms + least_left, now_ms)))
      return false;
    Cell& cell = cell_with(victim);
    if (const Handshake pending = cell.read_for({victim}); least_left != 0 && pending.word == victim) save(pending);
    return cell.write(victim, handshake);
  }

  HOVER_INLINE void forget(const Handshake& named) {
#pragma GCC unroll 11
    for (Cell& cell : cells_) {
      if (const Handshake held = cell.read_for(named); held && held.client_isn == named.client_isn)
        (void)cell.word.replace(held.word, 0);
    }
  }

  // Clears what has expired, before its time comes round again. Returns how many a drain must wait for: those that are
  // left, and one for any that other flows pushed out. One that its own 5-tuple has overtaken so often is not counted.
  uint32_t sweep(uint64_t now_ms) {
    uint32_t pending = 0;
    for (Cell& cell : cells_) {
      const Handshake held{cell.word.get()};
      if (held.word != 0 && (held.left_ms(now_ms) != 0 || !cell.word.replace(held.word, 0))) ++pending;
    }
    return pending == 0 && now_ms < lost_until_ms_.get() ? 1 : pending;
  }

  void clear() {
    for (Cell& cell : cells_) cell.word.set(0);
    lost_until_ms_.set(0);
    crowded_.set(0);
  }

 private:
  static constexpr uint64_t instants = uint64_t{1} << 40;

  HOVER_INLINE static uint64_t numbers_of(const Handshake& handshake) {
    return uint64_t{handshake.cookie} << 32 | handshake.client_isn;
  }

  // Whoever changes `word` owns the cell. It has no state while `numbers` is being written.
  struct Cell {
    Shared<uint64_t> word;
    Shared<uint64_t> numbers;

    [[nodiscard]] HOVER_INLINE Handshake read_for(const Handshake& flow) const {
      const uint64_t first = word.get();
      if (!flow.shares_flow({first})) return {};
      const uint64_t both = numbers.get();
      if (!flow.shares_flow({word.get()})) return {};
      return {first, static_cast<uint32_t>(both), static_cast<uint32_t>(both >> 32)};
    }

    HOVER_INLINE bool write(uint64_t victim, const Handshake& handshake) {
      const uint64_t taken = handshake.offering(1).in(Handshake::State::none, handshake.word).word;
      if (!word.replace(victim, taken)) return false;
      numbers.set(numbers_of(handshake));
      return word.replace(taken, handshake.word);
    }
  };

  // The last if none has it. It does not branch, to spare the verifier.
  HOVER_INLINE Cell& cell_with(uint64_t word) {
    uint64_t place = ways - 1;
#pragma GCC unroll 11
    for (uint64_t way = ways - 1; way-- > 0;) {
      const uint64_t difference = cells_[way].word.get() ^ word;
      uint64_t differs = static_cast<int64_t>(difference | -difference) >> 63;
      asm("" : "+r"(differs));
      place ^= (place ^ way) & ~differs;
    }
    return cells_[bounded(place, ways)];
  }

  // The row has room to blame one flow for losing its own. Returns false if another core came first.
  HOVER_INLINE bool note_loss(uint64_t victim, bool is_own, uint64_t until_ms, uint64_t now_ms) {
    const uint64_t crowded = crowded_.get();
    if (is_own && ((crowded ^ victim) / instants == 0 || crowded % instants <= now_ms))
      return until_ms <= crowded % instants || crowded_.replace(crowded, victim / instants * instants + until_ms);
    const uint64_t known = lost_until_ms_.get();
    return until_ms <= known || lost_until_ms_.replace(known, until_ms);
  }

  Shared<uint64_t> lost_until_ms_;
  Shared<uint64_t> crowded_;  // | a flow's tag: 24 | until when it may lack one of its own, in ms: 40 |
  Cell cells_[ways];
};

}  // namespace hover
