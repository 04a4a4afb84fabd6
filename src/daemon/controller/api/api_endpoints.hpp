// Endpoints in the API's requests and answers.
#pragma once

#include <boost/json/object.hpp>

#include "fleet/set/endpoint.hpp"

namespace hover {

inline constexpr std::array<std::string_view, 4> endpoint_fields = {"netns", "target_ports", "ready_check", "on_drain"};

// Reads a backend's address and those fields. The result has no name if the backend is a host. Throws Error.
[[nodiscard]] Endpoint endpoint_in(const boost::json::object& entry);

// Adds "node" and those fields to a backend. `endpoint` is null for a host.
void add_endpoint_json(boost::json::object& backend, Ipv4 address, const Endpoint* endpoint);

}  // namespace hover
