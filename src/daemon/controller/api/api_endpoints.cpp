#include "daemon/controller/api/api_endpoints.hpp"

#include <boost/algorithm/string/trim.hpp>
#include <filesystem>

#include "daemon/config.hpp"
#include "daemon/controller/api/api_fields.hpp"
#include "daemon/ready_target.hpp"

namespace hover {
namespace {

namespace json = boost::json;

bool is_given(const json::object& entry, std::string_view field) {
  return entry.contains(field) && !entry.at(field).is_null();
}

std::string short_text_in(const json::object& entry, std::string_view field) {
  if (!is_given(entry, field)) return {};
  std::string text = text_in(entry, field);
  const auto is_printable = [](char letter) { return letter >= ' ' && letter <= '~'; };
  if (text.empty() || text.size() > Endpoint::max_text || !std::ranges::all_of(text, is_printable))
    throw Error("{}: must be 1 to {} printable characters of ASCII", field, Endpoint::max_text);
  return text;
}

std::vector<TargetPort> target_ports_in(const json::object& entry) {
  if (!is_given(entry, "target_ports")) return {};
  const json::object* listed = entry.at("target_ports").if_object();
  if (listed == nullptr || listed->size() > Service::max_ports)
    throw Error("target_ports: must give up to {} ports their targets, as in {{\"443\": 8443}}", Service::max_ports);
  std::vector<TargetPort> ports;
  for (const auto& [port, target] : *listed) {
    const uint32_t number = number_from(target, "target_ports", 1, UINT16_MAX);
    ports.push_back(parse_target_port(fmt::format("{}={}", std::string_view(port), number)));
  }
  std::ranges::sort(ports, {}, &TargetPort::port);
  return ports;
}

json::value text_or_null(const std::string& text) { return text.empty() ? json::value() : json::value(text); }

}  // namespace

Endpoint endpoint_in(const json::object& entry) {
  Endpoint endpoint = backend_name(boost::trim_copy(text_in(entry, "address")));
  for (const std::string_view field : endpoint_fields) {
    if (!is_given(entry, field)) continue;
    if (endpoint.name.empty())
      throw Error("{}: only an endpoint has one; name it, as in {}/mqtt", field, endpoint.node);
    if (!is_given(entry, "netns")) throw Error("{}: give netns too, since an endpoint's terms are set together", field);
  }
  const std::filesystem::path netns = short_text_in(entry, "netns");
  if (!netns.empty() && !netns.is_absolute())
    throw Error("netns: must be a path on the node, such as /run/netns/{}", endpoint.name);
  endpoint.netns = netns.lexically_normal();
  endpoint.target_ports = target_ports_in(entry);
  endpoint.ready_check = short_text_in(entry, "ready_check");
  endpoint.on_drain = short_text_in(entry, "on_drain");
  if (!endpoint.ready_check.empty()) std::ignore = ReadyTarget::parse(endpoint.ready_check, "ready_check");
  if (!endpoint.on_drain.empty()) std::ignore = ReadyTarget::parse_hook(endpoint.on_drain, "on_drain");
  return endpoint;
}

void add_endpoint_json(json::object& backend, Ipv4 address, const Endpoint* endpoint) {
  backend["node"] = to_string(endpoint != nullptr ? endpoint->node : address);
  if (endpoint == nullptr) return;
  json::object ports;
  for (const auto& [port, target] : endpoint->target_ports) ports[std::to_string(port)] = target;
  backend["netns"] = endpoint->netns;
  backend["target_ports"] = std::move(ports);
  backend["ready_check"] = text_or_null(endpoint->ready_check);
  backend["on_drain"] = text_or_null(endpoint->on_drain);
}

}  // namespace hover
