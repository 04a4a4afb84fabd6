#pragma once

#include <map>

#include "balancer/claims/claim_sync.hpp"
#include "balancer/floods/budget.hpp"
#include "balancer/floods/syn_throttle.hpp"
#include "balancer/health/health_gossip.hpp"
#include "balancer/health/laggards.hpp"
#include "balancer/health/poll_schedule.hpp"
#include "balancer/paths/cut_watch.hpp"
#include "balancer/paths/path_watch.hpp"
#include "balancer/peers.hpp"
#include "balancer/placement/shares.hpp"
#include "fleet/channel/channel.hpp"
#include "fleet/set/node_members.hpp"

namespace hover {

// Polls every member's gate. From the answers it keeps the claims, each gate's condition and the way to it, and so the
// routes in the tables. A gate is polled on its data port, which is where clients' packets go.
//
// Each gate has one turn in each round, whether it answers or not. Whatever trouble adds to that, here or on a peer's
// hint, draws on one spare budget that is smaller than the turns together. So do
// a peer's polls, unless this balancer has no trouble of its own.
//
// Silence is counted in polls that were sent and not answered, never in time alone, so a balancer that is paused or
// busy does not take its own absence for the gates'.
class Poller {
 public:
  Poller(Tables& tables, Channel& channel, ClaimSync& claims, const Peers& peers, HealthBoard& health,
         ShareKeeper& shares, PathWatch& paths, PollSchedule poll_schedule)
      : tables_(tables),
        channel_(channel),
        claims_(claims),
        peers_(peers),
        health_(health),
        shares_(shares),
        paths_(paths),
        poll_schedule_(poll_schedule) {}

  void follow(SharedSet set, Instant now);
  void take(const Received& message, const PollAnswer& answer, Instant now);
  void take(const Hints& news);
  void take_hello(const Received& message, Instant now);
  // Returns false unless the datagram is a knock of this balancer's that has come back.
  [[nodiscard]] bool take_knock(Ipv4 source, ByteView datagram);
  void tick(Duration elapsed, Instant now);
  // Call it before each tick, unless the balancer is starved of CPU.
  void watch_for_cuts(Duration elapsed, Instant now);

  [[nodiscard]] Hints take_hints() { return gossip_.take_to_tell(); }

  // The longest time between two polls of a healthy gate.
  [[nodiscard]] Duration interval() const { return poll_schedule_.round(); }

  // Answers may have been dropped at this host, so the polls that lack one say nothing about their gates.
  void excuse_misses();

  // Whether there is room to relay a poll of `peer`'s and its answer.
  [[nodiscard]] bool may_relay_poll(Ipv4 peer);
  [[nodiscard]] KnownPath path_to(Ipv4 address) const;
  // The Datagram::path for messages to that gate's data port. It is zero unless the control port's path has failed.
  [[nodiscard]] uint8_t message_path_to(Ipv4 address) const;

  // Polls the gate at `address`, if there is one, as the spare budget allows: at once if it was thought lost, and
  // otherwise a step after its last poll.
  void prompt(Ipv4 address);

  // No set was newer than this balancer's at `time`. That confirms each gate whose boot it had heard of by then.
  void note_vouched(Instant time, Instant now);
  // Whether a gate has waited for that since the last call, while a quorum was in reach.
  [[nodiscard]] bool take_wants_vouch() { return std::exchange(wants_vouch_, false); }

  // Forgets that the claims were up to date.
  void start_over();

  // Whether every gate has given all its claims and had its data port tried, or has been found silent. A balancer that
  // is `needed` stops waiting for a gate at its first missed poll, unless it has reached none: then it is likely cut
  // off itself, and cannot tell the backends that serve from the others.
  // One that is `overdue` itself waits only for each gate's first page.
  [[nodiscard]] bool caught_up(bool needed, bool is_overdue = false) const;
  // Whether the gate has missed a poll and answered none. It may be too early to call it silent.
  [[nodiscard]] bool has_only_missed(BackendId id) const;

  // Every member has given all the claims that it had at this time. It stands still while one is silent.
  [[nodiscard]] Instant claims_complete_at() const { return claims_.complete_at(); }
  // The same, but for those that are silent.
  [[nodiscard]] Instant claims_heard_at() const { return claims_.heard_at(); }
  // Visits the members that have not given all their claims.
  void for_each_without_claims(const auto& visit) const {
    for (const auto& [address, id] : members_) {
      if (!claims_.has_enough(id)) visit(id);
    }
  }
  void for_each_with_claims(const auto& visit) const {
    for (const auto& [address, id] : members_) {
      if (claims_.has_enough(id)) visit(id);
    }
  }
  [[nodiscard]] bool any_silent() const { return any_silent_; }
  [[nodiscard]] size_t members() const { return members_.size(); }
  // How many answer by no way that clients' packets could take.
  [[nodiscard]] size_t unreached() const;
  [[nodiscard]] Losses losses() const;
  // How many times one of those has come back.
  [[nodiscard]] uint64_t regained() const { return regained_; }
  // Those, and any whose answer is long due: a balancer that loses answers excuses its misses, but proves nothing.
  [[nodiscard]] std::vector<BackendId> unproven(Instant now) const;
  [[nodiscard]] const PollTally& tally() const { return tally_; }

  // Returns false if the id is not a member's.
  bool send(BackendId backend, const Message& message, Aim aim = Aim::arrive);

  // Whether the gate has lately left the set. Its clients may not know, so its claims are kept. It is
  // sent no packet and no question, but can still reset an orphan.
  [[nodiscard]] bool has_departed(BackendId id) const { return departed_.contains(id); }
  void tell(BackendId backend, const Orphan& orphan);

  // Whether the id has become its present member's since `time`.
  [[nodiscard]] bool has_joined_since(BackendId id, Instant time) const {
    return index_of(id) < gates_.size() && gates_[index_of(id)].joined_at >= time;
  }
  // Whether this balancer first heard of the member's present boot after `time`.
  [[nodiscard]] bool may_have_booted_since(BackendId id, Instant time) const {
    return index_of(id) < gates_.size() && gates_[index_of(id)].life_heard_at >= time;
  }

  // Visits the members that a stamp or a cookie with this id may be from. That is the id's own, and after two histories
  // have been joined, any other whose gate still has connections under it.
  void for_each_bearer(BackendId id, const auto& visit) const {
    if (!kept_ids_.contains(id)) visit(id);
    if (!tables_.route(id).contested) return;
    for (const auto& [member, kept] : kept_ids_) {
      if (kept == id) visit(member);
    }
  }

  [[nodiscard]] std::optional<BackendId> member_at(Ipv4 address) const;
  [[nodiscard]] bool is_endpoint(BackendId id) const {
    return index_of(id) < gates_.size() && is_alias(gates_[index_of(id)].address);
  }
  [[nodiscard]] std::span<const BackendId> members_on(Ipv4 node) const { return nodes_.on(node); }
  [[nodiscard]] std::vector<Reach> reach() const;
  void describe(BalancerLoad& load) const;

 private:
  struct Sent {
    Instant at;
    bool is_probe = false;  // To the gate's control port.
  };

  struct Watched {
    Ipv4 address;            // None unless the id is a member's.
    Ipv4 node;               // Where its packets go.
    bool unreached = false;  // It has missed too many polls.
    bool has_turn = false;   // The poll schedule has passed it since its last poll.
    Instant joined_at = Instant::min();
    Instant proven_until = Instant::min();
    Instant rests_until;
    Instant retry_at = Instant::max();  // A poll before its turn, if the spare budget allows.

    Ipv4 via;
    bool relay_is_out = false;
    uint8_t message_path = 0;
    Instant asked_at;            // Of the first poll that has no answer.
    std::array<Sent, 8> sent{};  // The latest polls, by serial.
    Duration patience{};         // For an answer, before a retry.
    uint32_t serial = 0;
    uint32_t answered = 0;  // The newest serial that was answered.
    uint32_t reached = 0;   // The same, but for probes.
    uint32_t misses = 0;    // Polls since the last answer that was not a probe's, the one in flight included.
    uint32_t direct_misses = 0;
    uint64_t drain = 0;
    Instant drain_began;
    uint64_t life = 0;
    Instant life_heard_at = Instant::min();
    Instant confirmed_after = Instant::max();  // A quorum's word from after this time confirms that life.
    bool lacks_confirmation = false;           // By its own last answer.
    bool is_unwatched = false;                 // Likewise.
    std::vector<Ailment> ailments;
    bool said_hello = false;      // And the poll in flight follows that.
    bool was_reached = false;     // Ever, by the way of clients' packets.
    bool probe_answered = false;  // Since those misses began.
    uint8_t knocks_in_hand = 0;   // Its programs are taken to run until so many more have been sent.

    [[nodiscard]] Ipv4 detour() const { return unreached && relay_is_out ? Ipv4{} : via; }
    [[nodiscard]] Instant polled_at() const { return sent.at(serial % sent.size()).at; }
    [[nodiscard]] std::optional<Sent> find_sent(uint32_t poll) const;
    [[nodiscard]] Condition::Contact contact() const;
    [[nodiscard]] bool silent() const { return contact() == Condition::Contact::silent; }
    [[nodiscard]] bool probe_is_next() const;
    void note_round_trip(Duration took);
  };

  struct Departed {
    Ipv4 address;
    Instant until;
  };

  // The ways that one poll takes.
  struct Ways {
    bool direct = true;
    Ipv4 relay;
    bool is_probe = false;
  };
  static constexpr Ways probe{true, {}, true};

  [[nodiscard]] Ipv4 relay_for(BackendId id, Instant now) const;
  // The member that has the address, or else all that are on the node that has it.
  [[nodiscard]] std::span<const BackendId> members_at(Ipv4 address) const;
  void reassign(BackendId id, Ipv4 address, Instant now);
  void plan_retry(BackendId id, Instant at);
  void poll_by(BackendId id, Instant at);
  void take_turn(BackendId id, Instant now);
  // For those of the node's members whose turn has come. Returns how many.
  uint32_t take_turns_on(Ipv4 node, Instant now);
  void retry(BackendId id, Instant now);
  void poll(BackendId id, Ways ways, Instant now);
  void knock(Watched& gate);
  void send_knock(Ipv4 gate);
  void note_overdue(BackendId id);
  void note_reached(BackendId id, const GateStatus& status, Instant now);
  void note_life(Watched& gate, const GateStatus& status, Instant now);
  [[nodiscard]] bool is_confirmed(const Watched& gate) const { return vouched_at_ >= gate.confirmed_after; }
  void note_status(BackendId id, const GateStatus& status, bool by_clients_way);
  void note_contact(BackendId id, Condition condition);
  void note_way(Watched& gate, Ipv4 via);
  void poll_by_any_way(BackendId id, Instant now);
  void poll_queued(Instant now);
  void note_kept_id(BackendId member, std::optional<BackendId> kept);
  void publish_routes();

  Tables& tables_;
  Channel& channel_;
  ClaimSync& claims_;
  const Peers& peers_;
  HealthBoard& health_;
  ShareKeeper& shares_;
  PathWatch& paths_;
  SureLaggards laggards_{tables_};
  PollSchedule poll_schedule_;
  CutWatch cuts_{tables_.paths};
  HealthGossip gossip_;
  SharedSet set_;
  std::vector<Watched> gates_;  // By id.
  // By id: whether it may have a turn or a retry to come. Reading all of 10,000 gates at each tick costs as much as
  // polling them.
  std::vector<uint8_t> pending_;
  absl::flat_hash_map<Ipv4, BackendId> members_;
  NodeMembers nodes_;
  absl::flat_hash_map<BackendId, Departed> departed_;
  std::map<BackendId, BackendId> kept_ids_;  // By member: the id that its gate stamps with, if that is not its own.
  SharedBudget spare_;
  Budget calm_;                   // Each missed poll draws on it.
  SharedBudget relayed_{10'000};  // Enough for 16 peers that are cut off from all the gates of Kestrel's fleet.
  PollTally tally_;
  Instant vouched_at_ = Instant::min();
  Version members_since_;
  uint64_t regained_ = 0;
  size_t last_turn_ = 0;
  size_t routes_published_ = 0;  // A kept id may be beyond every member's.
  bool any_silent_ = false;
  bool wants_vouch_ = false;
  bool routes_stale_ = false;
};

}  // namespace hover
