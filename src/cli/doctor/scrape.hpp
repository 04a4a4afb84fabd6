// Asks nodes for their metrics, which needs no key and no quorum.
#pragma once

#include <optional>
#include <string>

#include "daemon/config.hpp"

namespace hover {

// Nothing if the node does not answer in a moment.
[[nodiscard]] std::optional<std::string> scrape(Ipv4 node);
// The same for many, several at a time.
[[nodiscard]] std::vector<std::optional<std::string>> scrape_each(std::span<const Ipv4> nodes);

[[nodiscard]] bool shows_key(const std::string& metrics, std::string_view use, std::string_view key);
// Whether the node has loaded just these control keys.
[[nodiscard]] bool runs_on(const std::string& metrics, const NodeKeys& keys);

}  // namespace hover
