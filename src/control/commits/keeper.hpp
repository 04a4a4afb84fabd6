#pragma once

#include <functional>

#include "control/changes/draft.hpp"
#include "control/commits/milestones.hpp"
#include "control/store/replica.hpp"

namespace hover {

// What the rest of the fleet is known to hold. The store is behind it only if the store has lost data.
struct FleetWitness {
  SharedSet set;         // The newest at hand, or null.
  Version newest;        // The newest that a live node reports.
  bool forked = false;   // A node holds other content under the number of `set`, or a gate under an earlier one.
  bool settled = false;  // The balancers have had time to report since this controller started.
  size_t silent = 0;     // Balancers that are listed and not up.
  std::vector<SharedCopy> copies;       // The newest at hand, and any that a node has offered since it lacks something.
  std::optional<Version> newest_whole;  // The newest that a live node has with its blocks, if that is known.
  bool is_fetching = false;             // A newer copy with a good signature is coming in.
};

// Takes requests and the nodes' copies to the store, one commit at a time, and follows what other controllers commit.
// Requests that wait together share a commit. Nothing is answered as done before a quorum has confirmed it.
//
// It takes no request while a live node is known to be ahead of the store. That node's copy is joined in first, so that
// the request is judged by all that can be known, and is dated after it whatever the clocks say. Only a
// clock can date it after a history that is out of reach, so a request also waits until the fleet's time is known.
class Keeper : private Contents {
 public:
  static constexpr Duration change_patience = 3s;
  static constexpr Duration read_patience = 500ms;

  struct Finished {
    Ticket ticket = 0;
    std::optional<Change> change;  // None for a read.
    Outcome outcome;
    Instant arrived;
  };

  // A fleet that has never had settings gets `first_settings`, and a new one `first_level`.
  Keeper(const Replica::Options& options, SavedCopy saved, std::optional<ServiceSettings> first_settings,
         Level first_level = current_level);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;

  // Something else must drive its reads and writes.
  [[nodiscard]] Replica& replica() { return replica_; }
  [[nodiscard]] const Replica& replica() const { return replica_; }

  // Without a change, it only waits until this controller is known to hold all that was committed before now.
  void submit(Ticket ticket, std::optional<Change> change, Instant now);
  // Such a read, for a caller that can wait longer. It is never turned away.
  void read_within(Ticket ticket, Duration patience, Instant now) {
    waiting_.push_back({ticket, std::nullopt, now, now + patience});
  }
  // Gives up on requests that have waited too long, and returns them with those that have been ruled on.
  [[nodiscard]] std::vector<Finished> take_finished(Instant now);
  // Whether this controller has made a commit since it was last asked.
  [[nodiscard]] bool take_committed() { return std::exchange(has_committed_, false); }

  void tick(const FleetWitness& fleet, Instant now);

  // The rest is about what this controller has read of the store.
  [[nodiscard]] Version version() const { return archive_.version(); }
  [[nodiscard]] bool behind(const Version& other) const { return version() < other; }
  // The default service. `before` is any earlier result, or null.
  [[nodiscard]] SharedSet sign(const SigningKey& key, const SharedSet& before) const;
  // The same for what its disk holds, which no quorum has confirmed. Null unless that is exactly `wanted`.
  [[nodiscard]] SharedSet sign_saved(const SigningKey& key, const Version& wanted) const;
  [[nodiscard]] const RequestLog& log() const { return archive_.log; }
  // Gives the whole store, or no bytes if it is empty. That is slow, so the result is called on another thread.
  [[nodiscard]] std::function<Bytes()> back_up(bool is_confirmed) const;
  // Whether a quorum has lately confirmed it.
  [[nodiscard]] bool current(Instant now) const { return replica_.has_quorum(now); }
  // It has all that was committed before this.
  [[nodiscard]] Instant confirmed_at() const { return replica_.confirmed_at(); }
  // Why it takes no changes, if it knows. It reads on from "this controller".
  [[nodiscard]] std::string_view trouble(Instant now) const;
  // Whether a node has offered a request that the store lacks and has yet to join in.
  [[nodiscard]] bool has_offers() const;

 private:
  static constexpr size_t max_batch = 128;

  struct Request {
    Ticket ticket = 0;
    std::optional<Change> change;
    Instant arrived;
    Instant deadline;
    std::optional<Outcome> outcome;  // Its answer, should the store confirm what is under way.
  };

  // A node's copy. It is needed if it has something that the store lacks, or the store's version is not later.
  struct Offer {
    SharedCopy copy;
    Instant at;
    Version judged_at;  // The store's version then.
    bool is_needed = false;
  };

  void replace(ByteView whole) override;
  void apply(ByteView edit, bool mine) override;
  [[nodiscard]] Bytes whole() const override { return archive_.whole(); }
  [[nodiscard]] Bytes join(std::span<const CopyParts> copies, Doubt doubt) const override;

  void review_offers(const std::vector<SharedCopy>& copies, Instant now);
  void plan(const FleetWitness& fleet, Instant now);
  [[nodiscard]] bool must_wait(const Change& change, Instant now) const;
  [[nodiscard]] Outcome rule_on(Draft& draft, const Change& change, Instant now) const;
  [[nodiscard]] bool catch_up(Draft& draft, const FleetWitness& fleet) const;

  // The caller then takes it out of `waiting_`.
  void answer(Request& request, Outcome outcome) {
    finished_.push_back({request.ticket, std::move(request.change), std::move(outcome), request.arrived});
  }
  // Answers the requests that have an outcome, if `is_confirmed` says so. The others lose theirs.
  void finish(const std::function<bool(const Request&)>& is_confirmed);
  // A request that gives neither `as_of` nor its patience may be so old that its sender has asked for the opposite
  // since. If so, this is how far the store had come when it can first have been sent. It may undo nothing later.
  [[nodiscard]] std::optional<uint64_t> fence_for(const Change& change, Instant now) const;
  // Explains an outcome that such a fence has caused.
  [[nodiscard]] static Outcome as_late(Outcome outcome);
  [[nodiscard]] std::string new_request_id();
  [[nodiscard]] std::string why_unavailable(Instant now) const;

  uint64_t seed_;
  std::deque<Request> waiting_;
  Milestones milestones_;
  bool has_committed_ = false;
  bool may_found_ = false;                // An empty store under a fleet that has no set gets an empty set.
  bool lost_ = false;                     // A confirmed read has left the store behind the fleet.
  std::optional<Instant> failing_since_;  // No quorum has answered since then.
  uint64_t requests_made_ = 0;
  std::vector<Finished> finished_;
  std::optional<ServiceSettings> first_settings_;
  Level first_level_;
  std::vector<Ipv4> controllers_;
  Archive archive_;
  Viewer viewer_;
  std::vector<Offer> offers_;
  Instant level_at_;      // When the store was last not behind the fleet.
  uint64_t unix_ms_ = 0;  // As of the last tick.
  Replica replica_;       // It fills the archive as it is made, so it comes last.
};

}  // namespace hover
