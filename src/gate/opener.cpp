#include "gate/opener.hpp"

#include "gate/tcp_options.hpp"

namespace hover {
namespace {

// Longer than copies of one packet are apart, and shorter than the second after which a phone repeats its SYN.
constexpr Duration challenge_time = 500ms;

// The kernel answers a SYN at once, but the answer may wait to be read. A pause of the gate counts as one tick.
constexpr Duration syn_ack_time = 400ms;
constexpr Duration longest_tick = 100ms;

uint64_t key_of_syn(FlowHash hash, uint32_t seq) { return remix(hash.bits + seq); }

// By the ACK that would answer it.
uint64_t key_of_syn_ack(const Connection& handshake, uint32_t ack) {
  return remix(uint64_t{handshake.serial} << 32 | ack);
}

// Where a connection must have ended for Linux to answer the SYN that follows it with this handshake's number.
uint32_t made_up_end(const Connection& handshake) {
  constexpr uint32_t time_wait_step = 65'537;
  return handshake.position.sent_next - 1 - time_wait_step;
}

}  // namespace

Opener::Opener(const Service& service, ConnectionTable& table, Sweeper& sweeper, Host& host)
    : service_(service),
      table_(table),
      sweeper_(sweeper),
      host_(host),
      stragglers_(service, table, host),
      handshakes_(table, stragglers_),
      syn_ack_time_left_(syn_ack_time) {}

void Opener::note_syn(const Packet& syn, FlowHash hash, ByteView bytes) {
  syn_ack_time_left_ = syn_ack_time;
  if (revives_) syns_.remember(key_of_syn(hash, syn.seq), Offer::of(syn, bytes).pack());
}

bool Opener::intercept(Connection& known, const Packet& segment, Instant now) {
  // The kernel answered this SYN just before it opened the 5-tuple, perhaps for another, and can no longer honour it.
  if (segment.has(tcp::syn) && known.is_live() && !known.began_with(segment) &&
      host_.socket_state(known.flow) == SocketState::open) {
    return true;
  }
  if (!known.in_handshake() || known.phone_reset) return false;
  if (!segment.has(tcp::syn)) {
    const bool from_dead_socket = !known.resembles(segment) && host_.socket_state(known.flow) == SocketState::listening;
    return from_dead_socket || segment.seq == made_up_end(known);
  }

  // With a cookie the kernel knows of no handshake, and answers any SYN afresh. A repeat of the same one is too late
  // once the phone has chosen. Another may be a stray from the 5-tuple's last user, so it must come again later: a new
  // phone repeats it, and answers the reminder with a RST.
  const bool same_syn = segment.ack == known.position.received_next;
  const bool too_late = known.phase == Phase::accepted && segment.end_seq() != known.position.sent_next;
  if (same_syn ? !too_late : known.challenged) return false;
  if (!same_syn) challenges_.push_back({now + challenge_time, table_.ref_to(known)});
  if (host_.socket_state(known.flow) == SocketState::handshake) {
    dismiss_socket(known.flow, segment.ack);
    known.refused = true;
  }
  stragglers_.remind(known);
  return true;
}

bool Opener::note_repeat(Connection& known, const Packet& segment, FlowHash hash, ByteView bytes) {
  if (!known.in_handshake() || known.position.received_next != segment.ack) return false;
  // Its cookie may differ, and the phone answers whichever SYN-ACK reached it first.
  if (known.phase == Phase::half_open && known.position.sent_next != segment.end_seq()) {
    const uint16_t earlier_offer = known.offer();
    earlier_syn_acks_.remember(key_of_syn_ack(known, known.position.sent_next), earlier_offer);
    known.position.sent_acked = std::exchange(known.position.sent_next, segment.end_seq());
    note_offer(known, segment, hash, bytes);
    known.offered_alike = known.offer() == earlier_offer;
  }
  // A gate that was paused reads them all at once, so the handshake may be far older than its record.
  known.refused = known.refused || known.phase == Phase::half_open;
  return true;
}

Connection* Opener::begin(Connection record, const Packet& segment, FlowHash hash, ByteView bytes) {
  record.position.sent_acked = record.position.sent_next;
  if (segment.has(tcp::syn)) record.window_scale = Offer::of(segment, bytes).window_scale.value_or(0);
  note_offer(record, segment, hash, bytes);
  return handshakes_.begin(record);
}

void Opener::note_offer(Connection& connection, const Packet& segment, FlowHash hash, ByteView bytes) const {
  connection.set_offer(0);
  const auto offer = syns_.recall(key_of_syn(hash, segment.ack - 1));
  if (offer && segment.has(tcp::syn)) {
    connection.set_offer(Offer::unpack(*offer).agreed_by(Offer::of(segment, bytes)).pack());
  }
}

void Opener::recall_syn_ack(Connection& connection, uint32_t ack) const {
  if (connection.phase != Phase::half_open || ack == connection.position.sent_next) return;
  if (const auto offer = earlier_syn_acks_.recall(key_of_syn_ack(connection, ack))) {
    connection.position.sent_acked = ack;
    connection.offered_alike = *offer == connection.offer();
  }
}

// With SYN cookies the kernel has no socket until it takes the exact ACK, and any other segment would draw a fatal RST.
Drop Opener::finish(Connection& connection, const Packet& packet, std::span<uint8_t> bytes, Instant now) {
  if (packet.ack != connection.position.sent_next) take_earlier_syn_ack(connection, packet, now);
  const bool in_order = packet.seq == connection.position.received_next;
  const bool overdue = time_in_phase(connection, now) > 1s || connection.refused;
  if (in_order && !overdue && !connection.adopted && !connection.has_two_syn_acks()) {
    accept(connection, packet, now);
    return Drop::none;
  }

  const bool behind = after(connection.position.received_next, packet.seq);
  SocketState socket = host_.socket_state(connection.flow);
  if (!behind && overdue && connection.can_be_revived() && !revive(connection, packet, socket)) {
    return Drop::out_of_order;
  }
  // With a socket there, a phone whose first segments were lost need not wait to send them again.
  if (socket == SocketState::handshake) {
    return behind ? Drop::out_of_order : hand_over(connection, packet, bytes, now);
  }
  if (connection.phase == Phase::accepted && socket == SocketState::open) {
    table_.enter(connection, Phase::open, now);
    return Drop::none;
  }
  if (in_order) accept(connection, packet, now);
  return in_order ? Drop::none : Drop::out_of_order;
}

// The phone took a cookie, or a socket that has since expired. Any socket that its repeated SYN made would refuse it.
void Opener::take_earlier_syn_ack(Connection& connection, const Packet& packet, Instant now) {
  if (host_.socket_state(connection.flow) == SocketState::handshake) {
    dismiss_socket(connection.flow, connection.position.received_next);
  }
  if (!connection.offered_alike) {
    connection.set_offer(earlier_syn_acks_.recall(key_of_syn_ack(connection, packet.ack)).value_or(0));
  }
  accept(connection, packet, now);
  connection.refused = true;
}

// The kernel may be about to give this handshake up, so the gate must learn at once whether it took the packet. The
// copy that follows by the usual way is a duplicate to TCP.
Drop Opener::hand_over(Connection& connection, const Packet& packet, std::span<uint8_t> bytes, Instant now) {
  // The kernel would take a handshake that loss has dragged out for one round trip, and pace and retransmit by that for
  // many seconds. Without an echo it takes no sample (Karn's rule). It would also refuse an echo that the record cannot
  // restore. Only a SYN cookie needs one.
  if (packet.timestamp_echo != 0) rewrite_word(packet, bytes, packet.echo_at(), 0);
  accept(connection, packet, now);
  host_.receive(bytes);
  const SocketState socket = host_.socket_state(connection.flow);
  connection.refused = socket == SocketState::handshake;
  return socket == SocketState::open ? Drop::none : Drop::out_of_order;
}

// Has a kernel that has forgotten the handshake answer the phone's SYN again, with the number that the phone was given.
// Returns false if the listener has no room for it yet.
bool Opener::revive(const Connection& connection, const Packet& ack, SocketState& socket) {
  const Flow& flow = connection.flow;
  const uint32_t syn_seq = connection.position.received_next - 1;
  if (socket == SocketState::listening) {
    host_.leave_time_wait(flow, made_up_end(connection), syn_seq - 1);
    socket = host_.socket_state(flow);
  }
  if (socket != SocketState::time_wait) return true;

  Segment syn = from_phone(service_, flow, syn_seq, tcp::syn);
  syn.window = ack.window;
  if (connection.has_timestamps) syn.timestamp = {ack.timestamp, 0};
  Offer::unpack(connection.offer()).add_to(syn);
  host_.receive(build_segment(syn));
  socket = host_.socket_state(flow);
  revived_ += socket == SocketState::handshake ? 1 : 0;
  return socket == SocketState::handshake;
}

// Resets a socket that is in its handshake, in the phone's name.
void Opener::dismiss_socket(const Flow& flow, uint32_t received_next) {
  host_.receive(build_from_phone(service_, flow, received_next, tcp::rst));
}

void Opener::accept(Connection& connection, const Packet& packet, Instant now) {
  connection.position.sent_next = connection.position.sent_acked = packet.ack;
  if (!connection.awaits_ack()) return;
  if (connection.phase == Phase::half_open) ++opened_;
  connection.refused = false;
  table_.enter(connection, Phase::accepted, now);
  sweeper_.check_soon(connection);
}

bool Opener::tick(bool closing, Duration elapsed, Instant now, std::vector<Bytes>& for_kernel) {
  syn_ack_time_left_ -= std::min({elapsed, longest_tick, syn_ack_time_left_});
  for (; !challenges_.empty() && challenges_.front().ends <= now; challenges_.pop_front()) {
    if (Connection* handshake = table_.find(challenges_.front().ref)) handshake->challenged = true;
  }
  const bool more = stragglers_.tick(closing, elapsed, now, for_kernel);
  handshakes_.tick(closing, elapsed, now);
  return more;
}

}  // namespace hover
