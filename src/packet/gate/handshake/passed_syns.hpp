// SPDX-License-Identifier: MIT OR GPL-2.0
// The SYNs that a gate has bounced in the last seconds. Another backend has probably answered each, and only the
// balancer that took the bounce knows which. If a copy came by another balancer and got a second answer, a NAT would
// follow that one and the client the first (journal/syn-copies.md).
#pragma once

#include "packet/dated_row.hpp"
#include "packet/gate/tcp/judge.hpp"

namespace hover {

// The balancer that a SYN came from, and the reason in its label.
struct SynSender {
  Ipv4 balancer;
  Evidence evidence = Evidence::table;
};

// Zeroed memory is empty. Each SYN pushes out the oldest in its row.
class PassedSyns {
 public:
  // Call these two for a SYN, before and after it is judged.

  // A copy of a SYN that was passed on is made an offer, which the gate answers only if it has done so before.
  // But a SYN that its own balancer brings back in a later round has found no other backend, and is answered.
  HOVER_INLINE void screen(Inbound& in, const SynSender& sender, uint64_t now_ms) const {
    const Mark first = find(in, now_ms);
    const bool is_copy_of_surplus = first.evidence == Evidence::surplus && !in.is_later_round;
    if (is_copy_of_surplus || first.is_of_other(sender.balancer)) in.evidence = Evidence::tracked;
  }

  // Two balancers that both only offer a SYN here agree that its place is elsewhere. In any
  // other case the second may place it differently, so its copy is dropped.
  HOVER_INLINE void witness(const Inbound& in, const SynSender& sender, uint64_t now_ms, Judgement& judgement) {
    if (judgement.action != Action::bounce) return;
    const Mark first = find(in, now_ms);
    const bool are_offers = first.evidence == Evidence::tracked && sender.evidence == Evidence::tracked;
    if (first.is_of_other(sender.balancer) && !are_offers) return judgement.drop(Drop::out_of_order);
    // A copy does not prolong the mark, so no client is kept out for longer than that lasts.
    if (first.balancer != 0 && (are_offers || first.evidence != Evidence::tracked)) return;
    const uint64_t name = name_of(in);
    empty_from_ms_.set(now_ms + life_ms);
    rows_[bounded(name % size, size)]
        .cell_for(name >> 40, now_ms / tick_ms)
        .set(name >> 40 << 40 | uint64_t{tag_of(sender.balancer)} << 24 |
             static_cast<uint64_t>(sender.evidence) % 4 << 22 | now_ms / tick_ms % ticks);
  }

 private:
  static constexpr uint32_t size = 1U << 13;
  static constexpr uint64_t life_ms = 3'840;  // Just short of a client's try at 4 s.
  static constexpr uint64_t tick_ms = 64;
  static constexpr uint64_t ticks = 1U << 22;

  struct Mark {
    uint32_t balancer = 0;  // Zero if the SYN has no mark.
    Evidence evidence = Evidence::table;

    [[nodiscard]] HOVER_INLINE bool is_of_other(Ipv4 sender) const {
      return balancer != 0 && balancer != tag_of(sender);
    }
  };

  HOVER_INLINE static uint64_t name_of(const Inbound& in) { return remix(in.hash.bits + in.packet.seq); }
  HOVER_INLINE static uint32_t tag_of(Ipv4 balancer) { return balancer.value % 65'521 + 1; }

  [[nodiscard]] HOVER_INLINE Mark find(const Inbound& in, uint64_t now_ms) const {
    if (now_ms >= empty_from_ms_.get()) return {};  // That spares most SYNs a cache miss.
    const uint64_t name = name_of(in);
    const uint64_t held = rows_[bounded(name % size, size)].word_for(name >> 40, now_ms / tick_ms);
    if ((held ^ name) >> 40 != 0 || (now_ms / tick_ms - held) % ticks >= life_ms / tick_ms) return {};
    return {static_cast<uint16_t>(held >> 24), static_cast<Evidence>(held >> 22 & 3)};
  }

  Shared<uint64_t> empty_from_ms_;
  DatedRow<4, 40, 0, 22> rows_[size];  // | the SYN's tag: 24 | its balancer's: 16 | evidence: 2 | time in ticks: 22 |
};

}  // namespace hover
