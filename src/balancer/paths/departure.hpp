// The last step for a packet that a thread forwards: its detour, its path and its count, by the PathTable.
#pragma once

#include <vector>

#include "fleet/base/codec.hpp"
#include "packet/balancer/decide.hpp"

namespace hover {

// Turns a verdict to the peer that carries its gate's packets, if there is one.
[[nodiscard]] Verdict with_detour(Tables& tables, Verdict verdict);
// The same on the packet path. There, what has come from a peer or a gate goes directly, so that nothing circles.
[[nodiscard]] Verdict with_detour(Tables& tables, const Verdict& verdict, const Arrival& arrival);

// The small segments to send in place of `packet`, each behind room for a label. None if it is to go whole.
[[nodiscard]] std::vector<Bytes> split_for(Tables& tables, const Label& label, ByteView packet);

// Writes the label at the start of `datagram`, where there is room for it before the packet. Returns the path to take.
[[nodiscard]] uint8_t label_for_path(Tables& tables, const Label& label, FlowHash hash, std::span<uint8_t> datagram);

}  // namespace hover
