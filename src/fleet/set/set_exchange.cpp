#include "fleet/set/set_exchange.hpp"

#include "fleet/records/view.hpp"
#include "fleet/upgrade/former_set.hpp"
#include "fleet/upgrade/receipt.hpp"

namespace hover {
namespace {

// The wait between offers grows by this much each time, up to the longest.
constexpr Duration offer_interval = 200ms;
constexpr Duration longest_offer_interval = 1s;
constexpr int offers_until_balancer = 2;
constexpr int offers_of_a_refused_copy = 10;

}  // namespace

SetExchange::SetExchange(Channel& channel, std::vector<VerifyingKey> keys, Ipv4 gate)
    : channel_(channel),
      keys_(std::move(keys)),
      shelf_(!gate),
      server_(channel, shelf_),
      fetcher_(channel, shelf_, gate),
      former_(channel, keys_) {}

void SetExchange::set_keys(std::vector<VerifyingKey> keys) {
  keys_ = std::move(keys);
  shelf_.set_keys(keys_);
  retired_former_ = former() && !verify_set(former()->set, former()->signature, keys_) ? former() : nullptr;
}

bool SetExchange::adopt(const SavedState& saved_state) {
  const SharedCopy before = shelf_.newest();
  for (const SharedCopy& copy : saved_state.copies) shelf_.add(copy);
  if (before && shelf_.newest() != before && shelf_.version() == before->version) server_.follow();  // Signed anew.
  former_.adopt(saved_state.former);
  return follow();
}

bool SetExchange::adopt(SharedCopy copy) {
  shelf_.add(std::move(copy));
  return follow();
}

// A node that has acted on a copy never goes back to format 1.
bool SetExchange::follow() {
  if (shelf_.version() > whole_version()) {
    set_ = view_of(shelf_.newest(), default_name, set_);
    server_.follow();
    channel_.note_upgrade_finished();
    if (!former()) former_.forget();
  } else if (former_.version() > whole_version() && !(set_ && set_->copy)) {
    set_ = former();
    fetcher_.skip_to(whole_version());
  }
  if (former() && former() != set_ &&
      (former() == retired_former_ || has_imported(shelf_.records(), former_.version())))
    former_.forget();
  const SharedCopy& part = shelf_.foremost();
  if (std::max(whole_version(), part ? part->version : Version{}) <= version()) return false;
  foremost_ = part && part->version > whole_version() ? view_of(part, default_name, foremost_) : set_;
  return true;
}

// A version does not say which format it is in. A node asks in the format that it holds, and in format 1 too if the
// version is not of its own store's. A node with a newer copy answers a request in format 1 by pushing that copy.
void SetExchange::heard(const Received& message, const Version& theirs, Instant now) {
  if (theirs < version() || theirs == version()) return;
  const bool holds_copy = set_ && set_->copy;
  if (!holds_copy || !have_same_founding(theirs, version())) former_.heard(message, theirs, now);
  if (holds_copy || !set_) fetcher_.heard(message, theirs, now);
}

void SetExchange::heard_whole(const Received& message, const Version& theirs, Instant now) {
  if (theirs > whole_version() && theirs <= version()) fetcher_.heard(message, theirs, {}, now);
}

void SetExchange::heard_stranger(const Received& message, const Version& theirs) {
  if (theirs != Version{} && theirs < version() && !have_same_founding(theirs, version())) server_.announce(message);
}

void SetExchange::push(Ipv4 to, const Version& theirs) {
  if (theirs >= whole_version()) return;
  set_->copy ? server_.push(to) : former_.push(to, theirs);
}

void SetExchange::offer(std::span<const Ipv4> controllers, Ipv4 balancer, Instant now) {
  if (!has_offers()) {
    offers_made_ = 0;
    offer_at_ = now + offer_interval;
  }
  if (now < offer_at_) return;
  offer_at_ = now + std::min(++offers_made_ * offer_interval, longest_offer_interval);
  std::vector nodes(controllers.begin(), controllers.end());
  if (balancer && offers_made_ > offers_until_balancer) nodes.push_back(balancer);
  for (const Ipv4 node : nodes) {
    server_.offer(node);
    if (former() != set_) former_.push(node, {});
  }
  if (offers_made_ % offers_of_a_refused_copy == 0) shelf_.forget_refused();
}

bool SetExchange::handle(const Received& message, Instant now) {
  if (const auto* request = std::get_if<CopyRequest>(&message.message)) {
    server_.serve(message, *request);
  } else if (const auto* part = std::get_if<CopyPart>(&message.message)) {
    fetcher_.take(message, *part, keys_, now);
    if (part->cause == CopyPart::Cause::offer) server_.announce(message);  // Nobody polls a gate that is no member.
    return follow();
  } else if (const auto* former_request = std::get_if<SetRequest>(&message.message)) {
    former_.serve(message, *former_request);
    // A node with no set asks in both formats.
    if (former_request->since != Version{} && former_request->since < shelf_.version()) server_.announce(message);
  } else if (const auto* former_part = std::get_if<SetPart>(&message.message)) {
    return former_.take(message, *former_part, now) && follow();
  }
  return false;
}

bool SetExchange::tick(Instant now) {
  fetcher_.tick(now);
  former_.tick(now);
  return follow();
}

std::optional<Backend> SetExchange::offered_entry(Ipv4 member) const {
  const RecordKey<MemberRecord> key = member_key(default_name, member);
  const Row own = shelf_.records().find(key.text).value_or(Row{key.text});
  if (const Backend* entry = former() && former() != set_ ? former()->set.find(member) : nullptr) {
    const auto record = record_in<MemberRecord>(own);
    if (Date::of_counter(entry->changed_at) > std::max(record.presence.date, record.drain.date)) return *entry;
  }
  Row joined = own;
  for (const SharedCopy& copy : shelf_.kept()) joined = join(joined, copy->records.find(key.text).value_or(joined));
  if (joined.cells == own.cells) return std::nullopt;
  return membership_of(shelf_.records(), joined).backend;
}

SavedState SetExchange::saved_state() const {
  SavedState held(former());
  held.copies = copies();
  return held;
}

std::optional<SavedState> SetExchange::take_to_store() {
  SavedState held = saved_state();
  if (held == stored_) return std::nullopt;
  return stored_ = std::move(held);
}

}  // namespace hover
