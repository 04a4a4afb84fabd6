#include "daemon/gate/backend.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "daemon/gate/host/preflight.hpp"
#include "daemon/node_loop.hpp"
#include "fleet/set/door_names.hpp"
#include "os/machine.hpp"
#include "os/net/tcp_sockets.hpp"

namespace hover {
namespace {

constexpr Duration rest_after_fault = 100ms;
// A node may have hundreds of namespaces, and they seldom change.
constexpr Duration container_mending_rest = 1s;
constexpr Duration container_check_interval = 5s;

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

}  // namespace

LinuxBackend::LinuxBackend(Context context) : context_(std::move(context)) {}

Alarm LinuxBackend::alarm(std::string_view all_clear) const {
  return Alarm(all_clear, options_.in_container ? context_.name + ": " : "");
}

Gate::Identity LinuxBackend::identity(Ipv4 address, uint64_t machine) const {
  return {address, life_of(*programs_.view().tables), random_seed(), random_seed(), machine};
}

void LinuxBackend::start(const NodeKeys& keys, uint64_t machine) {
  const Bytes standing = folder_.take_stored("standing");
  const Bytes opened =
      former_claims_.restore(programs_, folder_.take_stored("opened"), !context_.succeeds_a_gate, now());
  const Bytes seals = folder_.take_stored("seals");
  gate_.emplace(options_.fleet, keys, identity(options_.address, machine), Gate::Stored{standing, opened, seals},
                keyed_alike(programs_.view(), keys.flow), host_, now());
  gate_->taps().connect(programs_.tap());
}

void LinuxBackend::start(Gate& node, Ipv4 alias, uint64_t machine) {
  const Bytes opened = folder_.take_stored("opened");
  const Bytes seals = folder_.take_stored("seals");
  gate_.emplace(node, identity(alias, machine), Gate::Stored{{}, opened, seals},
                keyed_alike(programs_.view(), node.flow_key()), host_, now());
  gate_->taps().connect(programs_.tap());
}

void LinuxBackend::hurry_socket_dump() {
  if (gate_->begin_socket_dump(now())) survive([&] { begin_socket_dump(); });
}

void LinuxBackend::leave_keepsakes() {
  survive([&] { former_claims_.leave_with(programs_); });
  survive([&] { programs_.leave_notes(); });
}

std::future<HostSetup::Outcome> LinuxBackend::set_up() {
  check_host_options();
  return std::async(std::launch::async, [this, plan = host_setup_.plan()] {
    check_firewall();
    return host_setup_.mend(plan);
  });
}

void LinuxBackend::stand_by(Instant now) {
  if (has_socket_dump_) survive([&] { finish_socket_dump(); });
  gate_->stand_by(now);
  survive([&] { store_claims(now); });
}

void LinuxBackend::serve(const HostSetup::Outcome& outcome) {
  host_setup_alarm_.set(outcome.fault);
  gate_->set_wired(outcome.wired);
  repair_thread_.emplace([this](const HostSetup::Plan& plan) { return mend(plan); }, outcome.wired,
                         options_.in_container ? container_mending_rest : 0s);
}

void LinuxBackend::call_server_at(const std::string& ready_check, const std::string& on_drain) {
  ready_check_.reset();
  drain_hook_.reset();
  if (!on_drain.empty()) drain_hook_.emplace(ReadyTarget::parse_hook(on_drain), context_.name);
  if (!ready_check.empty()) ready_check_.emplace(ReadyTarget::parse(ready_check));
}

void LinuxBackend::follow_drain(Instant now) {
  if (drain_hook_) drain_hook_->follow(gate_->confirm_drain(drain_hook_->told(), now));
}

void LinuxBackend::turn(Instant now, bool is_node_storing) {
  if (has_socket_dump_) survive([&] { finish_socket_dump(); });
  if (now >= tick_at_) survive([&] { tick(hover::now()); });
  if (auto standing = gate_->take_standing()) folder_.write("standing", std::move(*standing));
  gate_->set_storing(is_node_storing || is_storing());
  survive([&] { folder_.append("opened", gate_->take_newly_opened(hover::now())); });
}

// On the repair thread.
Families LinuxBackend::mend(const HostSetup::Plan& plan) {
  check_firewall();
  const auto [wired, fault] = host_setup_.mend(plan);
  host_setup_alarm_.set(fault);
  if (options_.in_container) {
    if (!fault.empty()) routes_alarm_.attempt(context_.mend_door);
    return wired;
  }
  merger_alarm_.attempt([&] { merger_.mend(host_.clock_ms()); });
  return wired;
}

void LinuxBackend::check_firewall() {
  programs_.local().has_no_syn_limit.set(!firewall_.may_limit_syns(open_ports(programs_.view()), now()));
}

// While they cannot be read, the last that could hold.
void LinuxBackend::check_host_options() {
  options_alarm_.attempt([&] { programs_.view().tables->host = read_host_options(); });
}

void LinuxBackend::tick(Instant time) {
  tick_at_ = time + rest_after_fault;
  gate_->set_wired(repair_thread_->ask(host_setup_.plan(), time));
  gate_->set_load(ready_check_ ? ready_check_->load() : 0);
  gate_->set_ready(!ready_check_ || ready_check_->passes());
  tick_at_ = std::min(gate_->tick(time), gate_->taps().tick(time, wall_clock_offset()));
  const std::vector<Ailment> ailments = gate_->ailments();
  // A host that only carries endpoints has no server of its own.
  if (options_.namespaces.empty() || gate_->is_member())
    health_alarm_.set(fmt::to_string(fmt::join(describe_each(ailments, gate_->services()), ". ")));
  relay_alarm_.set(programs_.reply_ways().has_relays() ? relayed_replies : "");
  if (std::ranges::count(ailments, Ill::blocked, &Ailment::ill) != 0) host_setup_.note_blocked(time);
  if (time >= check_host_at_) {
    check_host_at_ = time + (options_.in_container ? container_check_interval : host_check_interval);
    check_host_options();
  }
  buffer_floor_.tick();
  if (auto seals = gate_->take_seals()) folder_.write("seals", std::move(*seals));
  store_claims(time);
  if (gate_->begin_socket_dump(time)) begin_socket_dump();
  if (time >= quiet_at_) loop_alarm_.set({});
}

void LinuxBackend::store_claims(Instant time) {
  if (auto opened = folder_.is_writing("opened") ? std::nullopt : gate_->take_opened(time))
    folder_.write("opened", std::move(*opened), GateFolder::Haste::lazily);
}

// Listing a million sockets takes a second.
void LinuxBackend::begin_socket_dump() {
  absl::Cleanup abandon = [this] { gate_->abandon_socket_dump(); };
  socket_dump_ = std::async(std::launch::async, [this, held = HeldAddresses(programs_.view()),
                                                 with_silences = gate_->socket_dump_wants_silences()] {
    const absl::Cleanup ring = [this] {
      has_socket_dump_ = true;
      context_.bell.ring();
    };
    SocketDump socket_dump = TcpSockets().list(held, with_silences);
    socket_dump.moving = living_flows_.beyond(socket_dump.all());
    return socket_dump;
  });
  std::move(abandon).Cancel();
}

void LinuxBackend::finish_socket_dump() {
  has_socket_dump_ = false;
  absl::Cleanup abandon = [this] { gate_->abandon_socket_dump(); };
  const SocketDump socket_dump = socket_dump_.get();
  gate_->finish_socket_dump(socket_dump, now());
  std::move(abandon).Cancel();
  correct_living_flows(socket_dump);
}

void LinuxBackend::correct_living_flows(const SocketDump& socket_dump) {
  if (is_correcting_.exchange(true)) return;
  absl::Cleanup done = [this] { is_correcting_ = false; };
  corrector_ = std::jthread([this, socket_dump, done = std::move(done)](const std::stop_token& stop) {
    living_alarm_.attempt([&] { living_flows_.correct(socket_dump.all(), now(), stop); });
  });
}

}  // namespace hover
