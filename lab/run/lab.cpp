#include "lab/run/lab.hpp"

#include <algorithm>
#include <thread>

#include "fleet/base/text.hpp"
#include "lab/check/marks.hpp"
#include "lab/fleet/disks.hpp"
#include "lab/fleet/power.hpp"
#include "lab/fleet/tasks.hpp"
#include "lab/wire/ecmp.hpp"

namespace hover::lab {
namespace {

constexpr Duration start_patience = 60s;
constexpr Duration open_patience = 15min;

int count_of(NodeKind kind, const FleetPlan& fleet, const Plan& plan) {
  switch (kind) {
    case NodeKind::balancer:
      return fleet.balancers + fleet.spare_balancers;
    case NodeKind::control:
      return controller_count;
    case NodeKind::router:
      return plan.routers;
    case NodeKind::operator_host:
      return plan.machines;
    default:
      return fleet.backends + fleet.spare_backends;
  }
}

void add_services(const ServicePlan& services, const Folder& folder, const NetNamespace& space) {
  const NetNamespace::Visit visit(space);
  for (int service = 1; service < services.count(); ++service) {
    const std::string name = ServicePlan::name_of(service);
    run_tool({program_path("hover"), "service", "add", name, "--config", folder.fleet_config(), "--pool", name,
              "--ipv4", to_string(service_address(false, service)), "--ipv6", to_string(service_address(true, service)),
              "--ports", std::to_string(vip_port)});
  }
}

}  // namespace

Lab::Lab(Programs planned, Scenario played)
    : programs(std::move(planned)),
      scenario(std::move(played)),
      clock(folder),
      facts(folder, plan.machine),
      network(plan, scenario.fleet.firewall),
      hosts(programs, network, facts),
      links(facts, network.shortcuts()) {}

void Lab::start(const Sandbox& sandbox, const LabOptions& options) {
  clock.set_origin(steady_now());
  plan.save(folder);
  if (plan.machine == 0) programs.init(scenario.fleet, scenario.traffic.quic_connections != 0);
  build_network(sandbox, options);
  machines.emplace(plan, folder, operator_space(), facts);
  transfers.emplace(plan, operator_space()).spread(folder.fleet());
  if (!transfers->lost().empty()) throw Error("machine {} was lost before the run", *transfers->lost().begin());
  api.emplace(folder, operator_space(), facts, scenario.fleet);

  if (scenario.fleet.witness) install_witness(folder);
  hosts.start(local(NodeKind::control));
  start_roles();
  start_backends(options);
  machines->reach(Stage::backends_up);
  start_balancers();
  // Two controllers are a quorum, and the third may need seconds more to join. A fault must not meet that moment.
  if (plan.machine == 0) std::ignore = await(10s, [&] { return api->all_controllers_are_ready(); }, 50ms);
  if (plan.machine == 0 && !scenario.fleet.settings.empty()) {
    std::vector<std::string> words{program_path("hover"), "settings", "--config", folder.fleet_config()};
    words.insert(words.end(), scenario.fleet.settings.begin(), scenario.fleet.settings.end());
    const NetNamespace::Visit visit(operator_space());
    run_tool(words);
  }
  machines->reach(Stage::serving);
}

// Backends get their hosts when they start.
void Lab::build_network(const Sandbox& sandbox, const LabOptions& options) {
  if (plan.machines > 1) {
    link_.emplace(plan, folder, network.shortcuts(), sandbox.outside(), options.machines, options.tunnel_port,
                  scenario.traffic.gathering_time());
  }
  std::vector<FabricHost> lasting;
  for (const NodeKind kind : {NodeKind::operator_host, NodeKind::router, NodeKind::control, NodeKind::balancer}) {
    for (const Node node : local(kind)) lasting.push_back({node, address_of(node)});
  }
  network.add(lasting);
  operator_space_ = &network.space_of({NodeKind::operator_host, plan.machine});
}

void Lab::start_roles() {
  for (const Node router : local(NodeKind::router)) {
    write_ecmp(folder, router.index, {});
    ClientNetwork with = network.make_clients(router.index, true);
    ClientNetwork without = network.make_clients(router.index, false);
    const NetNamespace& space = network.space_of(router);
    wire.emplace_back(programs, "router", router.index, space, std::vector{with.tun.get(), without.tun.get()});
    clients.emplace_back(programs, "phones", router.index, space,
                         std::vector{with.space.descriptor(), without.space.descriptor(), space.descriptor()});
    client_spaces.emplace(std::pair(router.index, true), std::move(with.space));
    client_spaces.emplace(std::pair(router.index, false), std::move(without.space));
  }
  wire.emplace_back(programs, "floods", plan.machine, NetNamespace::current(),
                    std::vector{operator_space().descriptor()});
  if (plan.checked) wire.emplace_back(programs, "observer", plan.machine, NetNamespace::current());
  for (auto* roles : {&wire, &clients}) {
    for (RoleProcess& role : *roles) role.expect("ready", start_patience);
  }
}

void Lab::start_backends(const LabOptions& options) {
  hosts.start(local(NodeKind::backend));
  std::vector<Subject> members;
  std::vector<FabricHost> member_hosts;
  for (const Node backend : plan.local(nodes_of(NodeKind::backend, scenario.fleet.backends))) {
    member_hosts.push_back({backend, address_of(backend)});
    members.push_back({member_hosts.back(), scenario.fleet.weight_of(backend.index)});
  }
  const auto added = api->submit(ChangeKind::add, members);
  await_or_explain([&] { return api->is_idle() ? std::nullopt : std::optional(Node{NodeKind::control, 0}); },
                   "did not acknowledge the first backends");
  added.get();
  if (plan.machine == 0) add_services(scenario.fleet.services, folder, operator_space());
  members_added_ = steady_now();
  if (plan.machine == 0 && !options.stamps.empty())
    api->insist({{"op", "stamps"}, {"enabled", options.stamps == "on"}});
  if (members.empty()) return;

  await_or_explain(
      [&]() -> std::optional<Node> {
        auto listed = api->list(member_hosts).value_or(std::map<std::uint32_t, Listing>());
        const auto laggard =
            std::ranges::find_if(member_hosts, [&](FabricHost host) { return !listed[host.address].healthy; });
        return laggard == member_hosts.end() ? std::nullopt : std::optional(laggard->node);
      },
      fmt::format("is not listening on port {} (HOVER_PORT)", vip_port));
}

void Lab::start_balancers() {
  const Nodes balancers = nodes_of(NodeKind::balancer, scenario.fleet.balancers);
  hosts.start(plan.local(balancers));
  await_or_explain(
      [&]() -> std::optional<Node> {
        for (const Node router : local(NodeKind::router)) {
          const std::vector<std::uint32_t> members = read_ecmp(folder, router.index);
          for (const Node balancer : balancers) {
            if (std::ranges::count(members, address_of(balancer)) == 0) return balancer;
          }
        }
        return std::nullopt;
      },
      "did not join ECMP");
}

void Lab::await_or_explain(const std::function<std::optional<Node>()>& laggard, std::string_view what) {
  std::optional<Node> last;
  const auto done = [&] {
    look_for_crashes();
    if (const auto ended = crashes(); !ended.empty()) throw Error("{}", ended.front());
    last = laggard();
    if (last && last->kind == NodeKind::backend && hosts.server_failed(*last)) {
      throw Error("--serve failed on {}:{}", name_of(*last), tail_of(folder.log(*last)));
    }
    return !last;
  };
  // A large fleet takes long, so patience runs out only if it is spent on one node.
  const Duration pause = plan.machines > 1 || scenario.fleet.backends > 100 ? 500ms : 50ms;
  if (done()) return;
  for (std::optional<Node> before; before != last;) {
    before = last;
    if (await(start_patience, done, pause)) return;
  }
  throw Error("after {} s, {} {}:{}", start_patience / 1s, name_of(*last), what, tail_of(folder.log(*last)));
}

void Lab::begin() {
  // The checker leaves out a backend's first 3 s, and the starting connections are most of what it judges shares by.
  if (plan.checked) {
    // A gate that has just come up takes SYNs after 600 ms, and the balancers need two rounds of polls to hear of it.
    std::this_thread::sleep_for(1500ms);
    std::this_thread::sleep_until(members_added_ + 3s);
  }
  tell("open");
  for (RoleProcess& role : clients) role.expect("open", open_patience);
  for (RoleProcess& router : routers()) router.expect("open", open_patience);
  save_old_disks();
  zero_ = machines->reach(Stage::open);
  std::this_thread::sleep_until(instant_of(0));
  if (plan.machine == 0) facts.note({.time = *zero_, .kind = FactKind::begin});
  std::ofstream(folder.begun()).close();
  tell(fmt::format("begin {}", zero_->count()));
}

// A scenario tells which disks will be wanted. After `up`, any may be.
void Lab::save_old_disks() {
  std::set<Node> wanted;
  for (const Event& event : scenario.events) {
    for (const Node node : event.targets) {
      if (event.disk == DiskState::old) wanted.insert(host_of(node));
    }
  }
  Nodes nodes;
  for (const NodeKind kind : {NodeKind::control, NodeKind::balancer, NodeKind::gate}) {
    for (const Node node : local(kind)) {
      if (!plan.checked || wanted.contains(host_of(node)) || wanted.contains({kind, leader_index}))
        nodes.push_back(node);
    }
  }
  in_parallel(nodes.size(), [&](std::size_t index) { save_old_disk(folder, nodes[index]); });
}

void Lab::tell(std::string_view line) {
  for (auto* roles : {&wire, &clients}) {
    for (RoleProcess& role : *roles) role.tell(line);
  }
}

void Lab::say(std::string_view text) const {
  const std::string time = zero_ ? fmt::format("{:6.1f} s", to_seconds(clock.now() - *zero_)) : "";
  std::fputs(fmt::format("{:8}  {}\n", time, text).c_str(), stderr);
}

void Lab::look_for_crashes() {
  for (auto* roles : {&wire, &clients}) {
    for (RoleProcess& role : *roles) role.check_alive();
  }
  for (std::string& crash : hosts.collect_crashes()) {
    if (zero_) say(crash);
    const std::scoped_lock lock(mutex_);
    crashes_.push_back(std::move(crash));
  }
}

std::vector<std::string> Lab::crashes() {
  const std::scoped_lock lock(mutex_);
  return crashes_;
}

Instant Lab::instant_of(double scenario_s) const { return clock.instant_of(zero_.value() + from_seconds(scenario_s)); }

Nodes Lab::local(NodeKind kind) const { return plan.local(nodes_of(kind, count_of(kind, scenario.fleet, plan))); }

}  // namespace hover::lab
