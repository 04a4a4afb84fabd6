#include "lab/bench/scale_puppets.hpp"

#include <sys/epoll.h>

#include <deque>

#include "balancer/health/poll_schedule.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/commit.hpp"
#include "fleet/records/view.hpp"
#include "fleet/set/set_exchange.hpp"
#include "gate/claims/connection_table.hpp"
#include "lab/bench/scale_wire.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "os/sockets/udp.hpp"
#include "os/wait.hpp"
#include "packet/balancer/paths/router_probes.hpp"

namespace hover::lab {
namespace {

constexpr uint64_t client_prefix = 0xb80d0120;  // 2001:db8::/64, as an Address holds it.
constexpr uint64_t epoch = 1;
constexpr uint64_t founding = 1;

Date date_after(const Records& records) { return records.latest().next(1'800'000'000'000, founding); }

SharedCopy commit(const Records& before, std::vector<Row> rows, uint64_t counter, const SigningKey& signing) {
  return sign_copy(with_counter(before, before.with(std::move(rows)), counter), epoch, counter, signing);
}

RecordKey<MemberRecord> member(uint32_t index) {
  return member_key(default_name, ScaleFleet::address(Role::gate, index));
}

// Holds what one thread's puppets send for as long as a round trip takes.
class Post {
 public:
  void send(const UdpSocket& from, std::vector<Datagram> datagrams, Duration round_trip) {
    held_.push_back({now() + round_trip, &from, std::move(datagrams)});
    deliver();
  }

  void deliver() {
    for (const Instant time = now(); !held_.empty() && held_.front().due <= time; held_.pop_front())
      SendBatch(*held_.front().from).send(held_.front().datagrams);
  }

 private:
  struct Held {
    Instant due;
    const UdpSocket* from;
    std::vector<Datagram> datagrams;
  };

  std::deque<Held> held_;
};

// What all the puppets share.
struct Stage {
  ScaleFleet fleet;
  Role real;
  NodeKeys keys;
  SigningKey signing;
  SharedSet set;  // Null if the controller is real.
  PuppetStrings* strings;
  const Population* population;  // Null unless the balancer is real.
};

// One node, which speaks only with the real one.
class Puppet {
 public:
  Puppet(const Stage& stage, Post& post, Role part, uint32_t index)
      : stage_(stage),
        post_(post),
        part_(part),
        index_(index),
        socket_(ScaleFleet::address(part, index), control_port),
        channel_(ScaleFleet::address(part, index), stage.keys.control, random_seed()),
        exchange_(channel_, stage.keys.set),
        next_turn_(now() + remix(index) % 400 * 1ms),
        poll_schedule_(index, {}) {
    poll_schedule_.resize(stage.fleet.backends, stage.fleet.balancers, stage.fleet.balancers);
    if (stage.real == Role::gate) next_turn_ = now() + poll_schedule_.round() * index / stage.fleet.balancers;
    // Nobody fetches from a puppet gate, and each holder makes its own view of all the backends.
    if (stage.set && part != Role::gate) exchange_.adopt(stage.set->copy);
  }

  [[nodiscard]] int fd() const { return socket_.fd(); }

  void serve(ReceiveBatch& in) {
    const size_t count = in.receive(socket_);
    stage_.strings->datagrams += count;
    for (size_t i = 0; i < count; ++i) {
      const bool by_data_port = in.source(i) == ScaleFleet::address(part_, index_);
      if (const auto received = channel_.receive(by_data_port ? real() : in.source(i), in.bytes(i))) answer(*received);
    }
    flush();
  }

  void tick(Instant time) {
    if (part_ == Role::controller && stage_.strings->removed && !std::exchange(has_removed_, true)) remove_crashed();
    if (time < next_turn_) return;
    if (part_ == Role::controller) {
      next_turn_ = time + std::chrono::duration_cast<Duration>(1s / stage_.fleet.changes_per_s());
      if (stage_.strings->deploying) commit_change();
    } else if (stage_.real == Role::gate) {
      next_turn_ = time + poll_schedule_.round();
      poll();
    } else {
      next_turn_ = time + (stage_.real == Role::controller ? 100ms : 250ms);
      greet();
    }
    flush();
  }

 private:
  void answer(const Received& received) {
    if (part_ == Role::gate && index_ < stage_.strings->crashed) return;
    if (part_ == Role::gate && stage_.strings->removed) play_heir(received);
    if (received.via) ++stage_.strings->relayed;
    std::visit(Match{[&](const Poll& poll) { channel_.reply(received, answer_to(received, poll)); },
                     [&](const Query& query) {
                       if (!query.lookups.empty()) channel_.reply(received, answer_to(query));
                     },
                     [&](const Status& status) {
                       if (status.greeting) hear(received, *status.greeting);
                     },
                     [&](const PollAnswer& answer) { hear(answer); },
                     [&](const Quorum& quorum) {
                       if (part_ == Role::controller && quorum.seek)
                         channel_.reply(received, Quorum{.path = QuorumPath{.sent_at = quorum.seek->sent_at,
                                                                            .newest = exchange_.version()}});
                     },
                     [&](const CopyRequest&) { exchange_.handle(received, now()); },
                     [&](const CopyPart& part) {
                       if (part_ == Role::balancer && part.head) hear(*part.head);
                     },
                     [](const auto& /*other*/) {}},
               received.message);
  }

  void play_heir(const Received& received) {
    const uint32_t list_sender = index_ % stage_.strings->crashed;
    if (now() >= next_turn_) {
      next_turn_ = now() + DeathNotice::longest_interval / 4;
      channel_.send(real(), ListUpdates{.death_notice = DeathNotice{backend_id(list_sender)}});
    }
    const auto* query = std::get_if<Query>(&received.message);
    if (query == nullptr) return;
    for (const Orphan& orphan : query->unowned) {
      if (stage_.population->is_owner(list_sender, orphan.flow)) stage_.strings->inherit(orphan.flow);
    }
  }

  void hear(const Received& received, const Greeting& greeting) {
    if (part_ == Role::router) stage_.strings->applied = greeting.version.counter;
    if (part_ == Role::router) stage_.strings->ready = greeting.ready;
    if (part_ == Role::balancer) pushed_ = std::max(pushed_, greeting.version);
    if (part_ == Role::controller)
      channel_.reply(received, Status{.greeting = Greeting{part_, true, exchange_.version()}});
  }

  void hear(const Signed<CopyHead>& head) {
    const Version version = tagged::decode<CopyHead>(head.statement).value_or(CopyHead{}).version();
    if (std::exchange(pushed_, std::max(pushed_, version)) < version) ++stage_.strings->sets_delivered;
  }

  void hear(const PollAnswer& answer) {
    ++stage_.strings->polls;
    stage_.strings->ready = answer.status.accepting;
    stage_.strings->claims += read_claim_changes(answer.claims.changes).size();
    cursor_ = answer.claims.next;
    if (answer.claims.more) poll();
  }

  [[nodiscard]] Answers answer_to(const Query& query) const {
    Answers answers;
    for (const Lookup& lookup : query.lookups) {
      ++stage_.strings->lookups;
      const bool mine = stage_.population->is_owner(index_, lookup.flow);
      answers.lookups.push_back({lookup.serial, mine ? Ownership::established : Ownership::none});
    }
    return answers;
  }

  PollAnswer answer_to(const Received& received, const Poll& poll) {
    ++stage_.strings->polls;
    const GateStatus status{.accepting = poll.drain.drain == 0,
                            .listening = true,
                            .applied = poll.concerns,
                            .drain = poll.drain,
                            .connections = stage_.population ? stage_.population->connections_of(index_) : 0};
    const auto next_page = [&](const ClaimCursor& cursor) { return page_after(cursor); };
    const auto send = [&](PollAnswer early) { channel_.reply(received, std::move(early)); };
    return {poll.serial, {}, status, poll.wants_claims ? stream_pages(poll, next_page, send) : ClaimPage{}, Checkup{}};
  }

  [[nodiscard]] ClaimPage page_after(const ClaimCursor& cursor) {
    const auto [page, changes] = stage_.population->page_after(index_, cursor, stage_.strings->replaced);
    stage_.strings->claims += changes;
    if (page.kind != PageKind::delta) {
      ++stage_.strings->snapshot_pages;
      if (page.next.is_complete() && !std::exchange(has_told_all_, true)) ++stage_.strings->told_all;
    }
    return page;
  }

  void poll() {
    Poll request = poll_for(*stage_.set, stage_.set->set.backends[0]);
    request.members = stage_.fleet.backends;
    request.wants_claims = request.reads_numbers = true;
    request.cursor = cursor_;
    channel_.send(real(), request);
  }

  void greet() {
    channel_.send(real(),
                  Status{.greeting = Greeting{
                             .ready = true, .version = pushed_, .load = {.dropped = stage_.strings->peers_drops}}});
    briefed_ += Reach::peers_per_greeting;
    if (stage_.real != Role::balancer || briefed_ % stage_.fleet.balancers >= Reach::peers_per_greeting) return;
    Status briefing{.hints = Hints{}};
    for (uint32_t first = 0; first < stage_.fleet.backends; first += Reach::max_bits) {
      const uint32_t bits = std::min(Reach::max_bits, stage_.fleet.backends - first);
      briefing.reach.push_back({backend_id(first), Bytes(bits / 8, 0xff)});
    }
    channel_.send(real(), briefing);
  }

  // Drains a backend or brings it back, by turns.
  void commit_change() {
    const Records records = exchange_.set()->copy->records;
    const uint64_t counter = exchange_.version().counter + 1;
    const RecordKey<MemberRecord> backend = member((stage_.strings->crashed + counter / 2) % stage_.fleet.backends);
    const DrainOrder order = counter % 2 == 0 ? DrainOrder{counter, 600} : DrainOrder{};
    publish({backend.row({.drain = {order, date_after(records)}})});
  }

  void remove_crashed() {
    const Date date = date_after(exchange_.set()->copy->records);
    std::vector<Row> rows(stage_.strings->crashed);
    for (uint32_t i = 0; i < rows.size(); ++i) rows[i] = member(i).row({.presence = {Presence::forced_out, date}});
    publish(std::move(rows));
    flush();
  }

  void publish(std::vector<Row> rows) {
    const Version before = exchange_.version();
    exchange_.adopt(commit(exchange_.set()->copy->records, std::move(rows), before.counter + 1, stage_.signing));
    exchange_.push(real(), before);
    stage_.strings->committed = before.counter + 1;
  }

  [[nodiscard]] Ipv4 real() const { return ScaleFleet::address(stage_.real); }
  void flush() {
    std::vector<Datagram> datagrams = channel_.take_outgoing();
    if (part_ != stage_.real) stage_.strings->datagrams += datagrams.size();
    post_.send(socket_, std::move(datagrams), stage_.fleet.round_trip_ms * 1ms);
  }

  const Stage& stage_;
  Post& post_;
  Role part_;
  uint32_t index_;
  UdpSocket socket_;
  Channel channel_;
  SetExchange exchange_;
  Instant next_turn_;
  PollSchedule poll_schedule_;
  uint32_t briefed_ = index_;  // Its place among its peers, as it tells them in turn what it reaches.
  bool has_told_all_ = false;
  bool has_removed_ = false;
  ClaimCursor cursor_;
  Version pushed_;  // A puppet balancer takes a version on sight. Checking it 256 times would take cores.
};

// One thread's share of the puppets.
class Troupe {
 public:
  explicit Troupe(Stage stage) : stage_(std::move(stage)) {}

  void add(Role part, uint32_t index) {
    Puppet& puppet = puppets_.emplace_back(stage_, post_, part, index);
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &puppet}};
    checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, puppet.fd(), &event), "watch a puppet's socket");
    if (part == Role::balancer || part == Role::controller) talkers_.push_back(&puppet);
  }

  void run(const std::stop_token& stop) {
    ReceiveBatch in;
    std::array<epoll_event, batch_size> events{};
    while (!stop.stop_requested()) {
      const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 2);
      for (int i = 0; i < count; ++i) static_cast<Puppet*>(events.at(i).data.ptr)->serve(in);
      const Instant time = now();
      for (Puppet* puppet : talkers_) puppet->tick(time);
      post_.deliver();
      // On loopback the sender pays for waking a reader, which it would not for another machine.
      if (count > 0 && count < std::ssize(events)) std::this_thread::sleep_for(100us);
    }
  }

 private:
  Stage stage_;
  Post post_;
  Fd epoll_{checked(epoll_create1(EPOLL_CLOEXEC), "make an epoll set")};
  std::list<Puppet> puppets_;
  std::vector<Puppet*> talkers_;
};

// The router's data port is among those that one socket hears, and a balancer's probes of that link come to it bare.
bool is_router_probe(ByteView bytes) {
  Packet packet;
  return parse(bytes.data(), std::to_address(bytes.end()), packet) == Drop::none && RouterProbes::is_one(packet);
}

// All the gates' data ports, as one socket, since twice as many would pass a usual limit on descriptors. A message goes
// on to its gate's control port, from that gate's own address, and a packet other than a SYN to whoever checks them.
void play_data_ports(const std::stop_token& stop, const UdpSocket& socket) {
  ReceiveBatch in;
  SendBatch out(socket);
  while (!stop.stop_requested()) {
    wait_readable({socket.fd()}, 20ms);
    const size_t count = in.receive(socket);
    for (size_t i = 0; i < count; ++i) {
      if (is_router_probe(in.bytes(i))) continue;
      Envelope envelope;
      Reader(in.bytes(i)).read(envelope);
      if (envelope.format == Envelope::current_format) {
        out.add(envelope.to, control_port, in.bytes(i));
      } else if (const Forwarded sent(in.bytes(i)); !sent.is_whole || !sent.packet.opens()) {
        out.add(ScaleFleet::address(Role::router), checkers_port, in.bytes(i));
      }
    }
    out.flush();
    if (count < batch_size) std::this_thread::sleep_for(100us);
  }
}

SharedSet first_set(const ScaleFleet& fleet, const SigningKey& signing) {
  const Date date = date_after({});
  const FleetConfig config = fleet.config();
  std::vector<Row> rows = {service_key(default_name).row({.exists = {true, date}, .ipv6 = {config.service.ipv6, date}}),
                           listener_key(default_name, config.service.ports[0]).row({.state = {Listening::open, date}})};
  for (uint32_t i = 0; i < fleet.backends; ++i)
    rows.push_back(member(i).row({{backend_id(i), date}, {Presence::in, date}, {{}, date}, {1, date}}));
  return view_of(commit({}, std::move(rows), 1, signing), default_name);
}

}  // namespace

Flow ScaleFleet::flow(uint32_t backend, uint32_t number) {
  return {{client_prefix, uint64_t{number} << 32 | backend}, 40'000, 5222};
}

void ScaleFleet::take_addresses() { NetNamespace::current().ip("link set lo up\nroute add local 10.0.0.0/8 dev lo"); }

FleetConfig ScaleFleet::config() const {
  FleetConfig config{.service = {.ipv6 = *parse_address("2001:db8:5::10"), .ports = {flow(0, 0).service_port}},
                     .controllers = {address(Role::controller)},
                     .routers = {address(Role::router)}};
  config.fleet_connections = std::max(config.fleet_connections, connections);
  for (uint32_t i = 0; i < balancers; ++i) config.balancers.push_back(address(Role::balancer, i));
  return config;
}

Puppets::Puppets(const ScaleFleet& fleet, Role real, const NodeKeys& keys, const SigningKey& signing) {
  if (real == Role::balancer) population.emplace(fleet.backends, fleet.connections, keys.flow);
  const Stage stage{fleet,
                    real,
                    keys,
                    signing,
                    real == Role::controller ? nullptr : first_set(fleet, signing),
                    &strings,
                    population ? &*population : nullptr};
  if (real == Role::balancer) {
    threads_.emplace_back(
        [socket = UdpSocket({}, data_port)](const std::stop_token& stop) { play_data_ports(stop, socket); });
  }
  const size_t thread_count = 3 + fleet.threads;
  for (size_t thread = 0; thread < thread_count; ++thread) {
    auto troupe = std::make_unique<Troupe>(stage);
    const auto cast = [&](Role part, uint32_t count) {
      for (uint32_t index = thread; index < count; index += thread_count) {
        if (part != real || index != 0) troupe->add(part, index);
      }
    };
    cast(Role::balancer, fleet.balancers);
    cast(Role::gate, real == Role::gate ? 0 : fleet.backends);
    cast(Role::controller, real == Role::balancer ? 1 : 0);
    cast(Role::router, 1);
    threads_.emplace_back([playing = std::move(troupe)](const std::stop_token& stop) { playing->run(stop); });
  }
}

}  // namespace hover::lab
