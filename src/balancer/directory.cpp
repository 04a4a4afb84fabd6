#include "balancer/directory.hpp"

#include <ranges>

namespace hover {

void Directory::follow(const SignedSet& set, const Services& services) {
  follow_doors(services, follow_members(set));
  pool_numbering_.sweep();
  service_numbering_.sweep();
  door_numbering_.sweep();
  list_doors(services);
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
    const bool is_default = service == &services.front();
    const std::optional<uint32_t> number = is_default
                                               ? tables_.door_at(at.door.port, at.door.ipv6).value
                                               : door_numbering_.take(DoorTable::key_of(at.address, at.door.port));
    if (!number) continue;
    if (entrances_.empty() || entrances_.back().number != *number) {
      entrances_.push_back({*number});
      tables_.service_at[*number].set(is_default ? 0 : service_numbering_.take(service->name).value_or(0));
    }
    const auto place = places.find(share->pool);
    if (place == places.end()) continue;
    Pool& pool = pools_[place->second];
    pool.doors.push_back(at);
    if (share->parts != 0) entrances_.back().shares.push_back({place->second, {at.index, pool.number}, share->parts});
  }
}

// A new door leads nowhere until HealthBoard has given it a split, whatever its number last stood for.
void Directory::list_doors(const Services& services) {
  absl::flat_hash_set<uint64_t> listed;
  const auto list = [&](uint64_t key) {
    const uint32_t number = door_numbering_.find(key).value_or(DoorTable::closed);
    if (tables_.doors.find(key) != number) tables_.splits[number].set(0, {.pool = empty_pool}, Split::whole);
    if (tables_.doors.put(key, number)) listed.insert(key);
  };
  for (const ServiceEntry& service : services | std::views::drop(1)) {
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (!address) continue;
      list(DoorTable::key_of(address, 0));
      for (const ServiceListener& listener : service.listeners) list(DoorTable::key_of(address, listener.port));
    }
  }
  for (const uint64_t key : std::exchange(listed_, std::move(listed))) {
    if (!listed_.contains(key)) tables_.doors.erase(key);
  }
}

}  // namespace hover
