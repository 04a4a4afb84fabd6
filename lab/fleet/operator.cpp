#include "lab/fleet/operator.hpp"

#include <boost/json.hpp>
#include <random>
#include <thread>

#include "control/placement/rebalancer.hpp"
#include "fleet/base/text.hpp"
#include "lab/fleet/tasks.hpp"

namespace hover::lab {
namespace {

namespace json = boost::json;

constexpr std::size_t longest_filter = 100;  // Addresses in one URL.

// An endpoint counts as its node.
std::uint32_t address_in(const json::value& name) {
  const std::string_view text = name.as_string();
  return parse_ipv4(text.substr(0, text.find('/'))).value().value;
}

// A node's endpoints share its cap.
void add_endpoint_terms(json::object& backend, const std::filesystem::path& netns, const FleetPlan& fleet) {
  backend["netns"] = netns.string();
  backend["target_ports"] = json::object{{std::to_string(vip_port), endpoint_port}};
  if (fleet.max_connections > 0)
    backend["max_connections"] = std::max<int64_t>(fleet.max_connections / fleet.endpoints, 1);
}

std::string new_request_id() {
  std::random_device random;
  return fmt::format("lab-{:08x}{:08x}", random(), random());
}

}  // namespace

Operator::Operator(const Folder& folder, const NetNamespace& space, FactLog& facts, const FleetPlan& fleet)
    : folder_(folder), access_(find_api(folder.fleet_config())), space_(space), facts_(facts), fleet_(fleet) {}

std::shared_future<void> Operator::submit(ChangeKind change, std::vector<Subject> subjects, Manner manner) {
  const auto answer = std::make_shared<std::promise<void>>();
  std::shared_future<void> future = answer->get_future();
  std::vector<std::shared_future<void>> earlier;
  earlier.reserve(subjects.size());
  const std::scoped_lock lock(mutex_);
  for (const Subject& subject : subjects) earlier.push_back(std::exchange(latest_[subject.host.node], future));
  in_background([=, this, subjects = std::move(subjects)] {
    for (const auto& before : earlier) {
      if (before.valid()) before.wait();
    }
    try {
      if (!subjects.empty()) send(change, subjects, manner);
      answer->set_value();
    } catch (const Error&) {
      answer->set_exception(std::current_exception());
    }
  });
  return future;
}

void Operator::send(ChangeKind change, const std::vector<Subject>& subjects, Manner manner) {
  const auto note = [&](FactKind kind, std::uint64_t counter) {
    const LabTime time = facts_.now();
    for (const auto& [host, weight] : subjects) {
      facts_.note({time, kind, host.node, host.address, change, static_cast<std::uint32_t>(weight), counter, false,
                   manner.force});
    }
  };
  json::array backends;
  for (const auto& [host, weight] : subjects) {
    json::object backend{{"address", ipv4_text(host.address)}};
    if (change == ChangeKind::add || change == ChangeKind::weight) backend["weight"] = weight;
    if (change == ChangeKind::add && fleet_.zones > 0) backend["zone"] = std::to_string(host.node.index % fleet_.zones);
    if (change == ChangeKind::add && fleet_.max_connections > 0) backend["max_connections"] = fleet_.max_connections;
    if (const int service = fleet_.services.of_backend(host.node.index); change == ChangeKind::add && service != 0)
      backend["pool"] = ServicePlan::name_of(service);
    if (fleet_.endpoints == 0) backends.push_back(backend);
    for (int endpoint = 0; endpoint < fleet_.endpoints; ++endpoint) {
      backend["address"] = fmt::format("{}/e{}", ipv4_text(host.address), endpoint);
      if (change == ChangeKind::add)
        add_endpoint_terms(backend, folder_.endpoint_namespace(host.node.index, endpoint), fleet_);
      backends.push_back(backend);
    }
  }
  json::object request{{"op", name_of(change)}, {"backends", std::move(backends)}};
  // A scenario may drain the last backend that serves, which the control plane would otherwise refuse.
  if (manner.force || change == ChangeKind::drain) request["force"] = true;
  if (manner.spread_s > 0) request["spread_s"] = manner.spread_s;
  note(FactKind::requested, manner.spread_s);
  const json::object answer = insist(std::move(request));
  note(FactKind::acknowledged, answer.at("version").at("counter").to_number<std::uint64_t>());
}

json::object Operator::insist(json::object request) {
  request["request_id"] = new_request_id();
  const Instant first_sent = hover::now();
  while (true) {
    if (auto answer = ask([&](ApiClient& client) { return client.change(request, first_sent); })) return *answer;
  }
}

void Operator::rebalance(std::uint32_t rate, const std::atomic<bool>& stop) {
  const std::scoped_lock lock(rebalancing_);
  const std::string request = json::serialize(json::object{{"request_id", new_request_id()}, {"rate", rate}});
  const NetNamespace::Visit visit(space_);
  ApiClient client(
      access_);  // It keeps to the controller that last answered, which is the one that runs the rebalance.
  facts_.note({.kind = FactKind::rebalancing, .value = rate});
  const auto has_ended = [&] {
    try {
      const json::value state = client.post("/v1/rebalance", request).at("state");
      return state == "even" || state == "futile";
    } catch (const HttpFailure&) {
      return false;
    }
  };
  while (!stop && !has_ended()) std::this_thread::sleep_for(Rebalancer::lease / 4);
  facts_.note({.kind = FactKind::rebalanced});
}

bool Operator::is_idle() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(latest_,
                             [](const auto& entry) { return entry.second.wait_for(0s) == std::future_status::ready; });
}

std::optional<std::map<std::uint32_t, Listing>> Operator::list(const std::vector<FabricHost>& only) {
  std::map<std::string, std::string> query;
  if (!only.empty() && only.size() <= longest_filter && fleet_.endpoints == 0) {
    std::vector<std::string> addresses;
    addresses.reserve(only.size());
    for (const FabricHost& host : only) addresses.push_back(ipv4_text(host.address));
    query["address"] = fmt::format("{}", fmt::join(addresses, ","));
  }
  const auto answer = ask([&](ApiClient& client) { return client.get("/v1/backends", query); });
  if (!answer || answer->at("stale").as_bool()) return std::nullopt;
  std::map<std::uint32_t, Listing> listings;
  for (const json::value& backend : answer->at("backends").as_array()) {
    const Listing one{.state = std::string(backend.at("state").as_string()),
                      .weight = backend.at("weight").to_number<int>(),
                      .healthy = backend.at("health") == "up",
                      .drained = backend.at("drained").as_bool()};
    Listing& all = listings.try_emplace(address_in(backend.at("address")), one).first->second;
    all.healthy = all.healthy && one.healthy;
    all.drained = all.drained && one.drained;
  }
  return listings;
}

std::optional<json::object> Operator::status() {
  return ask([](ApiClient& client) { return client.get("/v1/status", {{"backends", "false"}}); });
}

std::optional<Node> Operator::leader() {
  const auto answer = status();
  if (!answer || answer->at("stale").as_bool() || answer->at("etcd_leader").is_null()) return std::nullopt;
  return host_at(address_in(answer->at("etcd_leader")));
}

bool Operator::all_controllers_are_ready() {
  const auto answer = status();
  return answer && std::ranges::all_of(answer->at("controllers").as_array(),
                                       [](const json::value& controller) { return controller.at("ready") == true; });
}

// Empty if no controller answered within the client's patience.
std::optional<json::object> Operator::ask(const std::function<json::object(ApiClient&)>& call) {
  const NetNamespace::Visit visit(space_);
  ApiClient client(access_);
  try {
    return call(client);
  } catch (const HttpFailure&) {
    return std::nullopt;
  }
}

}  // namespace hover::lab
