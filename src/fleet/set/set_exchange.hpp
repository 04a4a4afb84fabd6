#pragma once

#include "fleet/records/copy_fetcher.hpp"
#include "fleet/records/copy_server.hpp"
#include "fleet/set/saved_state.hpp"

namespace hover {

// Holds a node's backend set, serves it to others, and fetches a newer one from whoever has it.
// The set never goes backwards, and changes whole or not at all. A copy with changes that the newest lacks is kept, and
// offered to the controllers until a later one has them.
//
// Tell it of every version that another node mentions, give handle() every message, and call tick() and offer() every
// few tens of milliseconds. Write what take_to_store() gives to disk, and adopt it at the next start.
class SetExchange {
 public:
  // A gate gives its address, and fetches only the services that list it.
  SetExchange(Channel& channel, std::vector<VerifyingKey> keys, Ipv4 gate = {});
  SetExchange(const SetExchange&) = delete;

  // For a balancer. set() then follows a version as soon as its services have come, and whole_set() once its blocks
  // have.
  void let_blocks_lag() { shelf_.let_blocks_lag(); }

  void set_keys(std::vector<VerifyingKey> keys);
  [[nodiscard]] std::span<const VerifyingKey> keys() const { return keys_; }

  // The default service. Null until there is a set.
  [[nodiscard]] const SharedSet& set() const { return foremost_; }
  [[nodiscard]] Version version() const { return foremost_ ? foremost_->version : Version{}; }
  [[nodiscard]] const SharedSet& whole_set() const { return set_; }
  [[nodiscard]] Version whole_version() const { return set_ ? set_->version : Version{}; }
  // That version, if it is not version().
  [[nodiscard]] std::optional<Version> lagging_version() const {
    return whole_version() < version() ? std::optional(whole_version()) : std::nullopt;
  }

  // The newest copy, and then each that it does not supersede.
  [[nodiscard]] std::vector<SharedCopy> copies() const { return shelf_.copies(); }
  [[nodiscard]] bool is_fetching() const { return fetcher_.is_fetching(); }
  // Whether it holds anything that set() does not supersede.
  [[nodiscard]] bool has_offers() const { return !shelf_.offers().empty(); }
  // The member's entry as it will be once the store has taken those. Nothing if they add nothing to its record.
  [[nodiscard]] std::optional<Backend> offered_entry(Ipv4 member) const;

  // These take what is already verified. Each returns whether set() has changed.
  bool adopt(const SavedState& saved_state);
  bool adopt(SharedCopy copy);

  // Fetches from the sender of `message` if `theirs` is newer, or is another history's version of the same number.
  void heard(const Received& message, const Version& theirs, Instant now);
  // Fetches the blocks that it lacks from a sender that has `theirs` whole.
  void heard_whole(const Received& message, const Version& theirs, Instant now);
  // For a gate that the set does not list. A lost history may have added it, and it offers that once it sees this one.
  void heard_stranger(const Received& message, const Version& theirs);
  // Sends, unasked, the start of what a node that holds `theirs` lacks.
  void push(Ipv4 to, const Version& theirs);
  // If the controllers do not take an offer, it goes to a `balancer` too, which keeps it and offers it in turn.
  void offer(std::span<const Ipv4> controllers, Ipv4 balancer, Instant now);

  // Both return whether set() has changed.
  bool handle(const Received& message, Instant now);
  bool tick(Instant now);

  [[nodiscard]] SavedState saved_state() const;
  // The saved state, if they have changed since the last call.
  [[nodiscard]] std::optional<SavedState> take_to_store();
  // A line for the log about each copy that was refused.
  [[nodiscard]] std::vector<std::string> take_news() { return shelf_.take_news(); }

 private:
  bool follow();

  std::vector<VerifyingKey> keys_;
  Shelf shelf_;
  CopyServer server_;
  CopyFetcher fetcher_;
  std::shared_ptr<const ImportedSet> imported_;
  SharedSet set_;
  SharedSet foremost_;
  SavedState stored_;
  Instant offer_at_;
  int offers_made_ = 0;
};

}  // namespace hover
