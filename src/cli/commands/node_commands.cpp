#include "cli/commands/commands.hpp"
#include "daemon/config.hpp"
#include "daemon/controller/controller.hpp"
#include "daemon/log_queue.hpp"
#include "daemon/node.hpp"
#include "os/net/host_facts.hpp"

namespace hover {
namespace {

// What every daemon is told on its command line.
struct NodeFlags {
  std::string config;
  std::string address;
  std::string state_dir;
  unsigned threads = 1;
  std::string interface;
  std::string ready_check;
  std::string on_drain;
  std::string pin_dir;
  std::vector<std::string> namespaces;
  unsigned endpoint_connections = NodeOptions().endpoint_connections;
  std::string witness;
  bool bootstrap = false;

  [[nodiscard]] NodeOptions options() const {
    return {.fleet = load_config(config),
            .load_keys = KeyLoader(KeyFolder(config)),
            .address = node_addresses("--address", {address}).front(),
            .state_dir = state_dir,
            .threads = threads,
            .interface = interface,
            .ready_check = ready_check,
            .on_drain = on_drain,
            .pin_dir = pin_dir,
            .namespaces = {namespaces.begin(), namespaces.end()},
            .endpoint_connections = endpoint_connections,
            .witness = witness};
  }
};

CLI::App& add_node_command(CLI::App& app, const std::string& name, const std::string& purpose, NodeFlags& flags) {
  CLI::App& command = *app.add_subcommand(name, purpose)->group("Run a node");
  add_config_option(command, flags.config);
  command.add_option("--address", flags.address, "This host's IPv4 address on the fleet's network")
      ->required()
      ->take_last();  // A unit's options may override its host's address.
  flags.state_dir = "/var/lib/windhover-" + name;
  command.add_option("--state-dir", flags.state_dir, "Where it keeps its state")->capture_default_str();
  return command;
}

}  // namespace

void add_node_commands(CLI::App& app) {
  const auto balancer_flags = std::make_shared<NodeFlags>();
  CLI::App& balancer = add_node_command(app, "balancer", "Forward phones' packets to backends", *balancer_flags);
  balancer_flags->threads = balancer_threads_for(usable_cores());
  balancer.add_option("--threads", balancer_flags->threads, "Threads that carry the packets that XDP does not")
      ->transform(whole_number(1, 256))
      ->capture_default_str();
  balancer.add_option(
      "--interface", balancer_flags->interface,
      "The devices to run XDP on, with commas between, by default every uplink; `none` forwards in threads");
  balancer.callback([balancer_flags] {
    const LogQueue log;
    run_balancer(balancer_flags->options());
  });

  const auto gate_flags = std::make_shared<NodeFlags>();
  CLI::App& gate = add_node_command(app, "gate", "Stand in front of this host's server", *gate_flags);
  gate.add_option("--threads")->group("");  // Has no effect, but a unit that gives it must still start.
  gate.add_option("--interface", gate_flags->interface,
                  "The device on which balancers' packets arrive, by default the one with --address");
  gate.add_option(
          "--ready-check", gate_flags->ready_check,
          "Get no new phones unless this answers: http://ADDRESS:PORT/PATH with 2xx or 3xx, or tcp://ADDRESS:PORT")
      ->type_name("URL");
  gate.add_option("--on-drain", gate_flags->on_drain,
                  "Post to http://ADDRESS:PORT/PATH when a drain begins, so that the server can say goodbye")
      ->type_name("URL");
  gate_flags->pin_dir = "/run/windhover/pins";
  gate.add_option("--pin-dir", gate_flags->pin_dir,
                  "Where it pins the programs that must keep running while this process is down")
      ->capture_default_str()
      ->envname("HOVER_PIN_DIR");
  gate.add_option("--namespaces", gate_flags->namespaces,
                  "Serve endpoints whose network namespaces are in these folders, such as /run/netns")
      ->type_name("FOLDER")
      ->delimiter(',')
      ->envname("HOVER_NAMESPACES");
  gate.add_option("--endpoint-connections", gate_flags->endpoint_connections,
                  "How many each endpoint's tables are sized for")
      ->transform(whole_number(1024, FleetConfig::max_backend_connections))
      ->capture_default_str();
  gate.callback([gate_flags] {
    const LogQueue log;
    run_gate(gate_flags->options());
  });

  const auto flags = std::make_shared<NodeFlags>();
  CLI::App& controller = add_node_command(app, "controller", "Serve the API, and run a member of etcd", *flags);
  controller.add_flag("--bootstrap", flags->bootstrap,
                      "Found a new control plane, without waiting for controllers that are gone");
  controller
      .add_option("--witness", flags->witness,
                  "Run this with a silent backend's address, and evict the backend if it prints \"off\"")
      ->type_name("PROGRAM")
      ->envname("HOVER_WITNESS");
  controller.callback([flags] {
    const LogQueue log;
    run_controller(flags->options(), KeyFolder(flags->config), flags->bootstrap);
  });
}

}  // namespace hover
