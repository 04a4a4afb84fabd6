#include "fleet/format_1/import.hpp"

#include "fleet/records/schema.hpp"
#include "fleet/set/drain.hpp"

namespace hover {
namespace {

class Importer {
 public:
  Importer(const BackendSet& set, const Dates& dates) : set_(set), dates_(dates), settings_(settings_in(set)) {}

  Records run(const std::vector<bool>& crashed) && {
    for (const Backend& entry : set_.backends) {
      const size_t index = index_of(entry.id);
      if (!is_note(entry) && entry.address) add_member(entry, index < crashed.size() && crashed[index]);
    }
    if (dates_.contains(subject::list)) {
      rows_.push_back(pool_key(default_name, default_name).row({.listed = {true, date(subject::list)}}));
    }
    add_stamps();
    if (settings_) add_settings(*settings_);
    return Records().with(std::move(rows_));
  }

 private:
  [[nodiscard]] Date date(Subject named) const { return Date::of_counter(date_of(dates_, named)); }

  void add(Row row, uint64_t changed_at) {
    row.changed_at = changed_at;
    rows_.push_back(std::move(row));
  }

  static Presence presence_of(BackendState state) {
    if (state == BackendState::abandoned) return Presence::forced_out;
    return state < BackendState::leaving ? Presence::in : Presence::leaving;
  }

  // A drain that 0.3.0 began has no deadline of its own.
  [[nodiscard]] DrainOrder drain_of(const Backend& entry) const {
    if (entry.drain == 0) return {};
    const Duration usual = settings_.value_or(ServiceSettings{}).drain_deadline_s * 1s;
    return {std::max<uint64_t>(drain_counter(entry.drain), 1),
            static_cast<uint32_t>(deadline_of(entry.drain, usual) / 1s)};
  }

  void add_member(const Backend& entry, bool has_crashed) {
    const Date changed = Date::of_counter(entry.changed_at);
    MemberRecord member{.id = {entry.id, changed},
                        .presence = {presence_of(entry.state), date({entry.address, Part::place})},
                        .drain = {drain_of(entry), date({entry.address, Part::drain})},
                        .weight = {entry.weight, date({entry.address, Part::weight})}};
    if (has_crashed || entry.state == BackendState::abandoned) member.crashed = {true, changed};
    if (!entry.is_member()) member.ended = {true, std::max(changed, member.presence.date)};
    add(member_key(default_name, entry.address).row(member), entry.changed_at);
  }

  // Before 0.5.0 a switch of stamps left no date, but they are off only if someone has asked.
  void add_stamps() {
    const Date switched = std::max(date(subject::stamps), Date::of_counter(set_.settings.stamps ? 0 : 1));
    add(service_key(default_name).row({.stamps = {set_.settings.stamps, switched}}), set_.settings.changed_at);
  }

  void add_settings(const ServiceSettings& settings) {
    const Date seeded = Date::of_counter(0);
    add(fleet_key().row({.mtu = {settings.mtu, date(subject::mtu)}}), set_.settings.changed_at);
    add(service_key(default_name)
            .row({.exists = {true, seeded},
                  .ipv4 = {settings.ipv4, date(subject::ipv4)},
                  .ipv6 = {settings.ipv6, date(subject::ipv6)},
                  .drain_deadline_s = {settings.drain_deadline_s, date(subject::drain_deadline)},
                  .listed = {true, seeded}}),
        set_.settings.changed_at);

    std::map<uint16_t, std::pair<Listening, uint64_t>> ports;
    for (const ServicePort port : settings.ports) ports.try_emplace(port.number, Listening::open, ports.size());
    for (const ServicePort port : settings.removed_ports)
      ports.try_emplace(port.number, Listening::closed, ports.size());
    for (const auto& [named, counter] : dates_) {
      const auto port = static_cast<uint16_t>(named.address.value);
      if (named == subject::port(port)) ports.try_emplace(port, Listening::forgotten, 0);
    }
    for (const auto& [port, place] : ports) {
      const Date asked = date(subject::port(port));
      add(listener_key(default_name, port).row({.state = {place.first, asked}, .rank = {place.second, asked}}),
          set_.settings.changed_at);
    }
  }

  const BackendSet& set_;
  const Dates& dates_;
  std::optional<ServiceSettings> settings_;
  std::vector<Row> rows_;
};

}  // namespace

Records import_set(const BackendSet& set, const Dates& dates, const std::vector<bool>& crashed) {
  return Importer(set, dates).run(crashed);
}

}  // namespace hover
