// SPDX-License-Identifier: MIT OR GPL-2.0
// The gate's side of a handshake: the answer to a SYN, and whether a segment finishes one.
#pragma once

#include "packet/gate/tables.hpp"
#include "packet/gate/tcp/bare_segment.hpp"
#include "packet/tcp/cookie.hpp"
#include "packet/tcp/stamp.hpp"

namespace hover {

// Windows of up to 64 MiB. A cookie has no room for the gate's own scale, so it is the same everywhere.
inline constexpr uint8_t own_window_scale = 10;
inline constexpr uint16_t first_window = 64'240;

// Linux answers no SYN from an unspecified, loopback, multicast or broadcast address.
HOVER_INLINE bool may_be_client(const Address& address) {
  if (!address.is_ipv4())
    return (address.head & 0xff) != 0xff && (address.head != 0 || __builtin_bswap64(address.tail) > 1);
  const uint32_t ipv4 = __builtin_bswap32(address.tail >> 32);
  return ipv4 != 0 && ipv4 != ~0U && ipv4 >> 24 != 127 && ipv4 >> 28 != 0xe;
}

HOVER_INLINE bool takes_clients(const GateView& gate, const Flow& flow, uint64_t now_ms) {
  if (now_ms >= gate.tables->answers_until_ms.get()) return false;
  return (flow.called == 0 && gate.tables->service.has_port(flow.service_port)) ||
         gate.services->is_open(door_key(flow));
}

HOVER_INLINE Sealing sealing_at(const GateTables& tables, uint64_t time_ms) {
  return {tables.sealing.life, static_cast<uint16_t>(tables.sealing.period + time_ms / cookie_lifetime_ms)};
}

HOVER_INLINE uint32_t seal_for(const GateTables& tables, FlowHash hash, uint32_t client_isn, uint8_t offer,
                               uint64_t time_ms) {
  return sealing_at(tables, time_ms).seal(tables.key, hash, client_isn, offer);
}

// The stamp of a SYN-ACK until the upgrade is finished. It is a quarter of the clock before every socket's first.
HOVER_INLINE uint32_t far_handshake_stamp(const GateTables& tables, FlowHash hash) {
  return Stamp{tables.id, Stamp::counts - 1 - static_cast<uint32_t>(remix(tables.life ^ hash.bits) % 64)}.write(hash);
}

// A SYN-ACK's stamp, and the one that a socket then begins with.
HOVER_INLINE uint32_t handshake_stamp(const GateTables& tables, FlowHash hash) {
  return tables.counts_stalls ? Stamp{tables.id, 0}.write(hash) : far_handshake_stamp(tables, hash);
}
HOVER_INLINE uint32_t first_stamp(const GateTables& tables, FlowHash hash, bool counts_stalls) {
  return Stamp{tables.id, counts_stalls ? 1U : 0U}.write(hash);
}

HOVER_INLINE bool is_own_stamp(const GateTables& tables, FlowHash hash, uint32_t echo) {
  return tables.has_id && Stamp::is_one(echo, hash) && Stamp::read(echo, hash).backend == tables.id;
}

HOVER_INLINE bool is_handshake_stamp(const GateTables& tables, FlowHash hash, uint32_t echo) {
  return echo == handshake_stamp(tables, hash) || echo == far_handshake_stamp(tables, hash);
}

HOVER_INLINE uint32_t syn_ack_timestamp(const GateTables& tables, FlowHash hash) {
  return handshake_stamp(tables, hash) - (tables.stamps ? 0 : 1);
}

// Whether the client had heard nothing but its SYN-ACK when it sent this.
HOVER_INLINE bool echoes_syn_ack(const GateTables& tables, FlowHash hash, const Packet& packet) {
  return packet.timestamp_at != 0 && packet.timestamp_echo == syn_ack_timestamp(tables, hash);
}

// Whether the echo shows that its connection got further than a handshake.
HOVER_INLINE bool is_past_handshake(const GateTables& tables, FlowHash hash, uint32_t echo) {
  return is_own_stamp(tables, hash, echo) && !is_handshake_stamp(tables, hash, echo);
}

// A packed offer, less what the host would not agree to.
HOVER_INLINE uint8_t allowed_by(const HostOptions& host, uint8_t offer) {
  const uint8_t kept = offer & ~((host.timestamps ? 0 : Offer::timestamps_bit) | (host.ecn ? 0 : Offer::ecn_bit));
  return host.window_scaling ? kept : Offer::without_scale(kept);
}

HOVER_INLINE Syn read_syn(const HostOptions& host, const Packet& packet, Offer offer, uint8_t traffic_class) {
  constexpr uint8_t dscp = 0xfc;
  return {packet.seq, packet.timestamp, allowed_by(host, offer.pack(packet.source.is_ipv4())),
          static_cast<uint8_t>(host.reflects_traffic_class ? traffic_class & dscp : 0)};
}

// The client may go by either answer, so a SYN's copy gets the first one's options, whatever the host has turned off
// since. But a client that has given up some options uses them after neither.
HOVER_INLINE uint8_t offer_for_copy(const HostOptions& host, uint8_t first, uint8_t copy) {
  const uint8_t kept = first & (copy | ~Offer::ecn_bit);
  return copy < allowed_by(host, kept) ? copy : kept;
}

// The options of a connection. The cookie's scale needs its SACK, so the host's word on that is taken only here.
HOVER_INLINE Offer agreed_options(const GateTables& tables, uint8_t offer, bool ipv4) {
  Offer agreed = Offer::unpack(offer, ipv4);
  agreed.sack = agreed.sack && tables.host.sack;
  return agreed;
}

// A device may start from the same port and number at each boot, and a late copy of its SYN looks no different. Either
// gets the next generation of the cookie, whose seal is two less: the seal between is of the period before.
inline constexpr uint32_t seals_per_generation = 2;

// The first generation that is not spent, or else the last. ECN is left out, since clients repeat a SYN without it and
// a NAT follows only one answer.
HOVER_INLINE uint32_t cookie_for(const GateView& gate, FlowHash hash, const Syn& syn, uint64_t now_ms) {
  const uint8_t offer = syn.offer & ~Offer::ecn_bit;
  Cookie cookie{gate.tables->id, seal_for(*gate.tables, hash, syn.isn, offer, now_ms), offer};
  if (const uint32_t first = cookie.write(hash, syn.isn); !gate.is_spent(hash, first, now_ms)) return first;
#pragma GCC unroll 1
  for (uint32_t step = Cookie::seals / 2; step >= seals_per_generation; step /= 2) {
    cookie.seal -= step;
    // A branch here would make the verifier follow all 512 ways through the search.
    cookie.seal += step * detail::is_zero(gate.is_spent(hash, cookie.write(hash, syn.isn), now_ms) ? 1 : 0);
  }
  cookie.seal -= seals_per_generation;
  return cookie.write(hash, syn.isn);
}

// The handshake that a SYN began, if the cache has it.
HOVER_INLINE Handshake find_handshake(const GateView& gate, FlowHash hash, const Syn& syn, uint64_t now_ms) {
  return gate.syns(hash).find(Handshake::named(hash, syn.isn), now_ms);
}

HOVER_INLINE Handshake find_cookie(const GateView& gate, FlowHash hash, uint32_t cookie, uint64_t now_ms) {
  return gate.syns(hash).find_if(Handshake::named(hash, 0), now_ms,
                                 [&](const Handshake& held)
                                     __attribute__((always_inline)) { return held.cookie == cookie; });
}

// One of the flow's from another first number, and younger than `age_ms`.
HOVER_INLINE Handshake find_rival(const GateView& gate, FlowHash hash, uint32_t client_isn, uint32_t age_ms,
                                  uint64_t now_ms) {
  return gate.syns(hash).find_if(Handshake::named(hash, 0), now_ms,
                                 [&](const Handshake& held) __attribute__((always_inline)) {
                                   return held.client_isn != client_isn && held.age_ms(now_ms) < age_ms;
                                 });
}

// The programs have their own three, in bpf/gate/tcp/overflow.hpp.
#ifdef __bpf__
Recall recall_in_overflow(const GateView& gate, uint64_t name, uint32_t cookie, uint64_t now_ms);
void keep_in_overflow(const GateView& gate, uint64_t name, uint32_t cookie, uint64_t now_ms);
void erase_in_overflow(const GateView& gate, uint64_t name);
#else
inline Recall recall_in_overflow(const GateView& gate, uint64_t name, uint32_t cookie, uint64_t now_ms) {
  return gate.overflow->recall(name, cookie, gate.layout.rows, now_ms);
}
inline void keep_in_overflow(const GateView& gate, uint64_t name, uint32_t cookie, uint64_t now_ms) {
  gate.overflow->row(name, gate.layout.rows).keep(name, cookie, now_ms);
}
inline void erase_in_overflow(const GateView& gate, uint64_t name) {
  gate.overflow->row(name, gate.layout.rows).erase(name);
}
#endif

// Adds it to the cache, and any that this pushes out to the overflow. Returns false as SynRow::add() does.
[[nodiscard]] HOVER_INLINE bool add_handshake(const GateView& gate, FlowHash hash, const Handshake& handshake,
                                              uint64_t now_ms) {
  return gate.syns(hash).add(handshake, now_ms, [&](const Handshake& pending) __attribute__((always_inline)) {
    const uint64_t name = OverflowRow::name_of({pending.word}, pending.client_isn);
    keep_in_overflow(gate, name, pending.cookie, now_ms);
    // Another core may have just ended it, and found nothing there to erase.
    if (gate.is_spent({pending.word}, pending.cookie, now_ms)) erase_in_overflow(gate, name);
  });
}

HOVER_INLINE void forget_handshake(const GateView& gate, FlowHash hash, uint32_t client_isn, uint64_t now_ms) {
  gate.syns(hash).forget(Handshake::named(hash, client_isn));
  if (gate.syns(hash).may_have_lost(hash, now_ms)) erase_in_overflow(gate, OverflowRow::name_of(hash, client_isn));
}

// For a handshake that the cache lacks.
HOVER_INLINE Recall recall(const GateView& gate, FlowHash hash, uint32_t client_isn, uint32_t cookie, uint64_t now_ms) {
  if (!gate.is_unsure(hash, now_ms)) return Recall::none;
  const Recall found = recall_in_overflow(gate, OverflowRow::name_of(hash, client_isn), cookie, now_ms);
  return found == Recall::none && now_ms < gate.tables->unsure_until_ms.get() ? Recall::forgotten : found;
}

// The segment size leaves room for the tunnel. A socket of either rule can follow the timestamp.
HOVER_INLINE BareSegment syn_ack_for(const GateTables& tables, FlowHash hash, bool ipv4, const Syn& syn,
                                     uint32_t cookie) {
  Offer options = agreed_options(tables, syn.offer, ipv4);
  options.mss = tables.mtu - Offer::headers_size(ipv4);
  if (options.scale != Offer::no_scale) options.scale = own_window_scale;
  return {.seq = cookie,
          .ack = syn.isn + 1,
          .timestamp = syn_ack_timestamp(tables, hash),
          .echo = syn.timestamp,
          .options = options,
          .window = first_window,
          .flags = static_cast<uint8_t>(tcp::syn | tcp::ack | (options.ecn ? tcp::ece : 0)),
          .traffic_class = syn.traffic_class,
          .to_client = true};
}

// The same as a keepalive, which connects nobody and moves no NAT. A client that is connected by it sends its ACK
// again, and one that is dialling from another number calls it off with a RST (RFC 9293, 3.10.7.3).
HOVER_INLINE BareSegment question_about(const GateTables& tables, FlowHash hash, const Handshake& handshake) {
  BareSegment segment =
      syn_ack_for(tables, hash, true, {.isn = handshake.client_isn, .offer = handshake.offer()}, handshake.cookie);
  if (segment.options.scale != Offer::no_scale) segment.window >>= own_window_scale;
  segment.flags = tcp::ack;
  segment.options = {.timestamps = segment.options.timestamps};
  return segment;
}

// A handshake that a segment finishes.
struct Finish {
  bool valid = false;
  bool is_void = false;  // Its cookie names this backend, but is spent, too old, or of another boot.
  uint8_t offer = 0;
  Recall recall = Recall::none;  // Of one that is not cached.
  uint32_t client_isn = 0;
  Handshake cached;

  // Otherwise it may rest on the cookie alone, which one ACK in millions passes by chance.
  [[nodiscard]] HOVER_INLINE bool is_certain() const { return static_cast<bool>(cached); }

  [[nodiscard]] HOVER_INLINE Handshake handshake(FlowHash hash, uint32_t cookie) const {
    return is_certain() ? cached : Handshake::named(hash, client_isn, cookie).offering(offer);
  }
};

namespace detail {

// The cache knows a handshake by its cookie, whichever segment of the client's first flight answers that.
HOVER_INLINE Finish finish_by_cache(const GateView& gate, FlowHash hash, const Numbers& numbers, uint64_t now_ms) {
  const Handshake cached = find_cookie(gate, hash, numbers.ack - 1, now_ms);
  if (!cached || numbers.seq - cached.client_isn > first_window + 1U) return {};
  return {.valid = true, .offer = cached.offer(), .client_isn = cached.client_isn, .cached = cached};
}

// A cookie is good in the period that it was made in, and in the next, and for as long as the overflow keeps it. A
// later generation is good once the one before it and the first are spent. A later segment implies another first one.
HOVER_INLINE Finish finish_by_seal(const GateView& gate, FlowHash hash, uint32_t number, uint32_t client_isn,
                                   uint64_t now_ms) {
  const Cookie cookie = Cookie::read(number, hash, client_isn);
  if (cookie.backend != gate.tables->id || !cookie.is_possible()) return {};
  const Recall known = recall(gate, hash, client_isn, number, now_ms);
  const uint32_t periods =
      (seal_for(*gate.tables, hash, client_isn, cookie.offer, now_ms) - cookie.seal) % Cookie::seals;
  const auto is_spent = [&](uint32_t generations_before) __attribute__((always_inline)) {
    const Cookie earlier{cookie.backend, cookie.seal + generations_before * seals_per_generation, cookie.offer};
    return gate.is_spent(hash, earlier.write(hash, client_isn), now_ms);
  };
  if (known != Recall::kept && periods > 1 && !(is_spent(1) && is_spent(periods / seals_per_generation)) &&
      !gate.is_reprieved(hash, number, now_ms)) {
    return {.is_void = true};
  }
  return {.valid = true, .offer = cookie.offer, .recall = known, .client_isn = client_isn};
}

}  // namespace detail

// Without the cache a cookie is read by the client's first number, which its first segment gives, and so does a
// keepalive before that. It is taken only if the overflow has it too, or may have lost it.
HOVER_INLINE Finish find_finish(const GateView& gate, FlowHash hash, const Numbers& numbers, bool keepalive,
                                uint64_t now_ms) {
  if (numbers.proof != Proof::seq_and_ack || !gate.tables->has_id) return {};
  const uint32_t number = numbers.ack - 1;
  Finish finish = detail::finish_by_cache(gate, hash, numbers, now_ms);
  bool is_void = false;
#pragma GCC unroll 1
  for (uint32_t reading = 0; reading < 2; ++reading) {
    if (finish.valid || (reading == 1 && !keepalive)) break;
    finish = detail::finish_by_seal(gate, hash, number, numbers.seq - 1 + reading, now_ms);
    is_void = is_void || finish.is_void;
  }
  if (!finish.valid) return {.is_void = is_void};
  if (gate.is_spent(hash, number, now_ms)) return {.is_void = true};
  finish.valid = finish.is_certain() || finish.recall != Recall::none;
  return finish;
}

// Whether a segment's timestamp shows that it is another connection's. An echo that is no stamp shows nothing, since a
// middlebox may have rewritten it.
HOVER_INLINE bool belies_cookie(const GateTables& tables, FlowHash hash, const Packet& packet, uint8_t offer) {
  if (packet.timestamp_at == 0) return false;
  return !Offer::unpack(offer, true).timestamps ||
         (Stamp::is_one(packet.timestamp_echo, hash) && !is_handshake_stamp(tables, hash, packet.timestamp_echo));
}

namespace detail {

// Whether the cookie is good by some first number that is within a first flight of the segment's.
HOVER_INLINE bool may_follow_cookie(const GateView& gate, FlowHash hash, const Numbers& numbers, uint64_t now_ms) {
  const uint32_t residue = Cookie::client_isn_naming(gate.tables->id, numbers.ack - 1, hash);
  uint32_t latest = numbers.seq;
#pragma GCC unroll 1
  for (uint32_t tries = 0; tries < first_window / Cookie::prime + 3; ++tries) {
    const uint32_t back = (latest % Cookie::prime + Cookie::prime - residue) % Cookie::prime;
    const uint32_t client_isn = back <= latest ? latest - back : 0;  // The residues start again where numbers wrap.
    if (numbers.seq - client_isn > first_window + 1U) break;
    const Recall known = finish_by_seal(gate, hash, numbers.ack - 1, client_isn, now_ms).recall;
    if (known == Recall::kept || known == Recall::forgotten) return true;
    latest = client_isn - 1;
  }
  return false;
}

}  // namespace detail

// Whether a RST in answer to this segment could reach a client whose handshake is under way here. Every reset that no
// socket or closed record vouches for asks this first.
HOVER_INLINE bool may_be_under_way(const GateView& gate, FlowHash hash, const Numbers& numbers, uint32_t echo,
                                   uint64_t now_ms) {
  const GateTables& tables = *gate.tables;
  if (numbers.proof != Proof::seq_and_ack || gate.is_spent(hash, numbers.ack - 1, now_ms)) return false;
  if (find_cookie(gate, hash, numbers.ack - 1, now_ms)) return true;
  if (is_past_handshake(tables, hash, echo)) return false;
  return gate.is_unsure(hash, now_ms) && detail::may_follow_cookie(gate, hash, numbers, now_ms);
}

}  // namespace hover
