#pragma once

#include <set>
#include <string>

#include "cli/api_client.hpp"

namespace hover {

// A wait gives up if it learns nothing for so long.
inline constexpr Duration longest_silence = 60s;

// Returns once each backend is drained, or has left the set if it is leaving. Shows on stderr what is left.
// Throws if one is made active again, or if for a long time nothing is heard of any that remain.
// Returns those whose gate it never saw confirm the drain.
std::set<std::string> wait_until_empty(ApiClient& api, const std::set<std::string>& backends);

// Throws PartlyDone if a change's gates may still take new connections. A balancer that is cut off goes on forwarding
// by its last set, and a gate that is cut off with it accepts.
void check_in_force(const boost::json::object& outcome);
// Brings an outcome up to date, once the controllers may have given up the gates that are still `unconfirmed`.
void strike_confirmed(ApiClient& api, const std::set<std::string>& unconfirmed, boost::json::object& outcome);

// Returns once each backend serves. Throws, with the reason, if one does not after `timeout`.
void wait_until_serving(ApiClient& api, const std::set<std::string>& backends, Duration timeout);

}  // namespace hover
