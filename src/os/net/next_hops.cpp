#include "os/net/next_hops.hpp"

#include <arpa/inet.h>
#include <linux/rtnetlink.h>

#include <cstring>

namespace hover {
namespace {

std::vector<Hop> hops_in(const nlmsghdr& answer, Ipv4 destination) {
  const auto& route = header_of<rtmsg>(answer);
  const nlattr* only_device = find_attribute<rtmsg>(answer, RTA_OIF);
  if (route.rtm_type == RTN_LOCAL) return {Hop{}};
  std::vector<Hop> hops;
  const auto add = [&](unsigned device, unsigned flags, const void* attributes, size_t size) {
    const auto find = [&](uint16_t type) { return find_attribute(attributes, size, type); };
    if ((flags & (RTNH_F_DEAD | RTNH_F_LINKDOWN)) != 0 || find(RTA_ENCAP) != nullptr) return;
    Hop& hop = hops.emplace_back(Hop{device, Address::of(destination)});
    if (const nlattr* gateway = find(RTA_GATEWAY)) hop.neighbour = address_in(gateway);
    if (const nlattr* gateway = find(RTA_VIA)) hop.neighbour = address_in(gateway, sizeof(rtvia));
  };
  if (const nlattr* several = find_attribute<rtmsg>(answer, RTA_MULTIPATH)) {
    const auto* first = static_cast<const uint8_t*>(mnl_attr_get_payload(several));
    for (size_t at = 0; at < mnl_attr_get_payload_len(several);) {
      const auto& hop = *reinterpret_cast<const rtnexthop*>(first + at);
      add(hop.rtnh_ifindex, hop.rtnh_flags, first + at + sizeof hop, hop.rtnh_len - sizeof hop);
      at += MNL_ALIGN(hop.rtnh_len);
    }
  } else if (only_device != nullptr) {
    add(mnl_attr_get_u32(only_device), route.rtm_flags, &route + 1, mnl_nlmsg_get_payload_len(&answer) - sizeof route);
  }
  return hops;
}

}  // namespace

// The route's entry has all of its hops, unless it only names a group of them. One is then better than none.
std::vector<Hop> hops_to(Netlink& netlink, Ipv4 destination, Ipv4 source) {
  std::vector<Hop> hops;
  for (const unsigned flags : {unsigned{RTM_F_FIB_MATCH}, 0U}) {
    const rtmsg header{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32, .rtm_flags = flags};
    nlmsghdr* request = netlink.begin(RTM_GETROUTE, NLM_F_ACK, header);
    mnl_attr_put_u32(request, RTA_DST, htonl(destination.value));
    mnl_attr_put_u32(request, RTA_SRC, htonl(source.value));
    const int error = netlink.finish([&](const nlmsghdr& answer) { hops = hops_in(answer, destination); });
    if (is_shortage(error)) fail("ask for a route", error);
    if (!hops.empty()) break;
  }
  return hops;
}

std::vector<Neighbour> list_neighbours() {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETNEIGH, NLM_F_DUMP, ndmsg{}); };
  return list_whole<Neighbour>("list the host's neighbours", ask, [](const nlmsghdr& answer, auto& neighbours) {
    const auto& entry = header_of<ndmsg>(answer);
    const nlattr* mac = find_attribute<ndmsg>(answer, NDA_LLADDR);
    if (mac == nullptr || mnl_attr_get_payload_len(mac) != 6) return;
    Neighbour neighbour{.device = static_cast<unsigned>(entry.ndm_ifindex),
                        .address = address_in(find_attribute<ndmsg>(answer, NDA_DST)),
                        .is_stale = entry.ndm_state == NUD_STALE};
    std::memcpy(&neighbour.mac, mnl_attr_get_payload(mac), 6);
    neighbours.push_back(neighbour);
  });
}

void call_on(Netlink& netlink, const Hop& hop) {
  const ndmsg entry{.ndm_family = static_cast<uint8_t>(hop.neighbour.is_ipv4() ? AF_INET : AF_INET6),
                    .ndm_ifindex = static_cast<int>(hop.device),
                    .ndm_flags = NTF_USE};
  mnl_attr_put(netlink.begin(RTM_NEWNEIGH, NLM_F_ACK | NLM_F_CREATE, entry), NDA_DST, hop.neighbour.size(),
               hop.neighbour.data());
  std::ignore = netlink.finish();  // Its device may have gone. The neighbour then stays unknown, which says enough.
}

}  // namespace hover
