#include "daemon/balancer/host/floating_addresses.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "bpf/balancer/floating.hpp"
#include "daemon/host_names.hpp"
#include "embedded/floating_bpf.hpp"
#include "fleet/set/services.hpp"
#include "os/net/traffic_control.hpp"

namespace hover {
namespace {

constexpr const char* program = "hover_floating";
static_assert(2 * 2 * max_services <= most_floating_addresses);  // The old ones go after the new have come.

}  // namespace

std::optional<FloatingAddresses> FloatingAddresses::load() {
  try {
    return FloatingAddresses(load_object(embedded::floating_bpf(), [](BpfObject& /*object*/) {}));
  } catch (const Error& error) {
    spdlog::warn("this host must not be given a service's address: {}", error.what());
    return std::nullopt;
  }
}

void FloatingAddresses::tend(std::span<const Address> addresses, unsigned threads_device,
                             std::span<const Link> entrances) {
  if (!std::ranges::equal(addresses, addresses_) || threads_device != threads_device_) {
    const int map = object_.map_fd("addresses_map");
    std::set<uint64_t> keys;
    for (const Address& address : addresses) put_key(map, *keys.insert(floating_key(address)).first, threads_device);
    for (const uint64_t key : list_keys(map)) {
      if (!keys.contains(key)) erase_key(map, key);
    }
    addresses_.assign(addresses.begin(), addresses.end());
    threads_device_ = threads_device;
  }
  for (const Link& entrance : entrances) {
    const FilterPlace place{entrance.index, Side::ingress, floating_filter_priority};
    const uint32_t held = attached_filter(place);
    if (held == object_.program_id(program) || (held != 0 && addresses.empty())) continue;
    alarm_.attempt([&] { attach_filter(place, object_.program_fd(program)); });
  }
}

}  // namespace hover
