#include "daemon/gate/host/default_ways.hpp"

#include "daemon/gate/host/preflight.hpp"
#include "os/net/routing.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr uint64_t lease_ms = 250;  // A new route may be ignored for this long, which is about one retransmission.

bool describe(bool ipv4, DefaultWay& way) {
  const auto exceptions = exceptions_to_default_route(ipv4, gate_routing_table);
  if (!exceptions || exceptions->size() > DefaultWay::most_exceptions) return false;
  std::ranges::copy(*exceptions, way.exceptions);
  way.exception_count = exceptions->size();
  return true;
}

}  // namespace

void DefaultWays::renew(uint64_t now_ms) {
  auto& ways = programs_.local().default_ways;
  if (changes_.changed() || is_stale_) {
    is_stale_ = true;
    for (DefaultWay& way : ways) way.holds_until_ms.set(0);
    if (now_ms < list_at_ms_) return;
    const Instant began = now();
    is_simple_ = {describe(true, ways[0]), describe(false, ways[1])};
    list_at_ms_ = now_ms + 100 * (now() - began) / 1ms;  // A host may have a million routes, which keep changing.
    is_stale_ = false;
  }
  for (size_t family = 0; family < is_simple_.size(); ++family) {
    if (is_simple_.at(family)) ways[family].holds_until_ms.set(now_ms + lease_ms);
  }
}

}  // namespace hover
