#include "os/net/ipsec.hpp"

#include <arpa/inet.h>
#include <linux/xfrm.h>

#include <algorithm>

#include "os/net/netlink.hpp"

namespace hover {
namespace {

// One for an xfrm device sees only what is routed by that device.
bool demands_something(const nlmsghdr& answer) {
  const auto has = [&](uint16_t type) { return find_attribute<xfrm_userpolicy_info>(answer, type) != nullptr; };
  return !has(XFRMA_IF_ID) && (has(XFRMA_TMPL) || header_of<xfrm_userpolicy_info>(answer).action == XFRM_POLICY_BLOCK);
}

bool selects_udp_to(uint16_t port, const xfrm_selector& selector) {
  return selector.family == AF_INET && (selector.proto == 0 || selector.proto == IPPROTO_UDP) &&
         ((selector.dport ^ htons(port)) & selector.dport_mask) == 0;
}

}  // namespace

IpsecPolicies IpsecPolicies::read(Ipv4 self, uint16_t port) {
  IpsecPolicies found;
  if (!Fd(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_XFRM)) && errno == EPROTONOSUPPORT) return found;
  Netlink netlink(NETLINK_XFRM);
  netlink.begin(XFRM_MSG_GETPOLICY, NLM_F_DUMP, xfrm_userpolicy_id{});
  const int error = netlink.finish([&](const nlmsghdr& answer) {
    const auto& policy = header_of<xfrm_userpolicy_info>(answer);
    if (!selects_udp_to(port, policy.sel) || !demands_something(answer)) return;
    const Network from{{ntohl(policy.sel.saddr.a4)}, policy.sel.prefixlen_s};
    const Network to{{ntohl(policy.sel.daddr.a4)}, policy.sel.prefixlen_d};
    if (policy.dir == XFRM_POLICY_OUT && from.contains(self)) found.sent_.push_back(to);
    if (policy.dir == XFRM_POLICY_IN && to.contains(self)) found.received_.push_back(from);
  });
  if (error != 0) fail("list the IPsec policies", error);
  return found;
}

bool IpsecPolicies::covers(const std::vector<Network>& networks, Ipv4 host) {
  return std::ranges::any_of(networks, [&](const Network& network) { return network.contains(host); });
}

bool IpsecPolicies::covers(const std::vector<Network>& networks, const TrustedHosts& hosts) {
  bool covers_one = false;
  if (!networks.empty()) hosts.for_each([&](Ipv4 host) { covers_one = covers_one || covers(networks, host); });
  return covers_one;
}

}  // namespace hover
