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

// Returns once each backend serves. Throws, with the reason, if one does not after `timeout`.
void wait_until_serving(ApiClient& api, const std::set<std::string>& backends, Duration timeout);

}  // namespace hover
