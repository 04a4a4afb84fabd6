#include "simulation/server_kernel.hpp"

namespace hover::sim {
namespace {

using State = TcpSocket::State;

constexpr int syn_ack_retries = 20;         // About a minute, as Linux takes.
constexpr int flooded_syn_ack_retries = 2;  // 7 s.
constexpr int data_retries = 280;           // About fifteen minutes, likewise.
constexpr Duration cookie_period = 60s;

// A cookie's SYN-ACK keeps the connection's options in the low bits of its timestamp.
constexpr uint32_t option_mask = 0x3f;
constexpr uint32_t option_bits = 0x17;

}  // namespace

ServerKernel::ServerKernel(World& world, Ipv4 address, Device device)
    : world_(world), address_(address), device_(std::move(device)), secret_{world.dice.next(), world.dice.next()} {}

void ServerKernel::receive(ByteView packet) {
  const Incoming in(packet);
  world_.trace_packet("kernel gets", address_, in);
  world_.calls.reached_kernel(in, address_);
  const auto found = sockets_.find(in.inbound_flow());
  if (found == sockets_.end()) return listen(in, std::nullopt);

  TcpSocket& socket = found->second.socket;
  const State before = socket.state();
  if (before == State::time_wait && in.opens() && socket.yields_to(in)) {
    ++world_.tally["5-tuples reused in TIME_WAIT"];
    const uint32_t isn = socket.send_next() + 65'537;
    sockets_.erase(found);
    return listen(in, isn);
  }
  socket.receive(in, world_.time.now());
  if (before == State::syn_received && socket.state() == State::established) accept(found->second, in);
  serve(found);
}

void ServerKernel::listen(const Incoming& in, std::optional<uint32_t> isn) {
  if (in.has(tcp::rst)) return;
  // A closed listener refuses the handshake, even if a copy of this ACK later finds it open again.
  if (!listening && carries_cookie(in)) world_.calls.release(in.window);
  if (!listening || !(in.opens() || carries_cookie(in))) return device_(build_segment(reset_for(in)));
  if (in.opens() && !isn && world_.dice.chance(world_.plan.cookie_share)) return send_cookie(in);

  const uint32_t first = in.opens() ? isn.value_or(world_.dice.next()) : in.ack - 1;
  const auto made = sockets_.emplace(in.inbound_flow(), TcpSocket(setup_for(in, first), in, world_.time.now())).first;
  if (in.opens()) {
    world_.calls.answered(in.window, address_, first);
  } else {
    ++world_.tally["handshakes by cookie"];
    accept(made->second, in);
  }
  serve(made);
}

void ServerKernel::send_cookie(const Incoming& syn) {
  const Instant now = world_.time.now();
  Segment answer = TcpSocket(setup_for(syn, cookie(syn.inbound_flow(), syn.seq, now)), syn, now).take_outgoing().at(0);
  if (answer.timestamp) answer.timestamp->value -= (answer.timestamp->value - option_bits) & option_mask;
  world_.calls.answered(syn.window, address_, answer.seq);
  device_(build_segment(answer));
}

uint32_t ServerKernel::cookie(const Flow& flow, uint32_t phone_isn, Instant now) const {
  // Most seeds are shorter than a period, so each flow's turns at a time of its own.
  const FlowHash hash = hash_flow(secret_, flow);
  const Duration clock = now.time_since_epoch() + cookie_period + hash.low() % (cookie_period / 1ms) * 1ms;
  return remix(hash.bits + (uint64_t{phone_isn} << 32) + clock / cookie_period);
}

// Linux would take some wrong echoes, and give the connection the wrong options. Here they all draw a RST.
bool ServerKernel::carries_cookie(const Incoming& in) const {
  if (in.has(tcp::syn) || (in.timestamp && (in.timestamp_echo & option_mask) != option_bits)) return false;
  const Instant now = world_.time.now();
  return std::ranges::any_of(std::array{now, now - cookie_period},
                             [&](Instant then) { return in.ack - 1 == cookie(in.inbound_flow(), in.seq - 1, then); });
}

TcpSocket::Setup ServerKernel::setup_for(const Incoming& in, uint32_t isn) const {
  const Segment header{.source = in.destination,
                       .destination = in.source,
                       .source_port = in.destination_port,
                       .destination_port = in.source_port,
                       .window = TcpSocket::receive_window};
  return {header, isn, hash_flow(secret_, {in.source}).low()};
}

void ServerKernel::accept(Entry& entry, const Incoming& in) {
  entry.tag = in.window;
  world_.calls.accepted(entry.tag, address_, entry.socket.isn());
}

// Plays the server and sends what the socket has to say. Returns the next socket.
ServerKernel::Sockets::iterator ServerKernel::serve(Sockets::iterator found) {
  auto& [socket, tag] = found->second;
  socket.write(socket.read(), world_.time.now());
  if (socket.peer_closed()) socket.close(world_.time.now());
  for (const Segment& segment : socket.take_outgoing()) device_(build_segment(segment));
  if (socket.ending() == TcpSocket::Ending::wrong_bytes) throw Violation(1, "call {} got another's bytes", tag);

  const int handshake_retries = world_.plan.cookie_share > 0 ? flooded_syn_ack_retries : syn_ack_retries;
  const bool gives_up = socket.retries() > (socket.state() == State::syn_received ? handshake_retries : data_retries);
  return socket.state() == State::closed || gives_up ? sockets_.erase(found) : std::next(found);
}

void ServerKernel::tick() {
  const Instant now = world_.time.now();
  const double closes = 0.02 / to_seconds(world_.plan.longest_silence);
  for (auto found = sockets_.begin(); found != sockets_.end(); found = serve(found)) {
    TcpSocket& socket = found->second.socket;
    socket.tick(now);
    if (socket.state() == State::established && world_.dice.chance(closes)) socket.close(now);
  }
}

SocketState ServerKernel::socket_state(const Flow& flow) {
  const auto found = sockets_.find(flow);
  if (found == sockets_.end()) return listening ? SocketState::listening : SocketState::none;
  const State state = found->second.socket.state();
  if (state == State::syn_received) return SocketState::handshake;
  return state == State::time_wait ? SocketState::time_wait : SocketState::open;
}

std::vector<Flow> ServerKernel::open_sockets() {
  std::vector<Flow> flows;
  for (const auto& [flow, entry] : sockets_) {
    if (entry.socket.state() == State::established) flows.push_back(flow);
  }
  return flows;
}

void ServerKernel::destroy_socket(const Flow& flow) {
  const auto found = sockets_.find(flow);
  if (found == sockets_.end()) return;
  world_.time.trace("{} destroys the socket of port {}", address_, flow.phone_port);
  world_.changes.closed_by_gate(address_);
  world_.calls.release(found->second.tag);
  ++world_.tally["connections closed at a deadline"];
  found->second.socket.abort(world_.time.now());
  serve(found);
}

void ServerKernel::leave_time_wait(const Flow& flow, uint32_t sent_next, uint32_t received_next) {
  ++world_.tally["handshakes revived"];
  const Segment header{world_.plan.fleet.service.address_for(flow), flow.phone, flow.service_port, flow.phone_port};
  serve(
      sockets_.emplace(flow, TcpSocket::in_time_wait({header, sent_next - 1}, received_next, world_.time.now())).first);
}

}  // namespace hover::sim
