// SPDX-License-Identifier: MIT OR GPL-2.0
// All that a gate needs to judge a packet, beside the kernel's socket, as flat memory. The gate's programs hold it, so
// it outlives the process and is handed to the next one. None of it describes a connection that is open.
#pragma once

#include "packet/claim.hpp"
#include "packet/gate/connection_limit.hpp"
#include "packet/gate/handshake/overflow.hpp"
#include "packet/gate/handshake/retry_queue.hpp"
#include "packet/gate/handshake/spent.hpp"
#include "packet/gate/handshake/syn_cache.hpp"
#include "packet/gate/service_table.hpp"
#include "packet/gate/tcp/closed_records.hpp"
#include "packet/tcp/cookie.hpp"
#include "packet/tcp/offer.hpp"

namespace hover {

// What the host's own TCP would agree to, and what else about the host changes a handshake.
struct HostOptions {
  bool timestamps = true;
  bool sack = true;
  bool window_scaling = true;
  bool ecn = true;
  bool reflects_traffic_class = false;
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

// What the gate's programs tell its process. One that is lost is made up for by the next socket dump of the sockets.
struct Notice {
  enum class Kind : uint8_t {
    none,
    answered,     // `syn` is whole.
    opened,       // Only `syn.isn` is set.
    closing,      // And the client knows, or will.
    aborted,      // The client may not hear of it.
    half_closed,  // The server has no more to send, but still reads.
    ended,        // The server holds it no longer.
  };
  // How the server ended the connection.
  enum class Ending : uint8_t {
    other,
    hung_up,       // Without having sent a byte.
    unused,        // Likewise, but the client had closed first, and had sent none either.
    unplaced,      // Only with `opened`: it came round the gate, as a container's call does.
    server_first,  // After sending something, and before the client had closed.
    client_first,  // Likewise, but after it had.
  };

  Flow flow;
  Syn syn;
  Kind kind = Kind::none;
  Ending ending = Ending::other;
};

// The latest notices of answered SYNs. Only the process uses it, and saves their buckets for the next boot.
struct RecentAnswers {
  static constexpr uint32_t size = 2048;

  Notice notices[size];
  uint32_t next;
};

// The part of fixed size. Zeroed memory is valid, and is a gate that opens nothing.
struct alignas(64) GateTables {
  static constexpr uint32_t max_routers = 512;
  static constexpr uint32_t contest_rows = 256;

  FlowKey key;
  uint64_t life;      // Names this boot of the backend.
  Sealing sealing;    // As it was when this boot's clock read zero.
  Sealing last_boot;  // The latest that it can have used, if the disk knew. Only the process uses it.
  uint64_t warming;   // See gate/placement/warming.hpp. An earlier release may have left any value here.
  uint64_t epoch;     // These two name the last change of the set that the rest follows.
  uint64_t counter;
  Service service;  // The default one, with only the ports at which this gate takes its clients.
  Ipv4 self;
  uint32_t mtu;  // What the tunnel leaves.
  HostOptions host;
  bool stamps;  // Whether sockets that open now get them.
  bool has_id;
  bool counts_stalls;  // Whether sockets that open now do. A gate of 0.6.1 would not know them. See stamp_count().
  BackendId id;
  Shared<uint64_t> answers_until_ms;  // The process renews this while the backend is active.
  uint64_t drain;  // The latest that the process knew of, and when it began. Only the process uses these two.
  uint64_t drain_began_ms;
  uint32_t router_count;
  Ipv4 routers[max_routers];
  Crowding crowding;
  ConnectionLimit bookings;  // Each SYN that is answered holds a place under the cap.

  alignas(64) Shared<uint64_t> unsure_until_ms;  // Till then, any row may lack a handshake that is under way.
  Credit syn_notices;                            // So that a flood's cannot crowd out the others.
  Credit waits;                      // Turns round a core's queue, for segments whose socket another core is opening.
  Shared<uint16_t> lost_notice;      // The programs set it, and the next socket dump clears it.
  Shared<uint16_t> is_tended;        // See is_abandoned().
  Credit rare_notices;               // For when `syn_notices` has run out, and the SYN is unlike the flood's.
  Shared<uint64_t> flood_offers[4];  // A bit for each packed offer.
  ConnectionLimit connection_limit;
  alignas(64) TrustedHosts balancers;
  AnsweredBuckets answered;
  RecentAnswers recent_answers;
  SynRow contests[contest_rows];  // See contest.hpp.

  // Whether a gate of an earlier release has taken the tables back. It replaces only the programs that it knows, so the
  // others must then do nothing. To it this field is the upper half of `lost_notice`, which it clears as it starts.
  [[nodiscard]] HOVER_INLINE bool is_abandoned() const { return is_tended.get() == 0; }

  // The places may all be held by fakes, so a SYN that has nowhere else to go is answered without one.
  [[nodiscard]] HOVER_INLINE bool lacks_room_for(const Label& syn) const {
    return connection_limit.is_full() || crowding.passes_on(syn) || (bookings.is_full() && syn.may_be_passed_on());
  }
  [[nodiscard]] HOVER_INLINE bool is_floods(const Syn& syn) const {
    return (flood_offers[bounded(syn.offer / 64, 4)].get() >> syn.offer % 64 & 1) != 0;
  }
};

static_assert(__builtin_offsetof(GateTables, balancers) - __builtin_offsetof(GateTables, unsure_until_ms) == 64,
              "The next release takes these tables over as they are.");

// The rows follow the fixed part: handshakes, closed records and spent cookies, in that order.
struct GateLayout {
  // A SYN flood is what few rows cannot hold, and it spends no cookies. So even the least layout has room for these.
  static constexpr uint32_t spare_spent_rows = 15;
  static constexpr uint64_t fixed_size = sizeof(GateTables) + spare_spent_rows * sizeof(SpentRow);
  static constexpr uint64_t row_size = sizeof(SynRow) + sizeof(ClosedRecordRow) + sizeof(SpentRow);

  uint32_t rows = 0;  // Of each.

  // For every 16 connections there is room for 11 handshakes, 4 closed records and 31 spent cookies. A small gate may
  // open connections as fast as a large one, so it has up to four times as much.
  static constexpr GateLayout for_connections(uint32_t connections) {
    const uint32_t of_small_gate = connections / 4 < 4096 ? connections / 4 : 4096;
    return {1024 + (connections / 16 > of_small_gate ? connections / 16 : of_small_gate)};
  }
  static constexpr GateLayout of_size(uint64_t size) { return {static_cast<uint32_t>((size - fixed_size) / row_size)}; }
  [[nodiscard]] constexpr uint64_t size() const { return fixed_size + uint64_t{rows} * row_size; }
};

struct GateView {
  GateTables* tables = nullptr;
  GateLayout layout;
  RetryQueue* room = nullptr;  // The programs find these two only to answer a SYN.
  ServiceTable* services = nullptr;
  Overflow* overflow = nullptr;  // The programs have their own way to it. See bpf/gate/tcp/overflow.hpp.

  // Whether to send the process a notice of this SYN.
  [[nodiscard]] HOVER_INLINE bool may_report(const Address& client, const Syn& syn) const {
    return tables->syn_notices.spend() || (!tables->is_floods(syn) && tables->rare_notices.spend()) ||
           (room->familiar.include(tables->key, client) && room->familiar_notices.spend());
  }

  [[nodiscard]] HOVER_INLINE SynRow* syn_rows() const { return reinterpret_cast<SynRow*>(tables + 1); }
  [[nodiscard]] HOVER_INLINE SynRow& syns(FlowHash hash) const { return syn_rows()[row_of(hash, layout.rows)]; }
  [[nodiscard]] HOVER_INLINE ClosedRecordRow& closed_records(FlowHash hash) const {
    return closed_record_rows()[row_of(hash, layout.rows)];
  }
  [[nodiscard]] HOVER_INLINE ClosedRecordRow* closed_record_rows() const {
    return reinterpret_cast<ClosedRecordRow*>(syn_rows() + layout.rows);
  }

  [[nodiscard]] HOVER_INLINE bool is_spent(FlowHash hash, uint32_t cookie, uint64_t now_ms) const {
    const uint64_t key = SpentRow::key(hash, cookie);
    return spent(key).has(key, now_ms);
  }
  HOVER_INLINE void spend(FlowHash hash, uint32_t cookie, uint64_t now_ms) const {
    const uint64_t key = SpentRow::key(hash, cookie);
    spent(key).add(key, now_ms);
  }

  [[nodiscard]] HOVER_INLINE bool is_reprieved(FlowHash hash, uint32_t cookie, uint64_t now_ms) const {
    const uint64_t key = SpentRow::reprieve_key(hash, cookie);
    return spent(key).has(key, now_ms);
  }
  [[nodiscard]] HOVER_INLINE SpentRow& spent(uint64_t key) const {
    return spent_rows()[row_of({key >> 32}, layout.rows + GateLayout::spare_spent_rows)];
  }
  [[nodiscard]] HOVER_INLINE SpentRow* spent_rows() const {
    return reinterpret_cast<SpentRow*>(closed_record_rows() + layout.rows);
  }

  // Whether the cache may lack a handshake of this flow's that is under way.
  [[nodiscard]] HOVER_INLINE bool is_unsure(FlowHash hash, uint64_t now_ms) const {
    return now_ms < tables->unsure_until_ms.get() || syns(hash).may_have_lost(hash, now_ms);
  }
  // For a gate that has lost its tables. A row keeps track of its own losses.
  void be_unsure_until(uint64_t time_ms) const {
    if (time_ms > tables->unsure_until_ms.get()) tables->unsure_until_ms.set(time_ms);
  }

 private:
  HOVER_INLINE static uint64_t row_of(FlowHash hash, uint32_t rows) { return bounded(scale(hash.low(), rows), rows); }
};

// What the programs count on each CPU.
struct GateCounts {
  uint64_t delivered = 0;
  uint64_t returned = 0;
  uint64_t bounced = 0;
  uint64_t answered = 0;
  uint64_t resets = 0;
  DropCounts drops;
  uint64_t delivered_bytes = 0;
  uint64_t returned_bytes = 0;

  void operator+=(const GateCounts& other) {
    delivered += other.delivered;
    returned += other.returned;
    bounced += other.bounced;
    answered += other.answered;
    resets += other.resets;
    drops += other.drops;
    delivered_bytes += other.delivered_bytes;
    returned_bytes += other.returned_bytes;
  }
};

}  // namespace hover
