#include "simulation/client.hpp"

namespace hover::sim {
namespace {

constexpr int patience = 4;  // Retransmissions, for a call that nothing is promised about.

}  // namespace

Client::Client(World& world, uint16_t own_port, Uplink uplink)
    : world_(world), own_port_(own_port), uplink_(std::move(uplink)) {
  const Service& service = world.plan.fleet.service;
  header_.source = *parse_address(world.dice.chance(0.7) ? "198.51.100.7" : "2001:db8:7::7");
  if (world.plan.has_services && world.dice.chance(0.15)) header_.source = Address::of(blockable_source);
  header_.destination = service.address_for({header_.source});
  header_.source_port = own_port;
}

void Client::dial() {
  if (leaving_) return;
  Dice& dice = world_.dice;
  if (dice.chance(0.5)) header_.source_port = own_port_ + dice.below(ports_each);
  header_.destination_port = world_.plan.changes_settings && dice.chance(0.3) ? second_port : first_port;
  if (world_.plan.has_services) {
    const Service& service = dice.chance(0.5) ? world_.plan.media : world_.plan.fleet.service;
    header_.destination = service.address_for({header_.source});
    header_.destination_port = service.ports[0];
  }
  header_.window = tag_ = world_.calls.dialled(flow());
  TcpSocket::Setup setup{header_, static_cast<uint32_t>(dice.next())};
  if (dice.chance(0.8)) setup.timestamp_offset = dice.next();
  setup.is_behind_pf = tag_ % 2 == 0 && !world_.plan.is_mid_upgrade;
  socket_.emplace(setup, world_.time.now());
  connected_ = answered_ = vanished_ = waits_ = false;
  meddling_ = Meddling::none;
  timer_at_ = Instant::max();
  spoke_at_ = world_.time.now();
  owed_ = 0;
  say(dice.one_of({0, 40, 40, 40, 3000}));
  after(dice.spell(world_.plan.longest_silence), [this] { act(); });
}

// Runs `action` unless the call has ended by then.
void Client::after(Duration delay, Action action) {
  world_.time.after(delay, [this, tag = tag_, due = std::move(action)] {
    if (socket_ && tag == tag_) due();
  });
}

void Client::act() {
  if (leaving_) return;
  Dice& dice = world_.dice;
  const Instant now = world_.time.now();
  if (now - std::exchange(spoke_at_, now) >= 30min) ++world_.tally["silences of 30 minutes or more"];
  after(dice.spell(world_.plan.longest_silence), [this] { act(); });

  const uint64_t roll = dice.below(100);
  if (roll < 62) return say(roll == 0 ? dice.between(20'000, 300'000) : dice.between(1, 200));
  if (roll < 72) {
    if (connected_) socket_->send_keepalive(now);
  } else if (roll < 80) {
    start_meddling();
  } else if (roll < 88) {
    socket_->close(now);
  } else {
    vanished_ = roll < 94;
    if (!vanished_) socket_->abort(now);
    flush();
    return hang_up();
  }
  follow_socket();
}

void Client::say(uint32_t bytes) {
  if (!socket_->is_closing()) owed_ += bytes;
  socket_->write(bytes, world_.time.now());
  follow_socket();
}

void Client::say_goodbye() {
  leaving_ = true;
  if (socket_) say(1);
}

// Linux itself refuses a wrong echo in a handshake, so meddling starts only after one.
void Client::start_meddling() {
  if (!answered_ || !world_.plan.middleboxes) return;
  meddling_ = world_.dice.one_of({Meddling::strip, Meddling::shift_echo});
  // A small shift of a stamp is the likeliest to name a live id.
  echo_shift_ = world_.dice.chance(0.5) ? world_.dice.between(1, 7) : world_.dice.next();
  world_.calls.meddled_with(tag_, meddling_ == Meddling::shift_echo);
  world_.time.trace("a middlebox meddles with port {} by kind {}, shift {}", header_.source_port,
                    static_cast<int>(meddling_), echo_shift_);
  ++world_.tally["middleboxes that began to meddle"];
}

void Client::receive(ByteView packet) {
  Incoming in(packet);
  world_.trace_packet("phone gets", {}, in);
  if (!socket_ || in.outbound_flow() != flow()) {
    if (!vanished_ && !in.has(tcp::rst)) uplink_(reset_for(in));
    return;
  }
  if (meddling_ == Meddling::strip) in.peer_clock.reset();
  socket_->receive(in, world_.time.now());
  follow_socket();
}

void Client::follow_socket() {
  if (!connected_ && socket_->state() == TcpSocket::State::established) {
    connected_ = true;
    world_.calls.connected(tag_, socket_->peer_isn());
  }
  if (!std::exchange(waits_, is_retrying()) || acked_ != socket_->acked()) waits_since_ = world_.time.now();
  if (std::exchange(acked_, socket_->acked()) != acked_) world_.calls.progressed(tag_);
  if (const uint32_t bytes = socket_->read()) {
    owed_ -= bytes;
    answered_ = true;
  }
  if (socket_->peer_closed()) socket_->close(world_.time.now());
  flush();

  switch (socket_->ending()) {
    case TcpSocket::Ending::none:
      break;
    case TcpSocket::Ending::wrong_bytes:
      throw Violation(1, "call {} got another's bytes", tag_);
    case TcpSocket::Ending::reset:
      // Once both have closed, the server is free to forget the connection.
      if (!socket_->peer_closed()) world_.calls.was_reset(tag_);
      [[fallthrough]];
    case TcpSocket::Ending::finished:
      return hang_up();
  }
  if (socket_->due() >= timer_at_) return;
  timer_at_ = socket_->due();
  after(timer_at_ - world_.time.now(), [this] { retransmit(); });
}

void Client::flush() {
  for (Segment& segment : socket_->take_outgoing()) {
    if (meddling_ == Meddling::strip) segment.timestamp.reset();
    if (meddling_ == Meddling::shift_echo && segment.timestamp) segment.timestamp->echo += echo_shift_;
    uplink_(segment);
  }
}

void Client::retransmit() {
  if (world_.time.now() < timer_at_) return;
  timer_at_ = Instant::max();
  if (socket_->tick(world_.time.now())) {
    if (socket_->retries() > patience && (socket_->peer_closed() || !world_.calls.is_awaited(tag_))) {
      if (!socket_->peer_closed()) world_.calls.gave_up(tag_);
      return hang_up();
    }
    if (!socket_->peer_closed()) {
      world_.calls.timed_out(tag_, flow(), {Proof::seq_and_ack, socket_->acked(), socket_->receive_next()});
    }
  }
  follow_socket();
}

void Client::hang_up() {
  world_.calls.hung_up(tag_);
  socket_.reset();
  world_.time.after(world_.dice.spell(2s), [this] { dial(); });
}

}  // namespace hover::sim
