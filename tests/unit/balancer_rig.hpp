// Real balancers among gates that only poll and answer as a test tells them to, and a controller that only vouches.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "balancer/balancer.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"
#include "fleet/channel/message_body.hpp"
#include "gate/upgrade/short_pages.hpp"
#include "lab/fleet/made_set.hpp"
#include "os/files.hpp"
#include "packet/tcp/cookie.hpp"

namespace hover::testing {

class BalancerRig {
 public:
  static constexpr Ipv4 router{1};
  static constexpr Ipv4 controller{2};
  static Ipv4 balancer_at(size_t i) { return {static_cast<uint32_t>(100 + i)}; }
  static Ipv4 gate_at(size_t i) { return {static_cast<uint32_t>(1000 + i)}; }

  struct ScriptedGate {
    Channel channel;
    ConnectionTable claims{1};
    bool is_old = false;  // It tells of its claims as 0.6.1 does.
    std::function<LookupAnswer(const Lookup&)> judge = [](const Lookup& /*lookup*/) { return LookupAnswer{}; };
    bool up = true;
    bool bounces = false;
    bool streams = false;         // Otherwise it sends one page of claims for each poll.
    bool bounces_offers = false;  // As a real gate does that has not seen the SYN.
    bool answers_knocks = false;  // Even if it is not up.
    uint16_t blocked_port = 0;
    Duration data_port_delay{};
    std::vector<Ailment> ailments;
    uint64_t life = 0;
    uint64_t confirmed_life = 0;
    bool is_unwatched = false;
    size_t polls = 0;
    size_t placed = 0;  // SYNs that it was free to answer.
    std::vector<Lookup> asked;
    std::vector<Orphan> orphans;
    std::vector<Bytes> packets;
    std::unique_ptr<Arrivals> arrivals;  // Without them it counts no packets.
  };
  struct Node {
    std::optional<Mapping> memory;
    TableView view;
    std::optional<Balancer> machine;
    uint16_t blocked_port = 0;
    size_t polls_and_relays = 0;  // Datagrams sent.
  };

  BalancerRig(size_t balancer_count, size_t gate_count, Duration least_round = {}) : least_round_(least_round) {
    BackendSet set{.counter = 1};
    for (size_t i = 0; i < gate_count; ++i) {
      set.backends.push_back({backend_id(i), gate_at(i), 1, {}, 0, 1});
      gates.push_back({Channel(gate_at(i), keys_.control, i + 1)});
    }
    set_ = sign_set(set, SigningKey{{6}}, config_);
    vouches_for = set_->version;
    for (size_t i = 0; i < balancer_count; ++i) config_.balancers.push_back(balancer_at(i));
    table_ = build_table(*set_);
    nodes.resize(balancer_count);
    for (size_t i = 0; i < balancer_count; ++i) start_balancer(i);
    run_for(3s);
  }

  void start_balancer(size_t i) {
    const TableLayout layout(config_);
    Node& node = nodes[i];
    node.machine.reset();
    node.view = layout.view(node.memory.emplace(layout.size()).bytes());
    node.machine.emplace(config_, keys_, Balancer::Identity{balancer_at(i), ++starts_, least_round_}, node.view, set_,
                         now);
    node.machine->handle_table(table_);
    node.machine->set_has_session(true);
  }

  // Makes the next set, which the balancers fetch from the controller.
  void set_state(size_t gate, BackendState state) {
    BackendSet set = set_->set;
    set.backends.at(gate).state = state;
    set.backends.at(gate).changed_at = ++set.counter;
    set_ = sign_set(set, SigningKey{{6}}, config_);
    vouches_for = set_->version;
    ASSERT_TRUE(exchange_.adopt(set_));
  }

  // For the balancers that start from now on.
  void rebuild_table() { table_ = build_table(*set_); }

  // A mid-stream segment of the numbered client's, with no timestamp.
  [[nodiscard]] Segment segment(uint32_t client, uint8_t flags = tcp::ack) const {
    const Flow flow{{0xb80d0120, client + 1ULL}, 40'000, config_.service.ports[0]};
    Segment segment = from_client(config_.service, flow, remix(client), flags);
    segment.ack = remix(client) >> 32;
    return segment;
  }
  static Flow flow_of(const Segment& segment) {
    return {segment.source, segment.source_port, segment.destination_port};
  }
  [[nodiscard]] FlowHash hash_of(const Segment& segment) const { return hash_flow(keys_.flow, flow_of(segment)); }
  [[nodiscard]] ClaimKey claim_of(const Segment& segment) const { return ClaimKey::of(hash_of(segment)); }
  [[nodiscard]] size_t tables_choice(const Segment& segment) const {
    const Tables& tables = nodes[0].view.tables();
    return index_of(place_syn(tables, hash_of(segment), tables.destination_of(flow_of(segment), hash_of(segment)).door)
                        .label.backend);
  }
  // The `nth` gate after the table's choice.
  [[nodiscard]] size_t other_gate(const Segment& segment, size_t nth = 1) const {
    return (tables_choice(segment) + nth) % gates.size();
  }

  // The gate claims the segment's connection, and says that any with its 5-tuple is its own.
  void own(size_t gate, const Segment& segment) {
    gates[gate].claims.hold(claim_of(segment));
    gates[gate].judge = [flow = flow_of(segment), before = gates[gate].judge](const Lookup& lookup) {
      return lookup.flow == flow ? LookupAnswer{.ownership = Ownership::established} : before(lookup);
    };
  }

  // The same, and its claim has the numbers at which the segment stands. Returns its line.
  ConnectionTable::Line open(size_t gate, const Segment& segment) {
    ConnectionTable& table = gates[gate].claims;
    own(gate, segment);
    table.release(claim_of(segment));
    const ConnectionTable::Line line = table.find_or_add(hash_of(segment)).first;
    table.take_reading(line, {.state = SocketState::open,
                              .receive_next = segment.seq,
                              .send_unacked = segment.ack,
                              .send_next = segment.ack});
    return line;
  }

  // Gives the first balancer a client's packet, and returns what its packet path made of it.
  Verdict offer(const Segment& segment) { return decide(router, build_segment(segment)); }
  Verdict send(const Segment& segment) {
    const Verdict verdict = offer(segment);
    settle();
    return verdict;
  }

  void let_gates_count() {
    for (ScriptedGate& gate : gates) gate.arrivals = std::make_unique<Arrivals>();
  }

  // The gate counts a marked packet, unless the network loses it.
  void count(Ipv4 from, const Datagram& packet) {
    const uint8_t* label = packet.bytes.data();
    if (!CountMark::is_in(label) || !network(from, packet.to) || is_on_dead_path(from, packet)) return;
    Arrivals& arrivals = *gates.at(packet.to.value - gate_at(0).value).arrivals;
    const uint32_t counter = counter_for(CountMark::path_in(label), packet.bytes.size() - label_size);
    queued_.emplace(now + packets_wait, [&arrivals, from, counter] { arrivals.count(from, counter); });
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += tick_interval;
      settle();
      for (Node& node : nodes) node.machine->tick(now);
      settle();
    }
  }

  [[nodiscard]] BalancerLoad load(size_t node = 0) const { return nodes[node].machine->stats().greeting.load; }
  [[nodiscard]] size_t total(auto list) const {
    size_t sum = 0;
    for (const ScriptedGate& gate : gates) sum += (gate.*list).size();
    return sum;
  }

  Instant now = Instant{} + 1h;
  Duration tick_interval = Balancer::tick_interval;
  std::deque<ScriptedGate> gates;
  std::deque<Node> nodes;
  std::optional<Version> vouches_for;
  uint32_t confirmed_ms_ago = 0;  // By the controller's store.
  std::function<bool(const Received&)> is_sent = [](const Received& /*message*/) { return true; };  // By a balancer.
  // Takes parts out of each status that a balancer sends.
  std::function<void(Status&)> censor;
  // How long a control datagram takes on one hop, or nothing if it is lost.
  std::function<std::optional<Duration>(Ipv4 from, Ipv4 to)> network = [](Ipv4, Ipv4) { return Duration{}; };
  // Messages that leave from the control port share the first path.
  std::function<bool(Ipv4 from, const Datagram&)> is_on_dead_path = [](Ipv4, const Datagram&) { return false; };
  // The balancers onto which the router hashes probes, and how long one takes to a balancer, or nothing if it is lost.
  std::vector<size_t> routed;
  std::function<std::optional<Duration>(size_t node, size_t bytes)> router_link = [](size_t, size_t) {
    return Duration{};
  };
  // For a link that is a bundle, by the probe's source port.
  std::function<bool(size_t node, uint16_t port)> is_on_dead_member = [](size_t, uint16_t) { return false; };
  Duration packets_wait{};  // In a queue that messages bypass.

 private:
  Verdict decide(Ipv4 source, const Bytes& datagram) {
    Arrival arrival;
    const Verdict verdict =
        decide_datagram(nodes[0].view, source, datagram.data(), std::to_address(datagram.end()), arrival);
    const Bytes packet(datagram.begin() + arrival.packet_at, datagram.end());
    if (verdict.slow_task != SlowTask::none)
      nodes[0].machine->handle_referral({verdict.slow_task, arrival, packet}, now);
    if (verdict.next_hop) {
      Outbox outbox;
      outbox.send(verdict, packet);
      deliver(outbox.packets.front());
    }
    return verdict;
  }

  void deliver(Datagram& datagram) {
    Label label;
    ASSERT_EQ(read_label(datagram.bytes.data(), std::to_address(datagram.bytes.end()), label), Drop::none);
    ScriptedGate& gate = gates.at(index_of(label.backend));
    gate.packets.emplace_back(datagram.bytes.begin() + label_size, datagram.bytes.end());
    gate.placed += label.evidence == Evidence::table ? 1 : 0;
    Packet packet;
    ASSERT_EQ(parse(&datagram.bytes[label_size], std::to_address(datagram.bytes.end()), packet), Drop::none);
    const bool is_offer = packet.opens() && label.evidence != Evidence::table;
    if (!gate.up || !(gate.bounces || (gate.bounces_offers && is_offer)) || label.evidence == Evidence::lookup) return;
    label.leg = Leg::bounce;
    write_label(datagram.bytes.data(), label, false);
    decide(datagram.to, datagram.bytes);
  }

  void post(Ipv4 from, std::vector<Datagram> datagrams) {
    for (Datagram& datagram : datagrams) {
      std::optional<Duration> takes = network(from, datagram.to);
      if (!takes || is_on_dead_path(from, datagram)) continue;
      const size_t gate = datagram.to.value - gate_at(0).value;
      if (datagram.port == data_port && gate < gates.size()) *takes += gates[gate].data_port_delay;
      if (gate < gates.size() && gates[gate].answers_knocks && datagram.bytes.at(1) == Knock::type)
        flights_.emplace(now + *takes, std::pair(datagram.to, Datagram{from, datagram.bytes}));
      flights_.emplace(now + *takes, std::pair(from, std::move(datagram)));
    }
  }

  void apply_censor(Bytes& datagram) const {
    Envelope envelope;
    Reader(datagram).read(envelope);
    if (!censor || envelope.type != Status::type) return;
    Message message = peek(datagram).value().message;
    censor(std::get<Status>(message));
    datagram.resize(Knock::envelope_size);
    append_body(datagram, message);
    Writer(datagram).write(mac(keys_.control[0], datagram));
  }

  void turn_back(Bytes probe) {
    std::vector<size_t> ready = routed;
    std::erase_if(ready, [&](size_t i) { return !nodes[i].machine->ready(); });
    if (ready.empty()) return;
    const size_t node = ready[remix(load16(&probe[40])) % ready.size()];
    const std::optional<Duration> takes = router_link(node, probe.size());
    if (!takes || is_on_dead_member(node, load16(&probe[40]))) return;
    queued_.emplace(now + *takes, [this, node, bytes = std::move(probe)] {
      Arrival arrival;
      const uint8_t* end = std::to_address(bytes.end());
      EXPECT_EQ(decide_datagram(nodes[node].view, router, bytes.data(), end, arrival).reason, Drop::probe);
    });
  }

  void collect(size_t i) {
    for (Bytes& probe : nodes[i].machine->take_probes()) turn_back(std::move(probe));
    std::vector<Datagram> datagrams = nodes[i].machine->take_datagrams();
    std::erase_if(datagrams, [&](const Datagram& datagram) { return !is_sent(peek(datagram.bytes).value()); });
    for (Datagram& datagram : datagrams) apply_censor(datagram.bytes);
    nodes[i].polls_and_relays += std::ranges::count_if(datagrams, [&](const Datagram& datagram) {
      const Received sent = peek(datagram.bytes).value();
      return sent.from != balancer_at(i) || std::holds_alternative<Poll>(sent.message);
    });
    post(balancer_at(i), std::move(datagrams));
    for (Datagram& packet : nodes[i].machine->take_packets()) {
      count(balancer_at(i), packet);
      if (!CountMark::is_probe(packet.bytes.data())) deliver(packet);
    }
  }

  void settle() {
    for (size_t i = 0; i < nodes.size(); ++i) collect(i);
    while (!queued_.empty() && queued_.begin()->first <= now) queued_.extract(queued_.begin()).mapped()();
    while (!flights_.empty() && flights_.begin()->first <= now) {
      const auto [from, datagram] = std::move(flights_.extract(flights_.begin()).mapped());
      if (const size_t i = datagram.to.value - balancer_at(0).value; i < nodes.size()) {
        if (datagram.port == nodes[i].blocked_port) continue;
        nodes[i].machine->handle_message(from, datagram.bytes, now, datagram.port);
        collect(i);
      } else if (datagram.to == controller) {
        if (const auto received = control_.receive(from, datagram.bytes)) play_controller(*received);
        post(controller, control_.take_outgoing());
      } else if (const size_t id = datagram.to.value - gate_at(0).value; id < gates.size() && gates[id].up) {
        ScriptedGate& gate = gates[id];
        if (datagram.port == gate.blocked_port) continue;
        if (const auto received = gate.channel.receive(from, datagram.bytes)) play(gate, *received);
        post(datagram.to, gate.channel.take_outgoing());
      }
    }
  }

  void play_controller(const Received& received) {
    if (!vouches_for) return;
    control_.reply(received, Status{.greeting = Greeting{Role::controller, true, *vouches_for}});
    if (const auto* probe = part_of(received.message, &Quorum::seek)) {
      control_.reply(received, Quorum{.path = QuorumPath{probe->sent_at, 0, {}, *vouches_for, confirmed_ms_ago}});
    }
    exchange_.handle(received, {});
  }

  static void play(ScriptedGate& gate, const Received& received) {
    std::visit(Match{[&](const Poll& poll) {
                       ++gate.polls;
                       if (poll.confirmed_life != 0) gate.confirmed_life = poll.confirmed_life;
                       const GateStatus status{
                           .accepting = true,
                           .listening = true,
                           .applied = poll.concerns,
                           .life = gate.life,
                           .unconfirmed_ms = gate.life != gate.confirmed_life ? std::optional(0U) : std::nullopt,
                           .is_unwatched = gate.is_unwatched};
                       PollAnswer answer{poll.serial, {}, status, {}, Checkup{.ailments = gate.ailments}};
                       if (gate.arrivals)
                         answer.arrivals = ArrivalCounts::of(gate.arrivals->read(received.from, gate.polls));
                       answer.claims = stream_pages(
                           gate.streams ? poll : Poll{.cursor = poll.cursor},
                           [&](const ClaimCursor& from) {
                             const size_t room = answer.room_for_claims();
                             return gate.is_old ? upgrade::short_page_after(gate.claims, from, room)
                                                : gate.claims.page_after(from, room);
                           },
                           [&](const PollAnswer& early) { gate.channel.reply(received, early); });
                       gate.channel.reply(received, answer);
                     },
                     [&](const Query& query) {
                       std::ranges::copy(query.orphans, std::back_inserter(gate.orphans));
                       for (const Lookup& lookup : query.lookups) {
                         gate.asked.push_back(lookup);
                         LookupAnswer answer = gate.judge(lookup);
                         answer.serial = lookup.serial;
                         gate.channel.reply(received, Answers{.lookups = {answer}});
                       }
                     },
                     [](const auto& /*other*/) {}},
               received.message);
  }

  FleetConfig config_{.service = {.ipv6 = *parse_address("2001:db8:5::1"), .ports = {5222, 1883}},
                      .controllers = {controller},
                      .routers = {router},
                      .tracked_connections = 65'536,
                      .fleet_connections = 1};
  NodeKeys keys_{{3, 4}, {ControlKey{{5}}}, {verifying_key(SigningKey{{6}})}};
  Duration least_round_;
  SharedSet set_;
  BuiltTable table_;
  uint64_t starts_ = 7'000;
  Channel control_{controller, keys_.control, 0};
  SetExchange exchange_{control_, keys_.set};
  std::multimap<Instant, std::function<void()>> queued_;  // Marked packets.
  std::multimap<Instant, std::pair<Ipv4, Datagram>> flights_;
};

}  // namespace hover::testing
