#include "lab/wire/forwarder.hpp"

#include <fcntl.h>
#include <netinet/ip.h>
#include <unistd.h>

#include <thread>

#include "bpf/frame.hpp"
#include "fleet/base/ports.hpp"
#include "lab/check/marks.hpp"
#include "lab/fleet/steady_time.hpp"
#include "lab/wire/upgrade/first_greeting.hpp"
#include "os/sockets/socket.hpp"
#include "os/wait.hpp"
#include "packet/hash.hpp"
#include "packet/tunnel.hpp"
#include "packet/udp/datagram.hpp"

namespace hover::lab {
namespace {

// Rounds are no shorter than this, so that a busy router works in batches and is not woken for each packet.
constexpr Duration shortest_round = 250us;
// A router that is behind takes replies first. Losing one wastes all the work that led to it, and both ends retransmit.
constexpr int reply_batches_per_round = 16;
// But its rounds are then long, and with a single batch in each the clients' queue would grow to many seconds.
constexpr int client_batches_per_round = 12;
constexpr Duration greetings_every = 1ms;
constexpr Duration probes_every = 20ms;
constexpr Duration fakes_every = 2ms;
constexpr Duration linked_fakes_every = 10ms;  // Fewer orders, since each is a packet in the tunnel.
constexpr int bundle_buffer_bytes = 32 << 20;  // After a machine has stalled, a second's replies come at once.
constexpr Duration tally_every = 100ms;
// Real clients have clocks of their own. Ours share the kernel's, which rounds a timer of 10 s to a step of this
// length, so that thousands of keepalives leave at one instant. Each is held for a random part of the step.
constexpr Duration keepalive_step = 256ms;
// Probes repeat, because an overloaded balancer sheds a SYN that it has not seen before.
constexpr uint32_t probe_flows = 32;

Duration longest_delay(const Scenario& scenario) {
  return std::chrono::microseconds(micros(scenario.traffic.rtt_ms.high / 1000));
}

// Calls `read` while it says that there may be more, so many times at most. Returns its last word.
bool repeat(int times, auto read) {
  while (read()) {
    if (--times == 0) return true;
  }
  return false;
}

bool due(Instant& next, Duration period, Instant now) {
  if (now < next) return false;
  next = now + period;
  return true;
}

}  // namespace

Forwarder::Forwarder(const RoleSetup& role, const Scenario& scenario)
    : role_(role),
      scenario_(scenario),
      address_(address_of({NodeKind::router, role.index})),
      random_(scenario.seed, address_),
      loss_(scenario.traffic.loss),
      data_socket_(Ipv4{address_}, data_port),
      bundle_socket_(Ipv4{address_}, bundle_port),
      control_socket_(Ipv4{address_}, control_port),
      hello_socket_(Ipv4{address_}, bfd::multihop_port),
      uplink_(role.plan, address_),
      now_(steady_now()),
      neighbours_(std::chrono::milliseconds(scenario.fleet.hello_ms)),
      upward_(longest_delay(scenario), now_),
      downward_(longest_delay(scenario), now_),
      keepalives_(keepalive_step, now_),
      watch_(role.folder.records(), 2 * scenario.traffic.connections / role.plan.routers),
      losses_(role.folder.records()),
      ecmp_changes_(role.folder.records()),
      tallies_(role.folder.records()),
      hindrances_(role.folder.records()) {
  // For the replies that the return path steers here from another router's address.
  set_option(data_socket_.fd(), IPPROTO_IP, IP_TRANSPARENT, 1, "make a socket transparent");
  if (role.plan.machines > 1) set_option(bundle_socket_.fd(), SOL_SOCKET, SO_RCVBUFFORCE, bundle_buffer_bytes);
  // As a network does for its own control packets, the fabric's queues let hellos pass the clients' packets and floods.
  set_option(hello_socket_.fd(), IPPROTO_IP, IP_TOS, IPTOS_PREC_INTERNETCONTROL | IPTOS_LOWDELAY);
  for (const int tun : {with_timestamps_fd, without_timestamps_fd}) {
    checked(fcntl(tun, F_SETFL, O_NONBLOCK), "use the phones' TUN device");
  }
  if (scenario.traffic.light_share > 0) light_ = std::make_unique<LightLink>(address_, LightLink::router_end);
  write_ecmp(role.folder, role.index, {});
  lag_.note_emptied(now_);
}

void Forwarder::run(const std::stop_token& stop) {
  const Duration gathering = role_.plan.routers_gathering(scenario_.traffic);
  while (!stop.stop_requested()) {
    now_ = steady_now();
    longest_lag_ = std::max(longest_lag_, lag_.at(now_));
    if (due(next_greetings_, greetings_every, now_)) {
      hear_greetings();
      exchange_hellos();
      regroup();
    }
    if (due(next_probes_, probes_every, now_)) send_probes();
    if (due(next_fakes_, role_.plan.machines > 1 ? linked_fakes_every : fakes_every, now_)) order_fakes();
    if (due(next_tally_, tally_every, now_)) write_tally();
    if (due(next_hindrance_, 1s, now_)) write_hindrance();

    release_held();
    serve_quic_clients();

    bool more = repeat(reply_batches_per_round, [&] { return read_gates(); });
    more |= role_.plan.machines > 1 && read_bundles();
    for (const int tun : {with_timestamps_fd, without_timestamps_fd}) {
      more |= repeat(client_batches_per_round, [&] { return read_clients(tun); });
    }
    more |= serve_light_clients();
    if (more) continue;
    lag_.note_emptied(now_);
    std::this_thread::sleep_until(now_ + std::max<Duration>(shortest_round, gathering));
    // Each packet that ends this wait costs its sender an interrupt.
    const bool holding = !upward_.empty() || !downward_.empty();
    if (holding && gathering > 0s) continue;
    wait_readable({data_socket_.fd(), bundle_socket_.fd(), with_timestamps_fd, without_timestamps_fd},
                  holding ? 1ms : 2ms);
  }
  write_tally();
  write_hindrance();
}

void Forwarder::release_held() {
  keepalives_.release(now_, [&](auto bytes) {
    const Parsed parsed = *parse_client_packet(bytes, Way::from_client);
    if (watch_.is_keepalive(parsed.packet, parsed.flow)) return send_to_balancer(bytes, parsed);
    --client_packets_;  // The client has spoken meanwhile, and so would not have sent it.
  });
  uplink_.flush();
  upward_.release(now_, [&](auto bytes) {
    watch_.expect(rising_.emplace_back(bytes, *parse_client_packet(bytes, Way::from_client)).second.flow);
  });
  for (const auto& [bytes, parsed] : rising_) take_from_client(bytes, parsed);
  rising_.clear();
  uplink_.flush();
  downward_.release(now_, [&](auto bytes) { send_to_client(bytes, parse_client_packet(bytes, Way::to_client)->flow); });
}

std::optional<Forwarder::Parsed> Forwarder::parse_client_packet(ByteView bytes, Way way) {
  Parsed parsed;
  const bool sound = parse(bytes.data(), bytes.data() + bytes.size(), parsed.packet) == Drop::none;
  parsed.is_segment = sound && parsed.packet.kind == PacketKind::segment;
  Packet udp;
  const bool is_datagram = !sound && parse_udp(bytes.data(), bytes.data() + bytes.size(), std::ssize(bytes), udp) &&
                           udp.kind == PacketKind::datagram;
  if (is_datagram) parsed.packet = udp;
  // Like a real router, it reads ports only from a whole segment or datagram, and passes on what it cannot read.
  if (!parsed.is_segment && !is_datagram) parsed.packet.source_port = parsed.packet.destination_port = 0;
  const auto flow = id_of(way == Way::from_client ? parsed.packet.inbound_flow() : parsed.packet.outbound_flow());
  if (!flow) return std::nullopt;
  parsed.flow = *flow;
  return parsed;
}

void Forwarder::hear_greetings() {
  for (size_t count = batch_size; count == batch_size;) {
    count = received_.receive(control_socket_);
    for (size_t i = 0; i < count; ++i) {
      std::optional<Greeting> greeting = untagged_greeting(received_.bytes(i));
      const auto received = greeting ? std::nullopt : peek(received_.bytes(i));
      if (const auto* status = received ? std::get_if<Status>(&received->message) : nullptr)
        greeting = status->greeting;
      if (greeting && greeting->role == Role::balancer) {
        neighbours_.heard(received_.source(i).value, greeting->ready);
      }
    }
  }
}

void Forwarder::exchange_hellos() {
  for (size_t count = batch_size; count == batch_size;) {
    count = received_.receive(hello_socket_);
    for (size_t i = 0; i < count; ++i) {
      bfd::Control answer;
      if (received_.bytes(i).size() == bfd::control_size && bfd::read(received_.bytes(i).data(), answer)) {
        neighbours_.heard(received_.source(i).value, answer);
      }
    }
  }
  for (const auto& [balancer, hello] : neighbours_.tick(now_)) {
    std::array<uint8_t, bfd::control_size> bytes{};
    bfd::write(bytes.data(), hello);
    hellos_out_.add(Ipv4{balancer}, bfd::multihop_port, bytes);
    hellos_out_.flush();
  }
}

void Forwarder::regroup() {
  EcmpGroup next{scenario_.fleet.ecmp, Random(scenario_.seed, rehashes_).next(), neighbours_.members()};
  if (next == group_) return;
  std::vector<uint32_t> changed;
  std::ranges::set_symmetric_difference(group_.members, next.members, std::back_inserter(changed));
  for (const uint32_t balancer : changed) {
    const bool member = std::ranges::binary_search(next.members, balancer);
    ecmp_changes_.write({micros(role_.clock.at(now_)), balancer, member ? 1U : 0U});
  }
  group_ = std::move(next);
  // A disk can take long, and this is the very moment whose waits the lab measures.
  ecmp_writer_ = std::jthread([this, members = group_.members, earlier = std::move(ecmp_writer_)]() mutable {
    if (earlier.joinable()) earlier.join();
    write_ecmp(role_.folder, role_.index, members);
  });
}

// With no events there is no change to time, and the probes would be most of what a lone gate is sent.
void Forwarder::send_probes() {
  if (role_.index != 0 || !role_.plan.checked || scenario_.events.empty()) return;
  probe_serial_ = (probe_serial_ + 1) % probe_flows;
  for (const uint32_t balancer : group_.members) {
    const Bytes probe = build_probe(balancer, probe_serial_);
    uplink_.add(balancer, remix(probe_serial_), probe);
    uplink_.flush();
  }
}

void Forwarder::add_flood(const Flood& flood) {
  const std::scoped_lock lock(floods_mutex_);
  floods_.push_back(flood);
}

void Forwarder::order_fakes() {
  const std::scoped_lock lock(floods_mutex_);
  for (Flood& flood : floods_) {
    const std::vector<FakeOrder> orders = flood.take_due(micros(role_.clock.at(now_)), group_.members);
    for (const FakeOrder& order : orders) {
      if (order.balancer == 0) {
        fakes_ += static_cast<int32_t>(order.count);
        continue;
      }
      const Node maker{NodeKind::operator_host, role_.plan.machine_of(host_at(order.balancer).value())};
      orders_out_.add(Ipv4{address_of(maker)}, fake_orders_port,
                      {reinterpret_cast<const uint8_t*>(&order), sizeof order});
    }
    orders_out_.flush();
  }
  std::erase_if(floods_, [](const Flood& flood) { return flood.is_over(); });
}

void Forwarder::write_tally() {
  const int32_t sent = std::max(client_packets_, 0);
  if (sent == 0 && fakes_ == 0) return;
  client_packets_ -= sent;
  tallies_.write({micros(role_.clock.at(now_)), static_cast<uint32_t>(sent), std::exchange(fakes_, 0)});
}

// No packet has been held for longer than the router has gone without emptying all its queues.
void Forwarder::write_hindrance() {
  const uint32_t drops = data_socket_.drops() + bundle_socket_.drops() + control_socket_.drops() +
                         hello_socket_.drops() + (light_ ? light_->drops() : 0);
  const uint32_t overflowed = drops - std::exchange(socket_drops_, drops);
  hindrances_.write({.at = micros(role_.clock.at(now_)),
                     .machine = static_cast<uint32_t>(role_.plan.machine),
                     .place = Hindrance::Place::routers,
                     .dropped = overflowed + std::exchange(failed_writes_, 0),
                     .longest_hold = micros(std::exchange(longest_lag_, {}))});
}

bool Forwarder::read_clients(int tun) {
  size_t count = 0;
  for (; count < batch_size; ++count) {
    const std::span<uint8_t> buffer = tun_buffers_[count];
    const ssize_t size = read(tun, buffer.data(), buffer.size());
    if (size <= 0) break;
    admit(buffer.first(size));
  }
  uplink_.flush();
  return count == batch_size;
}

bool Forwarder::serve_light_clients() {
  if (!light_) return false;
  light_->flush();
  for (size_t count = 0; count < client_batches_per_round * batch_size;) {
    const auto& packets = light_->receive();
    if (packets.empty()) return false;
    for (const std::span<uint8_t> packet : packets) admit(packet);
    uplink_.flush();
    count += packets.size();
  }
  return true;
}

void Forwarder::serve_quic_clients() {
  std::vector<Bytes> sent;  // The uplink does not copy them.
  quic_.tick(micros(role_.clock.at(now_)), [&](Bytes& packet) { admit(sent.emplace_back(std::move(packet))); });
  uplink_.flush();
}

void Forwarder::admit(std::span<uint8_t> bytes) {
  const auto parsed = parse_client_packet(bytes, Way::from_client);
  if (!parsed) return;
  ++client_packets_;
  if (lose(parsed->flow)) return;
  if (const Duration delay = one_way(parsed->flow); delay > 0s) {
    upward_.hold(bytes, now_ + delay);
  } else {
    take_from_client(bytes, *parsed);
  }
}

bool Forwarder::read_gates() {
  const size_t count = received_.receive(data_socket_);
  for (size_t i = 0; i < count; ++i) take_from_gate(received_.bytes(i), received_.source(i).value);
  pass_on_replies();
  return count == batch_size;
}

bool Forwarder::read_bundles() {
  const size_t count = received_.receive(bundle_socket_);
  for (size_t i = 0; i < count; ++i) {
    const std::span<uint8_t> bundle = received_.bytes(i);
    for_each_packet(bundle, [&](ByteView part) {
      const std::span<uint8_t> packet = bundle.subspan(part.data() - bundle.data(), part.size());
      if (packet.size() > outer_size) take_from_gate(packet.subspan(outer_size), load32(&packet[12]));
    });
    pass_on_replies();
  }
  return count == batch_size;
}

void Forwarder::take_from_gate(std::span<uint8_t> bytes, uint32_t sender) {
  const std::optional<Node> host = host_at(sender);
  const bool is_relayed = host && host->kind == NodeKind::balancer && bytes.size() >= 40;
  if (is_relayed) sender = take_marked_sender(bytes.data());
  const auto parsed = parse_client_packet(bytes, Way::to_client);
  if (!parsed) return turn_back(bytes);
  if (lose(parsed->flow)) return;
  watch_.expect(parsed->flow);
  replies_.push_back({bytes, *parsed, sender});
}

// What a host of the fleet sends to the service's address goes to a balancer, as a client's packet does.
void Forwarder::turn_back(ByteView bytes) {
  Packet packet;
  if (parse(bytes.data(), bytes.data() + bytes.size(), packet) != Drop::none) return;
  if (!is_in_vip_block(packet.destination)) return;
  const FlowId flow = flow_id(!packet.destination.is_ipv4(), 0, packet.source_port);
  if (const uint32_t balancer = group_.pick(flow)) uplink_.add(balancer, remix(flow), bytes);
  uplink_.flush();
}

void Forwarder::pass_on_replies() {
  for (const auto& [bytes, parsed, backend] : replies_) {
    if (parsed.is_segment)
      watch_.to_client(bytes.data(), parsed.packet, parsed.flow, backend, micros(role_.clock.at(now_)));
    if (const Duration delay = one_way(parsed.flow); delay > 0s) {
      downward_.hold(bytes, now_ + delay);
    } else {
      send_to_client(bytes, parsed.flow);
    }
  }
  replies_.clear();
}

void Forwarder::take_from_client(std::span<uint8_t> bytes, const Parsed& parsed) {
  if (!parsed.is_segment || !watch_.is_keepalive(parsed.packet, parsed.flow)) return send_to_balancer(bytes, parsed);
  keepalives_.hold(bytes, now_ + std::chrono::duration_cast<Duration>(keepalive_step * random_.fraction()));
}

void Forwarder::send_to_balancer(std::span<uint8_t> bytes, const Parsed& parsed) {
  const uint32_t balancer = group_.pick(parsed.flow);
  if (parsed.is_segment) {
    const Micros sent_at = micros(role_.clock.at(now_ - one_way(parsed.flow)));
    watch_.from_client(bytes.data(), parsed.packet, parsed.flow, balancer, sent_at, micros(role_.clock.at(now_)));
  }
  if (balancer != 0) uplink_.add(balancer, remix(parsed.flow), bytes);
}

void Forwarder::send_to_client(ByteView bytes, FlowId flow) {
  if (quic_.take(bytes, flow, micros(role_.clock.at(now_)))) return;
  const uint32_t tail = address_tail_of(flow);
  if (light_ && light_->has_heard(worker_of_client(tail))) return light_->add(worker_of_client(tail), bytes);
  const bool timestamps = tail < client_block(static_cast<int>(router_of_client(tail)), false);
  if (write(timestamps ? with_timestamps_fd : without_timestamps_fd, bytes.data(), bytes.size()) < 0) ++failed_writes_;
}

bool Forwarder::lose(FlowId flow) {
  if (!random_.chance(loss_)) return false;
  // By the present time: the packet may have been sent after this turn began.
  losses_.write({micros(role_.clock.now()), flow});
  return true;
}

Duration Forwarder::one_way(FlowId flow) const {
  return std::chrono::microseconds(round_trip_us(scenario_.traffic.rtt_ms, scenario_.seed, flow) / 2);
}

}  // namespace hover::lab
