#include <iostream>
#include <thread>

#include "cli/api_command.hpp"
#include "control/placement/rebalancer.hpp"

namespace hover {
namespace {

constexpr Duration renewal_interval = Rebalancer::lease / 4;
constexpr Duration report_interval = 5s;

std::string rebalance_view(const boost::json::object& answer) {
  if (answer.at("state") == "waiting") return "Waiting for another rebalance to end.\n";
  return fmt::format("{}Closed {} connections. The fullest backend has {:.2f} times its share.\n",
                     answer.at("state") == "even" ? "The load is even. " : "",
                     answer.at("closed").to_number<uint64_t>(), answer.at("fullest").to_number<double>());
}

boost::json::object rebalance(ApiClient& api, uint32_t rate) {
  const std::string request = boost::json::serialize(
      boost::json::object{{"request_id", fmt::format("{:016x}", random_seed())}, {"rate", rate}});
  std::ignore = api.get("/v1/settings");  // Finds a controller that has a quorum.
  for (Instant report_at = now();; std::this_thread::sleep_for(renewal_interval)) {
    boost::json::object answer = api.post("/v1/rebalance", request);
    if (answer.at("state") == "even") return answer;
    if (answer.at("state") == "futile") {
      throw PartlyDone(Error("stopped, since closing connections does not even out the load. Check that the emptier "
                             "backends get new ones, or use `hover settings --balance connections`"),
                       answer);
    }
    if (now() < report_at) continue;
    std::cerr << rebalance_view(answer);
    report_at = now() + report_interval;
  }
}

}  // namespace

void add_rebalance_command(CLI::App& app) {
  const auto rate = std::make_shared<uint32_t>();
  add_api_command(app, "rebalance", "Close connections on the fullest backends until the load is even", rebalance_view,
                  [rate](ApiClient& api) { return rebalance(api, *rate); })
      .add_option("--rate", *rate, "The most connections to close in a second, over all backends")
      ->transform(whole_number(1, RebalanceRequest::max_rate))
      ->required();
}

}  // namespace hover
