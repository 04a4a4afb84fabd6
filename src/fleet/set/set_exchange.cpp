#include "fleet/set/set_exchange.hpp"

#include "fleet/records/view.hpp"

namespace hover {
namespace {

// The wait between offers grows by this much each time, up to the longest.
constexpr Duration offer_interval = 200ms;
constexpr Duration longest_offer_interval = 1s;
constexpr int offers_until_balancer = 2;
constexpr int offers_of_a_refused_copy = 10;

}  // namespace

SetExchange::SetExchange(Channel& channel, std::vector<VerifyingKey> keys, Ipv4 gate)
    : keys_(std::move(keys)), shelf_(!gate), server_(channel, shelf_), fetcher_(channel, shelf_, gate) {
  channel.set_node_finder([this](Ipv4 alias) { return set() ? set()->node_of(alias) : Ipv4{}; });
}

void SetExchange::set_keys(std::vector<VerifyingKey> keys) {
  keys_ = std::move(keys);
  shelf_.set_keys(keys_);
}

bool SetExchange::adopt(const SavedState& saved_state) {
  const SharedCopy before = shelf_.newest();
  for (const SharedCopy& copy : saved_state.copies) shelf_.add(copy);
  if (before && shelf_.newest() != before && shelf_.version() == before->version) server_.follow();  // Signed anew.
  if (saved_state.imported && !set_ && !shelf_.newest()) {
    imported_ = saved_state.imported;
    set_ = imported_->set;
    fetcher_.skip_to(whole_version());
  }
  return follow();
}

bool SetExchange::adopt(SharedCopy copy) {
  shelf_.add(std::move(copy));
  return follow();
}

bool SetExchange::follow() {
  if (shelf_.version() > whole_version()) {
    set_ = view_of(shelf_.newest(), default_name, set_);
    server_.follow();
    imported_.reset();
  }
  const SharedCopy& part = shelf_.foremost();
  if (std::max(whole_version(), part ? part->version : Version{}) <= version()) return false;
  foremost_ = part && part->version > whole_version() ? view_of(part, default_name, foremost_) : set_;
  return true;
}

void SetExchange::heard(const Received& message, const Version& theirs, Instant now) {
  if (theirs < version() || theirs == version()) return;
  fetcher_.heard(message, theirs, now);
}

void SetExchange::heard_whole(const Received& message, const Version& theirs, Instant now) {
  if (theirs > whole_version() && theirs <= version()) fetcher_.heard(message, theirs, {}, now);
}

void SetExchange::heard_stranger(const Received& message, const Version& theirs) {
  if (theirs != Version{} && theirs < version() && !have_same_founding(theirs, version())) server_.announce(message);
}

void SetExchange::push(Ipv4 to, const Version& theirs) {
  if (theirs < whole_version()) server_.push(to);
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
  for (const Ipv4 node : nodes) server_.offer(node);
  if (offers_made_ % offers_of_a_refused_copy == 0) shelf_.forget_refused();
}

bool SetExchange::handle(const Received& message, Instant now) {
  if (const auto* request = std::get_if<CopyRequest>(&message.message)) {
    server_.serve(message, *request);
  } else if (const auto* part = std::get_if<CopyPart>(&message.message)) {
    fetcher_.take(message, *part, keys_, now);
    if (part->cause == CopyPart::Cause::offer) server_.announce(message);  // Nobody polls a gate that is no member.
    return follow();
  } else if (const auto* ask = std::get_if<NewsRequest>(&message.message)) {
    if (ask->since != Version{} && ask->since < shelf_.version()) server_.announce(message);
  }
  return false;
}

bool SetExchange::tick(Instant now) {
  fetcher_.tick(now);
  return follow();
}

std::optional<Backend> SetExchange::offered_entry(Ipv4 member) const {
  const RecordKey<MemberRecord> key = member_key(default_name, member);
  const Row own = shelf_.records().find(key.text).value_or(Row{key.text});
  Row joined = own;
  for (const SharedCopy& copy : shelf_.kept()) joined = join(joined, copy->records.find(key.text).value_or(joined));
  if (joined.cells == own.cells) return std::nullopt;
  return membership_of(shelf_.records(), joined).backend;
}

SavedState SetExchange::saved_state() const {
  SavedState held;
  if (imported_) {
    held.imported = imported_;
  } else {
    held.copies = copies();
  }
  return held;
}

std::optional<SavedState> SetExchange::take_to_store() {
  SavedState held = saved_state();
  if (held == stored_) return std::nullopt;
  return stored_ = std::move(held);
}

}  // namespace hover
