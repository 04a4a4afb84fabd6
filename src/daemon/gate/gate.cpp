// Joins a Gate to its programs, its sockets and its state folder.
#include "gate/gate.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <future>

#include "bpf/frame.hpp"
#include "daemon/alarm.hpp"
#include "daemon/gate/claims/former_claims.hpp"
#include "daemon/gate/claims/living_flows.hpp"
#include "daemon/gate/folder.hpp"
#include "daemon/gate/host/buffer_floor.hpp"
#include "daemon/gate/host/default_ways.hpp"
#include "daemon/gate/host/linux_host.hpp"
#include "daemon/gate/host/merger.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "daemon/gate/host/repair_thread.hpp"
#include "daemon/gate/inbox.hpp"
#include "daemon/gate/server/drain_hook.hpp"
#include "daemon/gate/server/ready_check.hpp"
#include "daemon/node_loop.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/door_names.hpp"
#include "os/capabilities.hpp"
#include "os/machine.hpp"
#include "os/net/firewall_watch.hpp"
#include "os/net/tcp_sockets.hpp"
#include "os/sockets/socket.hpp"

namespace hover {
namespace {

constexpr Duration host_check_interval = 500ms;
constexpr Duration start_check_interval = 5ms;
constexpr Duration rest_after_fault = 100ms;

// Under another key, an earlier gate's sockets would get other stamps, which half of their clients would refuse for
// good.
GateView keyed_alike(const GateView& view, const FlowKey& key) {
  const GateTables& tables = *view.tables;
  if (!tables.has_id || tables.key.first == key.first) return view;
  const auto open = TcpSockets().list(HeldAddresses(view)).live().size();
  if (open == 0) return view;
  throw Error(
      "the flow key is not the one that this host's {} connections were opened under. Start the gate with the "
      "node.toml that it had; to change the key, first end those connections by stopping the server",
      open);
}

// Tables do not outlast a reboot, so a gate that inherits them is of the same boot, whatever id its container shows it.
uint64_t life_of(const GateTables& tables) {
  return tables.life != 0 ? tables.life : remix(boot_id() + namespace_id());
}

// Heirs take a new boot under the same name for a reboot. So a machine that cannot prove its name takes one of its own.
uint64_t name_machine() {
  try {
    return machine_id();
  } catch (const Error& error) {
    spdlog::warn("{}; so after a reboot, heirs will not reset this backend's idle phones", error.what());
    return random_seed();
  }
}

// Once a host has had a gate, its connections need the lookups. So from then on a fault is logged, and keeps new
// clients away, but only a signal ends the process.
class GateDaemon {
 public:
  // It leaves the host as it is, but for the tables of an earlier gate, which it keeps up from here on.
  GateDaemon(const NodeOptions& options, const NodeKeys& keys)
      : options_(options),
        succeeds_a_gate_(!attached_gate_programs().empty()),
        programs_(load_programs(options)),
        folder_(options.state_dir, {"standing", "opened", "seals"}),
        control_(options.address, control_port),
        data_(options.address, data_port),
        metrics_("gate", options.address, keys),
        host_setup_(options, programs_),
        host_(programs_, host_setup_),
        gate_(options.fleet, keys,
              {options.address, life_of(*programs_.view().tables), random_seed(), random_seed(), name_machine()},
              {folder_.take_stored("standing"),
               former_claims_.restore(programs_, folder_.take_stored("opened"), !succeeds_a_gate_, now()),
               folder_.take_stored("seals")},
              keyed_alike(programs_.view(), keys.flow), host_, now()) {
    set_option(data_.fd(), IPPROTO_IP, IP_PKTINFO, 1);
    gate_.taps().connect(programs_.tap());
    if (!succeeds_a_gate_) refuse_unfit_host();
  }

  void run(const std::optional<ReadyTarget>& ready_target, const std::optional<ReadyTarget>& drain_target) {
    // An answer lists its socket as living, and an earlier release's filters would not strike it off when it ends.
    hear_closings();
    // A balancer that lacks this gate's claims would not ask it until the first socket dump.
    if (succeeds_a_gate_ && gate_.begin_socket_dump(now())) survive([&] { begin_socket_dump(); });
    answer_until([&] { return !programs_.is_loading(); });
    std::ignore = programs_.object();  // A program that the kernel refuses ends the process here.
    survive([&] { former_claims_.leave_with(programs_); });
    survive([&] { programs_.leave_notes(); });
    if (drain_target) drain_hook_.emplace(*drain_target, options_.address);
    if (ready_target) ready_check_.emplace(*ready_target);
    check_host_options();
    const auto [wired, fault] = set_up_host();
    if (!wired.any() && !succeeds_a_gate_) throw Error("{}", fault);
    host_setup_alarm_.set(fault);
    gate_.set_wired(wired);
    repair_thread_.emplace([this](const HostSetup::Plan& plan) { return mend(plan); }, wired);
    spdlog::info("gate {} is up", options_.address);

    for (bool stops = false; !stops;) {
      const unsigned readable =
          wait_readable({control_.fd(), data_.fd(), socket_dump_done_.fd(), signals_.fd()}, tick_at_ - now());
      survive([&] { take_messages(); });
      survive([&] { pass_datagrams(); });
      follow_drain(now());
      out_.send(gate_.take_datagrams());  // Answers do not wait for a tick.
      if ((readable & 4) != 0) survive([&] { finish_socket_dump(); });
      if ((readable & 8) != 0) stops = handle_signal(signals_, options_, gate_, metrics_);
      if (now() >= tick_at_) survive([&] { tick(now()); });
      if (auto standing = gate_.take_standing()) folder_.write("standing", std::move(*standing));
      for (const std::string& line : gate_.take_news()) spdlog::warn("{}", line);
      gate_.set_storing(folder_.is_writing("standing"));
      out_.send(gate_.take_datagrams());
      survive([&] { folder_.append("opened", gate_.take_newly_opened(now())); });
    }
  }

 private:
  // Before there is a thread, since each has capabilities of its own.
  static GatePrograms load_programs(const NodeOptions& options) {
    const absl::Cleanup drop = [] { drop_capability(CAP_SYS_ADMIN); };
    return {options.fleet.backend_connections, attached_gate_programs()};
  }

  // This waits dozens of times for the kernel's network lock. Balancers count on a gate that has begun to answer, so it
  // goes on answering, while the earlier gate's programs carry the packets.
  HostSetup::Outcome set_up_host() {
    auto outcome = std::async(std::launch::async, [this, plan = host_setup_.plan()] {
      check_firewall();
      return host_setup_.mend(plan);
    });
    if (succeeds_a_gate_) answer_until([&] { return outcome.wait_for(0s) == std::future_status::ready; });
    return outcome.get();
  }

  // Answers polls and lookups, but invites no new clients.
  void answer_until(auto is_done) {
    while (!is_done()) {
      gate_.stand_by(now());
      survive([&] { store_claims(now()); });
      survive([&] { take_messages(); });
      survive([&] { pass_datagrams(); });
      out_.send(gate_.take_datagrams());
      if ((wait_readable({socket_dump_done_.fd(), control_.fd(), data_.fd()}, start_check_interval) & 1) != 0)
        survive([&] { finish_socket_dump(); });
    }
    gate_.stand_by(now());
  }

  // It goes by the settings in force. A member that can serve one of the service's families does so.
  void refuse_unfit_host() const {
    FleetConfig fleet = options_.fleet;
    const HostSetup::Plan plan = host_setup_.plan();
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

  // What was asked is asked again.
  void survive(auto work) {
    try {
      work();
    } catch (const std::exception& error) {
      loop_alarm_.set(error.what());
      quiet_at_ = now() + host_check_interval;
    }
  }

  // On the repair thread's thread.
  Families mend(const HostSetup::Plan& plan) {
    check_firewall();
    const auto [wired, fault] = host_setup_.mend(plan);
    host_setup_alarm_.set(fault);
    routes_alarm_.attempt([&] { default_ways_.renew(host_.clock_ms()); });
    merger_alarm_.attempt([&] { merger_.mend(host_.clock_ms()); });
    return wired;
  }

  void check_firewall() {
    programs_.local().has_no_syn_limit.set(!firewall_.may_limit_syns(open_ports(programs_.view()), now()));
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

  // While they cannot be read, the last that could hold.
  void check_host_options() {
    options_alarm_.attempt([&] { programs_.view().tables->host = read_host_options(); });
  }

  void follow_drain(Instant time) {
    if (drain_hook_) drain_hook_->follow(gate_.confirm_drain(drain_hook_->told(), time));
  }

  void tick(Instant time) {
    tick_at_ = time + rest_after_fault;
    gate_.set_wired(repair_thread_->ask(host_setup_.plan()));
    gate_.set_load(ready_check_ ? ready_check_->load() : 0);
    gate_.set_ready(!ready_check_ || ready_check_->passes());
    tick_at_ = std::min(gate_.tick(time), gate_.taps().tick(time, wall_clock_offset()));
    const std::vector<Ailment> ailments = gate_.ailments();
    health_alarm_.set(fmt::to_string(fmt::join(describe_each(ailments, gate_.services()), ". ")));
    relay_alarm_.set(programs_.reply_ways().has_relays() ? relayed_replies : "");
    if (std::ranges::count(ailments, Ill::blocked, &Ailment::ill) != 0) host_setup_.note_blocked(time);
    if (time >= check_host_at_) {
      check_host_at_ = time + host_check_interval;
      check_host_options();
    }
    buffer_floor_.tick();
    if (auto seals = gate_.take_seals()) folder_.write("seals", std::move(*seals));
    store_claims(time);
    metrics_.answer([&](Metrics& metrics) {
      GateStats stats = gate_.stats(time);
      stats.drops.count(Drop::queue_full, control_.skipped() + data_.skipped());
      describe(metrics, stats, programs_.counts());
    });
    if (gate_.begin_socket_dump(time)) begin_socket_dump();
    if (time >= quiet_at_) loop_alarm_.set({});
  }

  void store_claims(Instant time) {
    if (auto opened = folder_.is_writing("opened") ? std::nullopt : gate_.take_opened(time))
      folder_.write("opened", std::move(*opened), GateFolder::Haste::lazily);
  }

  // Listing a million sockets takes a second.
  void begin_socket_dump() {
    absl::Cleanup abandon = [this] { gate_.abandon_socket_dump(); };
    socket_dump_ = std::async(std::launch::async, [this, held = HeldAddresses(programs_.view()),
                                                   with_silences = gate_.socket_dump_wants_silences()] {
      const absl::Cleanup ring = [this] { socket_dump_done_.ring(); };
      SocketDump socket_dump = TcpSockets().list(held, with_silences);
      socket_dump.moving = living_flows_.beyond(socket_dump.all());
      return socket_dump;
    });
    std::move(abandon).Cancel();
  }

  void finish_socket_dump() {
    socket_dump_done_.clear();
    absl::Cleanup abandon = [this] { gate_.abandon_socket_dump(); };
    const SocketDump socket_dump = socket_dump_.get();
    gate_.finish_socket_dump(socket_dump, now());
    std::move(abandon).Cancel();
    correct_living_flows(socket_dump);
  }

  void correct_living_flows(const SocketDump& socket_dump) {
    if (is_correcting_.exchange(true)) return;
    absl::Cleanup done = [this] { is_correcting_ = false; };
    corrector_ = std::jthread([this, socket_dump, done = std::move(done)](const std::stop_token& stop) {
      living_alarm_.attempt([&] { living_flows_.correct(socket_dump.all(), now(), stop); });
    });
  }

  void take_messages() {
    control_.receive(
        [&](ReceiveBatch& batch, size_t i) { gate_.handle_message(batch.source(i), batch.bytes(i), now()); });
  }

  // The programs leave to the kernel a control message, and a datagram that came in fragments, or by a device that they
  // are not on. That goes back to them whole.
  void pass_datagrams() {
    data_.receive([&](ReceiveBatch& batch, size_t i) {
      const ByteView datagram = batch.bytes(i);
      const bool is_balancers = programs_.view().tables->balancers.contains(batch.source(i));
      if (is_balancers) host_setup_.note_way_in(batch.device(i));
      if (!datagram.empty() && datagram[0] == Envelope::current_format) {
        gate_.handle_message(batch.source(i), datagram, now());
        return;
      }
      if (is_balancers) host_setup_.note_missed(now());
      Bytes packet(outer_size);
      write_outer_headers(packet.data(), batch.source(i), options_.address, {}, datagram.size());
      packet.insert(packet.end(), datagram.begin(), datagram.end());
      host_setup_.write(packet);
    });
  }

  const NodeOptions& options_;
  Signals signals_;
  bool succeeds_a_gate_;
  GatePrograms programs_;
  GateFolder folder_;
  FormerClaims former_claims_;
  GateInbox control_;
  GateInbox data_;
  SendBatch out_{control_.socket()};
  MetricsServer metrics_;
  HostSetup host_setup_;
  Merger merger_{programs_};
  DefaultWays default_ways_{programs_};
  BufferFloor buffer_floor_{programs_};
  FirewallWatch firewall_;
  LinuxHost host_;
  Gate gate_;
  Alarm host_setup_alarm_{"the host is set up for the gate again"};
  Alarm routes_alarm_{"the host's routes can be listed again"};
  Alarm merger_alarm_{"uploads are merged again"};
  Alarm health_alarm_{"every port is served"};
  Alarm relay_alarm_{"replies leave directly again"};
  Alarm options_alarm_{"the host's settings can be read again"};
  Alarm loop_alarm_{"the kernel answers again"};
  std::optional<ReadyCheck> ready_check_;
  std::optional<DrainHook> drain_hook_;
  Instant tick_at_ = now();
  Instant check_host_at_;
  Instant quiet_at_;
  Doorbell socket_dump_done_;
  Fd closings_;
  LivingFlows living_flows_{programs_};
  std::future<SocketDump> socket_dump_;
  Alarm living_alarm_{"the list of living connections is kept again"};
  std::atomic<bool> is_correcting_ = false;
  std::jthread corrector_;
  std::optional<RepairThread> repair_thread_;
};

// What must hold before the programs are loaded.
void check_host() {
  if (const auto fault = kernel_fault()) throw Error("{}", *fault);
  for (const Link& link : list_links()) {
    if (link.name == gate_device && link.tun_queues != 0) {
      throw Error("another gate is running on this host, and holds {}; stop it first", gate_device);
    }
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
  const auto ready_target =
      options.ready_check.empty() ? std::nullopt : std::optional(ReadyTarget::parse(options.ready_check));
  const auto drain_target = options.on_drain.empty() ? std::nullopt : std::optional(DrainHook::parse(options.on_drain));
  check_host();
  GateDaemon(with_pin_folder(options), keys).run(ready_target, drain_target);
}

}  // namespace hover
