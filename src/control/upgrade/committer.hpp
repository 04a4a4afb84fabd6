#pragma once

#include <deque>

#include "control/upgrade/ledger.hpp"
#include "fleet/time.hpp"

namespace hover {

// What the rest of the fleet is known to hold. The store is behind it only if the store has lost data.
struct FleetWitness {
  SharedSet set;         // The newest at hand, or null.
  Version newest;        // The newest that a live node reports.
  bool forked = false;   // A node holds other content under the number of `set`, or a gate under an earlier one.
  bool settled = false;  // The balancers have had time to report since this controller started.
  size_t silent = 0;     // Balancers that are listed and not up.
};

// Takes changes to the store, one call at a time, and follows what other controllers commit. Whatever arrives during
// a call shares the next one. Nothing is answered as done until a call that began after its arrival has matched.
//
// It writes nothing on top of a store that is behind the fleet. It first commits the fleet's set, and the next
// change is in a new epoch (control/upgrade/footing.hpp).
class Committer {
 public:
  static constexpr Duration change_patience = 3s;
  static constexpr Duration read_patience = 500ms;

  struct Finished {
    Ticket ticket = 0;
    std::optional<Change> change;  // None for a read.
    Outcome outcome;
  };

  // With `may_found`, an empty store under a fleet that has no set gets an empty set. `seed` must differ between
  // starts.
  // A set without settings gets `first_settings`.
  Committer(bool may_found, std::optional<ServiceSettings> first_settings, uint64_t seed)
      : may_found_(may_found), first_settings_(std::move(first_settings)), seed_(seed) {}

  // Without a change, it only waits until the ledger is known to hold all that was committed before now.
  void submit(Ticket ticket, std::optional<Change> change, Instant now);
  // Such a read, for a caller that can wait longer. It is never turned away.
  void read_within(Ticket ticket, Duration patience, Instant now) {
    waiting_.push_back({ticket, std::nullopt, now, now + patience});
  }

  // The call to make now, if any. There will be no other until handle_reply().
  [[nodiscard]] std::optional<StoreCall> poll_call(const FleetWitness& fleet, Instant now, uint64_t unix_seconds);
  // Returns whether this controller has just committed. Throws Error if the store holds what it cannot read.
  bool handle_reply(const StoreReply& reply, Instant now);

  // Gives up on requests that have waited too long, and returns them with those that have succeeded.
  [[nodiscard]] std::vector<Finished> take_finished(Instant now);

  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  // Whether the store has lately confirmed the ledger.
  [[nodiscard]] bool current(Instant now) const { return now < current_until_; }
  // The ledger holds all that was committed before this.
  [[nodiscard]] Instant confirmed_at() const { return confirmed_at_; }
  [[nodiscard]] bool behind(const Version& version) const;

 private:
  struct Request {
    Ticket ticket = 0;
    std::optional<Change> change;
    Instant arrived;
    Instant deadline;
    std::optional<Outcome> outcome;  // If it is part of the call in flight: its answer, should that match.
  };

  [[nodiscard]] bool founded() const { return ledger_.head().sequence > 0; }
  [[nodiscard]] bool needs_new_epoch(const FleetWitness& fleet) const;
  [[nodiscard]] bool needs_fleets_set(const FleetWitness& fleet) const;
  [[nodiscard]] bool is_witnessed(const FleetWitness& fleet) const;
  [[nodiscard]] bool may_commit(const Change& change, const FleetWitness& fleet) const;
  [[nodiscard]] bool follow(const std::vector<Bytes>& records);
  [[nodiscard]] std::string why_unavailable(Instant now) const;
  [[nodiscard]] std::string new_request_id();

  bool may_found_;
  std::optional<ServiceSettings> first_settings_;
  uint64_t seed_;
  uint64_t requests_made_ = 0;
  Ledger ledger_;
  std::deque<Request> waiting_;
  std::vector<Finished> finished_;
  std::optional<StoreCall> in_flight_;
  Version asked_about_;  // The fleet's newest when the last call began.
  bool lost_ = false;    // The last reply left the ledger behind that.
  std::optional<Instant> failing_since_;
  Instant not_before_;
  Instant refresh_at_;
  Instant current_until_;
  Instant called_at_;
  Instant confirmed_at_;
};

}  // namespace hover
