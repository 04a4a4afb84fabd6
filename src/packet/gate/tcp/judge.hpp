// SPDX-License-Identifier: MIT OR GPL-2.0
// What a gate does with a packet from a balancer. It makes no system call and allocates nothing. The gate's BPF program
// and the simulation run this same code, and each gives it a view of the one socket concerned. The file builds upward
// to judge().
#pragma once

#include "packet/gate/handshake/contest.hpp"
#include "packet/gate/handshake/handshake.hpp"
#include "packet/gate/tcp/release.hpp"
#include "packet/tunnel.hpp"

namespace hover {

enum class Action : uint8_t {
  drop,
  bounce,   // Send it back to the balancer: it is not this backend's.
  deliver,  // Hand it to the socket that was viewed, and to no other.
  open,     // Hand it to the listener, with a socket made on `terms`.
  answer,   // Send `segment`, a SYN-ACK or a question, to the client.
  reset,    // Send `segment`, a RST, to the client.
};

// What has been done already to clear the way for a new socket. Each step uses up the packet, so a copy comes again.
// Those that end a remnant keep the turn to open. The values from `waited` on count the turns that it has waited for
// another core.
enum class Step : uint8_t { none, reset_remnant, sent_syn, reset_again, opened, reset_rival, challenged, waited };

// A packet from a balancer.
struct Inbound {
  Packet packet;
  FlowHash hash;
  Syn syn;  // If it is one.
  Step step = Step::none;
  Evidence evidence = Evidence::table;  // Why the balancer sent it here.
  bool is_later_round = false;          // For a SYN: the table's first choice has bounced this very copy.
  bool lacks_room = false;              // For a SYN: the gate is full, or it is crowded and may pass it on.
  Calling calling = Calling::nobody;
  uint32_t header_end = 0;  // For a rival's segment: the last word of its TCP header, where a SACK would end.
};

// How to make a socket.
struct Terms {
  Offer options;
  bool stamped = false;  // Its clock then has the StampMark.
  bool counts_stalls = false;
  uint32_t clock = 0;  // Its timestamp now.
};

struct Judgement {
  Action action = Action::drop;
  Drop reason = Drop::none;
  bool replaced = false;    // `segment` goes in the packet's place.
  Step again = Step::none;  // If set, queue a copy of the packet as it came, to be judged at this step.
  Notice::Kind notice = Notice::Kind::none;
  uint32_t client_isn = 0;  // For the notice.
  uint32_t echo = 0;        // To write into a packet that is delivered, or opens a socket.
  BareSegment segment;
  Terms terms;

  HOVER_INLINE void drop(Drop why) { action = Action::drop, reason = why; }
  HOVER_INLINE void replace(Action with, const BareSegment& by, Step then = Step::none) {
    action = with, replaced = true, segment = by, again = then;
  }
};

// The kernel checks the sum of what it is given. The gate acts on these itself, so it must check them first.
HOVER_INLINE bool needs_checksum(const Packet& packet) { return packet.has(tcp::syn | tcp::rst); }
HOVER_INLINE bool needs_checksum(const Judgement& judgement) { return judgement.action == Action::reset; }

HOVER_INLINE BareSegment reset_for(uint32_t client_ack) {
  return {.seq = client_ack, .flags = tcp::rst, .to_client = true};
}

namespace detail {

// Returns false if another core changed the row first.
HOVER_INLINE bool remember(const GateView& gate, FlowHash hash, const Handshake& cached, const Handshake& next,
                           uint64_t now_ms) {
  return cached ? gate.syns(hash).change(cached, next) : add_handshake(gate, hash, next, now_ms);
}

}  // namespace detail

// The parts of judge(). A BPF program calls each through a function of its own, so that they are verified apart.

HOVER_INLINE void deliver(const GateView& gate, const SocketView& socket, const Inbound& in, uint64_t now_us,
                          Judgement& judgement) {
  const Packet& packet = in.packet;
  judgement.action = Action::deliver;
  // Only an open socket has a use for the echo, and a half-open one refuses any that it did not send.
  judgement.echo = socket.state != SocketState::open ? 0
                   : socket.stamped                  ? echo_for_kernel(socket, packet, in.hash, now_us)
                                                     : packet.timestamp_echo;
  if (packet.has(tcp::rst) && socket.state == SocketState::open) {
    end_handshake(gate, socket, in.hash, now_us / 1000);
    bury(gate, socket, in.hash, now_us / 1000);
    judgement.notice = Notice::Kind::closing;
  }
}

HOVER_INLINE bool serves_door(const GateView& gate, const SocketView& socket, const Inbound& in, uint64_t now_ms) {
  const bool listens = socket.listener == Listener::ready || socket.listener == Listener::full;
  return listens && takes_clients(gate, in.packet.inbound_flow(), now_ms);
}

// A NAT follows the latest SYN-ACK, and a client the first. So a SYN's copies get the same number, and while an answer
// may be on its way, the 5-tuple gets no other from this backend or the next.
HOVER_INLINE void answer_syn(const GateView& gate, const SocketView& socket, const Inbound& in, uint64_t now_ms,
                             Judgement& judgement) {
  constexpr uint32_t longest_answer_ms = 4000;
  GateTables& tables = *gate.tables;
  if (!may_be_client(in.packet.source)) return judgement.drop(Drop::bad_ip_header);
  // A socket that holds the 5-tuple challenges the SYN. A new client then resets it, and tries again.
  if (socket.state == SocketState::open || socket.state == SocketState::handshake) {
    judgement.action = Action::deliver;
    return;
  }
  if (const Handshake rival = find_rival(gate, in.hash, in.syn.isn, longest_answer_ms, now_ms))
    return judgement.replace(Action::answer, question_about(tables, in.hash, rival));
  judgement.action = Action::bounce;
  // Only the table's first choice can tell another balancer that it has passed a SYN on, so it claims the bucket too.
  if (in.evidence != Evidence::tracked && !in.is_later_round) tables.answered.add(in.hash);
  const Handshake cached = find_handshake(gate, in.hash, in.syn, now_ms);
  const bool serves = serves_door(gate, socket, in, now_ms);
  if (cached && !serves) {
    if (cached.age_ms(now_ms) < longest_answer_ms) judgement.drop(Drop::out_of_order);
    return;
  }
  Handshake next;
  if (cached) {
    next = cached.offering(offer_for_copy(tables.host, cached.offer(), in.syn.offer))
               .in(Handshake::State::repeated, now_ms);
  } else {
    next = Handshake::named(in.hash, in.syn.isn, cookie_for(gate, in.hash, in.syn, now_ms))
               .offering(in.syn.offer)
               .in(Handshake::State::answered, now_ms);
    if (gate.is_spent(in.hash, next.cookie, now_ms)) return;
    // Any other SYN has come only in case this backend knows it. A flood may have pushed it out of the cache.
    const bool is_welcome =
        serves && in.evidence == Evidence::table && socket.listener == Listener::ready && !in.lacks_room;
    if (!is_welcome && recall(gate, in.hash, in.syn.isn, next.cookie, now_ms) != Recall::kept) return;
    if (!serves) return judgement.drop(Drop::out_of_order);
    tables.bookings.push_through();
    tables.crowding.count_answer();
  }
  if (cached.state() != Handshake::State::opening && !detail::remember(gate, in.hash, cached, next, now_ms))
    return judgement.drop(Drop::out_of_order);
  tables.answered.add(in.hash);
  if (!cached && gate.may_report(in.packet.source, in.syn)) judgement.notice = Notice::Kind::answered;
  Syn syn = in.syn;
  syn.offer = next.offer();
  judgement.replace(Action::answer, syn_ack_for(tables, in.hash, in.packet.source.is_ipv4(), syn, next.cookie));
}

namespace detail {

// One core at a time may open a socket. Another that was held up on its way could otherwise open it again after the
// server had closed it. The turn outlasts the time that the gate's process takes to see a socket that says nothing.
HOVER_INLINE bool take_turn(const GateView& gate, FlowHash hash, const Finish& finish, uint32_t cookie,
                            uint64_t now_ms) {
  constexpr uint32_t turn_ms = 180;  // No client retransmits sooner.
  const Handshake opening = finish.handshake(hash, cookie).in(Handshake::State::opening, now_ms);
  if (finish.cached.state() == opening.state() && finish.cached.age_ms(now_ms) < turn_ms) return false;
  return remember(gate, hash, finish.cached, opening, now_ms) &&
         (finish.is_certain() || !gate.is_spent(hash, cookie, now_ms));
}

// A client's ACK and its first bytes can come on two cores. The loser goes round again until the socket is there.
// The kernel may have dropped the winner, so the wait is bounded for each segment, each handshake and the whole gate.
HOVER_INLINE void wait_for_socket(const GateView& gate, const Finish& finish, Step step, uint64_t now_ms,
                                  Judgement& judgement) {
  constexpr uint32_t most_turns = 100;
  constexpr uint32_t longest_opening_ms = 1;
  judgement.drop(Drop::out_of_order);
  const uint32_t next = step < Step::waited ? static_cast<uint32_t>(Step::waited) : static_cast<uint32_t>(step) + 1;
  const bool failed =
      finish.cached.state() == Handshake::State::opening && finish.cached.age_ms(now_ms) > longest_opening_ms;
  if (failed || next >= static_cast<uint32_t>(Step::waited) + most_turns || !gate.tables->waits.spend()) return;
  judgement.again = static_cast<Step>(next);
}

HOVER_INLINE void reset_socket(const SocketView& socket, Step then, Judgement& judgement) {
  judgement.replace(Action::deliver, {.seq = socket.receive_next, .flags = tcp::rst}, then);
}

// A RST ends a half-open socket, or a TIME_WAIT unless the host follows RFC 1337. Then a later SYN does, and a RST ends
// the half-open socket that this leaves. The client ignores that socket's SYN-ACK. A stateful firewall drops a RST for
// a handshake that it has lost track of, and finds that again by a repeat of its SYN.
HOVER_INLINE void end_remnant(const SocketView& remnant, Step step, Judgement& judgement) {
  if (step == Step::reset_again) return judgement.drop(Drop::out_of_order);
  if (step == Step::reset_remnant) {
    const uint32_t seq = remnant.state == SocketState::time_wait ? remnant.receive_next + 1 : remnant.client_isn();
    return judgement.replace(Action::deliver, {.seq = seq, .options = {.mss = 1220}, .flags = tcp::syn},
                             Step::sent_syn);
  }
  reset_socket(remnant, step == Step::sent_syn ? Step::reset_again : Step::reset_remnant, judgement);
}

// The rival's answer will stand after its first bytes, and only the cache can tell whose that is.
HOVER_INLINE void ask_rival(const GateView& gate, const Inbound& in, const Finish& finish, uint64_t now_ms,
                            Judgement& judgement) {
  const Handshake rival = finish.handshake(in.hash, in.packet.ack - 1);
  judgement.replace(Action::answer, question_about(*gate.tables, in.hash, rival));
  if (!finish.is_certain()) (void)add_handshake(gate, in.hash, rival.in(Handshake::State::repeated, now_ms), now_ms);
}

// Every socket's first is later.
HOVER_INLINE uint32_t hailing_stamp(const GateTables& tables, FlowHash hash) {
  return handshake_stamp(tables, hash) + 1;
}

// A bare ACK with a later timestamp than the rival's SYN-ACK had. It draws no answer, but a client that hears it echoes
// it from then on (RFC 7323, 4.3), which no packet can that has been on its way since before the contest.
HOVER_INLINE void hail_rival(const GateView& gate, const Inbound& in, const Finish& finish, Judgement& judgement) {
  judgement.replace(Action::answer,
                    question_about(*gate.tables, in.hash, finish.handshake(in.hash, in.packet.ack - 1)));
  judgement.segment.seq = in.packet.ack;
  judgement.segment.timestamp = hailing_stamp(*gate.tables, in.hash);
}

// Whether the rival agreed to SACKs, and the socket's client would not take the filler for its own server's bytes.
HOVER_INLINE bool can_recall(const GateView& gate, const SocketView& socket, const Inbound& in, const Finish& finish) {
  constexpr uint32_t widest_first_window = 1 << 20;
  return agreed_options(*gate.tables, finish.offer, true).sack &&
         in.packet.ack - socket.own_isn() > widest_first_window;
}

// A question with bytes from before the rival's SYN-ACK. A client discards them, and names them in a duplicate SACK
// (RFC 2883), which no packet can that has been on its way since before the contest.
HOVER_INLINE void recall_rival(const GateView& gate, const Inbound& in, const Finish& finish, uint64_t now_ms,
                               Judgement& judgement) {
  ask_rival(gate, in, finish, now_ms, judgement);
  judgement.segment.seq -= BareSegment::filler_size;
  judgement.segment.has_filler = true;
}

HOVER_INLINE bool names_filler(const Inbound& in) {
  constexpr uint32_t header_with_sack = 20 + 12;
  return in.packet.payload_at >= in.packet.transport_at + header_with_sack && in.header_end == in.packet.ack - 1;
}

}  // namespace detail

// For a segment that finishes one handshake while another's socket holds the 5-tuple. A connected client answers a
// repeat of its SYN-ACK (RFC 9293, 3.10.7.4). Its silence proves nothing, so the rival must also show that it holds
// the 5-tuple now: by echoing a hail or a filler, or by an answer that comes too long after the challenges to be late.
HOVER_INLINE void dispute(const GateView& gate, const SocketView& socket, const Inbound& in, const Finish& finish,
                          uint64_t now_ms, Judgement& judgement) {
  const Packet& packet = in.packet;
  end_handshake(gate, socket, in.hash, now_ms);
  if (in.step == Step::challenged) return detail::hail_rival(gate, in, finish, judgement);
  const bool may_be_late = echoes_syn_ack(*gate.tables, in.hash, packet);
  const bool is_answer = packet.end_seq() == packet.seq && packet.seq != finish.client_isn;  // Nor a keepalive.
  const bool can_recall = detail::can_recall(gate, socket, in, finish);
  const Contest state = contest(gate, socket, in.hash, packet.ack, is_answer, can_recall, now_ms);
  if (state == Contest::wait || in.step == Step::reset_rival) return judgement.drop(Drop::out_of_order);
  if (state >= Contest::unopposed) {
    const bool echoes_hail = packet.timestamp_echo == detail::hailing_stamp(*gate.tables, in.hash);
    if ((packet.timestamp_at != 0 && echoes_hail) || detail::names_filler(in) ||
        (state == Contest::outlived && is_answer))
      return detail::reset_socket(socket, Step::reset_rival, judgement);
    if (state == Contest::recall && can_recall && !may_be_late)
      return detail::recall_rival(gate, in, finish, now_ms, judgement);
    if (state != Contest::outlived)
      return may_be_late ? detail::hail_rival(gate, in, finish, judgement) : judgement.drop(Drop::out_of_order);
  }
  if (state != Contest::challenge) return detail::ask_rival(gate, in, finish, now_ms, judgement);
  const Syn syn{.isn = socket.client_isn(),
                .offer = Cookie::read(socket.own_isn(), in.hash, socket.client_isn()).offer};
  judgement.replace(Action::answer,
                    syn_ack_for(*gate.tables, in.hash, in.packet.source.is_ipv4(), syn, socket.own_isn()),
                    may_be_late ? Step::challenged : Step::none);
}

HOVER_INLINE void open_socket(const GateView& gate, const SocketView& socket, const Inbound& in, const Finish& finish,
                              uint64_t now_us, Judgement& judgement) {
  constexpr uint32_t longest_round_trip_ms = 1000;  // Beyond that it is more likely that the ACK was lost.
  const GateTables& tables = *gate.tables;
  const Packet& packet = in.packet;
  const uint64_t now_ms = now_us / 1000;
  // The client is connected already, so it waits for room. Its handshake is kept, and its SYN-ACK repeated.
  if (socket.listener != Listener::ready || tables.connection_limit.is_full()) return judgement.drop(Drop::not_opened);
  // Its socket was moved before the gate had seen it, and so before the handshake was struck from the cache.
  if (socket.is_away && (!finish.is_certain() || finish.cached.state() == Handshake::State::opening))
    return judgement.drop(Drop::no_owner);
  // Two cores that each ended the remnant could leave a firewall with the one's handshake, and TCP with the other's.
  const bool has_turn = in.step >= Step::reset_remnant && in.step <= Step::reset_again;
  if (!has_turn && !detail::take_turn(gate, in.hash, finish, packet.ack - 1, now_ms)) {
    return detail::wait_for_socket(gate, finish, in.step, now_ms, judgement);
  }
  if (socket.state != SocketState::none) return detail::end_remnant(socket, in.step, judgement);
  if (!gate.tables->connection_limit.admit()) return judgement.drop(Drop::not_opened);

  judgement.action = Action::open;
  judgement.notice = Notice::Kind::opened;
  judgement.client_isn = finish.client_isn;

  Terms& terms = judgement.terms;
  terms.options = agreed_options(tables, finish.offer, packet.source.is_ipv4());
  terms.stamped = tables.stamps && terms.options.timestamps;
  terms.counts_stalls = tables.counts_stalls;
  terms.clock = terms.stamped ? StampMark::clock_for(tables.id, in.hash, now_ms, terms.counts_stalls)
                              : handshake_stamp(tables, in.hash) + 2;
  const uint32_t took_ms = finish.cached.age_ms(now_ms) + 1;
  if (finish.cached.state() == Handshake::State::answered && took_ms < longest_round_trip_ms) {
    judgement.echo = terms.clock - took_ms;
  }
  // The socket is made from an ACK, and then answers the keepalive, or keeps the later segment.
  if (packet.seq != finish.client_isn + 1) {
    judgement.replace(Action::open,
                      {.seq = finish.client_isn + 1, .ack = packet.ack, .window = packet.window, .flags = tcp::ack},
                      in.step == Step::opened ? Step::none : Step::opened);
  }
}

// A cookie goes before a remnant, since a new connection's numbers may fit that by chance.
HOVER_INLINE Finish finish_in(const GateView& gate, const Inbound& in, uint64_t now_ms) {
  const Packet& packet = in.packet;
  if (packet.has(tcp::syn | tcp::rst)) return {};
  Finish finish = find_finish(gate, in.hash, Numbers::of(packet), may_be_keepalive(packet), now_ms);
  if (!finish.valid) return finish;
  // An earlier boot may have read its bytes. A client that has sent none has nothing to read twice.
  if (finish.recall == Recall::doubted && packet.end_seq() != finish.client_isn + 1 &&
      packet.end_seq() != finish.client_isn)
    return {.is_void = true};
  if (is_past_handshake(*gate.tables, in.hash, packet.timestamp_echo)) return {.is_void = !finish.is_certain()};
  finish.valid = finish.is_certain() || !belies_cookie(*gate.tables, in.hash, packet, finish.offer);
  return finish;
}

// A void cookie and a stamp that both name this backend prove more than a closed record does: a stranger has both once
// in 2^38.
HOVER_INLINE void refuse(const GateView& gate, const SocketView& socket, const Inbound& in, const Finish& finish,
                         uint64_t now_ms, Judgement& judgement) {
  const Packet& packet = in.packet;
  judgement.action = Action::bounce;
  // It may call off a handshake here, and be for another backend that answered the same SYN as well.
  if (packet.has(tcp::rst)) forget_handshake(gate, in.hash, packet.seq - 1, now_ms);
  // The entry may be of the 5-tuple's last connection, and so may a closed record. A lookup shows whether a socket owns
  // it.
  if (socket.state != SocketState::none || in.evidence == Evidence::tracked) return;
  const bool began_here = finish.is_void && is_own_stamp(*gate.tables, in.hash, packet.timestamp_echo) &&
                          !may_be_under_way(gate, in.hash, Numbers::of(packet), packet.timestamp_echo, now_ms);
  if (!began_here && !gate.closed_records(in.hash).has_owner(in.hash, Numbers::of(packet))) return;
  if (packet.has(tcp::rst)) return judgement.drop(Drop::no_owner);
  judgement.replace(Action::reset, reset_for(packet.ack));
}

// How judge() calls its parts.
struct Directly {
  const GateView& gate;
  const SocketView& socket;
  const Inbound& in;
  uint64_t now_us;
  Judgement judgement;
  Finish finish;

  HOVER_INLINE void answer_syn() { hover::answer_syn(gate, socket, in, now_us / 1000, judgement); }
  HOVER_INLINE bool finishes() { return (finish = finish_in(gate, in, now_us / 1000)).valid; }
  HOVER_INLINE void dispute() { hover::dispute(gate, socket, in, finish, now_us / 1000, judgement); }
  HOVER_INLINE void open_socket() { hover::open_socket(gate, socket, in, finish, now_us, judgement); }
  HOVER_INLINE void deliver() { hover::deliver(gate, socket, in, now_us, judgement); }
  HOVER_INLINE void refuse() { hover::refuse(gate, socket, in, finish, now_us / 1000, judgement); }
};

// The kernel is shown a mid-stream packet only if it fits that socket's own numbers, or finishes a handshake.
template <typename Parts>
HOVER_INLINE void judge_with(const SocketView& socket, const Packet& packet, Parts& parts) {
  if (packet.opens()) return parts.answer_syn();
  const bool fits = !packet.has(tcp::syn) && socket.owns(Numbers::of(packet));
  // Another client's SYN may have been answered before the socket opened, or while it was being moved.
  const bool may_open = socket.state != SocketState::open || (!fits && (socket.bytes_acked == 0 || socket.is_restored));
  if (may_open && parts.finishes()) return socket.state == SocketState::open ? parts.dispute() : parts.open_socket();
  if (fits) return parts.deliver();
  parts.refuse();
}

[[nodiscard]] HOVER_INLINE Judgement judge(const GateView& gate, const SocketView& socket, const Inbound& in,
                                           uint64_t now_us) {
  Directly parts{gate, socket, in, now_us};
  judge_with(socket, in.packet, parts);
  return parts.judgement;
}

}  // namespace hover
