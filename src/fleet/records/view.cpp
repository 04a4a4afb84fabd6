#include "fleet/records/view.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "fleet/messages/closing_services.hpp"

namespace hover {
namespace {

void put(SignedSet& view, const Membership& member) {
  std::vector<Backend>& backends = view.set.backends;
  const BackendId id = member.backend.id;
  while (backends.size() <= index_of(id)) {
    backends.push_back({.id = backend_id(backends.size()), .state = BackendState::removed});
  }
  const Ipv4 former = std::exchange(backends[index_of(id)], member.backend).address;
  view.endpoints.erase(former);
  if (member.endpoint.node) view.endpoints[member.backend.address] = std::make_shared<Endpoint>(member.endpoint);
  if (member.terms != view.terms_of(id)) {
    view.terms.resize(backends.size());
    view.terms[index_of(id)] = member.terms;
  }
  view.held.erase(id);
  if (member.is_held) view.held.insert(id);
  view.kept_ids.erase(id);
  if (member.backend.is_member() && member.stamped_id != id) view.kept_ids[id] = member.stamped_id;
}

// A former member's record keeps its id after another has been given it. The entry is the member's, or else the latest
// holder's.
void read_members(SignedSet& view, const Records& records, std::string_view service) {
  view.set.backends.clear();
  view.terms.clear();
  view.endpoints.clear();
  view.held.clear();
  view.kept_ids.clear();
  view.is_overfull = false;
  absl::flat_hash_map<BackendId, std::pair<bool, Date>> best;
  for (const Row& row : records.rows(keys_of(service_document(service), RecordKind::member))) {
    const Membership member = membership_of(records, row);
    const std::pair rank(member.backend.is_member(), record_in<MemberRecord>(row).id.date);
    const auto [holder, is_only] = best.try_emplace(member.backend.id, rank);
    const auto [loser, winner] = std::minmax({rank, holder->second});
    if (!is_only && winner.first && (loser.first || loser.second >= winner.second)) view.is_overfull = true;
    if (rank < holder->second) continue;
    holder->second = rank;
    put(view, member);
  }
}

// Returns false if more may have changed than the entries of the rows that differ.
bool update_members(SignedSet& view, const Records& before, const Records& after, std::string_view service) {
  const KeyPrefix document = KeyPrefix::starting(service_document(service));
  const auto is_shown = [&](const Row& row) {
    const size_t index = index_of(record_in<MemberRecord>(row).id.value);
    return index < view.set.backends.size() && view.set.backends[index].address == member_in(row.key);
  };
  const auto is_latest_holder = [&](const Row& row, const Backend& former) {
    return record_in<MemberRecord>(row).id.date > member_key(service, former.address).in(before).id.date;
  };
  const auto update = [&](const Row* old, const Row* now) {
    const RecordKind kind = kind_in((now != nullptr ? now : old)->key);
    if (kind != RecordKind::member) return kind != RecordKind::pool;
    if (now == nullptr) return false;
    const Membership member = membership_of(after, *now);
    const size_t index = index_of(member.backend.id);
    const bool is_new_id = old == nullptr && index >= view.set.backends.size();
    const bool keeps_id = old != nullptr && index < view.set.backends.size() &&
                          view.set.backends[index].address == member.backend.address &&
                          record_in<MemberRecord>(*old).id == record_in<MemberRecord>(*now).id;
    // A member outranks every former holder of its id. But an id that it leaves may have another former holder.
    const bool takes_spare_id = index < view.set.backends.size() && !view.set.backends[index].is_member() &&
                                member.backend.is_member() && (old == nullptr || !is_shown(*old)) &&
                                is_latest_holder(*now, view.set.backends[index]);
    put(view, member);
    return is_new_id || keeps_id || takes_spare_id;
  };
  bool is_enough = true;
  for_each_difference(Records(page_at(before.root(), document)), Records(page_at(after.root(), document)),
                      [&](const Row* old, const Row* now) { is_enough = is_enough && update(old, now); });
  return is_enough;
}

void read_settings(SignedSet& view, const Records& records, std::string_view service, const Version& version) {
  view.version = version;
  view.set.epoch = version.epoch;
  view.set.counter = version.counter;
  view.service = settings_of(records, service);
  view.level = fleet_key().in(records).level.value;
  view.table_sizes.clear();
  const std::string pools = keys_of(service_document(service), RecordKind::pool);
  for (const Row& row : records.rows(pools)) {
    const uint32_t size = record_in<PoolRecord>(row).table_size.value;
    if (size != 0) view.table_sizes[row.key.substr(pools.size())] = size;
  }
  const ServiceRecord record = service_key(service).in(records);
  view.policy = {record.balance.value, record.slow_start_s.value, record.evict_silent_after_s.value,
                 record.syns_per_source.value, record.redials_per_s.value};
  FleetSettings& settings = view.set.settings = {record.stamps.value_or(true)};
  const std::string listeners = keys_of(service_document(service), RecordKind::listener);
  for (const std::string& prefix : {fleet_key().text, service_key(service).text, listeners}) {
    for (const Row& row : records.rows(prefix)) settings.changed_at = std::max(settings.changed_at, row.changed_at);
  }
}

using Socket = std::tuple<uint64_t, uint64_t, uint16_t, bool>;  // An address's halves, a port, and whether it is TCP's.

// Two histories can give one address and port to two services. An open listener has the first claim, and then the one
// that was asked for last. Returns whether any listener was left out.
bool drop_clashes(Services& services, const Records& records) {
  using Claim = std::pair<const ServiceEntry*, const ServiceListener*>;
  const auto rank = [&](const Claim& claim) {
    const auto& [service, listener] = claim;
    return std::pair(listener->is_open, listener_key(service->name, listener->service_port()).in(records).state.date);
  };
  absl::flat_hash_map<Socket, Claim> holders;
  std::set<std::pair<const ServiceEntry*, ServicePort>> losers;
  for (const ServiceEntry& service : services) {
    for (const ServiceListener& listener : service.listeners) {
      for (const Address& address : {service.ipv4, service.ipv6}) {
        Claim claim(&service, &listener);
        const auto [holder, is_free] =
            holders.try_emplace({address.head, address.tail, listener.port, listener.protocol == Protocol::tcp}, claim);
        if (is_free || !address) continue;
        if (rank(claim) > rank(holder->second)) std::swap(claim, holder->second);
        losers.emplace(claim.first, claim.second->service_port());
      }
    }
  }
  for (ServiceEntry& service : services) {
    std::erase_if(service.listeners,
                  [&](const ServiceListener& one) { return losers.contains({&service, one.service_port()}); });
  }
  return !losers.empty();
}

void read_former_doors(SignedSet& view, const Records& records) {
  FormerDoors doors;
  for (const std::string& name : services_in(records)) {
    const ServiceSettings last = last_settings_of(records, name).value_or(ServiceSettings{});
    for (const Address& address : {last.ipv4, last.ipv6}) {
      if (!address) continue;
      for (const ServicePort port : last.ports) doors[name_of_door(address, port)] = name;
      for (const ServicePort port : last.removed_ports) doors[name_of_door(address, port)] = name;
    }
  }
  for (const ServiceEntry& service : *view.services) {
    if (doors.empty()) break;
    for (const ServiceListener& listener : service.listeners) {
      for (const Address& address : {service.ipv4, service.ipv6})
        doors.erase(name_of_door(address, listener.service_port()));
    }
  }
  if (*view.former_doors != doors) view.former_doors = std::make_shared<FormerDoors>(std::move(doors));
}

// Reads only the services that differ from those of `view.copy`.
void read_services(SignedSet& view, const Records& records) {
  std::optional<ServiceEntry> first = entry_of(records, default_name);
  if (!first) return view.services.reset();
  const bool starts_afresh = !view.services || view.has_clashing_services;
  std::vector<std::string> names = starts_afresh ? services_in(records) : changed_services(view.copy->records, records);
  std::erase(names, default_name);
  if (!starts_afresh && names.empty() && view.services->front() == first) return;

  Services services = starts_afresh ? Services(1) : *view.services;
  services.front() = std::move(*first);
  for (const std::string& name : names) {
    auto place = std::ranges::lower_bound(services.begin() + 1, services.end(), name, {}, &ServiceEntry::name);
    if (place != services.end() && place->name == name) place = services.erase(place);
    if (std::optional<ServiceEntry> entry = entry_of(records, name)) services.insert(place, std::move(*entry));
  }
  view.has_clashing_services = drop_clashes(services, records) || services.size() > max_services;
  services.resize(std::min(services.size(), max_services));
  if (!view.services || *view.services != services) view.services = std::make_shared<Services>(std::move(services));
  read_former_doors(view, records);
}

}  // namespace

BackendSet backends_of(const Records& records, std::string_view service, const Version& version) {
  SignedSet view;
  read_members(view, records, service);
  read_settings(view, records, service, version);
  return std::move(view.set);
}

SharedSet view_of(const SharedCopy& copy, std::string_view service, const SharedSet& before) {
  SignedSet view = before ? *before : SignedSet{};
  if (!view.copy || view.is_overfull || !update_members(view, view.copy->records, copy->records, service)) {
    read_members(view, copy->records, service);
  }
  read_settings(view, copy->records, service, copy->version);
  if (service == default_name) read_services(view, copy->records);
  view.copy = copy;
  return std::make_shared<SignedSet>(std::move(view));
}

std::vector<std::string> changed_services(const Records& before, const Records& after) {
  std::set<std::string, std::less<>> names;
  for_each_difference(before, after, [&](const Row* old, const Row* now) {
    const std::string& key = (now != nullptr ? now : old)->key;
    if (!service_in(key).empty()) names.emplace(service_in(key));
    if (kind_in(key) == RecordKind::fleet) std::ranges::move(services_in(after), std::inserter(names, names.end()));
  });
  return {names.begin(), names.end()};
}

std::vector<BackendId> spare_ids(const BackendSet& set, size_t count, size_t least) {
  std::vector<BackendId> ids;
  const size_t used = set.backends.size();
  least = std::clamp<size_t>(least, used, max_backends);
  for (size_t id = least; id < max_backends && ids.size() < count; ++id) ids.push_back(backend_id(id));
  for (size_t id = used; id < least && ids.size() < count; ++id) ids.push_back(backend_id(id));
  if (ids.size() == count) return ids;

  std::vector<std::tuple<BackendState, uint64_t, BackendId>> former;
  for (const Backend& backend : set.backends) {
    if (!backend.is_member()) former.emplace_back(backend.state, backend.changed_at, backend.id);
  }
  std::ranges::sort(former);
  former.resize(std::min(former.size(), count - ids.size()));
  for (const auto& [state, since, id] : former) ids.push_back(id);
  return ids;
}

}  // namespace hover
