#include "simulation/server_kernel.hpp"

namespace hover::sim {
namespace {

using State = TcpSocket::State;

constexpr int syn_ack_retries = 20;  // About a minute, as Linux takes.
constexpr int data_retries = 280;    // About fifteen minutes, likewise.

Segment header_for(const Incoming& in) {
  return {.source = in.destination,
          .destination = in.source,
          .source_port = in.destination_port,
          .destination_port = in.source_port,
          .window = TcpSocket::receive_window};
}

}  // namespace

ServerKernel::ServerKernel(World& world, Ipv4 address, const Clock& clock, Device device)
    : world_(world), address_(address), clock_(clock), device_(std::move(device)) {
  if (world.plan.host_cookies) cookie_key_ = {world.dice.next(), world.dice.next()};
}

void ServerKernel::receive(const Incoming& in, const Splice* splice) {
  world_.trace_packet("kernel gets", address_, in);
  world_.calls.reached_kernel(in, address_);
  const auto found = sockets_.find(in.inbound_flow());
  if (found == sockets_.end()) return world_.plan.host_cookies ? listen_with_cookies(in, splice) : listen(in);

  TcpSocket& socket = found->second.socket;
  const State before = socket.state();
  if (before == State::time_wait && in.has(tcp::rst | tcp::syn)) {
    if (!ends_time_wait(socket, in)) return;
    ++world_.tally[in.has(tcp::rst) ? "TIME_WAITs ended by a RST" : "TIME_WAITs ended by a SYN"];
    sockets_.erase(found);
    return listen(in);
  }
  socket.receive(in, clock_.now());
  if (before == State::syn_received && socket.state() == State::established) accept(found->second, in, splice);
  serve(found);
}

bool ServerKernel::ends_time_wait(const TcpSocket& remnant, const Incoming& in) const {
  if (in.has(tcp::rst)) return !world_.plan.follows_rfc_1337 && in.seq == remnant.receive_next();
  return listener != Listener::none && in.opens() && remnant.yields_to(in);
}

void ServerKernel::listen(const Incoming& in) {
  if (in.has(tcp::rst)) return;
  if (listener == Listener::none || !in.opens()) return device_(build_segment(reset_for(in)), {});
  TcpSocket::Setup setup{header_for(in), static_cast<uint32_t>(world_.dice.next())};
  if (in.peer_clock) setup.timestamp_offset = world_.dice.next();
  world_.calls.answered(in.window, address_, setup.isn);
  serve(sockets_.emplace(in.inbound_flow(), TcpSocket(setup, in, clock_.now())).first);
}

void ServerKernel::listen_with_cookies(const Incoming& in, const Splice* splice) {
  const uint64_t secret = remix(hash_flow(cookie_key_, in.inbound_flow()).bits + (in.opens() ? in.seq : in.seq - 1));
  TcpSocket::Setup setup{header_for(in), static_cast<uint32_t>(secret)};
  const bool has_cookie = may_answer_cookie(in) && in.ack == setup.isn + 1;
  if (listener == Listener::none || !(in.opens() || has_cookie)) return listen(in);

  if (in.peer_clock) setup.timestamp_offset = secret >> 32;
  TcpSocket socket(setup, in, clock_.now());
  if (in.opens()) return device_(build_segment(socket.take_outgoing().at(0)), {});
  ++world_.tally["sockets that a host made from its own cookie"];
  const auto made = sockets_.emplace(in.inbound_flow(), Entry{std::move(socket)}).first;
  accept(made->second, in, splice);
  serve(made);
}

void ServerKernel::open(const Incoming& in, const Terms& terms) {
  world_.trace_packet("kernel opens", address_, in);
  const Instant now = clock_.now();
  TcpSocket::Setup setup{.header = header_for(in), .isn = in.ack - 1};
  if (terms.options.timestamps) setup.timestamp_offset = terms.clock - now.time_since_epoch() / 1ms;
  const auto made =
      sockets_.emplace(in.inbound_flow(), Entry{TcpSocket(setup, in, now), terms.stamped, terms.counts_stalls}).first;
  accept(made->second, in);
  serve(made);
}

void ServerKernel::accept(Entry& entry, const Incoming& in, const Splice* splice) {
  entry.tag = in.window;
  entry.whole = true;
  if (splice != nullptr) ++world_.tally["calls spliced"];
  SocketView socket = view_open(entry);
  if (splice != nullptr) splice->translate(socket);
  world_.calls.accepted(entry.tag, address_, socket.own_isn(), socket.stamped);
  if (const auto displaced = away_.extract(in.inbound_flow())) world_.calls.socket_ended(displaced.mapped().tag);
  world_.services.accepted(address_, connections());
}

size_t ServerKernel::connections() const {
  const auto counts = [](const auto& held) { return held.second.whole && !held.second.socket.is_closing(); };
  return std::ranges::count_if(sockets_, counts) + away_.size();
}

void ServerKernel::move_sockets() {
  const Instant now = clock_.now();
  for (auto next = away_.begin(); next != away_.end();) {
    const auto found = next++;
    if (world_.changes.may_close_all(address_)) world_.calls.release(found->second.tag);
    if (now < found->second.back_at) continue;
    world_.time.trace("{} restores the socket of port {}", address_, found->first.client_port);
    sockets_.insert(away_.extract(found));
  }
  if (sockets_.empty() || !world_.dice.chance(0.02)) return;
  const auto found = std::next(sockets_.begin(), static_cast<ptrdiff_t>(world_.dice.below(sockets_.size())));
  Entry& entry = found->second;
  if (!entry.whole || entry.socket.view().may_end) return;
  world_.time.trace("{} moves the socket of port {}", address_, found->first.client_port);
  ++world_.tally["sockets moved"];
  const Duration away_for = world_.dice.spell(4s);
  entry.back_at = now + away_for;
  world_.calls.moved(entry.tag, away_for);
  entry.as_moved = entry.socket.view();
  away_.insert(sockets_.extract(found));
}

// Plays the server and sends what the socket has to say. Returns the next socket.
ServerKernel::Sockets::iterator ServerKernel::serve(Sockets::iterator found) {
  Entry& entry = found->second;
  TcpSocket& socket = entry.socket;
  socket.write(socket.read(), clock_.now());
  if (socket.peer_closed()) socket.close(clock_.now());
  for (const Segment& segment : socket.take_outgoing()) {
    device_(build_segment(segment), entry.whole ? view_open(entry) : SocketView{});
  }
  if (socket.ending() == TcpSocket::Ending::wrong_bytes) throw Violation(1, "call {} got another's bytes", entry.tag);

  const bool gives_up = socket.retries() > (socket.state() == State::syn_received ? syn_ack_retries : data_retries);
  if (entry.whole && (gives_up || socket.state() != State::established)) {
    entry.whole = false;
    world_.calls.socket_ended(entry.tag);
  }
  return socket.state() == State::closed || gives_up ? sockets_.erase(found) : std::next(found);
}

void ServerKernel::tick() {
  if (world_.plan.moves_sockets) move_sockets();
  const Instant now = clock_.now();
  const double ends = 0.03 / to_seconds(world_.plan.longest_silence);
  for (auto found = sockets_.begin(); found != sockets_.end(); found = serve(found)) {
    TcpSocket& socket = found->second.socket;
    socket.tick(now);
    if (socket.state() != State::established || !world_.dice.chance(ends)) continue;
    if (world_.dice.chance(0.6)) {
      socket.close(now);
    } else {
      ++world_.tally["connections that a server aborted"];
      world_.calls.aborted(found->second.tag);
      socket.abort(now);
    }
  }
}

SocketView ServerKernel::view_open(const Entry& entry) {
  SocketView view = entry.socket.view();
  view.stamped = entry.stamped;
  view.counts_stalls = entry.counts_stalls;
  if (!entry.as_moved) return view;
  view.is_restored = true;
  view.bytes_received -= entry.as_moved->bytes_received;
  view.bytes_acked -= entry.as_moved->bytes_acked;
  view.segments_in -= entry.as_moved->segments_in;
  view.all_timeouts -= entry.as_moved->all_timeouts;
  view.all_stalls -= entry.as_moved->all_stalls;
  return view;
}

SocketView ServerKernel::view(const Flow& flow) const {
  const auto found = sockets_.find(flow);
  if (found == sockets_.end()) return {.listener = listener, .is_away = away_.contains(flow)};
  const TcpSocket& socket = found->second.socket;
  if (socket.state() == State::established) return view_open(found->second);

  SocketView view{.state = SocketState::handshake,
                  .listener = listener,
                  .receive_next = socket.receive_next(),
                  .send_unacked = socket.send_next(),
                  .send_next = socket.send_next()};
  if (socket.state() == State::time_wait) {
    view.state = SocketState::time_wait;
    view.bytes_received = view.buffer = view.window = TcpSocket::receive_window;
    view.bytes_acked = Position::slack;
  }
  return view;
}

SocketDump ServerKernel::list(const FlowKey& key) const {
  std::vector<SocketEntry> socket_entries;
  socket_entries.reserve(sockets_.size());
  for (const auto& [flow, entry] : sockets_) socket_entries.push_back({flow, entry.socket.state() != State::time_wait});
  SocketDump socket_dump(std::move(socket_entries));
  for (const auto& [flow, entry] : away_) socket_dump.moving.push_back(hash_flow(key, flow).bits);
  return socket_dump;
}

bool ServerKernel::holds_connections() const {
  return std::ranges::any_of(sockets_, [](const auto& held) { return held.second.whole; });
}

bool ServerKernel::destroy_socket(const Flow& flow) {
  const auto found = sockets_.find(flow);
  if (found == sockets_.end()) return false;
  world_.time.trace("{} destroys the socket of port {}", address_, flow.client_port);
  ++world_.tally[world_.services.may_be_closing(flow) ? "connections closed by a service's removal"
                                                      : world_.changes.closed_by_gate(address_)];
  world_.calls.aborted(found->second.tag);
  world_.calls.closed_on_a_word(address_, found->second.socket.isn());
  found->second.socket.abort(clock_.now());
  serve(found);
  return true;
}

}  // namespace hover::sim
