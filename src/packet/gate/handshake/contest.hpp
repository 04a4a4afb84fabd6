// SPDX-License-Identifier: MIT OR GPL-2.0
// Two clients have had one 5-tuple, and both have a good cookie. The first to be heard has the socket, but it may be
// the one that has gone. Nothing that a gate remembers or receives says which came later, so it asks the socket's
// client.
#pragma once

#include "packet/gate/tables.hpp"
#include "packet/gate/tcp/socket_view.hpp"

namespace hover {

enum class Contest : uint8_t {
  wait,       // For the answer to a challenge.
  ask_rival,  // Send the rival something that it must answer.
  challenge,  // Send the socket's client something that it must answer.
  unopposed,  // The rival has outlasted two challenges that drew nothing, but its packets may all be late ones.
  recall,     // The same, and it is time to ask it for something that no late packet holds.
  outlived,   // It has also outlasted the time that a network is taken to hold a packet.
};

// Takes a segment that answers `rival`, a cookie that is not the socket's.
//
// A contest's name holds the socket's count of segments, so any sign of life from its client ends it.
//
// A client repeats its bytes whether or not it can still be reached, but sends a bare ACK only in answer to the gate.
// So only such an answer draws a challenge, and no retransmissions of a client that has lost the 5-tuple can win.
HOVER_INLINE Contest contest(const GateView& gate, const SocketView& socket, FlowHash hash, uint32_t rival,
                             bool is_answer, bool can_prove, uint64_t now_ms) {
  using enum Handshake::State;
  // Linux answers one challenge in 500 ms, so of two that are further apart it answers at least one.
  constexpr uint32_t first_wait_ms = 700;
  constexpr uint32_t second_wait_ms = 1300;
  // A real rival with no other proof waits this out, and then for its next retransmission (journal/two-phones.md).
  const uint32_t longest_packet_life_ms = can_prove ? 30'000 : 8'000;
  constexpr uint32_t recall_interval_ms = 128;  // Each draws an answer, which must not draw the next.
  SynRow& row = gate.tables->contests[bounded(hash.low() % GateTables::contest_rows, GateTables::contest_rows)];
  const Handshake named = Handshake::named({hash.bits ^ uint64_t{rival} << 32}, socket.own_isn() + socket.segments_in);
  const Handshake held = row.find(named, now_ms);
  if (held.state() == repeated) {
    if (held.age_ms(now_ms) >= longest_packet_life_ms) return Contest::outlived;
    if (held.age_ms(now_ms) < second_wait_ms) return Contest::wait;
    const uint8_t turn = held.age_ms(now_ms) / recall_interval_ms;
    return turn != held.offer() && row.change(held, held.offering(turn)) ? Contest::recall : Contest::unopposed;
  }
  if (held && held.age_ms(now_ms) < first_wait_ms) return Contest::wait;
  if (!is_answer) return Contest::ask_rival;
  const bool is_noted =
      held ? row.change(held, named.in(repeated, now_ms)) : row.add(named.in(answered, now_ms), now_ms);
  return is_noted ? Contest::challenge : Contest::wait;
}

}  // namespace hover
