#pragma once

#include <functional>

#include "control/commits/milestones.hpp"
#include "control/commits/request_log.hpp"
#include "fleet/records/copy.hpp"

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

// The store, as a Controller sees it in any format. Requests wait here until the store has ruled on them, and those
// that wait together share a commit. Nothing is answered as done before a quorum has confirmed it.
class Keeper {
 public:
  static constexpr Duration change_patience = 3s;
  static constexpr Duration read_patience = 500ms;

  struct Finished {
    Ticket ticket = 0;
    std::optional<Change> change;  // None for a read.
    Outcome outcome;
    Instant arrived;
  };

  // `seed` must differ between starts.
  explicit Keeper(uint64_t seed) : seed_(seed) {}
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  virtual ~Keeper() = default;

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

  virtual void tick(const FleetWitness& fleet, Instant now) = 0;

  // The rest is about what this controller has read of the store.
  [[nodiscard]] virtual Version version() const = 0;
  [[nodiscard]] bool behind(const Version& other) const { return version() < other; }
  // The default service. `before` is any earlier result, or null.
  [[nodiscard]] virtual SharedSet sign(const SigningKey& key, const SharedSet& before) const = 0;
  // The same for what its disk holds, which no quorum has confirmed. Null unless that is exactly `wanted`.
  [[nodiscard]] virtual SharedSet sign_saved(const SigningKey& /*key*/, const Version& /*wanted*/) const {
    return nullptr;
  }
  [[nodiscard]] virtual const RequestLog& log() const = 0;
  // Gives the whole store, or no bytes if it is empty. That is slow, so the result is called on another thread.
  [[nodiscard]] virtual std::function<Bytes()> back_up(bool is_confirmed) const = 0;
  // Whether a quorum has lately confirmed it.
  [[nodiscard]] virtual bool current(Instant now) const = 0;
  // It has all that was committed before this.
  [[nodiscard]] virtual Instant confirmed_at() const = 0;
  // Why it takes no changes, if it knows. It reads on from "this controller".
  [[nodiscard]] virtual std::string_view trouble(Instant /*now*/) const { return {}; }
  // Whether a node has offered a request that the store lacks and has yet to join in.
  [[nodiscard]] virtual bool has_offers() const { return false; }

 protected:
  static constexpr size_t max_batch = 128;

  struct Request {
    Ticket ticket = 0;
    std::optional<Change> change;
    Instant arrived;
    Instant deadline;
    std::optional<Outcome> outcome;  // Its answer, should the store confirm what is under way.
  };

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

 private:
  uint64_t requests_made_ = 0;
  std::vector<Finished> finished_;
};

}  // namespace hover
