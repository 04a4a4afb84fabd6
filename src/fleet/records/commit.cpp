#include "fleet/records/commit.hpp"

#include "fleet/records/view.hpp"

namespace hover {
namespace {

// Whether acting on `now` could end connections that `old` would not.
bool must_hold(const Backend& old, const Backend& now) {
  if (now.is_member()) return now.drain != 0 && now.drain != old.drain;
  const bool has_emptied = old.state == BackendState::leaving && now.state == BackendState::removed;
  return old.is_member() && !has_emptied;
}

// The findings about one service of a join.
class Findings {
 public:
  Findings(const Records& ours, Records joined, std::string_view service, const Date& date)
      : ours_(ours), records_(std::move(joined)), service_(service), date_(date) {}

  Records make() && {
    hold_late_drains();
    part_twin_ids();
    keep_a_door();
    return std::move(records_);
  }

 private:
  [[nodiscard]] std::vector<Row> members() const {
    return records_.rows(keys_of(service_document(service_), RecordKind::member));
  }

  void hold_late_drains() {
    std::vector<Row> rows;
    for (const Row& row : members()) {
      const Backend now = membership_of(records_, row).backend;
      const Backend old = membership_of(ours_, service_, now.address).value_or(Membership{}).backend;
      if (must_hold(old, now)) rows.push_back(member_key(service_, now.address).row({.held = {true, date_}}));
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

  void keep_a_door() {
    const std::optional<ServiceSettings> old = settings_of(ours_, service_);
    const std::optional<ServiceSettings> now = settings_of(records_, service_);
    if (!old || !now) return;
    if (!now->ipv4 && !now->ipv6) {
      records_ = records_.with({service_key(service_).row({.ipv4 = {old->ipv4, date_}, .ipv6 = {old->ipv6, date_}})});
    }
    if (!now->ports.empty()) return;
    for (const uint16_t port : old->ports) {
      records_ = records_.with({listener_key(service_, Protocol::tcp, port).row({.state = {Listening::open, date_}})});
    }
  }

  const Records& ours_;
  Records records_;
  std::string_view service_;
  Date date_;
};

}  // namespace

Records absorb(const Records& ours, const Records& theirs, uint64_t unix_ms, uint64_t founding) {
  Records records = join(ours, theirs);
  const Date date = records.latest().next(unix_ms, founding);
  for (const std::string& service : changed_services(ours, records)) {
    records = Findings(ours, records, service, date).make();
  }
  return records.with({fleet_key().row({.touched = {true, date}})});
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
