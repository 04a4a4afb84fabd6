#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "fleet/set/pool_doors.hpp"
#include "gate/host.hpp"

namespace hover {

// Sends one family's replies through balancers while probes pass that way and fail directly.
//
// It is idle while replies are acknowledged. When one is not, it sends a probe directly (packet/tcp/reply_probe.hpp).
// If that is lost it sends probes in pairs, one directly and one through a balancer. The two have the same ports, and
// so come back by the same balancer. Loss anywhere else, at the clients or in a flood, therefore favours neither.
class ReplyPath {
 public:
  // `seed` differs between gates, and between starts.
  ReplyPath(const GateView& gate, Host& host, bool ipv6, uint64_t seed);

  // Call it every 100 ms, and every 10 ms while it is busy.
  void tick(const absl::btree_set<Ipv4>& balancers, Instant now);

  [[nodiscard]] bool is_busy() const { return !is_relaying_ && (lost_scout() != nullptr || !pairs_.empty()); }
  [[nodiscard]] uint32_t relays() const { return relays_.count.get(); }
  [[nodiscard]] uint64_t probes_sent() const { return sent_; }

 private:
  static constexpr uint16_t first_port = 0xc000;

  struct Candidate {
    Ipv4 balancer;
    uint32_t misses = 0;  // Rounds in a row in which no probe passed through it.
  };

  // A direct probe that has no partner.
  struct Scout {
    uint16_t port;
    uint32_t seq;
  };

  struct Pair {
    size_t candidate;
    uint16_t port;
    uint32_t direct;  // The probes' sequence numbers.
    uint32_t relayed;
  };

  // A probe that was taken for lost.
  struct Overdue {
    uint32_t seq;
    Instant sent_at;
    bool is_direct;
  };

  void follow_latest_repeat();
  void note_overdue(uint32_t seq, bool is_direct);
  void take_late_probes(Instant now);
  [[nodiscard]] const Scout* lost_scout() const;
  [[nodiscard]] bool awaits_probes(Instant now) const;
  // Returns whether they spoke for relays.
  bool weigh_pairs(Instant now);
  void begin_relaying(Instant now);
  void publish();
  void choose_candidates(const absl::btree_set<Ipv4>& balancers);
  // Returns how many of the `wanted` probes may be sent.
  size_t afford(size_t wanted, size_t least);
  void send_pairs(size_t count);
  void send_scouts(size_t count);
  uint32_t send_probe(uint16_t port, Ipv4 relay);
  uint16_t next_port() { return static_cast<uint16_t>(first_port | ++turn_); }

  GateView gate_;
  const GateTables& tables_;
  Host& host_;
  PoolDoor door_;  // That of a reply which was repeated, so that the probes meet the same filters.
  bool ipv6_;
  Relays& relays_;
  std::vector<Candidate> candidates_;
  std::vector<Pair> pairs_;
  std::vector<Scout> scouts_;
  uint16_t suspect_port_ = first_port;  // That of the last probe to be lost on the direct way.
  size_t long_size_ = 0;                // Probes from odd ports are as long as the replies that were repeated.
  std::deque<Overdue> overdue_;
  Duration extra_wait_{};  // For probes, since some have come late.
  Duration restraint_{};   // Added between rounds of probes.
  Instant extra_wait_until_;
  Instant sent_at_;
  Instant rests_until_;
  bool is_relaying_;
  int evidence_;  // That relays deliver what the direct way loses.
  Duration hold_{};
  Instant holds_until_;
  uint32_t seq_;
  uint64_t turn_;
  uint64_t sent_ = 0;
  uint64_t spent_ = 0;  // Of the probes that replies have earned.
};

}  // namespace hover
