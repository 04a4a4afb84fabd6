#include "fleet/set/set_exchange.hpp"
#include "lab/rivals/lru_tracking.hpp"
#include "lab/rivals/placement.hpp"
#include "lab/rivals/rival_node.hpp"
#include "lab/rivals/rivals.hpp"

namespace hover::lab {
namespace {

// The balancer of either rival, on one thread.
class RivalBalancer {
 public:
  explicit RivalBalancer(const RoleSetup& role) : node_(role) {
    if (role.plan.rival == maglev_rival) tracking_.emplace(node_.config.tracked_connections);
  }

  void run() {
    while (now() < leave_at_) {
      wait_readable({node_.data_socket.fd(), node_.control_socket.fd()}, 10ms);
      forward();
      if (now() >= next_beat_) beat();
      node_.converse([&](const Received& received) { hear(received); });
    }
  }

 private:
  static constexpr Duration beat_interval = 100ms;
  static constexpr int most_missed_polls = 10;
  static constexpr size_t most_polls_per_beat = 128;  // A larger fleet's members take turns.
  static constexpr Duration linger_time = 500ms;

  void forward() {
    const Instant time = now();
    const size_t count = node_.received.receive(node_.data_socket);
    for (size_t i = 0; i < count && !rows_.empty(); ++i) {
      const std::span<uint8_t> bytes = node_.received.bytes(i);
      Packet packet;
      if (parse_inbound(node_.config.service, bytes.data(), bytes.data() + bytes.size(), packet) != Drop::none)
        continue;
      const FlowHash hash = hash_flow(node_.keys.flow, packet.inbound_flow());
      Hops hops = rows_[scale(hash.high(), rows_.size())];
      if (tracking_) hops.first = tracking_->place(hash, packet.opens(), hops.first, time);
      if (!hops.first) continue;
      // A SYN's label tells the lab's observer which table placed it. Any other packet has its second hop there.
      uint8_t* label = bytes.data() - label_size;
      write_label(label, {.table = packet.opens() ? table_counter_ : hops.second.value}, packet.source.is_ipv4());
      node_.data_out.add(hops.first, data_port, {label, label_size + bytes.size()});
    }
    node_.data_out.flush();
  }

  void beat() {
    next_beat_ = now() + beat_interval;
    if (node_.signals.take() == Signals::Request::stop) leave_at_ = now() + linger_time;
    exchange_.tick(now());
    if (exchange_.set()) check_health(*exchange_.set());
    const Greeting greeting{.ready = exchange_.set() && leave_at_ == Instant::max(),
                            .version = exchange_.version(),
                            .table_counter = table_counter_};
    for (const Ipv4 router : node_.config.routers) node_.channel.send(router, Status{.greeting = greeting});
    for (const Ipv4 controller : node_.config.controllers) node_.channel.send(controller, Status{.greeting = greeting});
  }

  // Polls the members, and rebuilds the table if the set or anyone's health has changed.
  void check_health(const SignedSet& set) {
    std::vector<Backend> backends = set.set.backends;
    const size_t beats_per_round = 1 + (backends.size() / most_polls_per_beat);
    const int most_missed = std::max(most_missed_polls / static_cast<int>(beats_per_round), 2);
    ++beats_;
    for (Backend& backend : backends) {
      if (backend.state != BackendState::active) continue;
      if ((beats_ + index_of(backend.id)) % beats_per_round == 0) {
        node_.channel.send(backend.address, poll_for(set, backend));
        ++missed_polls_[backend.address];
      }
      if (missed_polls_[backend.address] > most_missed) backend.state = BackendState::draining;
    }
    if (backends != placed_) rows_ = tracking_ ? place_by_maglev(backends) : place_by_rendezvous(backends);
    placed_ = std::move(backends);
    table_counter_ = set.version.counter;
  }

  void hear(const Received& received) {
    exchange_.handle(received, now());
    std::visit(Match{[&](const Status& status) {
                       if (status.greeting) exchange_.heard(received, status.greeting->version, now());
                     },
                     [&](const PollAnswer& answer) {
                       if (answer.status.listening) missed_polls_.erase(received.from);
                     },
                     [](const auto&) {}},
               received.message);
  }

  RivalNode node_;
  SetExchange exchange_{node_.channel, node_.keys.set};
  absl::flat_hash_map<Ipv4, int> missed_polls_;
  std::vector<Backend> placed_;
  std::vector<Hops> rows_;
  uint32_t table_counter_ = 0;
  std::optional<LruTracking> tracking_;
  size_t beats_ = 0;
  Instant next_beat_;
  Instant leave_at_ = Instant::max();
};

}  // namespace

int run_rival_balancer(const RoleSetup& role) {
  RivalBalancer(role).run();
  return 0;
}

}  // namespace hover::lab
