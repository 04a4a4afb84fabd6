#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "control/controller.hpp"
#include "support/memory_replicas.hpp"

namespace hover {

// Three real controllers on a store in memory, with a puppet balancer and puppet gates, in simulated time.
class ControlRig {
 public:
  static constexpr Ipv4 balancer_address{20};
  static constexpr ControlKey store_key{{5}};
  static constexpr Duration drain_deadline = 60s;

  // It answers polls with `status`, and obeys a drain unless it is `stubborn`.
  struct Gate {
    Channel channel;
    GateStatus status{.accepting = true, .listening = true, .life = 1};
    bool stubborn = false;
    std::optional<Checkup> checkup;
    std::optional<GateFindings> findings;
  };

  ControlRig() {
    restart_all(true);
    run(2s);
  }

  FleetConfig fleet{.drain_deadline = drain_deadline, .controllers = {{1}, {2}, {3}}, .balancers = {balancer_address}};
  NodeReport report;  // The balancer's.
  replication::MemoryReplicas replicas;
  // Sees each datagram first, and returns true to keep it. So a test can add nodes of its own.
  std::function<bool(Ipv4 from, const Datagram&)> intercept;
  std::function<void()> each_step;
  std::set<Ipv4> cut;  // These hear nothing, and are not heard.
  Instant now = Instant{} + 1h;
  SigningKey signing{{7}};
  NodeKeys keys{.control = {ControlKey{{9}}}, .set = {verifying_key(signing)}};

  Controller& controller(size_t index = 0) { return *controllers_.at(index); }
  SetExchange& balancer() { return exchange_; }
  Gate& gate(Ipv4 address) {
    return gates_.try_emplace(address, Channel(address, keys.control, ++seed_)).first->second;
  }

  void restart(size_t index, bool bootstrap = false) {
    const Ipv4 address = fleet.controllers[index];
    replicas.stop(address);
    Controller::Store own{{address, fleet.controllers, bootstrap, ++seed_, store_key},
                          replicas.hosts[address].disk.load(store_key)};
    controllers_.at(index) =
        std::make_unique<Controller>(Controller::Options{address, fleet, keys, signing, ++seed_}, now, std::move(own));
    replicas.hosts[address].replica = &controller(index).replica();
  }

  void restart_all(bool bootstrap = false) {
    for (size_t index = 0; index < controllers_.size(); ++index) restart(index, bootstrap);
  }

  [[nodiscard]] Bytes backup() { return controller().store().back_up(true)(); }
  [[nodiscard]] Change restore_of_now() { return {.op = Op::restore, .backup = backup(), .backup_is_ours = true}; }

  using Disks = std::map<Ipv4, Bytes>;
  [[nodiscard]] Disks disks() const {
    Disks files;
    for (const auto& [address, host] : replicas.hosts) files[address] = host.disk.file;
    return files;
  }
  // Every controller restarts after a power cut, on its disk in `files` or else on an empty one.
  void restart_on(Disks files, bool bootstrap = false) {
    for (auto& [address, host] : replicas.hosts) host.disk = {std::move(files[address])};
    restart_all(bootstrap);
  }
  void set_quorum(bool stands) {
    for (auto& [address, host] : replicas.hosts) host.cut_off = !stands;
  }

  Ticket submit(Change change, size_t index = 0) {
    controller(index).submit(++last_ticket_, std::move(change), now);
    return last_ticket_;
  }
  [[nodiscard]] bool answered(Ticket ticket) const { return outcomes_.contains(ticket); }
  Outcome wait(Ticket ticket) {
    for (const Instant deadline = now + 5s; !answered(ticket) && now < deadline;) step();
    return outcomes_.at(ticket);
  }
  Outcome commit(Change change, size_t index = 0) { return wait(submit(std::move(change), index)); }

  // The entry as a quorum has it.
  Backend entry(Ipv4 address, size_t index = 0) {
    controller(index).read(++last_ticket_, now);
    wait(last_ticket_);
    const Backend* backend = controller(index).set()->set.find(address);
    return backend != nullptr ? *backend : Backend{.state = BackendState::removed};
  }

  void run(Duration duration) {
    for (const Instant end = now + duration; now < end;) step();
  }

  void step() {
    now += Controller::tick_interval;
    for (int turn = 0; turn < 6; ++turn) replicas.turn(now);  // Enough for one commit.
    for (size_t index = 0; index < controllers_.size(); ++index) {
      Controller& one = controller(index);
      one.tick(now);
      const Ipv4 address{static_cast<uint32_t>(index + 1)};
      for (const Datagram& datagram : one.take_datagrams()) deliver(address, datagram);
      for (const auto& answer : one.take_answers()) outcomes_.emplace(answer.ticket, std::get<Outcome>(answer.result));
      if (now.time_since_epoch() % 100ms != 0ms) continue;
      channel_.send(address, Status{.greeting = Greeting{
                                        .ready = true, .version = exchange_.version(), .load = balancer_load()}});
      channel_.send(address, Status{.report = report});
    }
    exchange_.tick(now);
    exchange_.offer(fleet.controllers, {}, now);
    if (each_step) each_step();
    for (const Datagram& datagram : channel_.take_outgoing()) deliver(balancer_address, datagram);
    for (auto& [address, puppet] : gates_) {
      for (const Datagram& datagram : puppet.channel.take_outgoing()) deliver(address, datagram);
    }
  }

  void deliver(Ipv4 from, const Datagram& datagram) {
    if (intercept && intercept(from, datagram)) return;
    if (cut.contains(from) || cut.contains(datagram.to)) return;
    if (datagram.to.value <= controllers_.size()) {
      controller(datagram.to.value - 1).handle_message(from, datagram.bytes, now);
    } else if (datagram.to == balancer_address) {
      if (const auto received = channel_.receive(from, datagram.bytes)) play_balancer(*received);
    } else if (const auto puppet = gates_.find(datagram.to); puppet != gates_.end()) {
      if (const auto received = puppet->second.channel.receive(from, datagram.bytes))
        play_gate(puppet->second, *received);
    }
  }

 private:
  [[nodiscard]] BalancerLoad balancer_load() const {
    if (!exchange_.set()) return {};
    const auto is_silent = [&](const Backend& backend) {
      return backend.is_member() && (cut.contains(backend.address) || !gates_.contains(backend.address));
    };
    return {.silent_backends = static_cast<uint16_t>(std::ranges::count_if(exchange_.set()->set.backends, is_silent))};
  }

  void play_balancer(const Received& received) {
    std::visit(Match{[&](const Status& status) {
                       if (status.greeting) exchange_.heard(received, status.greeting->version, now);
                     },
                     [&](const auto&) { exchange_.handle(received, now); }},
               received.message);
  }

  static void play_gate(Gate& puppet, const Received& received) {
    const auto* poll = std::get_if<Poll>(&received.message);
    if (poll == nullptr) return;
    if (!puppet.stubborn && poll->concerns >= puppet.status.applied) {
      puppet.status.applied = poll->concerns;
      puppet.status.drain = poll->drain;
      puppet.status.accepting = poll->drain.drain == 0;
    }
    puppet.channel.reply(
        received,
        PollAnswer{
            .serial = poll->serial, .status = puppet.status, .checkup = puppet.checkup, .findings = puppet.findings});
  }

  uint64_t seed_ = 100;
  Ticket last_ticket_ = 0;
  std::array<std::unique_ptr<Controller>, 3> controllers_;
  Channel channel_{balancer_address, keys.control, 1};
  SetExchange exchange_{channel_, keys.set};
  std::map<Ipv4, Gate> gates_;
  std::map<Ticket, Outcome> outcomes_;
};

}  // namespace hover
