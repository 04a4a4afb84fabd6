#include "balancer/placement/directory.hpp"

namespace hover {

namespace {

uint64_t key_of(const Address& address, uint16_t port, Protocol protocol) {
  return protocol == Protocol::tcp ? DoorTable::key_of(address, port) : DoorTable::udp_key_of(address, port);
}

// Calls `visit(service, key, listener)` for all that the table of doors holds. An address itself has no listener.
void for_each_key(const Services& services, auto visit) {
  for (const ServiceEntry& service : services) {
    const bool is_default = &service == &services.front();
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (!address) continue;
      if (!is_default) visit(service, DoorTable::key_of(address, 0), nullptr);
      for (const ServiceListener& listener : service.listeners) {
        const bool is_tcp = listener.protocol == Protocol::tcp;
        if (!is_tcp) visit(service, DoorTable::udp_key_of(address, 0), nullptr);
        if (!is_tcp || !is_default) visit(service, key_of(address, listener.port, listener.protocol), &listener);
      }
    }
  }
}

}  // namespace

void Directory::follow(const SignedSet& set, const Services& services) {
  unlist_former_doors(services);
  follow_doors(services, follow_members(set));
  list_doors(services);
  pool_numbering_.sweep();
  service_numbering_.sweep();
}

Directory::Places Directory::follow_members(const SignedSet& set) {
  Places places{{default_name, 0}};
  const bool is_first = pools_.empty();
  pools_.assign(1, {});
  for (const Backend& backend : set.set.backends) {
    if (!backend.is_member()) continue;
    const std::string& name = set.terms_of(backend.id).pool;
    const auto [place, is_new] = places.try_emplace(name, pools_.size());
    if (is_new) pools_.push_back({pool_numbering_.take(name).value_or(empty_pool)});
    Pool& pool = pools_[place->second];
    pool.members.push_back(backend);
    if (!is_first && !tables_.is_in(pool.number, backend.id)) tables_.moves.note_pool(backend.id);
    tables_.pool_of[index_of(backend.id)].set(pool.number);
  }
  return places;
}

void Directory::follow_doors(const Services& services, const Places& places) {
  entrances_.clear();
  for (const auto& [service, share, at] : door_shares_of(services)) {
    const bool is_default = service == &services.front() && at.door.protocol == Protocol::tcp;
    const std::optional<uint32_t> number =
        is_default ? tables_.door_at(at.door.port, at.door.ipv6).value
                   : door_numbering_.take(key_of(at.address, at.door.port, at.door.protocol));
    if (!number) continue;
    if (entrances_.empty() || entrances_.back().number != *number) entrances_.push_back({*number});
    const auto place = places.find(share->pool);
    if (place == places.end()) continue;
    Pool& pool = pools_[place->second];
    pool.doors.push_back(at);
    if (share->parts != 0) entrances_.back().shares.push_back({place->second, {at.index, pool.number}, share->parts});
  }
}

// One change may replace every door, so the old ones give up their room first.
void Directory::unlist_former_doors(const Services& services) {
  absl::flat_hash_set<uint64_t> staying;
  for_each_key(services, [&](const ServiceEntry& /*service*/, uint64_t key, const ServiceListener* /*listener*/) {
    staying.insert(key);
  });
  for (const uint64_t key : std::exchange(listed_, std::move(staying))) {
    if (listed_.contains(key)) continue;
    tables_.doors.erase(key);
    door_numbering_.release(key);
  }
}

// A new door leads nowhere until HealthBoard has given it a split, whatever its number last stood for. A closed one has
// a number too, so that its packets are charged to its own service.
void Directory::list_doors(const Services& services) {
  absl::flat_hash_set<uint32_t> open;
  bool has_udp = false;
  for (const Entrance& entrance : entrances_) open.insert(entrance.number);
  for_each_key(services, [&](const ServiceEntry& service, uint64_t key, const ServiceListener* listener) {
    const std::optional<uint32_t> number = listener != nullptr ? door_numbering_.take(key) : std::nullopt;
    if (number) {
      if (tables_.doors.find(key) != *number || !open.contains(*number))
        tables_.splits[*number].set(0, {.pool = empty_pool}, Split::whole);
      tables_.service_at[*number].set(
          &service == &services.front() ? 0 : service_numbering_.take(service.name).value_or(0));
      tables_.udp.is_quic[*number].set(listener->protocol == Protocol::quic);
      has_udp = has_udp || listener->protocol != Protocol::tcp;
      tables_.is_closed[*number].set(!open.contains(*number));
    }
    std::ignore = tables_.doors.put(key, number.value_or(DoorTable::unnumbered));
  });
  tables_.udp.has_ports.set(has_udp);
}

}  // namespace hover
