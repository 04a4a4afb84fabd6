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
// Of a route's hops it prefers one on the card that a frame came by. Where XDP cannot follow, it leaves no Exit.
class ExitFinder {
 public:
  ExitFinder(const Tables& tables, Pulse& pulse) : tables_(tables), pulse_(pulse) {}

  // `cards` are those that have the program or may get it, and no more than Exits::max_cards. Throws Error.
  void follow(std::span<const Link> cards, std::span<const Link> links);

 private:
  class Survey;

  struct OutletKey {
    uint64_t mac;
    uint32_t vlan;
    uint32_t other_card;

    friend bool operator==(const OutletKey&, const OutletKey&) = default;
  };

  void read_routes(Netlink& netlink);
  void write_cards(const Survey& survey, std::span<const Link> cards);
  void write_next_hops(Survey& survey, std::span<const Link> cards);
  [[nodiscard]] std::optional<uint32_t> hello_outlet(const Survey& survey, const Link& card);
  [[nodiscard]] Exit choose(Survey& survey, const Link& card, Ipv4 next_hop, std::span<const Hop> hops);
  [[nodiscard]] std::optional<uint32_t> outlet_for(const Link& device, const Link& its_card, const Link& came_by);

  const Tables& tables_;
  Pulse& pulse_;
  RouteWatch changes_;
  std::map<Ipv4, std::vector<Hop>> routes_;  // To each next hop of the tables.
  std::vector<Ipv4> written_;
  std::vector<OutletKey> outlets_;  // From Exit::first_outlet on.
};

}  // namespace hover
