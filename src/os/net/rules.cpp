#include "os/net/rules.hpp"

#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>

#include <algorithm>

#include "os/net/netlink.hpp"

namespace hover {
namespace {

void read_rule(const nlmsghdr& answer, std::vector<Rule>& rules) {
  const auto& header = header_of<fib_rule_hdr>(answer);
  if (header.family != AF_INET && header.family != AF_INET6) return;
  const auto find = [&](uint16_t type) { return find_attribute<fib_rule_hdr>(answer, type); };
  const auto number = [&](uint16_t type) { return find(type) != nullptr ? mnl_attr_get_u32(find(type)) : 0; };
  const auto name = [&](uint16_t type) { return find(type) != nullptr ? mnl_attr_get_str(find(type)) : ""; };
  const auto if_set = [&](uint16_t type) {
    return find(type) != nullptr && number(type) != UINT32_MAX ? std::optional(number(type)) : std::nullopt;
  };
  rules.push_back({.ipv4 = header.family == AF_INET,
                   .table = number(FRA_TABLE),
                   .priority = number(FRA_PRIORITY),
                   .source = address_in(find(FRA_SRC)),
                   .destination = address_in(find(FRA_DST)),
                   .in_device = name(FRA_IIFNAME),
                   .out_device = name(FRA_OIFNAME),
                   .needs_port = find(FRA_SPORT_RANGE) != nullptr,
                   .mark = number(FRA_FWMARK),
                   .is_inverted = (header.flags & FIB_RULE_INVERT) != 0,
                   .skipped_group = if_set(FRA_SUPPRESS_IFGROUP),
                   .skipped_length = if_set(FRA_SUPPRESS_PREFIXLEN),
                   .jumps_to = number(FRA_GOTO)});
}

void change_rule(uint16_t type, const Rule& rule) {
  const bool adds = type == RTM_NEWRULE;
  const auto length = [](const Address& address) { return static_cast<uint8_t>(address ? address.size() * 8 : 0); };
  const fib_rule_hdr header{.family = static_cast<uint8_t>(rule.ipv4 ? AF_INET : AF_INET6),
                            .dst_len = length(rule.destination),
                            .src_len = length(rule.source),
                            .action = static_cast<uint8_t>(rule.jumps_to != 0 ? FR_ACT_GOTO : FR_ACT_TO_TBL),
                            .flags = rule.is_inverted ? FIB_RULE_INVERT : 0U};
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request = netlink.begin(type, adds ? NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL : NLM_F_ACK, header);
  mnl_attr_put_u32(request, FRA_TABLE, rule.table);
  mnl_attr_put_u32(request, FRA_PRIORITY, rule.priority);
  if (rule.source) mnl_attr_put(request, FRA_SRC, rule.source.size(), rule.source.data());
  if (rule.destination) mnl_attr_put(request, FRA_DST, rule.destination.size(), rule.destination.data());
  if (!rule.in_device.empty()) mnl_attr_put_strz(request, FRA_IIFNAME, rule.in_device.c_str());
  if (!rule.out_device.empty()) mnl_attr_put_strz(request, FRA_OIFNAME, rule.out_device.c_str());
  constexpr fib_rule_port_range ports{1, 65'534};
  if (rule.needs_port) mnl_attr_put(request, FRA_SPORT_RANGE, sizeof ports, &ports);
  if (rule.mark != 0) mnl_attr_put_u32(request, FRA_FWMARK, rule.mark);
  if (rule.skipped_group) mnl_attr_put_u32(request, FRA_SUPPRESS_IFGROUP, *rule.skipped_group);
  if (rule.skipped_length) mnl_attr_put_u32(request, FRA_SUPPRESS_PREFIXLEN, *rule.skipped_length);
  if (rule.jumps_to != 0) mnl_attr_put_u32(request, FRA_GOTO, rule.jumps_to);
  // By default systemd-networkd removes every rule that is neither its own nor the kernel's.
  if (adds) mnl_attr_put_u8(request, FRA_PROTOCOL, RTPROT_KERNEL);
  if (const int error = netlink.finish(); error != 0 && error != (adds ? EEXIST : ENOENT))
    fail(adds ? "add a routing rule" : "remove a routing rule", error);
}

}  // namespace

std::vector<Rule> list_rules() {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{}); };
  return list_whole<Rule>("list the routing rules", ask, read_rule);
}

void add_rule(const Rule& rule) { change_rule(RTM_NEWRULE, rule); }
void remove_rule(const Rule& rule) { change_rule(RTM_DELRULE, rule); }

// The table's number, or less if that would come after another's rule. A fixed low one would not do: Linux gives a rule
// with no priority the first one's less one, or else puts it last among those of priority 0, and so would turn the
// order of such rules round.
uint32_t leading_priority(bool ipv4, uint32_t table, std::span<const Rule> rules) {
  uint32_t least = 1;
  uint32_t priority = table;
  for (const Rule& other : rules) {
    if (other.ipv4 != ipv4 || other.table == table || other.priority > table) continue;
    if (other.table == RT_TABLE_LOCAL) {
      least = std::max(least, other.priority);
      priority = table;
    } else if (other.priority > least) {
      priority = std::min(priority, other.priority - 1);
    }
  }
  return priority;
}

}  // namespace hover
