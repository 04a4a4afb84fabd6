#include "simulation/backend_node.hpp"

#include "packet/tcp/socket_knock.hpp"

namespace hover::sim {
namespace {

constexpr Duration kernel_tick_interval = 100ms;
constexpr Duration longest_socket_dump = 200ms;
constexpr Duration longest_write = 100ms;

}  // namespace

BackendNode::BackendNode(World& shared, Ipv4 address) : Process(shared, address) { tick_kernel(); }

void BackendNode::put_on(BackendNode& node) {
  node_ = &node;
  node.endpoints_.push_back(this);
  world.network.put_on(node.address(), address());
}

std::vector<BackendNode*> BackendNode::neighbours() const {
  std::vector<BackendNode*> all = node_->endpoints_;
  all.insert(all.begin(), node_);
  return all;
}

std::vector<Process*> BackendNode::parts() {
  const std::vector<BackendNode*> all = neighbours();
  return {all.begin(), all.end()};
}

void BackendNode::boot() {
  if (world.plan.sabotage == Sabotage::forgetful_boot) forget({});
  boot_ = world.dice.next();
  booted_at_ = world.time.now();
  clock = node_ != this ? node_->clock : Clock(world.time, world.dice);
  host_ = std::make_shared<GatedHost>(world, address(), clock);
  start(Disk::kept);
}

void BackendNode::power_off() {
  kill();
  for (BackendNode* endpoint : endpoints_) endpoint->gate_.reset();
  gate_.reset();
  host_.reset();
  doors_.clear();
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
  if (node_ != this) {
    gate_.reset();
    after(world.dice.spell(plan.length), [this] { old_disk_ = disk_; });
    return await_entry();
  }
  for (BackendNode* endpoint : endpoints_) endpoint->gate_.reset();
  gate_.emplace(plan.node_file, plan.keys, Gate::Identity{address(), boot_, world.dice.next(), world.dice.next()},
                Gate::Stored{disk_.standing, disk_.opened, disk_.seals}, host_->tables(), *host_, clock.now());
  gate_->serve_endpoints([this](const Received& message, Instant /*now*/) { return deliver(message); });
  after(world.dice.spell(5ms), [this] { tick_gate(); });
  after(world.dice.spell(plan.length), [this] { old_disk_ = disk_; });
}

// An endpoint gets a gate some time after its node has heard of it.
void BackendNode::await_entry() {
  after(world.dice.between(5ms, 100ms), [this] {
    Gate& node = *node_->gate_;
    const Backend* entry = node.set() && node.is_abreast() ? node.set()->set.find(address()) : nullptr;
    if (entry == nullptr || (!entry->is_member() && !host_->tables().tables->has_id)) return await_entry();
    gate_.emplace(node, Gate::Identity{address(), boot_, world.dice.next(), world.dice.next()},
                  Gate::Stored{{}, disk_.opened, disk_.seals}, host_->tables(), *host_, clock.now());
    tick_gate();
  });
}

bool BackendNode::deliver(const Received& message) {
  bool is_delivered = false;
  for (BackendNode* endpoint : endpoints_) {
    if (!endpoint->gate_ || (message.to && message.to != endpoint->address())) continue;
    endpoint->gate_->handle(message, clock.now());
    std::ignore = endpoint->gate_->take_standing();
    is_delivered = true;
    ++world.tally["messages for endpoints"];
  }
  return is_delivered;
}

void BackendNode::follow_doors() {
  if (endpoints_.empty() || !gate_->set() || !gate_->is_abreast()) return;
  std::map<BackendId, BackendNode*> doors;
  for (BackendNode* endpoint : endpoints_) {
    const Backend* entry = gate_->set()->set.find(endpoint->address());
    if (entry == nullptr) continue;
    const bool had_door = doors_.contains(entry->id) && doors_.at(entry->id) == endpoint;
    if (endpoint->gate_ || had_door) doors[entry->id] = endpoint;
  }
  doors_ = std::move(doors);
}

// The twin of bpf/gate/containers/side_doors.hpp. Returns whether that is the end of the datagram.
bool BackendNode::pass_door(Ipv4 source, Bytes& bytes) {
  Label label;
  const bool is_knock = bytes.size() == sizeof(SocketKnock) && bytes[0] == control_format && bytes[1] == Knock::type &&
                        load<uint16_t>(&bytes[SocketKnock::addressee_at]) >= SocketKnock::of_endpoint;
  if (is_knock) {
    label.backend = backend_id(load<uint16_t>(&bytes[SocketKnock::addressee_at]));
  } else if (!host_->tables().tables->balancers.contains(source) ||
             read_label(bytes.data(), bytes.data() + bytes.size(), label) != Drop::none) {
    return false;
  }
  const auto door = doors_.find(label.backend);
  if (door == doors_.end()) return is_knock;
  BackendNode& endpoint = *door->second;
  if (endpoint.host_) endpoint.host_->tables().tables->balancers.add(source);  // Its programs do not ask again.
  std::ignore = endpoint.intercept(Port::data, source, bytes);
  return true;
}

bool BackendNode::intercept(Port port, Ipv4 source, Bytes& bytes) {
  if (port != Port::data) return false;
  if (!host_ || data_port_blocked || (has_endpoints() && pass_door(source, bytes))) return true;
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
  node_->follow_doors();
  send(Port::control, node_->gate_->take_datagrams());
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
