#include "simulation/plan.hpp"

#include "fleet/base/text.hpp"
#include "fleet/messages/messages.hpp"

namespace hover::sim {
namespace {

std::vector<Ipv4> hosts(uint32_t first, uint32_t count) {
  std::vector<Ipv4> addresses;
  while (addresses.size() < count) addresses.push_back(host(first + addresses.size()));
  return addresses;
}

const Service own_media{*parse_address("192.0.2.11"), *parse_address("2001:db8::11"), {media_port}};

}  // namespace

uint32_t called_at(const Address& address) { return own_media.has_address(address) ? called_name(address) : 0; }

Plan::Plan(const Settings& settings, Dice& dice)
    : sabotage(settings.sabotage), partition(settings.partition), sick_paths(settings.sick_paths) {
  const bool brief = settings.length == Duration{};
  fleet.service = {*parse_address("192.0.2.10"), *parse_address("2001:db8::10"), {first_port}};
  drain_deadline = brief ? dice.between(2, 8) * 1s : 10min;
  fleet.drain_deadline = drain_deadline / (sabotage == Sabotage::hasty_deadline ? 2 : 1);
  fleet.routers = {router_address};
  fleet.controllers = hosts(3, dice.between(2, 3));
  fleet.balancers = hosts(10, dice.between(2, 4));
  fleet.tracked_connections = dice.one_of({4, 1000});  // The smaller evicts all the time.
  fleet.fleet_connections = 1000;
  node_file = fleet;
  if (dice.chance(0.5)) node_file.drain_deadline = dice.one_of<Duration>({1s, 1h});
  if (dice.chance(0.3)) node_file.service = {};
  keys = {{dice.next(), dice.next()}, {ControlKey{{9}}}, {verifying_key(signing)}};
  backends = hosts(20, dice.between(3, 6));

  const int stretch = dice.chance(0.03) ? 4 : 1;  // For what only a fault of half a minute shows.
  length = brief ? stretch * dice.between(6s, 18s) : settings.length;
  fault_gap = brief ? dice.one_of<Duration>({1s, 3s, 8s}) : 4min;
  longest_fault = brief ? stretch * 12s : 3min;
  change_gap = brief ? dice.one_of<Duration>({2s, 6s, 20s}) : 40min;
  longest_silence = brief ? 20s : 45min;
  const double share_of_troubles = brief ? dice.one_of({0.15, 0.4, 1.0}) : 1.0;
  for (uint8_t kind = 0; kind <= static_cast<uint8_t>(Trouble::flood); ++kind) {
    if (dice.chance(share_of_troubles)) troubles.push_back(static_cast<Trouble>(kind));
  }
  // These three do harm only in a coincidence, which the tests have no time to wait for.
  if (sabotage == Sabotage::trusting_gate) {
    troubles = {Trouble::bad_internet, Trouble::deaf_server, Trouble::flood};
    fault_gap = 1s;
  }
  if (sabotage == Sabotage::lone_controller) troubles = {Trouble::cut_from_control};
  if (sabotage == Sabotage::forgetful_boot) {
    troubles = {Trouble::backend_crash, Trouble::balancer_blackout, Trouble::controller_blackout,
                Trouble::cut_from_control};
    fault_gap = 1s;  // So about one seed in 150 has that coincidence.
    change_gap = 2s;
  }

  clients = dice.between(16, 40);
  gate_rows = dice.one_of({1, 64});
  notice_room = dice.one_of({2, 4096});
  socket_room = dice.one_of({32, 256});
  xdp = dice.chance(0.7);
  const uint64_t kind_of_host = Dice(keys.flow.first, 1).below(6);  // Drawn apart, so that seeds keep their plans.
  firewalls = kind_of_host < 3;
  follows_rfc_1337 = dice.chance(0.3);
  gates_come_late = dice.chance(0.2);
  host_cookies = kind_of_host == 0 && !gates_come_late;
  middleboxes = dice.one_of({false, true});
  stamps = dice.chance(0.6);
  switches_stamps = dice.chance(0.3);
  changes_settings = dice.chance(0.3);
  loses_store = dice.chance(0.1);
  is_mid_upgrade = dice.chance(0.15);
  least_round = dice.one_of<Duration>({0s, 0s, 1200ms, Poll::longest_round});
  deaths = settings.deaths;
  if (deaths) {
    troubles.insert(troubles.end(), troubles.size() / 2 + 1, Trouble::backend_crash);
    fault_gap = std::min<Duration>(fault_gap, 3s);
    middleboxes = true;
  }
  moves_sockets = settings.moves;
  has_udp = settings.udp;
  if (has_udp) {
    fleet.udp_ports = {{quic_port, Protocol::quic}, {plain_udp_port, Protocol::udp}};
    is_mid_upgrade = false;
  }
  has_services = settings.services;
  if (has_services) draw_services(dice);
  if (settings.endpoints) draw_endpoints(dice);
  balances = sabotage == Sabotage::none && Dice(keys.flow.first, 36).chance(0.25);
  if (!partition && !sick_paths) return;
  balances = false;
  least_round = {};
  changes_settings = false;  // Or some clients would dial a port that nobody has opened.
  longest_silence = 4s;
}

void Plan::draw_services(Dice& dice) {
  backends = hosts(20, dice.between(4, 7));
  media = dice.chance(0.3) ? fleet.service : own_media;
  media.ports[0] = media.ipv4 == own_media.ipv4 && dice.chance(0.5) ? first_port : media_port;
  gates_come_late = changes_settings = false;
}

void Plan::draw_endpoints(Dice& dice) {
  gates_come_late = is_mid_upgrade = false;
  const size_t nodes = dice.between(1, 3);
  for (size_t place = nodes; place < backends.size(); ++place) {
    Endpoint endpoint{backends[dice.below(nodes)]};
    for (int serial = 0; number_of(endpoint.member()) != number_of(backends[place]); ++serial)
      endpoint.netns = endpoint.name = fmt::format("pod-{}", serial);
    endpoints[backends[place] = endpoint.member()] = endpoint;
  }
}

}  // namespace hover::sim
