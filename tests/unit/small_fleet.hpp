// Real balancers and gates on a network with no delay by default. A test plays the phones, the kernels and the
// controller.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "balancer/balancer.hpp"
#include "fleet/build_packet.hpp"
#include "fleet/text.hpp"
#include "gate/gate.hpp"
#include "gate/shortcut.hpp"
#include "os/files.hpp"

namespace hover::testing {

inline Packet parsed(ByteView bytes) {
  Packet packet;
  EXPECT_EQ(parse(bytes.data(), bytes.data() + bytes.size(), packet), Drop::none);
  return packet;
}

inline uint32_t timestamp_of(ByteView bytes) { return load32(&bytes[parsed(bytes).timestamp_at]); }

inline const Service test_service{*parse_address("192.0.2.1"), *parse_address("2001:db8::1"), {5222}};

// Both ends of one connection, as numbers.
struct Call {
  explicit Call(uint32_t number, bool with_timestamps = true)
      : flow{*parse_address(number % 2 == 0 ? "198.51.100.7" : "2001:db8:1::7"), static_cast<uint16_t>(number + 1),
             5222},
        phone_seq(remix(number)),
        server_seq(remix(number) >> 32),
        clock(remix(number) >> 16),
        timestamps(with_timestamps) {}

  [[nodiscard]] Segment from_phone(uint8_t flags = tcp::ack) const {
    Segment segment{
        flow.phone, test_service.address_for(flow), flow.phone_port, flow.service_port, phone_seq, server_seq, flags};
    if (timestamps) segment.timestamp = {1, echo};
    return segment;
  }
  [[nodiscard]] Segment from_server(uint8_t flags = tcp::ack) const {
    Segment segment{
        test_service.address_for(flow), flow.phone, flow.service_port, flow.phone_port, server_seq, phone_seq, flags};
    if (timestamps) segment.timestamp = {clock, 1};
    return segment;
  }

  Flow flow;
  uint32_t phone_seq;
  uint32_t server_seq;
  uint32_t clock;
  uint32_t echo = 0;
  bool timestamps;
  size_t backend = 0;
};

struct FakeHost : Host {
  SocketState socket_state(const Flow& flow) override {
    if (std::ranges::count(sockets, flow) != 0) return SocketState::open;
    if (std::ranges::count(handshakes, flow) != 0) return SocketState::handshake;
    if (time_wait && time_wait->flow == flow) return SocketState::time_wait;
    return listening ? SocketState::listening : SocketState::none;
  }
  std::vector<SocketState> survey(std::span<const Flow> flows) override {
    std::vector<SocketState> states = Host::survey(flows);
    if (during_next_survey) std::exchange(during_next_survey, {})();
    return states;
  }
  SocketFacts socket_facts(const Flow& flow) override {
    SocketFacts answer = facts;
    answer.state = socket_state(flow);
    return answer;
  }
  std::vector<Flow> open_sockets() override {
    std::vector<Flow> flows = sockets;
    std::ranges::copy(handshakes, std::back_inserter(flows));
    return flows;
  }
  void destroy_socket(const Flow& flow) override { std::erase(sockets, flow); }
  [[nodiscard]] bool numbers_follow_time_wait() const override { return !old_kernel; }
  void leave_time_wait(const Flow& flow, uint32_t sent_next, uint32_t received_next) override {
    if (has_room_for_time_wait) time_wait = {flow, sent_next, received_next};
  }
  void receive(ByteView bytes) override {
    const Packet packet = parsed(bytes);
    if (packet.opens()) revivals.push_back({std::exchange(time_wait, {}).value(), {bytes.begin(), bytes.end()}});
    received.emplace_back(bytes.begin(), bytes.end());
    if (packet.has(tcp::rst)) std::erase(handshakes, packet.inbound_flow());
    if (!has_room || packet.has(tcp::rst)) return;
    std::erase(handshakes, packet.inbound_flow());
    (packet.opens() ? handshakes : sockets).push_back(packet.inbound_flow());
  }

  struct TimeWait {
    Flow flow;
    uint32_t sent_next;
    uint32_t received_next;
  };
  struct Revival {
    TimeWait from;
    Bytes syn;
  };

  std::optional<TimeWait> time_wait;
  std::vector<Revival> revivals;
  std::vector<Bytes> received;
  bool old_kernel = false;
  bool has_room_for_time_wait = true;
  bool has_room = true;
  SocketFacts facts;  // Of every socket.
  std::vector<Flow> sockets;
  std::vector<Flow> handshakes;
  bool listening = true;
  std::function<void()> during_next_survey;
};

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
  struct BackendNode {
    FakeHost host;
    std::optional<Mapping> memory;
    std::optional<Mapping> loan_memory;
    std::optional<Gate> machine;
    std::vector<Bytes> delivered;  // To the kernel.
    size_t arrivals = 0;           // At the host, whatever the gate made of them.
    size_t messages = 0;           // On the control port.
    size_t shortcuts = 0;          // Packets that took the shortcut, either way.

    static constexpr uint32_t loan_capacity = 1000;
    [[nodiscard]] LoanTable loans() const { return {loan_memory->bytes().data(), loan_capacity}; }

    [[nodiscard]] Gate::Admission pass_inbound(Ipv4 source, Bytes& datagram, Instant time) {
      if (!take_shortcut_in(loans(), source, datagram)) return machine->handle_inbound(source, datagram, time);
      ++shortcuts;
      return Gate::Admission::deliver;
    }
    [[nodiscard]] bool pass_outbound(Bytes& packet, Instant time) {
      if (!take_shortcut_out(loans(), packet)) return machine->handle_outbound(packet, time).has_value();
      ++shortcuts;
      return true;
    }
  };

  SmallFleet(size_t balancer_count, size_t backend_count, bool stamps = true)
      : balancers(balancer_count), backends(backend_count) {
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
                         with_disk ? sign_set(set, signing_key_) : nullptr, now);
    settle();
  }

  void start_gate(size_t i, bool with_state = false) {
    BackendNode& node = backends[i];
    node.machine.reset();
    if (!with_state) node.memory.emplace(GateState::size_for(200'000));
    node.loan_memory.emplace(LoanTable::size_for(BackendNode::loan_capacity));
    node.machine.emplace(config, keys, Gate::Identity{backend_address(i), 1, ++starts_}, node.memory->bytes(),
                         node.loans(), node.host, now);
  }

  // Commits a change, and gives it to the first balancer as a controller would.
  void commit(auto change) {
    ++set.counter;
    change(set);
    control_set_.adopt(sign_set(set, signing_key_));
    for (int twice = 0; twice < 2; ++twice) {
      control_set_.push(balancer_address(0), {});
      settle();
    }
  }
  void set_state(size_t backend, BackendState state) {
    commit([&](BackendSet& changed) {
      Backend& entry = changed.backends[backend];
      entry.state = state;
      entry.drain = state == BackendState::draining ? changed.counter : 0;
      entry.changed_at = changed.counter;
    });
  }
  void switch_stamps(bool on) {
    commit([&](BackendSet& changed) { changed.settings = {on, changed.counter}; });
  }

  void cut(Ipv4 from, Ipv4 to) { cuts_.emplace(from, to); }
  void heal() { cuts_.clear(); }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += Balancer::tick_interval;
      for (BackendNode& node : backends) {
        if (node.machine) node.machine->tick(now);
      }
      for (BalancerNode& node : balancers) {
        if (node.machine) node.machine->tick(now);
      }
      settle();
    }
  }

  // The router sends a phone's packet to a balancer. Returns the backend whose kernel got it.
  std::optional<size_t> send(size_t balancer, const Bytes& packet) {
    last_delivery_.reset();
    packets_.push_back({router, {balancer_address(balancer), packet}});
    settle();
    return last_delivery_;
  }
  std::optional<size_t> send(size_t balancer, const Segment& segment) { return send(balancer, build_segment(segment)); }

  // The call's kernel sends a segment. Returns it as the phone gets it, if the gate lets it leave.
  std::optional<Bytes> reply(Call& call, uint8_t flags = tcp::ack) {
    Bytes bytes = build_segment(call.from_server(flags));
    if (!backends[call.backend].pass_outbound(bytes, now)) return std::nullopt;
    if (call.timestamps) call.echo = timestamp_of(bytes);
    return bytes;
  }

  // As far as the SYN-ACK.
  Call dial(Call call, size_t balancer = 0) {
    call.backend = send(balancer, call.from_phone(tcp::syn)).value();
    ++call.phone_seq;
    EXPECT_TRUE(reply(call, tcp::syn | tcp::ack));
    ++call.server_seq;
    return call;
  }
  Call connect(Call call, size_t balancer = 0) {
    call = dial(call, balancer);
    EXPECT_EQ(send(balancer, call.from_phone()), call.backend);
    backends[call.backend].host.sockets.push_back(call.flow);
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
                     .routers = {router},
                     .tracked_connections = 4096,
                     .fleet_connections = 1};
  NodeKeys keys{{3, 4}, {ControlKey{{5}}}, {verifying_key(SigningKey{{6}})}};
  Duration gates_delay{};  // Of the messages that they send.
  BackendSet set;
  std::deque<BalancerNode> balancers;
  std::deque<BackendNode> backends;

 private:
  using Flight = std::pair<Ipv4, Datagram>;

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
    post(messages_, controller, control_.take_outgoing());
    for (size_t i = 0; i < backends.size(); ++i) {
      if (!backends[i].machine) continue;
      for (Datagram& datagram : backends[i].machine->take_datagrams()) {
        from_gates_.emplace(now + gates_delay, Flight{backend_address(i), std::move(datagram)});
      }
      std::ranges::move(backends[i].machine->take_for_kernel(), std::back_inserter(backends[i].delivered));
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
    if (datagram.to == controller) std::ignore = control_.receive(from, datagram.bytes);
    if (auto* node = running(backends, backend_address(0), datagram.to)) {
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
      const auto admission = node->pass_inbound(from, bytes, now);
      if (admission == Gate::Admission::bounce) packets_.push_back({datagram.to, {from, bytes}});
      if (admission != Gate::Admission::deliver) return;
      node->delivered.emplace_back(bytes.begin() + label_size, bytes.end());
      last_delivery_ = datagram.to.value - backend_address(0).value;
    }
    if (auto* node = running(balancers, balancer_address(0), datagram.to)) {
      Arrival arrival;
      const Verdict verdict = decide_datagram(node->view, from, bytes.data(), bytes.data() + bytes.size(), arrival);
      const Bytes packet(bytes.begin() + arrival.packet_at, bytes.end());
      if (verdict.errand != Errand::none) node->machine->handle_referral({verdict.errand, arrival, packet}, now);
      if (!verdict.next_hop) return;
      Outbox outbox;
      outbox.send(verdict, packet);
      packets_.emplace_back(datagram.to, outbox.packets.front());
    }
  }

  SigningKey signing_key_{{6}};
  Channel control_{controller, keys.control, 0};
  SetExchange control_set_{control_, keys.set};
  std::vector<Flight> messages_;
  std::multimap<Instant, Flight> from_gates_;
  std::vector<Flight> packets_;
  std::set<std::pair<Ipv4, Ipv4>> cuts_;
  std::optional<size_t> last_delivery_;
  uint64_t starts_ = 0;
  uint32_t next_call_ = 0;
};

}  // namespace hover::testing
