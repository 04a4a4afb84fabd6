#include "fleet/records/commit.hpp"

#include "fleet/records/blocks.hpp"
#include "fleet/records/precedence.hpp"
#include "fleet/records/tombstones.hpp"
#include "fleet/records/view.hpp"
#include "fleet/set/drain.hpp"

namespace hover {
namespace {

// Whether acting on `now` could end connections that `old` would not.
bool must_hold(const Membership& old, const Membership& now) {
  if (now.backend.is_member()) {
    return now.backend.drain != 0 && (now.backend.drain != old.backend.drain || (old.is_held && !now.is_held));
  }
  const bool has_emptied = old.backend.state == BackendState::leaving && now.backend.state == BackendState::removed;
  return old.backend.is_member() && !has_emptied;
}

// Writes the rows that the last whole lists would have written, had their stores known of every pool and service.
Records with_lists_applied(const Records& records) {
  const ListRecord list = list_key(default_name).in(records);
  std::vector<Row> rows;
  std::set<std::string> pools;
  for (const Row& row : records.rows(keys_of(service_document(default_name), RecordKind::member))) {
    if (record_in<MemberRecord>(row).presence.date >= list.members.date) continue;
    const Membership member = membership_of(records, row);
    if (member.backend.state < BackendState::leaving) pools.insert(member.terms.pool);
  }
  rows.reserve(pools.size());
  for (const std::string& pool : pools) rows.push_back(pool_key(default_name, pool).row({.listed = list.members}));

  for (const std::string& name : services_in(records)) {
    const ServiceRecord service = service_key(name).in(records);
    if (name == default_name || stage_of(service) != ServiceStage::open || service.exists.date >= list.services.date)
      continue;
    const DrainOrder order{drain_counter(list.services.date.clock | 1), max_drain_deadline_s};
    rows.push_back(service_key(name).row({.removal = {order, list.services.date}}));
  }
  return records.with(std::move(rows));
}

// The findings about one service of a join.
class Findings {
 public:
  Findings(const Records& ours, const Records& theirs, Records joined, std::string_view service, const Date& date)
      : ours_(ours), theirs_(theirs), records_(std::move(joined)), service_(service), date_(date) {}

  Records make() && {
    drain_what_may_be_forgotten();
    hold_late_removal();
    hold_late_drains();
    part_twin_ids();
    keep_stamped_ids();
    keep_a_door();
    return std::move(records_);
  }

 private:
  [[nodiscard]] std::vector<Row> members() const {
    return records_.rows(keys_of(service_document(service_), RecordKind::member));
  }

  [[nodiscard]] Membership member_of(const Records& records, Ipv4 address) const {
    return membership_of(records, service_, address).value_or(Membership{});
  }

  // A `remove` of a backend that has gone ends at once, and dates no drain. If the other history had added it again
  // since it went, it may have connections that nobody has drained.
  [[nodiscard]] bool was_removed_unseen(const Row& joined) const {
    const Ipv4 address = member_in(joined.key);
    const auto member = record_in<MemberRecord>(joined);
    if (member.presence.value != Presence::leaving || member.ended.date < member.presence.date) return false;
    const MemberRecord ours = member_key(service_, address).in(ours_);
    return member.drain.date > std::max(ours.drain.date, ours.crashed.date) &&
           member_of(theirs_, address).backend.state < BackendState::leaving;
  }

  // It may have been removed, so it gets no clients. It may have been added unseen, so the drain is held like any late
  // one. The drain is dated just after the row, so that any later request overrules it.
  void drain_what_may_be_forgotten() {
    const auto drain_after = [](const Row& row) {
      const Date last = latest_date(row).value_or(Date{});
      return Dated<DrainOrder>{{drain_counter(last.clock | 1), max_drain_deadline_s}, last.next(0, last.founding)};
    };
    std::vector<Row> rows;
    for (const Row& row : members()) {
      if (may_have_forgotten(ours_, row, record_in<MemberRecord>(row).presence.date) &&
          membership_of(records_, row).backend.state == BackendState::active)
        rows.push_back(member_key(service_, member_in(row.key)).row({.drain = drain_after(row)}));
    }
    if (const std::optional<Row> row = records_.find(service_key(service_).text); row && service_ != default_name) {
      const auto service = record_in<ServiceRecord>(*row);
      if (may_have_forgotten(ours_, *row, service.exists.date) && stage_of(service) == ServiceStage::open)
        rows.push_back(service_key(service_).row({.removal = drain_after(*row)}));
    }
    records_ = records_.with(std::move(rows));
  }

  void hold_late_removal() {
    const RecordKey<ServiceRecord> key = service_key(service_);
    const ServiceRecord old = key.in(ours_);
    const ServiceRecord now = key.in(records_);
    const bool is_news = now.removal.value.serial != old.removal.value.serial || is_held(old);
    const bool stays_gone = stage_of(old) == ServiceStage::gone && stage_of(now) == ServiceStage::gone;
    if (now.removal.value.serial != 0 && is_news && !stays_gone && !is_held(now)) {
      records_ = records_.with({key.row({.held = {true, date_}})});
    }
  }

  void hold_late_drains() {
    std::vector<Row> rows;
    for (const Row& row : members()) {
      const Ipv4 address = member_in(row.key);
      if (must_hold(member_of(ours_, address), membership_of(records_, row)) || was_removed_unseen(row)) {
        rows.push_back(member_key(service_, address).row({.held = {true, date_}}));
      }
    }
    records_ = records_.with(std::move(rows));
  }

  // Afterwards a member is always the latest holder of its id, even among former members.
  void part_twin_ids() {
    const BackendSet set = backends_of(records_, service_);
    std::vector<Ipv4> displaced;
    std::vector<Row> rows;
    for (const Row& row : members()) {
      const Backend backend = membership_of(records_, row).backend;
      const Backend& holder = set.backends[index_of(backend.id)];
      if (holder.address == backend.address) continue;
      const RecordKey<MemberRecord> holder_key = member_key(service_, holder.address);
      if (backend.is_member()) {
        displaced.push_back(backend.address);
      } else if (holder.is_member() && record_in<MemberRecord>(row).id.date >= holder_key.in(records_).id.date) {
        rows.push_back(holder_key.row({.id = {holder.id, date_}}));
      }
    }
    const std::vector<BackendId> ids = spare_ids(set, displaced.size());
    for (size_t i = 0; i < ids.size(); ++i)
      rows.push_back(member_key(service_, displaced[i]).row({.id = {ids[i], date_}}));
    records_ = records_.with(std::move(rows));
  }

  // A gate keeps the id that its connections carry. If this is not the one, the controllers hear so from the gate.
  void keep_stamped_ids() {
    std::vector<Row> rows;
    for (const Row& row : members()) {
      const Membership now = membership_of(records_, row);
      if (!now.backend.is_member()) continue;
      Membership old = member_of(ours_, now.backend.address);
      if (!old.backend.is_member()) old = member_of(theirs_, now.backend.address);
      if (!old.backend.is_member() || old.stamped_id == now.stamped_id) continue;
      rows.push_back(member_key(service_, now.backend.address).row({.stamped_id = {old.stamped_id, date_}}));
    }
    records_ = records_.with(std::move(rows));
  }

  void keep_a_door() {
    const std::optional<ServiceSettings> old = settings_of(ours_, service_);
    const std::optional<ServiceSettings> now = settings_of(records_, service_);
    if (!old || !now) return;
    if (!now->ipv4 && !now->ipv6) {
      records_ = records_.with({service_key(service_).row({.ipv4 = {old->ipv4, date_}, .ipv6 = {old->ipv6, date_}})});
    }
    if (!now->ports.empty()) return;
    for (const ServicePort port : old->ports) {
      records_ = records_.with({listener_key(service_, port).row({.state = {Listening::open, date_}})});
    }
  }

  const Records& ours_;
  const Records& theirs_;
  Records records_;
  std::string_view service_;
  Date date_;
};

}  // namespace

Records absorb(const Records& ours, const Records& theirs, uint64_t unix_ms, uint64_t founding, Foundings later) {
  Records records = join(ours, without_forgotten(ours, theirs)).with(reasserted(ours, theirs, later));
  const Date date = records.latest().next(unix_ms, founding);
  records = with_lists_applied(without_lifted(records, ours, theirs, date, later));
  for (const std::string& service : changed_services(ours, records)) {
    records = Findings(ours, theirs, records, service, date).make();
  }
  return with_lineage(records, ours, theirs, founding).with({fleet_key().row({.touched = {true, date}})});
}

Records with_counter(const Records& before, const Records& after, uint64_t counter) {
  RecordsDelta delta;
  for_each_difference(before, after, [&](const Row* old, const Row* now) {
    if (now == nullptr) return;
    Row& row = delta.rows.emplace_back(*now);
    if (old != nullptr && kind_in(row.key) == RecordKind::member) {
      row.changed_at = old->changed_at;
      if (membership_of(before, *old) == membership_of(after, row)) return;
    }
    row.changed_at = counter;
  });
  return after.patched(delta).value_or(after);
}

}  // namespace hover
