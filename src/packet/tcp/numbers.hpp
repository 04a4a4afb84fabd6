// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/parse.hpp"

namespace hover {

// Which of a packet's numbers a gate can judge it by.
enum class Proof : uint8_t {
  seq_and_ack,
  seq,         // A RST without an ACK.
  quoted_seq,  // An ICMP error: `seq` is one that the server sent.
  none,        // An operator asks who holds the 5-tuple.
};

struct Numbers {
  Proof proof = Proof::none;
  uint32_t seq = 0;
  uint32_t ack = 0;

  HOVER_INLINE static Numbers of(const Packet& packet) {
    const Proof proof = packet.kind == PacketKind::too_big ? Proof::quoted_seq
                        : packet.has(tcp::ack)             ? Proof::seq_and_ack
                                                           : Proof::seq;
    return {proof, packet.seq, packet.ack};
  }
};

}  // namespace hover
