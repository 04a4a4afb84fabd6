#include "control/batch.hpp"

#include <algorithm>

namespace hover {
namespace {

Digest content_of(const Change& change) {
  Bytes bytes;
  Writer writer(bytes);
  writer.write(change.op);
  writer.write(std::array{change.stamps, change.force});
  for (const Target& target : change.targets) {
    writer.write(target.address);
    writer.write(target.weight.value_or(0));
    writer.write(target.state.value_or(BackendState::removed));
  }
  if (change.deadline_s) writer.write(*change.deadline_s);
  if (change.op == Op::settings) {
    const SettingsEdit& edit = change.settings;
    writer.write(std::array{edit.ipv4.has_value(), edit.ipv6.has_value()});
    writer.write(ServiceSettings{edit.ipv4.value_or(Address{}), edit.ipv6.value_or(Address{}),
                                 edit.drain_deadline_s.value_or(0), edit.mtu.value_or(0), edit.add_ports,
                                 edit.remove_ports});
  }
  return digest(bytes);
}

template <typename Versioned>
std::pair<uint64_t, uint64_t> age_of(const Versioned& value) {
  return {value.epoch, value.counter};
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

}  // namespace

Batch::Batch(const Ledger& ledger, SharedSet fleet, uint64_t unix_seconds)
    : ledger_(ledger),
      fleet_(std::move(fleet)),
      unix_seconds_(unix_seconds),
      roster_(ledger.roster()),
      counter_(roster_.set.counter + 1) {}

Outcome Batch::add(const Change& change) {
  if (change.dry_run) {
    Roster scratch = roster_;
    return {.effect = apply_change(scratch, change, counter_)};
  }
  const Op logged = change.op == Op::settings ? Op::stamps : change.op;
  LogEntry entry{
      digest(encode(change.request_id)), content_of(change), unix_seconds_, change.who, logged, change.force};
  if (const LogEntry* earlier = find(entry.request)) {
    if (earlier->content == entry.content) {
      return {.effect = earlier->effect, .version = {earlier->epoch, earlier->counter}, .replayed = true};
    }
    return {.effect = {Ruling::conflict, "request_id: it was used for another change; make a new one for each"}};
  }

  Effect effect = change.op == Op::restore ? restore(change.backup.get()) : apply_change(roster_, change, counter_);
  // All the controllers report these, and a repeat does no harm.
  const bool routine = change.op == Op::finish || change.op == Op::crashed;
  if (!routine || effect.count > 0) {
    std::tie(entry.epoch, entry.counter) = age_of(roster_.set);
    entry.effect = effect;
    entry.effect.changed.resize(std::min<size_t>(effect.count, LogEntry::max_differences));
    log_.push_back(std::move(entry));
  }
  return {.effect = std::move(effect), .version = {roster_.set.epoch, roster_.set.counter}};
}

void Batch::seed(const ServiceSettings& first) {
  if (settings_in(roster_.set)) return;
  const SettingsEdit edit{first.ipv4, first.ipv6, first.drain_deadline_s, first.mtu, first.ports};
  apply_change(roster_, {.op = Op::settings, .settings = edit}, counter_);
}

const LogEntry* Batch::find(const Digest& request) const {
  const auto mine = std::ranges::find(log_, request, &LogEntry::request);
  return mine != log_.end() ? &*mine : ledger_.find(request);
}

// Going back to a backup's own set would cut off every backend added since, so the newest set wins wherever it is.
Effect Batch::restore(const Record* backup) {
  const BackendSet before = roster_.set;
  Source source = Source::store;
  if (backup != nullptr) {
    const auto& log = ledger_.log();
    const bool newer = age_of(*backup) > age_of(roster_.set);
    recovered_log_.clear();
    std::ranges::copy_if(backup->log, std::back_inserter(recovered_log_), [&](const LogEntry& entry) {
      return newer ? find(entry.request) == nullptr : log.empty() || age_of(entry) < age_of(log.front());
    });
    if (newer) {
      roster_ = {};
      replay(*backup, roster_);
      source = Source::backup;
    }
  }
  if (fleet_ && age_of(fleet_->set) > age_of(roster_.set)) {
    roster_ = roster_from(fleet_->set, roster_);
    source = Source::fleet;
  }

  // Gates compare bare counters, so the counter rises across epochs too, and every gate is concerned.
  counter_ = std::max({counter_, roster_.set.counter + 1, fleet_ ? fleet_->set.counter + 1 : 0});
  ++roster_.set.epoch;
  roster_.set.counter = roster_.set.settings.changed_at = counter_;
  restored_ = true;

  Effect effect = compare_sets(before, roster_.set);
  effect.source = source;
  return effect;
}

StoreCall Batch::call() const {
  if (log_.empty() && roster_ == ledger_.roster()) return {.expected = ledger_.head()};

  const bool whole = restored_ || ledger_.wants_whole();
  Record record = whole ? record_between({}, roster_) : record_between(ledger_.roster(), roster_);
  record.whole = whole;
  record.follows = ledger_.head();
  if (whole)
    std::ranges::merge(recovered_log_, ledger_.log(), std::back_inserter(record.log), {}, age_of<LogEntry>,
                       age_of<LogEntry>);
  record.log.insert(record.log.end(), log_.begin(), log_.end());
  if (record.log.size() > Ledger::max_log) record.log.erase(record.log.begin(), record.log.end() - Ledger::max_log);
  return {.expected = ledger_.head(), .record = encode(record), .whole = whole};
}

}  // namespace hover
