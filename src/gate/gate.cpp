#include "gate/gate.hpp"

#include "fleet/build_packet.hpp"
#include "gate/tcp_options.hpp"
#include "packet/tunnel.hpp"

namespace hover {
namespace {

constexpr Duration tick_interval = 100ms;
constexpr Duration busy_tick_interval = 250us;
constexpr Duration id_check_interval = 20ms;
constexpr Duration listener_check_interval = 250ms;

// A gate that starts or wakes neither takes nor closes connections until every balancer has had time to poll it.
constexpr Duration catch_up_time = 600ms;
constexpr Duration longest_unnoticed_pause = 2s;

// A balancer with an empty disk knows no gate, and may be cut off from all else. So members greet the balancers in
// turn: about `callers` of them in each interval, or all those that nobody is polling.
constexpr Duration call_interval = 200ms;
constexpr uint32_t callers = 20;
constexpr Duration lonely_after = 1s;

}  // namespace

Gate::Gate(const FleetConfig& config, const NodeKeys& keys, const Identity& identity, std::span<uint8_t> memory,
           LoanTable loans, Host& host, Instant now)
    : service_(config.service),
      flow_key_(keys.flow),
      host_(host),
      state_(memory, identity.boot, remix(identity.seed + 1)),
      channel_(identity.address, keys.control, identity.seed),
      exchange_(channel_, keys.set),
      membership_(identity.address, config.drain_deadline, state_.header.standing),
      owner_(service_, keys.flow, state_, loans, host, remix(identity.seed + 2) | 1),
      balancers_(config.balancers.begin(), config.balancers.end()),
      caught_up_at_(now + catch_up_time),
      last_tick_(now),
      calls_(identity.seed) {
  choose_stamp();
  for (const Address& address : {service_.ipv4, service_.ipv6}) {
    for (const uint16_t port : service_.ports) {
      // No phone has port 0, so this flow can only find a listener.
      if (address && port != 0) listeners_.push_back({{address, 0, port}});
    }
  }
}

void Gate::join_running_server() {
  state_.header.bypassed = 1;
  choose_stamp();
}

void Gate::adopt(std::span<const Flow> flows) {
  for (const Flow& flow : flows) owner_.adoption().expect(flow);
}

// An echo that goes round the gate reaches the kernel with the stamp still in it, and the kernel refuses the handshake.
void Gate::choose_stamp() { owner_.stamp_with(state_.header.bypassed != 0 ? StampChoice{} : membership_.stamp()); }

Gate::Admission Gate::handle_inbound(Ipv4 source, std::span<uint8_t> datagram, Instant now) {
  const uint8_t* end = datagram.data() + datagram.size();
  Label label;
  Packet packet;
  Drop fault = balancers_.contains(source) ? read_label(datagram.data(), end, label) : Drop::untrusted_source;
  if (fault == Drop::none && label.leg != Leg::to_gate) fault = Drop::bad_tunnel;
  if (fault == Drop::none) fault = parse_inbound(service_, datagram.data() + label_size, end, packet);
  if (fault == Drop::none) fault = judge_inbound(packet, datagram.subspan(label_size), now);

  if (fault == Drop::none) {
    if (std::exchange(state_.header.bypassed, 0) != 0) choose_stamp();
    owner_.trust(source);
    ++stats_.delivered;
    return Admission::deliver;
  }
  if (fault == Drop::no_owner && label.evidence != Evidence::lookup) {
    label.leg = Leg::bounce;
    write_label(datagram.data(), label, packet.destination.is_ipv4());
    ++stats_.bounced;
    return Admission::bounce;
  }
  stats_.drops.count(fault);
  return Admission::drop;
}

Drop Gate::judge_inbound(const Packet& packet, std::span<uint8_t> bytes, Instant now) {
  if (packet.kind == PacketKind::fragment) return Drop::bad_fragment;  // Balancers reassemble.
  if (!packet.opens()) return owner_.admit(packet, bytes, now);
  if (!takes_syn(packet.inbound_flow(), now)) return Drop::no_owner;
  strip_unsafe_options(packet, bytes);
  owner_.opener().note_syn(packet, hash_flow(flow_key_, packet.inbound_flow()), bytes);
  return Drop::none;
}

std::optional<uint32_t> Gate::handle_outbound(std::span<uint8_t> bytes, Instant now) {
  Packet packet;
  Drop fault = parse(bytes.data(), bytes.data() + bytes.size(), packet);
  if (fault == Drop::none && !service_.has_address(packet.source)) fault = Drop::not_service;
  if (fault == Drop::none && awaits_id(now) && !packet.has(tcp::rst)) fault = Drop::no_owner;
  if (fault == Drop::none && packet.has(tcp::syn) && has_drained()) fault = Drop::no_owner;
  const FlowHash hash = hash_flow(flow_key_, packet.outbound_flow());
  if (fault == Drop::none && packet.kind != PacketKind::fragment) {
    const bool ours = packet.kind == PacketKind::segment && service_.has_port(packet.source_port) && !packet.opens();
    fault = ours ? owner_.release(packet, hash, bytes, now) : Drop::not_service;
  }
  if (fault != Drop::none) {
    stats_.drops.count(fault);
    return std::nullopt;
  }
  // The end of this handshake will not pass here, and the server may say nothing after it.
  if (state_.header.bypassed != 0 && packet.has(tcp::syn)) owner_.adoption().expect(packet.outbound_flow());
  ++stats_.returned;
  return hash.low();
}

void Gate::handle_message(Ipv4 source, ByteView datagram, Instant now) {
  const auto received = channel_.receive(source, datagram);
  if (!received) return;
  std::visit(Match{
                 [&](const Hello&) { channel_.reply(*received, greeting()); },
                 [&](const Poll& poll) { answer_poll(*received, poll, now); },
                 [&](const Lookup& lookup) {
                   ++stats_.lookups;
                   if (const auto answer = answer_lookup(lookup, now)) channel_.reply(*received, *answer);
                 },
                 [&](const SetRequest& request) { exchange_.serve(*received, request); },
                 [&](const SetPart& part) {
                   if (!exchange_.take(*received, part, now)) return;
                   membership_.apply(*exchange_.set(), now);
                   choose_stamp();
                 },
                 [](const auto& /*other*/) {},
             },
             received->message);
}

// A phone's RST to the loser of a SYN race has the 5-tuple and sequence number of the winner's connection, whose
// packets must reach no other host. The lookup holds all that such a RST says, so it is rebuilt here and not sent for.
std::optional<LookupAnswer> Gate::answer_lookup(const Lookup& lookup, Instant now) {
  const auto answer = owner_.answer(lookup);
  if (!answer || lookup.proof != Proof::seq || answer->ownership != Ownership::half_open) return answer;
  Bytes reset = build_from_phone(service_, lookup.flow, lookup.seq, tcp::rst);
  Packet packet;
  if (parse(reset.data(), reset.data() + reset.size(), packet) == Drop::none &&
      owner_.admit(packet, reset, now) == Drop::none) {
    for_kernel_.push_back(std::move(reset));
  }
  return LookupAnswer{lookup.serial};
}

void Gate::answer_poll(const Received& message, const Poll& poll, Instant now) {
  ++stats_.polls;
  // Changes to other backends are no concern of a gate, so 1,800 of them do not fetch each one.
  if (membership_.is_behind(poll) || !exchange_.set()) exchange_.heard(message, poll.version, now);
  membership_.hear(poll, now);

  PollAnswer answer{poll.serial, exchange_.version(), status(now)};
  if (poll.wants_claims) {
    balancers_.insert(message.from);
    lonely_at_ = now + lonely_after;
    members_ = poll.members;
    owner_.opener().set_fleet_size(poll.members);
    answer.claims = owner_.table().claims().page_after(poll.cursor);
  }
  channel_.reply(message, answer);
}

Instant Gate::tick(Instant now) {
  const Duration elapsed = now - std::exchange(last_tick_, now);
  if (elapsed > longest_unnoticed_pause) caught_up_at_ = now + catch_up_time;
  exchange_.tick(now);
  call_balancers(now);
  if (now >= next_listener_check_) {
    check_listeners();
    next_listener_check_ = now + listener_check_interval;
  }

  if (awaits_id(now)) return now + id_check_interval;
  Sweeper::Pace pace = membership_.is_draining() ? Sweeper::Pace::draining : Sweeper::Pace::easy;
  if (membership_.must_close(now) && now >= caught_up_at_) pace = Sweeper::Pace::closing;
  const bool busy = owner_.tick(pace, std::min(elapsed, longest_unnoticed_pause), now, for_kernel_);
  return now + (busy ? busy_tick_interval : tick_interval);
}

void Gate::refresh_records(const LoanTable& loans) const {
  if (loans.header().layout != LoanHeader::current_layout) return;
  for (Connection& connection : owner_.table().places()) {
    if (connection.phase == Phase::free || connection.in_handshake()) continue;
    if (const Loan* loan = loans.find(connection.flow, connection.hash_high)) Lender::refresh(connection, *loan);
  }
}

void Gate::set_keys(const NodeKeys& keys) {
  channel_.set_keys(keys.control);
  exchange_.set_keys(keys.set);
}

GateStats Gate::stats(Instant now) const {
  GateStats stats = stats_;
  stats.status = status(now);
  stats.standing = membership_.standing();
  stats.closed_at_deadline = owner_.closed_at_deadline();
  stats.revived = owner_.opener().revived();
  stats.drops += channel_.drops();
  return stats;
}

// A gate that has lost its state lets only RSTs out until it has been polled, or has waited long enough to know that it
// will not be. A segment without a stamp would replace the stamp that the phone is echoing.
bool Gate::awaits_id(Instant now) const {
  return state_.header.bypassed == 0 && membership_.standing().version == Version{} && now < caught_up_at_;
}

uint32_t Gate::handshakes() const {
  const bool unrecorded = membership_.is_draining() && owner_.opener().expects_syn_ack();
  return std::max(owner_.table().count(Phase::half_open), unrecorded ? 1U : 0U);
}

// The controller takes this for final, so from then on a handshake that only the kernel knows of must not finish.
bool Gate::has_drained() const {
  return membership_.is_draining() && state_.header.bypassed == 0 && owner_.connections() == 0 && handshakes() == 0;
}

bool Gate::takes_connections(Instant now) const {
  return membership_.is_active() && now >= caught_up_at_ && now - last_tick_ <= longest_unnoticed_pause;
}

bool Gate::takes_syn(const Flow& flow, Instant now) const {
  return takes_connections(now) && std::ranges::any_of(listeners_, [&](const Listener& listener) {
           return listener.listening && listener.probe.service_port == flow.service_port &&
                  listener.probe.phone.is_ipv4() == flow.phone.is_ipv4();
         });
}

GateStatus Gate::status(Instant now) const {
  const bool listening = std::ranges::any_of(listeners_, &Listener::listening);
  return {.accepting = listening && takes_connections(now),
          .listening = listening,
          .applied = membership_.standing().version.counter,
          .drain = membership_.drain_age(now),
          .connections = owner_.connections(),
          .handshakes = handshakes(),
          .opened = owner_.opener().opened(),
          .life = state_.header.life};
}

void Gate::check_listeners() {
  for (Listener& listener : listeners_) {
    listener.listening = host_.socket_state(listener.probe) == SocketState::listening;
  }
}

void Gate::call_balancers(Instant now) {
  if (now < next_call_ || !exchange_.set() || !membership_.standing().entry.is_member() || balancers_.empty()) return;
  next_call_ = now + call_interval;
  const uint32_t draw = scale(static_cast<uint32_t>(remix(++calls_)), members_);
  if (now < lonely_at_ && draw >= callers) return;
  channel_.send(*std::next(balancers_.begin(), static_cast<ptrdiff_t>(calls_ % balancers_.size())), greeting());
}

Greeting Gate::greeting() const { return {.role = Role::gate, .version = exchange_.version()}; }

}  // namespace hover
