// SPDX-License-Identifier: MIT OR GPL-2.0
// The handshakes of release 0.4.0, which a gate that is upgraded in place must finish. gate/former_tables.hpp puts
// them in its cache.
#pragma once

#include "packet/gate/tables.hpp"
#include "packet/stamp.hpp"

namespace hover::former {

// 0.4.0 kept 19 bits of the flow's hash, and 19 of a hash of the phone's first number. It kept no cookie.
HOVER_INLINE FlowHash tag_of(FlowHash hash) { return {hash.bits >> 45 << 45}; }
HOVER_INLINE Handshake named(FlowHash hash, uint32_t phone_isn) {
  return Handshake::named(tag_of(hash), remix(hash.bits + phone_isn) >> 45);
}

HOVER_INLINE uint32_t seal_for(const GateTables& tables, FlowHash hash, uint32_t phone_isn, uint8_t offer,
                               uint64_t time_ms) {
  SipHash sealer(tables.key);
  sealer.add(hash.bits ^ tables.life);
  const uint64_t period = static_cast<uint16_t>(time_ms / cookie_lifetime_ms);
  return sealer.finish(period << 40 | uint64_t{offer} << 32 | phone_isn, 15) % Cookie::seals;
}

HOVER_INLINE uint32_t handshake_count(const GateTables& tables) { return Stamp::counts - 1 - tables.life % 32; }

// Where a SYN is that of such a handshake, gives that an entry of today's kind, with the cookie that it was sent.
HOVER_INLINE void adopt(const GateView& gate, FlowHash hash, const Syn& syn, uint64_t now_ms) {
  const GateTables& tables = *gate.tables;
  if (now_ms >= tables.former_until_ms) return;
  const Handshake held = gate.syns(hash).find(named(hash, syn.isn), now_ms);
  if (!held) return;
  const Cookie cookie{tables.id, seal_for(tables, hash, syn.isn, syn.offer, now_ms - held.age_ms(now_ms)), syn.offer};
  const Handshake adopted = Handshake::named(hash, syn.isn, cookie.write_former(hash, syn.isn));
  (void)gate.syns(hash).add(adopted.offering(syn.offer).in(Handshake::State::repeated, held.word), now_ms);
}

}  // namespace hover::former
