// SPDX-License-Identifier: MIT OR GPL-2.0
// What a gate needs in order to repeat SYN-ACKs (gate/handshake/syn_ack_retries.hpp), as flat memory. The programs hold
// it, so the next process carries on where this one stopped. Zeroed memory is valid, and losing it only delays
// greetings.
#pragma once

#include "packet/gate/handshake/syn_cache.hpp"

namespace hover {

// A SYN, as far as its answer depends on it.
struct Syn {
  uint32_t isn = 0;
  uint32_t timestamp = 0;
  uint8_t offer = 0;  // Packed, and less what the host would not agree to.
  uint8_t traffic_class = 0;
};

// The last 8,192 to 16,384 networks from which a handshake has finished. A spoofed SYN cannot add one. At most one
// other network in 16 passes for one of them. Only the process writes it.
class FamiliarNetworks {
 public:
  [[nodiscard]] HOVER_INLINE bool include(const FlowKey& key, const Address& client) const {
    const uint32_t bit = bit_for(key, client);
    const uint64_t word = bounded(bit / 64, words);
    return ((generations_[0][word].get() | generations_[1][word].get()) >> bit % 64 & 1) != 0;
  }

  void add(const FlowKey& key, const Address& client) {
    const uint32_t bit = bit_for(key, client);
    Shared<uint64_t>& word = generations_[current()][bit / 64];
    if ((word.get() >> bit % 64 & 1) != 0) return;
    word.set_bits(uint64_t{1} << bit % 64);
    if (++added_ % per_generation != 0) return;
    for (Shared<uint64_t>& old : generations_[current()]) old.set(0);
  }

  void remove(const FlowKey& key, const Address& client) {
    const uint32_t bit = bit_for(key, client);
    for (auto& generation : generations_) generation[bit / 64].set(generation[bit / 64].get() & ~(1ULL << bit % 64));
  }

  // A network is a /20 of IPv4 or a /40 of IPv6.
  HOVER_INLINE static uint32_t bit_for(const FlowKey& key, const Address& client) {
    const uint64_t network =
        client.is_ipv4() ? __builtin_bswap64(client.tail) >> 12 : __builtin_bswap64(client.head) >> 24;
    return remix(network ^ key.first) % (uint64_t{words} * 64);
  }

 private:
  static constexpr uint32_t per_generation = 8192;
  static constexpr uint32_t words = 32 * per_generation / 64;

  [[nodiscard]] uint32_t current() const { return added_ / per_generation % 2; }

  Shared<uint64_t> generations_[2][words];
  uint32_t added_;
};

// An unfinished handshake whose SYN-ACK is to be repeated. The SYN cache has only a hash of its flow.
struct Seat {
  Flow flow;
  Syn syn;
  Handshake handshake;  // None in a seat that is free.
  uint8_t repeats = 0;
};

// The seats follow it in memory. Only the process uses those.
struct RetryQueue {
  Credit familiar_notices;  // For SYNs from familiar networks, when a flood has spent the other notices.
  FamiliarNetworks familiar;

  // As many as the SYN cache holds, up to about what the budget can ask in a cookie's life.
  static constexpr uint32_t seats_for(uint32_t rows) {
    constexpr uint32_t most = 65'536;
    return 1024 + (rows < most / SynRow::ways ? rows * SynRow::ways : most);
  }
  static constexpr uint64_t size_for(uint32_t rows) { return sizeof(RetryQueue) + seats_for(rows) * sizeof(Seat); }

  [[nodiscard]] Seat* seats() { return reinterpret_cast<Seat*>(this + 1); }
};

}  // namespace hover
