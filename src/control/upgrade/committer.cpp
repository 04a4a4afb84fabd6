#include "control/upgrade/committer.hpp"

#include "control/upgrade/batch.hpp"

namespace hover {
namespace {

// A watch can go stale without a sign, so a controller reads instead (journal/etcd.md).
constexpr Duration refresh_interval = 250ms;
constexpr Duration retry_pause = 20ms;
constexpr Duration current_for = 1s;

}  // namespace

std::optional<StoreCall> Committer::poll_call(const FleetWitness& fleet, Instant now, uint64_t unix_seconds) {
  if (in_flight_ || now < not_before_) return std::nullopt;
  if (ledger_.closed() || (fleet.set && fleet.set->copy)) return in_flight_ = closing_call(now, unix_seconds);
  const auto ready = [&](const Request& request) {
    return now < request.deadline && (!request.change || may_commit(*request.change, fleet));
  };
  const bool new_epoch = needs_new_epoch(fleet);
  const bool catch_up = needs_fleets_set(fleet);
  const bool news = behind(fleet.newest) && !lost_;
  if (!new_epoch && !catch_up && !news && now < refresh_at_ && std::ranges::none_of(waiting_, ready))
    return std::nullopt;

  Batch batch(ledger_, fleet.set, unix_seconds, fleet.silent > 0);
  if (new_epoch && !founded()) {
    batch.found(new_request_id(), seed_);
  } else if (new_epoch) {
    batch.open_epoch(new_request_id());
  } else if (catch_up) {
    batch.add({.op = Op::restore, .request_id = new_request_id(), .who = "controller"});
  } else if (is_witnessed(fleet)) {
    batch.end_doubt();
  }
  size_t taken = 0;
  for (Request& request : waiting_) {
    if (!ready(request)) continue;
    request.outcome = request.change ? as_late(batch.add(*request.change, fence_for(*request.change, now))) : Outcome{};
    if (++taken == max_batch) break;
  }
  if (first_settings_ && (new_epoch || catch_up || may_commit({.op = Op::settings}, fleet)))
    batch.seed(*first_settings_);
  asked_about_ = fleet.newest;
  called_at_ = now;
  return in_flight_ = batch.call();
}

// A closed chain is only read. Old disks can leave it open under a fleet in format 2, and then this closes it.
StoreCall Committer::closing_call(Instant now, uint64_t unix_seconds) {
  Batch batch(ledger_, nullptr, unix_seconds);
  if (founded() && !ledger_.closed())
    batch.add({.op = Op::upgrade, .request_id = new_request_id(), .who = "controller"});
  not_before_ = now + retry_pause;
  return batch.call();
}

bool Committer::needs_new_epoch(const FleetWitness& fleet) const {
  if (!fleet.settled) return false;
  if (!fleet.set) return !founded() && may_found_ && !behind(fleet.newest) && current_until_ != Instant{};
  if (fleet.set->version < fleet.newest || behind(fleet.newest)) return false;
  return fleet.forked || (is_witnessed(fleet) && ledger_.footing().loss == StoreLoss::likely);
}

bool Committer::needs_fleets_set(const FleetWitness& fleet) const {
  return fleet.settled && fleet.set && fleet.set->version >= fleet.newest && behind(fleet.newest) && lost_;
}

bool Committer::is_witnessed(const FleetWitness& fleet) const {
  return fleet.settled && fleet.set && fleet.silent == 0 && !behind(fleet.newest);
}

bool Committer::may_commit(const Change& change, const FleetWitness& fleet) const {
  // Only an operator's change may overrule what a silent balancer holds. To retire a key is one.
  const bool unasked = change.op == Op::finish || change.op == Op::crashed || (change.op == Op::rekey && !change.force);
  if (unasked && ledger_.footing().loss != StoreLoss::none && fleet.silent > 0) return false;
  return fleet.settled && !behind(fleet.newest) && (founded() || change.op == Op::restore);
}

void Committer::handle_reply(const StoreReply& reply, Instant now) {
  assert(in_flight_);
  const StoreCall call = *std::exchange(in_flight_, std::nullopt);
  const bool matched = reply.status == StoreReply::Status::matched;
  const bool committed = matched && !call.record.empty();
  if (committed) ledger_.append(call.record);
  const bool caught_up = matched || (reply.status == StoreReply::Status::differed && follow(reply.records));

  lost_ = caught_up && behind(asked_about_);
  if (caught_up) {
    failing_since_.reset();
    current_until_ = now + current_for;
    confirmed_at_ = called_at_;
    refresh_at_ = now + refresh_interval;
  } else {
    if (!failing_since_) failing_since_ = now;
    refresh_at_ = not_before_ = now + retry_pause;
  }

  has_committed_ = has_committed_ || committed;
  finish([&](const Request& request) { return request.change ? matched : caught_up; });
}

// Records that do not continue the ledger mean that the store is not the one it was read from, so start again.
bool Committer::follow(const std::vector<Bytes>& records) {
  const auto append = [&](const Bytes& record) { return ledger_.append(record); };
  if (!records.empty() && std::ranges::all_of(records, append)) return true;
  ledger_ = {};
  current_until_ = {};
  return false;
}

}  // namespace hover
