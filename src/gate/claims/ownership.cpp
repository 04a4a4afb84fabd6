#include "gate/claims/ownership.hpp"

#include <algorithm>
#include <array>

#include "packet/gate/tcp/judge.hpp"

namespace hover {
namespace {

// A RST takes its number from the ACK that drew it. A stale segment of a live connection may fit no socket, yet a
// client obeys if its ACK is current, and a NAT may whatever it is. So nothing that the socket has sent is used.
bool would_reset_its_client(const SocketView& socket, uint32_t ack) {
  constexpr uint64_t longest_lag = 1U << 30;  // The widest window (RFC 7323, 2.3).
  if (socket.is_away) return true;            // Its numbers are unknown until it is restored.
  return socket.owns({Proof::quoted_seq, ack}) ||
         (socket.state == SocketState::open &&
          socket.send_unacked - ack <= std::clamp<uint64_t>(socket.bytes_acked, 1, longest_lag));
}

bool answers_cookie(const GateTables& tables, const Orphan& orphan, const Sealing& latest, uint32_t periods) {
  const FlowHash hash = hash_flow(tables.key, orphan.flow);
  return std::ranges::any_of(std::array{orphan.seq - 1, orphan.seq}, [&](uint32_t client_isn) {
    const Cookie cookie = Cookie::read(orphan.ack - 1, hash, client_isn);
    return tables.has_id && cookie.backend == tables.id && cookie.is_possible() &&
           (latest.seal(tables.key, hash, client_isn, cookie.offer) - cookie.seal) % Cookie::seals < periods;
  });
}

}  // namespace

bool answers_cookie_of(const GateTables& tables, const Orphan& orphan, std::span<const Sealing> periods) {
  return std::ranges::any_of(
      periods, [&](const Sealing& one) { return one != Sealing{} && answers_cookie(tables, orphan, one, 1); });
}

LookupAnswer answer_lookup(const GateView& gate, Host& host, const Lookup& lookup) {
  const Address service = address_for(gate, lookup.flow);
  if (!service) return {lookup.serial};
  const uint64_t clock_ms = host.clock_ms();
  const FlowHash hash = hash_flow(gate.tables->key, lookup.flow);
  const Numbers numbers{lookup.proof, lookup.seq, lookup.ack};
  // In this order, since a handshake leaves the cache only once it has a socket, and a socket leaves a closed record.
  const Finish finish = find_finish(gate, hash, numbers, true, clock_ms);
  const bool under_way = may_be_under_way(gate, hash, numbers, 0, clock_ms);
  const SocketView socket = host.socket(service, lookup.flow);
  // If its notice was lost and it has said nothing, its handshake would stay in the cache.
  end_handshake(gate, socket, hash, clock_ms);

  const bool has_ended = socket.state == SocketState::time_wait && lookup.proof != Proof::none;
  if (socket.owns(numbers) && !has_ended) {
    if (socket.state == SocketState::handshake) return {lookup.serial, Ownership::half_open};
    return {lookup.serial, Ownership::established, socket.stamped, socket.state == SocketState::time_wait};
  }
  // A balancer takes `half_open` only once every gate with better evidence has said no.
  if (finish.valid) return {lookup.serial, finish.is_certain() ? Ownership::established : Ownership::half_open};
  if (socket.owns(numbers) || gate.closed_records(hash).has_owner(hash, numbers))
    return {lookup.serial, Ownership::remnant};
  // A bare RST may also be for another backend that answered the same SYN, so it is acted on here and not sent for.
  if (lookup.proof == Proof::seq) forget_handshake(gate, hash, lookup.seq - 1, clock_ms);
  const bool is_unsure = under_way || would_reset_its_client(socket, lookup.ack);
  return {lookup.serial, is_unsure ? Ownership::unsure : Ownership::none};
}

std::optional<Located> locate(const GateView& gate, Host& host, const Flow& flow) {
  const Address service = address_for(gate, flow);
  const SocketView socket = service ? host.socket(service, flow) : SocketView{};
  if (socket.state != SocketState::open) return std::nullopt;
  return Located{flow, socket.receive_next, socket.send_unacked};
}

bool reset_at_closed_record(const GateView& gate, Host& host, const Orphan& orphan) {
  const FlowHash hash = hash_flow(gate.tables->key, orphan.flow);
  const auto is_exact = [&](const ClosedRecord& closed_record) {
    return (closed_record.send_next == orphan.ack || closed_record.receive_next == orphan.seq) &&
           closed_record.fits({Proof::seq_and_ack, orphan.seq, orphan.ack});
  };
  return gate.closed_records(hash).find(hash, is_exact) != nullptr && reset_orphan(gate, host, orphan, true);
}

bool reset_orphan(const GateView& gate, Host& host, const Orphan& orphan, bool claimed) {
  const GateTables& tables = *gate.tables;
  const Address service = address_for(gate, orphan.flow);
  const FlowHash hash = hash_flow(tables.key, orphan.flow);
  const bool opened_here = claimed || orphan.tracked || is_own_stamp(tables, hash, orphan.timestamp_echo) ||
                           answers_cookie(tables, orphan, sealing_at(tables, host.clock_ms()), 2);
  const bool may_be_opening = may_be_under_way(gate, hash, {Proof::seq_and_ack, orphan.seq, orphan.ack},
                                               orphan.timestamp_echo, host.clock_ms());
  if (!service || !opened_here || may_be_opening ||
      would_reset_its_client(host.socket(service, orphan.flow), orphan.ack)) {
    return false;
  }
  host.send_to_client(service, orphan.flow, reset_for(orphan.ack));
  return true;
}

}  // namespace hover
