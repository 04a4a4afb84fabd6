// SPDX-License-Identifier: MIT OR GPL-2.0
// The part of a gate's UDP state that has a fixed size. Zeroed memory is a gate that carries no UDP.
#pragma once

#include "packet/shared.hpp"
#include "packet/udp/quic.hpp"

namespace hover {

// One UDP port at one address. It stays for as long as it has records, even if it takes no new clients.
struct UdpPort {
  static constexpr uint8_t quic_bit = 0x80;

  Address address;
  uint32_t called;          // As in Flow.
  Shared<uint16_t> number;  // It is written last. Zero in a vacant place.
  Shared<bool> is_quic;
  Shared<bool> is_open;
  Shared<uint8_t> id_length;  // Of the last ID that the server gave out in a handshake.
  IdField id_field;
  Shared<uint64_t> server;    // The hash of that field in that ID.
  Shared<uint32_t> marked_s;  // When a handshake was last noted.

  // How a record names this port, which is at `place`.
  [[nodiscard]] HOVER_INLINE uint8_t tag_at(uint32_t place) const { return place | (is_quic.get() ? quic_bit : 0); }
};

struct UdpState {
  static constexpr uint32_t max_ports = 4 * Service::max_ports;
  static constexpr uint32_t fragment_cells = 256;
  static constexpr uint32_t change_words = 4096;

  uint32_t rows;  // Of the table, which is made when the first port comes.
  Shared<uint32_t> ports_end;
  UdpPort ports[max_ports];
  // The ports of the replies that are leaving in fragments: | a hash of the client and the identification | place: 8 |
  Shared<uint64_t> fragments[fragment_cells];
  // A bit for each row whose claims may have changed. In a large table, rows share them.
  Shared<uint64_t> changed[change_words];

  // The port's place, or max_ports.
  [[nodiscard]] HOVER_INLINE uint32_t place_of(const Address& address, uint16_t number) const {
    const uint32_t end = number != 0 ? ports_end.get() : 0;
#pragma GCC unroll 1
    for (uint32_t place = 0; place < max_ports; ++place) {
      if (place == end) break;
      if (ports[place].number.get() == number && ports[place].address == address) return place;
    }
    return max_ports;
  }

  HOVER_INLINE void note_change(uint32_t row) {
    changed[bounded(row / 64 % change_words, change_words)].set_bits(uint64_t{1} << row % 64);
  }
};

}  // namespace hover
