#include "control/commits/keeper.hpp"

#include "fleet/records/tombstones.hpp"

namespace hover {
namespace {

// A commit takes no more requests once they have named this many backends, which bounds its size.
constexpr size_t max_targets = 2048;

// A copy of which nothing has come in this time may have a retired key, and never come. A restore is then the only way
// on.
constexpr Duration fetch_patience = 5s;

std::vector<Ipv4> sorted(std::vector<Ipv4> addresses) {
  std::ranges::sort(addresses, std::less{});
  return addresses;
}

Archive fold(const CopyParts& parts) {
  Archive archive;
  for (const Bytes& part : parts) {
    if (!part.empty()) archive.apply(read_commit(part));
  }
  return archive;
}

}  // namespace

Keeper::Keeper(const Replica::Options& options, SavedCopy saved, std::optional<ServiceSettings> first_settings,
               Level first_level)
    : seed_(options.seed),
      may_found_(options.bootstrap),
      first_settings_(std::move(first_settings)),
      first_level_(first_level),
      controllers_(sorted(options.controllers)),
      replica_(options, std::move(saved), *this) {}

void Keeper::replace(ByteView whole) {
  archive_ = Archive::from(whole);
  finish([](const Request&) { return false; });
}

// The waiting requests were ruled on for the version before this one. Unless this is their commit, that is done again.
void Keeper::apply(ByteView edit, bool mine) {
  archive_.apply(read_commit(edit));
  has_committed_ = has_committed_ || mine;
  // A read may have come after the others took this commit, so it waits for a confirmation of its own.
  finish([&](const Request& request) { return mine && request.change; });
}

Bytes Keeper::join(std::span<const CopyParts> copies, Doubt doubt) const {
  Archive archive = fold(copies.front());
  if (doubt != Doubt::none) {
    archive.tenure = {};
    archive.tenure.skip_ids(archive.records, seed_);
  }
  Viewer viewer;
  Draft draft(archive, viewer, unix_ms_, seed_, controllers_);
  for (const CopyParts& parts : copies.subspan(1)) {
    const Archive late = fold(parts);
    if (late.version() > archive.version() || !covers(archive.records, late.records)) {
      draft.take_late(late, Source::store);
    }
  }
  if (doubt == Doubt::likely && !archive.is_empty() && !draft.commit()) draft.open_epoch();
  if (std::optional<Commit> commit = draft.commit()) archive.apply(std::move(*commit));
  return archive.whole();
}

void Keeper::review_offers(const std::vector<SharedCopy>& copies, Instant now) {
  const std::vector<Offer> known = std::exchange(offers_, {});
  for (const SharedCopy& copy : copies) {
    if (copy->version == version()) continue;
    const auto found = std::ranges::find(known, copy, &Offer::copy);
    Offer& offer = offers_.emplace_back(found != known.end() ? *found : Offer{copy, now, {}, true});
    if (std::exchange(offer.judged_at, version()) != version() && copy->version < version()) {
      offer.is_needed = !covers(archive_.records, joinable_part(archive_.records, copy->records));
    }
    if (offer.is_needed) replica_.confirm(offer.at);
  }
  std::ranges::sort(offers_, std::greater{}, [](const Offer& offer) { return offer.copy->version; });
}

// Until a read says otherwise, a copy that is ahead is taken for another controller's commit.
bool Keeper::has_offers() const {
  return std::ranges::any_of(offers_, [&](const Offer& offer) {
    return offer.is_needed && (offer.copy->version <= version() || offer.at <= confirmed_at());
  });
}

std::string_view Keeper::trouble(Instant now) const {
  if (!current(now)) return replica_.trouble(now);
  if (replica_.clocks_agree() && replica_.time_may_be_behind())
    return "cannot time a block, because the clocks of the two controllers differ by more than 2 s. Set them alike";
  if (replica_.clocks_agree()) return {};
  return "cannot date a change, because the clocks of the controllers that it hears differ by more than 2 s. Set them "
         "alike, or start the missing controller";
}

void Keeper::tick(const FleetWitness& fleet, Instant now) {
  milestones_.note(archive_.records.latest().clock, now);
  replica_.recall_time(archive_.records.latest().clock / 1000);
  unix_ms_ = replica_.unix_ms(now);
  failing_since_ = current(now) ? std::optional<Instant>() : failing_since_.value_or(now);
  lost_ = behind(fleet.newest);
  if (!lost_ || !current(now) || fleet.is_fetching) level_at_ = now;
  review_offers(fleet.copies, now);
  if (archive_.is_empty() && current(now) && !offers_.empty())
    replica_.recall_list(fleet_key().in(offers_.front().copy->records).controllers.value);
  if (replica_.can_propose()) plan(fleet, now);

  // A change that has an outcome but needs no commit, such as a retry or a dry run, is as good as a read.
  const bool is_idle = replica_.can_propose();
  std::erase_if(waiting_, [&](Request& request) {
    if (!request.change) request.outcome.emplace();
    if (!request.outcome || (request.change && !is_idle)) return false;
    replica_.confirm(request.arrived);
    if (confirmed_at() < request.arrived) return false;
    answer(request, std::move(*request.outcome));
    return true;
  });
}

void Keeper::plan(const FleetWitness& fleet, Instant now) {
  for (Request& request : waiting_) request.outcome.reset();
  if (!fleet.settled) return;

  Draft draft(archive_, viewer_, unix_ms_, replica_.token(), controllers_);
  draft.hold_office();
  const bool is_joining = catch_up(draft, fleet);
  if (first_settings_ && !lost_) draft.seed(*first_settings_);
  size_t taken = 0;
  size_t targets = 0;
  for (Request& request : waiting_) {
    if (is_joining || taken == max_batch || targets >= max_targets) break;
    if (!request.change || now >= request.deadline || must_wait(*request.change, now)) continue;
    request.outcome = rule_on(draft, *request.change, now);
    targets += request.change->op == Op::restore ? max_targets : request.change->targets.size();
    ++taken;
  }
  if (!lost_ || is_joining || taken > 0) draft.note_office();
  if (const std::optional<Commit> commit = draft.commit()) replica_.propose(write_commit(*commit));
}

bool Keeper::must_wait(const Change& change, Instant now) const {
  if (change.op == Op::restore) return lost_ && now < level_at_ + fetch_patience;
  return lost_ || archive_.is_empty() || !replica_.clocks_agree() || (change.for_s && replica_.time_may_be_behind());
}

Outcome Keeper::rule_on(Draft& draft, const Change& change, Instant now) const {
  const std::optional<uint64_t> fence = fence_for(change, now);
  if (!fence) return draft.add(change);
  Change fenced = change;
  // A controller that had yet to read the store has only the wall clock to go by.
  const uint64_t age_ms = (now - *change.sent_after + replication::Clocks::tolerance) / 1ms;
  fenced.as_of = *fence != 0 ? *fence : (unix_ms_ - std::min(unix_ms_, age_ms)) * 1000;
  return as_late(draft.add(fenced));
}

// Returns whether the store needs a commit of the controller's own before it takes requests.
bool Keeper::catch_up(Draft& draft, const FleetWitness& fleet) const {
  const Version at_hand = fleet.set ? fleet.set->version : Version{};
  if (archive_.is_empty() && at_hand < fleet.newest_whole.value_or(fleet.newest)) return false;
  bool has_joined = false;
  for (const Offer& offer : offers_) {
    if (!offer.is_needed || confirmed_at() < offer.at) continue;
    const SignedCopy& copy = *offer.copy;
    const Archive theirs{copy.version.epoch, copy.version.counter, copy.records};
    const bool is_newest = !has_joined && copy.version >= fleet.newest && fleet.silent == 0;
    if (archive_.is_empty() && is_newest && copy.records.is_whole()) {
      draft.resume_from(theirs);
    } else {
      draft.take_late(theirs, Source::fleet);
    }
    has_joined = true;
  }
  if (has_joined || lost_) return has_joined;
  const bool opens = archive_.is_empty() ? may_found_ && offers_.empty() : fleet.forked && at_hand == version();
  if (opens) archive_.is_empty() ? draft.found(first_level_) : draft.open_epoch();
  return opens;
}

SharedSet Keeper::sign(const SigningKey& key, const SharedSet& before) const {
  return view_of(sign_copy(archive_.records, archive_.epoch, archive_.counter, key), default_name, before);
}

SharedSet Keeper::sign_saved(const SigningKey& key, const Version& wanted) const {
  const Bytes whole = replica_.salvage();
  if (whole.empty()) return nullptr;
  const Archive saved = Archive::from(whole);
  if (saved.version() != wanted) return nullptr;
  return view_of(sign_copy(saved.records, saved.epoch, saved.counter, key), default_name, nullptr);
}

// Without a quorum, the disk may hold one more commit that another controller has acknowledged.
std::function<Bytes()> Keeper::back_up(bool is_confirmed) const {
  if (is_confirmed) return [archive = archive_] { return archive.whole(); };
  return [whole = replica_.salvage()] { return whole; };
}

}  // namespace hover
