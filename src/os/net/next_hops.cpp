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

// `describe` adds to the request.
std::vector<Hop> ask_for_hops(Netlink& netlink, Ipv4 destination, Ipv4 source, unsigned flags, auto describe) {
  const rtmsg header{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32, .rtm_flags = flags};
  nlmsghdr* request = netlink.begin(RTM_GETROUTE, NLM_F_ACK, header);
  mnl_attr_put_u32(request, RTA_DST, htonl(destination.value));
  mnl_attr_put_u32(request, RTA_SRC, htonl(source.value));
  describe(request);
  std::vector<Hop> hops;
  const int error = netlink.finish([&](const nlmsghdr& answer) { hops = hops_in(answer, destination); });
  if (is_shortage(error)) fail("ask for a route", error);
  return hops;
}

}  // namespace

std::vector<Hop> listed_hops(Netlink& netlink, Ipv4 destination, Ipv4 source) {
  return ask_for_hops(netlink, destination, source, RTM_F_FIB_MATCH, [](nlmsghdr* /*request*/) {});
}

// The route's entry has all of its hops, unless it only names a group of them. One is then better than none.
std::vector<Hop> hops_to(Netlink& netlink, Ipv4 destination, Ipv4 source) {
  const std::vector<Hop> hops = listed_hops(netlink, destination, source);
  return !hops.empty() ? hops : ask_for_hops(netlink, destination, source, 0, [](nlmsghdr* /*request*/) {});
}

std::optional<Hop> hop_for_datagram(Netlink& netlink, Ipv4 destination, uint16_t to_port, Ipv4 source,
                                    uint16_t from_port) {
  const std::vector<Hop> hops = ask_for_hops(netlink, destination, source, 0, [&](nlmsghdr* request) {
    mnl_attr_put_u8(request, RTA_IP_PROTO, IPPROTO_UDP);
    mnl_attr_put_u16(request, RTA_SPORT, htons(from_port));
    mnl_attr_put_u16(request, RTA_DPORT, htons(to_port));
  });
  return hops.empty() ? std::nullopt : std::optional(hops.front());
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
