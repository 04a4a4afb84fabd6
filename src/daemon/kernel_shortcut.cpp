#include "daemon/kernel_shortcut.hpp"

#include "daemon/gate_layout.hpp"
#include "embedded/gate_bpf.hpp"
#include "fleet/error.hpp"
#include "fleet/text.hpp"
#include "os/host_facts.hpp"
#include "os/routing.hpp"
#include "os/traffic_control.hpp"

namespace hover {
namespace {

constexpr uint16_t filter_priority = 6080;
static_assert(GateConstants::max_routers >= FleetConfig::max_routers);

// The programs send by this one device, whatever the routes say.
unsigned checked_interface(const NodeOptions& options) {
  const unsigned index = device_index(options.interface);
  const auto require = [&](const std::optional<RouteFacts>& route, std::string_view whom) {
    if (route && route->device == options.interface) return;
    throw Error("--interface: this host does not reach {} by {}; name the device that it does, or leave the option out",
                whom, options.interface);
  };
  const FleetConfig& fleet = options.fleet;
  for (const Ipv4 router : fleet.routers) require(route_to(router), fmt::format("router {}", router));
  if (fleet.routers.empty() && fleet.service.ipv4) require(route_to(any_phone), "IPv4 phones");
  if (fleet.routers.empty() && fleet.service.ipv6) require(route_to_ipv6_phones(), "IPv6 phones");
  return index;
}

}  // namespace

KernelShortcut::KernelShortcut(const NodeOptions& options, const std::string& tun)
    : interface_(checked_interface(options)),
      tun_(device_index(tun)),
      loans_size_(LoanTable::size_for(options.fleet.backend_connections)),
      object_(embedded::gate_bpf()) {
  GateConstants constants{options.fleet.backend_connections, options.address.value, tun_, interface_};
  for (const Ipv4 router : options.fleet.routers) constants.routers[constants.router_count++] = router.value;
  object_.set_value_size("loans_map", loans_size_);
  object_.set_value_size("counts_map", sizeof(ShortcutCounts));
  object_.set_constants({reinterpret_cast<const uint8_t*>(&constants), sizeof constants});
  object_.load();
}

Mapping KernelShortcut::map_loans() const { return {object_.map_fd("loans_map"), loans_size_}; }

void KernelShortcut::attach() const {
  attach_filter(interface_, Side::ingress, filter_priority, object_.program_fd("hover_gate_in"));
  attach_filter(tun_, Side::egress, filter_priority, object_.program_fd("hover_gate_out"));
}

ShortcutCounts KernelShortcut::counts() const { return sum_per_cpu<ShortcutCounts>(object_.map_fd("counts_map")); }

void KernelShortcut::detach() { detach_filters(filter_priority); }

}  // namespace hover
