#include "lab/bench/scale_puppets.hpp"

#include <sys/epoll.h>

#include "fleet/ports.hpp"
#include "fleet/set_exchange.hpp"
#include "fleet/text.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "os/udp.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

constexpr uint64_t phone_prefix = 0xb80d0120;  // 2001:db8::/64, as an Address holds it.

// What all the puppets share.
struct Stage {
  ScaleFleet fleet;
  Role real;
  NodeKeys keys;
  SigningKey signing;
  SharedSet set;  // Null if the controller is real.
  PuppetStrings* strings;
};

// One node, which speaks only with the real one.
class Puppet {
 public:
  Puppet(const Stage& stage, Role part, uint32_t index)
      : stage_(stage),
        part_(part),
        index_(index),
        socket_(ScaleFleet::address(part, index), control_port),
        channel_(ScaleFleet::address(part, index), stage.keys.control, random_seed()),
        exchange_(channel_, stage.keys.set),
        next_turn_(now() + remix(index) % 400 * 1ms) {
    exchange_.adopt(stage.set);
    if (part != Role::gate || stage.real != Role::balancer) return;
    snapshot_.resize(share_of(stage.fleet.connections));
    for (size_t number = 0; number < snapshot_.size(); ++number) snapshot_[number] = claim_of(number);
    const uint64_t whole_buckets = uint64_t{Claim::buckets} * stage.fleet.claimants_per_bucket;
    for (uint64_t number = index; number < whole_buckets; number += stage.fleet.backends) {
      snapshot_.push_back({static_cast<uint32_t>(number / stage.fleet.claimants_per_bucket) << Claim::rest_bits});
      ++whole_buckets_;
    }
    std::ranges::sort(snapshot_, {}, &Claim::bits);
  }

  [[nodiscard]] int fd() const { return socket_.fd(); }

  void serve(ReceiveBatch& in) {
    const size_t count = in.receive(socket_);
    for (size_t i = 0; i < count; ++i) {
      if (const auto received = channel_.receive(in.source(i), in.bytes(i))) answer(*received);
    }
    flush();
  }

  void tick(Instant time) {
    if (time < next_turn_) return;
    if (part_ == Role::controller) {
      next_turn_ = time + std::chrono::duration_cast<Duration>(1s / stage_.fleet.changes_per_s());
      if (stage_.strings->deploying) commit_change();
    } else if (stage_.real == Role::gate) {
      next_turn_ = time + 400ms;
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
    if (received.via) ++stage_.strings->relayed;
    std::visit(Match{[&](const Poll& poll) { channel_.reply(received, answer_to(poll)); },
                     [&](const Lookup& lookup) {
                       ++stage_.strings->lookups;
                       const bool mine = static_cast<uint32_t>(lookup.flow.phone.tail) == index_;
                       channel_.reply(received,
                                      LookupAnswer{lookup.serial, mine ? Ownership::established : Ownership::none});
                     },
                     [&](const Greeting& greeting) { hear(received, greeting); },
                     [&](const PollAnswer& answer) { hear(answer); },
                     [&](const SetRequest& request) { exchange_.serve(received, request); },
                     [&](const SetPart& part) {
                       if (std::exchange(pushed_, std::max(pushed_, part.version)) < part.version)
                         ++stage_.strings->sets_delivered;
                     },
                     [](const auto& /*other*/) {}},
               received.message);
  }

  void hear(const Received& received, const Greeting& greeting) {
    if (part_ == Role::router) stage_.strings->ready = greeting.ready;
    if (part_ == Role::balancer) pushed_ = std::max(pushed_, greeting.version);
    if (part_ == Role::controller) channel_.reply(received, Greeting{part_, true, exchange_.version()});
  }

  void hear(const PollAnswer& answer) {
    ++stage_.strings->polls;
    stage_.strings->ready = answer.status.accepting;
    stage_.strings->claims += answer.claims.held.size();
    cursor_ = answer.claims.next;
    if (answer.claims.more) poll();
  }

  PollAnswer answer_to(const Poll& poll) {
    ++stage_.strings->polls;
    const GateStatus status{.accepting = poll.drain.drain == 0,
                            .listening = true,
                            .applied = poll.concerns,
                            .drain = poll.drain,
                            .connections = static_cast<uint32_t>(snapshot_.size() - whole_buckets_)};
    return {poll.serial, {}, status, poll.wants_claims ? page_after(poll.cursor) : ClaimPage{}};
  }

  // The cursor is this gate's to define: the asker holds `position` claims, less the first `log - 1` connections'.
  [[nodiscard]] ClaimPage page_after(const ClaimCursor& cursor) const {
    ClaimPage page{cursor, cursor, cursor.position < snapshot_.size() ? PageKind::snapshot_rest : PageKind::delta};
    ClaimCursor& next = page.next;
    if (cursor.log == 0) std::tie(page.kind, next.log) = std::pair(PageKind::snapshot_start, 1);
    const uint64_t opened = share_of(stage_.strings->opened) + whole_buckets_;
    const uint64_t closed = share_of(stage_.strings->closed);
    size_t room = ClaimPage::max_claims;
    for (; room > 0 && next.position < snapshot_.size(); --room) page.held.push_back(snapshot_[next.position++]);
    for (; room > 0 && next.position < opened; --room) page.held.push_back(claim_of(next.position++ - whole_buckets_));
    for (; room > 0 && next.log <= closed; --room) page.released.push_back(claim_of(next.log++ - 1));
    page.more = room == 0;
    stage_.strings->claims += ClaimPage::max_claims - room;
    return page;
  }

  [[nodiscard]] uint64_t share_of(uint64_t total) const { return (total + index_) / stage_.fleet.backends; }
  [[nodiscard]] Claim claim_of(uint64_t number) const {
    return Claim::exact(hash_flow(stage_.keys.flow, ScaleFleet::flow(index_, number)).high());
  }

  void poll() {
    Poll request = poll_for(*stage_.set, stage_.set->set.backends[0]);
    request.members = stage_.fleet.backends;
    request.wants_claims = true;
    request.cursor = cursor_;
    channel_.send(real(), request);
  }

  void greet() {
    channel_.send(real(), Greeting{.ready = true, .version = pushed_});
    if (stage_.real != Role::balancer) return;
    for (uint32_t first = 0; first < stage_.fleet.backends; first += Reach::max_bits) {
      const uint32_t bits = std::min(Reach::max_bits, stage_.fleet.backends - first);
      channel_.send(real(), Reach{backend_id(first), Bytes(bits / 8, 0xff)});
    }
  }

  // Drains a backend or brings it back, by turns.
  void commit_change() {
    BackendSet set = exchange_.set()->set;
    const Version before = exchange_.version();
    Backend& backend = set.backends[++set.counter / 2 % set.backends.size()];
    const bool drains = backend.state == BackendState::active;
    backend.state = drains ? BackendState::draining : BackendState::active;
    backend.drain = drains ? set.counter : 0;
    backend.changed_at = set.counter;
    exchange_.adopt(sign_set(std::move(set), stage_.signing));
    exchange_.push(real(), before);
  }

  [[nodiscard]] Ipv4 real() const { return ScaleFleet::address(stage_.real); }
  void flush() { SendBatch(socket_).send(channel_.take_outgoing()); }

  const Stage& stage_;
  Role part_;
  uint32_t index_;
  UdpSocket socket_;
  Channel channel_;
  SetExchange exchange_;
  Instant next_turn_;
  std::vector<Claim> snapshot_;  // Sorted, as a real gate's is. That matters to the balancer's cache.
  size_t whole_buckets_ = 0;
  ClaimCursor cursor_;
  Version pushed_;  // A puppet balancer takes a version on sight. Checking it 256 times would take cores.
};

// One thread's share of the puppets.
class Troupe {
 public:
  explicit Troupe(Stage stage) : stage_(std::move(stage)) {}

  void add(Role part, uint32_t index) {
    Puppet& puppet = puppets_.emplace_back(stage_, part, index);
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
      // On loopback the sender pays for waking a reader, which it would not for another machine.
      if (count > 0 && count < std::ssize(events)) std::this_thread::sleep_for(100us);
    }
  }

 private:
  Stage stage_;
  Fd epoll_{checked(epoll_create1(EPOLL_CLOEXEC), "make an epoll set")};
  std::list<Puppet> puppets_;
  std::vector<Puppet*> talkers_;
};

SharedSet first_set(const ScaleFleet& fleet, const SigningKey& signing) {
  BackendSet set{.counter = 1};
  for (uint32_t i = 0; i < fleet.backends; ++i) {
    set.backends.push_back({.id = backend_id(i), .address = ScaleFleet::address(Role::gate, i), .changed_at = 1});
  }
  return sign_set(std::move(set), signing);
}

}  // namespace

Flow ScaleFleet::flow(uint32_t backend, uint32_t number) {
  return {{phone_prefix, uint64_t{number} << 32 | backend}, 40'000, 5222};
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
  strings.opened = fleet.connections;
  const Stage stage{fleet,   real, keys, signing, real == Role::controller ? nullptr : first_set(fleet, signing),
                    &strings};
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
