#include "fleet/messages/path_messages.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "fleet/base/text.hpp"

namespace hover {

ArrivalCounts ArrivalCounts::of(const Arrivals::Row& row) {
  ArrivalCounts arrived{static_cast<uint32_t>(row.given_ms), Bytes(path_counters), static_cast<uint8_t>(row.readings)};
  std::ranges::transform(row.counts, arrived.counts.begin(), &Shared<uint32_t>::get);
  return arrived;
}

std::string to_string(Remedy remedy) {
  constexpr std::array names{"none", "other_ports", "detour", "split", "no_new_connections"};
  return names.at(static_cast<size_t>(remedy));
}

std::string explain(const SickPath& path) {
  constexpr std::array remedies{"there is no other way", "other ports are used", "a peer carries the packets",
                                "large packets are split", "the backend gets no new connections"};
  std::vector<uint32_t> ports;
  for (uint32_t index = 0; index < path_count; ++index) {
    if ((path.dead_paths >> index & 1) != 0) ports.push_back(first_path_port + index);
  }
  std::vector<std::string> losses;
  if (!ports.empty()) losses.push_back(fmt::format("packets from UDP port {}", fmt::join(ports, ", ")));
  if (path.loss_percent != 0) losses.push_back(fmt::format("{}% of packets", path.loss_percent));
  if (path.loses_large) losses.emplace_back("large packets");
  return fmt::format("the way to backend {} loses {}: {}", path.gate, fmt::join(losses, " and "),
                     remedies.at(static_cast<size_t>(path.remedy)));
}

}  // namespace hover
