#pragma once

#include <atomic>
#include <boost/json/object.hpp>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "cli/api_client.hpp"
#include "lab/fleet/facts.hpp"
#include "lab/fleet/network.hpp"

namespace hover::lab {

// One backend in a change.
struct Subject {
  FabricHost host;
  int weight = 0;  // For add and weight.
};

// How a drain or a removal ends its connections.
struct Manner {
  bool force = false;
  int spread_s = 0;
};

// A backend as the control plane lists it.
struct Listing {
  std::string state;
  int weight = 0;
  bool healthy = false;
  bool drained = false;
};

// Uses the control plane's API as an operator would, and notes what it sent and got back. Safe to share between
// threads.
class Operator {
 public:
  Operator(const Folder& folder, const NetNamespace& space, FactLog& facts, const FleetPlan& fleet);

  // Sends the change until it is acknowledged or refused, after any earlier change to the same backends. A refusal is
  // an Error in the future.
  std::shared_future<void> submit(ChangeKind change, std::vector<Subject> subjects, Manner manner = {});
  // Whether every change so far has had its answer.
  [[nodiscard]] bool is_idle();

  // Keeps a rebalance going, after any earlier one, until the control plane ends it or `stop` is set.
  void rebalance(std::uint32_t rate, const std::atomic<bool>& stop);

  // Sends a request to /v1/changes until it is answered.
  boost::json::object insist(boost::json::object request);

  // By address. Empty if no quorum of controllers answered.
  [[nodiscard]] std::optional<std::map<std::uint32_t, Listing>> list(const std::vector<FabricHost>& only = {});
  // Without the list of backends.
  [[nodiscard]] std::optional<boost::json::object> status();
  [[nodiscard]] std::optional<Node> leader();
  [[nodiscard]] bool all_controllers_are_ready();

 private:
  void send(ChangeKind change, const std::vector<Subject>& subjects, Manner manner);
  std::optional<boost::json::object> ask(const std::function<boost::json::object(ApiClient&)>& call);

  Folder folder_;
  ApiAccess access_;
  const NetNamespace& space_;
  FactLog& facts_;
  const FleetPlan& fleet_;
  std::mutex rebalancing_;
  std::mutex mutex_;
  std::map<Node, std::shared_future<void>> latest_;
};

}  // namespace hover::lab
