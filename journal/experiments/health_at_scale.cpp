// Real Balancers among puppet gates on a simulated network and clock: how soon do all of them act on each kind of
// fault, and for how many datagrams? There is no controller. A hop takes 1 ms. See journal/health-at-scale.md.
//
//   experiment-health_at_scale BALANCERS GATES NEW_CONNECTIONS_A_SECOND THREADS SEED
#include <fmt/format.h>

#include <barrier>
#include <deque>
#include <thread>

#include "balancer/balancer.hpp"
#include "fleet/base/text.hpp"
#include "gate/claims/connection_table.hpp"
#include "os/files.hpp"
// NOLINTNEXTLINE(bugprone-suspicious-include): MACs would be much of the time, and nothing here is timed.
#include "../../tests/simulation/cheap_crypto.cpp"
#include "lab/fleet/made_set.hpp"

using namespace hover;

namespace {

constexpr uint32_t first_balancer = 0x0a000100;
constexpr uint32_t first_gate = 0x0a010000;
constexpr Door door{5222, true};

struct Flight {
  Ipv4 from;
  Datagram datagram;
};

struct Puppet {
  Channel channel;
  ConnectionTable log{1};
  uint64_t opened = 0;
  bool crashed = false;
  bool ails = false;
  bool blocked = false;
};

struct Node {
  std::optional<Mapping> memory;
  TableView view;
  std::optional<Balancer> machine;
  bool paused = false;
  uint64_t polls = 0;  // And relays.
  uint32_t cut_from = UINT32_MAX;
};

struct alignas(64) Worker {
  std::array<std::vector<std::vector<Flight>>, 2> out;  // By the step's parity and the receiver's worker.
  uint64_t datagrams = 0;
  uint64_t dice = 0;
};

class World {
 public:
  World(uint32_t balancers, uint32_t gates, double churn, uint32_t threads, uint64_t seed)
      : churn_(churn), seed_(remix(seed)), workers_(threads), nodes_(balancers) {
    BackendSet draft{.counter = 1};
    for (uint32_t i = 0; i < gates; ++i) {
      draft.backends.push_back({backend_id(i), {first_gate + i}, 1, {}, 0, 1});
      gates_.push_back({Channel({first_gate + i}, keys_.control, remix(i))});
    }
    for (uint32_t i = 0; i < balancers; ++i) config_.balancers.push_back({first_balancer + i});
    set_ = sign_set(draft, SigningKey{{6}});
    table_ = build_table(*set_);
    for (Worker& worker : workers_) {
      worker.out.fill(std::vector<std::vector<Flight>>(threads));
      worker.dice = draw();
    }
  }

  void run() {
    run_for(8s);
    fmt::print("{:<44}{:>10}{:>12}{:>10}{:>10}{:>10}\n", "", "all act", "datagrams/s", "polls/s", "wronged",
               "all well");
    trial("rest", [] {});
    trial("5 gates crash", [&] { crash(5); });
    trial("5 gates ail", [&] { afflict(5, &Puppet::ails); });
    trial("5 data ports blocked", [&] { afflict(5, &Puppet::blocked); });
    trial("a rack of 60 crashes", [&] {
      const uint32_t first = draw() % (gates_.size() - 60);
      for (uint32_t i = first; i < first + 60; ++i) gates_[i].crashed = true;
    });
    trial("each balancer is cut from a gate, one way", [&] {
      for (Node& node : nodes_) node.cut_from = draw() % gates_.size();
    });
    trial("60 crash as 3 balancers in 4 stop", [&] {
      crash(60);
      for (Node& node : nodes_) node.paused = draw() % 4 != 0;
    });
    trial("a third of gates and balancers are lost", [&] {
      for (size_t i = 0; i < gates_.size(); i += 3) gates_[i].crashed = true;
      for (size_t i = 0; i < nodes_.size(); i += 3) nodes_[i].paused = true;
    });
    trial("60 crash in a flood, with 5% loss", [&] {
      crash(60);
      loss_ = 5;
      flood_ = 150'000;
    });
    trial("60 crash, with 30% loss", [&] {
      crash(60);
      loss_ = 30;
    });
  }

 private:
  uint64_t draw() { return seed_ = remix(seed_); }
  void crash(uint32_t count) { afflict(count, &Puppet::crashed); }
  void afflict(uint32_t count, bool Puppet::* fault) {
    while (count-- > 0) gates_[draw() % gates_.size()].*fault = true;
  }

  // The pairs of a balancer and a gate in which a fault has yet to be acted on, and those that are left out with none.
  struct Pairs {
    size_t missed = 0;
    size_t wronged = 0;
    size_t detours = 0;
  };
  [[nodiscard]] Pairs survey() const {
    Pairs pairs;
    for (const Node& node : nodes_) {
      if (node.paused) continue;
      const Tables& tables = node.view.tables();
      for (uint32_t i = 0; i < gates_.size(); ++i) {
        const bool bad = faulty_[i];
        const bool open = tables.open_doors[i].get() != 0;
        const bool detour = tables.route(backend_id(i)).detour;
        pairs.missed += open && (bad || (node.cut_from == i && !detour));
        pairs.wronged += !open && !bad;
        pairs.detours += detour;
      }
    }
    return pairs;
  }

  void note_faults() {
    faulty_.clear();
    for (const Puppet& gate : gates_) faulty_.push_back(gate.crashed || gate.ails || gate.blocked);
  }

  // "polls/s" is the busiest balancer's, with what it relays. "wronged" is the most healthy gates that the mean
  // balancer left out at once.
  void trial(const char* name, auto begin) {
    constexpr Duration length = 5s;
    constexpr Duration look = 50ms;
    begin();
    note_faults();
    for (Worker& worker : workers_) worker.datagrams = 0;
    for (Node& node : nodes_) node.polls = 0;
    Duration acted{};
    size_t wronged = 0;
    for (Duration time{}; time < length; time += look) {
      const Pairs pairs = survey();
      if (pairs.missed != 0) acted = time + look;
      wronged = std::max(wronged, pairs.wronged);
      run_for(look);
    }
    uint64_t datagrams = 0;
    for (const Worker& worker : workers_) datagrams += worker.datagrams;
    const uint64_t polls = std::ranges::max_element(nodes_, {}, &Node::polls)->polls;

    for (Puppet& gate : gates_) gate.crashed = gate.ails = gate.blocked = false;
    for (Node& node : nodes_) std::tie(node.paused, node.cut_from) = std::pair(false, UINT32_MAX);
    loss_ = flood_ = 0;
    note_faults();
    Duration well{};
    for (Pairs pairs = survey(); pairs.wronged + pairs.detours != 0 && well < 20s; pairs = survey()) {
      run_for(look);
      well += look;
    }
    run_for(1s);
    fmt::print("{:<44}{:>10}{:>12}{:>10}{:>10.1f}{:>10.2f}\n", name,
               acted == length ? "over 5" : fmt::format("{:.2f}", acted / 1.0s), datagrams / (length / 1s),
               polls / (length / 1s), static_cast<double>(wronged) / static_cast<double>(nodes_.size()), well / 1.0s);
    std::fflush(stdout);
  }

  void run_for(Duration time) {
    std::barrier done(std::ssize(workers_), [this]() noexcept {
      ++step_;
      now_ += 1ms;
      opened_ += (churn_ + flood_) / 1000;
    });
    std::vector<std::jthread> threads;
    threads.reserve(workers_.size());
    for (uint32_t me = 0; me < workers_.size(); ++me) {
      threads.emplace_back([&, me] {
        for (int64_t left = time / 1ms; left > 0; --left) {
          step(me);
          done.arrive_and_wait();
        }
      });
    }
  }

  void step(uint32_t me) {
    for (Worker& sender : workers_) {
      for (const Flight& flight : std::exchange(sender.out.at(step_ % 2)[me], {})) deliver(me, flight);
    }
    for (uint32_t i = me; i < nodes_.size(); i += workers_.size()) {
      Node& node = nodes_[i];
      if (step_ == remix(i) % 1000) start(node, i);
      if (!node.machine || node.paused) continue;
      if (step_ % 10 == i % 10) node.machine->tick(now_);
      std::ignore = node.machine->take_news();
      std::vector<Datagram> datagrams = node.machine->take_datagrams();
      for (const Datagram& datagram : datagrams) {
        Envelope envelope;
        Reader(datagram.bytes).read(envelope);
        node.polls += envelope.type == Poll::type || envelope.from.value != first_balancer + i;
      }
      post(me, {first_balancer + i}, std::move(datagrams));
    }
  }

  void start(Node& node, uint32_t i) {
    const TableLayout layout(config_);
    node.view = layout.view(node.memory.emplace(layout.size()).bytes());
    node.machine.emplace(config_, keys_, Balancer::Identity{{first_balancer + i}, remix(seed_ + i)}, node.view, set_,
                         now_);
    node.machine->handle_table(table_);
  }

  void post(uint32_t me, Ipv4 from, std::vector<Datagram> datagrams) {
    Worker& worker = workers_[me];
    worker.datagrams += datagrams.size();
    for (Datagram& datagram : datagrams) {
      worker.dice = remix(worker.dice);
      if (worker.dice % 100 < loss_) continue;
      const uint32_t to = datagram.to.value;
      const uint32_t index = to - (to >= first_gate ? first_gate : first_balancer);
      worker.out.at((step_ + 1) % 2)[index % workers_.size()].push_back({from, std::move(datagram)});
    }
  }

  void deliver(uint32_t me, const Flight& flight) {
    const auto& [from, datagram] = flight;
    if (datagram.to.value < first_gate) {
      Node& node = nodes_[datagram.to.value - first_balancer];
      if (node.machine && !node.paused) node.machine->handle_message(from, datagram.bytes, now_);
      return;
    }
    const uint32_t index = datagram.to.value - first_gate;
    Puppet& gate = gates_[index];
    if (gate.crashed || (gate.blocked && datagram.port == data_port)) return;
    if (nodes_[from.value - first_balancer].cut_from == index) return;
    const auto received = gate.channel.receive(from, datagram.bytes);
    if (const auto* poll = received ? std::get_if<Poll>(&received->message) : nullptr) {
      turn_over(gate, index);
      const Checkup checkup{.ailments = std::vector<Ailment>(gate.ails, {door, Ill::not_ready})};
      const GateStatus status{.accepting = true, .listening = true, .applied = poll->concerns};
      gate.channel.reply(*received, PollAnswer{poll->serial, {}, status, gate.log.page_after(poll->cursor), checkup});
    }
    post(me, datagram.to, gate.channel.take_outgoing());
  }

  // Claims come and go at the fleet's rate, but a gate holds few, so that all the balancers fit in memory.
  void turn_over(Puppet& gate, uint64_t index) const {
    constexpr uint64_t held = 20;
    const auto claim = [&](uint64_t number) { return ClaimKey::of({remix(index << 32 | number)}); };
    for (const uint64_t due = (static_cast<uint64_t>(opened_) + index) / gates_.size(); gate.opened < due;
         ++gate.opened) {
      gate.log.hold(claim(gate.opened));
      if (gate.opened >= held) gate.log.release(claim(gate.opened - held));
    }
  }

  FleetConfig config_{.service = {.ipv6 = *parse_address("2001:db8:5::1"), .ports = {door.port}},
                      .tracked_connections = 1024,
                      .fleet_connections = 1};
  NodeKeys keys_{{3, 4}, {ControlKey{{5}}}, {verifying_key(SigningKey{{6}})}};
  SharedSet set_;
  BuiltTable table_;
  double churn_;
  double flood_ = 0;
  double opened_ = 0;
  uint32_t loss_ = 0;  // Percent.
  uint64_t seed_;
  uint64_t step_ = 0;
  Instant now_ = Instant{} + 1h;
  std::vector<Worker> workers_;
  std::deque<Node> nodes_;
  std::deque<Puppet> gates_;
  std::vector<bool> faulty_;
};

}  // namespace

int main(int count, char** arguments) {
  if (count != 6) return 2;
  const auto number = [&](int place) { return std::stoul(arguments[place]); };
  World(number(1), number(2), static_cast<double>(number(3)), number(4), number(5)).run();
}
