// SPDX-License-Identifier: MIT OR GPL-2.0
// The segments that a gate makes itself. None has a payload that a client would read.
#pragma once

#include "packet/tcp/offer.hpp"

namespace hover {

struct BareSegment {
  uint32_t seq = 0;
  uint32_t ack = 0;
  uint32_t timestamp = 0;
  uint32_t echo = 0;
  Offer options;  // Only a SYN has more than timestamps.
  uint16_t window = 0;
  uint8_t flags = 0;
  uint8_t traffic_class = 0;
  bool to_client = false;  // Or else as if from it.
  bool has_filler = false;

  static constexpr uint32_t filler_size = 4;  // Of zeros.
};

// A BareSegment as an IP packet, with its checksums.
class BarePacket {
 public:
  static constexpr uint32_t max_size = 40 + 20 + 20;

  HOVER_INLINE BarePacket(const Address& service, const Flow& flow, const BareSegment& segment) {
    const Address& from = segment.to_client ? service : flow.client;
    const Address& to = segment.to_client ? flow.client : service;
    const bool ipv4 = flow.client.is_ipv4();
    count_ = ipv4 ? 3 : 2;
    add_address(from, ipv4);
    add_address(to, ipv4);
    const uint64_t addresses = sum_;

    const uint32_t tcp_at = count_;
    add(segment.to_client ? flow.service_port << 16 | flow.client_port : flow.client_port << 16 | flow.service_port);
    add(segment.seq);
    add(segment.ack);
    count_ += 2;
    add_options(segment);
    put(tcp_at + 3, (count_ - tcp_at) << 28 | segment.flags << 16 | segment.window);
    count_ += static_cast<uint32_t>(segment.has_filler) * BareSegment::filler_size / 4;
    const uint32_t tcp_size = 4 * (count_ - tcp_at);
    put(tcp_at + 4, seal(sum_ + protocol::tcp + tcp_size) << 16);

    constexpr uint32_t hops = 64;
    sum_ = addresses;
    if (ipv4) {
      put(0, 0x45 << 24 | segment.traffic_class << 16 | size());
      put(1, 0x4000);  // Don't fragment.
      put(2, hops << 24 | protocol::tcp << 16 | seal(sum_ + (hops << 24 | protocol::tcp << 16)));
    } else {
      put(0, 6 << 28 | segment.traffic_class << 20);
      put(1, tcp_size << 16 | protocol::tcp << 8 | hops);
    }
  }

  [[nodiscard]] HOVER_INLINE const uint8_t* data() const { return reinterpret_cast<const uint8_t*>(words_); }
  [[nodiscard]] HOVER_INLINE uint32_t size() const { return 4 * count_; }

 private:
  HOVER_INLINE static uint32_t seal(uint64_t sum) { return checksum((sum >> 16) + (sum & 0xffff)); }

  HOVER_INLINE void put(uint32_t index, uint32_t word) {
    words_[bounded(index, max_size / 4)] = __builtin_bswap32(word);
    sum_ += word;
  }
  HOVER_INLINE void add(uint32_t word) { put(count_++, word); }

  HOVER_INLINE void add_address(const Address& address, bool ipv4) {
    if (!ipv4) {
      add(__builtin_bswap32(address.head));
      add(__builtin_bswap32(address.head >> 32));
      add(__builtin_bswap32(address.tail));
    }
    add(__builtin_bswap32(address.tail >> 32));
  }

  // In Linux's order, which middleboxes are used to.
  HOVER_INLINE void add_options(const BareSegment& segment) {
    const Offer& options = segment.options;
    constexpr uint32_t nops = tcp_option::nop << 8 | tcp_option::nop;
    constexpr uint32_t sack = tcp_option::sack_permitted << 8 | 2;
    if ((segment.flags & tcp::syn) != 0) add(tcp_option::mss << 24 | 4 << 16 | options.mss);
    if (options.timestamps) {
      add((options.sack ? sack : nops) << 16 | detail::timestamp_head);
      add(segment.timestamp);
      add(segment.echo);
    } else if (options.sack) {
      add(nops << 16 | sack);
    }
    if (options.scale != Offer::no_scale) {
      add(tcp_option::nop << 24 | tcp_option::window_scale << 16 | 3 << 8 | options.scale);
    }
  }

  uint32_t words_[max_size / 4] = {};
  uint32_t count_ = 0;
  uint64_t sum_ = 0;
};

}  // namespace hover
