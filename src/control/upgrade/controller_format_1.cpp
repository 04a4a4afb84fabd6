// The parts of Controller that deal with format 1.
#include "control/controller.hpp"
#include "control/upgrade/finish.hpp"
#include "control/upgrade/import.hpp"
#include "control/upgrade/import_store.hpp"

namespace hover {

std::optional<StoreCall> Controller::poll_store(Instant now, uint64_t unix_seconds) {
  return dynamic_cast<Committer&>(*keeper_).poll_call(witness(now), now, unix_seconds);
}

void Controller::handle_store(const StoreReply& reply, Instant now) {
  dynamic_cast<Committer&>(*keeper_).handle_reply(reply, now);
  follow_store(now);
}

const Ledger& Controller::ledger() const { return dynamic_cast<const Committer&>(*keeper_).ledger(); }

bool Controller::fleet_is_in_format_1() const { return set() && !set()->copy && exchange_.copies().empty(); }

// An empty store is in format 2 until a node shows otherwise, so restoring into it would finish the upgrade too.
std::optional<Effect> Controller::refusal_to_leave_format_1(const Change& change, Instant now) const {
  if (change.op == Op::upgrade && format() == 1) {
    if (const auto obstacle = obstacle_to_finishing(view(now), change.force))
      return Effect{Ruling::conflict, *obstacle};
  }
  const bool is_empty = format() == 2 && keeper_->version().epoch == 0 && exchange_.copies().empty();
  if (change.op != Op::restore || !is_empty || !is_format_1(change.backup)) return std::nullopt;
  if (!fleet_is_in_format_1() && !obstacle_to_finishing(view(now), !balancers_.up(now).empty())) return std::nullopt;
  return Effect{Ruling::unavailable,
                "this backup is in format 1, and no node has shown whether the fleet still is; start a balancer first. "
                "If no node will run 0.5.0 again, restart the controllers with --bootstrap"};
}

// An empty store imports nothing, since only `hover upgrade finish` may take a fleet out of format 1.
void Controller::import_former_set() {
  const SharedSet former = format() == 2 && !fleet_is_in_format_1() ? exchange_.former() : nullptr;
  if (!former) return imported_.reset();
  if (imported_ && imported_->version == former->version) return;
  imported_ = std::make_shared<SignedCopy>(SignedCopy{.version = former->version, .records = import_set(former->set)});
}

}  // namespace hover
