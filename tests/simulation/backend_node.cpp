#include "simulation/backend_node.hpp"

#include "gate/shortcut.hpp"

namespace hover::sim {
namespace {

constexpr size_t max_connections = 2048;
constexpr Duration kernel_tick_interval = 100ms;

std::optional<Packet> packet_in(const Bytes& datagram) {
  Packet packet;
  const Drop fault = parse(&datagram.at(label_size), datagram.data() + datagram.size(), packet);
  return fault == Drop::none ? std::optional(packet) : std::nullopt;
}

}  // namespace

BackendNode::BackendNode(World& shared, Ipv4 address)
    : Process(shared, address),
      memory_(GateState::size_for(max_connections) / sizeof(uint64_t)),
      old_memory_(memory_.size()) {
  tick_kernel();
}

void BackendNode::boot() {
  boot_ = world.dice.next();
  clock = Clock(world.time, world.dice);
  device_delay_ = world.dice.one_of<Duration>({20us, 2ms});
  kernel_ = std::make_unique<ServerKernel>(world, address(), [this](Bytes packet) {
    if (shortcut_in_kernel_ && shortcut_out(packet)) return;
    if (shortcut_in_kernel_) copy_reset(packet);
    after(device_delay_, [this, queued = std::move(packet)]() mutable { pass_outbound(queued); });
  });
  start(Disk::kept);
}

void BackendNode::power_off() {
  kill();
  gate_.reset();
  loans_.reset();
  kernel_.reset();
  world.changes.gate_lost_state(address());
}

void BackendNode::begin(Disk disk) {
  const Plan& plan = world.plan;
  if (disk == Disk::old) memory_ = old_memory_;
  if (disk == Disk::empty) std::ranges::fill(memory_, 0);
  if (disk != Disk::kept) {
    world.changes.gate_lost_state(address());
    world.calls.release_handshakes(address());
  }

  FleetConfig fleet = plan.fleet;
  if (plan.sabotage == Sabotage::hasty_deadline) fleet.drain_deadline /= 2;
  const std::span bytes(reinterpret_cast<uint8_t*>(memory_.data()), memory_.size() * sizeof(uint64_t));
  const uint32_t capacity = world.dice.one_of({3U, 100U});  // The smaller is always full.
  const auto inherited = shortcut_in_kernel_ || disk == Disk::empty ? std::nullopt : loans_;
  const auto inherited_memory =
      std::exchange(loan_memory_, std::vector<Loan>(LoanTable::size_for(capacity) / sizeof(Loan)));
  loans_.emplace(loan_memory_.data(), capacity);
  shortcut_in_kernel_ = world.dice.chance(0.5);
  gate_.emplace(fleet, plan.keys, Gate::Identity{address(), boot_, world.dice.next()}, bytes, *loans_, *kernel_,
                clock.now());
  if (inherited) gate_->refresh_records(*inherited);
  after(world.dice.spell(5ms), [this] { tick_gate(); });
  after(world.dice.spell(plan.length), [this] { old_memory_ = memory_; });
}

bool BackendNode::intercept(Port port, Ipv4 source, Bytes& bytes) {
  if (port != Port::data) return false;
  world.calls.reached_gate(packet_in(bytes).value(), address());
  return shortcut_in_kernel_ && shortcut_in(source, bytes);
}

void BackendNode::receive(Port port, Ipv4 source, Bytes& bytes) {
  if (port == Port::data) return pass_inbound(source, bytes);
  gate_->handle_message(source, bytes, clock.now());
  flush();
}

bool BackendNode::shortcut_in(Ipv4 source, Bytes& datagram) {
  if (!loans_ || !take_shortcut_in(*loans_, source, datagram)) return false;
  ++world.tally["packets by a gate's shortcut"];
  kernel_->receive(std::span(datagram).subspan(label_size));
  return true;
}

bool BackendNode::shortcut_out(Bytes& packet) {
  if (!loans_ || !take_shortcut_out(*loans_, packet)) return false;
  if (world.time.tracing()) world.trace_packet("shortcut sends", address(), Incoming(packet));
  world.network.send(address(), router_address, Port::data, std::move(packet));
  return true;
}

void BackendNode::copy_reset(const Bytes& packet) {
  if (!loans_) return;
  Packet parsed;
  if (Loan* loan =
          shortcut_outbound(*loans_, packet.data(), std::to_address(packet.end()), packet.size(), parsed).reset) {
    loan->resets_sent.set(1);
    world.network.send(address(), router_address, Port::data, packet);
  }
}

void BackendNode::pass_inbound(Ipv4 source, Bytes& datagram) {
  if (!shortcut_in_kernel_ && shortcut_in(source, datagram)) return;
  const Packet packet = packet_in(datagram).value();
  Gate::Admission admission = gate_->handle_inbound(source, datagram, clock.now());
  if (world.plan.sabotage == (packet.opens() ? Sabotage::deaf_gate : Sabotage::trusting_gate)) {
    admission = Gate::Admission::deliver;
  }
  if (admission == Gate::Admission::deliver) {
    if (packet.opens()) world.changes.took_syn(address());
    return kernel_->receive(std::span(datagram).subspan(label_size));
  }
  const bool bounces = admission == Gate::Admission::bounce;
  world.trace_packet(bounces ? "gate bounces" : "gate drops", address(), packet);
  ++world.tally[bounces ? "packets bounced" : "packets dropped by a gate"];
  if (bounces) world.network.send(address(), source, Port::data, std::move(datagram));
}

void BackendNode::pass_outbound(Bytes& packet) {
  if (!shortcut_in_kernel_ && shortcut_out(packet)) return;
  const bool leaves = gate_->handle_outbound(packet, clock.now()) || world.plan.sabotage == Sabotage::trusting_gate;
  if (world.time.tracing()) world.trace_packet(leaves ? "gate sends" : "gate withholds", address(), Incoming(packet));
  if (leaves) world.network.send(address(), router_address, Port::data, std::move(packet));
}

void BackendNode::tick_gate() {
  if (world.changes.is_past_deadline(address())) world.calls.release_handshakes(address());
  const Instant next = gate_->tick(clock.now());
  flush();
  after(next - clock.now(), [this] { tick_gate(); });
}

void BackendNode::tick_kernel() {
  if (kernel_) kernel_->tick();
  world.time.after(kernel_tick_interval, [this] { tick_kernel(); });
}

void BackendNode::flush() {
  send(Port::control, gate_->take_datagrams());
  for (const Bytes& packet : gate_->take_for_kernel()) kernel_->receive(packet);
  for (Bytes& packet : gate_->take_for_phones()) {
    ++world.tally[Incoming(packet).has(tcp::rst) ? "resets by a gate" : "reminders of a cookie"];
    world.network.send(address(), router_address, Port::data, std::move(packet));
  }
}

}  // namespace hover::sim
