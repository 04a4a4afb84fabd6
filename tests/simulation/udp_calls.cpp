#include "simulation/udp_calls.hpp"

#include "packet/gate/udp/table.hpp"
#include "packet/udp/datagram.hpp"

namespace hover::sim {
namespace {

using lab::ModelPacket;

constexpr size_t most_calls = 200;
constexpr Duration patience_to_connect = 10s;
constexpr Duration nat_rest = UdpRecord::fresh_s * 1s + 2s;

std::pair<Packet, std::optional<ModelPacket>> read(ByteView bytes) {
  Packet packet;
  if (!parse_udp(bytes.data(), bytes.data() + bytes.size(), std::ssize(bytes), packet)) return {};
  return {packet, ModelPacket::read(bytes.subspan(packet.payload_at))};
}

}  // namespace

UdpCalls::UdpCalls(World& world, Fleet& fleet) : world_(world), fleet_(fleet), dice_(world.plan.keys.flow.first, 63) {}

void UdpCalls::start() {
  dial();
  watch();
}

void UdpCalls::dial() {
  if (is_ending_ || calls_.size() == most_calls) return;
  const Address address = *parse_address(dice_.chance(0.5) ? "198.51.100.77" : "2001:db8:77::1");
  const Instant now = world_.time.now();
  calls_.push_back({{calls_.size(), dice_.chance(0.7)}, address, next_port_++, now, now});
  speak(calls_.size() - 1);
  world_.time.after(dice_.spell(world_.plan.length / 8), [this] { dial(); });
}

void UdpCalls::speak(size_t index) {
  Call& call = calls_[index];
  const Instant now = world_.time.now();
  if (!call.client.is_open() && now > call.began + patience_to_connect) call.is_released = true;
  if (call.is_released && now > call.heard + patience_to_connect) return;
  if (call.client.is_quic() && call.client.is_settled() && !is_ending_) {
    if (dice_.chance(0.1)) {
      rebind(call);
    } else if (dice_.chance(0.1)) {
      ++world_.tally["QUIC IDs changed"];
      call.client.change_id();
    }
  }
  send(call.address, call.port, call.client.send());
  const bool waits = !call.client.is_open() || is_ending_ || call.client.sent() > call.client.answered() + 1;
  const Duration longest = std::min<Duration>(world_.plan.longest_silence / 5, 25s);
  world_.time.after(waits ? 400ms : 100ms + dice_.spell(longest), [this, index] { speak(index); });
}

void UdpCalls::rebind(Call& call) {
  const Instant now = world_.time.now();
  const bool reuses = !left_ports_.empty() && now > left_ports_.front().second + nat_rest;
  ++world_.tally[reuses ? "QUIC clients rebound to another's port" : "QUIC clients rebound"];
  left_ports_.emplace_back(call.port, now);
  call.port = reuses ? left_ports_.front().first : next_port_++;
  if (reuses) left_ports_.erase(left_ports_.begin());
  call.client.note_new_address();
}

void UdpCalls::send(const Address& from, uint16_t port, const ModelPacket& packet) {
  const Service& service = world_.plan.fleet.service;
  const uint16_t called = packet.kind == QuicKind::invalid ? plain_udp_port : quic_port;
  world_.time.trace("datagram call {} sends kind {} serial {} id {} from port {}", packet.call,
                    static_cast<int>(packet.kind), packet.serial, packet.id, port);
  fleet_.router.carry_datagram({from, port, called},
                               lab::build_udp(from, port, from.is_ipv4() ? service.ipv4 : service.ipv6, called,
                                              packet.write(QuicSender::client)));
}

void UdpCalls::forge() {
  ModelPacket fake{dice_.one_of({QuicKind::initial, QuicKind::invalid}), dice_.next() | uint64_t{1} << 63};
  const Address from = *parse_address("203.0.113.9");
  const auto port = static_cast<uint16_t>(dice_.between(1, UINT16_MAX));
  send(from, port, fake);
  fake.kind = dice_.one_of({QuicKind::handshake, QuicKind::one_rtt});
  fake.call = ~dice_.below(1000);
  world_.time.after(dice_.spell(200ms), [=, this] { send(from, port, fake); });
}

// Any packet of plain UDP can be a first one, so a balancer that cannot hear of a flow's claim or reach its gate places
// it anew.
bool UdpCalls::may_move(const Call& call) const {
  const Instant now = world_.time.now();
  const uint32_t home = number_of({call.client.server()});
  const Duration age = now - call.began;
  // watch() may not yet have seen a deadline or a forced removal.
  return call.is_released || world_.changes.may_close_all({call.client.server()}) ||
         !world_.survey.keeps_up.at(home).has_lasted(age, now) || !world_.survey.reached.at(home).has_lasted(age, now);
}

Bytes UdpCalls::serve(Ipv4 backend, ByteView packet) {
  const auto [headers, sent] = read(packet);
  if (!sent) return {};
  world_.time.trace("datagram call {} serial {} reaches {}", sent->call, sent->serial, backend);
  const std::optional<ModelPacket> reply = sent->reply_from(backend.value);
  if (sent->call < calls_.size()) {
    Call& call = calls_[sent->call];
    const bool was_dialled = std::ranges::count(call.dialled, backend) != 0;
    if (sent->server == 0 && !was_dialled) {
      world_.changes.took_syn(backend, 0);
      call.dialled.push_back(backend);
    }
    if (!reply && was_dialled) {
      ++world_.tally["datagrams at a second server that had answered their call"];
      if (!call.client.is_quic()) call.is_released = true;
    } else if (!reply && !call.client.is_quic() && may_move(call)) {
      ++world_.tally["datagrams of plain flows that were placed anew"];
      call.is_released = true;
    } else if (!reply) {
      throw Violation(3, "a datagram of call {} has reached {}, and its server is {}", sent->call, backend,
                      Ipv4{sent->server});
    }
  }
  if (!reply) return {};
  return lab::build_udp(headers.destination, headers.destination_port, headers.source, headers.source_port,
                        reply->write(QuicSender::server));
}

void UdpCalls::take_reply(ByteView packet) {
  const auto [headers, reply] = read(packet);
  if (!reply || reply->call >= calls_.size()) return;
  Call& call = calls_[reply->call];
  const bool was_open = call.client.is_open();
  if (headers.destination_port != call.port || !call.client.take(*reply)) return;
  if (!call.is_released) call.heard = world_.time.now();
  if (!was_open && call.client.is_open())
    ++world_.tally[call.client.is_quic() ? "QUIC connections" : "plain UDP flows"];
}

void UdpCalls::watch() {
  const Instant now = world_.time.now();
  for (Call& call : calls_) {
    for (const BackendNode& node : fleet_.backends) {
      if (node.address().value != call.client.server()) continue;
      const bool has_crashed = !node.has_been_on_since(call.began);
      const bool was_idle = now > call.heard + UdpRecord::idle_s * 1s - 5s;
      if (has_crashed || was_idle || world_.changes.may_close_all(node.address())) call.is_released = true;
    }
  }
  world_.time.after(20ms, [this] { watch(); });
}

void UdpCalls::begin_final_check() {
  is_ending_ = true;
  for (Call& call : calls_) call.must_pass = call.client.sent();
}

std::optional<Violation> UdpCalls::find_unanswered() const {
  for (size_t index = 0; index < calls_.size(); ++index) {
    const Call& call = calls_[index];
    if (!call.is_released && call.client.answered() <= call.must_pass)
      return Violation(1, "datagram call {} fails the final check", index);
  }
  return std::nullopt;
}

}  // namespace hover::sim
