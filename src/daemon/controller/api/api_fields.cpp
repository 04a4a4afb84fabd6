#include "daemon/controller/api/api_fields.hpp"

#include <fmt/ranges.h>

#include <boost/algorithm/string/trim.hpp>

#include "daemon/config.hpp"

namespace hover {
namespace {

namespace json = boost::json;

constexpr size_t max_depth = 8;

}  // namespace

json::object parse_object(std::string_view body) {
  if (body.starts_with("\xef\xbb\xbf")) body.remove_prefix(3);
  json::error_code error;
  json::value value = json::parse(body, error, {}, {.max_depth = max_depth});
  if (error) throw Error("body: not valid JSON: {}", error.message());
  if (!value.is_object()) throw Error("body: must be a JSON object");
  return std::move(value.as_object());
}

void allow_only(const json::object& object, const Names& names) {
  for (const auto& [name, value] : object) {
    if (std::ranges::find(names, std::string_view(name)) != names.end()) continue;
    throw Error("{:.64}: not a field here; use {}", std::string_view(name), fmt::join(names, ", "));
  }
}

std::string text_in(const json::object& object, std::string_view name) {
  const json::value* value = object.if_contains(name);
  if (value == nullptr || !value->is_string()) throw Error("{}: must be given, as a string", name);
  return std::string(value->as_string());
}

std::optional<bool> flag_in(const json::object& object, std::string_view name) {
  const json::value* value = object.if_contains(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_bool()) throw Error("{}: must be true or false", name);
  return value->as_bool();
}

uint32_t number_from(const json::value& value, std::string_view name, uint32_t least, uint32_t most) {
  if (!value.is_int64() || value.as_int64() < least || value.as_int64() > most) {
    throw Error("{}: must be a whole number from {} to {}", name, least, most);
  }
  return value.as_int64();
}

std::optional<uint32_t> number_in(const json::object& object, std::string_view name, uint32_t least, uint32_t most) {
  if (!object.contains(name)) return std::nullopt;
  return number_from(object.at(name), name, least, most);
}

std::vector<ServicePort> ports_in(const json::object& object, std::string_view name) {
  if (!object.contains(name)) return {};
  const json::array* list = object.at(name).if_array();
  if (list == nullptr || list->size() > Service::max_ports) {
    throw Error("{}: must be a list of up to {} ports", name, Service::max_ports);
  }
  std::vector<ServicePort> ports;
  for (const json::value& port : *list) {
    const auto parse = [&] { return parse_service_port(port.get_string()); };
    ports.push_back(port.is_string() ? as_field(name, parse) : number_from(port, name, 1, UINT16_MAX));
  }
  return ports;
}

json::array ports_json(std::span<const ServicePort> ports) {
  json::array list;
  for (const ServicePort port : ports)
    port.is_tcp() ? list.emplace_back(port.number) : list.emplace_back(to_string(port));
  return list;
}

json::object port_json(ServicePort port) {
  json::object object{{"port", port.number}};
  if (!port.is_tcp()) object["protocol"] = to_string(port.protocol);
  return object;
}

std::optional<Address> address_in(const json::object& object, std::string_view name) {
  if (!object.contains(name)) return std::nullopt;
  if (object.at(name).is_null()) return Address{};
  const std::string text = boost::trim_copy(text_in(object, name));
  return as_field(name, [&] { return service_address(text, name == "ipv4"); });
}

}  // namespace hover
