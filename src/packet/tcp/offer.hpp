// SPDX-License-Identifier: MIT OR GPL-2.0
// What a SYN asks for, and the eight bits in which a cookie keeps that.
#pragma once

#include "packet/checksum.hpp"
#include "packet/parse.hpp"
#include "packet/shared.hpp"

namespace hover {

struct Offer {
  static constexpr uint8_t no_scale = 0xff;
  static constexpr uint8_t ecn_bit = 0x40;  // These two are of the packed form.
  static constexpr uint8_t timestamps_bit = 0x80;

  uint16_t mss = 0;
  uint8_t scale = no_scale;
  bool sack = false;
  bool timestamps = false;
  bool ecn = false;

  //   | timestamps: 1 bit | ECN: 1 bit | packet size: 2 bits | 0: neither, 1: SACK, 2 to 15: SACK and a scale: 4 bits |
  //
  // Sizes and the greatest scale are rounded down, which is safe. A window scale without SACK is declined.
  [[nodiscard]] HOVER_INLINE uint8_t pack(bool ipv4) const {
    const uint32_t size = mss + headers_size(ipv4);
    const uint32_t sizes = (size >= packet_size(1) ? 1 : 0) + (size >= packet_size(2) ? 1 : 0) +  //
                           (size >= packet_size(3) ? 1 : 0);
    const uint32_t windows = !sack ? 0 : scale == no_scale ? 1 : scale > 13 ? 15 : scale + 2;
    return uint32_t{timestamps} << 7 | uint32_t{ecn} << 6 | sizes << 4 | windows;
  }

  HOVER_INLINE static Offer unpack(uint8_t bits, bool ipv4) {
    const uint32_t sizes = bits >> 4 & 3;
    const uint32_t windows = bits & 15;
    return {.mss = static_cast<uint16_t>(packet_size(sizes == 0 && !ipv4 ? 1 : sizes) - headers_size(ipv4)),
            .scale = static_cast<uint8_t>(windows < 2 ? no_scale : windows - 2),
            .sack = windows != 0,
            .timestamps = (bits & timestamps_bit) != 0,
            .ecn = (bits & ecn_bit) != 0};
  }

  HOVER_INLINE static uint8_t without_scale(uint8_t bits) { return (bits & 0xf0) | ((bits & 15) + 15) >> 4; }

  HOVER_INLINE static uint32_t headers_size(bool ipv4) { return ipv4 ? 40 : 60; }

 private:
  // The least of IPv4, the least of IPv6, what most tunnels leave, and what ours leaves of Ethernet.
  HOVER_INLINE static uint32_t packet_size(uint32_t index) {
    return static_cast<uint16_t>((576 | 1280 << 16 | uint64_t{1400} << 32 | uint64_t{1460} << 48) >> 16 * index);
  }
};

// A copy of a SYN's TCP header. The zeros after it end the options, and let them be read with no check of
// bounds.
struct alignas(8) SynHeader {
  uint8_t bytes[64 + 16] = {};

  // Also sets `syn.timestamp`.
  [[nodiscard]] HOVER_INLINE Offer read_offer(Packet& syn) const {
    alignas(8) uint8_t places[kinds] = {};
    find_options(syn.payload_at - syn.transport_at, places);
    const auto word = [&](uint8_t kind, int at) __attribute__((always_inline)) {
      const uint8_t* option = option_at(places[kind]);
      return uint32_t{option[at]} << 8 | option[at + 1];
    };
    Offer offer{.sack = places[tcp_option::sack_permitted] != 0,
                .timestamps = places[tcp_option::timestamp] != 0,
                .ecn = (syn.flags & (tcp::ece | tcp::cwr)) == (tcp::ece | tcp::cwr)};
    if (places[tcp_option::mss] != 0) offer.mss = word(tcp_option::mss, 2);
    if (places[tcp_option::window_scale] != 0) {
      const uint32_t scale = option_at(places[tcp_option::window_scale])[2];
      offer.scale = scale > 14 ? 14 : scale;
    }
    if (offer.timestamps) syn.timestamp = word(tcp_option::timestamp, 2) << 16 | word(tcp_option::timestamp, 4);
    return offer;
  }

 private:
  static constexpr uint32_t kinds = 16;

  // As bounded(), with no branch.
  HOVER_INLINE static uint64_t masked(uint64_t index, uint64_t power_of_two) {
    asm volatile("" : "+r"(index));
    return index % power_of_two;
  }

  [[nodiscard]] HOVER_INLINE const uint8_t* option_at(uint64_t place) const {
    const uint8_t* option = bytes + masked(place, 64);
    asm volatile("" : "+r"(option));
    return option;
  }

  // Zero for an option that an Offer does not hold.
  HOVER_INLINE static uint32_t proper_length(uint32_t kind) {
    constexpr uint64_t lengths = 4ULL << 4 * tcp_option::mss | 3ULL << 4 * tcp_option::window_scale |
                                 2ULL << 4 * tcp_option::sack_permitted | 10ULL << 4 * tcp_option::timestamp;
    return lengths >> 4 * kind & 15;
  }

  // Notes where the last option of each kind starts. A malformed option ends the list, as it does for Linux.
  // The loop branches only to end, or the verifier would follow it again for each mix of options.
  HOVER_INLINE void find_options(uint32_t size, uint8_t (&places)[kinds]) const {
    uint32_t next = 20;
#pragma GCC unroll 1
    for (int step = 0; step < 40; ++step) {
      const uint8_t* option = option_at(next);
      const uint32_t kind = option[0];
      if (kind == tcp_option::end) break;
      const uint32_t is_nop = detail::is_zero(kind ^ tcp_option::nop);
      const uint32_t length = is_nop + (1 - is_nop) * option[1];
      if (length + is_nop < 2 || next + length > size) break;
      const uint32_t is_proper = detail::is_zero(kind / kinds | (length ^ proper_length(kind % kinds)));
      places[masked(is_proper * kind, kinds)] = next;  // Any other goes to place 0, which is not read.
      next += length;
    }
  }
};

}  // namespace hover
