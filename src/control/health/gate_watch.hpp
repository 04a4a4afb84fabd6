#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "control/changes/change.hpp"
#include "control/changes/last_server.hpp"
#include "control/drain/permit_scope.hpp"
#include "control/health/boots.hpp"
#include "control/health/door_watch.hpp"
#include "control/news.hpp"
#include "control/placement/rebalancer.hpp"
#include "control/saved_observations.hpp"
#include "fleet/channel/channel.hpp"
#include "fleet/set/in_force.hpp"
#include "fleet/set/node_members.hpp"

namespace hover {

// Polls every member's gate in turn: to show its health, to confirm drains and to learn when a removal is complete.
// Balancers steer round dead gates by themselves, so nothing that is judged here affects a live connection.
class GateWatch {
 public:
  GateWatch(Channel& channel, News& news, const Rebalancer* rebalancer = nullptr)
      : channel_(channel), news_(news), rebalancer_(rebalancer) {}

  void set_backends(SharedSet set, const InForce& settings, Instant now);
  // The gates whose data port no balancer reaches.
  void set_blocked(absl::flat_hash_set<Ipv4> gates) { blocked_ = std::move(gates); }

  // Whether every balancer that is up says which gates it reaches.
  void set_reach_is_told(bool is_told) { reach_is_told_ = is_told; }

  // What polls are to tell the gates, by id.
  void set_bounds(std::vector<uint32_t> bounds) { bounds_ = std::move(bounds); }
  // As in Poll.
  void set_sample_size(uint16_t size) { sample_size_ = size; }

  // What an earlier process knew at `at`. It applies to the first set.
  void recall(SavedObservations saved_observations, Instant at) { recalled_ = {std::move(saved_observations), at}; }
  [[nodiscard]] std::vector<SavedObservations::Gate> recollect(Instant now) const;
  [[nodiscard]] std::vector<SavedObservations::Seal> seals() const;

  // From a balancer that holds the set `counter`.
  void handle(const Reach& reach, uint64_t counter, Instant now);
  void handle(Ipv4 from, const PollAnswer& answer, Instant now);
  void handle(const ServedDoors& served, Instant now);
  [[nodiscard]] ServedDoors take_door_news(Ipv4 address, Instant now);
  void tick(Instant now);

  // Whether the gate has yet to say that it refuses new connections, as the set wants.
  [[nodiscard]] bool unconfirmed(Ipv4 address) const;
  // The active members of the pools that the service names.
  [[nodiscard]] std::vector<Ipv4> gates_of(std::string_view service) const;
  // Whether the gate has said that it acts on the version `counter`, or on all of it that concerns it.
  [[nodiscard]] bool has_applied(Ipv4 address, uint64_t counter) const;
  // Whether the gate's permit scope was seen to narrow in the version `counter` or a later one.
  [[nodiscard]] bool was_narrowed_by(Ipv4 address, uint64_t counter) const;
  // Whether the gate may still be closing connections on a word that its permit scope had ceased to allow by `by`.
  [[nodiscard]] bool may_be_closing(Ipv4 address, Instant by, Instant now) const;
  [[nodiscard]] bool has_left(Ipv4 address) const;
  // Whether the backend has left the set, or has booted again since the boot `life`.
  [[nodiscard]] bool is_boot_over(Ipv4 address, uint64_t life, Instant now) const;
  // When it last answered, unless it has since missed enough polls to be thought silent.
  [[nodiscard]] std::optional<Instant> answered_at(Ipv4 address) const;
  // Polls it ahead of its turn, if it is a gate. All such polls share one budget, and a gate waits for it only once.
  void hurry(Ipv4 address);
  // The same for the host that has that address, and for its endpoints.
  void hurry_node(Ipv4 node);
  // The same for every member that has yet to report on its doors.
  void hurry_unknown();
  // Asks gates about the doors that the change would bring to their pools. The answers show in survey().
  void sound(const Change& change);

  // Counts the gate's drain from `requested`, and polls will tell it so. That is, if it began at `counter` and has
  // that deadline, or else the fleet's. Any other is another request's.
  void backdate(Ipv4 address, uint64_t counter, std::optional<uint32_t> deadline_s, Instant requested);

  // Crashes, kept ids, and then the removals that are complete. A removal is given at each turn until it is made.
  [[nodiscard]] std::vector<Change> take_changes();

  // The members, in the order of their ids.
  [[nodiscard]] std::vector<BackendView> view(Instant now) const;
  // The same, without the connections that a rebalance leaves alone.
  [[nodiscard]] std::vector<BackendView> movable_view(Instant now) const;
  // Whether the gates have had time to answer since the first set came.
  [[nodiscard]] bool has_surveyed(Instant now) const;
  [[nodiscard]] size_t members() const { return members_; }
  [[nodiscard]] bool hears_none() const;
  // The members whose gates hold their drains back.
  [[nodiscard]] std::vector<Ipv4> holding() const;
  // The members whose drains are spent, and whose gates are not heard.
  [[nodiscard]] std::vector<Ipv4> switched_off() const;
  // The members that no balancer says it reaches. The balancers may not know what connections they hold.
  [[nodiscard]] std::vector<Ipv4> unreached(Instant now) const;
  // For a change that came at `since`.
  [[nodiscard]] HealthSurvey survey(Instant since, Instant now) const;
  // Whether a gate holds other content under a version of this epoch that the controller has had.
  [[nodiscard]] bool is_forked() const { return is_forked_; }
  // The earliest counter at which an id was abandoned that clients may still carry.
  [[nodiscard]] uint64_t resting_from(Instant now) const;
  // The earliest at which an endpoint left whose node may still be ending its connections.
  [[nodiscard]] uint64_t resting_on_node_from(Instant now) const;

 private:
  // The last time that a gate's permit scope may have narrowed.
  struct Narrowing {
    Instant at;
    uint64_t concerns = 0;  // The gate has stopped once it has applied this.
  };

  struct Gate {
    Backend backend;
    SharedEndpoint endpoint;    // Null for a host.
    uint64_t drain_before = 0;  // Of the entry that `backend` replaced, if that is known.
    Instant drain_seen;  // When this controller learnt of `backend.drain`, even 0, or knows that it was asked for.
    Instant entry_seen;  // When it learnt of `backend`.
    PermitScope permit_scope;
    std::optional<Narrowing> narrowing;
    uint64_t narrowed_in = 0;  // The last version in which it certainly did.
    SharedDoors pool_doors;    // Null if no service names its pool.
    SharedDoors tried;         // Those of them that `status` speaks of. May be null.
    Instant doors_seen;        // When it learnt of `pool_doors`.
    std::optional<GateStatus> status;
    Instant status_at;
    std::optional<Instant> well_since;     // Its answers have shown it accepting, with no fault, from then on.
    Instant well_at;                       // The last such answer.
    uint32_t polled = 0;                   // The serial of the last poll,
    uint32_t answered = 0;                 // and of the one that `status` answers.
    uint32_t missed = 0;                   // Turns since then.
    Instant reached_at;                    // When a balancer last said that it reaches the gate.
    std::optional<Instant> shunned_since;  // From then on they have said no, though it answers here.
    bool cut_off = false;
    bool crashed = false;
    Sealing sealing;  // The last that it told of.
    BootWatch boots;
    DoorWatch doors;
    ReadinessProbes readiness_probes;
    uint32_t spared = 0;            // As in GateFindings.
    bool is_on_trial = false;       // Likewise.
    uint64_t held_drain = 0;        // The one of which its findings last said `holds_drain`.
    std::optional<uint32_t> looks;  // As in GateFindings, which a gate of 0.6.0 does not send.
    uint32_t looks_when_well = 0;   // At `well_since`.
    HealthSurvey::Entry logged;

    [[nodiscard]] bool drain_confirmed() const;
    [[nodiscard]] bool drained() const;
    [[nodiscard]] bool holds_drain() const { return held_drain != 0 && held_drain == backend.drain; }
    [[nodiscard]] Duration drain_age(Instant now) const;
    [[nodiscard]] bool silent() const;
    [[nodiscard]] bool is_reached(Instant now) const;
    [[nodiscard]] bool lacks_its_entry() const;
    [[nodiscard]] bool has_tried_every_door() const;
  };

  [[nodiscard]] Gate* find(Ipv4 address);
  [[nodiscard]] const Gate* find(Ipv4 address) const;
  void start_over(size_t index, Ipv4 address);
  void apply_saved_observations();
  void note_version(const Version& version);
  void check_history(Gate& gate, const PollAnswer& answer, Instant now);
  void take_turn(Gate& gate, Instant now);
  void poll_hurried(Instant now);
  void poll(Gate& gate, Instant now);
  void judge(const Gate& gate, Instant now);
  void tell_news(Gate& gate);
  void follow_services(const SharedServices& services);
  void follow_entry(size_t index, bool skipped, Instant now);
  void follow_doors(Gate& gate, Instant now);
  // No service names its pool yet, so it has nothing to listen for.
  [[nodiscard]] bool is_spare(const Gate& gate) const { return !doors_.empty() && !gate.pool_doors; }
  [[nodiscard]] bool is_serving(const Gate& gate) const;
  [[nodiscard]] HealthSurvey::Entry examine(const Gate& gate) const;

  Channel& channel_;
  News& news_;
  const Rebalancer* rebalancer_;
  Duration fleet_deadline_{};
  std::vector<Door> doors_;  // The default service's.
  SharedServices services_;
  absl::flat_hash_map<std::string, SharedDoors> doors_by_pool_;
  absl::flat_hash_set<Ipv4> blocked_;
  bool reach_is_told_ = false;
  std::vector<uint32_t> bounds_;
  uint16_t sample_size_ = 0;
  std::pair<SavedObservations, Instant> recalled_;
  SharedSet set_;
  absl::btree_map<uint64_t, Digest> contents_;  // Of the latest versions of its epoch, by counter.
  bool is_forked_ = false;
  Instant surveyed_at_;
  uint16_t members_ = 0;
  std::vector<Gate> gates_;  // By id.
  absl::flat_hash_map<Ipv4, size_t> index_;
  NodeMembers endpoints_;
  size_t next_turn_ = 0;
  Instant turn_at_;
  std::deque<Ipv4> hurried_;
  absl::flat_hash_set<Ipv4> is_hurried_;
  Instant hurry_at_;
  Instant ask_for_set_at_;
  absl::btree_map<Ipv4, Target> crashed_;
  absl::btree_map<Ipv4, Target> kept_ids_;
  absl::btree_map<Ipv4, Target> finished_;
};

}  // namespace hover
