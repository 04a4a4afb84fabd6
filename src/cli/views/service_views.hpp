// The services in the API's answers, as text for a terminal.
#pragma once

#include <boost/json.hpp>
#include <string>

namespace hover {

// Such as "443/quic", for an object that has `port` and perhaps `protocol`.
[[nodiscard]] std::string port_cell(const boost::json::value& about);

[[nodiscard]] std::string services_view(const boost::json::object& listing);

// A few lines for `hover status`. There are none while the fleet has only the default service.
[[nodiscard]] std::string services_summary(const boost::json::object& status);

}  // namespace hover
