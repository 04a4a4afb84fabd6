// Four real balancers, each held to a share of a core, among 1,800 puppet gates with 9 M connections. For 15 s they get
// a flood and a tenth of that share, and 60 gates crash. The results are in journal/control-budget.md.
//
//   experiment-aftermath SHARE HOVER [ARGUMENT...]

#include <fstream>
#include <ranges>
#include <sstream>

#include "cli/keyring.hpp"
#include "daemon/config.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "lab/bench/scale_wire.hpp"
#include "lab/fleet/brakes.hpp"
#include "lab/fleet/child.hpp"
#include "lab/fleet/sandbox.hpp"
#include "lab/fleet/steady_time.hpp"
#include "lab/scenario/random.hpp"
#include "os/sockets/udp.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t balancers = 4;
constexpr uint32_t crashed = 60;
constexpr int flood_begins_s = 5;
constexpr int crash_s = 12;
constexpr int flood_ends_s = 20;
constexpr int last_s = 45;
constexpr int step_ms = 10;
constexpr int clients_per_step = 8;   // That need a lookup: 200 a second at each balancer.
constexpr int fakes_per_step = 320;   // 8,000 a second at each.
constexpr int opened_per_step = 130;  // And as many closed.

// Datagrams that the balancers' control sockets have dropped.
uint64_t control_drops() {
  std::ifstream table("/proc/thread-self/net/udp");
  uint64_t total = 0;
  for (std::string line; std::getline(table, line);) {
    std::istringstream words(line);
    const std::vector<std::string> fields(std::istream_iterator<std::string>(words), {});
    if (fields[1].ends_with("00010A:17C1")) total += std::stoull(fields.back());
  }
  return total;
}

// The router and its clients, which send one packet each and repeat it with TCP's backoff until a gate gets it.
class Traffic {
 public:
  Traffic(const Population& population, FleetConfig config) : population_(population), config_(std::move(config)) {}

  void step(bool flood) {
    const Instant time = now();
    for (int i = 0; i < clients_per_step; ++i) {
      const Flow flow = Population::flow(random_.below(population_.staying()));
      if (std::ranges::any_of(std::views::iota(0U, crashed),
                              [&](uint32_t gate) { return population_.is_owner(gate, flow); }))
        continue;
      if (waiting_.emplace(flow.client.tail, time).second) due_.emplace(time, std::pair(flow, Duration(300ms)));
    }
    while (!due_.empty() && due_.begin()->first <= time) {
      const auto [flow, backoff] = due_.extract(due_.begin()).mapped();
      if (!waiting_.contains(flow.client.tail)) continue;
      send(flow);
      due_.emplace(time + backoff, std::pair(flow, 2 * backoff));
    }
    for (int i = 0; flood && i < fakes_per_step; ++i) send(ScaleFleet::flow(max_backends, random_.next()));
    listen();
  }

  void listen() {
    for (size_t count = 0; (count = in_.receive(gates_)) > 0;) {
      for (size_t i = 0; i < count; ++i) {
        Packet packet;
        const auto bytes = in_.bytes(i).subspan(label_size);
        if (parse(bytes.data(), std::to_address(bytes.end()), packet) == Drop::none) waiting_.erase(packet.source.tail);
      }
    }
    for (size_t count = 0; (count = in_.receive(greetings_)) > 0;) {
      for (size_t i = 0; i < count; ++i)
        latest[in_.source(i)] = *std::get<Status>(peek(in_.bytes(i))->message).greeting;
    }
  }

  [[nodiscard]] size_t waiting_over(Duration time) const {
    return std::ranges::count_if(waiting_, [&](const auto& client) { return now() - client.second > time; });
  }
  [[nodiscard]] uint64_t sum(auto of) const {
    uint64_t total = 0;
    for (const auto& [address, greeting] : latest) total += of(greeting);
    return total;
  }

  std::map<Ipv4, Greeting> latest;

 private:
  void send(const Flow& flow) {
    const Bytes packet = build_from_client(config_.service, flow, 1, tcp::ack);
    out_.add(config_.balancers[remix(flow.client.tail) % balancers], data_port, packet);
    out_.flush();
  }

  const Population& population_;
  FleetConfig config_;
  Random random_{1, 0};
  UdpSocket greetings_{config_.routers.back(), control_port};
  UdpSocket gates_{config_.routers.front(), checkers_port};
  SendBatch out_{greetings_};
  ReceiveBatch in_;
  std::map<uint64_t, Instant> waiting_;
  std::multimap<Instant, std::pair<Flow, Duration>> due_;
};

int run(const std::filesystem::path& root, const std::vector<std::string>& arguments) {
  const double share = std::stod(arguments.at(0));
  const ScaleFleet fleet{1, 1'800, 9'000'000};
  FleetConfig config = ScaleFleet{balancers, fleet.backends, fleet.connections}.config();
  config.routers.push_back(ScaleFleet::address(Role::router, 1));
  ScaleFleet::take_addresses();
  create_fleet(root, config);
  const KeyFolder keys(root / "fleet.toml");
  Puppets puppets(fleet, Role::balancer, load_node_keys(keys), load_signing_keys(keys).front());
  PuppetStrings& strings = puppets.strings;
  Traffic traffic(puppets.population.value(), config);

  std::vector<pid_t> processes;
  for (const Ipv4 address : config.balancers) {
    Command command{{arguments.at(1), "balancer", "--config", root / "fleet.toml", "--address", to_string(address),
                     "--state-dir", root / to_string(address), "--threads", "1"}};
    command.arguments.insert(command.arguments.end(), arguments.begin() + 2, arguments.end());
    processes.push_back(start_logged(command, root / "log").pid());
  }
  const auto ready = [&] { return traffic.sum([](const Greeting& greeting) { return greeting.ready; }); };
  for (const Instant deadline = now() + 60s; ready() < balancers; std::this_thread::sleep_for(10ms)) {
    if (now() > deadline) throw Error("not ready: {}", tail_of(root / "log"));
    traffic.listen();
  }

  static Brakes brakes;
  const auto starve = [&](double cores, int seconds) {
    for (const pid_t pid : processes) brakes.starve(pid, cores, steady_now() + seconds * 1s);
  };
  starve(share, last_s);
  strings.deploying = true;
  fmt::print("For each balancer, in each second:\n");
  fmt::print("  s  polls relayed lookups questions dropped | silent detoured | in all: ready behind waiting>1s\n");
  std::array<uint64_t, 5> before{};
  Instant step_at = steady_now();
  for (int second = 0; second < last_s; ++second) {
    if (second == flood_begins_s) starve(share / 10, flood_ends_s - flood_begins_s);
    if (second == crash_s) strings.crashed = crashed;
    for (int step = 0; step < 1'000 / step_ms; ++step) {
      strings.replaced += opened_per_step;
      traffic.step(second >= flood_begins_s && second < flood_ends_s);
      std::this_thread::sleep_until(step_at += step_ms * 1ms);
    }
    const std::array<uint64_t, 5> totals{strings.polls, strings.relayed,
                                         traffic.sum([](const Greeting& one) { return one.load.lookups; }),
                                         strings.lookups, control_drops()};
    fmt::print("{:3}", second + 1);
    for (size_t i = 0; i < totals.size(); ++i) fmt::print("{:8}", (totals.at(i) - before.at(i)) / balancers);
    before = totals;
    const auto tables = [](const Greeting& one) { return one.table_counter; };
    const uint64_t committed = 1 + static_cast<uint64_t>(fleet.changes_per_s() * (second + 1));
    fmt::print(" |{:7}{:9} |{:14}{:7}{:11}\n",
               traffic.sum([](const Greeting& one) { return one.load.silent_backends; }) / balancers,
               traffic.sum([](const Greeting& one) { return one.load.detoured_backends; }) / balancers, ready(),
               committed - std::min(committed, traffic.sum(tables) / balancers), traffic.waiting_over(1s));
    std::fflush(stdout);
  }
  Sandbox::end(0);
}

}  // namespace
}  // namespace hover::lab

int main(int count, char** words) {
  using namespace hover::lab;
  const Folder folder{std::filesystem::temp_directory_path() / fmt::format("hover-aftermath-{}", getpid())};
  return Sandbox::run(folder, Sandbox::Files::removed,
                      [&](Sandbox& /*sandbox*/) { return run(folder.root / "fleet", {words + 1, words + count}); });
}
