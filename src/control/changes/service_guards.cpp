#include "control/changes/service_guards.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "control/changes/guards.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/view.hpp"
#include "fleet/set/pool_doors.hpp"

namespace hover {
namespace {

using Pools = absl::flat_hash_set<std::string_view>;

bool has_address(const ServiceEntry& service, const Address& address) {
  return address && (service.ipv4 == address || service.ipv6 == address);
}

void add_pools(Pools& pools, const ServiceEntry& service) {
  for (const ServiceListener& listener : service.listeners) {
    for (const PoolShare& share : listener.split) pools.insert(share.pool);
  }
}

void check_apart(const ServiceEntry& service, const ServiceEntry& other) {
  const bool have_two_addresses = service.ipv6 && other.ipv6 && service.ipv6 != other.ipv6;
  if (have_two_addresses && called_name(service.ipv6) == called_name(other.ipv6)) {
    throw Error("ipv6: by a rare chance, {} hashes as {} of the service {} does; choose another", service.ipv6,
                other.ipv6, other.name);
  }
  const Address& shared = has_address(other, service.ipv4) ? service.ipv4 : service.ipv6;
  if (!has_address(other, shared)) return;
  for (const ServiceListener& listener : other.listeners) {
    const auto is_alike = [&](const ServiceListener& own) {
      return own.service_port().on_the_wire() == listener.service_port().on_the_wire();
    };
    if (std::ranges::none_of(service.listeners, is_alike)) continue;
    const char* advice = listener.is_open
                             ? "; choose another port or address"
                             : ", which still carries its connections; if none is left, force `service add`";
    throw Error("ports: {} of {} belongs to the service {}{}", listener.service_port(), shared, other.name,
                other.stage == ServiceStage::open ? advice : " until its removal is over");
  }
}

void check_level(const SignedSet& after) {
  if (after.is_upgrade_finished()) return;
  for (const ServiceEntry& service : *after.services) {
    for (const ServiceListener& listener : service.listeners) {
      if (listener.protocol == Protocol::tcp) continue;
      throw Error("ports: {} needs every node to run this release; upgrade them, and run `hover upgrade finish`",
                  listener.service_port());
    }
  }
}

// The view leaves out whatever clashes, so this reads the records themselves.
void check_clashes(const SignedSet& before, const SignedSet& after) {
  const Records& records = after.copy->records;
  Services whole;
  for (const std::string& name : after.has_clashing_services ? services_in(records) : std::vector<std::string>()) {
    if (auto entry = entry_of(records, name)) whole.push_back(std::move(*entry));
  }
  for (const std::string& name : changed_services(before.copy->records, records)) {
    const std::optional<ServiceEntry> service = entry_of(records, name);
    if (!service || service->stage != ServiceStage::open || service == entry_of(before.copy->records, name)) continue;
    if (whole.size() > max_services) throw Error("service: a fleet has {} at most; remove some first", max_services);
    for (const ServiceEntry& other : whole.empty() ? *after.services : whole) {
      if (other.name != name) check_apart(*service, other);
    }
  }
}

void check_addresses(const Change& change, const SignedSet& after) {
  absl::flat_hash_map<Ipv4, std::string_view> named;
  for (const ServiceEntry& service : *after.services) {
    if (service.ipv4) named[{load32(service.ipv4.data())}] = service.name;
  }
  const auto check = [&](Ipv4 address) {
    const auto found = named.find(address);
    if (found == named.end()) return;
    check_not_a_node(change, "a service", address);
    if (!membership_of(after.copy->records, default_name, address).value_or(Membership{}).backend.is_member()) return;
    throw Error("{} cannot be both a backend's address and that of the service {}", address, found->second);
  };
  for (const Target& target : change.targets) check(target.address);
  if (!change.services) return;
  for (const ServiceEdit& edit : *change.services) {
    if (edit.ipv4 && *edit.ipv4) check({load32(edit.ipv4->data())});
  }
}

// Flows to the default service's addresses are hashed in a way of their own.
void check_default_addresses(const Services& before, const Services& after) {
  for (const ServiceEntry& service : std::span(before).subspan(1)) {
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (has_address(before.front(), address) == has_address(after.front(), address)) continue;
      throw Error(
          "this changes whether {} is the default service's address, which breaks the connections of {} there; "
          "force it if none is left",
          address, service.name);
    }
  }
}

absl::flat_hash_map<std::string_view, size_t> listeners_by_pool(const Services& services) {
  absl::flat_hash_map<std::string_view, size_t> counts;
  for (const ServiceEntry& service : services) {
    for (const ServiceListener& listener : service.listeners) {
      for (const PoolShare& share : listener.split) counts[share.pool] += listener.is_open ? 1 : 0;
    }
  }
  return counts;
}

void check_room_in_pools(const Services& before, const Services& after) {
  auto old = listeners_by_pool(before);
  for (const auto& [pool, count] : listeners_by_pool(after)) {
    if (count <= std::max<size_t>(Service::max_ports, old[pool])) continue;
    throw Error("pool: {} would serve {} ports over all its services, and {} is the most", pool, count,
                Service::max_ports);
  }
}

// A port that opens takes after the first, or after itself if its service's removal is called off.
const std::vector<PoolShare>& split_before(const ServiceEntry& old, ServicePort port) {
  const auto same = std::ranges::find(old.listeners, port, &ServiceListener::service_port);
  const bool is_its_own = same != old.listeners.end() && (same->is_open || old.stage != ServiceStage::open);
  return (is_its_own ? *same : old.listeners.front()).split;
}

// The most that an empty pool may get. A port that has only empty pools has no clients to lose by a move between them.
uint16_t most_for_empty(std::string_view pool, const std::vector<PoolShare>& old, const Pools& filled) {
  const auto own = std::ranges::find(old, pool, &PoolShare::pool);
  if (own == old.end() || own->parts == 0) return 0;
  const auto serves = [&](const PoolShare& share) { return share.parts > 0 && filled.contains(share.pool); };
  return std::ranges::any_of(old, serves) ? own->parts : 100;
}

// A misspelt pool must not take over a service that has clients. A new service may come before its backends.
void check_no_empty_pool_gains(const Services& before, const SignedSet& after) {
  Pools filled;
  for (const Backend& backend : after.set.backends) {
    if (backend.state == BackendState::active) filled.insert(after.terms_of(backend.id).pool);
  }
  for (const DoorShare& part : door_shares_of(*after.services)) {
    const auto& [pool, parts] = *part.share;
    if (filled.contains(pool)) continue;
    const auto old = std::ranges::find(before, part.service->name, &ServiceEntry::name);
    if (old == before.end() || old->listeners.empty()) continue;
    if (parts <= most_for_empty(pool, split_before(*old, part.at.door.service_port()), filled)) continue;
    throw Error("pool: {0} has no active backend; add one with `hover backend add ADDRESS --pool {0}`, or force it",
                pool);
  }
}

Pools pools_that_serve(const ServiceEntry& service) {
  Pools pools;
  for (const ServiceListener& listener : service.listeners) {
    for (const auto& [pool, parts] : listener.split) {
      if (listener.is_open && parts > 0) pools.insert(pool);
    }
  }
  return pools;
}

// A small service can lose every backend while the fleet loses few. It loses one that stops being active, or that
// moves to a pool which does not serve it.
void check_capacity_of_each(const SignedSet& before, const SignedSet& after) {
  // By pool, and then by the pool to which the weight goes. That has no name if it goes out of service.
  absl::flat_hash_map<std::string_view, absl::flat_hash_map<std::string_view, uint64_t>> flows;
  for (const Backend& backend : before.set.backends) {
    if (backend.state != BackendState::active) continue;
    const bool stays_active = after.set.backends[index_of(backend.id)].state == BackendState::active;
    const std::string_view next = stays_active ? after.terms_of(backend.id).pool : std::string_view();
    flows[before.terms_of(backend.id).pool][next] += backend.weight;
  }
  absl::flat_hash_map<std::string_view, Pools> serving;
  for (const ServiceEntry& service : *after.services) serving[service.name] = pools_that_serve(service);
  for (const ServiceEntry& service : *before.services) {
    uint64_t active = 0;
    uint64_t lost = 0;
    for (const std::string_view pool : pools_that_serve(service)) {
      for (const auto& [next, weight] : flows[pool]) {
        active += weight;
        if (next != pool && !serving[service.name].contains(next)) lost += weight;
      }
    }
    check_half_stays(lost, active, fmt::format("for {}, ", service.name));
  }
}

// An old or partial list must not end a service that has clients.
void check_none_is_left_out(const std::vector<ServiceEdit>& listed, const Services& before) {
  for (const ServiceEntry& service : std::span(before).subspan(1)) {
    if (service.stage != ServiceStage::open || std::ranges::count(listed, service.name, &ServiceEdit::name) > 0)
      continue;
    throw Error("services: the list leaves out {0}; list it, run `hover service remove {0}` first, or force it",
                service.name);
  }
}

}  // namespace

void check_services(const Change& change, const SignedSet& before, const SignedSet& after) {
  if (!before.services || !after.services || is_finding(change.op)) return;
  if (change.op == Op::add || change.op == Op::apply || change.op == Op::add_service) check_addresses(change, after);
  if (has_capacity_rule(change)) check_capacity_of_each(before, after);
  if (before.services == after.services && !after.has_clashing_services) return;
  check_level(after);
  check_clashes(before, after);
  check_room_in_pools(*before.services, *after.services);
  if (change.force) return;
  if (change.op == Op::apply && change.services && !change.pool)
    check_none_is_left_out(*change.services, *before.services);
  check_default_addresses(*before.services, *after.services);
  check_no_empty_pool_gains(*before.services, after);
}

void check_within_service(const Change& change, const SignedSet& before, const SignedSet& after) {
  const std::string& own = change.only_service;
  const auto require = [&](bool is_allowed, std::string_view what) {
    if (!is_allowed)
      throw Refusal(Ruling::forbidden, Error("token: it is limited to the service {}, so {}", own, what));
  };
  constexpr std::array allowed = {Op::add, Op::drain, Op::undrain, Op::weight, Op::remove, Op::split};
  const bool lists_one_pool = change.op == Op::apply && change.pool && !change.services;
  require(before.services && (lists_one_pool || std::ranges::count(allowed, change.op) > 0),
          "it may only change that service's backends and its split");

  Pools ours;
  Pools others;
  for (const ServiceEntry& service : *before.services) add_pools(service.name == own ? ours : others, service);
  const auto require_pool = [&](const std::string& pool) {
    require(ours.contains(pool) && !others.contains(pool), fmt::format("it may not change the pool {}", pool));
  };
  if (change.pool) require_pool(*change.pool);
  for (const Target& target : change.targets) {
    const std::optional<Membership> old = membership_of(before.copy->records, default_name, target.address);
    if (old && old->backend.is_member()) require_pool(old->terms.pool);
    require_pool(membership_of(after.copy->records, default_name, target.address).value_or(Membership{}).terms.pool);
  }
  if (!change.services) return;
  for (const ServiceEdit& edit : *change.services) {
    require(edit.name == own, fmt::format("it may not change {}", edit.name));
    for (const PoolShare& share : edit.split) {
      require(ours.contains(share.pool), fmt::format("it may not bring in the pool {}", share.pool));
    }
  }
}

}  // namespace hover
