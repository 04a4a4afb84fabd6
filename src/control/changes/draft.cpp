#include "control/changes/draft.hpp"

#include <absl/container/flat_hash_set.h>

#include <bit>

#include "control/store/leavers.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/commit.hpp"
#include "fleet/records/tombstones.hpp"

namespace hover {
namespace {

// Looking for old tombstones reads every record, so it is done about once for every 4,096 rows that change.
bool is_time_to_collect(uint64_t counter, uint64_t rows) {
  return rows > 0 && counter * std::bit_floor(rows) % 4096 == 0;
}

// Whether a request asks for something new to be kept. A drain or a removal is never refused for room.
bool takes_room(Op op) {
  constexpr std::array adders = {Op::add, Op::apply, Op::add_service, Op::split, Op::block, Op::exempt};
  return std::ranges::count(adders, op) > 0;
}

Effect too_old() {
  return {Ruling::conflict,
          "data: this copy is from before removals that the controllers have since forgotten, and could bring those "
          "back; restore a later backup, or apply the list of backends"};
}

// Names a member or an open port of joined records that its service has no room for, if there is one.
std::optional<std::string> left_out(const Records& records, const std::string& service, const SignedSet& view) {
  for (const Row& row : records.rows(service_document(service))) {
    if (kind_in(row.key) == RecordKind::member) {
      const Backend backend = membership_of(records, row).backend;
      if (backend.is_member() && view.set.backends[index_of(backend.id)].address != backend.address) {
        return fmt::format("the backend {}", backend.address);
      }
    }
    if (kind_in(row.key) == RecordKind::listener && view.service && view.service->ports.size() == Service::max_ports) {
      const ServicePort port = listener_in(row.key);
      const auto [state, asked] = record_in<ListenerRecord>(row).state;
      const bool is_open = state == Listening::open && asked >= service_key(service).in(records).listed.date;
      if (is_open && std::ranges::count(view.service->ports, port) == 0) return fmt::format("the port {}", port);
    }
  }
  return std::nullopt;
}

std::optional<std::string> left_out(const Records& before, const Records& joined, Viewer& viewer) {
  for (const std::string& service : changed_services(before, joined)) {
    if (auto name = left_out(joined, service, *viewer.view(joined, service))) return name;
  }
  return std::nullopt;
}

}  // namespace

void Draft::hold_office() {
  std::vector<uint64_t>& foundings = tenure_.foundings;
  if (std::ranges::count(foundings, token_) > 0) return;
  if (foundings.size() == Tenure::max_foundings) foundings.erase(foundings.begin() + 1);  // Copies name the first.
  foundings.push_back(token_);
}

Outcome Draft::add(const Change& change) {
  LogEntry entry = entry_for(change, unix_ms_ / 1000);
  if (const LogEntry* earlier = find(entry.request)) return earlier->answer_to(entry);
  if (change.op == Op::restore) {
    Effect effect = restore(change);
    return epoch_ == 0 ? Outcome{std::move(effect)} : conclude(std::move(entry), std::move(effect));
  }

  if (const uint64_t waited_s = change.waited / 1s;
      waited_s > 0 && base_.log.may_have_dropped(entry.unix_seconds - waited_s - 1, entry.unix_seconds)) {
    return {{Ruling::conflict,
             "waited_ms: the log no longer reaches back to the first attempt, which may have been carried out; look, "
             "and make a new request if need be"},
            version()};
  }
  if (base_.log.has_expired(entry.request)) {
    return {{Ruling::conflict, "request_id: a change with this id was carried out long ago; make a new one for each"},
            version()};
  }

  if (records_ == base_.records) viewer_.start_from(records_, change.service);
  Records result = records_;
  Effect effect = apply_change(result, change, next_date(), counter_, viewer_, unix_ms_ / 1000, tenure_.least_id);
  if (result.size() > std::max(records_.size(), Archive::full_records) && takes_room(change.op)) {
    result = records_;
    effect = {Ruling::conflict, "the store is as large as can be recovered; remove some blocks or services first"};
  }
  const bool may_be_retried = effect.ruling > last_of(Ruling{});
  const bool dates_nothing = effect.ruling == Ruling::done && result == records_;
  if (change.dry_run || may_be_retried || dates_nothing) return {std::move(effect), version()};
  records_ = result;
  return conclude(std::move(entry), std::move(effect));
}

void Draft::open_epoch() { log_own_restore(adopt(absorb(records_, {}, unix_ms_, token_), {}, Source::store)); }

void Draft::found(Level level) {
  open_epoch();
  records_ = records_.with({fleet_key().row({.level = {level, Date::of_seeding(unix_ms_)}})});
}

void Draft::take_late(const Archive& theirs, Source source) {
  if (is_beyond_horizon(records_, theirs.records)) {
    const Records joined = joined_with(joinable_part(records_, theirs.records));
    adopt(joined, {theirs.epoch, theirs.counter}, source);
    return log_own_restore(too_old());
  }
  const Records joined = joined_with(theirs.records);
  const std::optional<std::string> missing = left_out(records_, joined, viewer_);
  Effect effect = adopt(joined, theirs, source);
  if (missing) effect.reason += fmt::format("{}no room for {}", effect.reason.empty() ? "" : "; ", *missing);
  log_own_restore(std::move(effect));
}

void Draft::resume_from(const Archive& newest) {
  log_own_restore(adopt(absorb(newest.records, {}, unix_ms_, token_), newest, Source::fleet));
  tenure_.least_id = 0;
}

void Draft::seed(const ServiceSettings& first) {
  if (epoch_ != 0 && !service_key(default_name).in(records_).exists.date) {
    records_ = records_.with(first_rows(first, unix_ms_));
  }
}

void Draft::note_office() {
  const std::vector<Ipv4> noted = fleet_key().in(records_).controllers.value;
  const bool has_shrunk = !noted.empty() && !replication::keeps_a_vote(controllers_, noted, noted.size());
  if (records_ == base_.records && !has_shrunk) return;
  if (noted == controllers_ && has_heard_of(records_, tenure_.foundings)) return;
  const Date date = records_.latest().next(0, token_);
  records_ = with_own_lineage(records_.with({fleet_key().row({.controllers = {controllers_, date}})}));
}

const LogEntry* Draft::find(const Digest& request) const {
  const auto mine = std::ranges::find(log_, request, &LogEntry::request);
  return mine != log_.end() ? &*mine : base_.find(request);
}

// Whether the fleet has backends, and neither one of those nor any request is known to the backup.
bool Draft::is_stranger(const Archive& backup) const {
  const std::vector<Row> ours = records_.rows(keys_of(service_document(default_name), RecordKind::member));
  const auto is_saved = [&](const Row& row) { return backup.records.find(row.key).has_value(); };
  const auto is_known = [&](const LogEntry& entry) { return entry.request != Digest{} && find(entry.request); };
  return !ours.empty() && std::ranges::none_of(ours, is_saved) && std::ranges::none_of(backup.log.entries(), is_known);
}

// A store of other controllers can have run beside this one, and then only clocks order them. One that has heard of
// this tenure is later, which shows that these machines have gone back to snapshots.
Records Draft::joined_with(const Records& theirs) const {
  const bool is_earlier = !controllers_.empty() && fleet_key().in(theirs).controllers.value == controllers_ &&
                          !has_heard_of(theirs, tenure_.foundings);
  return absorb(records_, theirs, unix_ms_, token_, is_earlier ? tenure_.foundings : Foundings{});
}

// Going back to a backup's own records would cut off every backend added since, so it is joined in.
Effect Draft::restore(const Change& change) {
  const Archive backup = Archive::from(change.backup);
  if (!change.backup_is_ours && is_stranger(backup)) {
    return {Ruling::conflict,
            "data: this backup does not name its fleet, and has no backend or change in common with this one"};
  }
  if (is_beyond_horizon(records_, backup.records)) return too_old();
  const Records joined = joined_with(backup.records);
  if (const std::optional<std::string> missing = left_out(records_, joined, viewer_)) {
    return {Ruling::conflict,
            fmt::format("data: with the backup's changes there is no room for {}; remove some first", *missing)};
  }
  return adopt(joined, backup, Source::backup);
}

// The new version is later than both histories', so every node takes it. Gates compare bare counters, so the counter
// rises across epochs too.
Effect Draft::adopt(const Records& joined, const Archive& theirs, Source source) {
  const std::string service(default_name);
  const SharedSet before = viewer_.view(records_, service);
  const SharedSet after = viewer_.view(joined, service);
  // Where some members were missing, more may be.
  if (after->set.backends.size() > before->set.backends.size()) tenure_.skip_ids(joined, token_);
  Effect effect = compare_views(*before, *after);
  effect.source = theirs.version() > base_.version() ? source : Source::store;
  records_ = joined;
  epoch_ = std::max({epoch_, base_.epoch + 1, theirs.epoch + 1});
  counter_ = std::max(counter_, theirs.counter + 1);

  absl::flat_hash_set<Digest> recovered;
  for (const auto* entries : {&recovered_log_, &recovered_refusals_}) {
    for (const LogEntry& entry : *entries) recovered.insert(entry.request);
  }
  const auto is_new = [&](const LogEntry& entry) {
    return find(entry.request) == nullptr && !recovered.contains(entry.request);
  };
  std::ranges::copy_if(theirs.log.entries(), std::back_inserter(recovered_log_), is_new);
  std::ranges::copy_if(theirs.refusals.entries(), std::back_inserter(recovered_refusals_), is_new);
  if (!theirs.log.expired().empty()) {
    const absl::flat_hash_set<uint64_t> known(base_.log.expired().begin(), base_.log.expired().end());
    recovered_tags_.clear();
    std::ranges::copy_if(theirs.log.expired(), std::back_inserter(recovered_tags_),
                         [&](uint64_t tag) { return !known.contains(tag); });
  }
  return effect;
}

Outcome Draft::conclude(LogEntry entry, Effect effect) {
  Outcome outcome{std::move(effect), version()};
  log_.emplace_back(std::move(entry)).conclude(outcome);
  return outcome;
}

void Draft::log_own_restore(Effect effect) {
  const Date date = records_.latest();
  const Change own{
      .op = Op::restore, .request_id = fmt::format("{:x}/{}", date.founding, date.clock), .who = "controller"};
  conclude(entry_for(own, unix_ms_ / 1000), std::move(effect));
}

std::optional<Commit> Draft::commit() const {
  if (log_.empty() && records_ == base_.records) return std::nullopt;
  const bool collects = records_.size() > Archive::full_records ||
                        is_time_to_collect(counter_, delta_between(base_.records, records_).rows.size());
  const Records kept = collects ? without_old_tombstones(records_, next_date()) : records_;
  return Commit{epoch_,
                version().counter,
                delta_between(base_.records, with_counter(base_.records, kept, counter_)),
                recovered_log_,
                log_,
                recovered_refusals_,
                tenure_ != base_.tenure ? std::optional(tenure_) : std::nullopt,
                recovered_tags_};
}

}  // namespace hover
