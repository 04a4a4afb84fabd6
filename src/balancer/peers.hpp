#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "fleet/messages/messages.hpp"

namespace hover {

// The other balancers: who is alive, and which backends each reaches directly.
class Peers {
 public:
  Peers(Ipv4 self, const std::vector<Ipv4>& configured);

  void hear(Ipv4 peer, const Greeting& greeting, Instant now);
  void hear(Ipv4 peer, const Reach& reach);
  void hear(const Roll& roll, Instant now);
  void note_watcher(Ipv4 peer, Instant now);
  void hear(Ipv4 peer, const Fitness& fitness, Instant now);
  void note_better(Ipv4 reference_gate, Betters betters, Instant now);
  void note_deaf(Ipv4 peer, Instant now);
  void note_starved(Ipv4 peer, Instant now);

  // Forgets those that are not listed and have long been silent, and returns them.
  [[nodiscard]] std::vector<Ipv4> take_retired(Instant now);

  [[nodiscard]] std::vector<Ipv4> addresses() const;
  [[nodiscard]] size_t count() const { return peers_.size(); }

  // Those that send hints. One that has fallen silent still counts for minutes, or trouble would add polls.
  [[nodiscard]] size_t watchers(Instant now) const;

  // Whether no more than half of them are in service.
  [[nodiscard]] bool most_are_out(Instant now) const;

  // Whether one of them has lately been dropping packets as in a flood. Routers spread a flood over all balancers.
  [[nodiscard]] bool are_flooded(Instant now) const { return now < flooded_until_; }

  // Whether the peer, when last heard, placed SYNs by an earlier set than this table's, or by other weights.
  [[nodiscard]] bool lacks_table(Ipv4 peer, uint64_t counter, const Digest& digest) const;
  [[nodiscard]] bool any_lacks_table(uint64_t counter, const Digest& digest) const;

  // Whether a balancer has entered or left service, or may have, within the time that a client waits for an answer.
  // Routers may then send a SYN's copies to different balancers.
  [[nodiscard]] bool may_be_rehashing(Instant now) const;
  void note_rehash(Instant now);

  [[nodiscard]] bool is_deaf(Ipv4 peer, Instant now) const;

  [[nodiscard]] bool can_relay(Ipv4 peer, Instant now) const;

  // Of over half of those that get traffic, by their own word.
  [[nodiscard]] bool is_true_of_most(absl::FunctionRef<bool(const Fitness&)> holds, Instant now) const;
  [[nodiscard]] double busiest_packets_per_s(Instant now) const;
  // Whether, as far as the peer has said, its link would carry so many more.
  [[nodiscard]] bool can_take(Ipv4 peer, uint32_t packets_per_s, Instant now) const;

  // How many in service do better, by their own word.
  [[nodiscard]] Betters count_better(const Losses& losses, Instant now) const;
  // The most that a controller or a gate has lately counted.
  [[nodiscard]] Betters told_better(Instant now) const;

  [[nodiscard]] bool reaches(Ipv4 peer, BackendId backend, Instant now) const;

  // One of the live peers that reach `backend`, or none. Successive values of `turn` go through them all.
  [[nodiscard]] Ipv4 relay_for(BackendId backend, uint32_t turn, Instant now) const;

  // Those that could make this balancer's lookups: they have CPU to spare, and reach every gate but the `unproven`.
  // None unless they are at least half of the peers, since lookups must not pile up on a few.
  [[nodiscard]] std::vector<Ipv4> deputies(const std::vector<BackendId>& unproven, Instant now) const;

  // The balancer, perhaps this one, that all who see the same peers alive pick for `key` (rendezvous hashing).
  [[nodiscard]] Ipv4 meeting_point(uint64_t key, Instant now) const;

 private:
  struct Peer {
    bool listed = false;
    Instant known_until;
    Instant heard_until;
    std::optional<Instant> ready_at;  // Of its last greeting, if that asked for traffic.
    Instant deaf_until;
    Instant starved_until;
    Instant alive_until;
    Instant relays_until;
    HeardFitness fitness;
    Instant hinted_at = Instant::min();
    uint64_t table_counter = UINT64_MAX;
    Digest table_digest{};
    uint64_t dropped = UINT64_MAX;  // Its totals at `counted_at`.
    uint64_t forwarded = UINT64_MAX;
    double packets_per_s = 0;
    Instant counted_at;
    Bytes reach = Bytes(max_backends / 8);

    [[nodiscard]] bool reaches(BackendId backend, Instant now) const;
  };

  // What a controller or a gate has counted.
  struct Told {
    Betters betters;
    Instant good_until;
  };

  void follow_service(Peer& peer, bool is_ready, Instant now);

  // What a deaf one has said of itself is stale, since only its greetings come by the data port.
  [[nodiscard]] static bool is_in_service(const Peer& peer, Instant now) {
    return now < peer.alive_until && now >= peer.deaf_until;
  }

  Ipv4 self_;
  absl::btree_map<Ipv4, Told> better_;
  absl::btree_map<Ipv4, Peer> peers_;
  Instant flooded_until_;
  Instant rehashing_until_;
  Instant first_served_at_ = Instant::max();  // By any balancer. One that was ready when first heard has long served.
};

}  // namespace hover
