#include "fleet/records/precedence.hpp"

#include "fleet/records/membership.hpp"
#include "fleet/set/drain.hpp"

namespace hover {
namespace {

// One record as both histories have it, and those of our fields that need a new date.
template <typename T>
struct Rivalry {
  Rivalry(const Row& row, const Records& others, Foundings foundings)
      : key{row.key}, ours(record_in<T>(row)), theirs(key.in(others)), later(foundings) {}

  // A whole list of theirs is a rival too, since it leaves out whatever is older. Ours may come just after it.
  template <typename Value>
  void keep(Dated<Value> T::* field, const Date& listed = {}) {
    const auto& [value, date] = ours.*field;
    const Date rival = std::max((theirs.*field).date, listed.next(0, UINT64_MAX));
    if (date && date < rival && is_of(later, date)) kept.*field = {value, rival.next(0, date.founding)};
  }
  void keep_each(auto... fields) { (keep(fields), ...); }

  // A finding that has answered the request still does.
  void carry(Dated<bool> T::* finding, auto request) {
    const Date& date = (kept.*request).date;
    if (date && (ours.*finding).date >= (ours.*request).date) kept.*finding = {(ours.*finding).value, date};
  }

  [[nodiscard]] Row row() const { return key.row(kept); }

  RecordKey<T> key;
  T ours;
  T theirs;
  Foundings later;
  T kept;
};

Row of_member(const Row& row, const Records& ours, const Records& theirs, Foundings later) {
  Rivalry<MemberRecord> member(row, theirs, later);
  const std::string_view service = service_in(row.key);
  const Membership now = membership_of(ours, row);
  const Date listed =
      std::max(list_key(service).in(theirs).members.date, pool_key(service, now.terms.pool).in(theirs).listed.date);
  const bool is_left_out = member.ours.presence.value == Presence::in && now.backend.state > BackendState::draining;
  if (!is_left_out) member.keep(&MemberRecord::presence, listed);
  member.carry(&MemberRecord::ended, &MemberRecord::presence);
  member.carry(&MemberRecord::evicted, &MemberRecord::presence);
  member.keep_each(&MemberRecord::drain, &MemberRecord::weight, &MemberRecord::pool, &MemberRecord::max_connections,
                   &MemberRecord::zone);
  return member.row();
}

Row of_service(const Row& row, const Records& theirs, Foundings later) {
  Rivalry<ServiceRecord> service(row, theirs, later);
  service.keep(&ServiceRecord::exists, list_key(default_name).in(theirs).services.date);
  service.keep_each(&ServiceRecord::ipv4, &ServiceRecord::ipv6, &ServiceRecord::stamps, &ServiceRecord::listed,
                    &ServiceRecord::drain_deadline_s, &ServiceRecord::balance, &ServiceRecord::slow_start_s,
                    &ServiceRecord::evict_silent_after_s, &ServiceRecord::syns_per_source,
                    &ServiceRecord::redials_per_s, &ServiceRecord::removal);
  service.carry(&ServiceRecord::closing, &ServiceRecord::removal);
  service.carry(&ServiceRecord::ended, &ServiceRecord::removal);
  return service.row();
}

Row of_listener(const Row& row, const Records& ours, const Records& theirs, Foundings later) {
  Rivalry<ListenerRecord> listener(row, theirs, later);
  const RecordKey<ServiceRecord> service = service_key(service_in(row.key));
  if (listener.ours.state.date < service.in(ours).listed.date && listener.ours.state.value == Listening::open)
    listener.ours.state.value = Listening::closed;
  listener.keep(&ListenerRecord::state, service.in(theirs).listed.date);
  listener.keep(&ListenerRecord::split);
  return listener.row();
}

template <typename T>
Row of_fields(const Row& row, const Records& theirs, Foundings later, auto... fields) {
  Rivalry<T> record(row, theirs, later);
  record.keep_each(fields...);
  return record.row();
}

// What a whole list of ours would have written, had it known of this row of theirs.
class Omission {
 public:
  Omission(const Row& row, const Records& ours, const Records& theirs, Foundings later)
      : row_(row), service_(service_in(row.key)), ours_(ours), theirs_(theirs), later_(later) {}

  [[nodiscard]] Row row() const {
    const RecordKind kind = kind_in(row_.key);
    if (kind == RecordKind::member) return of_member();
    if (kind == RecordKind::listener) return of_listener();
    return kind == RecordKind::service && service_ != default_name ? of_service() : Row{};
  }

 private:
  // No date if a request of ours has `named` the record itself, or the list wins as it is.
  [[nodiscard]] Date date_for(const Date& named, const Date& listed, const Date& rival) const {
    const bool is_due = !is_of(later_, named) && listed && is_of(later_, listed) && listed < rival;
    return is_due ? rival.next(0, listed.founding) : Date{};
  }

  [[nodiscard]] Row of_member() const {
    const RecordKey<MemberRecord> key{row_.key};
    const Membership member = membership_of(theirs_, row_);
    if (member.backend.state > BackendState::draining) return {};
    const Date listed = std::max(list_key(service_).in(ours_).members.date,
                                 pool_key(service_, member.terms.pool).in(ours_).listed.date);
    const Date date = date_for(key.in(ours_).presence.date, listed, record_in<MemberRecord>(row_).presence.date);
    return date ? key.row({.presence = {Presence::leaving, date}}) : Row{};
  }

  [[nodiscard]] Row of_listener() const {
    const RecordKey<ListenerRecord> key{row_.key};
    const auto [state, asked] = record_in<ListenerRecord>(row_).state;
    const Date date = date_for(key.in(ours_).state.date, service_key(service_).in(ours_).listed.date, asked);
    return date && state == Listening::open ? key.row({.state = {Listening::closed, date}}) : Row{};
  }

  [[nodiscard]] Row of_service() const {
    const RecordKey<ServiceRecord> key{row_.key};
    const auto record = record_in<ServiceRecord>(row_);
    const Date date = date_for(key.in(ours_).removal.date, list_key(default_name).in(ours_).services.date,
                               std::max(record.exists.date, record.removal.date));
    const DrainOrder order{drain_counter(date.clock | 1), max_drain_deadline_s};
    return date && stage_of(record) == ServiceStage::open ? key.row({.removal = {order, date}}) : Row{};
  }

  const Row& row_;
  std::string_view service_;
  const Records& ours_;
  const Records& theirs_;
  Foundings later_;
};

}  // namespace

std::vector<Row> reasserted(const Records& ours, const Records& theirs, Foundings later) {
  if (later.empty()) return {};
  std::vector<Row> rows = {
      of_fields<FleetRecord>(fleet_key().row(fleet_key().in(ours)), theirs, later, &FleetRecord::mtu)};
  for (const Row& row : ours.rows(all_service_documents())) {
    const RecordKind kind = kind_in(row.key);
    if (kind == RecordKind::member) rows.push_back(of_member(row, ours, theirs, later));
    if (kind == RecordKind::pool) rows.push_back(of_fields<PoolRecord>(row, theirs, later, &PoolRecord::listed));
    if (kind == RecordKind::list)
      rows.push_back(of_fields<ListRecord>(row, theirs, later, &ListRecord::members, &ListRecord::services));
    if (kind == RecordKind::service) rows.push_back(of_service(row, theirs, later));
    if (kind == RecordKind::listener) rows.push_back(of_listener(row, ours, theirs, later));
  }
  for (const Row& row : theirs.rows(all_service_documents())) rows.push_back(Omission(row, ours, theirs, later).row());
  return rows;
}

}  // namespace hover
