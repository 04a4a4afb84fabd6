#pragma once

#include "fleet/set/drain.hpp"
#include "fleet/set/in_force.hpp"
#include "fleet/set/set_exchange.hpp"
#include "gate/drain/permit_seeker.hpp"

namespace hover {

// The gate's place in the backend set, as of the newest set that it has acted on.
struct Enrolment {
  Version version;
  Backend entry{.state = BackendState::removed};
  bool stamps = false;
  uint64_t changed_at = 0;  // The counter of the last change to the entry or to the settings.
};

// A drain that a quorum has just vouched for.
struct ConfirmedDrain {
  uint64_t id = 0;
  Duration left{};  // Until its deadline.
  Duration spread{};
  Instant until;  // When that word lapses.
};

// Follows this gate's entry in the backend set, and times its drain on the host's own monotonic clock.
//
// Give handle() every message, and call tick() every 100 ms or sooner. Whenever take_to_store() yields bytes, write
// them durably, and give them to the next process. If anything is sent meanwhile, call set_storing().
class Member {
 public:
  // `life` changes when the host restarts, and with it the meaning of its clock. `seed` must be random, and
  // no other use of it may show it to another node.
  Member(Ipv4 self, const FleetConfig& config, const NodeKeys& keys, Channel& channel, ByteView stored, uint64_t life,
         uint64_t seed, Instant now);

  // For an endpoint, which has the set of its node's `host`, and stores nothing. Its drain's age is in its tables.
  Member(const Member& host, Channel& channel, uint64_t life, uint64_t seed, Instant now);

  // For a poll of an endpoint that this node does not know. A newer set will tell of it.
  void fetch_for(const Received& message, const Poll& poll, Instant now) {
    exchange_.heard(message, poll.version, now);
  }
  // Returns whether the standing or the settings may have changed. A poll is heard here, but not answered.
  bool handle(const Received& message, Instant now);
  // A gate that has nothing to close needs no word, and does not ask for one.
  void tick(Instant now, bool has_connections = true);
  // Another's record of how long a drain has run.
  void hear_of(const DrainAge& age, Instant now);
  void set_keys(const NodeKeys& keys) { exchange_.set_keys(keys.set); }

  [[nodiscard]] const FleetConfig& config() const { return config_; }
  [[nodiscard]] std::span<const VerifyingKey> keys() const { return exchange_.keys(); }
  [[nodiscard]] std::optional<Bytes> take_to_store();
  [[nodiscard]] std::vector<std::string> take_news() { return exchange_.take_news(); }
  void set_storing(bool storing) { storing_ = storing; }
  // While this is set, it neither seeks nor uses a word about its own connections.
  void set_holding(bool holds) { holds_ = holds; }
  // Whether the entry's drain would outlast a reboot.
  [[nodiscard]] bool has_stored_drain() const { return standing_.entry.drain == stored_drain(); }

  // Of the set that it can serve.
  [[nodiscard]] Version version() const { return exchange_.version(); }
  [[nodiscard]] SharedSet set() const { return exchange_.set(); }
  // Otherwise it fetches a set only for a change to its own entry or to the settings.
  void set_wants_every_change(bool wants) { wants_every_change_ = wants; }
  [[nodiscard]] uint32_t max_connections() const {
    return exchange_.set() ? exchange_.set()->terms_of(standing().entry.id).max_connections : 0;
  }
  [[nodiscard]] const Enrolment& standing() const { return standing_; }

  // The service has no address until the gate knows the fleet's settings.
  [[nodiscard]] const Service& service() const { return in_force_.service; }
  [[nodiscard]] const Service& opening() const { return in_force_.opening; }
  [[nodiscard]] const Service& carried() const { return in_force_.service; }
  [[nodiscard]] const SharedServices& services() const { return in_force_.services; }
  [[nodiscard]] SharedFormerDoors former_doors() const { return set() ? set()->former_doors : nullptr; }
  // A backend that has left the set stays in its last pool.
  [[nodiscard]] const std::string& pool() const { return pool_; }
  [[nodiscard]] uint32_t mtu() const { return in_force_.mtu; }
  // Of the drain, or of the fleet if there is none.
  [[nodiscard]] Duration drain_deadline() const { return deadline_of(standing_.entry.drain, in_force_.drain_deadline); }

  // This process's age, until its entry is known to have been current at some time since the host booted.
  [[nodiscard]] std::optional<uint32_t> unconfirmed_ms(Instant now) const;
  // Whether this process has had the entry that a controller had, or that a quorum vouched for.
  [[nodiscard]] bool has_caught_up() const { return has_caught_up_; }
  [[nodiscard]] bool is_unwatched(Instant now) const;  // As in GateStatus.
  [[nodiscard]] bool is_forsaken(Instant now) const;   // As in Will.
  [[nodiscard]] bool is_active() const { return standing_.entry.state == BackendState::active; }
  [[nodiscard]] bool is_draining() const { return standing_.entry.drain != 0; }
  // Only on a quorum's fresh word: the drain may have been called off without its knowing.
  [[nodiscard]] bool must_close(Instant now) const;
  // When the word that says so lapses. That is in the past if there is none.
  [[nodiscard]] Instant close_until(Instant now) const {
    return must_close(now) ? seeker_.good_until() : Instant::min();
  }
  // The same for the word that lets it close them a few at a time, in the last part of a drain that is spread out.
  [[nodiscard]] Instant spread_until(Instant now) const;
  // The same for the services with that name_of_closing() or name_of_door(). It asks for the word, so call it while
  // that is wanted.
  [[nodiscard]] Instant confirm_closing(uint64_t services, Instant now);
  [[nodiscard]] Duration time_to_deadline(Instant now) const { return drain_began_ + drain_deadline() - now; }
  // After the first call, it keeps a fresh word for any drain but `told`, from when that drain begins.
  [[nodiscard]] std::optional<ConfirmedDrain> confirm_drain(uint64_t told, Instant now);
  // The entry's drain. A backend that has left the set without one is drained too, while a quorum says that it has.
  [[nodiscard]] uint64_t drain(Instant now) const;
  [[nodiscard]] DrainAge drain_age(Instant now) const;

 private:
  // A version that another node has.
  struct News {
    Version version;
    Ipv4 from;
    Ipv4 via;
    Instant heard_at;
  };

  [[nodiscard]] uint64_t stored_drain() const { return storing_ ? earlier_drain_ : taken_drain_; }
  void follow_set(Instant now);
  void ask_for_news(Instant now);
  void hear(const Received& message, const Poll& poll, Instant now);
  void learn_of_controller(Ipv4 controller);
  void fetch_for_straggler(const Received& message, const Poll& poll, Instant now);
  [[nodiscard]] bool has_drained_for(Duration time, Instant now) const;
  [[nodiscard]] bool is_overdue(Instant now) const { return has_drained_for(drain_deadline(), now); }
  [[nodiscard]] Duration grace() const { return drain_deadline() - spread_; }  // For so long, a drain closes nothing.
  [[nodiscard]] bool is_spreading(Instant now) const;
  [[nodiscard]] bool wants_early_word(Instant now, bool has_connections) const;
  // Whether there is reason to think that its connections should end.
  [[nodiscard]] bool has_cause(Instant now) const;
  // The drain that it would end if a quorum agreed, or zero.
  [[nodiscard]] uint64_t due_drain(Instant now) const;
  [[nodiscard]] bool spares_all() const { return is_disputed_ || holds_; }
  [[nodiscard]] bool is_behind(const Poll& poll) const;

  Ipv4 self_;
  FleetConfig config_;
  std::vector<Ipv4> controllers_;  // Those of `config_`, and then the last few others to have polled it.
  uint64_t life_;
  Channel& channel_;
  std::unique_ptr<SetExchange> own_exchange_;  // An endpoint has none.
  SetExchange& exchange_;
  SavedState followed_;
  InForce in_force_;
  std::string pool_{default_name};
  Enrolment standing_;
  Instant drain_began_;
  Duration spread_{};
  Instant stored_began_;
  Instant started_at_;
  Instant polled_at_;
  Instant watched_at_;  // By a controller.
  Instant wonder_at_;
  Instant ask_for_news_at_;
  Ipv4 asked_for_news_;
  News newer_;
  News overdue_;              // Every balancer should have it by now.
  Ipv4 last_balancer_;        // To poll it, or else the node that gave it a set.
  bool is_disputed_ = false;  // A copy that it offers has another state or drain for it.
  bool is_closing_disputed_ = false;
  bool wants_every_change_ = false;
  bool unstored_ = false;
  bool storing_ = false;
  bool is_confirmed_ = false;
  bool has_caught_up_ = false;
  bool holds_ = false;
  uint64_t taken_drain_ = 0;    // In what take_to_store() last gave.
  uint64_t earlier_drain_ = 0;  // On disk before that.
  std::optional<uint64_t> told_drain_;
  PermitSeeker seeker_;
  PermitSeeker services_seeker_;
};

}  // namespace hover
