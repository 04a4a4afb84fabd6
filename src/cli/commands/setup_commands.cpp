#include <iostream>
#include <regex>

#include "cli/commands/commands.hpp"
#include "cli/doctor/doctor.hpp"
#include "cli/doctor/rotation_check.hpp"
#include "cli/keyring.hpp"
#include "cli/views/text_table.hpp"
#include "daemon/controller/api/tokens.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/policy.hpp"

namespace hover {
namespace {

constexpr const char* group = "Set up";

struct InitFlags {
  std::string directory;
  std::string ipv4;
  std::string ipv6;
  std::vector<ServicePort> ports;
  std::vector<std::string> controllers;
  std::vector<std::string> balancers;
  std::vector<std::string> routers;
  unsigned drain_deadline_s = FleetConfig().drain_deadline / 1s;
  FleetConfig config;
};

Address service_flag(std::string_view flag, const std::string& text) {
  if (text.empty()) return {};
  const std::optional<Address> address = parse_address(text);
  if (!address || !*address) throw Error("{}: \"{:.64}\" is not an address", flag, text);
  return *address;
}

// The flags are checked by reading back the file that they would make, whose keys have the flags' names.
FleetConfig config_from(const InitFlags& flags) {
  FleetConfig config = flags.config;
  config.service = {.ipv4 = service_flag("--ipv4", flags.ipv4), .ipv6 = service_flag("--ipv6", flags.ipv6)};
  if (flags.ipv4.empty() && flags.ipv6.empty())
    throw Error("the service needs an address: give --ipv4, --ipv6 or both");
  if (flags.ports.size() > Service::max_ports) throw Error("--ports: give {} at most", Service::max_ports);
  set_ports(config, flags.ports);
  config.drain_deadline = std::chrono::seconds(flags.drain_deadline_s);
  config.controllers = node_addresses("--controllers", flags.controllers);
  config.balancers = node_addresses("--balancers", flags.balancers);
  config.routers = node_addresses("--routers", flags.routers);
  try {
    return parse_config(parse_toml(format_config(config), ""));
  } catch (const Error& error) {
    const std::string message = std::regex_replace(error.what(), std::regex(R"(^:\d+: \w+\.)"), "--");
    throw Error("{}", std::regex_replace(message, std::regex("_(?=\\w*:)"), "-"));
  }
}

void add_init(CLI::App& app) {
  const auto flags = std::make_shared<InitFlags>();
  CLI::App& init = *app.add_subcommand("init", "Make a new fleet's configuration and keys")->group(group);
  init.add_option("--dir", flags->directory, "Where to write fleet.toml and keys/")->required();
  init.add_option("--ipv4", flags->ipv4, "The IPv4 address that phones call");
  init.add_option("--ipv6", flags->ipv6, "The IPv6 address that phones call");
  add_ports_option(init, "--ports", "The ports that phones call, such as 443,443/quic,53/udp",
                   [flags](std::vector<ServicePort> ports) { flags->ports = std::move(ports); })
      ->required();
  init.add_option("--controllers", flags->controllers, "Their addresses, comma-separated; usually three")->required();
  init.add_option("--balancers", flags->balancers, "Their addresses, comma-separated")->required();
  init.add_option("--routers", flags->routers, "Routers that speak IP in UDP. Without them, packets are plain IP");
  const auto number = [&](const char* name, auto& value, const char* meaning) {
    init.add_option(name, value, meaning)->transform(whole_number(0, INT32_MAX).description(""))->capture_default_str();
  };
  number("--drain-deadline-s", flags->drain_deadline_s, "How long a draining backend keeps its connections");
  number("--mtu", flags->config.mtu, "Of the fleet's own network");
  number("--tracked-connections", flags->config.tracked_connections, "The size of each balancer's tracking table");
  number("--fleet-connections", flags->config.fleet_connections, "How many connections the whole fleet may hold");
  number("--backend-connections", flags->config.backend_connections, "How many one backend may hold");
  init.callback([flags] {
    create_fleet(flags->directory, config_from(*flags));
    std::cout << fmt::format(
        "Wrote {0}/fleet.toml and {0}/keys. Keep them safe, and copy to /etc/windhover:\n"
        "  on every node    fleet.toml keys/node.toml\n"
        "  on controllers   also keys/signing.toml keys/tokens.toml keys/ca.crt keys/controller.crt "
        "keys/controller.key\n"
        "  for an operator  fleet.toml keys/ca.crt, and keys/admin.token or keys/viewer.token\n",
        flags->directory);
  });
}

// Adds a subcommand that works on the files beside --config, and prints what `action` returns.
CLI::App& add_file_command(CLI::App& parent, const std::string& name, const std::string& purpose,
                           std::function<std::string(const std::string& config)> action) {
  CLI::App& command = *parent.add_subcommand(name, purpose);
  const auto config = std::make_shared<std::string>();
  add_config_option(command, *config);
  command.callback([config, action = std::move(action)] { std::cout << action(*config); });
  return command;
}

void add_keys(CLI::App& app) {
  CLI::App& keys = *app.add_subcommand("keys", "Rotate the fleet's keys without a reset")->group(group);
  keys.require_subcommand(1);
  const auto add_step = [&](const char* name, RotationStep step, const char* purpose, const char* next) {
    const auto force = std::make_shared<bool>();
    CLI::App& command = add_file_command(keys, name, purpose, [=](const std::string& config) {
      rotate_keys(KeyFolder(config), step, [&](const NodeKeys& last) {
        if (!*force) check_nodes_have(last, config);
      });
      return fmt::format(
          "Copy keys/node.toml to every node and keys/signing.toml to the controllers, and reload them all.\n{}\n",
          next);
    });
    if (step != RotationStep::add) command.add_flag("--force", *force, "Even if a node lacks the last step");
  };
  add_step("add", RotationStep::add, "Step 1: make new keys, and accept them", "Only then run `hover keys use`.");
  add_step("use", RotationStep::use, "Step 2: sign with the new keys", "Only then run `hover keys retire`.");
  add_step("retire", RotationStep::retire, "Step 3: refuse the old keys", "That ends the rotation.");
  add_file_command(keys, "certificate", "Issue the controllers a new certificate", [](const std::string& config) {
    issue_certificate(KeyFolder(config), load_config(config));
    return "Copy keys/controller.crt and keys/controller.key to the controllers, and reload them.\n";
  });
}

void add_tokens(CLI::App& app) {
  static constexpr const char* next = "Copy keys/tokens.toml to the controllers, and reload them.\n";
  CLI::App& token = *app.add_subcommand("token", "Add, revoke or list the API's tokens")->group(group);
  token.require_subcommand(1);
  const auto name = std::make_shared<std::string>();
  const auto role = std::make_shared<std::string>("read");
  const auto service = std::make_shared<std::string>();

  CLI::App& add = add_file_command(token, "add", "Make a token", [name, role, service](const std::string& config) {
    add_token(KeyFolder(config), *name, *role == "write", *service);
    return fmt::format("The secret is in {}.\n{}", KeyFolder(config).secret_of(*name).string(), next);
  });
  add.add_option("NAME", *name, "Who holds it, for the log")->required();
  add.add_option("--role", *role, "What it may do")->check(CLI::IsMember({"read", "write"}))->capture_default_str();
  add.add_option("--service", *service, "It may change only this service's split and backends")
      ->check([](const std::string& text) {
        return text.empty() || !is_zone_name(text) ? "must be a service's name" : "";
      });

  CLI::App& revoke = add_file_command(token, "revoke", "Withdraw a token", [name](const std::string& config) {
    revoke_token(KeyFolder(config), *name);
    return next;
  });
  revoke.add_option("NAME", *name)->required();

  add_file_command(token, "list", "List the tokens", [](const std::string& config) {
    std::vector<TextRow> rows = {{"NAME", "ROLE"}};
    for (const Token& known : read_tokens(KeyFolder(config).tokens())) {
      rows.push_back(
          {known.name, (known.write ? "write" : "read") + (known.service.empty() ? "" : ", for " + known.service)});
    }
    return text_table(rows);
  });
}

void add_doctor(CLI::App& app) {
  const auto patient = std::make_shared<Patient>();
  CLI::App& doctor = *app.add_subcommand("doctor", "Check this host, and say how to fix each fault")->group(group);
  add_config_option(doctor, patient->config_path);
  const auto set_address = [patient](const std::string& text) {
    patient->address = node_addresses("--address", {text})[0];
  };
  doctor.add_option_function<std::string>("--address", set_address,
                                          "By default, the one that leads to the controllers");
  doctor.add_option("--role", patient->role, "By default what fleet.toml lists the address as, or else gate")
      ->check(CLI::IsMember({"balancer", "gate", "controller", "operator"}));
  doctor.callback([patient] {
    const Findings findings = examine(*patient);
    std::cout << printable(findings.text()) << std::flush;
    if (findings.faults() > 0) throw Error("{} of the checks failed", findings.faults());
  });
}

}  // namespace

void add_setup_commands(CLI::App& app) {
  add_init(app);
  add_doctor(app);
  add_keys(app);
  add_tokens(app);
}

}  // namespace hover
