#include "os/net/routing.hpp"

#include <linux/fib_rules.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <algorithm>
#include <array>

#include "os/fd.hpp"
#include "os/net/links.hpp"

namespace hover {
namespace {

uint8_t family_of(const Address& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }
uint8_t prefix_length(const Address& address) { return address.size() * 8; }

// A local route's protocol tells who made it: the kernel, add_address() or prefer_source().
constexpr uint8_t of_address = RTPROT_STATIC;
constexpr uint8_t of_source = RTPROT_BOOT;

constexpr uint32_t main_priority = 32'766;

constexpr uint16_t add_flags = NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL;

Address address_in(const nlattr* attribute) {
  const auto* bytes = static_cast<const uint8_t*>(mnl_attr_get_payload(attribute));
  return mnl_attr_get_payload_len(attribute) == 4 ? Address::from_ipv4(bytes) : Address::from_ipv6(bytes);
}

bool is_ip(uint8_t family) { return family == AF_INET || family == AF_INET6; }

struct ListedRule {
  uint8_t family = 0;
  uint32_t table = 0;
  uint32_t priority = 0;
  SourceRule rule;
  uint32_t mark = 0;
  bool takes_all = false;
  Address destination;
};

std::vector<ListedRule> list_rules() {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{}); };
  return list_whole<ListedRule>("list the routing rules", ask, [&](const nlmsghdr& answer, auto& rules) {
    const auto find = [&](uint16_t type) { return find_attribute<fib_rule_hdr>(answer, type); };
    const auto number = [&](uint16_t type) { return find(type) != nullptr ? mnl_attr_get_u32(find(type)) : 0; };
    const uint8_t family = header_of<fib_rule_hdr>(answer).family;
    if (!is_ip(family)) return;
    const Capture portless = find(FRA_IIFNAME) != nullptr ? Capture::own : Capture::all;
    const bool takes_all = std::ranges::none_of(
        std::array<uint16_t, 6>{FRA_SRC, FRA_DST, FRA_IIFNAME, FRA_OIFNAME, FRA_FWMASK, FRA_UID_RANGE}, find);
    rules.push_back({family,
                     number(FRA_TABLE),
                     number(FRA_PRIORITY),
                     {find(FRA_SRC) != nullptr ? address_in(find(FRA_SRC)) : Address{},
                      find(FRA_SPORT_RANGE) != nullptr ? Capture::by_port : portless, number(FRA_SUPPRESS_IFGROUP)},
                     number(FRA_FWMARK),
                     takes_all,
                     find(FRA_DST) != nullptr ? address_in(find(FRA_DST)) : Address{}});
  });
}

// The table's number, or less if that would come after another's rule. It stays behind the rule for the host's own
// addresses. A fixed low one would not do: Linux gives a rule with no priority the first one's less one, or else puts
// it last among those of priority 0, and so would turn the order of such rules round.
uint32_t priority_for(const Address& source, uint32_t table, std::span<const ListedRule> rules) {
  uint32_t least = 1;
  uint32_t priority = table;
  for (const ListedRule& other : rules) {  // They are in order.
    if (other.family != family_of(source) || other.table == table || other.priority > table) continue;
    if (other.table == RT_TABLE_LOCAL) {
      least = std::max(least, other.priority);
      priority = table;
    } else if (other.priority > least) {
      priority = std::min(priority, other.priority - 1);
    }
  }
  return priority;
}

DefaultWay::Network network_of(const Address& address, uint32_t length) {
  const uint32_t bits = 128 - prefix_length(address) + length;
  const auto leading = [](uint32_t count) { return __builtin_bswap64(count >= 64 ? ~0ULL : ~(~0ULL >> count)); };
  return {address, {leading(bits), leading(std::max(bits, 64U) - 64)}};
}

// The three that every host has, and those of keep_local().
bool is_standard(const ListedRule& rule) {
  return (rule.table == RT_TABLE_LOCAL && (rule.priority == 0 || rule.mark != 0)) ||
         (rule.table == RT_TABLE_MAIN && rule.priority == main_priority) ||
         (rule.table == RT_TABLE_DEFAULT && rule.priority == 32'767);
}

// `describe` adds to the request. A rule that is there already, or gone already, is no error.
void change_rule(uint16_t type, const fib_rule_hdr& header, uint32_t table, uint32_t priority, auto describe) {
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request = netlink.begin(type, type == RTM_NEWRULE ? add_flags : NLM_F_ACK, header);
  mnl_attr_put_u32(request, FRA_TABLE, table);
  mnl_attr_put_u32(request, FRA_PRIORITY, priority);
  describe(request);
  // By default systemd-networkd removes every rule that is neither its own nor the kernel's.
  if (type == RTM_NEWRULE) mnl_attr_put_u8(request, FRA_PROTOCOL, RTPROT_KERNEL);
  const int error = netlink.finish();
  if (error != 0 && error != (type == RTM_NEWRULE ? EEXIST : ENOENT))
    fail(type == RTM_NEWRULE ? "add a routing rule" : "remove a routing rule", error);
}

// Of the single-path routes that lead to a router, and pass the test.
std::set<unsigned> devices_of_routes(auto test) {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETROUTE, NLM_F_DUMP, rtmsg{}); };
  const auto devices = list_whole<unsigned>("list the host's routes", ask, [&](const nlmsghdr& answer, auto& found) {
    const auto find = [&](uint16_t type) { return find_attribute<rtmsg>(answer, type); };
    if (find(RTA_OIF) == nullptr || (find(RTA_GATEWAY) == nullptr && find(RTA_VIA) == nullptr)) return;
    if (test(header_of<rtmsg>(answer), find(RTA_DST))) found.push_back(mnl_attr_get_u32(find(RTA_OIF)));
  });
  return {devices.begin(), devices.end()};
}

}  // namespace

unsigned device_index(const std::string& device) {
  const unsigned index = if_nametoindex(device.c_str());
  if (index == 0 && errno != ENODEV) fail("find " + device);
  if (index == 0) throw Error("there is no network device {}; `ip link` lists them", device);
  return index;
}

std::vector<Address> host_addresses(std::optional<unsigned> device) {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{}); };
  return list_whole<Address>("list the host's addresses", ask, [&](const nlmsghdr& answer, auto& addresses) {
    const auto& header = header_of<ifaddrmsg>(answer);
    const nlattr* own_end = find_attribute<ifaddrmsg>(answer, IFA_LOCAL);  // If so, the other may be the peer's.
    const nlattr* address = own_end != nullptr ? own_end : find_attribute<ifaddrmsg>(answer, IFA_ADDRESS);
    if (header.ifa_index == device.value_or(header.ifa_index) && header.ifa_scope != RT_SCOPE_LINK &&
        is_ip(header.ifa_family) && address != nullptr)
      addresses.push_back(address_in(address));
  });
}

bool has_preferred_ipv6_address(unsigned device) {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET6}); };
  const auto read = [](const nlmsghdr& answer, auto& found) { found.push_back(header_of<ifaddrmsg>(answer)); };
  return std::ranges::any_of(list_whole<ifaddrmsg>("list the host's addresses", ask, read), [&](const ifaddrmsg& own) {
    return own.ifa_index == device && own.ifa_scope == RT_SCOPE_UNIVERSE &&
           (own.ifa_flags & (IFA_F_DEPRECATED | IFA_F_TENTATIVE)) == 0;
  });
}

std::set<unsigned> devices_to_routers() {
  return devices_of_routes([](const rtmsg& /*route*/, const nlattr* /*destination*/) { return true; });
}

std::set<unsigned> devices_with_default_routes() {
  return devices_of_routes([](const rtmsg& route, const nlattr* /*destination*/) { return route.rtm_dst_len == 0; });
}

std::set<unsigned> devices_toward(std::span<const Address> addresses) {
  return devices_of_routes([&](const rtmsg& route, const nlattr* destination) {
    const auto is_covered = [&](const Address& address) {
      return route.rtm_family == family_of(address) &&
             (route.rtm_dst_len == 0 || network_of(address_in(destination), route.rtm_dst_len).contains(address));
    };
    return route.rtm_table == RT_TABLE_MAIN && std::ranges::any_of(addresses, is_covered);
  });
}

bool has_rules_of_its_own(bool ipv4, uint32_t own_table) {
  return std::ranges::any_of(list_rules(), [&](const ListedRule& rule) {
    return rule.family == (ipv4 ? AF_INET : AF_INET6) && rule.table != own_table && !is_standard(rule);
  });
}

// The new rule comes first, so the host is never without one. Linux removes the earliest rule that fits a request.
void pass_local_table(bool ipv4, uint32_t mark, uint32_t mask) {
  const uint8_t family = ipv4 ? AF_INET : AF_INET6;
  for (const ListedRule& plain : list_rules()) {
    if (plain.family != family || plain.table != RT_TABLE_LOCAL || !plain.takes_all) continue;
    change_rule(RTM_NEWRULE, {.family = family, .action = FR_ACT_TO_TBL, .flags = FIB_RULE_INVERT}, RT_TABLE_LOCAL,
                plain.priority, [&](nlmsghdr* request) {
                  mnl_attr_put_u32(request, FRA_FWMARK, mark);
                  mnl_attr_put_u32(request, FRA_FWMASK, mask);
                });
    return change_rule(RTM_DELRULE, {.family = family}, RT_TABLE_LOCAL, plain.priority, [](nlmsghdr*) {});
  }
}

void keep_local(bool ipv4, uint32_t mark, std::span<const Address> addresses, uint32_t own_table) {
  const uint32_t priority = own_table + 1;
  const auto change = [&](uint16_t type, const Address& to) {
    const fib_rule_hdr header{.family = family_of(to), .dst_len = prefix_length(to), .action = FR_ACT_TO_TBL};
    change_rule(type, header, RT_TABLE_LOCAL, priority, [&](nlmsghdr* request) {
      mnl_attr_put_u32(request, FRA_FWMARK, mark);
      mnl_attr_put(request, FRA_DST, to.size(), to.data());
    });
  };
  for (const Address& address : addresses) {
    if (address.is_ipv4() == ipv4) change(RTM_NEWRULE, address);
  }
  for (const ListedRule& rule : list_rules()) {
    const bool is_ours = rule.priority == priority && rule.mark == mark && rule.destination;
    if (is_ours && rule.destination.is_ipv4() == ipv4 && std::ranges::count(addresses, rule.destination) == 0)
      change(RTM_DELRULE, rule.destination);
  }
}

// The rule names `own_table` only to show whose it is.
void pass_captures(const Address& source, uint32_t mark, uint32_t own_table) {
  const std::vector<ListedRule> rules = list_rules();
  const uint32_t priority = std::max(priority_for(source, own_table, rules), 2U) - 1;
  const fib_rule_hdr header{.family = family_of(source), .action = FR_ACT_GOTO};
  const auto describe = [&](nlmsghdr* request) {
    mnl_attr_put_u32(request, FRA_FWMARK, mark);
    mnl_attr_put_u32(request, FRA_GOTO, main_priority);
  };
  change_rule(RTM_NEWRULE, header, own_table, priority, describe);
  for (const ListedRule& rule : rules) {
    if (rule.family == header.family && rule.table == own_table && rule.mark == mark && rule.priority != priority)
      change_rule(RTM_DELRULE, header, own_table, rule.priority, describe);
  }
}

std::optional<std::vector<DefaultWay::Network>> exceptions_to_default_route(bool ipv4, uint32_t own_table) {
  const uint8_t family = ipv4 ? AF_INET : AF_INET6;
  if (has_rules_of_its_own(ipv4, own_table)) return std::nullopt;
  bool has_one_path = true;
  const auto ask = [&](Netlink& netlink) { netlink.begin(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = family}); };
  const auto read = [&](const nlmsghdr& answer, auto& found) {
    const auto find = [&](uint16_t type) { return find_attribute<rtmsg>(answer, type); };
    const auto& route = header_of<rtmsg>(answer);
    if (route.rtm_family != family || route.rtm_table < RT_TABLE_DEFAULT) return;
    if (route.rtm_dst_len != 0) {
      found.push_back(network_of(address_in(find(RTA_DST)), route.rtm_dst_len));
    } else if (route.rtm_src_len != 0 || find(RTA_MULTIPATH) != nullptr || find(RTA_NH_ID) != nullptr ||
               find(RTA_GATEWAY) == nullptr) {
      // A route by source may tell services apart. With no gateway, each destination is its own next hop.
      has_one_path = false;
    }
  };
  auto networks = list_whole<DefaultWay::Network>("list the host's routes", ask, read);
  return has_one_path ? std::optional(std::move(networks)) : std::nullopt;
}

DeviceRouting::DeviceRouting(const std::string& device)
    : device_(device), index_(device_index(device)), netlink_(NETLINK_ROUTE) {}

void DeviceRouting::bring_up(uint32_t mtu, uint32_t queue_length) {
  // A TUN has queues of its own. The default discipline would add 768 unused rings of that length: 25 MB at 4,096.
  // With none at all, TCP would hear of each drop, and it abandons a handshake whose SYN-ACK cannot be sent again.
  const tcmsg root{.tcm_ifindex = static_cast<int>(index_), .tcm_parent = TC_H_ROOT};
  mnl_attr_put_strz(netlink_.begin(RTM_NEWQDISC, add_flags, root), TCA_KIND, "pfifo");
  finish("set the queueing discipline of");

  const ifinfomsg link{.ifi_index = static_cast<int>(index_), .ifi_flags = IFF_UP, .ifi_change = IFF_UP};
  nlmsghdr* request = netlink_.begin(RTM_NEWLINK, NLM_F_ACK, link);
  mnl_attr_put_u32(request, IFLA_MTU, mtu);
  mnl_attr_put_u32(request, IFLA_TXQLEN, queue_length);
  finish("bring up");
}

// The kernel announces a change of group even if it changes nothing, and a gate mends its host at each announcement.
void DeviceRouting::join_group(uint32_t group) {
  if (std::ranges::any_of(list_links(), [&](const Link& link) { return link.index == index_ && link.group == group; }))
    return;
  const ifinfomsg link{.ifi_index = static_cast<int>(index_)};
  mnl_attr_put_u32(netlink_.begin(RTM_NEWLINK, NLM_F_ACK, link), IFLA_GROUP, group);
  finish("set the group of");
}

void DeviceRouting::outrank_ipv4_default(uint32_t table) {
  const rtmsg route{.rtm_family = AF_INET, .rtm_dst_len = 1, .rtm_protocol = RTPROT_STATIC, .rtm_type = RTN_UNICAST};
  for (const Address& half : {Address::of({0}), Address::of({1U << 31})}) {
    nlmsghdr* request = netlink_.begin(RTM_NEWROUTE, add_flags, route);
    mnl_attr_put(request, RTA_DST, half.size(), half.data());
    mnl_attr_put_u32(request, RTA_TABLE, table);
    mnl_attr_put_u32(request, RTA_OIF, index_);
    finish("add a route through");
  }
}

void DeviceRouting::add_address(const Address& address) { edit_address(Edit::add, address); }

void DeviceRouting::edit_address(Edit edit, const Address& address) {
  const bool adds = edit == Edit::add;
  const ifaddrmsg header{family_of(address), prefix_length(address), IFA_F_NODAD, RT_SCOPE_UNIVERSE, index_};
  nlmsghdr* request = netlink_.begin(adds ? RTM_NEWADDR : RTM_DELADDR, adds ? add_flags : NLM_F_ACK, header);
  mnl_attr_put(request, IFA_LOCAL, address.size(), address.data());
  // A deprecated address is never picked as the source of this host's own connections.
  const ifa_cacheinfo lifetimes{.ifa_prefered = 0, .ifa_valid = UINT32_MAX};
  mnl_attr_put(request, IFA_CACHEINFO, sizeof lifetimes, &lifetimes);
  // A route to it in the main table would hide the way to the address's other hosts.
  if (!address.is_ipv4()) mnl_attr_put_u32(request, IFA_FLAGS, IFA_F_NODAD | IFA_F_NOPREFIXROUTE);
  finish(adds ? "add an address to" : "remove an address from", edit);
  if (address.is_ipv4()) return;

  // Linux makes an IPv6 address's route later, in one queue for all namespaces, which can be many seconds behind.
  edit_local_route(edit, {.called = address}, of_address);

  // An address that an older gate added has that route in the main table.
  const rtmsg route{.rtm_family = AF_INET6, .rtm_dst_len = prefix_length(address), .rtm_table = RT_TABLE_MAIN};
  request = netlink_.begin(RTM_DELROUTE, NLM_F_ACK, route);
  mnl_attr_put(request, RTA_DST, address.size(), address.data());
  mnl_attr_put_u32(request, RTA_OIF, index_);
  finish("remove a route through", Edit::remove);
}

// Of IPv4's equal routes the latest is used. IPv6 goes by the metric, and lets only the kernel's have 0.
bool DeviceRouting::edit_local_route(Edit edit, const CallSource& route, uint8_t protocol, std::optional<bool> half) {
  const auto& [called, source] = route;
  const bool adds = edit == Edit::add;
  const rtmsg header{.rtm_family = family_of(called),
                     .rtm_dst_len = prefix_length(called),
                     .rtm_src_len = static_cast<uint8_t>(half ? 1 : 0),
                     .rtm_table = RT_TABLE_LOCAL,
                     .rtm_protocol = protocol,
                     .rtm_scope = RT_SCOPE_HOST,
                     .rtm_type = RTN_LOCAL};
  const uint16_t flags = !adds ? NLM_F_ACK : called.is_ipv4() ? NLM_F_ACK | NLM_F_CREATE : add_flags;
  nlmsghdr* request = netlink_.begin(adds ? RTM_NEWROUTE : RTM_DELROUTE, flags, header);
  mnl_attr_put(request, RTA_DST, called.size(), called.data());
  mnl_attr_put_u32(request, RTA_OIF, index_);
  if (half) {
    const std::array<uint8_t, 16> sources{static_cast<uint8_t>(*half ? 0x80 : 0)};
    mnl_attr_put(request, RTA_SRC, sources.size(), sources.data());
  }
  if (source) mnl_attr_put(request, RTA_PREFSRC, source.size(), source.data());
  if (adds && protocol == of_source) {
    // TCP would size its segments for the loopback, and learns of no narrower way by a local route.
    constexpr uint32_t fits_any_way = 1280;
    nlattr* metrics = mnl_attr_nest_start(request, RTA_METRICS);
    mnl_attr_put_u32(request, RTAX_MTU, fits_any_way);
    mnl_attr_nest_end(request, metrics);
  }
  // If no route is for certain sources, a request to remove one takes any other with the same metric.
  if (protocol == of_source && !called.is_ipv4()) mnl_attr_put_u32(request, RTA_PRIORITY, half ? 2 : 1);
  return finish(adds ? "add a local route on" : "remove a local route from", edit);
}

// Only a route for certain sources beats the one that the kernel makes for a new IPv6 address. It also hides that
// address from all other sources, so there is one for each half of them.
void DeviceRouting::edit_cover(Edit edit, const CallSource& route) {
  if (route.called.is_ipv4()) return;
  const bool first = edit == Edit::remove;  // The lower half has the global addresses, and is never the one left out.
  for (const bool half : {first, !first}) edit_local_route(edit, route, of_source, half);
}

void DeviceRouting::prefer_source(const CallSource& preferred) {
  edit_local_route(Edit::add, preferred, of_source);
  if (preferred.called.is_ipv4() || std::ranges::count(host_addresses(index_), preferred.called) != 0) return;
  try {
    edit_cover(Edit::add, preferred);
  } catch (const Error&) {  // As on a kernel without CONFIG_IPV6_SUBTREES. One half must not stay alone.
    edit_cover(Edit::remove, preferred);
  }
}

void DeviceRouting::prefer_only(std::span<const CallSource> kept) {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETROUTE, NLM_F_DUMP, rtmsg{}); };
  const auto read = [&](const nlmsghdr& answer, auto& found) {
    const auto find = [&](uint16_t type) { return find_attribute<rtmsg>(answer, type); };
    const auto& route = header_of<rtmsg>(answer);
    if (route.rtm_type != RTN_LOCAL || route.rtm_protocol != of_source || find(RTA_DST) == nullptr ||
        find(RTA_OIF) == nullptr || mnl_attr_get_u32(find(RTA_OIF)) != index_) {
      return;
    }
    found.push_back(
        {address_in(find(RTA_DST)), find(RTA_PREFSRC) != nullptr ? address_in(find(RTA_PREFSRC)) : Address{}});
  };
  for (const CallSource& listed : list_whole<CallSource>("list the host's routes", ask, read)) {
    if (std::ranges::count(kept, listed) == 0) {
      edit_cover(Edit::remove, listed);
      edit_local_route(Edit::remove, listed, of_source);
    } else if (!listed.called.is_ipv4() && edit_local_route(Edit::remove, {.called = listed.called}, RTPROT_KERNEL)) {
      edit_cover(Edit::remove, listed);
    }
  }
}

void DeviceRouting::add_link(const Address& own, const Address& peer) {
  const ifaddrmsg header{family_of(own), prefix_length(own), 0, RT_SCOPE_LINK, index_};
  nlmsghdr* request = netlink_.begin(RTM_NEWADDR, add_flags, header);
  mnl_attr_put(request, IFA_LOCAL, own.size(), own.data());
  mnl_attr_put(request, IFA_ADDRESS, peer.size(), peer.data());
  finish("add an address to");
}

void DeviceRouting::capture_to(const Address& destination) {
  const rtmsg route{.rtm_family = family_of(destination),
                    .rtm_dst_len = prefix_length(destination),
                    .rtm_table = RT_TABLE_MAIN,
                    .rtm_protocol = RTPROT_STATIC,
                    .rtm_type = RTN_UNICAST};
  nlmsghdr* request = netlink_.begin(RTM_NEWROUTE, NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE, route);
  mnl_attr_put(request, RTA_DST, destination.size(), destination.data());
  mnl_attr_put_u32(request, RTA_OIF, index_);
  finish("route the service into");
}

void DeviceRouting::capture_from(const SourceRule& rule, uint32_t table) {
  const Address& source = rule.source;
  const rtmsg route{.rtm_family = family_of(source), .rtm_protocol = RTPROT_STATIC, .rtm_type = RTN_UNICAST};
  nlmsghdr* request = netlink_.begin(RTM_NEWROUTE, add_flags, route);
  mnl_attr_put_u32(request, RTA_TABLE, table);
  mnl_attr_put_u32(request, RTA_OIF, index_);
  // Without a gateway, Linux makes a neighbour entry for each IPv6 client, in one locked table that a flood can fill.
  constexpr std::array<uint8_t, 16> link_local{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  if (!source.is_ipv4()) mnl_attr_put(request, RTA_GATEWAY, link_local.size(), link_local.data());
  finish("add a route through");
  edit_rule(Edit::add, rule, table, priority_for(source, table, list_rules()));
}

// A rule goes after its address, and an older rule only once its successor is there.
void DeviceRouting::keep_only(std::span<const SourceRule> kept, uint32_t table) {
  const auto kept_for = [&](const Address& address) { return std::ranges::find(kept, address, &SourceRule::source); };
  for (const Address& address : host_addresses(index_)) {
    if (kept_for(address) == kept.end()) edit_address(Edit::remove, address);
  }
  const std::vector<ListedRule> rules = list_rules();
  for (const ListedRule& listed : rules) {
    if (listed.table != table || !listed.rule.source) continue;
    const auto wanted = kept_for(listed.rule.source);
    const uint32_t priority = priority_for(listed.rule.source, table, rules);
    const auto is_wanted = [&](const ListedRule& other) {
      return other.table == table && other.priority == priority && other.rule == *wanted;
    };
    if (wanted == kept.end() || (!is_wanted(listed) && std::ranges::any_of(rules, is_wanted)))
      edit_rule(Edit::remove, listed.rule, table, listed.priority);
  }
}

void DeviceRouting::edit_rule(Edit edit, const SourceRule& which, uint32_t table, uint32_t priority) {
  const Address& source = which.source;
  const fib_rule_hdr rule{.family = family_of(source), .src_len = prefix_length(source), .action = FR_ACT_TO_TBL};
  change_rule(edit == Edit::add ? RTM_NEWRULE : RTM_DELRULE, rule, table, priority, [&](nlmsghdr* request) {
    // The two are never joined: Linux would then route a packet that a firewall has changed without its ports.
    constexpr fib_rule_port_range ports{1, 65'534};
    if (which.capture == Capture::by_port) mnl_attr_put(request, FRA_SPORT_RANGE, sizeof ports, &ports);
    if (which.capture == Capture::own) mnl_attr_put_strz(request, FRA_IIFNAME, "lo");
    if (which.skipped_group != 0) mnl_attr_put_u32(request, FRA_SUPPRESS_IFGROUP, which.skipped_group);
    mnl_attr_put(request, FRA_SRC, source.size(), source.data());
  });
}

bool DeviceRouting::finish(std::string_view what, Edit edit) {
  const int error = netlink_.finish();
  const bool is_so = edit == Edit::add ? error == EEXIST : error == ENOENT || error == ESRCH || error == EADDRNOTAVAIL;
  if (error != 0 && !is_so) fail(fmt::format("{} {}", what, device_), error);
  return error == 0;
}

}  // namespace hover
