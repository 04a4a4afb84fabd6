#include "os/traffic_control.hpp"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include "os/fd.hpp"
#include "os/netlink.hpp"

namespace hover {
namespace {

nlmsghdr* begin_filter(Netlink& netlink, uint16_t type, uint16_t flags, unsigned device_index, Side side,
                       uint16_t priority) {
  const tcmsg filter{.tcm_ifindex = static_cast<int>(device_index),
                     .tcm_parent = TC_H_MAKE(TC_H_CLSACT, side == Side::ingress ? TC_H_MIN_INGRESS : TC_H_MIN_EGRESS),
                     .tcm_info = uint32_t{priority} << 16 | htons(ETH_P_ALL)};
  nlmsghdr* request = netlink.begin(type, NLM_F_ACK | flags, filter);
  mnl_attr_put_strz(request, TCA_KIND, "bpf");
  return request;
}

}  // namespace

void attach_filter(unsigned device_index, Side side, uint16_t priority, int program_fd) {
  Netlink netlink(NETLINK_ROUTE);
  const tcmsg hooks{.tcm_ifindex = static_cast<int>(device_index),
                    .tcm_handle = TC_H_MAKE(TC_H_CLSACT, 0),
                    .tcm_parent = TC_H_CLSACT};
  mnl_attr_put_strz(netlink.begin(RTM_NEWQDISC, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, hooks), TCA_KIND, "clsact");
  if (const int error = netlink.finish(); error != 0 && error != EEXIST) fail("add traffic-control hooks", error);

  nlmsghdr* request = begin_filter(netlink, RTM_NEWTFILTER, NLM_F_CREATE | NLM_F_EXCL, device_index, side, priority);
  nlattr* options = mnl_attr_nest_start(request, TCA_OPTIONS);
  mnl_attr_put_u32(request, TCA_BPF_FD, program_fd);
  mnl_attr_put_u32(request, TCA_BPF_FLAGS, TCA_BPF_FLAG_ACT_DIRECT);
  mnl_attr_nest_end(request, options);
  if (const int error = netlink.finish()) fail("attach a BPF filter", error);
}

void detach_filters(uint16_t priority) {
  Netlink netlink(NETLINK_ROUTE);
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> devices(if_nameindex(), if_freenameindex);
  if (!devices) fail("list the network devices");
  for (const struct if_nameindex* device = devices.get(); device->if_index != 0; ++device) {
    for (const Side side : {Side::ingress, Side::egress}) {
      begin_filter(netlink, RTM_DELTFILTER, 0, device->if_index, side, priority);
      std::ignore = netlink.finish();  // Most devices have no such filter, and each kernel says so differently.
    }
  }
}

}  // namespace hover
