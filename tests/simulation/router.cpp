#include "simulation/router.hpp"

#include "packet/checksum.hpp"
#include "packet/tcp/reply_probe.hpp"
#include "packet/udp/datagram.hpp"
#include "simulation/udp_calls.hpp"

namespace hover::sim {
namespace {

constexpr Duration hold_time = 300ms;
constexpr uint16_t first_client_port = 10'000;

// Cuts an IPv4 packet in two, after its TCP header's first sixteen bytes.
std::array<Bytes, 2> fragments_of(const Bytes& packet, uint16_t identification) {
  constexpr ptrdiff_t header_size = 20;
  constexpr ptrdiff_t first_size = 16;
  std::array pieces = {Bytes(packet.begin(), packet.begin() + header_size + first_size), packet};
  pieces[1].erase(pieces[1].begin() + header_size, pieces[1].begin() + header_size + first_size);
  for (Bytes& piece : pieces) {
    store16(&piece[2], piece.size());
    store16(&piece[4], identification);
    store16(&piece[6], &piece == pieces.data() ? 0x2000 : first_size / 8);
    seal_ipv4_header(piece.data(), header_size);
  }
  return pieces;
}

}  // namespace

Router::Router(World& shared)
    : Process(shared, router_address), channel_(router_address, shared.plan.keys.control, shared.dice.next()) {
  while (clients_.size() < world.plan.clients) {
    clients_.emplace_back(world, first_client_port + clients_.size() * Client::ports_each,
                          [this](const Segment& segment) { carry_in(segment); });
  }
}

std::vector<Ipv4> Router::members() const {
  std::vector<Ipv4> ready;
  for (const auto& [balancer, until] : ready_until_) {
    if (world.time.now() < until) ready.push_back(balancer);
  }
  return ready;
}

void Router::receive(Port port, Ipv4 source, Bytes& bytes) {
  if (port == Port::control) {
    const auto received = channel_.receive(source, bytes);
    if (const auto* greeting = received ? part_of(received->message, &Status::greeting) : nullptr) {
      ready_until_[received->from] = world.time.now() + (greeting->ready ? hold_time : 0ms);
    }
    return send(Port::control, channel_.take_outgoing());
  }
  if (names_udp(bytes.data()))
    return cross_internet(0, [this, packet = std::move(bytes)] { world.udp->take_reply(packet); });
  const Incoming reply(bytes);
  if (is_reply_probe(reply)) return spread(reply.inbound_flow(), std::move(bytes));
  const uint16_t client_port = reply.destination_port;
  if (client_port < first_client_port) return;
  Client& client = clients_.at((client_port - first_client_port) / Client::ports_each);
  cross_internet(client_port, [&client, packet = std::move(bytes)] { client.receive(packet); });
}

void Router::cross_internet(uint16_t client_port, const Action& arrive) {
  const Duration latency = 1ms + remix(client_port) % 60 * 1ms;
  world.internet.carry(world.dice, [&](Duration delay) { world.time.after(latency + delay, arrive); });
}

void Router::carry_in(const Segment& segment) {
  const Flow flow{segment.source, segment.source_port, segment.destination_port};
  const Bytes packet = build_segment(segment);
  if (world.time.tracing()) world.trace_packet("phone sends", {}, Incoming(packet));
  if (!segment.source.is_ipv4() || !world.dice.chance(0.01)) {
    return cross_internet(flow.client_port, [this, flow, packet] { spread(flow, packet); });
  }
  ++world.tally["packets sent in fragments"];
  Flow hashed = flow;
  for (const Bytes& piece : fragments_of(packet, ++identification_)) {
    cross_internet(flow.client_port, [this, hashed, piece] { spread(hashed, piece); });
    hashed = {flow.client};  // Only the first has the ports.
  }
}

void Router::carry_datagram(const Flow& flow, Bytes packet) {
  cross_internet(flow.client_port, [this, flow, packet = std::move(packet)] { spread(flow, packet); });
}

void Router::forge(uint8_t flags) {
  if (world.udp != nullptr) world.udp->forge();
  Dice& dice = world.dice;
  Segment fake{.source = *parse_address("203.0.113.9"),
               .destination = world.plan.fleet.service.ipv4,
               .source_port = static_cast<uint16_t>(dice.between(1, first_client_port - 1)),
               .destination_port = world.plan.fleet.service.ports[0],
               .seq = static_cast<uint32_t>(dice.next()),
               .ack = static_cast<uint32_t>(dice.next()),
               .flags = flags};
  if (dice.chance(0.5)) fake.timestamp = {1, static_cast<uint32_t>(dice.next())};
  spread({fake.source, fake.source_port, fake.destination_port}, build_segment(fake));
}

void Router::spread(const Flow& flow, Bytes packet) {
  if (const Ipv4 balancer = next_hop(flow)) world.network.send(address(), balancer, Port::data, std::move(packet));
}

Ipv4 Router::next_hop(const Flow& flow) const {
  const std::vector<Ipv4> ready = members();
  return ready.empty() ? Ipv4{} : ready[hash_flow(key_, flow).bits % ready.size()];
}

}  // namespace hover::sim
