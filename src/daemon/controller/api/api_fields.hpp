// Reads single fields of the API's requests. Each function throws Error, naming the field and the fix.
#pragma once

#include <boost/json.hpp>
#include <optional>
#include <span>
#include <vector>

#include "fleet/base/error.hpp"
#include "fleet/base/service_port.hpp"
#include "packet/address.hpp"

namespace hover {

using Names = std::vector<std::string_view>;

[[nodiscard]] boost::json::object parse_object(std::string_view body);
void allow_only(const boost::json::object& object, const Names& names);

[[nodiscard]] std::string text_in(const boost::json::object& object, std::string_view name);
[[nodiscard]] std::optional<bool> flag_in(const boost::json::object& object, std::string_view name);
[[nodiscard]] uint32_t number_from(const boost::json::value& value, std::string_view name, uint32_t least,
                                   uint32_t most);
[[nodiscard]] std::optional<uint32_t> number_in(const boost::json::object& object, std::string_view name,
                                                uint32_t least, uint32_t most);
[[nodiscard]] std::vector<ServicePort> ports_in(const boost::json::object& object, std::string_view name);
// What that reads: numbers for TCP, and otherwise strings such as "53/udp".
[[nodiscard]] boost::json::array ports_json(std::span<const ServicePort> ports);
// The start of an object about one port: `port`, and `protocol` unless that is TCP.
[[nodiscard]] boost::json::object port_json(ServicePort port);
// Null reads as the zero address.
[[nodiscard]] std::optional<Address> address_in(const boost::json::object& object, std::string_view name);

// Calls `read`, and puts the field's name in front of any Error that it throws.
auto as_field(std::string_view name, const auto& read) {
  try {
    return read();
  } catch (const Error& error) {
    throw Error("{}: {}", name, error.what());
  }
}

}  // namespace hover
