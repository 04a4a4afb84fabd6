#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <thread>

#include "bpf/frame.hpp"
#include "daemon/gate/backend.hpp"
#include "daemon/gate/containers/containers.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "daemon/gate/inbox.hpp"
#include "daemon/node_loop.hpp"
#include "fleet/base/text.hpp"
#include "os/capabilities.hpp"
#include "os/machine.hpp"
#include "os/sockets/socket.hpp"

namespace hover {
namespace {

constexpr Duration start_check_interval = 5ms;

// Heirs take a new boot under the same name for a reboot. So a machine that cannot prove its name takes one of its own.
uint64_t name_machine() {
  try {
    return machine_id();
  } catch (const Error& error) {
    spdlog::warn("{}; so after a reboot, heirs will not reset this backend's idle phones", error.what());
    return random_seed();
  }
}

// A node's one gate process. It has the node's sockets, and runs the host's own backend and any endpoints in one loop.
//
// Once a host has had a gate, its connections need the lookups. So from then on a fault is logged, and keeps new
// clients away, but only a signal ends the process.
class GateDaemon {
 public:
  // It leaves the host as it is, but for the tables of an earlier gate, which it keeps up from here on.
  GateDaemon(const NodeOptions& options, const NodeKeys& keys)
      : options_(options),
        succeeds_a_gate_(!attached_gate_programs().empty()),
        programs_(load_programs(options)),
        host_({options, programs_, succeeds_a_gate_, bell_, to_string(options.address)}),
        control_(options.address, control_port),
        data_(options.address, data_port),
        metrics_("gate", options.address, keys) {
    host_.start(keys, machine_);
    set_option(data_.fd(), IPPROTO_IP, IP_PKTINFO, 1);
    if (!succeeds_a_gate_) refuse_unfit_host();
  }

  void run() {
    // An answer lists its socket as living, and an earlier release's filters would not strike it off when it ends.
    hear_closings();
    if (succeeds_a_gate_) host_.hurry_socket_dump();
    answer_until([&] { return !programs_.is_loading(); });
    std::ignore = programs_.object();  // A program that the kernel refuses ends the process here.
    host_.leave_keepsakes();
    host_.call_server_at(options_.ready_check, options_.on_drain);
    const HostSetup::Outcome outcome = set_up_host();
    if (!outcome.wired.any() && !succeeds_a_gate_) throw Error("{}", outcome.fault);
    host_.serve(outcome);
    Containers containers(options_, programs_, host_, bell_, machine_);
    spdlog::info("gate {} is up", options_.address);

    Instant containers_at = now();
    for (bool stops = false; !stops;) {
      const unsigned readable = wait_readable({control_.fd(), data_.fd(), bell_.fd(), signals_.fd()},
                                              std::min(host_.tick_at(), containers_at) - now());
      if ((readable & 4) != 0) bell_.clear();
      take_datagrams();
      host_.follow_drain(now());
      out_.send(gate().take_datagrams());  // Answers do not wait for a tick.
      if ((readable & 8) != 0) stops = handle_signal(signals_, options_, gate(), metrics_);
      host_.turn(now());
      host_.survive([&] { containers_at = containers.turn(now()); });
      for (const std::string& line : gate().take_news()) spdlog::warn("{}", line);
      out_.send(gate().take_datagrams());
      host_.survive([&] { metrics_.answer([&](Metrics& metrics) { gather(metrics, containers); }); });
    }
  }

 private:
  // Before there is a thread, since each has capabilities of its own. Entering a namespace takes that one too.
  static GatePrograms load_programs(const NodeOptions& options) {
    const absl::Cleanup drop = [&] {
      if (options.namespaces.empty()) drop_capability(CAP_SYS_ADMIN);
    };
    return {options.fleet.backend_connections, attached_gate_programs()};
  }

  Gate& gate() { return host_.gate(); }

  // Balancers count on a gate that has begun to answer, so it goes on answering, while the earlier gate's programs
  // carry the packets.
  HostSetup::Outcome set_up_host() {
    auto outcome = host_.set_up();
    if (succeeds_a_gate_) answer_until([&] { return outcome.wait_for(0s) == std::future_status::ready; });
    return outcome.get();
  }

  // Answers polls and lookups, but invites no new clients.
  void answer_until(auto is_done) {
    while (!is_done()) {
      host_.stand_by(now());
      take_datagrams();
      out_.send(gate().take_datagrams());
      if ((wait_readable({bell_.fd(), control_.fd(), data_.fd()}, start_check_interval) & 1) != 0) bell_.clear();
    }
    host_.stand_by(now());
  }

  // It goes by the settings in force. A member that can serve one of the service's families does so.
  void refuse_unfit_host() {
    FleetConfig fleet = options_.fleet;
    const HostSetup::Plan plan = host_.host_setup().plan();
    const Service service{plan.ipv4, plan.ipv6};
    const auto faults_with = [&](const Service& wanted) {
      fleet.service = wanted;
      return gate_host_faults(fleet, options_.address, options_.interface);
    };
    const bool serves_one =
        programs_.view().tables->has_id && service.ipv4 && service.ipv6 &&
        (faults_with({.ipv4 = service.ipv4}).empty() || faults_with({.ipv6 = service.ipv6}).empty());
    if (const auto faults = faults_with(service); !faults.empty() && !serves_one)
      throw Error("{}", fmt::join(faults, "\n"));
  }

  // A kernel can be built without tracepoints.
  void hear_closings() {
    try {
      closings_ = programs_.hear_closings();
      if (!options_.pin_dir.empty()) pin_link(closings_, options_.pins() / "closings");
    } catch (const Error& error) {
      spdlog::warn("{}; so {}only packets will tell a socket that is being moved from one that has ended", error.what(),
                   closings_ ? "while this process is down, " : "");
    }
  }

  void gather(Metrics& metrics, Containers& containers) {
    GateStats stats = gate().stats(now());
    stats.drops.count(Drop::queue_full, control_.skipped() + data_.skipped());
    GateCounts counts = programs_.counts();
    counts += containers.counts();
    describe(metrics, stats, counts);
    containers.describe(metrics, now());
  }

  void take_datagrams() {
    host_.survive([&] { take_messages(); });
    host_.survive([&] { pass_datagrams(); });
  }

  void take_messages() {
    control_.receive(
        [&](ReceiveBatch& batch, size_t i) { gate().handle_message(batch.source(i), batch.bytes(i), now()); });
  }

  // The programs leave to the kernel a control message, and a datagram that came in fragments, or by a device that they
  // are not on. That goes back to them whole.
  void pass_datagrams() {
    data_.receive([&](ReceiveBatch& batch, size_t i) {
      const ByteView datagram = batch.bytes(i);
      const bool is_balancers = programs_.view().tables->balancers.contains(batch.source(i));
      if (is_balancers) host_.host_setup().note_way_in(batch.device(i));
      if (!datagram.empty() && datagram[0] == Envelope::current_format) {
        gate().handle_message(batch.source(i), datagram, now());
        return;
      }
      if (is_balancers) host_.host_setup().note_missed(now());
      Bytes packet(outer_size);
      write_outer_headers(packet.data(), batch.source(i), options_.address, {}, datagram.size());
      packet.insert(packet.end(), datagram.begin(), datagram.end());
      host_.host_setup().write(packet);
    });
  }

  const NodeOptions& options_;
  Signals signals_;
  bool succeeds_a_gate_;
  GatePrograms programs_;
  Doorbell bell_;
  LinuxBackend host_;
  GateInbox control_;
  GateInbox data_;
  SendBatch out_{control_.socket()};
  MetricsServer metrics_;
  uint64_t machine_ = name_machine();
  Fd closings_;
};

// What must hold before the programs are loaded.
void check_host() {
  if (const auto fault = kernel_fault()) throw Error("{}", *fault);
  // A gate that is ending has closed its ports, but may still be taking down its way for direct replies.
  const auto is_held = [](const Link& link) { return link.name == gate_device && link.tun_queues != 0; };
  for (const Instant until = now() + 2s; std::ranges::any_of(list_links(), is_held);
       std::this_thread::sleep_for(20ms)) {
    if (now() >= until) throw Error("another gate is running on this host, and holds {}; stop it first", gate_device);
  }
}

// A gate that cannot pin serves all the same.
NodeOptions with_pin_folder(NodeOptions options) {
  try {
    if (!options.pin_dir.empty()) make_pin_folder(options.pin_dir);
  } catch (const Error& error) {
    spdlog::warn("{}; so while this process is down, a socket that closes can be misjudged. See --pin-dir",
                 error.what());
    options.pin_dir.clear();
  }
  return options;
}

}  // namespace

void run_gate(const NodeOptions& options) {
  const NodeKeys keys = options.load_keys();
  if (!options.ready_check.empty()) std::ignore = ReadyTarget::parse(options.ready_check);
  if (!options.on_drain.empty()) std::ignore = ReadyTarget::parse_hook(options.on_drain);
  check_host();
  GateDaemon(with_pin_folder(options), keys).run();
}

}  // namespace hover
