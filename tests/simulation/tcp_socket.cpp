#include "simulation/tcp_socket.hpp"

#include "lab/traffic/pf.hpp"

#include "packet/checksum.hpp"
#include "simulation/plan.hpp"
#include "simulation/verdict.hpp"

namespace hover::sim {
namespace {

constexpr uint32_t segment_size = 1200;
constexpr uint32_t most_in_flight = 20 * segment_size;
constexpr Duration challenge_interval = 500ms;
constexpr Duration time_wait_length = 60s;

// A splice gives the two ends different numbers for the server's stream, so a byte goes by its place in its stream.
uint8_t stream_byte(uint32_t name, uint32_t offset) { return (offset + 4 * name) * 0x9e3779b1U >> 24; }

}  // namespace

Incoming::Incoming(ByteView bytes) {
  const bool parsed = parse(bytes.data(), bytes.data() + bytes.size(), *this) == Drop::none;
  const uint32_t size = length - transport_at;
  if (!parsed || kind != PacketKind::segment ||
      checksum(add_words(pseudo_header_sum(source, destination, protocol::tcp, size), &bytes[transport_at], size)) !=
          0) {
    throw Violation(1, "a segment was damaged on its way");
  }
  called = called_at(source) | called_at(destination);
  if (timestamp_at != 0) peer_clock = timestamp;
  payload = bytes.subspan(payload_at, payload_size());
}

Segment reset_for(const Incoming& in) {
  Segment reset{in.destination, in.source, in.destination_port, in.source_port, in.ack, 0, tcp::rst};
  if (!in.has(tcp::ack)) std::tie(reset.seq, reset.ack, reset.flags) = std::tuple(0, in.end_seq(), tcp::rst | tcp::ack);
  return reset;
}

TcpSocket::TcpSocket(Setup setup, Instant now)
    : setup_(std::move(setup)), state_(State::syn_sent), is_client_(true), first_timestamp_(timestamp(now)) {
  emit_from(isn(), now);
  arm(now);
}

TcpSocket::TcpSocket(Setup setup, const Incoming& first, Instant now)
    : setup_(std::move(setup)), state_(State::syn_received), first_timestamp_(timestamp(now)) {
  if (first.opens()) {
    meet(first, first.seq);
    emit_from(isn(), now);
    arm(now);
  } else {
    meet(first, first.seq - 1);
    state_ = State::established;
    receive(first, now);
  }
}

void TcpSocket::meet(const Incoming& in, uint32_t peer_isn) {
  peer_isn_ = peer_isn;
  receive_next_ = peer_isn + 1;
  recent_timestamp_ = in.peer_clock.value_or(0);
}

void TcpSocket::receive(const Incoming& in, Instant now) {
  ++segments_in_;
  if (state_ == State::syn_sent) return receive_in_syn_sent(in, now);
  if (state_ == State::syn_received && !receive_in_syn_received(in, now)) return;
  if (setup_.is_behind_pf && in.peer_clock &&
      lab::is_too_far_for_pf(recent_timestamp_, *in.peer_clock, now - recent_at_))
    return;
  if (!validate(in, now)) return;
  if (in.peer_clock && !after(in.seq, receive_next_)) recent_timestamp_ = *in.peer_clock, recent_at_ = now;
  take_ack(in.ack, now);
  if (in.end_seq() != in.seq) take_data(in, now);

  if (state_ != State::established || !closing_ || !peer_closed_ || acked_ != written_ + 1) return;
  end(Ending::finished);
  if (closed_first_) std::tie(state_, due_) = std::pair(State::time_wait, now + time_wait_length);
}

void TcpSocket::receive_in_syn_sent(const Incoming& in, Instant now) {
  if (!in.has(tcp::ack)) return;
  if (in.ack != send_next_ || !echo_is_plausible(in, now)) {
    if (!in.has(tcp::rst)) outgoing_.push_back(reset_for(in));
  } else if (in.has(tcp::rst)) {
    end(Ending::reset);
  } else if (in.has(tcp::syn)) {
    meet(in, in.seq);
    recent_at_ = now;
    if (!in.peer_clock) setup_.timestamp_offset.reset();
    state_ = State::established;
    take_ack(in.ack, now);
    emit(tcp::ack, send_next_, now);
  }
}

// Returns whether the segment finished the handshake.
bool TcpSocket::receive_in_syn_received(const Incoming& in, Instant now) {
  if (in.opens() && in.seq == peer_isn_) {
    emit_from(isn(), now);
  } else if (in.has(tcp::ack) && in.ack != send_next_) {
    if (!in.has(tcp::rst)) outgoing_.push_back(reset_for(in));
  } else if (!between(receive_next_, in.end_seq(), receive_next_ + receive_window) || !echo_is_plausible(in, now)) {
    challenge(in, now);
  } else if (in.has(tcp::rst | tcp::syn)) {
    if (in.has(tcp::syn)) outgoing_.push_back(reset_for(in));
    end(Ending::reset);
  } else {
    state_ = State::established;
    return true;
  }
  return false;
}

bool TcpSocket::validate(const Incoming& in, Instant now) {
  const bool in_window = !after(receive_next_, in.end_seq()) && !after(in.seq, receive_next_ + receive_window);
  if (in.has(tcp::rst)) {
    if (in.seq == receive_next_ || (peer_closed_ && in.seq == receive_next_ - 1)) {
      end(Ending::reset);
    } else if (in_window) {
      emit(tcp::ack, send_next_, now);
    }
    return false;
  }
  const bool stale =
      setup_.timestamp_offset && in.peer_clock && recent_timestamp_ != 0 && after(recent_timestamp_, *in.peer_clock);
  const bool good = in_window && !stale && !in.has(tcp::syn) && between(acked_ - receive_window, in.ack, send_next_);
  if (!good) challenge(in, now);
  return good;
}

void TcpSocket::take_ack(uint32_t ack, Instant now) {
  if (!after(ack, acked_)) return;
  acked_ = ack;
  retries_ = 0;
  if (after(recover_, acked_)) emit_from(acked_, now);
  arm(now);
  push(now);
}

void TcpSocket::take_data(const Incoming& in, Instant now) {
  for (uint32_t i = 0; i < in.payload.size(); ++i) {
    if (in.payload[i] != stream_byte(is_client_ ? ~isn() : peer_isn_, in.seq + i - peer_isn_))
      return end(Ending::wrong_bytes);
  }
  const uint32_t data_end = in.seq + in.payload_size();
  ahead_[in.seq - peer_isn_] = data_end - peer_isn_;
  for (; !ahead_.empty() && ahead_.begin()->first <= receive_next_ - peer_isn_; ahead_.erase(ahead_.begin())) {
    const uint32_t end = peer_isn_ + ahead_.begin()->second;
    if (after(end, receive_next_)) unread_ += end - std::exchange(receive_next_, end);
  }
  if (in.has(tcp::fin) && data_end == receive_next_) {
    peer_closed_ = true;
    ++receive_next_;
  }
  emit(tcp::ack, send_next_, now);
}

bool TcpSocket::tick(Instant now) {
  if (now < due_) return false;
  if (state_ == State::time_wait) {
    end(ending_);
    return false;
  }
  if (retries_++ == 0) first_timeout_at_ = now, ++stalls_;
  ++timeouts_;
  recover_ = send_next_;
  emit_from(acked_, now);
  arm(now);
  return true;
}

void TcpSocket::write(uint32_t bytes, Instant now) {
  if (closing_) return;
  written_ += bytes;
  push(now);
}

void TcpSocket::close(Instant now) {
  if (std::exchange(closing_, true)) return;
  closed_first_ = !peer_closed_;
  push(now);
}

void TcpSocket::abort(Instant now) {
  if (state_ == State::established) emit(tcp::rst | tcp::ack, send_next_, now);
  end(Ending::reset);
}

void TcpSocket::send_keepalive(Instant now) { emit(tcp::ack, acked_ - 1, now).timestamp.reset(); }

bool TcpSocket::yields_to(const Incoming& syn) const {
  const bool timed = setup_.timestamp_offset && syn.peer_clock;
  return timed ? after(*syn.peer_clock, recent_timestamp_) : after(syn.seq, receive_next_);
}

SocketView TcpSocket::view() const {
  const auto first_timeout = static_cast<uint32_t>(first_timeout_at_.time_since_epoch() / 1ms);
  return {.state = SocketState::open,
          .may_end = closing_ || peer_closed_ || retries_ > 1,
          .receive_next = receive_next_,
          .window = receive_window,
          .buffer = 2 * receive_window,
          .send_unacked = acked_,
          .send_next = written_ + (closing_ ? 1 : 0),
          .all_timeouts = timeouts_,
          .segments_in = segments_in_,
          .bytes_received = receive_next_ - peer_isn_ - 1,
          .bytes_acked = acked_ - isn() - 1,
          .recovery = {.timeouts = static_cast<uint32_t>(retries_),
                       .first_copy_at = retries_ != 0 ? first_timeout : 0,
                       .first_timeout_at = first_timeout},
          .all_stalls = stalls_,
          .finished = closing_ && !peer_closed_ && acked_ != written_ + 1};
}

uint32_t TcpSocket::timestamp(Instant now) const {
  return now.time_since_epoch() / 1ms + setup_.timestamp_offset.value_or(0);
}

bool TcpSocket::echo_is_plausible(const Incoming& in, Instant now) const {
  return !setup_.timestamp_offset || in.timestamp_echo == 0 ||
         between(first_timestamp_, in.timestamp_echo, timestamp(now));
}

Segment& TcpSocket::emit(uint8_t flags, uint32_t seq, Instant now) {
  Segment& segment = outgoing_.emplace_back(setup_.header);
  segment.flags = flags;
  segment.seq = seq;
  segment.ack = receive_next_;
  if (setup_.timestamp_offset) segment.timestamp = {timestamp(now), recent_timestamp_};
  return segment;
}

// Sends the segment that starts at `seq`, and returns where it ends.
uint32_t TcpSocket::emit_from(uint32_t seq, Instant now) {
  if (state_ != State::established) {
    emit(state_ == State::syn_sent ? tcp::syn : tcp::syn | tcp::ack, seq, now);
    return seq + 1;
  }
  const uint32_t limit = seq != send_next_ && after(written_, send_next_) ? send_next_ : written_;
  const uint32_t size = std::min(limit - seq, segment_size);
  const bool last = closing_ && size == 0;
  Segment& segment = emit(last ? tcp::ack | tcp::fin : tcp::ack, seq, now);
  segment.payload.resize(size);
  for (uint32_t i = 0; i < size; ++i)
    segment.payload[i] = stream_byte(is_client_ ? isn() : ~peer_isn_, seq + i - isn());
  return seq + size + (last ? 1 : 0);
}

void TcpSocket::push(Instant now) {
  if (state_ != State::established) return;
  const uint32_t stream_end = written_ + (closing_ ? 1 : 0);
  while (send_next_ != stream_end && send_next_ - acked_ < most_in_flight) send_next_ = emit_from(send_next_, now);
  if (due_ == Instant::max()) arm(now);
}

// Answers to segments without data are rationed, so that two confused ends do not answer each other for ever.
void TcpSocket::challenge(const Incoming& in, Instant now) {
  if (in.has(tcp::rst)) return;
  if (in.end_seq() == in.seq || in.has(tcp::syn)) {
    if (now < next_challenge_) return;
    next_challenge_ = now + challenge_interval;
  }
  emit(tcp::ack, send_next_, now);
}

void TcpSocket::arm(Instant now) {
  const Duration timeout = state_ == State::established ? 400ms : 1s;
  due_ =
      acked_ == send_next_ ? Instant::max() : now + std::min<Duration>(timeout * (1 << std::min(retries_, 3)), 3200ms);
}

void TcpSocket::end(Ending ending) {
  state_ = State::closed;
  if (ending_ == Ending::none) ending_ = ending;
  due_ = Instant::max();
}

}  // namespace hover::sim
