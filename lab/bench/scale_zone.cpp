// One balancer's part in the loss of a zone (journal/a-lost-zones-wall.md).
#include <queue>

#include "lab/bench/scale_subject.hpp"
#include "lab/bench/scale_wire.hpp"
#include "lab/fleet/steady_time.hpp"
#include "lab/scenario/random.hpp"
#include "os/sockets/spread_sender.hpp"
#include "os/wait.hpp"
#include "packet/tcp/stamp.hpp"

namespace hover::lab {
namespace {

constexpr Duration removed_after = 5s;
constexpr Duration telling_time = 20s;  // An heir's pass.
constexpr Duration longest_run = removed_after + telling_time + 15s;
constexpr Duration first_timeout = 300ms;
constexpr uint64_t outrunning_one_in = 1'000;  // Of the clients, so many have outrun their claims.

// Clients that each send one packet, and repeat it as TCP does until it has arrived. Any thread may say that it has.
class Senders {
 public:
  [[nodiscard]] bool add(uint64_t number, Instant time) {
    const std::scoped_lock lock(mutex_);
    if (!waiting_since_.emplace(number, time).second) return false;
    tries_.push({time, number, first_timeout});
    return true;
  }

  void send_due(Instant time, auto send) {
    const std::scoped_lock lock(mutex_);
    while (!tries_.empty() && tries_.top().due <= time) {
      const Try next = tries_.top();
      tries_.pop();
      if (!waiting_since_.contains(next.number)) continue;
      send(next.number);
      tries_.push({time + next.timeout, next.number, 2 * next.timeout});
    }
  }

  void note_arrived(uint64_t number) {
    const std::scoped_lock lock(mutex_);
    if (const auto found = waiting_since_.extract(number)) waits_.push_back(now() - found.mapped());
  }

  // The waits so far do not count.
  void restart_clocks(Instant time) {
    const std::scoped_lock lock(mutex_);
    for (auto& [number, since] : waiting_since_) since = time;
  }

  [[nodiscard]] bool are_done() {
    const std::scoped_lock lock(mutex_);
    return waiting_since_.empty();
  }

  // One that is still waiting counts until now.
  void report(const std::string& name, boost::json::object& figures) {
    const std::scoped_lock lock(mutex_);
    std::vector<Duration> waits = waits_;
    for (const auto& [number, since] : waiting_since_) waits.push_back(now() - since);
    std::ranges::sort(waits);
    figures[name + "_phones"] = waits.size();
    figures[name + "_left_waiting"] = waiting_since_.size();
    if (waits.empty()) return;
    figures[name + "_p50_ms"] = 1000 * to_seconds(waits[waits.size() / 2]);
    figures[name + "_p999_ms"] = 1000 * to_seconds(waits[waits.size() * 999 / 1000]);
  }

 private:
  struct Try {
    Instant due;
    uint64_t number;
    Duration timeout;

    bool operator<(const Try& other) const { return due > other.due; }
  };

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Instant> waiting_since_;
  std::priority_queue<Try> tries_;
  std::vector<Duration> waits_;
};

// Finds the longest time that a change takes to reach the balancer.
class ChangeWatch {
 public:
  void look(const PuppetStrings& strings, Instant time) {
    unapplied_.emplace(strings.committed, time);
    unapplied_.erase(unapplied_.begin(), unapplied_.upper_bound(strings.applied));
    if (!unapplied_.empty()) slowest_ = std::max(slowest_, time - unapplied_.begin()->second);
  }

  [[nodiscard]] Duration slowest() const { return slowest_; }

 private:
  std::map<uint64_t, Instant> unapplied_;  // By counter.
  Duration slowest_{};
};

// The router, which sends the clients' packets and sees which of them reach their owners.
class Clients {
 public:
  Clients(const Subject& balancer, uint32_t lost_gates)
      : population_(balancer.population()),
        key_(balancer.keys.flow),
        config_(balancer.fleet.config()),
        lost_gates_(lost_gates) {}

  // Brings the lost zone's clients that have spoken up to `count`, and the live ones to a third of that. Those are
  // the half that lack stamps, of the third whose balancer was lost.
  void send(uint64_t count, Instant time) {
    while (orphans_begun_ < count || live_begun_ < count / 3) {
      const uint64_t number = random_.below(population_.staying());
      if (population_.owner_of(number) < lost_gates_) {
        if (orphans_begun_ < count && orphans->add(number, time)) ++orphans_begun_;
      } else if (live_begun_ < count / 3 && live.add(number, time)) {
        ++live_begun_;
      }
    }
    std::vector<uint64_t> due;
    for (Senders* some : {orphans.get(), &live}) some->send_due(time, [&](uint64_t number) { due.push_back(number); });
    std::deque<Bytes> packets;
    for (const uint64_t number : due) out_.add(config_.balancers[0], number, packets.emplace_back(packet_of(number)));
    out_.flush();
  }

  // Brings the SYNs of the clients that redial up to `count`.
  void dial(uint64_t count) {
    std::deque<Bytes> syns;
    for (; dialled_ < count; ++dialled_)
      out_.add(config_.balancers[0], dialled_, syns.emplace_back(fake_packet(config_, dialled_, true)));
    out_.flush();
  }

  std::shared_ptr<Senders> orphans = std::make_shared<Senders>();  // The puppets outlive this object.
  Senders live;

 private:
  [[nodiscard]] Bytes packet_of(uint64_t number) const {
    const Flow flow = Population::flow(number);
    Segment segment = from_client(config_, flow, tcp::ack);
    if (const uint32_t owner = population_.owner_of(number); owner < lost_gates_ && number % 2 == 0)
      segment.timestamp = Segment::Timestamp{1, Stamp{backend_id(owner)}.write(hash_flow(key_, flow))};
    if (number % outrunning_one_in == 1) segment.ack += Population::beyond_claim;
    return build_segment(segment);
  }

  void collect(const std::stop_token& stop) {
    Wire wire(config_.routers[0], config_.routers[0], checkers_port);
    const auto check = [&](Ipv4 /*source*/, ByteView bytes) {
      if (const Forwarded sent(bytes); sent.goes_to_owner(population_))
        live.note_arrived(Population::number_of(sent.packet.inbound_flow()));
    };
    while (!stop.stop_requested()) {
      if (wire.receive(20ms, check) < batch_size) std::this_thread::sleep_for(1ms);
    }
  }

  const Population& population_;
  FlowKey key_;
  FleetConfig config_;
  uint32_t lost_gates_;
  Random random_{1, 0};
  uint64_t orphans_begun_ = 0;
  uint64_t live_begun_ = 0;
  uint64_t dialled_ = 0;
  SpreadSender out_{config_.routers[0], data_port};
  std::jthread collector_{[this](const std::stop_token& stop) { collect(stop); }};
};

}  // namespace

boost::json::object measure_lost_zone(const ScaleFleet& fleet, const std::filesystem::path& root) {
  Subject balancer(fleet, Role::balancer, root);
  PuppetStrings& strings = balancer.strings();
  const uint32_t lost_gates = fleet.backends / 3;
  if (lost_gates == 0) throw Error("--backends: a fleet of three zones needs at least 3");
  balancer.await("every claim", [&] { return strings.ready && strings.told_all == fleet.backends; });
  std::this_thread::sleep_for(2s);  // The gates' turns settle.

  Clients clients(balancer, lost_gates);
  strings.inherit = [orphans = clients.orphans](const Flow& flow) {
    orphans->note_arrived(Population::number_of(flow));
  };
  strings.deploying = true;
  strings.crashed = lost_gates;
  const double redials = static_cast<double>(fleet.connections) / 3;
  const double balancers_left = std::max(2.0 * fleet.balancers / 3, 1.0);
  const double cpu_before = balancer.cpu_s();
  ChangeWatch changes;
  const Instant began = now();
  for (Instant time = began; time < began + longest_run; time = now()) {
    const Duration since_removal = time - began - removed_after;
    if (since_removal > 0s && !strings.removed.exchange(true)) clients.orphans->restart_clocks(time);
    strings.replaced = static_cast<uint64_t>(redials * std::clamp(since_removal * 1.0 / telling_time, 0.0, 1.0));
    const double spoken = std::min((time - began) * 1.0 / (removed_after + telling_time), 1.0);
    clients.send(static_cast<uint64_t>(spoken * fleet.zone_load * redials / balancers_left), time);
    clients.dial(static_cast<uint64_t>(static_cast<double>(strings.replaced) / balancers_left));
    changes.look(strings, time);
    if (since_removal > telling_time && clients.live.are_done() && clients.orphans->are_done()) break;
    std::this_thread::sleep_for(1ms);
  }
  balancer.figures["cores"] = (balancer.cpu_s() - cpu_before) / to_seconds(now() - began);
  balancer.figures["claims_per_s"] =
      static_cast<double>(strings.claims - balancer.population().claims()) / to_seconds(now() - began - removed_after);
  balancer.figures["slowest_change_ms"] = 1000 * to_seconds(changes.slowest());
  clients.orphans->report("orphan", balancer.figures);
  clients.live.report("live", balancer.figures);
  balancer.note_memory("most_mb");
  return balancer.figures;
}

}  // namespace hover::lab
