#pragma once

#include "control/changes/draft.hpp"
#include "control/commits/keeper.hpp"
#include "control/store/replica.hpp"

namespace hover {

// Takes requests and the nodes' copies to the store, one commit at a time, and follows what other controllers commit.
//
// It takes no request while a live node is known to be ahead of the store. That node's copy is joined in first, so that
// the request is judged by all that can be known, and is dated after it whatever the clocks say. Only a
// clock can date it after a history that is out of reach, so a request also waits until the fleet's time is known.
class RecordKeeper : public Keeper, private Contents {
 public:
  // A fleet that has never had settings gets `first_settings`.
  RecordKeeper(const Replica::Options& options, SavedCopy saved, std::optional<ServiceSettings> first_settings);

  // Something else must drive its reads and writes.
  [[nodiscard]] Replica& replica() { return replica_; }

  void tick(const FleetWitness& fleet, Instant now) override;
  [[nodiscard]] Version version() const override { return archive_.version(); }
  [[nodiscard]] SharedSet sign(const SigningKey& key, const SharedSet& before) const override;
  [[nodiscard]] SharedSet sign_saved(const SigningKey& key, const Version& wanted) const override;
  [[nodiscard]] const RequestLog& log() const override { return archive_.log; }
  [[nodiscard]] std::function<Bytes()> back_up(bool is_confirmed) const override;
  [[nodiscard]] bool current(Instant now) const override { return replica_.has_quorum(now); }
  [[nodiscard]] Instant confirmed_at() const override { return replica_.confirmed_at(); }
  [[nodiscard]] std::string_view trouble(Instant now) const override;
  [[nodiscard]] bool has_offers() const override;

 private:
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

  std::optional<ServiceSettings> first_settings_;
  std::vector<Ipv4> controllers_;
  Archive archive_;
  Viewer viewer_;
  std::vector<Offer> offers_;
  Instant level_at_;      // When the store was last not behind the fleet.
  uint64_t unix_ms_ = 0;  // As of the last tick.
  Replica replica_;       // It fills the archive as it is made, so it comes last.
};

}  // namespace hover
