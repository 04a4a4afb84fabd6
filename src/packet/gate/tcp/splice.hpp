// SPDX-License-Identifier: MIT OR GPL-2.0
// Linux can make a socket from a cookie's ACK alone, but a firewall would then see no handshake, and NAT or a packet
// socket loses that socket on the way. On such a host the gate plays the client's handshake again, to the kernel, and
// splices the two: the client goes on with the cookie's numbers, and the host with its own.
// See journal/who-makes-the-socket.md.
#pragma once

#include "packet/gate/tcp/judge.hpp"

namespace hover {

// What a splice keeps of a SYN-ACK of the host's.
struct HostAnswer {
  uint32_t isn = 0;
  uint32_t clock = 0;
  uint32_t scale = Offer::no_scale;
};

// The two handshakes of one connection. It does not change once the socket is open.
struct Splice {
  static constexpr uint32_t least_buffer = 16 << own_window_scale;  // A smaller one may offer less than two units.

  // What the client was told.
  uint32_t client_isn = 0;
  uint32_t cookie = 0;
  uint32_t clock = 0;
  Offer options;
  bool stamped = false;

  // What the host answered. Behind a SYN proxy, the socket has yet another first number.
  uint8_t host_scale = Offer::no_scale;
  uint32_t host_isn = 0;
  uint32_t host_clock = 0;
  uint16_t client_window = 0;
  Shared<uint16_t> is_awaited;  // The client's segment has gone before any answer came.
  uint32_t socket_isn = 0;
  Shared<uint32_t> answers;

  HOVER_INLINE void begin(const Judgement& opening, const Packet& packet, uint32_t first_stamp) {
    client_isn = opening.client_isn;
    cookie = packet.ack - 1;
    client_window = packet.window;
    clock = opening.terms.stamped ? first_stamp : opening.terms.clock;
    options = opening.terms.options;
    stamped = opening.terms.stamped;
  }

  // A host that answers with a cookie keeps nothing, so a client's repeat begins the splice again. A firewall may still
  // hold the last ACK of the earlier try. So that answer stands for a socket that opens before the next one comes.
  HOVER_INLINE void follow(const Splice& earlier) {
    if (earlier.client_isn == client_isn && earlier.cookie == cookie) go_by(earlier.answer());
  }

  // Makes as much of a splice as a TIME_WAIT needs, from its client's FIN. The client has acknowledged all that the
  // socket sent, so the FIN's ACK and the socket's next number name the same byte.
  HOVER_INLINE void rebuild(const SocketView& remnant, const Packet& fin) {
    cookie = fin.ack - 1;
    host_isn = socket_isn = remnant.send_next - 1;
    clock = fin.timestamp_echo + 1;  // With no closed record, release() would take one off a stamp.
    stamped = true;                  // So that the clock stands still.
    answers.set(1);
  }

  [[nodiscard]] HOVER_INLINE HostAnswer answer() const { return {host_isn, host_clock, host_scale}; }

  HOVER_INLINE void go_by(const HostAnswer& chosen) {
    host_clock = chosen.clock;
    host_scale = static_cast<uint8_t>(chosen.scale);
    host_isn = socket_isn = chosen.isn;
  }

  // Whether a SYN-ACK answers this handshake with another number than the host gave before. That takes two SYNs, as
  // when a firewall holds one until the client has repeated itself.
  [[nodiscard]] HOVER_INLINE bool is_second_answer(const Packet& syn_ack) const {
    return syn_ack.ack == client_isn + 1 && host_isn != 0 && syn_ack.seq != host_isn;
  }

  // Takes a SYN-ACK from the host. Returns false if it is another handshake's.
  HOVER_INLINE bool take_answer(const Packet& syn_ack, uint8_t scale) {
    if (syn_ack.ack != client_isn + 1 || (is_answered() && syn_ack.seq != host_isn)) return false;
    if (!is_answered()) go_by({syn_ack.seq, syn_ack.timestamp, scale});
    answers.increment();
    return true;
  }

  [[nodiscard]] HOVER_INLINE bool is_answered() const { return answers.get() != 0; }

  // Whether the segment's own half-open socket is there, and its answer still held up. That answer would be taken for
  // the next socket's, so this one must not be ended as a remnant.
  [[nodiscard]] HOVER_INLINE bool holds_back(const Packet& packet, const SocketView& socket) const {
    return is_awaited.get() != 0 && !is_answered() && socket.client_isn() == client_isn && may_answer_cookie(packet) &&
           packet.ack == cookie + 1;
  }

  // Whether this handshake made the socket, which is in the kernel's numbers.
  [[nodiscard]] HOVER_INLINE bool made(const SocketView& socket) const {
    return (is_answered() || host_isn != 0) && (socket.own_isn() == host_isn || socket.client_isn() == client_isn);
  }

  // All else in a gate sees the socket as its client does.
  HOVER_INLINE void translate(SocketView& socket) const {
    socket.send_unacked += cookie - socket_isn;
    socket.send_next += cookie - socket_isn;
    socket.stamped = stamped && socket.state == SocketState::open;
    socket.counts_stalls = Stamp::read(clock, {}).count != 0;  // See first_stamp().
  }

  [[nodiscard]] HOVER_INLINE uint32_t seq_for_client(uint32_t seq) const { return seq + cookie - host_isn; }
  [[nodiscard]] HOVER_INLINE uint32_t seq_for_host(uint32_t seq) const { return seq + host_isn - cookie; }
  // A half-open socket's segments get no stamp, and must not get ahead of those that follow.
  [[nodiscard]] HOVER_INLINE uint32_t clock_for_client(uint32_t time) const {
    return stamped ? clock : time + clock - host_clock;
  }

  // Whether a SYN proxy stands between the gate and the socket, which is in the client's numbers.
  [[nodiscard]] HOVER_INLINE bool is_proxied(const SocketView& socket) const {
    return socket_isn != host_isn || (socket.state == SocketState::handshake && socket.own_isn() != cookie);
  }

  // `echo` is judge()'s. A proxy adds to any, even to none, so it is given one that the kernel is sure to ignore.
  [[nodiscard]] HOVER_INLINE uint32_t echo_for_host(uint32_t echo, const SocketView& socket, uint32_t now_ms) const {
    if (!stamped && echo != 0) return echo + host_clock - clock;
    if (!is_proxied(socket)) return echo;
    return socket.state == SocketState::handshake ? host_clock : now_ms + (1U << 30);
  }

  // Whether the server has made its receive buffer that small since the handshake. One that was small had no scale.
  [[nodiscard]] HOVER_INLINE bool is_shrunk(uint32_t buffer) const {
    return buffer < least_buffer && host_scale != Offer::no_scale && host_scale != 0;
  }

  // It is rounded down, unless that leaves no room for a segment where the host has some, or can offer no more. A
  // client puts a smaller one into such a window only when a timer tells it to, five times a second.
  [[nodiscard]] HOVER_INLINE uint16_t window_for_client(uint16_t window, uint32_t buffer, uint32_t segment_size) const {
    constexpr uint32_t unit = 1U << own_window_scale;
    constexpr uint32_t usual_segment = 1460;
    constexpr uint32_t tiny_buffer = 8 * unit;
    if (options.scale == Offer::no_scale) return window;
    const uint32_t scale = host_scale == Offer::no_scale ? 0 : host_scale % 16;
    const uint32_t bytes = uint32_t{window} << scale;
    const uint32_t whole = bytes - bytes % unit;
    // A small buffer is offered in the segments that last came, so one unit would stay one. It suits only a client that
    // has never seen more than two, since Linux keeps its segments to half of that.
    const bool is_all = bytes >= segment_size || buffer < tiny_buffer / 2;
    if (bytes != 0 && bytes <= unit && is_shrunk(buffer) && is_all) return 2;
    const bool is_cramped = whole != bytes && (whole < usual_segment || whole < segment_size);
    const bool widens = is_cramped && (bytes >= segment_size || buffer < tiny_buffer);
    return rescale(window, scale, own_window_scale) + (widens ? 1 : 0);
  }
  [[nodiscard]] HOVER_INLINE uint16_t window_for_host(uint16_t window) const {
    const bool declined = options.scale != Offer::no_scale && host_scale == Offer::no_scale;
    return declined ? rescale(window, options.scale, 0) : window;
  }

  // Neither segment has a timestamp of its own, or the kernel could refuse an earlier one that is on its way (PAWS).
  [[nodiscard]] HOVER_INLINE BareSegment syn() const {
    return {.seq = client_isn,
            .options = options,
            .window = first_window,
            .flags = static_cast<uint8_t>(tcp::syn | (options.ecn ? tcp::ece | tcp::cwr : 0))};
  }

  // If the host answered with a cookie of its own, the echo holds the options. Otherwise it would time a round trip.
  [[nodiscard]] HOVER_INLINE BareSegment last_ack(uint16_t window, bool echoes) const {
    return {.seq = client_isn + 1,
            .ack = host_isn + 1,
            .echo = host_clock,
            .options = {.timestamps = echoes && host_clock != 0},
            .window = window_for_host(window),
            .flags = tcp::ack};
  }

  // What follows an answer that is awaited, as behind a firewall that asks a program in user space. The client may have
  // nothing more to send. `is_kept` says that the answer came from a half-open socket.
  [[nodiscard]] HOVER_INLINE BareSegment after_late_answer(bool is_kept) const {
    return last_ack(client_window, !is_kept);
  }

 private:
  HOVER_INLINE static uint16_t rescale(uint16_t window, uint32_t from, uint32_t to) {
    const uint32_t scaled = uint32_t{window} << from % 16 >> to;
    return scaled < 0xffff ? scaled : 0xffff;
  }
};

// A socket that its server has closed loses its own copy of the splice, and later connections may push out the flow's.
// The client's FIN then fits by one number only. So that one must be exact, and a closed record, a stamp or the
// balancer's tracking entry must vouch for the other.
HOVER_INLINE bool is_fin_of_lost_splice(const GateView& gate, const SocketView& remnant, const Inbound& in) {
  const Packet& fin = in.packet;
  if (!may_answer_cookie(fin) || !fin.has(tcp::fin) || fin.payload_size() != 0) return false;
  if (remnant.receive_next - fin.seq > 1) return false;  // By one, it repeats a FIN whose ACK was lost.
  const ClosedRecordRow& closed_records = gate.closed_records(in.hash);
  if (closed_records.has_owner(in.hash, Numbers::of(fin)) ||
      is_past_handshake(*gate.tables, in.hash, fin.timestamp_echo))
    return true;
  const auto any = [](const ClosedRecord& /*closed record*/) __attribute__((always_inline)) { return true; };
  return in.evidence == Evidence::tracked && closed_records.find(in.hash, any) == nullptr;
}

// Whether a TIME_WAIT with no splice may have lost one. It owns a segment whose ACK lags by up to 16 MB, and one splice
// in 256 shifts the numbers by no more than that.
HOVER_INLINE bool may_have_lost_splice(const SocketView& remnant, const Packet& packet, Action action) {
  return action == Action::bounce || (action == Action::deliver && remnant.send_next - packet.ack > Position::slack);
}

// How far the client's segment has got. Each step uses it up, and a copy comes again.
namespace splicing {
inline constexpr Step sent_syn{250};
inline constexpr Step repeated_syn{251};
inline constexpr Step sent_ack{252};
inline constexpr Step last{255};  // Those between wait for a SYN proxy to make its own handshake.
}  // namespace splicing

// Turns a judgement to open a socket into the first step.
HOVER_INLINE void start_splicing(const Splice& splice, Judgement& judgement) {
  judgement.replace(Action::deliver, splice.syn(), splicing::sent_syn);
}

// The further steps. `splice` is the flow's, or null. Returns false if the segment is judge()'s.
// `repeats_syn` allows a second SYN, which keeps the kernel from timing this handshake, but which a firewall may count.
//
// Whoever has a half-open socket to give the segment to needs no turn, since the kernel makes one socket of it at most.
HOVER_INLINE bool go_on_splicing(const Splice* splice, const SocketView& socket, Inbound& in, Judgement& judgement,
                                 bool repeats_syn) {
  const Packet& packet = in.packet;
  if (!may_answer_cookie(packet)) return false;
  const bool has_begun = in.step >= splicing::sent_syn;
  const bool has_sent_ack = in.step >= splicing::sent_ack;
  const bool answers = splice != nullptr && splice->is_answered() && packet.ack == splice->cookie + 1;

  if (socket.state == SocketState::handshake && answers && socket.client_isn() == splice->client_isn) {
    if (splice->is_proxied(socket) && in.step != splicing::last) {  // The kernel may refuse the proxy's own ACK.
      judgement.replace(Action::deliver, splice->last_ack(packet.window, true), splicing::last);
    } else if (has_sent_ack) {  // The server waits for data (TCP_DEFER_ACCEPT), or its queue is full.
      judgement.action = Action::deliver;
    } else if (repeats_syn && splice->answers.get() == 1 && in.step != splicing::repeated_syn) {
      // The kernel times no SYN-ACK that it has sent twice. It would take the gate's microseconds for the round trip.
      judgement.replace(Action::deliver, splice->syn(), splicing::repeated_syn);
    } else {
      judgement.replace(Action::deliver, splice->last_ack(packet.window, false), splicing::sent_ack);
    }
    return true;
  }
  if (!has_begun) return false;
  if (socket.state == SocketState::open) return in.step = Step::opened, false;
  if (socket.state == SocketState::none && answers && in.step == splicing::sent_syn) {
    judgement.replace(Action::deliver, splice->last_ack(packet.window, true), splicing::sent_ack);
  } else {
    judgement.drop(Drop::not_opened);  // As the firewall or the kernel did, unless the SYN is only held up.
    if (has_sent_ack && in.step != splicing::last)
      judgement.again = Step{static_cast<uint8_t>(static_cast<uint8_t>(in.step) + 1)};
  }
  return true;
}

// Where the edges of a segment's SACK blocks are among its options.
struct SackEdges {
  uint32_t at = 0;
  uint32_t count = 0;

  // The zeros after the options end them, and let them be read with no check of bounds.
  HOVER_INLINE static SackEdges in(const uint8_t (&options)[48], uint32_t size) {
    constexpr uint32_t sack = 5;
    volatile uint32_t next = 0;  // In memory, or the verifier would follow every mix of lengths.
#pragma GCC unroll 1
    for (int step = 0; step < 40; ++step) {
      const uint8_t* option = options + bounded(next, 41);
      asm volatile("" : "+r"(option));
      const uint32_t kind = option[0];
      const uint32_t length = kind == tcp_option::nop ? 1 : option[1];
      if (kind == tcp_option::end || (kind != tcp_option::nop && length < 2) || next + length > size) break;
      if (kind == sack) return {next + 2, (length - 2) / 4};
      next = next + length;
    }
    return {};
  }
};

}  // namespace hover
