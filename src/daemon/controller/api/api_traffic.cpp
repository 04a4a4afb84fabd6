#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "daemon/controller/api/api.hpp"
#include "daemon/controller/api/api_requests.hpp"
#include "fleet/base/text.hpp"
#include "os/http/base64.hpp"

namespace hover {
namespace {

namespace json = boost::json;
using Connections = absl::flat_hash_map<Ipv4, uint32_t>;

constexpr size_t default_limit = 10;

HttpResponse answer(const json::object& object) { return {.body = json::serialize(object) + "\n"}; }

json::array addresses_json(const std::vector<Ipv4>& addresses) {
  json::array list;
  for (const Ipv4 address : addresses) list.emplace_back(to_string(address));
  return list;
}

json::object rates_json(std::string_view key, const std::string& name, const Volume& volume) {
  constexpr double seconds = TrafficSummary::window_s;
  return {{key, name.empty() ? json::value() : json::value(name)},
          {"packets_per_s", volume.packets / seconds},
          {"bytes_per_s", volume.bytes / seconds},
          {"syns_per_s", volume.syns / seconds},
          {"drops_per_s", volume.dropped / seconds},
          {"samples", volume.samples}};
}

json::object top_json(const FleetTraffic& traffic, const Connections& connections, size_t limit) {
  const TrafficSummary top = traffic.tally.summary(limit);
  json::array services;
  json::array backends;
  json::array sources;
  for (const auto& [name, volume] : top.services) services.push_back(rates_json("name", name, volume));
  for (const auto& [address, volume] : top.sources)
    sources.push_back(rates_json("address", to_string(address), volume));
  for (const auto& [address, volume] : top.backends) {
    json::object backend = rates_json("address", to_string(address), volume);
    backend["connections"] = connections.contains(address) ? json::value(connections.at(address)) : json::value();
    backends.push_back(std::move(backend));
  }
  return {{"window_s", TrafficSummary::window_s},
          {"services", std::move(services)},
          {"backends", std::move(backends)},
          {"sources", std::move(sources)},
          {"silent_balancers", addresses_json(traffic.silent)}};
}

// One that this controller does not hear may be forwarding all the same, so it is asked too, and named if it is silent.
std::vector<Ipv4> all_balancers(const FleetView& view) {
  std::vector<Ipv4> addresses(view.balancers.size());
  std::ranges::transform(view.balancers, addresses.begin(), &NodeView::address);
  return addresses;
}

json::object capture_json(const CaptureProgress& progress) {
  constexpr std::array states = {"starting", "running", "ended"};
  return {{"state", states.at(static_cast<size_t>(progress.state))},
          {"packets", to_base64(progress.packets)},
          {"lost", progress.lost},
          {"silent_nodes", addresses_json(progress.silent)}};
}

}  // namespace

void Api::top(HttpRequest& request, const Respond& respond) {
  const size_t limit = request.query.contains("limit")
                           ? parse_number("limit", request.query["limit"], TrafficSummary::max_backends)
                           : default_limit;
  loop_.post([this, respond, limit](Controller& controller, Instant time) {
    const FleetView view = controller.view(time);
    const auto connections = std::make_shared<Connections>();
    for (const BackendView& one : view.backends) {
      if (one.status && one.health != GateHealth::silent) (*connections)[one.backend.address] = one.status->connections;
    }
    controller.traffic().survey(all_balancers(view),
                                [=, this, set = view.set](const std::shared_ptr<const FleetTraffic>& traffic) {
                                  render(respond, set, [=] { return answer(top_json(*traffic, *connections, limit)); });
                                });
  });
}

void Api::capture(HttpRequest& request, const Respond& respond) {
  const std::optional<Token> token = holder(request);
  if (!token || !token->write) return respond(error_response(401, "token: it has just been withdrawn"));
  loop_.post([this, respond, asked = parse_capture(request.body), who = token->name](Controller& controller,
                                                                                     Instant time) {
    const FleetView view = controller.view(time);
    std::vector<Ipv4> nodes = all_balancers(view);
    if (!asked.received && (std::ranges::none_of(view.balancers, &NodeView::up) || !view.set))
      return respond(error_response(503, "this controller hears no balancer"));
    for (const BackendView& one : view.backends) nodes.push_back(one.backend.address);
    try {
      render(respond, view.set,
             [progress = controller.traffic().capture(asked, nodes, time)] { return answer(capture_json(progress)); });
      if (!asked.received) spdlog::info("{} captures the packets of {}", who, asked.flow.client);
    } catch (const Error& error) {
      respond(error_response(409, error.what()));
    }
  });
}

}  // namespace hover
