#include "daemon/gate/kernel_shortcut.hpp"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include "daemon/gate/gate_layout.hpp"
#include "embedded/gate_bpf.hpp"
#include "fleet/text.hpp"
#include "os/host_facts.hpp"

namespace hover {
namespace {

constexpr uint16_t filter_priority = 6080;
static_assert(max_gate_routers >= FleetConfig::max_routers);

// Those whom the host's routes reach by another device than this, or not at all.
std::optional<std::string> reached_otherwise(const FleetConfig& fleet, unsigned device) {
  const auto differs = [&](const std::optional<RouteFacts>& route) {
    return !route || if_nametoindex(route->device.c_str()) != device;
  };
  for (const Ipv4 router : fleet.routers) {
    if (differs(route_to(router))) return fmt::format("router {}", router);
  }
  if (fleet.routers.empty() && fleet.service.ipv4 && differs(route_to(any_phone))) return "IPv4 phones";
  if (fleet.routers.empty() && fleet.service.ipv6 && differs(route_to_ipv6_phones())) return "IPv6 phones";
  return std::nullopt;
}

}  // namespace

KernelShortcut::KernelShortcut(const FleetConfig& fleet, Ipv4 self, Devices devices)
    : devices_(devices), loans_size_(LoanTable::size_for(fleet.backend_connections)), object_(embedded::gate_bpf()) {
  GateConstants constants{fleet.backend_connections, self.value, devices.tun, devices.interface};
  for (const Ipv4 router : fleet.routers) constants.routers[constants.router_count++] = router.value;
  object_.set_value_size("loans_map", loans_size_);
  object_.set_value_size("counts_map", sizeof(ShortcutCounts));
  object_.set_constants({reinterpret_cast<const uint8_t*>(&constants), sizeof constants});
  object_.load();
}

Mapping KernelShortcut::map_loans() const { return {object_.map_fd("loans_map"), loans_size_}; }

int KernelShortcut::program_fd(Side side) const {
  return object_.program_fd(side == Side::ingress ? "hover_gate_in" : "hover_gate_out");
}

void KernelShortcut::follow_routes(const FleetConfig& fleet) {
  if (!routes_.changed()) return;
  const auto astray = reached_otherwise(fleet, devices_.interface);
  if (std::exchange(attached_, !astray) == !astray) return;
  if (astray) {
    spdlog::warn("the route to {} is not by --interface, so threads pass all packets until it is", *astray);
    return detach();
  }
  attach_filter(devices_.interface, Side::ingress, filter_priority, program_fd(Side::ingress));
  attach_filter(devices_.tun, Side::egress, filter_priority, program_fd(Side::egress));
  spdlog::info("established connections pass in the kernel");
}

ShortcutCounts KernelShortcut::counts() const { return sum_per_cpu<ShortcutCounts>(object_.map_fd("counts_map")); }

void KernelShortcut::detach() { detach_filters(filter_priority); }

}  // namespace hover
