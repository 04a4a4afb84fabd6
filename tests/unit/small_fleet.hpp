// Real balancers and gates on a network with no delay by default. A test plays the clients, the servers and the
// controller.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "balancer/balancer.hpp"
#include "control/drain/permit_signer.hpp"
#include "gate/gate.hpp"
#include "lab/fleet/made_set.hpp"
#include "os/files.hpp"
#include "support/knocks.hpp"
#include "support/model_host.hpp"
#include "unit/call.hpp"

namespace hover::testing {

class SmallFleet {
 public:
  static constexpr Ipv4 router{1};
  static constexpr Ipv4 controller{2};
  static Ipv4 balancer_address(size_t i) { return {static_cast<uint32_t>(100 + i)}; }
  static Ipv4 backend_address(size_t i) { return {static_cast<uint32_t>(1000 + i)}; }

  struct BalancerNode {
    std::optional<Mapping> memory;
    TableView view;
    std::optional<Balancer> machine;
  };
  // With no machine, the whole host is down.
  struct BackendNode {
    explicit BackendNode(const Instant& now) : host(now) {}

    ModelHost host;
    std::optional<Gate> machine;
    bool is_deaf = false;  // Its programs run, but it answers no message, as when its process is down.
    bool answers_knocks = false;
    Bytes standing;  // Its files.
    Bytes opened;
    Bytes seals;
    std::vector<Bytes>& delivered = host.delivered;  // To the kernel.
    size_t arrivals = 0;                             // At the host, whatever the gate made of them.
    size_t messages = 0;                             // On the control port.
  };

  SmallFleet(size_t balancer_count, size_t backend_count, bool stamps = true) : balancers(balancer_count) {
    for (size_t i = 0; i < backend_count; ++i) backends.emplace_back(now);
    for (size_t i = 0; i < balancer_count; ++i) config.balancers.push_back(balancer_address(i));
    for (size_t i = 0; i < backend_count; ++i) set.backends.push_back({backend_id(i), backend_address(i), 1, {}, 0, 1});
    set.counter = 1;
    set.settings.stamps = stamps;
    for (size_t i = 0; i < backend_count; ++i) start_gate(i);
    for (size_t i = 0; i < balancer_count; ++i) start_balancer(i);
    run_for(1500ms);
  }

  // A balancer starts with the set as it now is on its disk, and nothing else.
  void start_balancer(size_t i, bool with_disk = true) {
    BalancerNode& node = balancers[i];
    const TableLayout layout(config);
    node.machine.reset();
    node.view = layout.view(node.memory.emplace(layout.size()).bytes());
    node.machine.emplace(config, keys, Balancer::Identity{balancer_address(i), ++starts_}, node.view,
                         with_disk ? signed_set() : nullptr, now);
    settle();
  }

  // A new process. It always has the tables that the programs hold, and its files only `with_state`.
  void start_gate(size_t i, bool with_state = false) {
    BackendNode& node = backends[i];
    node.machine.reset();
    if (!with_state) node.standing = node.opened = node.seals = {};
    ++starts_;
    node.machine.emplace(config, keys, Gate::Identity{backend_address(i), node.host.life, starts_, ~starts_},
                         Gate::Stored{node.standing, node.opened, node.seals}, node.host.view(), node.host, now);
  }
  void reboot(size_t i, bool with_state = true) {
    backends[i].host.reboot();
    start_gate(i, with_state);
  }

  // Commits a change, and gives it to the first balancer as a controller would.
  void commit(auto change) {
    ++set.counter;
    change(set);
    publish(signed_set());
  }
  void publish(const auto& signed_set_or_copy) {
    control_set_.adopt(signed_set_or_copy);
    for (int twice = 0; twice < 2; ++twice) {
      control_set_.push(balancer_address(0), {});
      settle();
    }
  }
  void set_state(size_t backend, BackendState state) {
    commit([&](BackendSet& changed) {
      Backend& entry = changed.backends[backend];
      entry.state = state;
      entry.drain =
          state == BackendState::draining ? drain_id({.counter = changed.counter}, config.drain_deadline / 1s) : 0;
      entry.changed_at = changed.counter;
    });
  }
  void switch_stamps(bool on) {
    commit([&](BackendSet& changed) { changed.settings = {on, changed.counter}; });
  }

  // From now on the controller confirms the balancers' set, without which they call no connection an orphan.
  void start_vouching() {
    vouches_ = true;
    control_set_.adopt(signed_set());
  }

  void cut(Ipv4 from, Ipv4 to) { cuts_.emplace(from, to); }
  void heal() { cuts_.clear(); }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += Balancer::tick_interval;
      for (BackendNode& node : backends) {
        if (node.machine) tick(node);
      }
      for (BalancerNode& node : balancers) {
        if (node.machine) node.machine->tick(now);
      }
      settle();
    }
  }

  // The router sends a client's packet to a balancer. Returns the backend that answered it, or whose kernel got it.
  std::optional<size_t> send(size_t balancer, const Bytes& packet) {
    last_delivery_.reset();
    packets_.push_back({router, {balancer_address(balancer), packet}});
    settle();
    return last_delivery_;
  }
  std::optional<size_t> send(size_t balancer, const Segment& segment) { return send(balancer, build_segment(segment)); }

  // The call's socket comes to the call's numbers, and sends a segment. Returns it as the client gets it, if the gate
  // lets it leave.
  std::optional<Bytes> reply(Call& call, uint8_t flags = tcp::ack) {
    ModelHost& host = backends[call.backend].host;
    if (const auto found = host.sockets.find(call.flow); found != host.sockets.end()) {
      SocketView& socket = found->second;
      socket.bytes_received += call.client_seq - std::exchange(socket.receive_next, call.client_seq);
      socket.bytes_acked += call.server_seq - std::exchange(socket.send_unacked, call.server_seq);
      socket.send_next = call.server_seq;
    }
    Bytes bytes = build_segment(call.from_server(flags));
    if (!host.let_out(call.flow, bytes)) return std::nullopt;
    if (call.timestamps) call.echo = timestamp_of(bytes);
    return bytes;
  }

  // As far as the SYN-ACK.
  Call dial(Call call, size_t balancer = 0) {
    call.backend = send(balancer, call.from_client(tcp::syn)).value();
    call.hear_answer(parsed(backends[call.backend].host.sent.back()));
    return call;
  }
  Call connect(Call call, size_t balancer = 0) {
    call = dial(call, balancer);
    EXPECT_EQ(send(balancer, call.from_client()), call.backend);
    EXPECT_TRUE(reply(call));
    return call;
  }
  std::vector<Call> connect_many(uint32_t count, bool timestamps = true) {
    std::vector<Call> calls;
    calls.reserve(count);
    for (uint32_t i = 0; i < count; ++i) calls.push_back(connect(Call(next_call_++, timestamps)));
    return calls;
  }

  [[nodiscard]] BalancerLoad load(size_t balancer) const { return balancers[balancer].machine->stats().greeting.load; }
  [[nodiscard]] GateStatus status(size_t backend) const { return backends[backend].machine->stats(now).status; }

  Instant now = Instant{} + 1h;
  FleetConfig config{.service = test_service,
                     .drain_deadline = 5s,
                     .controllers = {controller},
                     .routers = {router},
                     .tracked_connections = 4096,
                     .fleet_connections = 1};
  NodeKeys keys{{3, 4}, {ControlKey{{5}}}, {verifying_key(SigningKey{{6}})}};
  Duration gates_delay{};  // Of the messages that they send.
  BackendSet set;
  Level level = current_level;
  std::deque<BalancerNode> balancers;
  std::deque<BackendNode> backends;

 private:
  using Flight = std::pair<Ipv4, Datagram>;

  [[nodiscard]] SharedSet signed_set() const { return sign_set(set, signing_key_, config, level); }

  void tick(BackendNode& node) const {
    Gate& gate = *node.machine;
    gate.tick(now);
    if (gate.begin_socket_dump(now)) gate.finish_socket_dump(node.host.socket_dump(), now);
    node.seals = gate.take_seals().value_or(node.seals);
    if (auto hashes = gate.take_opened(now)) node.opened = std::move(*hashes);
  }

  void settle() {
    for (collect(); !messages_.empty() || !packets_.empty(); collect()) {
      for (auto& [from, datagram] : std::exchange(messages_, {})) {
        if (!cuts_.contains({from, datagram.to})) carry_message(from, datagram);
      }
      for (auto& [from, datagram] : std::exchange(packets_, {})) {
        if (!cuts_.contains({from, datagram.to})) carry_packet(from, datagram);
      }
    }
  }

  void collect() {
    const auto post = [](std::vector<Flight>& flights, Ipv4 from, std::vector<Datagram> datagrams) {
      for (Datagram& datagram : datagrams) flights.emplace_back(from, std::move(datagram));
    };
    if (permit_signer_.begin_read(now)) {
      permit_signer_.end_read(signed_set().get(), config.drain_deadline);
    }
    permit_signer_.tick(signing_key_);
    post(messages_, controller, control_.take_outgoing());
    for (size_t i = 0; i < backends.size(); ++i) {
      if (!backends[i].machine) continue;
      if (auto standing = backends[i].machine->take_standing()) backends[i].standing = std::move(*standing);
      for (Datagram& datagram : backends[i].machine->take_datagrams()) {
        from_gates_.emplace(now + gates_delay, Flight{backend_address(i), std::move(datagram)});
      }
    }
    while (!from_gates_.empty() && from_gates_.begin()->first <= now) {
      messages_.push_back(std::move(from_gates_.extract(from_gates_.begin()).mapped()));
    }
    for (size_t i = 0; i < balancers.size(); ++i) {
      auto& machine = balancers[i].machine;
      if (!machine) continue;
      if (const SharedSet fresh = machine->take_new_set()) machine->handle_table(build_table(*fresh));
      post(messages_, balancer_address(i), machine->take_datagrams());
      post(packets_, balancer_address(i), machine->take_packets());
    }
  }

  template <typename Node>
  static Node* running(std::deque<Node>& nodes, Ipv4 first, Ipv4 address) {
    const size_t index = address.value - first.value;
    return index < nodes.size() && nodes[index].machine ? &nodes[index] : nullptr;
  }

  void carry_message(Ipv4 from, const Datagram& datagram) {
    if (const auto got = datagram.to == controller ? control_.receive(from, datagram.bytes) : std::nullopt) {
      if (const auto* ask = part_of(got->message, &Quorum::ask_drain)) permit_signer_.ask(*got, *ask);
      if (std::holds_alternative<CopyRequest>(got->message)) control_set_.handle(*got, now);
      if (vouches_) control_.reply(*got, Status{.greeting = Greeting{Role::controller, true, control_set_.version()}});
      if (const auto* probe = vouches_ ? part_of(got->message, &Quorum::seek) : nullptr) {
        control_.reply(*got, Quorum{.path = QuorumPath{.sent_at = probe->sent_at, .newest = control_set_.version()}});
      }
    }
    if (auto* node = running(backends, backend_address(0), datagram.to); node != nullptr && node->answers_knocks) {
      if (auto answer = answer_knock(node->host.view(), node->host, from, datagram.bytes))
        return messages_.push_back({datagram.to, {from, std::move(*answer)}});
    }
    if (auto* node = running(backends, backend_address(0), datagram.to); node != nullptr && !node->is_deaf) {
      ++node->messages;
      node->machine->handle_message(from, datagram.bytes, now);
    }
    if (auto* node = running(balancers, balancer_address(0), datagram.to))
      node->machine->handle_message(from, datagram.bytes, now);
  }

  void carry_packet(Ipv4 from, Datagram& datagram) {
    Bytes& bytes = datagram.bytes;
    if (auto* node = running(backends, backend_address(0), datagram.to)) {
      ++node->arrivals;
      const Action action = node->host.take_in(from, bytes).action;
      if (action == Action::bounce) packets_.push_back({datagram.to, {from, bytes}});
      if (action == Action::bounce || action == Action::drop || action == Action::reset) return;
      last_delivery_ = datagram.to.value - backend_address(0).value;
    }
    if (auto* node = running(balancers, balancer_address(0), datagram.to)) {
      Arrival arrival;
      const Verdict verdict = decide_datagram(node->view, from, bytes.data(), bytes.data() + bytes.size(), arrival);
      const Bytes packet(bytes.begin() + arrival.packet_at, bytes.end());
      if (verdict.slow_task != SlowTask::none)
        node->machine->handle_referral({verdict.slow_task, arrival, packet}, now);
      if (!verdict.next_hop) return;
      Outbox outbox;
      outbox.send(verdict, packet);
      packets_.emplace_back(datagram.to, outbox.packets.front());
    }
  }

  SigningKey signing_key_{{6}};
  Channel control_{controller, keys.control, 0};
  PermitSigner permit_signer_{control_};
  SetExchange control_set_{control_, keys.set};
  std::vector<Flight> messages_;
  std::multimap<Instant, Flight> from_gates_;
  std::vector<Flight> packets_;
  std::set<std::pair<Ipv4, Ipv4>> cuts_;
  std::optional<size_t> last_delivery_;
  bool vouches_ = false;
  uint64_t starts_ = 0;
  uint32_t next_call_ = 0;
};

}  // namespace hover::testing
