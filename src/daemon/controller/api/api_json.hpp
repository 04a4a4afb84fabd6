// Writes the API's answers (docs/api.md).
#pragma once

#include <boost/json/object.hpp>
#include <span>

#include "control/commits/request_log.hpp"
#include "control/inspect/explainer.hpp"
#include "control/view.hpp"

namespace hover {

[[nodiscard]] boost::json::object change_json(const Outcome& outcome, bool dry_run);
[[nodiscard]] boost::json::object restore_json(const Outcome& outcome, const std::vector<Ipv4>& silent_balancers);

// These need a view that has a set.
[[nodiscard]] boost::json::object set_json(const FleetView& view, bool stale);
[[nodiscard]] boost::json::array backends_json(std::vector<BackendView> backends);
[[nodiscard]] boost::json::object status_json(const FleetView& view, bool stale, Ipv4 controller, Ipv4 etcd_leader);

[[nodiscard]] boost::json::object log_json(std::span<const LogEntry> log);
[[nodiscard]] boost::json::object explain_json(std::span<const FlowReport> reports, const SharedSet& set,
                                               const std::vector<Ipv4>& unreached_gates);

}  // namespace hover
