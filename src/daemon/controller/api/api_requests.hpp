// Reads the API's requests (docs/api.md). Each function throws Error, naming the field and the fix.
#pragma once

#include <string_view>

#include "control/changes/change.hpp"
#include "control/inspect/traffic_watch.hpp"
#include "control/placement/rebalancer.hpp"
#include "fleet/fleet_config.hpp"

namespace hover {

inline constexpr size_t max_backup_mib = 128;  // Enough for Archive::max_bytes in base 64.

[[nodiscard]] Change parse_change(std::string_view body, const FleetConfig& fleet);

// The body is a document from format_backup(). `fleet` is a name that no other fleet has.
[[nodiscard]] Change parse_restore(std::string_view body, const Service& service, const std::string& fleet);
[[nodiscard]] std::string format_backup(ByteView whole, const Service& service, const std::string& fleet, bool stale);

[[nodiscard]] Change parse_upgrade(std::string_view body);
[[nodiscard]] RebalanceRequest parse_rebalance(std::string_view body);
[[nodiscard]] CaptureRequest parse_capture(std::string_view body);

// "A,B,C", sorted.
[[nodiscard]] std::vector<Ipv4> parse_addresses(const std::string& list);

// The flows from "ADDRESS:PORT" or "[ADDRESS]:PORT" to one of the service's ports, or to each if `port` is empty.
// From a bare address, the client's port in them is 0.
[[nodiscard]] std::vector<Flow> parse_flows(const std::string& client, const std::string& port,
                                            const Services& services, std::string_view name);

[[nodiscard]] uint32_t parse_number(std::string_view field, std::string_view text, uint32_t most);

}  // namespace hover
