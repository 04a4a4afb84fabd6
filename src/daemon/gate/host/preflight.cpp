#include "daemon/gate/host/preflight.hpp"

#include <sys/utsname.h>

#include <filesystem>
#include <set>

#include "fleet/base/text.hpp"
#include "os/bpf.hpp"
#include "os/fd.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/next_hops.hpp"
#include "os/net/traffic_control.hpp"

namespace hover {
namespace {

bool is_on(const std::string& setting) { return sysctl_value(setting).value_or(0) != 0; }

std::string kernel_release() {
  utsname system{};
  checked(uname(&system), "read the kernel's version");
  return system.release;
}

struct KernelFeatures {
  bool counts_timeouts;  // Stamps need that. All else that the programs must have is older.
  bool opens_from_acks;
};

const KernelFeatures& kernel_features() {
  static const KernelFeatures features = [] {
    const KernelTypes types;
    return KernelFeatures{types.has_field("tcp_sock", "total_rto"), types.has_function("bpf_sk_assign_tcp_reqsk")};
  }();
  return features;
}

}  // namespace

std::optional<std::string> kernel_fault() {
  if (!std::filesystem::exists("/sys/kernel/btf/vmlinux")) {
    return "a gate needs /sys/kernel/btf/vmlinux; mount /sys, and use a kernel that is built with "
           "CONFIG_DEBUG_INFO_BTF";
  }
  if (!kernel_features().counts_timeouts) {
    return fmt::format(
        "a gate needs Linux 6.7 or later, and this is {}; on Debian 12, install linux-image-6.12-amd64 and reboot",
        kernel_release());
  }
  return std::nullopt;
}

bool kernel_opens_from_acks() { return kernel_features().opens_from_acks; }

std::vector<Link> fleet_devices(const FleetConfig& fleet, Ipv4 address, const std::string& interface) {
  std::set<std::string> names{interface.empty() ? device_with(address).value_or("") : interface};
  std::vector<Link> links = list_links();
  Netlink netlink(NETLINK_ROUTE);
  for (const Ipv4 balancer : interface.empty() ? fleet.balancers : std::vector<Ipv4>()) {
    for (const Hop& hop : hops_to(netlink, balancer)) {
      if (const Link* link = find_link(links, hop.device)) names.insert(link->name);
    }
  }
  std::erase_if(links, [&](const Link& link) { return !link.is_ethernet || !names.contains(link.name); });
  return links;
}

std::vector<std::string> HostFaults::all() const {
  std::vector<std::string> faults = general;
  for (const auto* more : {&ipv4, &ipv6}) faults.insert(faults.end(), more->begin(), more->end());
  return faults;
}

HostFaults host_faults(const Service& service, std::span<const Link> devices) {
  HostFaults faults;
  if (!is_on("net/ipv4/tcp_syncookies")) {
    faults.general.emplace_back(
        "the kernel takes a gate's handshakes only with SYN cookies on; set net.ipv4.tcp_syncookies=1");
  }
  // Only a module that was loaded has this file.
  if (service.ipv6 && std::filesystem::exists("/sys/module/ipv6/initstate")) {
    faults.ipv6.emplace_back(
        "the kernel lets a gate open no IPv6 socket while IPv6 is a module; use one built with CONFIG_IPV6=y");
  }
  for (const Link& device : devices) {
    const long filtering = std::max(sysctl_value("net/ipv4/conf/all/rp_filter").value_or(0),
                                    sysctl_value(fmt::format("net/ipv4/conf/{}/rp_filter", device.name)).value_or(0));
    if (service.ipv4 && filtering == 1) {
      faults.ipv4.push_back(fmt::format(
          "strict reverse-path filtering on {} would drop phones' packets; set net.ipv4.conf.all.rp_filter=2",
          device.name));
    }
    if (service.ipv6 && sysctl_value(fmt::format("net/ipv6/conf/{}/disable_ipv6", device.name)) != 0) {
      faults.ipv6.push_back(
          fmt::format("IPv6 is off on {0}, where phones' packets are unwrapped; set net.ipv6.conf.{0}.disable_ipv6=0",
                      device.name));
    }
  }
  return faults;
}

std::string no_device_fault(Ipv4 address, const std::string& interface) {
  return interface.empty()
             ? fmt::format("no Ethernet device has {} or leads to a balancer; name one with --interface", address)
             : fmt::format("--interface: there is no Ethernet device {}; `ip link` lists them", interface);
}

std::optional<std::string> egress_fault(const Link& device) {
  if (!lacks_egress_hook(device.index)) return std::nullopt;
  return fmt::format(
      "{0} has a plain ingress qdisc, which leaves no place for a filter on replies; run `tc qdisc del dev {0} "
      "ingress; tc qdisc add dev {0} clsact`, and add its own filters again with `tc filter add dev {0} ingress`",
      device.name);
}

std::vector<std::string> gate_host_faults(const FleetConfig& fleet, Ipv4 address, const std::string& interface) {
  const std::vector<Link> devices = fleet_devices(fleet, address, interface);
  HostFaults faults = host_faults(fleet.service, devices);
  if (const auto fault = kernel_fault()) faults.general.insert(faults.general.begin(), *fault);
  if (devices.empty()) faults.general.push_back(no_device_fault(address, interface));
  for (const Link& device : devices) {
    if (const auto fault = egress_fault(device)) faults.general.push_back(*fault);
  }
  return faults.all();
}

HostOptions read_host_options() {
  return {.timestamps = is_on("net/ipv4/tcp_timestamps"),
          .sack = is_on("net/ipv4/tcp_sack"),
          .window_scaling = is_on("net/ipv4/tcp_window_scaling"),
          .ecn = is_on("net/ipv4/tcp_ecn"),
          .reflects_traffic_class = is_on("net/ipv4/tcp_reflect_tos")};
}

}  // namespace hover
