// A gate's answers to balancers about single connections. They follow the rules of packet/gate/tcp/judge.hpp.
#pragma once

#include "fleet/messages/messages.hpp"
#include "gate/host.hpp"

namespace hover {

[[nodiscard]] LookupAnswer answer_lookup(const GateView& gate, Host& host, const Lookup& lookup);

// Whether the segment answers a cookie of one of these periods, which one stranger in 2^23 does for each. That is all
// that is left of a handshake that a reboot cut short.
[[nodiscard]] bool answers_cookie_of(const GateTables& tables, const Orphan& orphan, std::span<const Sealing> periods);

// Resets the client if this backend opened the connection, and cannot still be opening it. `claimed` says that the
// caller has other evidence of that, such as its hash. Returns whether it did.
bool reset_orphan(const GateView& gate, Host& host, const Orphan& orphan, bool claimed);

// Resets the client if one of its numbers is the very one at which a connection here ended. Another connection on that
// 5-tuple does so once in 2^32, so this needs no other gate's answer. Returns whether it did.
bool reset_at_closed_record(const GateView& gate, Host& host, const Orphan& orphan);

[[nodiscard]] std::optional<Located> locate(const GateView& gate, Host& host, const Flow& flow);

}  // namespace hover
