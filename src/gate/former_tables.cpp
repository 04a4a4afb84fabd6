#include "gate/former_tables.hpp"

#include <algorithm>
#include <tuple>

#include "packet/gate/former_handshake.hpp"

namespace hover {

// These three are laid out as released.
struct alignas(64) FormerTables::Fixed {
  FlowKey key;
  uint64_t life, epoch, counter;
  Service service;
  Ipv4 self;
  uint32_t mtu;
  bool timestamps, sack, window_scaling, ecn, reflects_traffic_class, tracks_connections;
  bool stamps, has_id;
  BackendId id;
  Shared<uint64_t> answers_until_ms;
  uint32_t router_count;
  Ipv4 routers[512];
  alignas(64) Shared<uint64_t> unsure_until_ms;
  uint32_t syn_notices, lost_notice;
  alignas(64) uint32_t balancers[8192];
  AnsweredBuckets answered;
  RecentAnswers recent_answers;
};

struct FormerTables::Cells {
  Shared<uint64_t> words[8];  // | the flow's tag: 19 | the first number's tag: 19 | state: 3 | time in ms: 23 |
};

struct FormerTables::Graves {
  struct Grave {
    uint32_t flow_tag, cookie, receive_next, reach, oldest_ack, send_next, made_at_ms;
    uint8_t stamp_count;
    bool stamped;
  };

  Grave graves[4];
};

namespace {

Handshake read_cell(uint64_t word) {
  if (word == 0) return {};
  return Handshake::named(former::tag_of({word}), (word >> 26) % (1U << 19)).in(Handshake::State::repeated, word);
}

}  // namespace

FormerTables::FormerTables(std::span<uint8_t> bytes)
    : fixed_(reinterpret_cast<Fixed*>(bytes.data())),
      layout_{static_cast<uint32_t>((bytes.size() - sizeof(Fixed)) / (sizeof(Cells) + sizeof(Graves)))},
      cells_(reinterpret_cast<const Cells*>(fixed_ + 1)),
      graves_(reinterpret_cast<const Graves*>(cells_ + layout_.rows)) {
  static_assert(sizeof(Fixed) == 182'592, "a part that the two releases shared has changed, so copy its old form here");
}

void FormerTables::hand_over(const GateView& gate, uint64_t clock_ms) {
  GateTables& tables = *gate.tables;
  const Fixed& old = *fixed_;
  tables.answers_until_ms.set(old.answers_until_ms.get());
  fixed_->answers_until_ms.set(0);

  tables.key = old.key;
  tables.life = old.life;
  tables.sealing = {old.life};
  tables.former_until_ms = clock_ms + cookie_lifetime_ms;
  tables.epoch = old.epoch;
  tables.counter = old.counter;
  tables.service = old.service;
  tables.mtu = old.mtu;
  tables.stamps = old.stamps;
  tables.has_id = old.has_id;
  tables.id = old.id;
  tables.unsure_until_ms.set(old.unsure_until_ms.get());
  for (const uint32_t balancer : old.balancers) {
    if (balancer != 0) tables.balancers.add({balancer});
  }
  tables.answered = old.answered;
  tables.recent_answers = old.recent_answers;

  for (uint32_t row = 0; row < layout_.rows; ++row) {
    for (const auto& word : cells_[row].words) {
      if (const Handshake held = read_cell(word.get()); held.left_ms(clock_ms) != 0)
        std::ignore = gate.syn_rows()[row].add(held, clock_ms);
    }
  }
  catch_up(gate, clock_ms);
}

void FormerTables::catch_up(const GateView& gate, uint64_t clock_ms) const {
  for (uint32_t row = 0; row < layout_.rows; ++row) {
    for (const Graves::Grave old : graves_[row].graves) {
      if (old.flow_tag == 0) continue;
      gate.spend({uint64_t{old.flow_tag} << 32}, old.cookie, clock_ms);
      gate.grave_rows()[row].add({.flow_tag = old.flow_tag,
                                  .cookie = old.cookie,
                                  .receive_next = old.receive_next,
                                  .reach = old.reach,
                                  .oldest_ack = old.oldest_ack,
                                  .send_next = old.send_next,
                                  .made_at_ms = old.made_at_ms,
                                  .stamp_count = old.stamp_count,
                                  .stamped = old.stamped});
    }
    gate.syn_rows()[row].forget_if([&](const Handshake& held) {
      const auto is_it = [&](const Shared<uint64_t>& word) {
        const Handshake old = read_cell(word.get());
        return old.shares_flow(held) && old.phone_isn == held.phone_isn;
      };
      const bool is_former = held.cookie == 0 && held.shares_flow({former::tag_of({held.word}).bits});
      return is_former && std::ranges::none_of(cells_[row].words, is_it);
    });
  }
}

}  // namespace hover
