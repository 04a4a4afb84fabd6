// SPDX-License-Identifier: MIT OR GPL-2.0
// A gate's records of UDP flows and QUIC connections. The kernel keeps none, so these are the only copy, and outlive
// the process. Times are whole seconds of the programs' clock. See journal/udp/records.md.
#pragma once

#include "packet/gate/udp/ports.hpp"
#include "packet/hash.hpp"

namespace hover {

// One client address.
struct UdpRecord {
  static constexpr uint32_t fresh_s = 20;    // No NAT gives away a port that was used this recently.
  static constexpr uint32_t idle_s = 120;    // The least that RFC 4787 lets a NAT keep one.
  static constexpr uint32_t linger_s = 600;  // An idle QUIC connection is kept so long, unless its room is needed.

  enum class Rank : uint8_t {
    spare,     // A QUIC connection's address, but not the one that its server last sent to.
    unknown,   // The server has sent to it, but no other record had its connection. It is never proven.
    unproven,  // It may be a fake.
    proven,    // Nothing evicts it until it is idle.
  };

  Shared<uint64_t> ids[2];  // The hashes of the latest QUIC ID, and of the last before it that the server answered.
  Shared<uint32_t> made_s;
  Shared<uint32_t> heard_s;   // When the client last sent.
  Shared<uint32_t> active_s;  // When the server last sent, or without QUIC either of them.
  Shared<Rank> rank;
  Shared<uint8_t> port;      // UdpPort::tag_at().
  Shared<bool> is_answered;  // Since its latest ID came.
  Shared<bool> is_ceded;     // A later connection from this address has gone to another backend.

  [[nodiscard]] HOVER_INLINE bool is_quic() const { return port.get() >= UdpPort::quic_bit; }
  [[nodiscard]] HOVER_INLINE bool lists(uint64_t id) const { return ids[0].get() == id || ids[1].get() == id; }
  // Another core's clock may be a second ahead.
  [[nodiscard]] HOVER_INLINE bool is_idle(uint32_t now_s) const { return now_s >= active_s.get() + idle_s; }
  [[nodiscard]] HOVER_INLINE bool is_over(uint32_t now_s) const {
    return now_s >= active_s.get() + (is_quic() ? linger_s : idle_s);
  }
  [[nodiscard]] HOVER_INLINE bool is_fresh(uint32_t now_s) const {
    return now_s < heard_s.get() + fresh_s && !is_ceded.get();
  }
};

enum class MarkStage : uint8_t {
  begun,     // With the ID that the client sends to.
  answered,  // With the ID that the server has given it.
};

// Handshakes that are under way, each a client's address and one ID. The oldest gives way.
class HandshakeMarks {
 public:
  static constexpr uint32_t lifetime_s = 15;

  enum class Match : uint8_t { none, address, id };

  [[nodiscard]] HOVER_INLINE Match find(FlowHash flow, uint64_t id, uint32_t now_s) const {
    const uint64_t wanted = mark_of(flow, id, now_s);
    uint64_t nearest = UINT64_MAX;
    for (const auto& cell : cells_) {
      const uint64_t difference = age_of(cell.get(), now_s) < lifetime_s ? cell.get() ^ wanted : UINT64_MAX;
      nearest = difference < nearest ? difference : nearest;
    }
    if (nearest >> address_shift != 0) return Match::none;
    return nearest >> id_shift == 0 && id != 0 ? Match::id : Match::address;
  }

  HOVER_INLINE void add(FlowHash flow, uint64_t id, uint32_t now_s) {
    const uint64_t mark = mark_of(flow, id, now_s);
    uint64_t oldest = 0;  // An age, and then its way.
    for (uint32_t way = 0; way < ways; ++way) {
      const uint64_t cell = cells_[way].get();
      const uint64_t age = (cell ^ mark) >> id_shift == 0 ? UINT32_MAX : age_of(cell, now_s);
      oldest = age * ways + way > oldest ? age * ways + way : oldest;
    }
    cells_[bounded(oldest % ways, ways)].set(mark);
  }

  HOVER_INLINE void forget(FlowHash flow) {
    for (auto& cell : cells_) {
      if ((cell.get() ^ flow.bits) >> address_shift == 0) cell.set(0);
    }
  }

  // A mark's time wraps after 18 hours, so call it more often than that.
  void expire(uint32_t now_s) {
    for (auto& cell : cells_) {
      const uint64_t mark = cell.get();
      if (mark != 0 && age_of(mark, now_s) >= lifetime_s) (void)cell.replace(mark, 0);
    }
  }

 private:
  static constexpr uint32_t ways = 8;
  static constexpr uint32_t id_shift = 16;
  static constexpr uint32_t address_shift = 36;

  HOVER_INLINE static uint64_t mark_of(FlowHash flow, uint64_t id, uint32_t now_s) {
    return flow.bits >> address_shift << address_shift | id >> (64 - address_shift + id_shift) << id_shift |
           static_cast<uint16_t>(now_s - 1);  // A second early, for a core whose clock is behind.
  }
  HOVER_INLINE static uint32_t age_of(uint64_t mark, uint32_t now_s) {
    return mark != 0 ? static_cast<uint16_t>(now_s - mark) : UINT16_MAX;
  }

  Shared<uint64_t> cells_[ways];  // | address: 28 | ID: 20 | time: 16 |
};

struct alignas(64) UdpRow {
  static constexpr uint32_t ways = 8;
  static constexpr uint32_t id_ways = 2 * ways;
  static constexpr uint64_t being_made = 1;

  Shared<uint64_t> flows[ways];  // Each record's hash. Zero if it is vacant.
  UdpRecord records[ways];
  // | the high half of an ID's hash | the place of a record, plus one |. It is stale unless that record lists the ID.
  Shared<uint64_t> ids[id_ways];
  HandshakeMarks marks[2];  // By MarkStage, so that a flood which the server ignores pushes out none that it answered.

  static constexpr uint32_t count_for(uint32_t connections) { return 4096 + connections / 3; }
};

// A record's row and way.
using UdpPlace = int32_t;
inline constexpr UdpPlace no_record = -1;

// Each flow and each ID may be in either of two rows, so that no row fills while the table is half empty.
// `Rows` has `state`, and `at(index)`, which in BPF may return null.
template <typename Rows>
struct UdpTable {
  Rows rows;
  uint32_t now_s = 0;

  [[nodiscard]] HOVER_INLINE UdpRow* row_of(FlowHash flow) const { return rows.at(row_for(flow.bits, 0)); }
  [[nodiscard]] HOVER_INLINE UdpRecord* record(UdpPlace place) const {
    UdpRow* row = place >= 0 ? rows.at(static_cast<uint32_t>(place) / UdpRow::ways) : nullptr;
    return row != nullptr ? &row->records[bounded(place & (UdpRow::ways - 1), UdpRow::ways)] : nullptr;
  }
  HOVER_INLINE void note_change(UdpPlace place) const {
    rows.state->note_change(static_cast<uint32_t>(place) / UdpRow::ways);
  }

  [[nodiscard]] HOVER_INLINE HandshakeMarks::Match find_mark(MarkStage stage, FlowHash flow, uint64_t id) const {
    UdpRow* row = row_of(flow);
    return row != nullptr ? marks_in(*row, stage).find(flow, id, now_s) : HandshakeMarks::Match::none;
  }
  HOVER_INLINE void add_mark(MarkStage stage, FlowHash flow, uint64_t id, uint8_t port) const {
    if (UdpRow* row = row_of(flow)) marks_in(*row, stage).add(flow, id, now_s);
    Shared<uint32_t>& marked_s = rows.state->ports[bounded(port % UdpState::max_ports, UdpState::max_ports)].marked_s;
    if (marked_s.get() != now_s) marked_s.set(now_s);
  }

  HOVER_INLINE void forget_answers(FlowHash flow) const {
    if (UdpRow* row = row_of(flow)) marks_in(*row, MarkStage::answered).forget(flow);
  }

  [[nodiscard]] HOVER_INLINE UdpPlace find(FlowHash flow) const {
#pragma GCC unroll 1
    for (uint64_t choice = 0; choice < 2; ++choice) {
      const uint32_t index = row_for(flow.bits, choice);
      const UdpRow* row = rows.at(index);
      for (uint32_t way = 0; row != nullptr && way < UdpRow::ways; ++way) {
        if (row->flows[way].get() == flow.bits && !row->records[way].is_over(now_s)) return index * UdpRow::ways + way;
      }
    }
    return no_record;
  }

  [[nodiscard]] HOVER_INLINE UdpPlace find_by_id(uint64_t id) const {
#pragma GCC unroll 1
    for (uint64_t choice = 0; choice < 2 && id != 0; ++choice) {
      const UdpRow* row = rows.at(row_for(id, choice));
#pragma GCC unroll 1
      for (uint32_t way = 0; row != nullptr && way < UdpRow::id_ways; ++way) {
        const uint64_t cell = row->ids[way].get();
        if ((cell ^ id) >> 32 != 0) continue;
        const UdpRecord* found = record(place_in(cell));
        if (found != nullptr && found->lists(id) && !found->is_over(now_s)) return place_in(cell);
      }
    }
    return no_record;
  }

  // Where a new record of this flow would go: in a vacant or idle place, or else that of the oldest which is not
  // proven.
  [[nodiscard]] HOVER_INLINE UdpPlace find_room(FlowHash flow) const {
    return choose_room(flow, [&](uint32_t index) { return room_in(index); });
  }
  [[nodiscard]] HOVER_INLINE UdpPlace choose_room(FlowHash flow, auto look_in) const {
    uint32_t index = row_for(flow.bits, 0);
    uint64_t room = look_in(index);
    if (room >> taken_shift >= UdpRow::ways - 2) {
      const uint32_t other = row_for(flow.bits, 1);
      if (const uint64_t second = look_in(other); second < room) index = other, room = second;
    }
    return room >= no_room ? no_record : index * UdpRow::ways + room % UdpRow::ways;
  }
  // | how many of the row's places are taken | the least worth | its way |, so the lower the better.
  [[nodiscard]] HOVER_INLINE uint64_t room_in(uint32_t index) const {
    const UdpRow* row = rows.at(index);
    if (row == nullptr) return no_room;
    uint64_t least = UINT64_MAX;
    uint64_t taken = 0;
#pragma GCC unroll 1
    for (uint32_t way = 0; way < UdpRow::ways; ++way) {
      // The verifier loses track of a swapped word, and so does not follow every mix of worths.
      uint64_t worth = __builtin_bswap64(worth_of(row->flows[way].get(), row->records[way]));
      asm("" : "+r"(worth));
      worth = __builtin_bswap64(worth);
      taken += -(worth >> 32) >> 63;
      least = worth * UdpRow::ways + way < least ? worth * UdpRow::ways + way : least;
    }
    return taken << taken_shift | least;
  }

  // Makes a record at a place that find_room() gave. Returns that, unless another core came first.
  [[nodiscard]] HOVER_INLINE UdpPlace make(UdpPlace place, FlowHash flow, uint8_t port, UdpRecord::Rank rank) const {
    UdpRow* row = place >= 0 ? rows.at(static_cast<uint32_t>(place) / UdpRow::ways) : nullptr;
    if (row == nullptr) return no_record;
    const uint64_t way = bounded(place & (UdpRow::ways - 1), UdpRow::ways);
    UdpRecord& made = row->records[way];
    const uint64_t former = row->flows[way].get();
    if (former == UdpRow::being_made || worth_of(former, made) == priceless ||
        !row->flows[way].replace(former, UdpRow::being_made)) {
      return no_record;
    }
    made.ids[0].set(0);
    made.ids[1].set(0);
    made.made_s.set(now_s);
    made.heard_s.set(now_s);
    made.active_s.set(now_s);
    made.rank.set(rank);
    made.port.set(port);
    made.is_answered.set(false);
    made.is_ceded.set(false);
    (void)row->flows[way].replace(UdpRow::being_made, flow.bits);  // Unlike a store, it orders those above.
    note_change(place);
    return place;
  }

  // Has find_by_id() lead to this record, which lists the ID.
  HOVER_INLINE void index(uint64_t id, UdpPlace place) const {
    const uint64_t entry = id >> 32 << 32 | static_cast<uint32_t>(place + 1);
    // First its own cell, then an empty one, and then a stale one. Linux 6.12 loses count of a spilled half word.
#pragma GCC unroll 1
    for (uint64_t pass = 0; pass < 6 && id != 0; ++pass) {
      UdpRow* row = rows.at(row_for(id, pass % 2));
#pragma GCC unroll 1
      for (uint32_t way = 0; row != nullptr && way < UdpRow::id_ways; ++way) {
        const uint64_t cell = row->ids[way].get();
        const bool may_take = pass < 2 ? (cell ^ id) >> 32 == 0 : cell == 0 || (pass >= 4 && is_stale(cell));
        if (may_take && row->ids[way].replace(cell, entry)) return;
      }
    }
  }

  [[nodiscard]] HOVER_INLINE bool is_stale(uint64_t cell) const {
    const UdpRecord* listed = record(place_in(cell));
    return listed == nullptr || listed->is_over(now_s) ||
           ((listed->ids[0].get() ^ cell) >> 32 != 0 && (listed->ids[1].get() ^ cell) >> 32 != 0);
  }

 private:
  static constexpr uint64_t priceless = uint64_t{1} << 40;
  static constexpr uint32_t taken_shift = 48;
  static constexpr uint64_t no_room = uint64_t{UdpRow::ways} << taken_shift | priceless * UdpRow::ways;

  HOVER_INLINE static HandshakeMarks& marks_in(UdpRow& row, MarkStage stage) {
    return row.marks[bounded(static_cast<uint32_t>(stage), 2)];
  }
  HOVER_INLINE static UdpPlace place_in(uint64_t cell) { return static_cast<UdpPlace>(cell) - 1; }
  [[nodiscard]] HOVER_INLINE uint32_t row_for(uint64_t hash, uint32_t choice) const {
    return scale(hash >> 16 * choice, rows.state->rows);
  }

  [[nodiscard]] HOVER_INLINE uint64_t worth_of(uint64_t flow, const UdpRecord& held) const {
    if (flow == 0) return 0;
    if (held.is_idle(now_s)) return held.active_s.get();
    return held.rank.get() == UdpRecord::Rank::proven ? priceless : uint64_t{1} << 32 | held.heard_s.get();
  }
};

// How user space sees the rows.
struct UdpRows {
  UdpState* state = nullptr;
  UdpRow* first = nullptr;

  [[nodiscard]] UdpRow* at(uint32_t index) const { return first + index; }
};

}  // namespace hover
