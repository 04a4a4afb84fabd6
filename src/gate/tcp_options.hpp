// What a gate reads and changes in TCP options. `bytes` is the IP packet that `packet` was parsed from.
#pragma once

#include <span>

#include "packet/parse.hpp"

namespace hover {

// Visits each option but padding, up to the first that is malformed.
void for_each_option(const Packet& packet, std::span<const uint8_t> bytes, auto visit) {
  auto rest = bytes.first(packet.payload_at).subspan(packet.transport_at + 20);
  while (rest.size() >= 2 && rest[0] != tcp_option::end) {
    size_t size = 1;
    if (rest[0] != tcp_option::nop) {
      size = rest[1];
      if (size < 2 || size > rest.size()) return;
      visit(rest.first(size));
    }
    rest = rest.subspan(size);
  }
}

// Overwrites the four bytes that start `at` bytes into the packet.
void rewrite_word(const Packet& packet, std::span<uint8_t> bytes, uint32_t at, uint32_t value);

// Blanks a SYN's options that would let one connection reach two backends: Fast Open, whose data a retransmitted SYN
// can deliver twice, and Multipath TCP, whose later subflows hash elsewhere.
void strip_unsafe_options(const Packet& packet, std::span<uint8_t> bytes);

}  // namespace hover
