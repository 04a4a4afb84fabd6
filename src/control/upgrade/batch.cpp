#include "control/upgrade/batch.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "control/upgrade/import_store.hpp"
#include "control/upgrade/new_options.hpp"

namespace hover {
namespace {

template <typename Versioned>
std::pair<uint64_t, uint64_t> age_of(const Versioned& value) {
  return {value.epoch, value.counter};
}

// Releases before 0.5.0 do not date a switch of stamps, so the log does, or else the last change of any setting.
// None of them skips counters: a set that has was given its note then, if it needed one.
uint64_t switched_at(const BackendSet& set, bool is_noted, const auto& log) {
  uint64_t unlogged = log.empty() || log.size() >= Ledger::max_log ? set.counter : 0;
  uint64_t logged = 0;
  Footing footing;
  for (const LogEntry& entry : log) {
    footing = footing_after(footing, entry);
    if (is_adoption(entry)) unlogged = entry.counter;
    const Effect& effect = entry.effect;
    const bool switched = entry.op == Op::stamps && effect.stamps_before != effect.stamps_after;
    if (switched && effect.stamps_after == set.settings.stamps && (!is_noted || entry.epoch == set.epoch))
      logged = entry.counter;
  }
  if (is_noted) return logged;
  if (!log.empty() && footing.loss == StoreLoss::none) unlogged = std::min(unlogged, footing.own_since - 1);
  unlogged = set.settings.changed_at < counters_missed ? std::min(unlogged, set.settings.changed_at) : 0;
  const uint64_t date = std::max(logged, unlogged);
  return date > 1 ? date : set.settings.stamps ? 0 : 1;
}

History dated(Roster roster, const auto& log) {
  Dates dates = dates_in(roster.set);
  const uint64_t switched = switched_at(roster.set, dates.contains(subject::stamps), log);
  if (switched > date_of(dates, subject::stamps)) dates[subject::stamps] = switched;
  return {std::move(roster), std::move(dates)};
}

// The last of the store's own requests that the backup has seen too.
uint64_t last_in_common(const Ledger& ledger, const Record& backup) {
  const uint64_t own_since = ledger.footing().own_since;
  const auto opening = std::ranges::find_if(ledger.log(), [&](const LogEntry& entry) {
    return entry.op == Op::restore && entry.effect.ruling == Ruling::done && entry.counter >= own_since;
  });
  const uint64_t own_epoch = opening != ledger.log().end() ? opening->epoch : ledger.roster().set.epoch;
  uint64_t counter = 0;
  for (const LogEntry& entry : backup.log) {
    const LogEntry* known = footing_in(entry) ? nullptr : ledger.find(entry.request);
    if (known != nullptr && entry.epoch >= own_epoch && age_of(*known) == age_of(entry))
      counter = std::max(counter, entry.counter);
  }
  return counter;
}

bool shares_a_request(const Ledger& ledger, const Record& backup) {
  return std::ranges::any_of(
      backup.log, [&](const LogEntry& entry) { return !footing_in(entry) && ledger.find(entry.request) != nullptr; });
}

// The signed set does not say which members have crashed, so that is kept from `known` where it still fits.
Roster roster_from(const BackendSet& set, const Roster& known) {
  Roster roster{set};
  for (const Backend& backend : set.backends) {
    const size_t index = index_of(backend.id);
    const bool same = index < known.crashed.size() && known.set.backends[index].address == backend.address;
    roster.crashed.push_back(backend.state == BackendState::abandoned || (same && known.crashed[index]));
  }
  return roster;
}

// Only those entries of `set` that have one of `ids`.
BackendSet having_ids(BackendSet set, const std::map<Ipv4, BackendId>& ids) {
  std::erase_if(set.backends, [&](const Backend& entry) {
    const auto found = ids.find(entry.address);
    return found == ids.end() || found->second != entry.id;
  });
  return set;
}

}  // namespace

History history_of(Roster roster, std::span<const LogEntry> log) { return dated(std::move(roster), log); }

Batch::Batch(const Ledger& ledger, SharedSet fleet, uint64_t unix_seconds, bool blind)
    : ledger_(ledger),
      fleet_(std::move(fleet)),
      unix_seconds_(unix_seconds),
      blind_(blind),
      roster_(ledger.roster()),
      footing_(ledger.footing()),
      counter_(roster_.set.counter + 1) {}

Outcome Batch::add(const Change& change, std::optional<uint64_t> fence) {
  if (!change.only_service.empty()) {
    return {.effect = {Ruling::forbidden,
                       "token: it is limited to one service, which needs format 2; run `hover upgrade finish` first"}};
  }
  LogEntry entry = entry_for(change, unix_seconds_);
  if (change.op == Op::settings) entry.op = Op::stamps;  // As 0.5.0 logs it, with a `reason`.
  if (const LogEntry* earlier = find(entry.request)) return earlier->answer_to(entry);
  if (!change.backup.empty() && !is_format_1(change.backup)) {
    return {.effect = {Ruling::conflict, "format: this backup has format 2; run `hover upgrade finish` first"}};
  }
  if (const std::optional<std::string> field = field_needing_format_2(change)) {
    return {.effect = {Ruling::conflict, *field + ": this needs format 2; run `hover upgrade finish` first"}};
  }
  if (change.dry_run) {
    Roster scratch = roster_;
    return {.effect = apply_change(scratch, change, counter_)};
  }

  if (fence && change.op != Op::restore && (*fence != ledger_.head().sequence || !log_.empty()))
    return {.effect = {Ruling::overtaken}};

  // Even "already so" must not be undone by a set from before.
  if (footing_.loss != StoreLoss::none && change.op != Op::restore && would_succeed(change)) {
    open_epoch(change.request_id + "/epoch");
  }
  Effect effect = change.op == Op::restore ? restore(change) : edit(change);
  Outcome outcome{.effect = std::move(effect), .version = {roster_.set.epoch, roster_.set.counter}};
  if (outcome.effect.ruling != Ruling::undecided && (!is_finding(change.op) || outcome.effect.count > 0)) {
    log_.emplace_back(std::move(entry)).conclude(outcome);
  }
  return outcome;
}

void Batch::open_epoch(const std::string& request_id) {
  add({.op = Op::restore, .force = true, .request_id = request_id, .who = "controller"});
}

void Batch::found(const std::string& request_id, uint64_t token) {
  open_epoch(request_id);
  mark_founding(roster_, token);
}

void Batch::end_doubt() {
  if (footing_.loss != StoreLoss::none) footing_.heard_since = counter_;
  footing_.loss = StoreLoss::none;
  footing_.blind_since = 0;
}

void Batch::seed(const ServiceSettings& first) {
  if (settings_in(roster_.set) || footing_.loss != StoreLoss::none) return;
  const SettingsEdit edit{first.ipv4, first.ipv6, first.drain_deadline_s, first.mtu, first.ports};
  apply_change(roster_, {.op = Op::settings, .settings = edit}, counter_);
}

const LogEntry* Batch::find(const Digest& request) const {
  const auto mine = std::ranges::find(log_, request, &LogEntry::request);
  return mine != log_.end() ? &*mine : ledger_.find(request);
}

bool Batch::would_succeed(const Change& change) const {
  Roster scratch = roster_;
  return apply_change(scratch, change, counter_).ruling == Ruling::done;
}

// Whether the fleet has backends, and neither one of those nor any request is known to the backup.
bool Batch::is_stranger(const Record& backup) const {
  absl::flat_hash_set<Ipv4> ours;
  for (const BackendSet* set : {&roster_.set, fleet_ ? &fleet_->set : &roster_.set}) {
    for (const Backend& entry : set->backends) {
      if (!is_note(entry)) ours.insert(entry.address);
    }
  }
  return !ours.empty() && std::ranges::none_of(backup.entries, [&](const auto& entry) {
    return ours.contains(entry.backend.address);
  }) && !shares_a_request(ledger_, backup);
}

// Whether the backup is another founding's, and all that the store has was asked of it since its own. No doubt about
// its disks alters that.
bool Batch::is_from_before_founding(const Record& backup, const BackendSet& theirs) const {
  const Digest own_epoch = entry_for({.op = Op::restore, .force = true}, 0).content;
  const auto has_merged = [&](const LogEntry& entry) {
    return entry.op == Op::restore && entry.effect.ruling == Ruling::done &&
           (entry.content != own_epoch || is_adoption(entry));
  };
  return lacks_founding(roster_.set, theirs) && ledger_.log().size() < Ledger::max_log &&
         std::ranges::none_of(ledger_.log(), has_merged) && std::ranges::none_of(log_, has_merged) &&
         !shares_a_request(ledger_, backup);
}

Effect Batch::edit(const Change& change) {
  const bool names_settings = change.op == Op::settings || change.op == Op::stamps;
  const BackendSet before = names_settings || footing_.fresh_since() > 1 ? roster_.set : BackendSet{};
  Effect effect = apply_change(roster_, change, counter_);
  if (effect.ruling == Ruling::done) date_request(roster_, before, change, footing_.fresh_since(), counter_);
  return effect;
}

// The newer set of the two gives the ids, since connections carry those.
void Batch::Restoring::take(const History& theirs, Source from, uint64_t seen_by_them, bool before_founding) {
  const bool is_newer = age_of(theirs.roster.set) > age_of(ours.roster.set);
  const std::optional<uint64_t> own = before_founding ? 1 : later_since(footing, ours, theirs, from);
  const uint64_t since = own ? std::max(*own, seen_by_them + 1) : UINT64_MAX;
  const bool they_seeded_first = seeded_at(ours.roster.set) >= since;
  // Two foundings can give an epoch the same number, and the logs of both must not pass for one.
  const bool is_namesake =
      own && seen_by_them == 0 &&
      (theirs.roster.set.epoch == ours.roster.set.epoch || theirs.roster.set.counter >= footing.own_since);
  // So can a boot from old disks give two requests the same counter.
  const bool is_fork = footing.heard_since != 0 && theirs.roster.set.counter >= std::max(since, footing.heard_since);
  const bool overtakes = is_newer || is_namesake || is_fork || std::ranges::any_of(theirs.dates, [&](const auto& one) {
                           return one.second >= since && one.second > date_of(ours.dates, one.first);
                         });
  counter = std::max(counter, theirs.roster.set.counter + 1);
  if (overtakes && std::ranges::any_of(ours.dates, [&](const auto& one) { return one.second >= since; })) {
    put_last(since, theirs.roster.set.counter + counters_missed);
  } else if (overtakes) {
    footing = {StoreLoss::likely, is_newer ? 0 : footing.blind_since};
  }

  const uint64_t opening = counter + (footing.loss != StoreLoss::none ? counters_missed : 0);
  Merged merged = is_newer ? merge(theirs, ours, false, opening) : merge(ours, theirs, they_seeded_first, opening);
  ours = std::move(merged.history);
  altered = altered || merged.altered;
  if (!merged.left_out.empty()) left_out = std::move(merged.left_out);
  if (is_newer) source = from;
}

// Moves all dates from `since` on to `first` or beyond, and keeps their order.
void Batch::Restoring::put_last(uint64_t since, uint64_t first) {
  const uint64_t step = std::max(first, since) - since;
  for (auto& [named, date] : ours.dates) date += date >= since ? step : 0;
  if (footing.blind_since >= since) footing.blind_since += step;
  if (footing.heard_since >= since) footing.heard_since += step;
  footing.own_since = std::max(footing.own_since, since) + step;
  counter = std::max(counter, ours.roster.set.counter + 1 + step);
  altered = true;
}

// Going back to a backup's own set would cut off every backend added since, so whatever is on offer is merged.
Effect Batch::restore(const Change& change) {
  const std::optional<Record> decoded = decode<Record>(change.backup);
  const Record* backup = decoded ? &*decoded : nullptr;
  if (backup != nullptr && !change.backup_is_ours && is_stranger(*backup)) {
    return {Ruling::conflict,
            "data: this backup does not name its fleet, and has no backend or change in common with this one"};
  }
  Restoring work{dated(roster_, ledger_.log()), footing_, counter_};
  if (fleet_ && age_of(fleet_->set) > age_of(roster_.set)) {
    work.take(history_of(roster_from(fleet_->set, roster_), std::span<LogEntry>()), Source::fleet, 0);
  }
  if (backup != nullptr) {
    Roster theirs;
    replay(*backup, theirs);
    const bool is_before = work.source == Source::store && is_from_before_founding(*backup, theirs.set);
    const History saved = history_of(std::move(theirs), backup->log);
    const uint64_t logged = last_in_common(ledger_, *backup);
    const uint64_t seen = logged != 0 || is_before ? logged : shared_before_doubt(work.footing, work.ours, saved);
    const BackendSet in_use = work.ours.roster.set;
    work.take(saved, Source::backup, seen, is_before);
    // A silent balancer may be forwarding by the backup's ids, so then only a gate can show that the store's are in
    // use. An unaltered set keeps its version, and so must keep its ids.
    if (!blind_ || work.altered) keep_ids(work.ours.roster, blind_ ? having_ids(in_use, change.ids_in_use) : in_use);
    if (!work.left_out.empty()) {
      return {Ruling::conflict,
              fmt::format("data: with the backup's changes there is no room for {}; remove some first", work.left_out)};
    }
    recover_log(*backup);
  }
  const BackendSet before = std::exchange(roster_, std::move(work.ours.roster)).set;
  footing_ = work.footing;
  counter_ = std::max(work.counter, fleet_ ? fleet_->set.counter + 1 : 0);
  restored_ = true;
  if (!blind_ || change.force || work.altered || roster_.set.epoch == 0) {
    raise_epoch();
    write_dates(roster_, work.ours.dates);
  }

  Effect effect = compare_sets(before, roster_.set);
  effect.source = work.source;
  if (!work.left_out.empty())
    effect.reason += (effect.reason.empty() ? "no room for " : "; no room for ") + work.left_out;
  return effect;
}

void Batch::recover_log(const Record& backup) {
  absl::flat_hash_set<Digest> taken;
  for (const LogEntry& entry : recovered_log_) taken.insert(entry.request);
  std::ranges::copy_if(backup.log, std::back_inserter(recovered_log_), [&](const LogEntry& entry) {
    return !footing_in(entry) && entry.op != Op::upgrade && find(entry.request) == nullptr &&
           !taken.contains(entry.request);
  });
  std::ranges::stable_sort(recovered_log_, {}, age_of<LogEntry>);
}

// Gates compare bare counters, so the counter rises across epochs too, and every gate is concerned.
void Batch::raise_epoch() {
  if (footing_.loss != StoreLoss::none) footing_.own_since = counter_ += counters_missed;
  ++roster_.set.epoch;
  roster_.set.counter = roster_.set.settings.changed_at = counter_;
  footing_.loss = StoreLoss::none;
  footing_.blind_since = !blind_ ? 0 : footing_.blind_since != 0 ? footing_.blind_since : counter_;
}

StoreCall Batch::call() const {
  if (log_.empty() && roster_ == ledger_.roster() && footing_ == ledger_.footing()) return {.expected = ledger_.head()};

  const bool whole = restored_ || ledger_.wants_whole();
  Record record = whole ? record_between({}, roster_) : record_between(ledger_.roster(), roster_);
  record.whole = whole;
  if (std::ranges::count(log_, Op::upgrade, &LogEntry::op) > 0) record.format = Record::closed_format;
  record.follows = ledger_.head();
  if (whole)
    std::ranges::merge(recovered_log_, ledger_.log(), std::back_inserter(record.log), {}, age_of<LogEntry>,
                       age_of<LogEntry>);
  record.log.insert(record.log.end(), log_.begin(), log_.end());
  Footing logged = ledger_.footing();
  for (const LogEntry& entry : record.log) logged = footing_after(logged, entry);
  if (footing_ != logged || whole) {
    record.log.push_back(entry_for(footing_, roster_.set.epoch, roster_.set.counter));
  }
  if (record.log.size() > Ledger::max_log) record.log.erase(record.log.begin(), record.log.end() - Ledger::max_log);
  return {.expected = ledger_.head(), .record = encode(record), .whole = whole};
}

}  // namespace hover
