#include "fleet/records/membership.hpp"

#include "fleet/set/drain.hpp"

namespace hover {
namespace {

BackendState state_of(const MemberRecord& member, const Date& listed) {
  const auto [presence, asked] = member.presence;
  if (!asked) return BackendState::removed;
  if (presence == Presence::in && asked >= listed) {
    return member.drain.value.serial == 0 ? BackendState::active : BackendState::draining;
  }
  const bool is_forced = presence == Presence::forced_out;
  if (is_forced && asked > member.held.date) return BackendState::abandoned;
  if (member.ended.date < std::max(asked, member.held.date)) return BackendState::leaving;
  return is_forced || member.crashed.value ? BackendState::abandoned : BackendState::removed;
}

// Two histories can open more ports than fit. Those that were asked for last have the room.
void add_ports(ServiceSettings& settings, const Records& records, std::string_view service, const Date& listed) {
  struct Port {
    ServicePort number;
    Listening state;
    Date asked;
    uint64_t rank;
  };
  std::vector<Port> ports;
  for (const Row& row : records.rows(keys_of(service_document(service), RecordKind::listener))) {
    const ServicePort number = listener_in(row.key);
    const auto listener = record_in<ListenerRecord>(row);
    const auto [state, asked] = listener.state;
    if (number.protocol > last_of(Protocol{}) || state == Listening::forgotten) continue;
    ports.push_back({number, asked < listed ? Listening::closed : state, asked, listener.rank.value});
  }
  std::ranges::sort(ports, {},
                    [](const Port& port) { return std::tie(port.state, port.asked, port.rank, port.number); });
  const auto carried = std::span(ports).last(std::min<size_t>(ports.size(), Service::max_ports));
  std::ranges::sort(std::ranges::find(carried, Listening::open, &Port::state), carried.end(), {},
                    [](const Port& port) { return std::tie(port.rank, port.asked, port.number); });
  for (const Port& port : carried) {
    (port.state == Listening::open ? settings.ports : settings.removed_ports).push_back(port.number);
  }
}

ServiceSettings read_settings(const Records& records, std::string_view service, const ServiceRecord& record) {
  ServiceSettings settings{.ipv4 = record.ipv4.value, .ipv6 = record.ipv6.value};
  settings.drain_deadline_s = record.drain_deadline_s.value_or(settings.drain_deadline_s);
  settings.mtu = fleet_key().in(records).mtu.value_or(settings.mtu);
  add_ports(settings, records, service, record.listed.date);
  return settings;
}

}  // namespace

Membership membership_of(const Records& records, const Row& row) {
  const auto member = record_in<MemberRecord>(row);
  std::string pool = member.pool.value.empty() ? std::string(default_name) : member.pool.value;
  const BackendState state = state_of(member, pool_key(service_in(row.key), pool).in(records).listed.date);
  Membership membership{.backend = {member.id.value, member_in(row.key),
                                    std::clamp<uint16_t>(member.weight.value, 1, max_weight), state, 0, row.changed_at},
                        .has_crashed = member.crashed.value || state == BackendState::abandoned,
                        .stamped_id = (member.stamped_id.date >= member.id.date ? member.stamped_id : member.id).value,
                        .endpoint = member.endpoint.value,
                        .terms = {member.zone.value, member.max_connections.value, 0, std::move(pool)}};
  if (state != BackendState::draining && state != BackendState::leaving) return membership;

  DrainOrder drain = member.drain.value;
  membership.is_held = drain.serial == 0 || member.drain.date < member.held.date;
  // Nobody gave this member a drain: a list left it out unawares, or its removal came without one.
  if (drain.serial == 0) drain = {member.presence.date.clock, max_drain_deadline_s};
  membership.backend.drain =
      drain_id({.counter = drain_counter(drain.serial)}, std::min(drain.deadline_s, max_drain_deadline_s));
  membership.terms.spread_s = drain.spread_s;
  return membership;
}

std::optional<Membership> membership_of(const Records& records, std::string_view service, Ipv4 address) {
  const std::optional<Row> row = records.find(member_key(service, address).text);
  return row ? std::optional(membership_of(records, *row)) : std::nullopt;
}

std::optional<ServiceSettings> settings_of(const Records& records, std::string_view service) {
  const ServiceRecord record = service_key(service).in(records);
  if (stage_of(record) == ServiceStage::gone) return std::nullopt;
  return read_settings(records, service, record);
}

std::optional<ServiceSettings> last_settings_of(const Records& records, std::string_view service) {
  const ServiceRecord record = service_key(service).in(records);
  if (!record.exists.value || stage_of(record) != ServiceStage::gone) return std::nullopt;
  return read_settings(records, service, record);
}

bool is_held(const ServiceRecord& service) {
  return service.removal.value.serial != 0 && service.held.date > service.removal.date;
}

ServiceStage stage_of(const ServiceRecord& service) {
  if (!service.exists.value) return ServiceStage::gone;
  if (service.removal.value.serial == 0) return ServiceStage::open;
  if (is_held(service)) return ServiceStage::draining;
  if (service.ended.date >= service.removal.date) return ServiceStage::gone;
  return service.closing.date >= service.removal.date ? ServiceStage::closing : ServiceStage::draining;
}

std::optional<ServiceEntry> entry_of(const Records& records, std::string_view service) {
  const std::optional<ServiceSettings> settings = settings_of(records, service);
  if (!settings) return std::nullopt;
  ServiceEntry entry{
      std::string(service), settings->ipv4, settings->ipv6, {}, stage_of(service_key(service).in(records))};
  const auto add = [&](ServicePort port, bool is_open) {
    ServiceListener listener{
        .port = port.number, .is_open = is_open && entry.stage == ServiceStage::open, .protocol = port.protocol};
    std::vector<PoolShare> split = listener_key(service, port).in(records).split.value;
    if (!split.empty() && split.size() <= ServiceListener::max_pools) listener.split = std::move(split);
    entry.listeners.push_back(std::move(listener));
  };
  for (const ServicePort port : settings->ports) add(port, true);
  for (const ServicePort port : settings->removed_ports) add(port, false);
  return entry;
}

}  // namespace hover
