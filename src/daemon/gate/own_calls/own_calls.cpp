#include "daemon/gate/own_calls/own_calls.hpp"

#include <absl/container/flat_hash_set.h>

#include "bpf/gate/own_calls/local_addresses.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "os/bpf.hpp"
#include "os/net/host_facts.hpp"

namespace hover {

OwnCalls::OwnCalls(int map_fd, Ipv4 self, std::span<const Address> addresses,
                   const std::optional<std::vector<FarDoor>>& doors)
    : map_fd_(map_fd), knows_doors_(doors.has_value()) {
  const auto add = [&](uint64_t key, Served served) { entries_.emplace_back(key, static_cast<uint32_t>(served)); };
  for (const Address& address : addresses) add(local_key(address), Served::here);
  if (!doors) return;
  for (const FarDoor& door : *doors) {
    const Served if_open = door.has_share ? Served::here_for_now : Served::elsewhere_for_now;
    add(local_key(door.address, door.port), door.is_open_here ? if_open : Served::elsewhere);
  }
  for (const Address& address : addresses) {
    if (std::ranges::count(*doors, address, &FarDoor::address) == 0) continue;
    const Address source =
        address.is_ipv4() ? Address::of(self) : route_to_ipv6_clients().value_or(RouteFacts{}).ipv6_source;
    const bool is_link_local = !source.is_ipv4() && load16(source.data()) >> 6 == 0xfe80 >> 6;
    if (source && !is_link_local && std::ranges::count(addresses, source) == 0) sources_.push_back({address, source});
  }
}

// An earlier release's gate has left addresses, and no entries.
void OwnCalls::announce() const {
  for (const Address& address : host_addresses(device_index(gate_device)))
    put_key(map_fd_, local_key(address), static_cast<uint32_t>(Served::here));
  for (const auto& [key, served] : entries_) put_key(map_fd_, key, served);
}

void OwnCalls::choose_source_for(const Address& address) const {
  if (const auto found = std::ranges::find(sources_, address, &CallSource::called); found != sources_.end())
    DeviceRouting(gate_device).prefer_source(*found);
}

void OwnCalls::forget_the_rest() const {
  if (!knows_doors_) return;
  DeviceRouting(gate_device).prefer_only(sources_);
  const std::vector<uint64_t> listed = list_keys(map_fd_);
  absl::flat_hash_set<uint64_t> unwanted(listed.begin(), listed.end());
  for (const auto& [key, served] : entries_) unwanted.erase(key);
  for (const uint64_t key : unwanted) erase_key(map_fd_, key);
}

}  // namespace hover
