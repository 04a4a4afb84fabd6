#include "control/upgrade/footing.hpp"

#include <algorithm>

namespace hover {
namespace {

constexpr Ipv4 founding_note{0xef000007};

// A note of the settings' text can spell the same address.
bool is_founding_note(const Backend& note) { return note.address == founding_note && note.weight == max_weight; }

// Whether `theirs` cannot have come from a set that had this entry.
bool never_had(const History& ours, const History& other, const Backend& entry) {
  const BackendSet& theirs = other.roster.set;
  if (is_note(entry) && !is_founding_note(entry)) return false;
  if (index_of(entry.id) >= theirs.backends.size()) return true;
  const Backend& same_id = theirs.backends[index_of(entry.id)];
  if (same_id.address != entry.address && theirs.backends.size() < max_backends) return true;  // No id is reused yet.
  const auto is_later = [&](Part part) {
    return date_of(other.dates, {entry.address, part}) > date_of(ours.dates, {entry.address, part});
  };
  // A merge can alter an older part and leave `changed_at`.
  if (same_id.changed_at == entry.changed_at && same_id.address == entry.address &&
      std::ranges::any_of(all_parts, is_later))
    return false;
  return same_id.changed_at <= entry.changed_at && same_id != entry;
}

// The counter after the store's last in the epoch that `opened` is of.
uint64_t end_of_epoch(const History& ours, uint64_t opened, StoreLoss loss) {
  // The last record of a lone disk may never have been committed.
  return std::min(opened + counters_missed, ours.roster.set.counter + (loss == StoreLoss::likely ? 0 : 1));
}

// Whether `theirs` lacks something that `ours` dates from `first` to before `end`.
bool lacks_any(const History& ours, const History& theirs, uint64_t first, uint64_t end) {
  const auto within = [&](uint64_t date) { return date >= first && date < end; };
  const auto lacks_entry = [&](const Backend& entry) {
    return within(entry.changed_at) && never_had(ours, theirs, entry);
  };
  const auto lacks_setting = [&](const auto& one) {
    return !subject::is_backend(one.first) && within(one.second) && date_of(theirs.dates, one.first) < one.second;
  };
  return std::ranges::any_of(ours.roster.set.backends, lacks_entry) || std::ranges::any_of(ours.dates, lacks_setting);
}

// Whether `theirs` lacks something that was asked for in the epoch that `opened` began.
bool missed_epoch(const History& ours, const History& theirs, uint64_t opened, StoreLoss loss) {
  return lacks_any(ours, theirs, opened, end_of_epoch(ours, opened, loss));
}

// Whether `theirs` has given one of the store's counters since its last doubt to another request.
bool parted_at_doubt(const Footing& footing, const History& ours, const History& theirs) {
  if (footing.heard_since <= footing.own_since || theirs.roster.set.epoch != ours.roster.set.epoch) return false;
  const uint64_t end = end_of_epoch(ours, footing.heard_since, footing.loss);
  const std::vector<Backend>& known = ours.roster.set.backends;
  return std::ranges::any_of(theirs.roster.set.backends, [&](const Backend& entry) {
    if (entry.changed_at < footing.heard_since || entry.changed_at >= end) return false;
    const size_t index = index_of(entry.id);
    return index >= known.size() || (known[index].changed_at <= entry.changed_at && known[index] != entry);
  });
}

}  // namespace

bool lacks_founding(const BackendSet& ours, const BackendSet& theirs) {
  const auto note = std::ranges::find_if(ours.backends, is_founding_note);
  return note != ours.backends.end() && std::ranges::count(theirs.backends, *note) == 0;
}

uint64_t shared_before_doubt(const Footing& footing, const History& ours, const History& theirs) {
  if (footing.heard_since <= footing.own_since) return 0;
  const BackendSet& set = ours.roster.set;
  const bool same_founding =
      std::ranges::any_of(set.backends, is_founding_note) && !lacks_founding(set, theirs.roster.set);
  const bool is_shared =
      (footing.own_since == 1 && same_founding) || !lacks_any(ours, theirs, footing.own_since, footing.heard_since);
  return is_shared ? footing.heard_since - 1 : 0;
}

void mark_founding(Roster& roster, uint64_t token) {
  const BackendId id = backend_id(roster.set.backends.size());
  put_entry(roster,
            {id, founding_note, max_weight, BackendState::removed, drain_has_deadline | token, roster.set.counter},
            false);
}

// A store that has lost nothing has no future elsewhere. Any other needs proof that `theirs` is not its own future, and
// so does one that finds a newer set at a balancer that it has heard before.
std::optional<uint64_t> later_since(const Footing& footing, const History& ours, const History& theirs, Source source) {
  const bool whole = footing.loss == StoreLoss::none;
  const bool blind = footing.blind_since != 0;
  if (blind && missed_epoch(ours, theirs, footing.blind_since, footing.loss))
    return whole ? std::min(footing.blind_since, footing.own_since) : footing.blind_since;
  if (whole && (blind || source == Source::backup || missed_epoch(ours, theirs, footing.own_since, footing.loss)))
    return footing.own_since;
  if (parted_at_doubt(footing, ours, theirs)) return footing.heard_since;
  return std::nullopt;
}

}  // namespace hover
