// What clients without stamps wait at a balancer that has only just become ready.
#include <queue>

#include "fleet/base/ports.hpp"
#include "lab/bench/scale_subject.hpp"
#include "lab/bench/scale_wire.hpp"
#include "lab/fleet/steady_time.hpp"

namespace hover::lab {
namespace {

constexpr double unstamped_share = 0.08;
constexpr Duration arrival_time = 1s;  // Each client speaks once in this time.
constexpr Duration first_timeout = 230ms;
constexpr Duration longest_trial = 16s;
constexpr double fakes_per_s = 60'000;  // What one thread takes with room to spare. Half are SYNs.

// Clients that send one packet, and send it again as TCP would until it has reached their gate.
class Movers {
 public:
  Movers(const Population& population, uint64_t count, Instant began)
      : population_(population), stride_(population.staying() / count) {
    for (uint32_t i = 0; i < count; ++i) {
      first_sent_.emplace_back(began + arrival_time * i / count);
      due_.emplace(*first_sent_.back(), i);
    }
  }

  // While the balancer wants no traffic, a try goes to a peer and is taken to succeed.
  void add_due(const FleetConfig& config, Instant time, bool is_ready, std::vector<Bytes>& packets) {
    for (; !due_.empty() && due_.top().first <= time; due_.pop()) {
      const auto [due, client] = due_.top();
      if (!first_sent_[client]) continue;
      if (!is_ready) {
        ++left_to_peers;
        waits.push_back(time - *std::exchange(first_sent_[client], std::nullopt));
        continue;
      }
      packets.push_back(build_segment(from_client(config, Population::flow(client * stride_), tcp::ack)));
      due_.emplace(due + (due - *first_sent_[client]) + first_timeout, client);
    }
  }

  void take(const Forwarded& sent) {
    if (sent.is_fake_by_claim()) {
      ++fakes_followed;
      return;
    }
    if (!sent.goes_to_owner(population_)) throw Error("a packet went to a backend that does not own it");
    const uint64_t client = Population::number_of(sent.packet.inbound_flow()) / stride_;
    if (const auto first = std::exchange(first_sent_.at(client), std::nullopt)) waits.push_back(now() - *first);
  }

  [[nodiscard]] size_t waiting() const { return first_sent_.size() - waits.size(); }

  std::vector<Duration> waits;
  size_t left_to_peers = 0;
  size_t fakes_followed = 0;

 private:
  using Due = std::pair<Instant, uint32_t>;

  const Population& population_;
  uint64_t stride_;
  std::vector<std::optional<Instant>> first_sent_;  // Until the client is rescued.
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
};

void run_trial(const ScaleFleet& fleet, const std::filesystem::path& root, const std::string& name, double flood_per_s,
               boost::json::object& figures) {
  const FleetConfig config = fleet.config();
  Wire wire(config.routers[0], config.routers[0], checkers_port);
  Subject balancer(fleet, Role::balancer, root);
  balancer.await("the balancer to be ready", [&] { return balancer.strings().ready.load(); });

  const Instant began = now();
  const auto count = static_cast<uint64_t>(unstamped_share * static_cast<double>(fleet.connections) / fleet.balancers);
  Movers movers(balancer.population(), count, began);
  for (uint32_t fakes = 0; movers.waiting() != 0 && now() < began + longest_trial;) {
    std::vector<Bytes> packets;
    for (; fakes < flood_per_s * to_seconds(now() - began) && packets.size() < batch_size; ++fakes)
      packets.push_back(fake_packet(config, fakes, fakes % 2 == 0));
    balancer.strings().peers_drops = fakes / 2;  // Its peers get as many ACKs.
    movers.add_due(config, now(), balancer.strings().ready, packets);
    wire.send(config.balancers[0], data_port, packets);
    const auto take = [&](Ipv4 /*source*/, ByteView bytes) { movers.take(Forwarded(bytes)); };
    while (wire.receive(200us, take) == batch_size) continue;
  }

  figures[name + "_questions"] = balancer.strings().lookups.load();
  figures[name + "_left_to_peers"] = movers.left_to_peers;
  figures[name + "_fakes_followed"] = movers.fakes_followed;
  figures[name + "_not_rescued"] = movers.waiting();
  movers.waits.resize(count, longest_trial);
  std::ranges::sort(movers.waits);
  for (const auto& [rank, share] : {std::pair{"p50", 0.5}, {"p99", 0.99}, {"max", 1.0}}) {
    const auto place = static_cast<size_t>(share * static_cast<double>(count - 1));
    figures[fmt::format("{}_wait_{}_s", name, rank)] = to_seconds(movers.waits[place]);
  }
}

}  // namespace

boost::json::object measure_newcomer(const ScaleFleet& fleet, const std::filesystem::path& root) {
  boost::json::object figures;
  run_trial(fleet, root, "calm", 0, figures);
  run_trial(fleet, root, "flood", fakes_per_s, figures);
  return figures;
}

}  // namespace hover::lab
