// Services as people read and write them.
#pragma once

#include <span>

#include "fleet/set/services.hpp"

namespace hover {

[[nodiscard]] const char* to_string(ServiceStage stage);

// Its open ports, such as "443 443/quic".
[[nodiscard]] std::string ports_text(const ServiceEntry& service);
// Where those ports lead, such as "chat" or "stable=95 canary=5". If they differ, each is named: "443: a / 8883: b".
[[nodiscard]] std::string pools_text(const ServiceEntry& service);

// Each returns its argument, or throws Error with the rule that it breaks.
std::string checked_name(const std::string& name);  // Of a service or a pool.
std::vector<PoolShare> checked_split(std::vector<PoolShare> split);

// Reads one pool's name, or shares such as "stable=95 canary=5".
[[nodiscard]] std::vector<PoolShare> parse_split(const std::string& text);

}  // namespace hover
