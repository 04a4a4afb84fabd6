#pragma once

#include "control/commits/keeper.hpp"
#include "control/upgrade/ledger.hpp"
#include "fleet/base/time.hpp"

namespace hover {

// Takes changes to the store, one call at a time, and follows what other controllers commit. Whatever arrives during
// a call shares the next one. Nothing is answered as done until a call that began after its arrival has matched.
//
// It writes nothing on top of a store that is behind the fleet. It first commits the fleet's set, and the next
// change is in a new epoch (control/upgrade/footing.hpp).
class Committer : public Keeper {
 public:
  // With `may_found`, an empty store under a fleet that has no set gets an empty set. `seed` must differ between
  // starts.
  // A set without settings gets `first_settings`.
  Committer(bool may_found, std::optional<ServiceSettings> first_settings, uint64_t seed)
      : Keeper(seed), first_settings_(std::move(first_settings)) {
    may_found_ = may_found;
  }

  // The call to make now, if any. There will be no other until handle_reply().
  [[nodiscard]] std::optional<StoreCall> poll_call(const FleetWitness& fleet, Instant now, uint64_t unix_seconds);
  // Throws Error if the store holds what it cannot read.
  void handle_reply(const StoreReply& reply, Instant now);

  [[nodiscard]] const Ledger& ledger() const { return ledger_; }

  void tick(const FleetWitness& /*fleet*/, Instant now) override { milestones_.note(ledger_.head().sequence, now); }
  [[nodiscard]] Version version() const override {
    return {ledger_.roster().set.epoch, ledger_.roster().set.counter, ledger_.head().record};
  }
  [[nodiscard]] SharedSet sign(const SigningKey& key, const SharedSet& /*before*/) const override {
    return sign_set(ledger_.roster().set, key);
  }
  [[nodiscard]] const RequestLog& log() const override { return ledger_.requests(); }
  [[nodiscard]] std::function<Bytes()> back_up(bool /*is_confirmed*/) const override {
    return [whole = ledger_.whole()] { return whole.epoch == 0 ? Bytes{} : encode(whole); };
  }
  [[nodiscard]] bool current(Instant now) const override { return now < current_until_; }
  [[nodiscard]] Instant confirmed_at() const override { return confirmed_at_; }

 private:
  [[nodiscard]] bool founded() const { return ledger_.head().sequence > 0; }
  [[nodiscard]] StoreCall closing_call(Instant now, uint64_t unix_seconds);
  [[nodiscard]] bool needs_new_epoch(const FleetWitness& fleet) const;
  [[nodiscard]] bool needs_fleets_set(const FleetWitness& fleet) const;
  [[nodiscard]] bool is_witnessed(const FleetWitness& fleet) const;
  [[nodiscard]] bool may_commit(const Change& change, const FleetWitness& fleet) const;
  [[nodiscard]] bool follow(const std::vector<Bytes>& records);

  std::optional<ServiceSettings> first_settings_;
  Ledger ledger_;
  std::optional<StoreCall> in_flight_;
  Version asked_about_;  // The fleet's newest when the last call began.
  Instant not_before_;
  Instant refresh_at_;
  Instant current_until_;
  Instant called_at_;
  Instant confirmed_at_;
};

}  // namespace hover
