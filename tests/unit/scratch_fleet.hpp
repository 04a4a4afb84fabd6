#pragma once

#include <filesystem>

#include "cli/keyring.hpp"
#include "fleet/base/text.hpp"

namespace hover {

inline constexpr std::string_view least_config = R"(
[service]
ipv6 = "2001:db8::a"
ports = [443]
[network]
controllers = ["10.0.0.1"]
balancers = ["10.0.1.1"]
)";

// A new fleet's files, in a folder that goes away with it.
struct ScratchFleet {
  ScratchFleet() { create_fleet(root, config); }
  ~ScratchFleet() { remove_all(root); }
  ScratchFleet(const ScratchFleet&) = delete;
  ScratchFleet& operator=(const ScratchFleet&) = delete;

  std::filesystem::path root = std::filesystem::temp_directory_path() / fmt::format("hover-{:x}", random_seed());
  FleetConfig config = parse_config(parse_toml(least_config, "fleet.toml"));
  KeyFolder keys{root / "fleet.toml"};
};

}  // namespace hover
