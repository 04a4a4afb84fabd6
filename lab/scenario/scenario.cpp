#include "lab/scenario/scenario.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <limits>

#include "fleet/set/backend_set.hpp"
#include "lab/scenario/event.hpp"

namespace hover::lab {
namespace {

constexpr int max_payload_bytes = 1 << 20;
constexpr double most_light_share = 0.95;  // Only the kernel's TCP can show what the lab's own gets wrong.
constexpr double max_round_trip_ms = 5000;

// Something that was asked for never scales down to nothing.
int64_t scaled(int64_t count, double scale) {
  return count == 0 ? 0 : std::max<int64_t>(1, std::llround(static_cast<double>(count) * scale));
}

template <typename Read>
auto read_between(const TomlValue& value, Read read) {
  const std::vector<TomlValue> ends = value.list();
  if (ends.size() != 2 || read(ends[0]) > read(ends[1])) value.refuse("must be two numbers, the lower one first");
  return Between<decltype(read(value))>{read(ends[0]), read(ends[1])};
}

// One string, or a list of them.
std::vector<std::string> read_options(const TomlValue& value) {
  std::string line;
  try {
    line = value.text();
  } catch (const Error&) {
    for (const TomlValue& part : value.list()) line += part.text() + " ";
  }
  std::vector<std::string> words;
  boost::split(words, line, boost::is_any_of(" ="));
  std::erase(words, "");
  return words;
}

FleetPlan read_fleet(const TomlValue& value, double scale) {
  const TomlTable table = value.table({"balancers", "backends", "spare_balancers", "spare_backends", "weights",
                                       "drain_deadline_s", "ecmp", "hello_ms", "zones", "firewall", "max_connections",
                                       "settings", "services", "endpoints", "logins_per_s", "witness"});
  const auto spares = [&](std::string_view key, int most) {
    const auto count = table.find(key);
    return count ? static_cast<int>(count->integer(0, most)) : 0;
  };
  FleetPlan fleet;
  fleet.balancers = static_cast<int>(table.at("balancers").integer(1, max_lab_balancers));
  fleet.backends = static_cast<int>(table.at("backends").integer(1, max_lab_backends));
  fleet.spare_balancers = spares("spare_balancers", max_lab_balancers - fleet.balancers);
  fleet.spare_backends = spares("spare_backends", max_lab_backends - fleet.backends);
  if (const auto weights = table.find("weights")) {
    fleet.weights.clear();
    for (const TomlValue& weight : weights->list()) {
      fleet.weights.push_back(static_cast<int>(weight.integer(1, max_weight)));
    }
    if (fleet.weights.empty()) weights->refuse("must hold at least one weight");
  }
  if (const auto deadline = table.find("drain_deadline_s")) fleet.drain_deadline_s = deadline->number(1, max_seconds);
  if (const auto ecmp = table.find("ecmp")) fleet.ecmp = static_cast<Ecmp>(ecmp->choice({"modulo", "resilient"}));
  if (const auto hello = table.find("hello_ms"))
    fleet.hello_ms = static_cast<int>(hello->integer(least_hello_ms, most_hello_ms));
  if (const auto zones = table.find("zones")) fleet.zones = static_cast<int>(zones->integer(1, fleet.backends));
  if (const auto services = table.find("services")) {
    const int64_t count = services->integer(1, std::min(fleet.backends, ServicePlan::most));
    fleet.services = ServicePlan(static_cast<int>(count), fleet.backends);
  }
  if (const auto endpoints = table.find("endpoints"))
    fleet.endpoints =
        static_cast<int>(endpoints->integer(0, std::min<int>(most_endpoints, max_backends / fleet.backends)));
  if (const auto firewall = table.find("firewall")) fleet.firewall = firewall->boolean();
  if (const auto cap = table.find("max_connections")) fleet.max_connections = scaled(cap->integer(0, max_count), scale);
  if (const auto settings = table.find("settings")) fleet.settings = read_options(*settings);
  if (const auto logins = table.find("logins_per_s")) fleet.logins_per_s = logins->number(0, max_count) * scale;
  if (const auto witness = table.find("witness")) fleet.witness = witness->boolean();
  return fleet;
}

TrafficPlan read_traffic(const TomlValue& value, double scale) {
  const TomlTable table =
      value.table({"connections", "packets_per_s", "zipf", "mean_lifetime_s", "payload_bytes", "ipv6_share",
                   "no_timestamps_share", "bare_keepalive_share", "idle_share", "vanish_share", "loss", "rtt_ms",
                   "patience_s", "light_share", "least_first_try", "backoff_s", "quic_share"});
  const auto up_to = [&](std::string_view key, double most) {
    const auto amount = table.find(key);
    return amount ? amount->number(0, most) : 0;
  };
  TrafficPlan traffic;
  traffic.connections = scaled(table.at("connections").integer(0, max_count), scale);
  traffic.packets_per_s = table.at("packets_per_s").number(0, max_count) * scale;
  const double quic_share = up_to("quic_share", 1);
  traffic.quic_connections = std::llround(static_cast<double>(traffic.connections) * quic_share);
  traffic.quic_packets_per_s = traffic.packets_per_s * quic_share;
  traffic.connections -= traffic.quic_connections;
  traffic.packets_per_s -= traffic.quic_packets_per_s;
  traffic.zipf = up_to("zipf", 10);
  traffic.mean_lifetime_s = up_to("mean_lifetime_s", max_count);
  traffic.ipv6_share = up_to("ipv6_share", 1);
  traffic.no_timestamps_share = up_to("no_timestamps_share", 1);
  traffic.bare_keepalive_share = up_to("bare_keepalive_share", 1);
  traffic.idle_share = up_to("idle_share", 1);
  traffic.vanish_share = up_to("vanish_share", 1);
  traffic.light_share = std::min(up_to("light_share", 1), most_light_share);
  traffic.loss = up_to("loss", 1);
  if (const auto least = table.find("least_first_try")) traffic.least_first_try = least->number(0, 1);
  if (const auto patience = table.find("patience_s")) traffic.patience_s = patience->number(1, max_seconds);
  if (const auto bytes = table.find("payload_bytes")) {
    traffic.payload_bytes =
        read_between(*bytes, [](const TomlValue& end) { return static_cast<int>(end.integer(1, max_payload_bytes)); });
  }
  if (const auto rtt = table.find("rtt_ms")) {
    traffic.rtt_ms = read_between(*rtt, [](const TomlValue& end) { return end.number(0, max_round_trip_ms); });
  }
  if (const auto backoff = table.find("backoff_s"))
    traffic.backoff_s = read_between(*backoff, [](const TomlValue& end) { return end.number(0, max_seconds); });
  return traffic;
}

Limits read_limits(const TomlValue& value) {
  const TomlTable table = value.table({"offline_ms", "after_removal_ms", "accept_wait_ms"});
  const auto limit = [&](std::string_view key) {
    const auto found = table.find(key);
    return found ? std::optional(found->number(0, max_count)) : std::nullopt;
  };
  return {limit("offline_ms"), limit("after_removal_ms"), limit("accept_wait_ms")};
}

// Events are read in order of time, because a draw depends on what happened before it.
std::vector<Event> read_events(const TomlValue& value, const Scenario& scenario, double scale) {
  std::vector<std::pair<double, TomlTable>> tables;
  for (const TomlValue& entry : value.list()) {
    const TomlTable table = open_event(entry);
    tables.emplace_back(table.at("at_s").number(0, scenario.duration_s), table);
  }
  std::ranges::stable_sort(tables, {}, [](const auto& timed) { return timed.first; });

  Lineup lineup(scenario.fleet);
  std::vector<Event> events;
  for (const auto& [at_s, table] : tables) {
    Event event = read_event(table, lineup, Random(scenario.seed, events.size()));
    event.at_s = at_s;
    event.flows = scaled(event.flows, scale);
    event.packets_per_s = scaled(event.packets_per_s, scale);
    event.connections = scaled(event.connections, scale);
    lineup.apply(event);
    events.push_back(std::move(event));
  }
  return events;
}

}  // namespace

std::optional<std::string> FleetPlan::setting(std::string_view option) const {
  const auto found = std::ranges::find(settings, option);
  return settings.end() - found < 2 ? std::nullopt : std::optional(found[1]);
}

Scenario load_scenario(const std::filesystem::path& path, double scale) {
  const TomlTable file = read_toml(path).table({"name", "seed", "duration_s", "fleet", "traffic", "event", "limits"});
  Scenario scenario;
  scenario.name = file.find("name") ? file.at("name").text() : path.stem().string();
  if (const auto seed = file.find("seed")) scenario.seed = seed->integer(0, std::numeric_limits<int64_t>::max());
  scenario.duration_s = file.at("duration_s").number(0, max_seconds);
  scenario.fleet = read_fleet(file.at("fleet"), scale);
  scenario.traffic = read_traffic(file.at("traffic"), scale);
  if (const auto events = file.find("event")) scenario.events = read_events(*events, scenario, scale);
  if (const auto limits = file.find("limits")) scenario.limits = read_limits(*limits);
  return scenario;
}

}  // namespace hover::lab
