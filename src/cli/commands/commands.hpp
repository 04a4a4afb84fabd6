// The subcommands of `hover`. Each runs from CLI11's callback, and throws Error if it fails.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "fleet/base/error.hpp"
#include "fleet/base/service_port.hpp"
#include "packet/address.hpp"

namespace hover {

void add_setup_commands(CLI::App& app);  // init, keys, token, doctor
void add_node_commands(CLI::App& app);   // balancer, gate, controller
void add_backend_commands(CLI::App& app);
void add_settings_command(CLI::App& app);  // backend, apply, stamps
void add_fleet_commands(CLI::App& app);    // status, log, explain, backup, restore
void add_service_commands(CLI::App& app);
void add_rebalance_command(CLI::App& app);
void add_block_commands(CLI::App& app);  // block, exempt
void add_top_command(CLI::App& app);
void add_capture_command(CLI::App& app);
void add_upgrade_command(CLI::App& app);

void add_config_option(CLI::App& command, std::string& path);

// A decimal number in this range. CLI11 alone would read 010 as 8, and -1 as a large number.
[[nodiscard]] CLI::Validator whole_number(uint64_t least, uint64_t most);

// Adds an option whose values are comma-separated ports, such as 443,443/quic.
CLI::Option* add_ports_option(CLI::App& command, const char* names, const char* meaning,
                              const std::function<void(std::vector<ServicePort>)>& take);

// The nodes that an option's values name. Each value may be a comma-separated list.
[[nodiscard]] std::vector<Ipv4> node_addresses(std::string_view option, const std::vector<std::string>& values);

}  // namespace hover
