#include "cli/doctor/rotation_check.hpp"

#include <iostream>
#include <set>
#include <thread>

#include "cli/api_client.hpp"
#include "cli/doctor/scrape.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/some_of.hpp"
#include "fleet/base/text.hpp"

namespace hover {
namespace {

constexpr Duration reload_patience = 2s;
constexpr Duration retry_pause = 100ms;

// Only the controllers know the gates, and the balancers that fleet.toml does not list.
std::vector<Ipv4> list_nodes(const std::filesystem::path& config_path) {
  const FleetConfig config = load_config(config_path);
  std::set<Ipv4> nodes(config.controllers.begin(), config.controllers.end());
  nodes.insert(config.balancers.begin(), config.balancers.end());
  try {
    const boost::json::object status = ApiClient(find_api(config_path)).get_newest("/v1/status");
    for (const char* role : {"balancers", "backends"}) {
      for (const boost::json::value& node : status.at(role).as_array())
        nodes.insert(parse_ipv4(node.at("address").as_string()).value());
    }
  } catch (const std::exception&) {
    std::cerr << "No gate was checked, since no controller listed them; see `hover status`.\n";
  }
  return {nodes.begin(), nodes.end()};
}

}  // namespace

void check_nodes_have(const NodeKeys& keys, const std::filesystem::path& config_path) {
  std::vector<Ipv4> nodes = list_nodes(config_path);
  std::vector<Ipv4> silent;
  for (std::optional<Instant> give_up_at; !nodes.empty();) {
    if (give_up_at && now() >= *give_up_at) {
      throw Error(
          "the last step's keys are not loaded on {}, and this step would cut those nodes off. Copy the files there "
          "and reload them, or use --force. Nothing has changed",
          some_of(nodes));
    }
    if (give_up_at) std::this_thread::sleep_for(retry_pause);
    const std::vector<Ipv4> asked = std::exchange(nodes, {});
    const auto answers = scrape_each(asked);
    for (size_t i = 0; i < asked.size(); ++i) {
      if (!answers[i] || !runs_on(*answers[i], keys)) (answers[i] || give_up_at ? nodes : silent).push_back(asked[i]);
    }
    give_up_at = give_up_at.value_or(now() + reload_patience);
  }
  if (!silent.empty())
    std::cerr << fmt::format("Not checked, for want of an answer on TCP port {}: {}.\n", metrics_port, some_of(silent));
}

}  // namespace hover
