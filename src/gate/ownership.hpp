// A gate's answers to balancers about single connections. They follow the rules of packet/gate/judge.hpp.
#pragma once

#include "fleet/messages.hpp"
#include "gate/host.hpp"

namespace hover {

[[nodiscard]] LookupAnswer answer_lookup(const GateView& gate, Host& host, const Lookup& lookup);

// Resets the phone if this backend opened the connection, and cannot still be opening it. `claimed` says that its hash
// is among this backend's. Returns whether it did.
bool reset_orphan(const GateView& gate, Host& host, const Orphan& orphan, bool claimed);

[[nodiscard]] std::optional<Located> locate(const GateView& gate, Host& host, const Flow& flow);

}  // namespace hover
