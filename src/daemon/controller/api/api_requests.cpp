#include "daemon/controller/api/api_requests.hpp"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <boost/json.hpp>
#include <charconv>

#include "control/changes/block_edit.hpp"
#include "control/commits/archive.hpp"
#include "daemon/config.hpp"
#include "daemon/controller/api/api_endpoints.hpp"
#include "daemon/controller/api/api_fields.hpp"
#include "daemon/controller/api/api_services.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/blocks.hpp"
#include "fleet/records/view.hpp"
#include "os/http/base64.hpp"

namespace hover {
namespace {

namespace json = boost::json;

constexpr size_t max_request_id = 64;
constexpr Ipv4 localhost{0x7f000001};

std::optional<uint16_t> weight_in(const json::object& object) {
  const json::value* value = object.if_contains("weight");
  if (value == nullptr) return std::nullopt;
  if (!value->is_int64() || value->as_int64() < 1 || value->as_int64() > max_weight) {
    throw Error("weight: must be a whole number from 1 to {}; to stop new connections, drain", max_weight);
  }
  return value->as_int64();
}

std::optional<Balance> balance_in(const json::object& object) {
  if (!object.contains("balance")) return std::nullopt;
  for (size_t index = 0; index < balance_names.size(); ++index) {
    if (object.at("balance") == balance_names.at(index)) return static_cast<Balance>(index);
  }
  throw Error("balance: must be one of {}", fmt::join(balance_names, ", "));
}

std::optional<std::string> zone_in(const json::object& object) {
  if (!object.contains("zone")) return std::nullopt;
  std::string zone = object.at("zone").is_null() ? "" : text_in(object, "zone");
  if (!is_zone_name(zone)) throw Error("zone: {}", zone_rule);
  return zone;
}

SettingsEdit settings_edit_in(const json::object& object) {
  SettingsEdit edit{.ipv4 = address_in(object, "ipv4"),
                    .ipv6 = address_in(object, "ipv6"),
                    .drain_deadline_s = number_in(object, "drain_deadline_s", 1, max_drain_deadline_s),
                    .add_ports = ports_in(object, "add_ports"),
                    .remove_ports = ports_in(object, "remove_ports"),
                    .balance = balance_in(object),
                    .slow_start_s = number_in(object, "slow_start_s", 0, Policy::max_seconds),
                    .evict_silent_after_s = number_in(object, "evict_silent_after_s", 0, Policy::max_seconds),
                    .syns_per_source = number_in(object, "syns_per_source", 0, Policy::max_syns_per_source),
                    .redials_per_s = number_in(object, "redials_per_s", 0, Policy::max_redials_per_s)};
  if (const auto mtu = number_in(object, "mtu", least_mtu, UINT16_MAX)) edit.mtu = std::min(*mtu, largest_mtu);
  const auto both = std::ranges::find_first_of(edit.add_ports, edit.remove_ports);
  if (both != edit.add_ports.end()) throw Error("remove_ports: {} is to be added too; keep one", *both);
  return edit;
}

std::optional<BackendState> state_in(const json::object& object) {
  if (!object.contains("state")) return std::nullopt;
  for (const BackendState state : {BackendState::active, BackendState::draining}) {
    if (object.at("state") == to_string(state)) return state;
  }
  throw Error("state: must be active or draining");
}

Op op_in(const json::object& object) {
  Names names;
  for (const Op op :
       {Op::add, Op::drain, Op::undrain, Op::weight, Op::remove, Op::apply, Op::stamps, Op::settings, Op::block,
        Op::unblock, Op::exempt, Op::unexempt, Op::add_service, Op::split, Op::remove_service}) {
    if (object.contains("op") && object.at("op") == to_string(op)) return op;
    names.emplace_back(to_string(op));
  }
  throw Error("op: must be one of {}", fmt::join(names, ", "));
}

bool takes_weight(Op op) { return op == Op::add || op == Op::weight || op == Op::apply; }

Names fields_of(Op op) {
  Names names = {"op", op == Op::stamps ? "enabled" : "backends"};
  if (op == Op::settings) {
    names = {"op", "ipv4", "ipv6", "add_ports", "remove_ports", "drain_deadline_s", "mtu"};
    names.insert(names.end(), {"balance", "slow_start_s", "evict_silent_after_s", "syns_per_source", "redials_per_s"});
  }
  if (op == Op::add_service) names = {"op", "service", "ipv4", "ipv6", "ports", "pool", "split"};
  if (op == Op::split) names = {"op", "service", "ports", "split"};
  if (op == Op::remove_service) names = {"op", "service", "deadline_s"};
  if (edits_prefixes(op)) names = {"op", "prefixes"};
  if (op == Op::block || op == Op::exempt) names.insert(names.end(), {"for_s", "added_before"});
  names.insert(names.end(), {"force", "dry_run", "request_id", "waited_ms", "as_of"});
  if (takes_weight(op)) names.emplace_back("weight");
  if (op == Op::add || op == Op::apply) names.emplace_back("pool");
  if (op == Op::apply) names.emplace_back("services");
  if (op == Op::drain || op == Op::remove) names.insert(names.end(), {"deadline_s", "spread_s"});
  return names;
}

// Any address may be drained or removed, since an earlier release may have let it in.
void check_newcomer(Ipv4 address, const FleetConfig& fleet) {
  // A fleet that is tried out on one host has all its nodes on loopback.
  const auto on_loopback = [](Ipv4 node) { return node.value >> 24 == 127; };
  if (address == localhost || (on_loopback(address) && std::ranges::none_of(fleet.balancers, on_loopback))) {
    throw Error("{} is a loopback address; give the one at which balancers reach the backend", address);
  }
  if (std::ranges::count(fleet.controllers, address) + std::ranges::count(fleet.balancers, address) > 0) {
    throw Error("{} is a controller or a balancer; a backend needs an address of its own", address);
  }
}

Target parse_target(const json::value& value, Op op, const FleetConfig& fleet) {
  if (!value.is_string() && !value.is_object()) throw Error("must be an address, or an object with one");
  const json::object entry = value.is_string() ? json::object{{"address", value}} : value.as_object();
  Names names = {"address"};
  if (takes_weight(op)) names.emplace_back("weight");
  if (op == Op::apply) names.emplace_back("state");
  if (op == Op::add || op == Op::apply) names.insert(names.end(), {"zone", "max_connections", "pool"});
  if (op == Op::add || op == Op::apply) names.insert(names.end(), endpoint_fields.begin(), endpoint_fields.end());
  allow_only(entry, names);

  const Endpoint named = endpoint_in(entry);
  if (op == Op::add || op == Op::apply) check_newcomer(named.node, fleet);
  return {.address = named.member(),
          .weight = weight_in(entry),
          .state = state_in(entry),
          .zone = zone_in(entry),
          .max_connections = number_in(entry, "max_connections", 0, MemberTerms::largest_cap),
          .pool = pool_in(entry),
          .endpoint = named.name.empty() ? std::nullopt : std::optional(named)};
}

std::vector<Target> targets_in(const json::object& object, Op op, const FleetConfig& fleet) {
  const json::array* list = object.contains("backends") ? object.at("backends").if_array() : nullptr;
  if (list == nullptr || (list->empty() && op != Op::apply)) throw Error("backends: must be a list of addresses");
  if (list->size() > max_backends) throw Error("backends: {} at most", max_backends);
  const std::optional<uint16_t> usual_weight = weight_in(object);

  std::vector<Target> targets;
  absl::flat_hash_map<Ipv4, size_t> places;
  for (size_t index = 0; index < list->size(); ++index) {
    try {
      Target target = parse_target((*list)[index], op, fleet);
      if (!target.weight) target.weight = usual_weight;
      if (!target.weight && op == Op::weight) throw Error("weight: must be given");
      const auto [place, fresh] = places.emplace(target.address, targets.size());
      if (fresh) targets.push_back(target);
      if (targets[place->second] != target) {
        throw Error("{} is listed twice, differently; keep one",
                    to_string(target.endpoint.value_or(Endpoint{target.address})));
      }
    } catch (const Error& error) {
      throw Error("backends[{}]: {}", index, error.what());
    }
  }
  return targets;
}

std::string request_id_in(const json::object& object) {
  if (!object.contains("request_id")) return {};
  std::string id = text_in(object, "request_id");
  if (id.empty() || id.size() > max_request_id) throw Error("request_id: must be 1 to {} characters", max_request_id);
  return id;
}

Duration wait_in(const json::object& object) {
  const json::value* value = object.if_contains("waited_ms");
  if (value == nullptr) return {};
  if (!value->is_int64() || value->as_int64() < 0 || value->as_int64() > UINT32_MAX) {
    throw Error("waited_ms: must be the milliseconds since this request was first sent, from 0 to {}", UINT32_MAX);
  }
  return value->as_int64() * 1ms;
}

uint64_t date_in(const json::object& object) {
  const json::value* value = object.if_contains("as_of");
  if (value == nullptr) return UINT64_MAX;
  if (!value->is_int64() || value->as_int64() < 0) throw Error("as_of: must be the `date` that /v1/status gave");
  return value->as_int64();
}

Flow parse_client(const std::string& text) {
  const bool bare = parse_address(text) || text.ends_with(']');
  const size_t colon = bare ? text.size() : text.rfind(':');
  std::string_view host = std::string_view(text).substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const std::optional<Address> client = parse_address(host);
  if (colon == std::string::npos || !client || (!bare && !bracketed && host.find(':') != std::string_view::npos)) {
    throw Error("client: must be an address, or like 203.0.113.9:51724 or [2001:db8::9]:51724");
  }
  const auto client_port =
      static_cast<uint16_t>(bare ? 0 : parse_number("client's port", text.substr(colon + 1), UINT16_MAX));
  return {*client, client_port};
}

std::vector<Prefix> prefixes_in(const json::object& object) {
  const json::array* list = object.contains("prefixes") ? object.at("prefixes").if_array() : nullptr;
  if (list == nullptr || list->empty() || list->size() > max_prefixes_per_change)
    throw Error("prefixes: must be a list of 1 to {}", max_prefixes_per_change);
  std::vector<Prefix> prefixes;
  for (const json::value& entry : *list) {
    try {
      if (!entry.is_string()) throw Error("must be a string");
      prefixes.push_back(parse_prefix(entry.as_string()));
    } catch (const Error& error) {
      throw Error("prefixes[{}]: {}", prefixes.size(), error.what());
    }
  }
  std::ranges::sort(prefixes);
  prefixes.erase(std::ranges::unique(prefixes).begin(), prefixes.end());
  return prefixes;
}

std::string service_name(const Service& service) { return to_string(service.ipv4 ? service.ipv4 : service.ipv6); }

// A backup may be from before the service gained an address. A controller that knows of no service takes any.
bool is_ours(const std::string& name, const Service& service) {
  return (!service.ipv4 && !service.ipv6) || service.has_address(parse_address(name).value_or(Address{}));
}

// The set's addresses may have changed since fleet.toml was written, which is all that a new controller knows.
bool serves(const Archive& backup, const std::string& name) {
  const std::optional<ServiceSettings> settings = settings_of(backup.records, default_name);
  const std::optional<Address> address = parse_address(name);
  return settings && address && (*address == settings->ipv4 || *address == settings->ipv6);
}

}  // namespace

Change parse_change(std::string_view body, const FleetConfig& fleet) {
  const json::object object = parse_object(body);
  Change change{.op = op_in(object)};
  allow_only(object, fields_of(change.op));

  change.force = flag_in(object, "force").value_or(false);
  change.dry_run = flag_in(object, "dry_run").value_or(false);
  change.request_id = request_id_in(object);
  change.waited = wait_in(object);
  change.as_of = date_in(object);
  change.deadline_s = number_in(object, "deadline_s", 1, max_drain_deadline_s);
  change.spread_s = number_in(object, "spread_s", 0, max_drain_deadline_s);
  if ((change.op == Op::remove || change.op == Op::remove_service) && change.force &&
      (change.deadline_s || change.spread_s)) {
    throw Error("force: it resets the connections at once, and so cannot keep {}; drain first, then remove",
                change.deadline_s ? "deadline_s" : "spread_s");
  }
  change.services = service_edits_in(object, change.op);
  if (is_about_a_service(change.op)) return change;
  change.pool = pool_in(object);
  if (change.op == Op::settings) {
    change.settings = settings_edit_in(object);
  } else if (edits_prefixes(change.op)) {
    change.prefixes = prefixes_in(object);
    change.for_s = number_in(object, "for_s", 1, max_block_s);
    change.added_before = number_in(object, "added_before", 0, max_prefixes).value_or(0);
    if (change.op == Op::block && !change.for_s) throw Error("for_s: must be given, since every block expires");
  } else if (change.op != Op::stamps) {
    change.targets = targets_in(object, change.op, fleet);
  } else if (const std::optional<bool> enabled = flag_in(object, "enabled")) {
    change.stamps = *enabled;
  } else {
    throw Error("enabled: must be given, as true or false");
  }
  return change;
}

Change parse_upgrade(std::string_view body) {
  const json::object object = parse_object(body);
  allow_only(object, {"force", "dry_run"});
  return {.op = Op::finish_upgrade,
          .force = flag_in(object, "force").value_or(false),
          .dry_run = flag_in(object, "dry_run").value_or(false)};
}

RebalanceRequest parse_rebalance(std::string_view body) {
  const json::object object = parse_object(body);
  allow_only(object, {"request_id", "rate"});
  std::string id = text_in(object, "request_id");
  if (id.empty() || id.size() > max_request_id) throw Error("request_id: must have 1 to {} characters", max_request_id);
  const auto rate = number_in(object, "rate", 1, RebalanceRequest::max_rate);
  if (!rate) throw Error("rate: must be given, in connections a second");
  return {std::move(id), *rate};
}

CaptureRequest parse_capture(std::string_view body) {
  const json::object object = parse_object(body);
  allow_only(object, {"request_id", "client", "received", "stop"});
  CaptureRequest request{request_id_in(object), parse_client(text_in(object, "client")),
                         number_in(object, "received", 0, UINT32_MAX), flag_in(object, "stop").value_or(false)};
  if (request.id.empty()) throw Error("request_id: must be given");
  if (!request.flow.client) throw Error("client: must be one phone's address");
  return request;
}

std::string format_backup(ByteView whole, const Service& service, const std::string& fleet, bool stale) {
  const Archive saved = Archive::from(whole);
  size_t members = 0;
  for (const std::string& name : services_in(saved.records)) {
    members += std::ranges::count_if(backends_of(saved.records, name).backends, &Backend::is_member);
  }
  // A controller without a quorum may know only fleet.toml's address.
  const ServiceSettings named =
      settings_of(saved.records, default_name).value_or(ServiceSettings{service.ipv4, service.ipv6});
  json::object backup{{"format", 2},
                      {"service", to_string(named.ipv4 ? named.ipv4 : named.ipv6)},
                      {"version", {{"epoch", saved.epoch}, {"counter", saved.counter}, {"fleet", fleet}}},
                      {"backends", members},
                      {"checksum", to_base64(digest(whole))},
                      {"data", to_base64(whole)}};
  if (stale) backup["stale"] = true;
  return json::serialize(backup);
}

Change parse_restore(std::string_view body, const Service& service, const std::string& fleet) {
  const json::object object = parse_object(body);
  if (!object.contains("format") || (object.at("format") != 1 && object.at("format") != 2)) {
    throw Error("format: must be 1 or 2; send a file that `hover backup` of this or an earlier version wrote");
  }
  allow_only(object, {"format", "service", "version", "backends", "checksum", "data", "stale", "request_id"});
  const json::value* version = object.if_contains("version");
  const json::value* named =
      version != nullptr && version->is_object() ? version->as_object().if_contains("fleet") : nullptr;
  if (named != nullptr && *named != json::string(fleet)) {
    throw Error("version: this is a backup of another fleet, which has another flow key; take one of this fleet");
  }
  const std::optional<Bytes> data = from_base64(text_in(object, "data"));
  if (!data || to_base64(digest(*data)) != text_in(object, "checksum")) {
    throw Error("data: does not match its checksum; take an intact backup");
  }
  const Archive saved = Archive::from(*data);
  if (saved.is_empty()) throw Error("data: is not a whole backup; take an intact one");
  const std::string name = text_in(object, "service");
  if (!is_ours(name, service) && (named == nullptr || !serves(saved, name))) {
    throw Error("service: this is a backup of another fleet; take one of {}", service_name(service));
  }
  return {.op = Op::restore, .backup = *data, .backup_is_ours = named != nullptr, .request_id = request_id_in(object)};
}

std::vector<Ipv4> parse_addresses(const std::string& list) {
  std::vector<std::string> parts;
  boost::split(parts, list, boost::is_any_of(","));
  std::vector<Ipv4> addresses;
  for (const std::string& part : parts) {
    const std::string text = boost::trim_copy(part);
    const size_t slash = text.find('/');
    const std::optional<Ipv4> node = parse_ipv4(text.substr(0, slash));
    if (!node) throw Error("address: must be IPv4 addresses or endpoints, with commas between them");
    addresses.push_back(slash == std::string::npos ? *node : alias_of(*node, text.substr(slash + 1)));
  }
  std::ranges::sort(addresses, std::less{});
  return addresses;
}

std::vector<Flow> parse_flows(const std::string& client, const std::string& port, const Services& services,
                              std::string_view name) {
  const Flow from = parse_client(client);
  const uint32_t wanted = port.empty() ? 0 : parse_number("port", port, UINT16_MAX);

  const auto service = std::ranges::find(services, name, &ServiceEntry::name);
  if (service == services.end()) throw Error("service: there is none of that name; see `hover service list`");
  const auto family = from.client.is_ipv4() ? &ServiceEntry::ipv4 : &ServiceEntry::ipv6;
  const uint32_t called = *service.*family == services.front().*family ? 0 : called_name(*service.*family);
  std::vector<Flow> flows;
  for (const ServiceListener& listener : service->listeners) {
    if (listener.protocol == Protocol::tcp && (wanted == 0 || listener.port == wanted))
      flows.push_back({from.client, from.client_port, listener.port, called});
  }
  if (flows.empty()) throw Error("port: {} is not one of the service's TCP ports", wanted);
  return flows;
}

uint32_t parse_number(std::string_view field, std::string_view text, uint32_t most) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end() || number < 1 || number > most) {
    throw Error("{}: must be a whole number from 1 to {}", field, most);
  }
  return number;
}

}  // namespace hover
