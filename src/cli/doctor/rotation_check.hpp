#pragma once

#include <filesystem>

#include "daemon/config.hpp"

namespace hover {

// Throws if a node shows other keys than these, since the next step of a rotation would cut it off. It only names those
// that do not answer, since a leaked key must be rotated even while nodes are down.
void check_nodes_have(const NodeKeys& keys, const std::filesystem::path& config_path);

}  // namespace hover
