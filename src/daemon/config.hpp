// fleet.toml and the keys beside it. docs/configuration.md describes the files.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "fleet/fleet_config.hpp"
#include "fleet/set/endpoint.hpp"
#include "os/toml.hpp"

namespace hover {

[[nodiscard]] FleetConfig load_config(const std::filesystem::path& path);
// Reads a list such as [443, "443/quic"].
[[nodiscard]] std::vector<ServicePort> parse_ports(const TomlValue& list);
// Makes these the ports of the file's service. There may be Service::max_ports.
void set_ports(FleetConfig& config, std::span<const ServicePort> ports);

[[nodiscard]] FleetConfig parse_config(const TomlValue& document);
[[nodiscard]] std::string format_config(const FleetConfig& config);

// The address of one node. Throws if the text is anything else.
[[nodiscard]] Ipv4 node_address(const std::string& text);
// Reads "10.1.0.7" or "10.1.0.7/mqtt", into a node and a name.
[[nodiscard]] Endpoint backend_name(const std::string& text);

// The service's address of one family. Throws if the text is anything else.
[[nodiscard]] Address service_address(const std::string& text, bool ipv4);

// The folder keys/ beside a fleet.toml. A host has only the files that its role reads.
struct KeyFolder {
  explicit KeyFolder(const std::filesystem::path& config_path) : root(config_path.parent_path() / "keys") {}

  // Every node.
  [[nodiscard]] std::filesystem::path node() const { return root / "node.toml"; }
  // Controllers.
  [[nodiscard]] std::filesystem::path signing() const { return root / "signing.toml"; }
  [[nodiscard]] std::filesystem::path tokens() const { return root / "tokens.toml"; }
  [[nodiscard]] std::filesystem::path certificate() const { return root / "controller.crt"; }
  [[nodiscard]] std::filesystem::path certificate_key() const { return root / "controller.key"; }
  // Controllers and operators.
  [[nodiscard]] std::filesystem::path authority() const { return root / "ca.crt"; }
  // An operator.
  [[nodiscard]] std::filesystem::path secret_of(const std::string& token) const { return root / (token + ".token"); }
  // Only whoever keeps the fleet's keys.
  [[nodiscard]] std::filesystem::path authority_key() const { return root / "ca.key"; }

  std::filesystem::path root;
};

[[nodiscard]] NodeKeys load_node_keys(const KeyFolder& folder);
// Loads a running node's keys. Its tables are made with the flow key of the first call, so it refuses any other.
class KeyLoader {
 public:
  explicit KeyLoader(KeyFolder folder) : folder_(std::move(folder)) {}
  [[nodiscard]] NodeKeys operator()();

 private:
  KeyFolder folder_;
  std::string flow_fingerprint_;
};
// The first signs. There is a second only during a rotation.
[[nodiscard]] std::vector<SigningKey> load_signing_keys(const KeyFolder& folder);

// Tells keys apart, and is safe to show.
[[nodiscard]] std::string fingerprint(const FlowKey& key);
[[nodiscard]] std::string fingerprint(const ControlKey& key);

[[nodiscard]] std::string format_node_keys(const NodeKeys& keys);
[[nodiscard]] std::string format_signing_keys(const std::vector<SigningKey>& keys);

}  // namespace hover
