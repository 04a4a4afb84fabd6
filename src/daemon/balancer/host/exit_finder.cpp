#include "daemon/balancer/host/exit_finder.hpp"

#include <algorithm>
#include <set>

#include "daemon/balancer/host/uplinks.hpp"
#include "daemon/balancer/monotonic.hpp"
#include "daemon/host_names.hpp"
#include "os/net/traffic_control.hpp"
#include "os/net/xdp.hpp"

namespace hover {

// What one round learns of the host. It asks the kernel each question once.
class ExitFinder::Survey {
 public:
  explicit Survey(std::span<const Link> all) : links(all) {
    for (const Neighbour& neighbour : list_neighbours())
      neighbours_.emplace(key_of({neighbour.device, neighbour.address}), neighbour);
  }

  [[nodiscard]] const Neighbour* neighbour_at(const Hop& hop) const {
    const auto found = neighbours_.find(key_of(hop));
    return found != neighbours_.end() ? &found->second : nullptr;
  }

  // The kernel sees nothing of what XDP sends, and may itself have no use for one of a route's gateways.
  void keep_fresh(const Hop& gateway) {
    const Neighbour* known = neighbour_at(gateway);
    if ((known == nullptr || known->is_stale) && called_.insert(key_of(gateway)).second) call_on(netlink, gateway);
  }

  [[nodiscard]] bool takes_redirects(unsigned card) {
    if (!redirects_.contains(card)) redirects_[card] = sends_for_other_devices(card);
    return redirects_[card];
  }

  [[nodiscard]] bool has_vlans(const Link& card) const {
    return std::ranges::any_of(links,
                               [&](const Link& link) { return link.kind == "vlan" && link.below == card.index; });
  }

  std::span<const Link> links;
  mutable Netlink netlink{NETLINK_ROUTE};
  uint32_t least_mtu = UINT32_MAX;  // Of the devices that the Exits use.

 private:
  using Key = std::tuple<unsigned, uint64_t, uint64_t>;
  static Key key_of(const Hop& hop) { return {hop.device, hop.neighbour.head, hop.neighbour.tail}; }

  std::map<Key, Neighbour> neighbours_;
  std::set<Key> called_;
  std::map<unsigned, bool> redirects_;
};

void ExitFinder::follow(std::span<const Link> cards, std::span<const Link> links) {
  Survey survey(links);
  read_routes(survey.netlink);
  write_cards(survey, cards);
  write_next_hops(survey, cards);
  pulse_.link_mtu.set(survey.least_mtu);
}

void ExitFinder::read_routes(Netlink& netlink) {
  auto known = std::exchange(routes_, {});
  if (changes_.changed()) known.clear();
  for (uint32_t id = 0; id < max_backends; ++id) {
    const Ipv4 next_hop = tables_.route(backend_id(id)).next_hop;
    if (!next_hop || routes_.contains(next_hop) || routes_.insert(known.extract(next_hop)).inserted) continue;
    routes_.emplace(next_hop, hops_to(netlink, next_hop, tables_.self));
  }
}

// Nothing unless all of the card's routers are on one of its VLANs.
std::optional<uint32_t> ExitFinder::hello_outlet(const Survey& survey, const Link& card) {
  std::set<unsigned> devices;
  for (const Session& session : pulse_.sessions) {
    if (!session.asked_within(Pulse::session_lifetime_ns, monotonic_ns())) continue;
    const Address router = session.router();
    for (const Link& link : survey.links) {
      if (survey.neighbour_at({link.index, router}) != nullptr) devices.insert(link.index);
    }
    if (!router.is_ipv4()) continue;
    for (const Hop& hop : hops_to(survey.netlink, {load32(router.data())}, tables_.self)) devices.insert(hop.device);
  }
  std::erase_if(devices, [&](unsigned device) {
    const Link* its_card = card_under(device, survey.links);
    return its_card == nullptr || its_card->index != card.index;
  });
  return devices.size() == 1 ? outlet_for(*find_link(survey.links, *devices.begin()), card, card) : std::nullopt;
}

void ExitFinder::write_cards(const Survey& survey, std::span<const Link> cards) {
  for (size_t number = 0; number < Exits::max_cards; ++number) {
    Exits::Card& written = pulse_.exits.cards[number];
    const bool has_vlans = number < cards.size() && survey.has_vlans(cards[number]);
    written.hello_outlet.set(has_vlans ? hello_outlet(survey, cards[number]).value_or(Exits::unknown_outlet)
                                       : Exit::same_card);
    written.has_vlans.set(has_vlans ? 1 : 0);
    written.mac.set(number < cards.size() ? cards[number].mac : 0);
  }
}

void ExitFinder::write_next_hops(Survey& survey, std::span<const Link> cards) {
  Exits& exits = pulse_.exits;
  std::set<uint64_t> chosen;
  bool all_are_routed = true;
  for (const auto& [address, hops] : routes_) {
    Exits::NextHop* place = exits.find(address, address);
    if (place == nullptr) {
      place = exits.find(address, {});
      if (place != nullptr) written_.push_back(address);
    }
    for (size_t card = 0; card < cards.size(); ++card) {
      const Exit way = choose(survey, cards[card], address, hops);
      chosen.insert(way.word);
      if (place != nullptr) place->from_card[card].set(way.word);
    }
    if (place != nullptr) place->address.set(address.value);
    for (const Hop& hop : hops) all_are_routed &= hop.neighbour && hop.neighbour != Address::of(address);
  }
  // A next hop that comes before the next round takes this way too, so it must lead to a router.
  exits.only_exit.set(all_are_routed && cards.size() == 1 && chosen.size() == 1 ? *chosen.begin() : 0);

  // A place is freed last, so that it is not given out again while the program may be reading it.
  std::erase_if(written_, [&](Ipv4 address) {
    if (routes_.contains(address)) return false;
    if (Exits::NextHop* place = exits.find(address, address)) place->address.set(0);
    return true;
  });
}

Exit ExitFinder::choose(Survey& survey, const Link& card, Ipv4 next_hop, std::span<const Hop> hops) {
  std::vector<Exit> by_this_card;
  std::vector<Exit> by_others;
  for (const Hop& hop : hops) {
    if (!hop.neighbour) {
      const bool has_gate = attached_filter({card.index, Side::ingress, gate_filter_priority}) != 0;
      return has_gate && !survey.has_vlans(card) ? Exit::to(card.mac, Exit::own_gate) : Exit{};
    }
    const Link* its_card = card_under(hop.device, survey.links);
    if (its_card == nullptr || !its_card->is_ethernet) continue;
    const bool is_this_card = its_card->index == card.index;
    if (!is_this_card && !survey.takes_redirects(its_card->index)) continue;
    if (hop.neighbour != Address::of(next_hop)) survey.keep_fresh(hop);
    const Link& device = *find_link(survey.links, hop.device);
    const Neighbour* neighbour = survey.neighbour_at(hop);
    const std::optional<uint32_t> outlet = outlet_for(device, *its_card, card);
    if (neighbour == nullptr || !outlet) continue;
    survey.least_mtu = std::min(survey.least_mtu, device.mtu);
    (is_this_card ? by_this_card : by_others).push_back(Exit::to(neighbour->mac, *outlet));
  }
  const std::vector<Exit>& best = by_this_card.empty() ? by_others : by_this_card;
  return best.empty() ? Exit{} : best[next_hop.value % best.size()];
}

// An outlet never changes once it is written. Nothing if there is no room for another.
std::optional<uint32_t> ExitFinder::outlet_for(const Link& device, const Link& its_card, const Link& came_by) {
  if (device.index == came_by.index) return Exit::same_card;
  const OutletKey key{device.mac, device.vlan, its_card.index == came_by.index ? 0 : its_card.index};
  const size_t number = Exit::first_outlet + (std::ranges::find(outlets_, key) - outlets_.begin());
  if (number == Exits::max_outlets) return std::nullopt;
  if (number == Exit::first_outlet + outlets_.size()) {
    outlets_.push_back(key);
    Outlet& outlet = pulse_.exits.outlets[number];
    outlet.mac.set(key.mac);
    outlet.vlan.set(key.vlan);
    outlet.other_card.set(key.other_card);
  }
  return number;
}

}  // namespace hover
