#pragma once

#include <deque>

#include "balancer/claim_index.hpp"
#include "balancer/peers.hpp"
#include "fleet/channel.hpp"

namespace hover {

// Polls every member's gate. From the answers it keeps the claims, each gate's health and the way to it, and so the
// routes in the tables.
//
// Silence is counted in polls that were sent and not answered, never in time, so a balancer that is paused or busy does
// not take its own absence for the gates'.
class Poller {
 public:
  Poller(Tables& tables, Channel& channel, ClaimIndex& claims, const Peers& peers)
      : tables_(tables), channel_(channel), claims_(claims), peers_(peers) {}

  void follow(SharedSet set, Instant now);
  void take(const Received& message, const PollAnswer& answer, Instant now);
  void tick(Instant now);

  // Polls the gate at `address`, if there is one, ahead of its turn.
  void hurry(Ipv4 address, Instant now);

  // Forgets that the claims were up to date.
  void start_over(Instant now);

  // Whether every gate has given all its claims, or has been found silent. A balancer that is `needed` stops waiting
  // for a gate at its first missed poll.
  [[nodiscard]] bool caught_up(bool needed) const;

  // Sends to a member's gate by the way that works. Returns false if the id is not a member's.
  bool send(BackendId backend, const Message& message);

  [[nodiscard]] std::optional<BackendId> member_at(Ipv4 address) const;
  [[nodiscard]] std::vector<Reach> reach() const;
  void describe(BalancerLoad& load) const;

 private:
  struct Watched {
    Ipv4 address;  // None unless the id is a member's.
    Ipv4 via;
    Instant poll_at;
    Instant asked_at;     // Of the first poll that has no answer.
    Duration patience{};  // For that answer.
    uint32_t serial = 0;
    uint32_t answered = 0;  // The newest serial that was answered.
    uint32_t misses = 0;    // Polls since the last answer, the one in flight included.
    uint32_t direct_misses = 0;
    uint32_t connections = 0;
    ClaimCursor cursor;
    uint64_t drain = 0;
    Instant drain_began;
    bool heard = false;
    bool accepting = false;
    bool has_all_claims = false;
    bool queued = false;
    bool hurried = false;

    [[nodiscard]] bool silent() const;
    [[nodiscard]] bool overdue() const;
    void note_round_trip(Duration took);
  };

  [[nodiscard]] Duration interval() const;
  void poll(BackendId id, Instant now);
  void note_way(Watched& gate, Ipv4 via);
  void note_claims(BackendId id, const ClaimPage& page);
  void enqueue(BackendId id);
  void poll_queued(Instant now);
  void publish_routes();

  Tables& tables_;
  Channel& channel_;
  ClaimIndex& claims_;
  const Peers& peers_;
  SharedSet set_;
  std::vector<Watched> gates_;  // By id.
  absl::flat_hash_map<Ipv4, BackendId> members_;
  std::deque<BackendId> queue_;  // Gates to poll as soon as there is room.
  uint32_t hurried_ = 0;         // Polls from the queue that are in flight.
  uint64_t connections_ = 0;     // Of all the gates.
  size_t next_to_scan_ = 0;
  bool routes_stale_ = false;
};

}  // namespace hover
