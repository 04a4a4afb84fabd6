// What each role is put through.
#include <boost/json.hpp>

#include "balancer/lookups/questions.hpp"
#include "cli/api_client.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "lab/bench/scale_subject.hpp"
#include "lab/bench/scale_wire.hpp"
#include "lab/scenario/random.hpp"
#include "os/sockets/spread_sender.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

constexpr double storm_per_s = 150'000;       // New connections.
constexpr uint64_t rehash_window = 16'384;    // Packets that wait at once.
constexpr double overload_per_s = 5'000'000;  // More than a balancer can follow, to find how much it can.

// Packets of connections that the balancer has never seen, as if a peer had died: a window of them at a time.
// They have outrun their claims, so each needs a lookup. It forwards them to addresses that only this listens on.
class Rescue {
 public:
  Rescue(const ScaleFleet& fleet, const Population& population, size_t window)
      : fleet_(fleet), population_(population), window_(window) {
    for (uint32_t i = 0; i < fleet.threads; ++i) {
      threads_.emplace_back([this, i](const std::stop_token& stop) { feed(stop, i); });
    }
    threads_.emplace_back([this](const std::stop_token& stop) { collect(stop); });
  }

  [[nodiscard]] uint64_t rescued() const {
    if (astray_ != 0) throw Error("{} packets went to a backend that does not own them", astray_.load());
    return rescued_;
  }

 private:
  // From several ports, as a router sends, so that all of the balancer's threads get some.
  void feed(const std::stop_token& stop, uint32_t seed) {
    Random random(1, seed);
    SpreadSender out(config_.routers[0], data_port);
    std::vector<Bytes> packets(batch_size);
    for (Instant moved_at = now(); !stop.stop_requested();) {
      if (waiting_ + batch_size > window_) {
        if (now() - moved_at > 100ms) waiting_ = 0;  // They were lost.
        std::this_thread::sleep_for(50us);
        continue;
      }
      waiting_ += batch_size;
      for (Bytes& packet : packets) {
        const uint64_t number = random.below(population_.staying());
        Segment segment = from_client(config_, Population::flow(number), tcp::ack);
        segment.ack += Population::beyond_claim;
        packet = build_segment(segment);
        out.add(config_.balancers[0], number, packet);
      }
      out.flush();
      moved_at = now();
    }
  }

  void collect(const std::stop_token& stop) {
    Wire wire(config_.routers[0], config_.routers[0], checkers_port);
    const auto check = [&](Ipv4 /*source*/, ByteView bytes) {
      const Forwarded sent(bytes);
      if (!sent.goes_to_owner(population_)) ++astray_;
      if (sent.label.evidence == Evidence::lookup) ++rescued_;
    };
    while (!stop.stop_requested()) {
      const size_t count = wire.receive(20ms, check);
      waiting_ -= std::min(count, waiting_.load());
      if (count < batch_size) std::this_thread::sleep_for(100us);  // On loopback the sender pays for each waking.
    }
  }

  ScaleFleet fleet_;
  FleetConfig config_ = fleet_.config();
  const Population& population_;
  size_t window_;
  std::atomic<size_t> waiting_;
  std::atomic<uint64_t> rescued_;
  std::atomic<uint64_t> astray_;
  std::list<std::jthread> threads_;
};

Subject::Load churn(PuppetStrings& strings, double per_s) {
  return [&strings, per_s, replaced = strings.replaced.load()](double elapsed_s) {
    strings.replaced = replaced + static_cast<uint64_t>(per_s * elapsed_s);
    std::this_thread::sleep_for(2ms);
  };
}

// Real connections through the gate, to a server that only accepts them.
std::vector<Fd> connect_clients(Subject& gate, const FleetConfig& config) {
  const Fd listener = [&] {
    const NetNamespace::Visit visit(gate.host);
    return Fd(checked(socket(AF_INET6, SOCK_STREAM | SOCK_NONBLOCK, 0), "open the server's socket"));
  }();
  const sockaddr_in6 any{.sin6_family = AF_INET6, .sin6_port = htons(config.service.ports[0])};
  checked(bind(listener.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), "bind the server's socket");
  checked(listen(listener.get(), SOMAXCONN), "listen");
  gate.await("the gate to accept", [&] { return gate.strings().ready.load(); });

  Wire wire(config.balancers[0], config.routers[0], data_port);
  const auto send = [&](const Segment& segment) {
    Bytes datagram = build_segment(segment);
    datagram.insert(datagram.begin(), label_size, 0);
    write_label(datagram.data(), {}, false);
    wire.send(ScaleFleet::address(Role::gate), data_port, {datagram});
  };
  const auto acknowledge = [&](Ipv4 /*source*/, ByteView bytes) {
    Packet syn_ack;
    if (parse(bytes.data(), std::to_address(bytes.end()), syn_ack) != Drop::none || !syn_ack.has(tcp::syn)) return;
    Segment ack = from_client(config, syn_ack.outbound_flow(), tcp::ack);
    std::tie(ack.seq, ack.ack) = std::pair(syn_ack.ack, syn_ack.end_seq());
    send(ack);
  };

  std::vector<Fd> sockets;
  const size_t wanted = gate.fleet.connections / gate.fleet.backends;
  size_t dialled = 0;
  gate.await("the phones to connect", [&] {
    while (dialled < std::min(wanted, sockets.size() + batch_size))
      send(from_client(config, ScaleFleet::flow(0, dialled++), tcp::syn));
    wire.receive(1ms, acknowledge);
    sockaddr_in6 peer{};
    socklen_t size = sizeof peer;
    for (int fd = 0; (fd = accept(listener.get(), reinterpret_cast<sockaddr*>(&peer), &size)) >= 0;) {
      Fd accepted(fd);
      // The gate connects too, to see that the server accepts.
      if (std::bit_cast<Address>(peer.sin6_addr) != config.service.ipv6) sockets.push_back(std::move(accepted));
    }
    return sockets.size() == wanted;
  });
  sockets.emplace_back(dup(listener.get()));
  return sockets;
}

}  // namespace

boost::json::object measure_balancer(const ScaleFleet& fleet, const std::filesystem::path& root) {
  const FleetConfig config = fleet.config();
  Subject balancer(fleet, Role::balancer, root);
  PuppetStrings& strings = balancer.strings();
  const auto claims = [&] { return strings.claims.load(); };
  balancer.figures["ready_s"] = balancer.await("the balancer to be ready", [&] { return strings.ready.load(); });
  balancer.figures["ready_cpu_s"] = balancer.cpu_s();
  balancer.figures["claims_when_ready"] = claims();
  balancer.figures["pages_when_ready"] = strings.snapshot_pages.load();
  balancer.figures["gates_unheard_when_ready"] = fleet.backends - strings.told_all;
  balancer.note_memory("ready_mb");
  balancer.figures["all_claims_s"] = balancer.await("every claim", [&] { return strings.told_all == fleet.backends; });
  balancer.figures["all_claims_cpu_s"] = balancer.cpu_s();
  balancer.figures["all_claims"] = balancer.population().claims();
  balancer.figures["all_claims_pages"] = strings.snapshot_pages.load();
  balancer.note_memory("all_claims_mb");

  std::this_thread::sleep_for(2s);  // The gates' turns settle.
  balancer.measure("idle", churn(strings, fleet.connections_per_s()));
  strings.deploying = true;
  balancer.measure("deploy", churn(strings, fleet.connections_per_s()));
  balancer.measure("storm", churn(strings, storm_per_s), {{"claims", claims}});

  for (const auto& [name, window] : {std::pair{"rescue", window_size * fleet.threads}, {"rehash", rehash_window}}) {
    const Rescue rescue(fleet, balancer.population(), window);
    balancer.measure(name, churn(strings, 0), {{"lookups", [&] { return rescue.rescued(); }}});
  }

  Wire wire(config.routers[0], config.routers[0], checkers_port);
  Random random(1, 0);
  uint64_t fakes = 0;
  const auto next_fake = [&] { return fake_packet(config, random.next(), ++fakes % 2 == 0); };
  balancer.measure("flood",
                   [&](double) {
                     std::vector<Bytes> batch(batch_size);
                     std::ranges::generate(batch, next_fake);
                     wire.send(config.balancers[0], data_port, batch);
                   },
                   {{"packets", [&] { return fakes; }}});
  balancer.note_memory("most_mb");
  balancer.measure("overload", churn(strings, overload_per_s), {{"claims", claims}});
  balancer.note_memory("overload_mb");
  return balancer.figures;
}

boost::json::object measure_gate(const ScaleFleet& fleet, const std::filesystem::path& root) {
  const FleetConfig config = fleet.config();
  Subject gate(fleet, Role::gate, root);
  const std::vector<Fd> sockets = connect_clients(gate, config);
  gate.figures["connections"] = sockets.size() - 1;
  gate.await("the balancers to have its claims", [&] {
    const uint64_t before = gate.strings().claims;
    std::this_thread::sleep_for(500ms);
    return gate.strings().claims == before;
  });
  gate.measure("idle", churn(gate.strings(), 0));

  const Ipv4 asker = ScaleFleet::address(Role::balancer, fleet.balancers);
  const Ipv4 address = ScaleFleet::address(Role::gate);
  Wire wire(asker, asker, control_port);
  Channel channel(asker, gate.keys.control, random_seed());
  uint32_t asked = 0;
  uint64_t owned = 0;
  size_t per_datagram = 0;
  const auto question = [&] {
    Query query{.lookups = std::vector<Lookup>(per_datagram)};
    for (Lookup& lookup : query.lookups) lookup.flow = ScaleFleet::flow(0, asked++ % (sockets.size() - 1));
    channel.send(address, query);
    return channel.take_outgoing().back().bytes;
  };
  const auto count_answer = [&](Ipv4 source, ByteView bytes) {
    const auto received = channel.receive(source, bytes);
    const auto* answer = received ? std::get_if<Answers>(&received->message) : nullptr;
    if (answer != nullptr)
      owned += std::ranges::count(answer->lookups, Ownership::established, &LookupAnswer::ownership);
  };
  for (const auto& [name, size] : {std::pair{"rescue", size_t{1}}, {"rehash", Questions::per_datagram}}) {
    per_datagram = size;
    gate.measure(name, [&](double) { wire.exchange(address, control_port, question, count_answer); },
                 {{"lookups", [&] { return owned; }}});
  }
  gate.note_memory("most_mb");
  return gate.figures;
}

boost::json::object measure_controller(const ScaleFleet& fleet, const std::filesystem::path& root) {
  Subject controller(fleet, Role::controller, root);
  PuppetStrings& strings = controller.strings();
  ApiClient api(find_api(controller.config));
  boost::json::array backends;
  for (uint32_t i = 0; i < fleet.backends; ++i) backends.emplace_back(to_string(ScaleFleet::address(Role::gate, i)));
  controller.await("the controller to take the backends", [&] {
    try {
      return !api.change({{"op", "add"}, {"backends", backends}}).empty();
    } catch (const std::runtime_error&) {
      return false;
    }
  });
  std::this_thread::sleep_for(3s);  // It meets every gate.
  controller.measure("idle", churn(strings, 0));

  uint64_t changes = 0;
  Duration slowest{};
  const auto deploy = [&](double elapsed_s) {
    if (static_cast<double>(changes) > elapsed_s * fleet.changes_per_s()) return std::this_thread::sleep_for(1ms);
    const uint64_t due = strings.sets_delivered + fleet.balancers;
    const Instant began = now();
    const boost::json::array one = {backends[changes / 2]};
    std::ignore = api.change({{"op", changes++ % 2 == 0 ? "drain" : "undrain"}, {"backends", one}});
    controller.await("every balancer to be sent the change", [&] { return strings.sets_delivered >= due; });
    slowest = std::max(slowest, now() - began);
  };
  controller.measure("deploy", deploy, {{"changes", [&] { return changes; }}});
  controller.figures["slowest_change_ms"] = std::chrono::duration<double, std::milli>(slowest).count();
  controller.note_memory("most_mb");
  return controller.figures;
}

}  // namespace hover::lab
