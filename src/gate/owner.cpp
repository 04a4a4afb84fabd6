#include "gate/owner.hpp"

#include "gate/tcp_options.hpp"

namespace hover {
namespace {

// An adopted connection's scale was agreed before the gate saw it. Linux picks 7 to 10 with its default buffers; a
// guess that is too low only makes a segment far ahead of the others be sent again.
constexpr uint8_t guessed_window_scale = 10;

Connection record_of(const Packet& packet, FlowHash hash, Phase phase, Instant now) {
  return {.flow = packet.outbound_flow(),
          .hash_high = hash.high(),
          .position = {.sent_next = packet.end_seq(), .sent_acked = packet.seq, .received_next = packet.ack},
          .phase_began_s = whole_seconds(now),
          .window_scale = guessed_window_scale,
          .phase = phase};
}

}  // namespace

Owner::Owner(const Service& service, const FlowKey& key, const GateState& state, LoanTable loans, Host& host,
             uint64_t log_id)
    : key_(key),
      host_(host),
      lender_(loans, service, key),
      table_(state, lender_, log_id),
      sweeper_(service, table_, host, [this](Connection& swept) { lend(swept, hash_flow(key_, swept.flow)); }),
      opener_(service, table_, sweeper_, host),
      adoption_(service, host) {
  for (Connection& connection : table_.places()) {
    // The service has lost its address of this family since, so no packet can be made for this phone.
    if (connection.phase != Phase::free && !service.address_for(connection.flow)) table_.erase(connection);
    const bool had_socket = connection.phase == Phase::open || connection.phase == Phase::closed;
    if (had_socket && connection.phone_waits() && !adoption_.awaits(connection.flow)) sweeper_.check_soon(connection);
  }
}

Drop Owner::admit(const Packet& packet, std::span<uint8_t> bytes, Instant now) {
  Connection* connection = find_fitting(lookup_for(packet));
  if (connection == nullptr) return Drop::no_owner;
  if (packet.kind == PacketKind::too_big) return Drop::none;

  if (connection->in_handshake() && !packet.has(tcp::rst)) {
    if (const Drop fault = opener_.finish(*connection, packet, bytes, now); fault != Drop::none) return fault;
  }
  if (outlived_its_socket(*connection, packet)) return Drop::out_of_order;
  if (connection->phase == Phase::closed) spoil_cookie(packet, bytes);
  connection->note_received(packet);
  const FlowHash hash = hash_flow(key_, connection->flow);
  table_.change(*connection, [&](Connection& changed) { stamper_.unstamp(changed, hash, packet, bytes); });
  if (connection->phone_knows_it_ended()) sweeper_.check_soon(*connection);
  lend(*connection, hash);
  return Drop::none;
}

// A record lags behind whatever an earlier process's shortcut passed, until the kernel has answered a probe.
Connection* Owner::find_fitting(const Lookup& numbers) {
  Connection* connection = table_.find(numbers.flow);
  if (connection != nullptr && numbers.proof == Proof::seq_and_ack) opener_.recall_syn_ack(*connection, numbers.ack);
  if (connection != nullptr && connection->fits(numbers)) return connection;
  adoption_.hasten(numbers.flow);
  return nullptr;
}

void Owner::lend(Connection& connection, FlowHash hash) {
  lender_.lend(connection, connection.phase == Phase::open && !connection.is_ending() &&
                               stamper_.is_steady(connection, hash) && !adoption_.awaits(connection.flow));
}

void Owner::stamp_with(StampChoice stamp) {
  stamper_.stamp_with(stamp);
  lender_.stamp_with(stamp);
}

// A SYN cookie stays valid after its connection has closed, so a listener would take a late ACK for a new connection.
bool Owner::outlived_its_socket(const Connection& connection, const Packet& packet) {
  if (connection.in_handshake() || packet.has(tcp::rst)) return false;
  const bool late = connection.phone_knows_it_ended() || after(connection.position.sent_acked, packet.ack);
  return late && host_.socket_state(connection.flow) == SocketState::listening;
}

// The phone has missed the end of its connection, and should draw a RST. But if it has sent nothing yet, its segment
// still passes for a cookie's ACK. The cookie covers the sequence number, and the RST does not depend on that.
void Owner::spoil_cookie(const Packet& packet, std::span<uint8_t> bytes) {
  if (packet.has(tcp::rst) || host_.socket_state(packet.inbound_flow()) != SocketState::listening) return;
  rewrite_word(packet, bytes, packet.transport_at + 4, packet.seq + Position::slack);
}

Drop Owner::release(const Packet& packet, FlowHash hash, std::span<uint8_t> bytes, Instant now) {
  Connection* known = table_.find(packet.outbound_flow());
  if (packet.has(tcp::rst)) return release_reset(known, packet, hash, now);
  if (known != nullptr && opener_.intercept(*known, packet, now)) return Drop::probe_answer;
  if (adoption_.hear_handshake(packet) && adopt_handshake(known, packet, hash, bytes, now)) return Drop::probe_answer;

  Connection* connection =
      packet.has(tcp::syn) ? note_syn_ack(known, packet, hash, bytes, now) : note_segment(known, packet, hash, now);
  if (connection == nullptr) return Drop::table_full;
  stamp(*connection, packet, hash, bytes);
  const bool for_phone = adoption_.hear(packet, bytes, *connection);
  lend(*connection, hash);
  return for_phone ? Drop::none : Drop::probe_answer;
}

// A socket that is aborted before it has answered a probe gives its numbers in its RST. The kernel's other RSTs only
// repeat the numbers of the segment that drew them, and have either no ACK or no sequence number (RFC 9293, 3.10.7.1).
Drop Owner::release_reset(Connection* connection, const Packet& packet, FlowHash hash, Instant now) {
  const bool aborts = packet.has(tcp::ack) && packet.seq != 0;
  if (aborts && adoption_.awaits(packet.outbound_flow())) connection = note_segment(connection, packet, hash, now);
  if (connection == nullptr) return Drop::unproven_reset;
  sweeper_.check_soon(*connection);
  if (!connection->proves_reset(packet.seq)) return Drop::unproven_reset;
  // One that answered a segment may be from a rival socket that has since been dismissed (Opener::intercept).
  if (!packet.has(tcp::ack) && ((connection->phase == Phase::accepted && connection->refused) ||
                                host_.socket_state(connection->flow) == SocketState::open)) {
    return Drop::unproven_reset;
  }
  connection->phone_reset = connection->in_handshake();  // Nothing is left of a handshake to linger for.
  connection->server_reset = true;
  return lender_.leaves_resets_to_shortcut(*connection) ? Drop::repeated_reset : Drop::none;
}

// A cookie keeps its options in its timestamp's low bits, which a socket that came after it must not overwrite.
void Owner::stamp(Connection& connection, const Packet& packet, FlowHash hash, std::span<uint8_t> bytes) {
  constexpr uint32_t cookie_options = 0x3f;
  const uint32_t earlier_clock = connection.timestamp_sent + connection.clock_lead;
  table_.change(connection, [&](Connection& changed) { stamper_.stamp(changed, hash, packet, bytes); });
  if (connection.has_two_syn_acks() && host_.socket_state(connection.flow) == SocketState::handshake) {
    connection.clock_lead -= static_cast<int16_t>((packet.timestamp - earlier_clock) & cookie_options);
  }
}

Connection* Owner::note_syn_ack(Connection* known, const Packet& packet, FlowHash hash, ByteView bytes, Instant now) {
  if (known != nullptr && opener_.note_repeat(*known, packet, hash, bytes)) return known;
  // A SYN-ACK that was overtaken by the end of its own handshake.
  if (known != nullptr && known->began_with(packet)) return known;

  // One that is older than this process may be near the end of the kernel's patience.
  const bool inherited = adoption_.awaits(packet.outbound_flow());
  Connection record = record_of(packet, hash, Phase::half_open, inherited ? now - Stragglers::last_syn_ack - 1s : now);
  record.adopted = inherited;
  if (inherited) stamper_.adopt(record, hash, packet);
  return opener_.begin(record, packet, hash, bytes);
}

// A half-open socket's ACK has the numbers of its SYN-ACK. Returns false if the socket has opened meanwhile.
bool Owner::adopt_handshake(Connection* known, const Packet& packet, FlowHash hash, std::span<uint8_t> bytes,
                            Instant now) {
  const SocketState socket = host_.socket_state(packet.outbound_flow());
  if (socket != SocketState::handshake) return socket != SocketState::open;
  Connection* handshake = note_syn_ack(known, packet, hash, bytes, now);
  if (handshake == nullptr) return true;
  if (handshake->adopted) stamp(*handshake, packet, hash, bytes);
  opener_.stragglers().remind(*handshake);  // Its ACK, and the kernel's tries, may have been lost while no gate ran.
  return true;
}

// Returns a record that the kernel's segment can follow. Null if the table is full.
Connection* Owner::adopt(Connection* known, const Packet& packet, FlowHash hash, Instant now) {
  if (known == nullptr || !known->resembles(packet)) {
    Connection record = record_of(packet, hash, Phase::open, now);
    record.adopted = true;
    stamper_.adopt(record, hash, packet);
    return table_.insert(record);
  }
  // An earlier process's shortcut may have offered wider windows than the record shows. It may also have sent later
  // timestamps than a stamp would be: the real clock's, which it passes only where they are claimed as foreign.
  known->adopted = true;
  if (known->foreign_timestamps || !stamper_.is_steady(*known, hash)) {
    table_.change(*known, [&](Connection& changed) { stamper_.adopt(changed, hash, packet); });
  }
  return known;
}

Connection* Owner::note_segment(Connection* connection, const Packet& packet, FlowHash hash, Instant now) {
  if (connection == nullptr || adoption_.awaits(connection->flow)) connection = adopt(connection, packet, hash, now);
  if (connection == nullptr) return nullptr;
  // A half-open socket also sends bare ACKs, to challenge a late segment or a SYN from a new user of its 5-tuple.
  if (connection->awaits_ack()) {
    const SocketState socket = host_.socket_state(connection->flow);
    if (connection->phase == Phase::half_open ? socket != SocketState::open : socket == SocketState::handshake) {
      return connection;
    }
  }
  if (connection->in_handshake()) table_.enter(*connection, Phase::open, now);
  connection->note_sent(packet);
  if (connection->phone_knows_it_ended() || connection->phase == Phase::closed) sweeper_.check_soon(*connection);
  return connection;
}

std::optional<LookupAnswer> Owner::answer(const Lookup& lookup) {
  const Connection* connection = find_fitting(lookup);
  if (connection == nullptr && adoption_.awaits(lookup.flow)) return std::nullopt;
  if (connection == nullptr) return LookupAnswer{lookup.serial};
  return LookupAnswer{lookup.serial,
                      connection->phase == Phase::half_open ? Ownership::half_open : Ownership::established};
}

bool Owner::tick(Sweeper::Pace pace, Duration elapsed, Instant now, std::vector<Bytes>& for_kernel) {
  lender_.tick(now);
  const bool more_to_open = opener_.tick(pace == Sweeper::Pace::closing, elapsed, now, for_kernel);
  const bool more_to_adopt = adoption_.tick(now, for_kernel);
  return sweeper_.tick(pace, elapsed, now) || more_to_adopt || more_to_open;
}

std::vector<Bytes> Owner::take_for_phones() {
  std::vector<Bytes> packets = opener_.stragglers().take_reminders();
  std::ranges::move(sweeper_.take_resets(), std::back_inserter(packets));
  return packets;
}

}  // namespace hover
