#include "simulation/backend_node.hpp"

namespace hover::sim {
namespace {

constexpr Duration kernel_tick_interval = 100ms;
constexpr Duration longest_socket_dump = 200ms;
constexpr Duration longest_write = 100ms;

}  // namespace

BackendNode::BackendNode(World& shared, Ipv4 address) : Process(shared, address) { tick_kernel(); }

void BackendNode::boot() {
  if (world.plan.sabotage == Sabotage::forgetful_boot) forget({});
  boot_ = world.dice.next();
  clock = Clock(world.time, world.dice);
  host_ = std::make_shared<GatedHost>(world, address(), clock);
  start(Disk::kept);
}

void BackendNode::power_off() {
  kill();
  gate_.reset();
  host_.reset();
  world.calls.lost_sockets(address());
}

void BackendNode::forget(Files left) {
  disk_ = std::move(left);
  newest_ = {};
}

void BackendNode::begin(Disk disk) {
  if (disk != Disk::kept) {
    forget(disk == Disk::old ? old_disk_ : Files{});
    world.changes.gate_lost_disk(address());
    world.calls.lost_records(address());
  }
  unwritten_.clear();
  const Plan& plan = world.plan;
  gate_.emplace(plan.node_file, plan.keys, Gate::Identity{address(), boot_, world.dice.next(), world.dice.next()},
                Gate::Stored{disk_.standing, disk_.opened, disk_.seals}, host_->tables(), *host_, clock.now());
  after(world.dice.spell(5ms), [this] { tick_gate(); });
  after(world.dice.spell(plan.length), [this] { old_disk_ = disk_; });
}

bool BackendNode::intercept(Port port, Ipv4 source, Bytes& bytes) {
  if (port != Port::data) return false;
  if (!host_ || data_port_blocked) return true;
  if (bytes.at(0) == Envelope::current_format) return host_->answer_knock(source, bytes);
  if (host_->count_arrival(source, bytes)) host_->receive(source, bytes);
  return true;
}

BackendNode::Queue BackendNode::queue_for(Port port, const Bytes& /*bytes*/) const {
  return port == Port::data ? Queue::packets : Queue::socket;
}

void BackendNode::receive(Port /*port*/, Ipv4 source, Bytes& bytes) {
  gate_->handle_message(source, bytes, clock.now());
  flush();
}

void BackendNode::tick_gate() {
  if (world.changes.is_past_deadline(address())) world.calls.release_handshakes(address());
  if (world.plan.has_services) world.calls.release_for_removals();
  const uint64_t told = gate_->told_as_heir();
  const Instant next = gate_->tick(clock.now());
  if (gate_->told_as_heir() != told) world.tally["phones told by an heir"] += gate_->told_as_heir() - told;
  if (gate_->begin_socket_dump(clock.now())) take_socket_dump();
  disk_.seals = gate_->take_seals().value_or(disk_.seals);
  if (auto opened = gate_->take_opened(clock.now())) {
    write_later([this, bytes = std::move(*opened)] { disk_.opened = bytes; });
  }
  flush();
  after(next - clock.now(), [this] { tick_gate(); });
}

// The list is made some time after it is asked for, and read some time after that.
void BackendNode::take_socket_dump() {
  after(world.dice.spell(longest_socket_dump / 2), [this] {
    after(world.dice.spell(longest_socket_dump / 2),
          [this, sockets = host_->kernel().list(host_->tables().tables->key)] {
            gate_->finish_socket_dump(sockets, clock.now());
            flush();
          });
  });
}

void BackendNode::tick_kernel() {
  if (host_) host_->kernel().tick();
  world.time.after(kernel_tick_interval, [this] { tick_kernel(); });
}

void BackendNode::flush() {
  if (auto stored = gate_->take_standing()) {
    disk_.standing = std::move(*stored);
    const Version version = standing().version;
    if (version < std::exchange(newest_, version)) throw Violation(4, "{} went back to an older set", address());
  }
  send(Port::control, gate_->take_datagrams());
  if (Bytes more = gate_->take_newly_opened(clock.now()); !more.empty()) {
    write_later([this, more = std::move(more)] { disk_.opened.insert(disk_.opened.end(), more.begin(), more.end()); });
  }
}

void BackendNode::write_later(std::function<void()> write) {
  unwritten_.push_back(std::move(write));
  after(world.dice.spell(longest_write), [this] {
    unwritten_.front()();
    unwritten_.pop_front();
  });
}

}  // namespace hover::sim
