// SPDX-License-Identifier: MIT OR GPL-2.0
// All that a gate needs to judge a packet, beside the kernel's socket, as flat memory. The gate's programs hold it, so
// it outlives the process and is handed to the next one. None of it describes a connection that is open.
#pragma once

#include "packet/claim.hpp"
#include "packet/graves.hpp"
#include "packet/offer.hpp"
#include "packet/syn_cache.hpp"

namespace hover {

// What the host's own TCP would agree to, and what else about the host changes a handshake.
struct HostOptions {
  bool timestamps = true;
  bool sack = true;
  bool window_scaling = true;
  bool ecn = true;
  bool reflects_traffic_class = false;
  bool tracks_connections = false;  // Netfilter does, so a firewall may insist on seeing a handshake.
};

// The claim buckets in which SYNs were answered, in this cookie lifetime and in the last.
struct AnsweredBuckets {
  static constexpr uint32_t words = Claim::buckets / 64;

  Shared<uint64_t> bits[2][words];
  Shared<uint32_t> current;
  Shared<uint32_t> has_news;
  uint64_t turned_at_ms;

  HOVER_INLINE void add(FlowHash hash) {
    const uint32_t bucket = Claim::bucket_for(hash.high());
    Shared<uint64_t>& word = bits[current.get() % 2][bounded(bucket / 64, words)];
    if ((word.get() >> bucket % 64 & 1) != 0) return;
    word.set_bits(uint64_t{1} << bucket % 64);
    has_news.set(1);
  }
};

// A SYN, as far as its answer depends on it.
struct Syn {
  uint32_t isn = 0;
  uint32_t timestamp = 0;
  uint8_t offer = 0;  // Packed, and less what the host would not agree to.
  uint8_t traffic_class = 0;
};

// What the gate's programs tell its process. One that is lost is made up for by the next census of the sockets.
struct Notice {
  enum class Kind : uint8_t {
    none,
    answered,  // `syn` is whole.
    opened,    // Only `syn.isn` is set.
    closing,   // And the phone knows, or will.
    aborted,   // The phone may not hear of it.
  };

  Flow flow;
  Syn syn;
  Kind kind = Kind::none;
};

// The latest notices of answered SYNs. Only the process uses it, so that the next one can go on repeating SYN-ACKs.
struct RecentAnswers {
  static constexpr uint32_t size = 2048;

  Notice notices[size];
  uint32_t next;
};

// The part of fixed size. Zeroed memory is valid, and is a gate that opens nothing.
struct alignas(64) GateTables {
  static constexpr uint32_t max_routers = 512;

  FlowKey key;
  uint64_t life;   // Names this boot of the backend.
  uint64_t epoch;  // These two name the last change of the set that the rest follows.
  uint64_t counter;
  Service service;
  Ipv4 self;
  uint32_t mtu;  // What the tunnel leaves.
  HostOptions host;
  bool stamps;  // Whether sockets that open now get them.
  bool has_id;
  BackendId id;
  Shared<uint64_t> answers_until_ms;  // The process renews this while the backend is active.
  uint32_t router_count;
  Ipv4 routers[max_routers];

  alignas(64) Shared<uint64_t> unsure_until_ms;  // Till then, the SYN cache may lack a handshake that is under way.
  Credit syn_notices;                            // So that a flood's cannot crowd out the others.
  Shared<uint32_t> lost_notice;                  // The programs set it, and the next census clears it.
  alignas(64) TrustedHosts balancers;
  AnsweredBuckets answered;
  RecentAnswers recent_answers;
};

// The rows follow the fixed part: handshakes first, then graves.
struct GateLayout {
  uint32_t rows = 0;  // Of each.

  // There are as many handshakes as half the connections, and half as many graves.
  static constexpr GateLayout for_connections(uint32_t connections) { return {connections / 16 + 1024}; }
  static constexpr GateLayout of_size(uint64_t size) {
    return {static_cast<uint32_t>((size - sizeof(GateTables)) / (sizeof(SynRow) + sizeof(GraveRow)))};
  }
  [[nodiscard]] constexpr uint64_t size() const {
    return sizeof(GateTables) + uint64_t{rows} * (sizeof(SynRow) + sizeof(GraveRow));
  }
};

struct GateView {
  GateTables* tables = nullptr;
  GateLayout layout;

  [[nodiscard]] HOVER_INLINE SynRow* syn_rows() const { return reinterpret_cast<SynRow*>(tables + 1); }
  [[nodiscard]] HOVER_INLINE SynRow& syns(FlowHash hash) const { return syn_rows()[row_of(hash)]; }
  [[nodiscard]] HOVER_INLINE GraveRow& graves(FlowHash hash) const {
    return reinterpret_cast<GraveRow*>(syn_rows() + layout.rows)[row_of(hash)];
  }
  [[nodiscard]] HOVER_INLINE bool is_unsure(uint64_t now_ms) const { return now_ms < tables->unsure_until_ms.get(); }

  // It is written once a second at most, so that a flood does not bounce its cache line between cores.
  HOVER_INLINE void be_unsure_until(uint64_t time_ms) const {
    if (time_ms > tables->unsure_until_ms.get()) tables->unsure_until_ms.set(time_ms + 1000);
  }

 private:
  [[nodiscard]] HOVER_INLINE uint64_t row_of(FlowHash hash) const {
    return bounded(scale(hash.low(), layout.rows), layout.rows);
  }
};

// What the programs count on each CPU.
struct GateCounts {
  uint64_t delivered = 0;
  uint64_t returned = 0;
  uint64_t bounced = 0;
  uint64_t answered = 0;
  uint64_t resets = 0;
  DropCounts drops;

  void operator+=(const GateCounts& other) {
    delivered += other.delivered;
    returned += other.returned;
    bounced += other.bounced;
    answered += other.answered;
    resets += other.resets;
    drops += other.drops;
  }
};

}  // namespace hover
