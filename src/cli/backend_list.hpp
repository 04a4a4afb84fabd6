#pragma once

#include <boost/json.hpp>

#include "os/toml.hpp"

namespace hover {

// The file that `hover apply` takes, as the API's `backends`.
[[nodiscard]] boost::json::array parse_backend_list(const TomlValue& document);

// The same file's [[service]] sections, in the API's form. Nothing if it has none.
[[nodiscard]] std::optional<boost::json::array> parse_service_list(const TomlValue& document);

// Reads one pool's name, or shares such as "stable=95 canary=5".
[[nodiscard]] boost::json::object split_json(const std::string& text);

// Reads such as "443=8443". Throws Error.
[[nodiscard]] boost::json::object target_ports_json(const std::vector<std::string>& texts);

}  // namespace hover
