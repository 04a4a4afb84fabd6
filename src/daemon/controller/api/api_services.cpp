#include "daemon/controller/api/api_services.hpp"

#include <absl/container/flat_hash_set.h>

#include "control/health/service_view.hpp"
#include "daemon/controller/api/api_fields.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/service_text.hpp"

namespace hover {
namespace {

namespace json = boost::json;

std::string name_in(const json::object& object, std::string_view field) {
  const std::string name = text_in(object, field);
  return as_field(field, [&] { return checked_name(name); });
}

std::vector<PoolShare> split_in(const json::object& object) {
  const std::optional<std::string> only = pool_in(object);
  const json::value* shares = object.if_contains("split");
  if (shares == nullptr) return only ? parse_split(*only) : std::vector<PoolShare>();
  if (only) throw Error("split: give either this or pool");
  if (!shares->is_object()) throw Error("split: must be an object that gives each pool its percentage");
  std::vector<PoolShare> split;
  for (const auto& [pool, parts] : shares->get_object()) split.emplace_back(pool, number_from(parts, "split", 0, 100));
  return as_field("split", [&] { return checked_split(split); });
}

ServiceEdit service_edit_in(const json::object& object, std::string_view name_field) {
  return {name_in(object, name_field), address_in(object, "ipv4"), address_in(object, "ipv6"),
          ports_in(object, "ports"), split_in(object)};
}

std::vector<ServiceEdit> listed_services(const json::value& list) {
  if (!list.is_array() || list.get_array().size() > max_services) {
    throw Error("services: must be a list of up to {} objects", max_services);
  }
  std::vector<ServiceEdit> edits;
  absl::flat_hash_set<std::string> names;
  for (const json::value& value : list.get_array()) {
    edits.push_back(as_field(fmt::format("services[{}]", edits.size()), [&] {
      if (!value.is_object()) throw Error("must be an object");
      allow_only(value.get_object(), {"name", "ipv4", "ipv6", "ports", "pool", "split"});
      ServiceEdit edit = service_edit_in(value.get_object(), "name");
      if (edit.ports.empty()) throw Error("ports: must be given");
      if (!names.insert(edit.name).second) throw Error("{} is listed twice; keep one", edit.name);
      return edit;
    }));
  }
  return edits;
}

json::object listener_json(const ServiceListener& listener, const std::vector<DoorView>& doors) {
  json::object split;
  for (const auto& [pool, parts] : listener.split) split[pool] = parts;
  size_t serving = listener.is_open ? max_backends : 0;
  for (const DoorView& one : doors) {
    if (one.door.service_port() == listener.service_port()) serving = std::min(serving, one.serving);
  }
  json::object object = port_json(listener.service_port());
  object.insert({{"open", listener.is_open}, {"split", std::move(split)}, {"serving", serving}});
  return object;
}

json::object service_json(const ServiceView& view) {
  const ServiceEntry& service = *view.entry;
  const auto address = [](const Address& one) { return one ? json::value(to_string(one)) : json::value(); };
  json::array listeners;
  for (const ServiceListener& listener : service.listeners) listeners.emplace_back(listener_json(listener, view.doors));
  return {{"name", service.name},          {"state", to_string(service.stage)}, {"held", view.is_held},
          {"ipv4", address(service.ipv4)}, {"ipv6", address(service.ipv6)},     {"listeners", std::move(listeners)}};
}

}  // namespace

std::optional<std::string> pool_in(const json::object& object) {
  return object.contains("pool") ? std::optional(name_in(object, "pool")) : std::nullopt;
}

std::optional<std::vector<ServiceEdit>> service_edits_in(const json::object& request, Op op) {
  if (op == Op::apply && request.contains("services")) return listed_services(request.at("services"));
  if (!is_about_a_service(op)) return std::nullopt;
  ServiceEdit edit = service_edit_in(request, "service");
  if (op == Op::split && edit.split.empty()) throw Error("split: must be given");
  return std::vector{std::move(edit)};
}

void add_services_json(json::object& answer, const FleetView& view) {
  json::array& services = answer["services"].emplace_array();
  for (const ServiceView& service : service_views(view, *view.services)) services.emplace_back(service_json(service));
  json::array& pools = answer["pools"].emplace_array();
  for (const auto& [name, pool] : pool_views(view)) {
    pools.push_back(
        {{"name", name}, {"backends", pool.backends}, {"active", pool.active}, {"connections", pool.connections}});
  }
}

}  // namespace hover
