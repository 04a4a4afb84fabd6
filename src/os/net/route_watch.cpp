#include "os/net/route_watch.hpp"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

namespace hover {
namespace {

constexpr int most_notices_per_call = 256;

constexpr uint32_t mask_of(auto... groups) { return ((1U << (groups - 1)) | ...); }

}  // namespace

RouteWatch::RouteWatch()
    : socket_(checked(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE),
                      "open a netlink socket")) {
  const sockaddr_nl groups{
      .nl_family = AF_NETLINK,
      .nl_groups = mask_of(RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV4_RULE, RTNLGRP_IPV6_RULE, RTNLGRP_IPV6_IFADDR,
                           RTNLGRP_TC, RTNLGRP_IPV4_NETCONF, RTNLGRP_IPV6_NETCONF, RTNLGRP_NEXTHOP, RTNLGRP_IPV4_ROUTE,
                           RTNLGRP_IPV6_ROUTE)};
  checked(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups), "watch the routes");
}

// What a notice says does not matter. ENOBUFS means that some were lost.
bool RouteWatch::changed() {
  int notices = 0;
  while (notices < most_notices_per_call && (recv(socket_.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS)) ++notices;
  return !std::exchange(asked_, true) || notices > 0;
}

}  // namespace hover
