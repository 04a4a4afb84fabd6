#pragma once

#include <map>
#include <optional>
#include <span>

#include "bpf/balancer/pulse.hpp"
#include "os/net/links.hpp"
#include "os/net/next_hops.hpp"
#include "os/net/route_watch.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Keeps the XDP program's Exits the same as the host's routes and neighbours, so that packets go the way that polls do.
// Of a route's hops, each path takes the one that the kernel picks for that path's probes, so none goes untested. Where
// XDP cannot follow, as under an IPsec policy, it leaves no Exit.
class ExitFinder {
 public:
  ExitFinder(const Tables& tables, Pulse& pulse) : tables_(tables), pulse_(pulse) {}

  // `cards` are those that have the program or may get it, and no more than Exits::max_cards. Throws Error.
  void follow(std::span<const Link> cards, std::span<const Link> links);

  // Whether a policy leaves some of the tunnels to the kernel, and so to the threads.
  [[nodiscard]] bool is_under_ipsec() const { return is_under_ipsec_; }

 private:
  class Survey;

  struct OutletKey {
    uint64_t mac;
    uint32_t vlan;
    uint32_t other_card;

    friend bool operator==(const OutletKey&, const OutletKey&) = default;
  };

  struct Way {
    std::vector<Hop> listed;
    std::vector<std::optional<Hop>> by_path;  // Only one if all paths have the same.
  };

  [[nodiscard]] Way find_way(Netlink& netlink, Ipv4 next_hop, std::vector<Hop> listed) const;
  void read_routes(Netlink& netlink);
  void write_cards(const Survey& survey, std::span<const Link> cards);
  void write_next_hops(Survey& survey, std::span<const Link> cards);
  [[nodiscard]] std::optional<uint32_t> hello_outlet(const Survey& survey, const Link& card);
  void write_way(Survey& survey, std::span<const Link> cards, Ipv4 address, const Way& way, Exits::NextHop& place);
  // Its place among Exits::gateways, or zero if there is none left.
  [[nodiscard]] uint64_t place_gateway(Survey& survey, std::span<const Link> cards, Ipv4 next_hop, const Hop& hop);
  void write(Survey& survey, std::span<const Link> cards, Ipv4 next_hop, const std::optional<Hop>& hop,
             Exits::Neighbour& neighbour);
  [[nodiscard]] Exit exit_by(Survey& survey, const Link& card, Ipv4 next_hop, const Hop& hop);
  [[nodiscard]] std::optional<uint32_t> outlet_for(const Link& device, const Link& its_card, const Link& came_by);

  const Tables& tables_;
  Pulse& pulse_;
  RouteWatch changes_;
  std::map<Ipv4, Way> ways_;  // To each next hop of the tables.
  Ipv4 last_rehashed_;
  std::array<std::optional<Hop>, Exits::max_gateways> gateways_;
  bool is_under_ipsec_ = false;
  std::vector<Ipv4> written_;
  std::vector<OutletKey> outlets_;  // From Exit::first_outlet on.
};

}  // namespace hover
