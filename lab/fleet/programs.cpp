#include "lab/fleet/programs.hpp"

#include <fmt/format.h>

#include <cmath>

namespace hover::lab {
namespace {

std::string address_list(NodeKind kind, int count) {
  std::vector<std::string> addresses;
  for (const Node node : nodes_of(kind, count)) addresses.push_back(ipv4_text(address_of(node)));
  return fmt::format("{}", fmt::join(addresses, ","));
}

// One machine stands in for many. When it runs short of CPU, what gives way must be the load, and not the few routers
// and balancers that it passes through: their queues would overflow, and TCP's retransmissions keep them
// full. So backends and clients yield to them. The batch policy lets a process finish its turn.
Command yielding(Command command) {
  command.arguments.insert(command.arguments.begin(), {"nice", "-n", "8", "chrt", "--batch", "0"});
  return command;
}

// A router stands for the network, as the tunnel between machines does, and has the same priority. Otherwise the
// processes that it wakes would take its core, with the rest of its packets waiting.
Command hurried(Command command) {
  command.arguments.insert(command.arguments.begin(), {"nice", "-n", "-10"});
  // Among sessions only the session's priority counts, on kernels that have one.
  constexpr const char* hurry_session = R"(echo -10 2>/dev/null >/proc/self/autogroup; exec "$@")";
  if (command.own_session) command.arguments.insert(command.arguments.begin(), {"sh", "-c", hurry_session, "sh"});
  return command;
}

}  // namespace

void Programs::init(const FleetPlan& fleet, bool has_quic) const {
  run_tool({program_path("hover"),
            "init",
            "--dir",
            folder.fleet(),
            "--ipv4",
            ipv4_text(vip4),
            "--ipv6",
            std::string(vip6),
            "--ports",
            fmt::format(fmt::runtime(has_quic ? "{0},{0}/quic" : "{0}"), vip_port),
            "--controllers",
            address_list(NodeKind::control, controller_count),
            "--balancers",
            address_list(NodeKind::balancer, fleet.balancers + fleet.spare_balancers),
            "--routers",
            address_list(NodeKind::router, plan.routers),
            "--drain-deadline-s",
            std::to_string(std::lround(std::ceil(fleet.drain_deadline_s))),
            "--mtu",
            std::to_string(lab_mtu),
            "--fleet-connections",
            std::to_string(fleet_connections),
            "--backend-connections",
            std::to_string(backend_connections)});
}

Command Programs::node(Node node, std::uint32_t address, bool first_start) const {
  Command command = program_of(node, address, first_start);
  command.own_session = !crowded;
  return crowded && host_of(node).kind == NodeKind::backend ? yielding(command) : command;
}

Command Programs::program_of(Node node, std::uint32_t address, bool first_start) const {
  if (node.kind == NodeKind::backend) {
    Command server = serve.empty() ? role("chat", node.index) : Command{{"sh", "-c", serve}};
    server.environment = service_environment(name_of(node));
    server.environment["HOVER_ADDRESS"] = ipv4_text(address);
    return server;
  }
  const bool gate = node.kind == NodeKind::gate;
  const bool control = node.kind == NodeKind::control;
  const std::string daemon = control ? "controller" : gate ? "gate" : "balancer";
  if (!plan.rival.empty() && !control) {
    return {role("rival-" + daemon, node.index).arguments, {{"HOVER_ADDRESS", ipv4_text(address)}}};
  }
  std::vector<std::string> words{program_path("hover"), daemon,           "--config",
                                 folder.fleet_config(), "--address",      ipv4_text(address),
                                 "--state-dir",         folder.disk(node)};
  if (control && first_start) words.emplace_back("--bootstrap");
  if (control && exists(folder.witness())) words.insert(words.end(), {"--witness", folder.witness()});
  if (!control) words.insert(words.end(), {"--interface", gate || plan.engine == "xdp" ? "eth0" : "none"});
  if (!control && !gate) words.insert(words.end(), {"--threads", std::to_string(balancer_threads)});
  if (gate && has_endpoints) {
    words.insert(words.end(), {"--namespaces", folder.namespaces(), "--endpoint-connections",
                               std::to_string(std::max(backend_connections, 4096))});
  }
  // A gate keeps reading /proc/sys/net. In one /proc, each namespace's entries share a hash chain with all the others'.
  if (gate) words.insert(words.begin(), {"unshare", "--mount-proc"});
  // The gates of earlier releases would refuse the option.
  return {words, {{"HOVER_PIN_DIR", folder.pins()}}};
}

Command Programs::role(std::string_view name, int index) const {
  const Command command{.arguments = {program_path("hover-lab"), std::string(name), "--dir", folder.root, "--index",
                                      std::to_string(index)},
                        .own_session = !crowded};
  if (name == "router") return hurried(command);
  return crowded && name == "phones" ? yielding(command) : command;
}

Environment service_environment(std::string_view node) {
  return {{"HOVER_VIP4", ipv4_text(vip4)},
          {"HOVER_VIP6", std::string(vip6)},
          {"HOVER_SPARE_VIP4", std::string(spare_vip4)},
          {"HOVER_SPARE_VIP6", std::string(spare_vip6)},
          {"HOVER_PORT", std::to_string(vip_port)},
          {"HOVER_NODE", std::string(node)}};
}

}  // namespace hover::lab
