// Makes and changes the files in keys/. Nothing here talks to the fleet: the operator copies the files to the nodes.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "daemon/config.hpp"

namespace hover {

// Writes fleet.toml and keys/ into `directory`, which must hold neither.
void create_fleet(const std::filesystem::path& directory, const FleetConfig& config);

// The steps of a rotation of the control and signing keys, in order. Nodes that are one step apart understand each
// other, so each step must reach every node before the next is taken. Repeating a step changes nothing.
enum class RotationStep : uint8_t {
  add,     // New keys are accepted.
  use,     // New keys sign.
  retire,  // Old keys are refused.
};
// Before `use` or `retire` changes anything, `check` is given the keys that every node must have, and may throw.
void rotate_keys(const KeyFolder& folder, RotationStep step,
                 const std::function<void(const NodeKeys&)>& check = nullptr);

// Replaces the controllers' certificate and its key.
void issue_certificate(const KeyFolder& folder, const FleetConfig& config);

// The secret is written to the token's own file.
void add_token(const KeyFolder& folder, const std::string& name, bool write, const std::string& service = "");
void revoke_token(const KeyFolder& folder, const std::string& name);

}  // namespace hover
