#include "daemon/kernel_shortcut.hpp"

#include "daemon/gate_layout.hpp"
#include "embedded/gate_bpf.hpp"
#include "fleet/error.hpp"
#include "fleet/text.hpp"
#include "os/host_facts.hpp"

namespace hover {
namespace {

constexpr uint16_t filter_priority = 6080;
static_assert(max_gate_routers >= FleetConfig::max_routers);

}  // namespace

void require_way_out(const FleetConfig& fleet, const std::string& interface) {
  const auto require = [&](const std::optional<RouteFacts>& route, std::string_view whom) {
    if (route && route->device == interface) return;
    throw Error("--interface: this host does not reach {} by {}; name the device that it does, or leave the option out",
                whom, interface);
  };
  for (const Ipv4 router : fleet.routers) require(route_to(router), fmt::format("router {}", router));
  if (fleet.routers.empty() && fleet.service.ipv4) require(route_to(any_phone), "IPv4 phones");
  if (fleet.routers.empty() && fleet.service.ipv6) require(route_to_ipv6_phones(), "IPv6 phones");
}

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

void KernelShortcut::attach() const {
  attach_filter(devices_.interface, Side::ingress, filter_priority, program_fd(Side::ingress));
  attach_filter(devices_.tun, Side::egress, filter_priority, program_fd(Side::egress));
}

ShortcutCounts KernelShortcut::counts() const { return sum_per_cpu<ShortcutCounts>(object_.map_fd("counts_map")); }

void KernelShortcut::detach() { detach_filters(filter_priority); }

}  // namespace hover
