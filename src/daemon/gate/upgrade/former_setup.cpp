#include "daemon/gate/upgrade/former_setup.hpp"

#include <linux/rtnetlink.h>

#include "bpf/gate/layout.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "daemon/gate/host/source_checks.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/routing.hpp"
#include "os/net/rules.hpp"
#include "os/net/traffic_control.hpp"

namespace hover {
namespace {

constexpr uint16_t side_filter_priority = 6084;
constexpr uint32_t call_mark = 0x1060;
constexpr long set_by_gate = 2;

// The plain rule for the host's own addresses comes first, so the host is never without one.
void remove_marked_rules() {
  for (const Rule& rule : list_rules()) {
    if (rule.table != RT_TABLE_LOCAL || rule.mark != call_mark) continue;
    Rule named{.ipv4 = rule.ipv4, .table = rule.table, .priority = rule.priority};
    if (rule.is_inverted) {
      forward_to_own_sockets();  // The host has containers, whose calls to it were not masqueraded.
      add_rule(named);
    } else {
      named = rule;
    }
    remove_rule(named);  // Of the two that now fit, the older goes.
  }
}

}  // namespace

// The filter on the loopback goes last, since it shows that there is something to do.
void remove_former_setup(const std::filesystem::path& pins) {
  const FilterPlace on_loopback{loopback_index, Side::egress, guard_filter_priority};
  if (attached_filter(on_loopback) == 0) return;
  DeviceRouting device(gate_device);
  for (const Address& address : host_addresses(device_index(gate_device))) {
    if (address.is_ipv4()) continue;
    device.remove_address(address);
    device.remove_local_route(address, RT_TABLE_LOCAL);
  }
  for (const Link& link : list_links()) {
    detach_filter({link.index, Side::ingress, side_filter_priority});
    const std::string setting = device_setting("ipv6", link.name, "use_oif_addrs_only");
    if (sysctl_value(setting) == set_by_gate) set_sysctl(setting, 0);
  }
  std::error_code ignored;
  if (!pins.empty()) std::filesystem::remove_all(pins / "guests", ignored);
  remove_marked_rules();
  detach_filter(on_loopback);
}

}  // namespace hover
