// Gates that keep each other's wills, and a quorum that says whatever a test wants. It also plays the balancer.
#pragma once

#include <set>

#include "fleet/base/text.hpp"
#include "fleet/records/copy.hpp"
#include "gate/resets/heir.hpp"
#include "gate/resets/list_sender.hpp"
#include "support/model_host.hpp"

namespace hover::testing {

struct ListRig {
  static constexpr Ipv4 controller{100};
  static constexpr SigningKey signing{{6}};
  static constexpr ControlKey control_key{{9}};

  struct Process {
    Process(ListRig& rig, Ipv4 address, ModelHost& host, uint64_t machine)
        : channel(address, {control_key}, rig.fresh()),
          claims(host.tables(), 1, {}, rig.now),
          reader(host.view(), host, claims),
          list_sender(host.view(), host, reader, channel, rig.fresh(), machine),
          heir({.controllers = {controller}}, host.view(), host, channel, rig.fresh()) {
      claims.begin_socket_dump();
      claims.finish_socket_dump(host.socket_dump(), rig.now);
    }

    void send_list(const SharedSet& members, Duration step, Instant time) {
      claims.work(time);
      reader.tick(step, time);
      list_sender.tick(members, step, time);
    }

    Channel channel;
    Claims claims;
    SocketReader reader;
    ListSender list_sender;
    Heir heir;
  };

  struct Node {
    Node(const Instant& now, Ipv4 own) : address(own), machine(own.value), host(now, {.rows = 1}) {}

    Ipv4 address;
    uint64_t machine;
    ModelHost host;
    std::unique_ptr<Process> process;
  };

  // One gate for each letter, which names its zone.
  explicit ListRig(std::string_view zones = "abc") {
    auto members = std::make_shared<SignedSet>();
    members->copy = sign_copy({}, 1, 1, signing);
    for (const char zone : zones) {
      const BackendId id = backend_id(nodes.size());
      Node& node = nodes.emplace_back(now, Ipv4{index_of(id) + 1});
      members->set.backends.push_back({.id = id, .address = node.address});
      members->terms.push_back({std::string(1, zone)});
      node.host.tables().service = {*parse_address("192.0.2.1"), *parse_address("2001:db8::1"), {443}};
      node.host.tables().self = node.address;
      boot(node);
    }
    members->level = current_level;
    set = members;
  }

  uint64_t fresh() { return remix(++draws); }
  void start(Node& node) { node.process = std::make_unique<Process>(*this, node.address, node.host, node.machine); }
  void boot(Node& node) {
    node.host.sockets.clear();
    node.host.tables().life = fresh();
    start(node);
  }

  static Flow flow_of(uint32_t client) {
    Flow flow{*parse_address("2001:db8:1::"), 50'000, 443};
    flow.client.tail = client;
    return flow;
  }
  static void open(Node& node, uint32_t client, uint32_t send_next) {
    ModelHost::Socket& socket = node.host.sockets[flow_of(client)];
    socket.state = SocketState::open;
    socket.send_next = send_next;
    if (node.process) node.process->claims.take({.flow = flow_of(client), .kind = Notice::Kind::opened});
  }
  static void close(Node& node, uint32_t client) {
    node.host.sockets.erase(flow_of(client));
    if (node.process) node.process->claims.take({.flow = flow_of(client), .kind = Notice::Kind::closing});
  }

  void pass(Duration time, Duration step = 10ms) {
    for (const Instant end = now + time; now < end;) {
      now += step;
      for (Node& node : nodes) {
        if (!node.process) continue;
        node.process->send_list(set, step, now);
        node.process->heir.tick({}, step, now);
        carry(node.address, node.process->channel);
      }
      if (displaced && displaced->process) {
        displaced->process->send_list(set, step, now);
        carry(displaced->address, displaced->process->channel);
      }
      if (std::exchange(polled_in_, now.time_since_epoch() / 250ms) != now.time_since_epoch() / 250ms) {
        for (const Node& node : nodes) quorum.send(node.address, Poll{.wants_claims = true, .clears = true});
      }
      carry(controller, quorum);
    }
  }

  // Each RST's client and number, since the last call.
  std::set<std::pair<uint32_t, uint32_t>> take_resets() {
    std::set<std::pair<uint32_t, uint32_t>> resets;
    for (Node& node : nodes) {
      for (const Bytes& bytes : std::exchange(node.host.sent, {})) {
        Packet packet;
        if (parse(bytes.data(), std::to_address(bytes.end()), packet) == Drop::none)
          resets.emplace(packet.destination.tail, packet.seq);
      }
    }
    return resets;
  }

  Instant now = Instant{} + 1h;
  uint64_t draws = 0;
  uint32_t loss_percent = 0;
  uint64_t bytes_carried = 0;
  bool has_quorum = true;
  std::set<Ipv4> removed;
  bool has_balancer = true;
  std::optional<ResetPace> pace;  // What the balancer answers, unless it is one of 0.6.1.
  std::set<uint32_t> redialled;   // Clients that a live gate has,
  std::set<uint32_t> in_doubt;    // and those that a silent one claims.
  std::deque<Node> nodes;
  Node* displaced = nullptr;  // Another has taken its address, so it is heard but hears nothing.
  SharedSet set;
  Channel quorum{controller, {control_key}, 1};
  std::vector<VerifyingKey> keys{verifying_key(signing)};

 private:
  void carry(Ipv4 from, Channel& channel) {
    for (const Datagram& datagram : channel.take_outgoing()) {
      bytes_carried += datagram.bytes.size();
      if (fresh() % 100 < loss_percent) continue;
      if (datagram.to == controller) answer(from, datagram.bytes);
      const auto node = std::ranges::find(nodes, datagram.to, &Node::address);
      if (node != nodes.end() && node->process) hear(*node->process, from, datagram.bytes);
    }
  }

  // Like a controller, it cannot tell a clone from a reboot.
  void answer(Ipv4 from, ByteView bytes) {
    const auto received = quorum.receive(from, bytes);
    if (const auto* question = received ? part_of(received->message, &Query::ask_reset_check) : nullptr)
      clear(from, *question);
    if (const auto* notice = received ? part_of(received->message, &ListUpdates::death_notice) : nullptr;
        notice != nullptr && pace)
      quorum.send(from, ListUpdates{.pace = ResetPace{notice->list, pace->per_second, pace->has_partner}});
    const AskDrain* ask = received ? part_of(received->message, &Quorum::ask_drain) : nullptr;
    if (ask == nullptr || !has_quorum) return;
    const DrainQuestion& question = ask->question;
    const bool is_over = question.deadline_s == DrainQuestion::of_boot &&
                         question.drain != nodes.at(question.gate.value - 1).host.tables().life;
    if (!is_over && !removed.contains(question.gate)) return;
    const DrainStands word{.question = question, .signature = sign(signing, word_for(question))};
    quorum.send(from, Quorum{.drain_stands = word});
  }

  void clear(Ipv4 heir, const AskResetCheck& question) {
    ResetCheck answer{question.serial};
    for (uint32_t place = 0; place < question.flows.size(); ++place) {
      if (redialled.contains(question.flows[place].client.tail)) answer.in_use |= 1U << place;
      if (in_doubt.contains(question.flows[place].client.tail)) answer.in_doubt |= 1U << place;
    }
    if (has_balancer) quorum.send(heir, Answers{.reset_check = answer});
  }

  void hear(Process& process, Ipv4 from, ByteView bytes) const {
    const auto received = process.channel.receive(from, bytes);
    if (!received) return process.heir.overhear(from, bytes);
    process.heir.handle(*received, keys, now);
    if (const auto* receipt = part_of(received->message, &ListUpdates::receipt))
      process.list_sender.take(from, *receipt);
  }

  int64_t polled_in_ = 0;  // A quarter of a second.
};

}  // namespace hover::testing
