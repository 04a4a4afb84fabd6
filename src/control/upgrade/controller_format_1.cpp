// The parts of Controller that deal with format 1.
#include "control/controller.hpp"
#include "control/upgrade/import.hpp"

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

// An empty store imports nothing, since only `hover upgrade finish` may take a fleet out of format 1.
void Controller::import_former_set() {
  const SharedSet former = format() == 2 && !fleet_is_in_format_1() ? exchange_.former() : nullptr;
  if (!former) return imported_.reset();
  if (imported_ && imported_->version == former->version) return;
  imported_ = std::make_shared<SignedCopy>(SignedCopy{.version = former->version, .records = import_set(former->set)});
}

}  // namespace hover
