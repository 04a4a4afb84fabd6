#include "gate/placement/tenancy.hpp"

namespace hover {
namespace {

static_assert(ServiceTable::max_known >= 2 * max_services);

constexpr uint64_t shutting_ms = 1000;  // A core may still be answering a SYN as its door shuts.

bool contains(const auto& range, const auto& value) { return std::ranges::count(range, value) != 0; }

uint64_t key_of(Door door) { return door_key(door.called, door.port, door.ipv6); }

bool has_port(const ServiceEntry& service, uint16_t port) {
  return std::ranges::count(service.listeners, ServicePort(port), &ServiceListener::service_port) != 0;
}

// The cache does not say at which address a handshake began, and one that it has lost may be as old as any.
uint64_t age_of_oldest_handshake_ms(const GateView& gate, uint64_t clock_ms) {
  if (clock_ms < gate.tables->unsure_until_ms.get()) return cookie_lifetime_ms;
  uint32_t oldest = 0;
  for (const SynRow& row : std::span(gate.syn_rows(), gate.layout.rows)) {
    if (row.may_have_lost(FlowHash{}, clock_ms)) return cookie_lifetime_ms;
    row.for_each(clock_ms, [&](const Handshake& held) { oldest = std::max(oldest, held.age_ms(clock_ms)); });
  }
  return oldest;
}

}  // namespace

// Until it is given the services, the doors are those that the last process left open.
Tenancy::Tenancy(const GateView& gate, Host& host) : gate_(gate), table_(*gate.services), host_(host) {
  const Service& by_default = gate.tables->service;
  std::vector<Door> doors = doors_of(by_default);
  for (const auto& open : table_.open_doors) {
    const uint64_t key = open.get();
    if (key != 0) doors.push_back({static_cast<uint16_t>(key), is_ipv6_door(key), static_cast<uint32_t>(key >> 32)});
  }
  for (const Door door : doors) {
    const Address address = address_for(gate, {.client = probe_flow(!door.ipv6, 0).client, .called = door.called});
    if (doors_.size() < max_probes) doors_.push_back({door, address, static_cast<uint32_t>(doors_.size())});
  }
}

void Tenancy::follow(const SharedServices& services, const std::string& pool) {
  if (services != services_ || pool != pool_) {
    services_ = services;
    pool_ = pool;
    doors_ = doors_of(*services, pool);
    list_known(*services);
    choose_addresses(*services);
    is_settled_ = false;
  }
  if (is_settled_) return;
  publish_addresses();
  publish_doors();
}

void Tenancy::list_known(const Services& services) {
  std::vector<Address> known;
  for (const ServiceEntry& service : std::span(services).subspan(1)) {
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (address && known.size() < ServiceTable::max_known) known.push_back(address);
    }
  }
  std::ranges::sort(known, {}, called_name);
  std::ranges::copy(known, table_.known);
  table_.known_count = known.size();
}

// A gate that has never been a member has opened nothing, so it keeps nothing. Nor is an address kept that the default
// service has given up: its flows would have other hashes from now on.
void Tenancy::choose_addresses(const Services& services) {
  const ServiceEntry& first = services.front();
  Service& by_default = gate_.tables->service;
  needed_.clear();
  for (const PoolDoor& door : doors_) {
    if (!contains(needed_, door.address)) needed_.push_back(door.address);
  }
  const HeldAddresses held(gate_);
  const std::vector<Leftover> earlier = std::exchange(leftovers_, {});
  for (const Address& address : held.all()) {
    const bool is_given_up = by_default.has_address(address) && address != first.ipv4 && address != first.ipv6;
    if (contains(needed_, address) || is_given_up || !gate_.tables->has_id) continue;
    const auto found = std::ranges::find(earlier, address, &Leftover::address);
    leftovers_.push_back(found != earlier.end() ? *found : Leftover{address, host_.clock_ms()});
  }
  // A port that has been dropped keeps its connections.
  const bool has_last_port = std::ranges::any_of(services, [&](const ServiceEntry& service) {
    return has_port(service, UINT16_MAX) && (contains(needed_, service.ipv6) || held.contains(service.ipv6));
  });
  table_.has_last_port = has_last_port || (table_.has_last_port && (services.size() > 1 || !leftovers_.empty()));
  by_default.ipv4 = first.ipv4;
  by_default.ipv6 = first.ipv6;
}

void Tenancy::publish_addresses() {
  for (Address& held : table_.held) {
    if (!contains(needed_, held) && std::ranges::count(leftovers_, held, &Leftover::address) == 0) held = {};
  }
  const auto hold = [&](const Address& address) {
    Address* vacant = std::ranges::find(table_.held, Address{});
    if (table_.holds(address) || vacant == std::end(table_.held)) return;
    table_.held_end.set(std::max<uint32_t>(table_.held_end.get(), vacant - table_.held + 1));
    *vacant = address;
  };
  for (const Leftover& leftover : leftovers_) hold(leftover.address);
  for (const Address& address : needed_) hold(address);
}

// The default service's ports stay where 0.5.0 has them, so that its gate can take the tables back.
void Tenancy::publish_doors() {
  Service& by_default = gate_.tables->service;
  Service next{by_default.ipv4, by_default.ipv6};
  std::vector<uint64_t> keys;
  is_settled_ = true;
  for (const auto& [door, address, index] : doors_) {
    if (door.protocol != Protocol::tcp) continue;
    const bool is_defaults = door.called == 0 && has_port(services_->front(), door.port);
    const bool is_open = is_defaults ? by_default.has_port(door.port) : table_.is_open(key_of(door));
    if (!table_.holds(address) || (!is_open && !host_.has_address(address))) {
      is_settled_ = false;
    } else if (!is_defaults) {
      keys.push_back(key_of(door));
    } else if (!next.has_port(door.port)) {
      *std::ranges::find(next.ports, 0) = door.port;
    }
  }
  by_default = next;
  for (auto& open : table_.open_doors) {
    if (!contains(keys, open.get())) open.set(0);
  }
  for (const uint64_t key : keys) {
    if (!table_.is_open(key)) std::ranges::find(table_.open_doors, 0U, &Shared<uint64_t>::get)->set(key);
  }
}

size_t Tenancy::lacking_places() const {
  return std::max<size_t>(needed_.size() + leftovers_.size(), ServiceTable::max_held) - ServiceTable::max_held;
}

// If places are lacking, the oldest addresses go without lingering, unless a socket is known to be away.
void Tenancy::finish_socket_dump(const SocketDump& socket_dump, Instant now) {
  if (leftovers_.empty()) return;
  for (Leftover& leftover : leftovers_) {
    const uint32_t called = called_at(gate_.tables->service, leftover.address);
    const bool has_clients = std::ranges::any_of(socket_dump.all(), [&](const SocketEntry& socket) {
      return socket.flow.called == called && socket.flow.client.is_ipv4() == leftover.address.is_ipv4();
    });
    const bool is_used = has_clients || contains(socket_dump.self_called, leftover.address);
    leftover.empty_since = is_used ? std::nullopt : std::optional(leftover.empty_since.value_or(now));
  }
  const uint64_t clock_ms = host_.clock_ms();
  const uint64_t oldest_ms = age_of_oldest_handshake_ms(gate_, clock_ms);
  size_t lacking = socket_dump.live().empty() && !socket_dump.moving.empty() ? 0 : lacking_places();
  std::ranges::stable_sort(leftovers_, {}, &Leftover::shut_at_ms);
  const auto may_go = [&](const Leftover& leftover) {
    if (!leftover.empty_since || clock_ms - leftover.shut_at_ms <= oldest_ms + shutting_ms) return false;
    if (lacking == 0) return now - *leftover.empty_since >= linger;
    --lacking;
    return true;
  };
  if (std::erase_if(leftovers_, may_go) != 0) publish_addresses();
}

Service open_ports(const GateView& gate) {
  Service all = gate.tables->service;
  for (const auto& open : gate.services->open_doors) {
    const auto port = static_cast<uint16_t>(open.get());
    uint16_t* vacant = std::ranges::find(all.ports, 0);
    if (!all.has_port(port) && vacant != std::end(all.ports)) *vacant = port;
  }
  return all;
}

}  // namespace hover
