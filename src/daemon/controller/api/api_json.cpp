#include "daemon/controller/api/api_json.hpp"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <boost/json.hpp>
#include <cmath>

#include "control/health/door_watch.hpp"
#include "control/health/service_view.hpp"
#include "daemon/controller/api/api_endpoints.hpp"
#include "daemon/controller/api/api_fields.hpp"
#include "fleet/base/text.hpp"

namespace hover {
namespace {

namespace json = boost::json;

template <typename Range, typename Convert>
json::array list_of(const Range& items, Convert convert) {
  json::array list;
  list.reserve(items.size());
  for (const auto& item : items) list.emplace_back(convert(item));
  return list;
}

template <typename T>
json::value known_if(bool known, const T& value) {
  return known ? json::value(value) : json::value();
}

std::string short_hex(const Digest& digest) { return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), "")); }

json::value address_json(Ipv4 address) { return known_if(static_cast<bool>(address), to_string(address)); }

json::value first_address(const std::vector<Ipv4>& addresses) {
  return address_json(addresses.empty() ? Ipv4{} : addresses.front());
}

json::value version_json(const Version& version) {
  if (version.epoch == 0) return nullptr;
  return {{"epoch", version.epoch}, {"counter", version.counter}, {"hash", short_hex(version.content)}};
}

json::value standing_json(const Posting& standing) {
  if (standing == Posting{}) return nullptr;
  return {{"state", to_string(standing.state)}, {"weight", standing.weight}};
}

json::object effect_json(const Effect& effect) {
  const auto difference_json = [](const Difference& difference) {
    return json::object{{"address", address_json(difference.address)},
                        {"before", standing_json(difference.before)},
                        {"after", standing_json(difference.after)}};
  };
  json::object object{{"count", effect.count},
                      {"changed", list_of(effect.changed, difference_json)},
                      {"stamps", {{"before", effect.stamps_before}, {"after", effect.stamps_after}}}};
  if (!effect.reason.empty()) object["settings"] = effect.reason;
  return object;
}

json::value settings_json(const std::optional<ServiceSettings>& settings, const Policy& policy) {
  if (!settings) return nullptr;
  const auto address = [](const Address& one) { return known_if(static_cast<bool>(one), to_string(one)); };
  return {{"ipv4", address(settings->ipv4)},
          {"ipv6", address(settings->ipv6)},
          {"ports", ports_json(settings->ports)},
          {"removed_ports", ports_json(settings->removed_ports)},
          {"drain_deadline_s", settings->drain_deadline_s},
          {"mtu", settings->mtu},
          {"balance", to_string(policy.balance)},
          {"slow_start_s", policy.slow_start_s},
          {"evict_silent_after_s", policy.evict_silent_after_s},
          {"syns_per_source", policy.syns_per_source},
          {"redials_per_s", policy.redials_per_s}};
}

json::value text_json(const std::string& text) { return known_if(!text.empty(), text); }

json::object door_json(Door door) {
  json::object object = port_json(door.service_port());
  object["family"] = door.ipv6 ? "ipv6" : "ipv4";
  return object;
}

json::object backend_json(const BackendView& view) {
  const auto ailment_json = [](const Ailment& ailment) {
    json::object object = door_json(ailment.door);
    object["reason"] = to_string(ailment.ill);
    return object;
  };
  const GateStatus status = view.status.value_or(GateStatus{});
  const auto seconds_left = std::chrono::ceil<std::chrono::seconds>(view.drain_left.value_or(Duration{})).count();
  json::object object{{"address", to_string(view.backend.address)},
                      {"id", index_of(view.backend.id)},
                      {"state", to_string(view.backend.state)},
                      {"weight", view.backend.weight},
                      {"pool", view.terms.pool},
                      {"zone", text_json(view.terms.zone)},
                      {"max_connections", known_if(view.terms.max_connections != 0, view.terms.max_connections)},
                      {"health", to_string(view.health)},
                      {"serving", view.serving},
                      {"spare", view.is_spare},
                      {"not_served", list_of(view.ailments, ailment_json)},
                      {"why", text_json(describe(view.ailments))},
                      {"release", text_json(view.release)},
                      {"connections", known_if(view.status.has_value(), status.connections)},
                      {"full", status.is_full},
                      {"relays_replies", status.relays_replies},
                      {"load", known_if(status.load != 0, status.reported_load())},
                      {"handshakes", known_if(view.status.has_value(), status.handshakes)},
                      {"opened", known_if(view.status.has_value(), status.opened)},
                      {"drain_left_s", known_if(view.drain_left.has_value(), seconds_left)},
                      {"deadline_s", known_if(view.backend.drain != 0, view.deadline / 1s)},
                      {"spread_s", known_if(view.backend.drain != 0, view.terms.spread_s)},
                      {"held", view.is_held},
                      {"drained", view.drained}};
  add_endpoint_json(object, view.backend.address, view.endpoint.get());
  return object;
}

json::object node_json(const NodeView& node) {
  const Greeting greeting = node.greeting.value_or(Greeting{});
  return {{"address", address_json(node.address)},
          {"up", node.up},
          {"release", text_json(node.report.release)},
          {"ready", node.up && greeting.ready && !node.is_passed_over},
          {"version", version_json(greeting.version)},
          {"lag", known_if(node.greeting.has_value(), node.lag)},
          {"lag_ms", known_if(node.greeting.has_value(), node.lag_time / 1ms)},
          {"heard_ms", known_if(node.greeting.has_value(), node.silent_for / 1ms)}};
}

json::object sick_path_json(const SickPath& path) {
  return {{"backend", to_string(path.gate)}, {"remedy", to_string(path.remedy)}, {"text", explain(path)}};
}

json::object balancer_json(const NodeView& node) {
  const Greeting greeting = node.greeting.value_or(Greeting{});
  json::object object = node_json(node);
  object["engine"] = text_json(node.report.engine);
  const std::string fault = node.is_passed_over ? "no router sends to it" : node.report.fault;
  object["fault"] = text_json(node.up ? fault : "");
  object["blocked_backends"] = list_of(node.up ? node.report.data_path : std::vector<Ipv4>(), address_json);
  object["sick_paths"] = list_of(node.up ? node.sick_paths.listed : std::vector<SickPath>(), sick_path_json);
  object["table"] = known_if(node.greeting.has_value(), short_hex(greeting.table_digest));
  object["packets_per_s"] = known_if(node.up, std::llround(node.forwarded_per_s));
  object["drops_per_s"] = known_if(node.up, std::llround(node.dropped_per_s));
  object["lookups_per_s"] = known_if(node.up, std::llround(node.lookups_per_s));
  object["claims"] = known_if(node.up, greeting.load.claims);
  object["silent_backends"] = known_if(node.up, greeting.load.silent_backends);
  object["detoured_backends"] = known_if(node.up, greeting.load.detoured_backends);
  return object;
}

json::object totals_json(const std::vector<BackendView>& backends) {
  std::array<size_t, 3> states{};
  size_t unhealthy = 0;
  uint64_t connections = 0;
  for (const BackendView& view : backends) {
    ++states.at(static_cast<size_t>(view.backend.state));
    if (view.is_unhealthy()) ++unhealthy;
    if (view.status && view.health != GateHealth::silent) connections += view.status->connections;
  }
  return {{"active", states[0]},
          {"draining", states[1]},
          {"leaving", states[2]},
          {"unhealthy", unhealthy},
          {"connections", connections}};
}

// What a join of two histories has left for an operator to look at.
json::object joined_json(const FleetView& view) {
  json::array held;
  json::array contested;
  const std::vector<std::string> emptied = emptied_pools(view);
  for (const BackendView& one : view.backends) {
    if (one.is_held) held.push_back(address_json(one.backend.address));
    if (one.has_contested_id) contested.push_back(address_json(one.backend.address));
  }
  return {{"held", std::move(held)},
          {"contested_ids", std::move(contested)},
          {"clashing_services", view.set->has_clashing_services},
          {"emptied", !emptied.empty()},
          {"emptied_pools", list_of(emptied, text_json)},
          {"refused_copies", list_of(view.refused_copies, text_json)}};
}

json::object silence_json(const SilenceView& view) {
  return {{"backends", list_of(view.silent, address_json)},
          {"waiting_clients", view.waiting_clients},
          {"hold", known_if(view.hold != Hold::none, to_string(view.hold))},
          {"why", known_if(view.hold != Hold::none, explain(view.hold))},
          {"witness", view.has_witness},
          {"command", text_json(view.command)},
          {"evicted", list_of(view.evicted, address_json)},
          {"untold_clients", view.untold_clients}};
}

json::object log_entry_json(const LogEntry& entry) {
  const auto time = static_cast<std::time_t>(entry.unix_seconds);
  const Op op = entry.op == Op::stamps && !entry.effect.reason.empty() ? Op::settings : entry.op;
  json::object object{{"time", fmt::format("{:%FT%TZ}", fmt::gmtime(time))},
                      {"who", entry.who},
                      {"op", to_string(op)},
                      {"force", entry.force},
                      {"epoch", entry.epoch},
                      {"counter", entry.counter}};
  for (auto& field : effect_json(entry.effect)) object[field.key()] = std::move(field.value());
  return object;
}

json::object flow_json(const FlowReport& report, const SharedSet& set) {
  json::array holders;
  json::array silent;
  for (const auto& [gate, answer] : report.gates) {
    if (!answer) silent.push_back(address_json(gate));
    if (!answer || !answer->is_live()) continue;
    const Backend* backend = set ? set->set.find(gate) : nullptr;
    holders.push_back({{"address", address_json(gate)},
                       {"id", backend != nullptr ? json::value(index_of(backend->id)) : json::value()},
                       {"connection", answer->ownership == Ownership::established ? "established" : "half-open"},
                       {"stamped", answer->stamped}});
  }
  const auto opinion_json = [](const auto& entry) {
    const Explanation said = entry.second.value_or(Explanation{});
    return json::object{{"address", address_json(entry.first)},   {"answered", entry.second.has_value()},
                        {"version", version_json(said.version)},  {"table", first_address(said.syn_goes_to)},
                        {"tracked", first_address(said.tracked)}, {"claimants", list_of(said.claimants, address_json)}};
  };
  const Flow& flow = report.flow;
  const std::string host = flow.client.is_ipv4() ? to_string(flow.client) : fmt::format("[{}]", flow.client);
  return {{"client", fmt::format("{}:{}", host, flow.client_port)},
          {"port", flow.service_port},
          {"holders", std::move(holders)},
          {"silent_gates", std::move(silent)},
          {"balancers", list_of(report.balancers, opinion_json)}};
}

}  // namespace

json::object change_json(const Outcome& outcome, bool dry_run) {
  json::object object = effect_json(outcome.effect);
  object["version"] = version_json(outcome.version);
  object["dry_run"] = dry_run;
  object["replayed"] = outcome.replayed;
  object["unconfirmed"] = list_of(outcome.unconfirmed, address_json);
  object["balancers_behind"] = list_of(outcome.balancers_behind, address_json);
  if (!outcome.balancers_behind.empty())
    object["error"] = "the change stands, but the unconfirmed gates may still take new connections";
  return object;
}

json::object restore_json(const Outcome& outcome, const std::vector<Ipv4>& silent_balancers) {
  constexpr std::array sources = {"store", "backup", "fleet"};
  return {{"version", version_json(outcome.version)},
          {"source", sources.at(static_cast<size_t>(outcome.effect.source))},
          {"count", outcome.effect.count},
          {"silent_balancers", list_of(silent_balancers, address_json)}};
}

json::object set_json(const FleetView& view, bool stale) {
  return {{"version", version_json(view.set->version)},
          {"stale", stale},
          {"stamps", view.set->set.settings.stamps},
          {"settings", settings_json(view.set->service, view.set->policy)}};
}

json::array backends_json(std::vector<BackendView> backends) {
  std::ranges::sort(backends, {}, [](const BackendView& view) {
    return view.endpoint ? std::pair(view.endpoint->node.value, std::string_view(view.endpoint->name))
                         : std::pair(view.backend.address.value, std::string_view());
  });
  return list_of(backends, backend_json);
}

json::object status_json(const FleetView& view, bool stale, Ipv4 controller, Ipv4 etcd_leader) {
  json::object object = set_json(view, stale);
  object["controller"] = address_json(controller);
  object["etcd_leader"] = address_json(etcd_leader);
  object["tables_agree"] = view.tables_agree;
  object["controllers"] = list_of(view.controllers, [&](const NodeView& node) {
    json::object described = node_json(node);
    described["leader"] = node.address == etcd_leader;
    return described;
  });
  object["balancers"] = list_of(view.balancers, balancer_json);
  object["ports"] = list_of(view.doors, [](const DoorView& one) {
    json::object described = door_json(one.door);
    described["serving"] = one.serving;
    return described;
  });
  const std::vector<std::string> full = full_pools(view);
  object["full"] = !full.empty();
  object["full_pools"] = list_of(full, text_json);
  object["loads_missing"] = view.loads_missing();
  object["totals"] = totals_json(view.backends);
  object["joined"] = joined_json(view);
  object["silence"] = silence_json(view.silence);
  object["date"] = view.set->copy->records.latest().clock;
  return object;
}

json::object log_json(std::span<const LogEntry> log) {
  json::object object;
  object["log"] = list_of(log, log_entry_json);
  return object;
}

json::object explain_json(std::span<const FlowReport> reports, const SharedSet& set,
                          const std::vector<Ipv4>& unreached_gates) {
  json::object object;
  object["flows"] = list_of(reports, [&](const FlowReport& report) { return flow_json(report, set); });
  object["unreached_gates"] = list_of(unreached_gates, address_json);
  return object;
}

}  // namespace hover
