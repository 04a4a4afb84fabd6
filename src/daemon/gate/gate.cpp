// Joins a Gate to its TUN device, its sockets and its state file.
#include "gate/gate.hpp"

#include <absl/cleanup/cleanup.h>

#include <list>
#include <mutex>
#include <thread>

#include "daemon/gate/gate_lane.hpp"
#include "daemon/gate/kernel_shortcut.hpp"
#include "daemon/gate/loans_file.hpp"
#include "daemon/node_loop.hpp"
#include "fleet/text.hpp"
#include "os/files.hpp"
#include "os/linux_host.hpp"
#include "os/routing.hpp"

namespace hover {
namespace {

constexpr const char* device = "hover0";
constexpr uint32_t routing_table = 6080;
constexpr uint32_t device_queue_length = 4096;
constexpr size_t max_connections = FleetConfig::max_backend_connections;  // The file is sparse.
static_assert(max_connections <= LoanTable::max_capacity);

// The device's MTU leaves room for the tunnel, so the server offers phones a segment size that needs no fragments.
// The route comes before the address, so that no packet from the service ever leaves by another way.
// Returns whether the service's packets have been leaving by another way until now.
bool route_service_through_device(const FleetConfig& fleet) {
  DeviceRouting routing(device);
  routing.bring_up(fleet.mtu - tunnel_overhead, device_queue_length);
  bool first_time = true;
  for (const Address& address : {fleet.service.ipv4, fleet.service.ipv6}) {
    if (!address) continue;
    first_time = routing.capture_from(address, routing_table) && first_time;
    routing.add_address(address);
  }
  return first_time;
}

// Listing the sockets can take a second, so it is done beside the packets and not ahead of them.
void adopt_sockets(const Service& service, const TunQueue& tun, SharedGate& shared) {
  const std::vector<Flow> flows = LinuxHost(service, tun).open_sockets();
  const std::scoped_lock lock(shared.mutex);
  shared.gate.adopt(flows);
}

std::vector<TunQueue> open_queues(unsigned count) {
  std::vector<TunQueue> queues;
  while (queues.size() < count) queues.emplace_back(device, TunQueue::Lifetime::persistent);
  return queues;
}

std::optional<KernelShortcut> load_kernel_shortcut(const NodeOptions& options) {
  if (options.interface.empty()) return std::nullopt;
  // The shortcut names the interface for its replies. IPv4 then skips the route into the device; IPv6 must be told to.
  const Address& ipv6 = options.fleet.service.ipv6;
  if (ipv6 && options.fleet.routers.empty()) DeviceRouting(options.interface).exempt_from(ipv6, routing_table);
  return KernelShortcut(options.fleet, options.address, {device_index(options.interface), device_index(device)});
}

// The gate calls its host under the lock. In a storm of handshakes, surveys would hold that for half of the time.
class YieldingHost final : public LinuxHost {
 public:
  YieldingHost(const Service& service, const TunQueue& tun, SpinningMutex& held)
      : LinuxHost(service, tun), surveyor_(service, tun), held_(held) {}

  [[nodiscard]] std::vector<SocketState> survey(std::span<const Flow> flows) override {
    held_.unlock();
    const absl::Cleanup relock = [this] { held_.lock(); };
    return surveyor_.survey(flows);
  }

 private:
  LinuxHost surveyor_;  // With a socket of its own, since the lanes ask questions meanwhile.
  SpinningMutex& held_;
};

class GateDaemon {
 public:
  explicit GateDaemon(const NodeOptions& options)
      : options_(options),
        keys_(options.load_keys()),
        folder_(claim_folder(options.state_dir)),
        state_(options.state_dir / "connections", GateState::size_for(max_connections)),
        queues_(open_queues(options.threads)),
        kernel_(load_kernel_shortcut(options)),
        loans_file_(options.state_dir, options.fleet.backend_connections),
        loans_(kernel_ ? kernel_->map_loans() : loans_file_.map_new()),
        host_(options.fleet.service, queues_.front(), mutex_),
        gate_(options.fleet, keys_, {options.address, boot_id(), random_seed()}, state_.bytes(), loans(), host_, now()),
        shared_{gate_, loans(), mutex_},
        control_(options.address),
        metrics_("gate", options.address, keys_) {
    for (const TunQueue& queue : queues_) lanes_.emplace_back(options, queue, shared_);
  }

  void run() {
    loans_file_.inherit(gate_);
    KernelShortcut::detach();
    if (kernel_) kernel_->follow_routes(options_.fleet);
    // Last of all that can fail, since it takes a live server's packets away from the network.
    const bool first_time = route_service_through_device(options_.fleet);
    if (first_time) gate_.join_running_server();
    spdlog::info("gate {} is up with {} connections on record", options_.address, stats(now()).status.connections);

    std::vector<std::jthread> threads;
    for (GateLane& lane : lanes_) threads.emplace_back([&lane](const std::stop_token& stop) { lane.run(stop); });
    if (first_time) threads.emplace_back([this] { adopt_sockets(options_.fleet.service, queues_.front(), shared_); });
    run_control();
    threads.clear();
    gate_.refresh_records(loans());
  }

 private:
  // Polls, lookups and ticks have a thread to themselves: in a storm of handshakes they would starve a lane's flows.
  void run_control() {
    WayOut way_out(options_.fleet, lanes_.front().socket());
    uint64_t refused = 0;
    for (Instant tick_at = now();;) {
      const unsigned readable = wait_exactly({control_.fd(), signals_.fd()}, tick_at - now());
      const bool tick_is_due = now() >= tick_at;
      if (kernel_ && tick_is_due) kernel_->follow_routes(options_.fleet);

      std::unique_lock lock(shared_.mutex);
      gate_.count_drops(Drop::send_failed, refused);
      if ((readable & 1) != 0) control_.receive(gate_);
      if ((readable & 2) != 0 && handle_signal(signals_, options_, gate_, metrics_)) return;
      if (tick_is_due) tick_at = tick();
      metrics_.answer([&](Metrics& metrics) { describe(metrics, stats(now()), options_.fleet); });
      const auto datagrams = gate_.take_datagrams();
      const auto for_kernel = gate_.take_for_kernel();
      const auto for_phones = gate_.take_for_phones();
      lock.unlock();

      control_.send(datagrams);
      // A probe that is lost is sent again, and TCP's own timers make up for the others.
      for (const Bytes& packet : for_kernel) std::ignore = queues_.front().write(packet);
      for (const Bytes& packet : for_phones) way_out.add(packet, 0);
      refused = way_out.flush();
    }
  }

  // The wait for the next counts from this one's end, so that the lanes get the lock between the ticks of a busy gate.
  Instant tick() {
    const Instant began = now();
    const Duration wait = gate_.tick(began) - began;
    return now() + wait;
  }

  [[nodiscard]] LoanTable loans() const { return {loans_.bytes().data(), options_.fleet.backend_connections}; }

  [[nodiscard]] GateStats stats(Instant time) const {
    GateStats stats = gate_.stats(time);
    if (kernel_) stats.shortcut += kernel_->counts();
    for (const GateLane& lane : lanes_) stats.shortcut += lane.counts();
    return stats;
  }

  const NodeOptions& options_;
  Signals signals_;
  NodeKeys keys_;
  Fd folder_;
  Mapping state_;
  std::vector<TunQueue> queues_;
  std::optional<KernelShortcut> kernel_;
  LoansFile loans_file_;
  Mapping loans_;
  SpinningMutex mutex_;
  YieldingHost host_;
  Gate gate_;
  SharedGate shared_;
  ControlPort control_;
  MetricsServer metrics_;
  std::list<GateLane> lanes_;
};

}  // namespace

void run_gate(const NodeOptions& options) { GateDaemon(options).run(); }

}  // namespace hover
