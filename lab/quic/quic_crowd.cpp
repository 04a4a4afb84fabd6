#include "lab/quic/quic_crowd.hpp"

#include <netinet/in.h>

#include <cmath>
#include <thread>

#include "lab/check/marks.hpp"
#include "lab/check/spans.hpp"
#include "lab/fleet/child.hpp"
#include "os/sockets/socket.hpp"
#include "packet/udp/datagram.hpp"

namespace hover::lab {
namespace {

constexpr double dials_per_second = 4'000;
constexpr double checks_per_second = 10'000;
constexpr double longest_silence_s = 25;  // Real clients ping before their idle timeout.
constexpr double id_changes_per_message = 0.02;
constexpr size_t most_per_tick = 512;

// They have the last addresses of their router's block, and its ports from 1024 on.
constexpr uint32_t addresses = 64;
constexpr uint32_t first_port = 1024;

}  // namespace

QuicCrowd::QuicCrowd(const RoleSetup& role, const Scenario& scenario)
    : role_(role),
      scenario_(scenario),
      random_(scenario.seed + 1, role.index),
      clients_((scenario.traffic.quic_connections + role.index) / role.plan.routers),
      records_(role.folder.records()) {}

void QuicCrowd::open() {
  awaited_ = std::ssize(clients_);
  for (ordered_ = Phase::running; awaited_ > 0;) std::this_thread::sleep_for(20ms);
}

void QuicCrowd::finish() {
  awaited_ = std::ssize(clients_);
  for (ordered_ = Phase::final_check; awaited_ > 0;) std::this_thread::sleep_for(20ms);
}

void QuicCrowd::rebind(double share) { rebind_share_ = share; }

void QuicCrowd::follow_orders(Micros now) {
  if (const double share = rebind_share_.exchange(0); share > 0) {
    for (Client& client : clients_) client.must_rebind = client.must_rebind || random_.chance(share);
  }
  const Phase ordered = ordered_;
  if (std::exchange(phase_, ordered) == ordered) return;
  const double per_second = (phase_ == Phase::running ? dials_per_second : checks_per_second) / role_.plan.routers;
  for (uint32_t index = 0; index < clients_.size(); ++index) {
    const Micros turn = now + micros(index / per_second);
    if (phase_ == Phase::running) dial(index, turn);
    clients_[index].is_awaited = true;
    if (phase_ == Phase::final_check && clients_[index].asked_at == 0) wake_at(index, turn);
  }
}

FlowId QuicCrowd::new_flow(bool ipv6) {
  const uint64_t number = flows_++;
  const uint32_t tail = client_block(role_.index, true) + client_block_size - 1 - number % addresses;
  return flow_id(ipv6, tail, first_port + number / addresses % (UINT16_MAX - first_port));
}

void QuicCrowd::dial(uint32_t index, Micros now) {
  const TrafficPlan& traffic = scenario_.traffic;
  Client& client = clients_[index];
  const uint64_t call = uint64_t{index} << 32 | static_cast<uint32_t>(remix(++calls_ << 16 | role_.index));
  const FlowId flow = new_flow(random_.chance(traffic.ipv6_share));
  const double life_s = -traffic.mean_lifetime_s * std::log(1 - random_.fraction());
  client = {.model = {call, true},
            .call = {.at = now, .flow = flow},
            .flow = flow,
            .hangs_up_at = traffic.mean_lifetime_s > 0 ? now + micros(life_s) : end_of_time,
            .is_awaited = client.is_awaited};
  wake_at(index, now);
}

void QuicCrowd::wake_at(uint32_t index, Micros time) { alarms_.emplace(clients_[index].due = time, index); }

void QuicCrowd::tick(Micros now, const std::function<void(Bytes&)>& send) {
  follow_orders(now);
  for (size_t done = 0; done < most_per_tick && !alarms_.empty() && alarms_.top().first <= now; ++done) {
    const auto [time, index] = alarms_.top();
    alarms_.pop();
    if (clients_[index].due == time && !clients_[index].is_over) act(index, now, send);
  }
}

void QuicCrowd::act(uint32_t index, Micros now, const std::function<void(Bytes&)>& send) {
  Client& client = clients_[index];
  if (client.asked_at != 0 && now - client.asked_at > client_patience) return end(index, Ending::gave_up, now);
  if (client.asked_at == 0 && client.model.is_settled()) {
    if (now >= client.hangs_up_at && phase_ == Phase::running) return end(index, Ending::hung_up, now);
    if (std::exchange(client.must_rebind, false)) {
      client.flow = new_flow(is_ipv6(client.flow));
      client.model.note_new_address();
      ++client.call.rebindings;
    } else if (random_.chance(id_changes_per_message)) {
      client.model.change_id();
    }
  }
  if (client.asked_at == 0) client.asked_at = now;
  Bytes packet = build_udp(client_address(client.flow), port_of(client.flow), service_address(is_ipv6(client.flow)),
                           vip_port, client.model.send().write(QuicSender::client));
  const Micros timeout = 100 * one_millisecond + 2 * micros(scenario_.traffic.rtt_ms.high / 1000);
  wake_at(index, now + (timeout << std::min<uint8_t>(client.repeats++, 4)));
  send(packet);
}

bool QuicCrowd::take(ByteView bytes, FlowId flow, Micros now) {
  Packet packet;
  if (address_tail_of(flow) % client_block_size < client_block_size - addresses ||
      !parse_udp(bytes.data(), bytes.data() + bytes.size(), std::ssize(bytes), packet)) {
    return false;
  }
  const std::optional<ModelPacket> reply = ModelPacket::read(bytes.subspan(packet.payload_at));
  const uint32_t index = reply ? reply->call >> 32 : UINT32_MAX;
  if (index >= clients_.size() || packet.source != service_address(is_ipv6(flow))) return true;
  Client& client = clients_[index];
  if (client.is_over || flow != client.flow) return true;
  const bool was_open = client.model.is_open();
  if (!client.model.take(*reply)) {
    if (reply->kind != QuicKind::initial) end(index, Ending::other_server, now);
    return true;
  }
  client.call.backend = client.model.server();
  if (client.asked_at == 0) return true;
  const Micros wait = now - client.asked_at - round_trip_us(scenario_.traffic.rtt_ms, scenario_.seed, flow);
  client.call.longest_wait = std::max(client.call.longest_wait, wait);
  client.asked_at = client.repeats = 0;
  if (!client.model.is_open()) return wake_at(index, now), true;
  if (!was_open) client.call.connected_at = now;
  if (phase_ == Phase::final_check) return end(index, Ending::hung_up, now), true;
  stop_awaiting(client);
  const TrafficPlan& traffic = scenario_.traffic;
  const double gap_s = 2 * static_cast<double>(traffic.quic_connections) / traffic.quic_packets_per_s;
  wake_at(index, now + micros(std::min(gap_s, longest_silence_s) * random_.fraction()));
  return true;
}

void QuicCrowd::end(uint32_t index, Ending ending, Micros now) {
  Client& client = clients_[index];
  client.call.ended_at = now;
  client.call.ending = ending;
  records_.write(client.call);
  stop_awaiting(client);
  client.is_over = true;
  if (phase_ == Phase::running) dial(index, now);
}

void QuicCrowd::stop_awaiting(Client& client) {
  if (std::exchange(client.is_awaited, false)) --awaited_;
}

// It answers another server's packet in its own name, much as a real one may with a stateless reset.
void serve_quic(uint32_t own_address) {
  // A wildcard's replies need a route, though the gate turns them aside.
  run_tool({"ip", "-6", "-batch", "-"},
           "address replace fd00::1/128 dev lo\nroute replace default via fe80::1 dev eth0\n"
           "neighbour replace fe80::1 lladdr 02:00:00:00:00:01 dev eth0\n");
  const Fd server(checked(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  set_option(server.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(server.get(), SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20);
  const sockaddr_in6 any{.sin6_family = AF_INET6, .sin6_port = htons(vip_port)};
  checked(bind(server.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), "bind the service's UDP port");
  for (std::array<uint8_t, 2048> buffer{};;) {
    sockaddr_in6 peer{};
    socklen_t size = sizeof peer;
    const ssize_t length =
        recvfrom(server.get(), buffer.data(), buffer.size(), 0, reinterpret_cast<sockaddr*>(&peer), &size);
    const auto packet = ModelPacket::read(std::span(buffer).first(std::max<ssize_t>(length, 0)));
    if (!packet) continue;
    const ModelPacket stranger{QuicKind::one_rtt, packet->call, own_address};
    const Bytes reply = packet->reply_from(own_address).value_or(stranger).write(QuicSender::server);
    sendto(server.get(), reply.data(), reply.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&peer), size);
  }
}

}  // namespace hover::lab
