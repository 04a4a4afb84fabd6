#include "cli/views/service_views.hpp"

#include <fmt/ranges.h>

#include "cli/views/json_text.hpp"
#include "cli/views/text_table.hpp"

namespace hover {
namespace {

namespace json = boost::json;

std::string shares_text(const json::object& split) {
  if (split.size() == 1) return split.begin()->key();
  std::vector<std::string> shares;
  for (const auto& [pool, parts] : split) shares.push_back(fmt::format("{}={}", std::string_view(pool), cell(parts)));
  return fmt::to_string(fmt::join(shares, " "));
}

std::string state_text(const json::value& service, const json::value& listener) {
  if (service.at("held") == true) return "held";
  return service.at("state") == "open" && listener.at("open") == false ? "port removed" : cell(service.at("state"));
}

}  // namespace

std::string port_cell(const json::value& about) {
  const json::value* protocol = about.as_object().if_contains("protocol");
  return cell(about.at("port")) + (protocol != nullptr ? "/" + cell(*protocol) : "");
}

std::string services_view(const json::object& listing) {
  std::vector<TextRow> rows = {{"SERVICE", "IPV4", "IPV6", "PORT", "STATE", "POOLS", "SERVING"}};
  for (const json::value& service : listing.at("services").as_array()) {
    const TextRow named = {cell(service.at("name")), cell(service.at("ipv4")), cell(service.at("ipv6"))};
    if (service.at("listeners").as_array().empty()) rows.push_back(named);
    for (const json::value& listener : service.at("listeners").as_array()) {
      TextRow& row = rows.emplace_back(named);
      row.insert(row.end(), {port_cell(listener), state_text(service, listener),
                             shares_text(listener.at("split").as_object()), cell(listener.at("serving"))});
    }
  }
  return staleness(listing) + text_table(rows) + "\n" +
         table_of(listing.at("pools").as_array(),
                  {{"POOL", "name"}, {"BACKENDS", "backends"}, {"ACTIVE", "active"}, {"CONNECTIONS", "connections"}});
}

std::string services_summary(const json::object& status) {
  const json::value* services = status.if_contains("services");
  if (services == nullptr || services->as_array().size() < 2) return "";
  std::vector<std::string> unserved;
  std::vector<std::string> held;
  for (const json::value& service : services->as_array()) {
    const std::string name = cell(service.at("name"));
    if (service.at("held") == true) held.push_back(name);
    for (const json::value& listener : service.at("listeners").as_array()) {
      if (listener.at("open") == true && listener.at("serving") == 0)
        unserved.push_back(name + ":" + port_cell(listener));
    }
  }
  std::string text =
      fmt::format("Services: {}. Pools: {}.\n", services->as_array().size(), status.at("pools").as_array().size());
  if (!unserved.empty()) text += fmt::format("NO BACKEND serves {}.\n", some_of(unserved));
  if (!held.empty()) {
    text += fmt::format(
        "HELD: the removal of the service {} turned up late, and resets nothing. Repeat it, or add it again.\n",
        some_of(held));
  }
  if (status.at("joined").at("clashing_services") == true) {
    text +=
        "CLASH: a recovery gave two services one address and port, and only one has it. See `hover service list`.\n";
  }
  return text;
}

}  // namespace hover
