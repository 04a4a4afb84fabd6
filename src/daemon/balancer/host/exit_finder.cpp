#include "daemon/balancer/host/exit_finder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bitset>
#include <set>

#include "daemon/balancer/host/uplinks.hpp"
#include "daemon/balancer/monotonic.hpp"
#include "daemon/host_names.hpp"
#include "os/net/ipsec.hpp"
#include "os/net/traffic_control.hpp"
#include "os/net/xdp.hpp"

namespace hover {

// What one round learns of the host. It asks the kernel each question once.
class ExitFinder::Survey {
 public:
  Survey(std::span<const Link> all, Ipv4 self) : links(all), ipsec(IpsecPolicies::read(self, data_port)) {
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
  IpsecPolicies ipsec;
  std::bitset<Exits::max_gateways> gateways_written;
  std::set<uint64_t> exits_written;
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
  Survey survey(links, tables_.self);
  const bool leaves_tunnels = survey.ipsec.covers_received_from(tables_.trusted);
  pulse_.leaves_tunnels.set(leaves_tunnels ? 1 : 0);
  read_routes(survey.netlink);
  const auto is_covered = [&](const auto& way) { return survey.ipsec.covers_sent_to(way.first); };
  const bool was_under_ipsec = std::exchange(is_under_ipsec_, leaves_tunnels || std::ranges::any_of(ways_, is_covered));
  if (is_under_ipsec_ && !was_under_ipsec) spdlog::info("threads carry the tunnels that an IPsec policy covers");
  write_cards(survey, cards);
  write_next_hops(survey, cards);
  pulse_.link_mtu.set(survey.least_mtu);
}

ExitFinder::Way ExitFinder::find_way(Netlink& netlink, Ipv4 next_hop, std::vector<Hop> listed) const {
  if (listed.size() == 1) return {listed, {listed.front()}};
  Way way{std::move(listed)};
  for (uint32_t path = 0; path < path_count; ++path)
    way.by_path.push_back(hop_for_datagram(netlink, next_hop, data_port, tables_.self, first_path_port + path));
  if (std::ranges::count(way.by_path, way.by_path.front()) == path_count) way.by_path.resize(1);
  return way;
}

void ExitFinder::read_routes(Netlink& netlink) {
  auto known = std::exchange(ways_, {});
  const bool has_changed = changes_.changed();
  for (uint32_t id = 0; id < max_backends; ++id) {
    const Ipv4 next_hop = tables_.route(backend_id(id)).next_hop;
    if (!next_hop || ways_.contains(next_hop)) continue;
    const auto [place, was_known, unused] = ways_.insert(known.extract(next_hop));
    if (was_known && !has_changed) continue;
    std::vector<Hop> listed = listed_hops(netlink, next_hop, tables_.self);
    if (!was_known || listed.empty() || listed != place->second.listed)
      ways_[next_hop] = find_way(netlink, next_hop, std::move(listed));
  }
  // The kernel gives no notice of a change to its hash, so each way is found again in its turn.
  constexpr size_t ways_per_round = 16;
  for (size_t left = std::min(ways_per_round, ways_.size()); left != 0; --left) {
    const auto next = ways_.upper_bound(last_rehashed_);
    auto& [next_hop, way] = next != ways_.end() ? *next : *ways_.begin();
    way = find_way(netlink, last_rehashed_ = next_hop, std::move(way.listed));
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
  bool all_are_routed = !survey.ipsec.covers_any_sent();
  for (const auto& [address, way] : ways_) {
    Exits::NextHop* place = exits.find(address, address);
    if (place == nullptr) {
      place = exits.find(address, {});
      if (place == nullptr) {
        all_are_routed = false;
        continue;
      }
      written_.push_back(address);
    }
    write_way(survey, cards, address, way, *place);
    for (const std::optional<Hop>& hop : way.by_path)
      all_are_routed &= hop && hop->neighbour && hop->neighbour != Address::of(address);
  }
  // A next hop that comes before the next round takes this way too, so it must lead to a router.
  const bool has_one_exit = all_are_routed && cards.size() == 1 && survey.exits_written.size() == 1;
  exits.only_exit.set(has_one_exit ? *survey.exits_written.begin() : 0);

  // A place is freed last, so that it is not given out again while the program may be reading it.
  std::erase_if(written_, [&](Ipv4 address) {
    if (ways_.contains(address)) return false;
    if (Exits::NextHop* place = exits.find(address, address)) place->address.set(0);
    return true;
  });
  for (size_t place = 0; place < gateways_.size(); ++place) {
    if (!survey.gateways_written[place]) gateways_.at(place).reset();
  }
}

void ExitFinder::write_way(Survey& survey, std::span<const Link> cards, Ipv4 address, const Way& way,
                           Exits::NextHop& place) {
  const bool is_clear = !survey.ipsec.covers_sent_to(address);
  const bool has_one_hop = way.by_path.size() == 1;
  uint64_t choices = 0;
  for (uint32_t path = 0; path < path_count && is_clear && !has_one_hop; ++path) {
    if (const std::optional<Hop>& hop = way.by_path[path])
      choices |= place_gateway(survey, cards, address, *hop) << 4 * path;
  }
  // A path finds an Exit all through a change.
  if (choices != 0) place.choices.set(choices);
  write(survey, cards, address, is_clear && has_one_hop ? way.by_path.front() : std::nullopt, place.only);
  place.choices.set(choices);
  place.address.set(address.value);
}

uint64_t ExitFinder::place_gateway(Survey& survey, std::span<const Link> cards, Ipv4 next_hop, const Hop& hop) {
  auto* found = std::find(gateways_.begin() + 1, gateways_.end(), hop);
  if (found == gateways_.end()) found = std::find(gateways_.begin() + 1, gateways_.end(), std::nullopt);
  if (found == gateways_.end()) return 0;
  *found = hop;
  const size_t place = found - gateways_.begin();
  if (!survey.gateways_written[place]) write(survey, cards, next_hop, hop, pulse_.exits.gateways[place]);
  survey.gateways_written[place] = true;
  return place;
}

void ExitFinder::write(Survey& survey, std::span<const Link> cards, Ipv4 next_hop, const std::optional<Hop>& hop,
                       Exits::Neighbour& neighbour) {
  for (size_t card = 0; card < cards.size(); ++card) {
    const Exit way = hop ? exit_by(survey, cards[card], next_hop, *hop) : Exit{};
    survey.exits_written.insert(way.word);
    neighbour.from_card[card].set(way.word);
  }
}

Exit ExitFinder::exit_by(Survey& survey, const Link& card, Ipv4 next_hop, const Hop& hop) {
  if (!hop.neighbour) {
    const bool has_gate = attached_filter({card.index, Side::ingress, gate_filter_priority}) != 0;
    return has_gate && !survey.has_vlans(card) ? Exit::to(card.mac, Exit::own_gate) : Exit{};
  }
  const Link* its_card = card_under(hop.device, survey.links);
  if (its_card == nullptr || !its_card->is_ethernet) return {};
  if (its_card->index != card.index && !survey.takes_redirects(its_card->index)) return {};
  if (hop.neighbour != Address::of(next_hop)) survey.keep_fresh(hop);
  const Link& device = *find_link(survey.links, hop.device);
  const Neighbour* neighbour = survey.neighbour_at(hop);
  const std::optional<uint32_t> outlet = outlet_for(device, *its_card, card);
  if (neighbour == nullptr || !outlet) return {};
  survey.least_mtu = std::min(survey.least_mtu, device.mtu);
  return Exit::to(neighbour->mac, *outlet);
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
