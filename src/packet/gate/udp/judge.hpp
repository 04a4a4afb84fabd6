// SPDX-License-Identifier: MIT OR GPL-2.0
// Whether a datagram goes to the server, and what a gate learns from the server's replies. `Table` is a UdpTable, or
// the programs' stand-in for one.
#pragma once

#include "packet/gate/udp/table.hpp"
#include "packet/udp/offer.hpp"
#include "packet/udp/quic.hpp"

namespace hover {

// What the judgement needs of a datagram, in either direction.
struct UdpSubject {
  FlowHash flow;
  uint64_t id = 0;      // IdBytes::hash().
  uint64_t server = 0;  // Likewise, of its IdField.
  uint8_t id_length = 0;
  QuicKind kind = QuicKind::invalid;
  uint8_t port = 0;  // As in UdpRecord.
  Fit least = Fit::none;
  bool is_open = false;   // The port and the gate take new clients.
  bool is_error = false;  // It is an ICMP "too big" about a reply.

  HOVER_INLINE void read(const QuicHeader& header, const FlowKey& key, const UdpPort& at) {
    kind = header.kind;
    id_length = header.length_or(at.id_length.get());
    id = header.id.hash(key, id_length);
    server = at.id_field.at + at.id_field.bytes <= id_length ? header.id.hash(key, at.id_field) : 0;
  }
};

namespace detail {

using Rank = UdpRecord::Rank;
using Mark = HandshakeMarks::Match;

// A store would take the cache line from the core that has the other direction.
template <typename Word>
HOVER_INLINE void set_if_other(Shared<Word>& cell, Word word) {
  if (cell.get() != word) cell.set(word);
}

HOVER_INLINE Fit fit_by_address(const UdpRecord* record, uint32_t now_s) {
  if (record == nullptr) return Fit::none;
  return record->is_fresh(now_s) ? Fit::fresh_address : Fit::old_address;
}

template <typename Table>
HOVER_INLINE void prove(const Table& table, UdpPlace place, UdpRecord& record) {
  record.rank.set(Rank::proven);
  table.note_change(place);
}

// Notes an ID that has come from the record's address. It replaces the latest one, unless the server has answered that.
template <typename Table>
HOVER_INLINE void note_id(const Table& table, UdpPlace place, UdpRecord& record, uint64_t id) {
  if (id == 0 || record.lists(id)) return;
  if (record.is_answered.get()) record.ids[1].set(record.ids[0].get());
  record.ids[0].set(id);
  record.is_answered.set(false);
  table.note_change(place);
}

// The server has sent to a spare address, so the connection has moved there. Each connection has one address that is
// not spare, so one real client cannot fill the table.
template <typename Table>
HOVER_INLINE void take_over(const Table& table, UdpPlace place, UdpRecord& record, const UdpPort& port) {
  Rank rank = port.id_field.bytes != 0 ? Rank::unknown : Rank::unproven;  // Anyone can copy a server's number.
  for (const auto& id : record.ids) {
    const UdpPlace former_place = table.find_by_id(id.get());
    UdpRecord* former = table.record(former_place);
    if (former != nullptr && former->rank.get() != Rank::spare) {
      rank = former->rank.get();
      former->rank.set(Rank::spare);
      table.note_change(former_place);
    }
    table.index(id.get(), place);
  }
  record.rank.set(rank);
  table.note_change(place);
}

// The connections of one socket stay on one backend, if they can. `record` is that of the address, or null.
template <typename Table>
HOVER_INLINE bool begin_handshake(const Table& table, const UdpSubject& in, UdpRecord* record, Fit by_address) {
  const bool takes = in.is_open && (in.least == Fit::none || by_address == Fit::fresh_address) &&
                     (record != nullptr || table.find_room(in.flow) != no_record);
  if (takes) table.add_mark(MarkStage::begun, in.flow, in.id, in.port);
  if (record != nullptr && !takes) record->is_ceded.set(true);
  return takes;
}

HOVER_INLINE Fit fit_by_id(const UdpSubject& in, Fit otherwise) {
  return in.id_length >= IdBytes::least_sure || otherwise != Fit::none ? Fit::sure : Fit::short_id;
}

}  // namespace detail

// Plain UDP. A flow is proven once it comes again, after an answer or after a pause. If the table is full of such
// flows, a newcomer is served with no record.
template <typename Table>
[[nodiscard]] HOVER_INLINE bool admit_plain(const Table& table, const UdpSubject& in) {
  using namespace detail;
  constexpr uint32_t pause_s = 2;
  const UdpPlace place = table.find(in.flow);
  if (UdpRecord* record = table.record(place)) [[likely]] {
    if (fit_by_address(record, table.now_s) < in.least) return false;
    set_if_other(record->heard_s, table.now_s);
    set_if_other(record->active_s, table.now_s);
    if (record->rank.get() != Rank::proven &&
        (record->is_answered.get() || table.now_s >= record->made_s.get() + pause_s))
      prove(table, place, *record);
    return true;
  }
  if (in.least != Fit::none || !in.is_open) return false;
  if (table.make(table.find_room(in.flow), in.flow, in.port, Rank::unproven) == no_record)
    table.add_mark(MarkStage::begun, in.flow, 0, in.port);  // So that its reply is known.
  return true;
}

// What admit_quic() makes of nearly every packet: its address and its ID are one record's.
template <typename Table>
[[nodiscard]] HOVER_INLINE bool admit_known_quic(const Table& table, const UdpSubject& in) {
  UdpRecord* record = table.record(table.find(in.flow));
  if (record == nullptr || (in.id != 0 ? !record->lists(in.id) : in.kind == QuicKind::initial)) return false;
  detail::set_if_other(record->heard_s, table.now_s);
  return true;
}

// For any other QUIC packet. A server that is sent another's packet may end that connection with a stateless reset, so
// only a packet that can open a connection is taken without evidence.
template <typename Table>
[[nodiscard]] HOVER_INLINE bool admit_quic(const Table& table, const UdpSubject& in) {
  using namespace detail;
  if (in.kind == QuicKind::invalid) return false;
  UdpPlace place = table.find(in.flow);
  UdpRecord* record = table.record(place);
  const bool knows_id = table.find_by_id(in.id) != no_record;
  const Mark answer = table.find_mark(MarkStage::answered, in.flow, in.id);
  const Fit by_address = answer != Mark::none ? Fit::fresh_address : fit_by_address(record, table.now_s);

  if (in.kind == QuicKind::initial && answer != Mark::id) {
    if (knows_id || answer != Mark::none || table.find_mark(MarkStage::begun, in.flow, in.id) == Mark::id) return true;
    return begin_handshake(table, in, record, by_address);
  }

  Fit fit = answer == Mark::id ? Fit::sure : by_address;
  if (knows_id) fit = fit_by_id(in, fit);
  const UdpPort& port = table.rows.state->ports[bounded(in.port % UdpState::max_ports, UdpState::max_ports)];
  const bool has_moved = fit < Fit::short_id && in.server != 0 && in.server == port.server.get();
  if (has_moved) fit = Fit::short_id;
  if (fit == Fit::none || fit < in.least) return false;

  if (record == nullptr) {
    place =
        table.make(table.find_room(in.flow), in.flow, in.port, knows_id || has_moved ? Rank::spare : Rank::unproven);
    record = table.record(place);
    if (record == nullptr) return true;
  }
  record->heard_s.set(table.now_s);
  note_id(table, place, *record, in.id);
  if (!knows_id) table.index(in.id, place);
  if (answer == Mark::none) return true;
  if (record->rank.get() == Rank::unknown) record->rank.set(Rank::unproven);
  // Only a real client can echo the server's ID. quic-go may have gone on to another already, which it got encrypted.
  if (answer == Mark::id) prove(table, place, *record);
  record->active_s.set(table.now_s);
  record->is_ceded.set(false);
  table.forget_answers(in.flow);
  return true;
}

// Whether this client has come through the fleet.
template <typename Table>
[[nodiscard]] HOVER_INLINE bool knows_udp_client(const Table& table, FlowHash flow) {
  return table.find(flow) != no_record || table.find_mark(MarkStage::begun, flow, 0) != detail::Mark::none ||
         table.find_mark(MarkStage::answered, flow, 0) != detail::Mark::none;
}

// Sees a reply, of either protocol.
template <typename Table>
HOVER_INLINE void note_udp_reply(const Table& table, const UdpSubject& out, UdpPort& port) {
  using namespace detail;
  const UdpPlace place = table.find(out.flow);
  UdpRecord* record = table.record(place);
  const bool has_long_header = out.kind > QuicKind::one_rtt;
  if (record == nullptr || has_long_header) [[unlikely]] {
    const Mark begun = table.find_mark(MarkStage::begun, out.flow, out.id);
    if (record == nullptr && begun == Mark::none && table.find_mark(MarkStage::answered, out.flow, 0) == Mark::none)
      return;
    if (out.kind == QuicKind::retry) {
      table.add_mark(MarkStage::begun, out.flow, out.id, out.port);
    } else if (has_long_header) {
      set_if_other(port.id_length, out.id_length);
      set_if_other(port.server, out.server);
      // Some servers keep the ID that the client made up, and an echo of that proves nothing.
      if (record == nullptr || out.id == 0 || !record->lists(out.id))
        table.add_mark(MarkStage::answered, out.flow, begun == Mark::id ? 0 : out.id, out.port);
    }
    return;
  }
  if (record->is_idle(table.now_s) || !record->is_answered.get()) [[unlikely]] {
    record->is_answered.set(true);
    table.note_change(place);
  }
  set_if_other(record->active_s, table.now_s);
  if (record->rank.get() == Rank::proven || !record->is_quic()) [[likely]]
    return;
  if (record->rank.get() == Rank::spare) {
    take_over(table, place, *record, port);
  } else if (record->rank.get() == Rank::unproven && table.now_s >= record->made_s.get() + HandshakeMarks::lifetime_s) {
    prove(table, place, *record);  // The server would have given a fake's handshake up by now.
  }
}

}  // namespace hover
