#include "daemon/gate/host/source_checks.hpp"

#include <linux/rtnetlink.h>

#include <algorithm>

#include "os/net/host_facts.hpp"
#include "os/net/netlink.hpp"

namespace hover {
namespace {

constexpr long off = 0, strict = 1, loose = 2;
constexpr const char* early_demux = "net/ipv4/tcp_early_demux";  // For IPv6 too.

std::string setting_of(std::string_view scope) { return fmt::format("net/ipv4/conf/{}/rp_filter", scope); }
long own_mode(std::string_view scope) { return sysctl_value(setting_of(scope)).value_or(off); }
long mode_in_force(std::string_view scope) { return std::max(own_mode("all"), own_mode(scope)); }

// The host's devices, and those that are yet to come.
std::vector<std::string> scopes() {
  std::vector<std::string> names{"default"};
  for (const Link& link : list_links()) names.push_back(link.name);
  return names;
}

bool is_numbered(const Link& device) {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET}); };
  const auto read = [](const nlmsghdr& answer, auto& found) {
    found.push_back(header_of<ifaddrmsg>(answer).ifa_index);
  };
  return std::ranges::count(list_whole<unsigned>("list the host's addresses", ask, read), device.index) != 0;
}

}  // namespace

void loosen_reverse_path_filters() {
  for (const std::string& scope : scopes()) {
    if (mode_in_force(scope) == strict) set_sysctl(setting_of(scope), loose);
  }
}

void unfilter_unnumbered(std::span<const Link> devices) {
  for (const Link& device : devices) {
    if (mode_in_force(device.name) == off || is_numbered(device)) continue;
    for (const std::string& scope : scopes()) set_sysctl(setting_of(scope), mode_in_force(scope));
    set_sysctl(setting_of("all"), off);
    set_sysctl(setting_of(device.name), off);
  }
}

void accept_own_sources(std::string_view device) { ensure_sysctl(device_setting("ipv4", device, "accept_local"), 1); }

void forward_to_own_sockets() { ensure_sysctl(early_demux, off); }
bool forwards_to_own_sockets() { return sysctl_value(early_demux) == off; }

}  // namespace hover
