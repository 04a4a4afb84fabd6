#include "lab/bench/whole_path/scripted_clients.hpp"

#include "bpf/frame.hpp"
#include "lab/bench/running_gate.hpp"
#include "os/net/routing.hpp"
#include "os/sockets/socket.hpp"
#include "os/wait.hpp"
#include "packet/tcp/stamp.hpp"
#include "packet/udp/offer.hpp"

namespace hover::lab {
namespace {

using namespace site;

constexpr uint32_t first_client = 0x6440'0000;
constexpr uint32_t most_clients = 1 << 22;
constexpr uint32_t message_size = 100;
constexpr Duration short_rest = 100us;

Flow flow_of_client(uint32_t id) {
  const Address ipv6{0x0100'b80d'0120, uint64_t{__builtin_bswap32(first_client + id)} << 32};  // In 2001:db8:1::/48.
  return {id % 2 == 0 ? Address::of({first_client + id}) : ipv6, static_cast<uint16_t>(remix(id) | 0x8000), port};
}

// Returns where the next header goes.
uint8_t* write_ip_header(uint8_t* ip, const Address& client, uint8_t protocol, uint32_t size) {
  const Address to = client.is_ipv4() ? Address::of(service) : service_ipv6;
  uint8_t* end = std::copy_n(to.data(), to.size(), std::copy_n(client.data(), to.size(), ip + (to.is_ipv4() ? 12 : 8)));
  if (to.is_ipv4()) {
    store32(ip, 0x4500'0014 + size);
    store32(ip + 4, 0x4000);  // Don't fragment.
    store16(ip + 8, 64 << 8 | protocol);
    seal_ipv4_header(ip, 20);
  } else {
    ip[0] = 0x60;
    store32(ip + 4, size << 16 | protocol << 8 | 64);
  }
  return end;
}

}  // namespace

ScriptedClients::ScriptedClients(const std::string& device, SentFrames& replies, bool tunnelled,
                                 std::optional<FlowKey> stamp_key)
    : replies_(replies),
      tunnelled_(tunnelled),
      stamp_key_(stamp_key),
      raw_(checked(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "open a packet socket")),
      far_end_{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(device_index(device))} {
  set_option(raw_.get(), SOL_SOCKET, SO_SNDBUFFORCE, 16 << 20);
  flush();  // Sets the clock.
}

ScriptedClients::Id ScriptedClients::add(State state) {
  if (clients_.size() == most_clients) throw Error("the phones' addresses have run out; ask for fewer rounds");
  clients_.push_back({.state = state, .sent = static_cast<uint32_t>(remix(~clients_.size()))});
  return clients_.size() - 1;
}

ScriptedClients::Id ScriptedClients::call(uint32_t count) {
  for (uint32_t i = 0; i < count; ++i) emit(add(State::calling), tcp::syn);
  pending_ += count;
  settle();
  return clients_.size() - count;
}

ScriptedClients::Id ScriptedClients::call_by_quic(uint32_t count) {
  for (uint32_t i = 0; i < count; ++i) emit_quic(add(State::quic), true);
  settle();
  return clients_.size() - count;
}

void ScriptedClients::say(Id id, Request request) {
  if (clients_[id].state == State::quic) return emit_quic(id, false);
  clients_[id].awaited =
      request == Request::download ? ChatServer::bulk_size : (request == Request::two_echoes ? 2 : 1) * message_size;
  emit(id, tcp::ack | tcp::psh, message_size, request);
  ++pending_;
}

void ScriptedClients::hang_up(Id id) {
  clients_[id].state = State::closing;
  emit(id, tcp::fin | tcp::ack);
  ++pending_;
}

void ScriptedClients::fake(uint8_t flags) {
  emit(add(State::faking), flags);
  ++(flags == tcp::syn ? pending_ : strays_);
}

void ScriptedClients::upload(Id id, uint32_t segments) {
  while (segments-- > 0) emit(id, segments == 0 ? tcp::ack | tcp::psh : tcp::ack, segment_size, Request::upload);
}

uint32_t ScriptedClients::room_in_segments(Id id) const {
  const Client& client = clients_[id];
  return std::max(static_cast<int32_t>(client.acked + client.window - client.sent), 0) / segment_size;
}

void ScriptedClients::relay(ByteView balancers_datagram) {
  uint8_t* ip = new_frame(outer_size + balancers_datagram.size(), true);
  write_outer_headers(ip, balancer, backend, {}, balancers_datagram.size());
  std::ranges::copy(balancers_datagram, ip + outer_size);
}

uint8_t* ScriptedClients::new_frame(uint32_t size, bool ipv4) {
  constexpr std::array<uint8_t, 12> addresses = {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2};
  if (queued_ == most_queued) flush();
  Bytes& frame = frames_.at(queued_++);
  frame.assign(ethernet_size + size, 0);
  std::ranges::copy(addresses, frame.begin());
  store16(&frame[12], ipv4 ? ethertype_ipv4 : ethertype_ipv6);
  return &frame[ethernet_size];
}

// Returns where its `size` bytes go.
uint8_t* ScriptedClients::new_packet(Id id, uint8_t protocol, uint32_t size, const Label& label) {
  const Address client = flow_of_client(id).client;
  const uint32_t length = (client.is_ipv4() ? 20 : 40) + size;
  uint8_t* ip = new_frame((tunnelled_ ? tunnel_overhead : 0) + length, client.is_ipv4() || tunnelled_);
  if (tunnelled_) {
    write_outer_headers(ip, far_balancer, backend, {remix(id)}, label_size + length);
    write_label(ip + outer_size, label, client.is_ipv4());
    ip += tunnel_overhead;
  }
  return write_ip_header(ip, client, protocol, size);
}

// The echo of an Initial gives the client its own source ID, as if it were the server's.
void ScriptedClients::emit_quic(Id id, bool opens) {
  constexpr uint32_t size = 8 + message_size;
  const Flow flow = flow_of_client(id);
  const UdpOffer offer{opens ? Fit::none : Fit::sure};
  uint8_t* header = new_packet(id, protocol::udp, size, {.evidence = Evidence::tracked, .attempt = offer.pack()});
  store32(header, flow.client_port << 16 | quic_port);
  store16(header + 4, size);
  header[8] = opens ? 0xc0 : 0x40;
  if (opens) header[12] = 1, header[13] = header[22] = 8;
  store(header + (opens ? 23 : 9), remix(id + 1));
  const uint32_t addresses_size = 2 * flow.client.size();
  const uint16_t sum = checksum(add_words(protocol::udp + size, header - addresses_size, addresses_size + size));
  store16(header + 6, sum != 0 ? sum : UINT16_MAX);
  clients_[id].awaited = message_size;
  ++pending_;
}

// The options are Linux's.
void ScriptedClients::emit(Id id, uint8_t flags, uint32_t payload, Request request) {
  Client& client = clients_[id];
  const Flow flow = flow_of_client(id);
  const bool opens = flags == tcp::syn;
  const uint32_t ip_size = flow.client.is_ipv4() ? 20 : 40;
  const uint32_t size = (opens ? 40 : 32) + payload;
  uint8_t* header = new_packet(id, protocol::tcp, size, {.evidence = opens ? Evidence::table : Evidence::stamp});
  store32(header, flow.client_port << 16 | port);
  store32(header + 4, client.sent);
  store32(header + 8, client.received);
  store32(header + 12, (size - payload) / 4 << 28 | flags << 16 | (opens ? 64'240 : 700));
  if (opens) {
    store32(header + 20, 0x0204'0000 + 1440 - ip_size);
    store32(header + 36, 0x0103'0308);
  }
  uint8_t* timestamp = header + (opens ? 24 : 20);
  store32(timestamp, opens ? 0x0402'080a : 0x0101'080a);
  store32(timestamp + 4, clock_ms_);
  store32(timestamp + 8, client.echo);
  std::fill_n(header + size - payload, payload, static_cast<uint8_t>(request));
  const uint32_t addresses_size = 2 * flow.client.size();
  store16(header + 16, checksum(add_words(protocol::tcp + size, header - addresses_size, addresses_size + size)));
  client.sent += payload + ((flags & (tcp::syn | tcp::fin)) != 0 ? 1 : 0);
}

void ScriptedClients::flush() {
  std::array<iovec, most_queued> parts{};
  std::array<mmsghdr, most_queued> messages{};
  for (size_t i = 0; i < queued_; ++i) {
    parts.at(i) = {frames_.at(i).data(), frames_.at(i).size()};
    messages.at(i) = {
        {.msg_name = &far_end_, .msg_namelen = sizeof far_end_, .msg_iov = &parts.at(i), .msg_iovlen = 1}};
  }
  for (size_t sent = 0, tries = 0; sent < queued_; ++tries) {
    if (tries == 10'000) fail("send the phones' frames");
    if (tries != 0) std::this_thread::sleep_for(short_rest);
    sent += std::max(sendmmsg(raw_.get(), &messages.at(sent), queued_ - sent, 0), 0);
  }
  queued_ = 0;
  clock_ms_ = now().time_since_epoch() / 1ms;
}

void ScriptedClients::take(const SentFrame& reply) {
  const Id id = reply.client - first_client;
  if (reply.flags == 0 && strays_ != 0) --strays_;
  if (reply.flags == 0 || id >= clients_.size() || clients_[id].state == State::idle) return;
  if (reply.flags == SentFrame::datagram) {
    pending_ -= std::exchange(clients_[id].awaited, 0) != 0 ? 1 : 0;
    return;
  }
  if ((reply.flags & tcp::rst) != 0) throw Error("a backend reset a phone");
  if (stamp_key_ && !Stamp::is_one(reply.timestamp, hash_flow(*stamp_key_, flow_of_client(id))) && reply.timestamp != 0)
    throw Error("a gate sent a reply with no stamp");
  (reply.flags & tcp::syn) != 0 ? take_syn_ack(id, reply) : take_segment(id, reply);
}

void ScriptedClients::take_syn_ack(Id id, const SentFrame& reply) {
  Client& client = clients_[id];
  if (client.state >= State::open || reply.ack != client.sent) return;
  const State state = client.state == State::calling ? State::open : State::idle;
  client = {state, reply.scale, client.sent, reply.ack, reply.window, reply.seq + 1, reply.timestamp};
  if (state == State::open) emit(id, tcp::ack);
  --pending_;
}

// A client acknowledges every second segment.
void ScriptedClients::take_segment(Id id, const SentFrame& reply) {
  Client& client = clients_[id];
  if (after(reply.seq, client.received)) throw Error("a backend skipped some bytes");
  if (reply.seq != client.received) return;
  if (reply.payload > client.awaited) throw Error("a backend sent too much");
  client.echo = reply.timestamp;
  client.acked = reply.ack;
  client.window = reply.window << client.scale;
  client.awaited -= reply.payload;
  if (reply.payload != 0 && client.awaited == 0) --pending_;
  for (uint32_t left = reply.payload; left != 0;) {
    const uint32_t step = std::min(left, 2 * (segment_size + (id % 2 == 0 ? 20 : 0)));
    client.received += step;
    left -= step;
    if (client.awaited != message_size || reply.payload != message_size) emit(id, tcp::ack);
  }
  if ((reply.flags & tcp::fin) == 0) return;
  if (client.state != State::closing) throw Error("a backend hung up");
  ++client.received;
  emit(id, tcp::ack);
  client.state = State::idle;
  --pending_;
}

void ScriptedClients::take_replies() {
  for (; std::atomic_ref(replies_.ring[taken_ % SentFrames::size].serial) == taken_ + 1; ++taken_)
    take(replies_.ring[taken_ % SentFrames::size]);
  // After a flood, a gate repeats SYN-ACKs while the other backends have their turns.
  if (const uint32_t written = std::atomic_ref(replies_.written); written - taken_ > SentFrames::size)
    taken_ = written - SentFrames::size / 2;
}

void ScriptedClients::await(const std::function<bool()>& done) {
  flush();
  for (const Instant deadline = now() + 10s; !done(); take_replies()) {
    if (now() > deadline) throw Error("a backend left {} phones waiting", pending_ + strays_);
    std::this_thread::sleep_for(short_rest);
  }
}

void ScriptedClients::settle() {
  await([&] { return pending_ + strays_ == 0; });
}

}  // namespace hover::lab
