#include "daemon/balancer/host/uplinks.hpp"

#include <sstream>

#include "os/net/host_facts.hpp"
#include "os/net/next_hops.hpp"

namespace hover {
namespace {

void add_once(std::vector<Link>& chosen, const Link* link) {
  if (link != nullptr && link->is_ethernet && find_link(chosen, link->index) == nullptr) chosen.push_back(*link);
}

}  // namespace

const Link* card_under(unsigned device, std::span<const Link> links) {
  const Link* link = find_link(links, device);
  return link != nullptr && link->vlan != 0 ? find_link(links, link->below) : link;
}

std::vector<std::string> named_devices(const NodeOptions& options) {
  std::vector<std::string> names;
  std::istringstream list(options.interface == no_interface ? "" : options.interface);
  for (std::string name; std::getline(list, name, ',');) names.push_back(name);
  return names;
}

std::vector<Link> find_entrances(const NodeOptions& options, std::span<const Link> links) {
  std::vector<Link> entrances;
  const std::vector<std::string> names = named_devices(options);
  for (const std::string& name : names) add_once(entrances, find_link(links, name));
  if (!names.empty()) return entrances;

  Netlink netlink(NETLINK_ROUTE);
  const auto add_ways_to = [&](std::span<const Ipv4> destinations) {
    for (const Ipv4 destination : destinations) {
      for (const Hop& hop : hops_to(netlink, destination, options.address))
        add_once(entrances, find_link(links, hop.device));
    }
  };
  add_once(entrances, find_link(links, device_with(options.address).value_or("")));
  add_ways_to(options.fleet.routers.empty() ? std::span<const Ipv4>(&any_client, 1) : options.fleet.routers);
  add_ways_to(options.fleet.balancers);
  if (entrances.empty()) add_ways_to(options.fleet.controllers);
  return entrances;
}

std::vector<Link> cards_under(std::span<const Link> entrances, std::span<const Link> links) {
  std::vector<Link> cards;
  for (const Link& entrance : entrances) add_once(cards, card_under(entrance.index, links));
  return cards;
}

}  // namespace hover
