// What each role shows of itself. docs/metrics.md lists the same, and packaging/alerts.yml relies on it.
#pragma once

#include "daemon/metrics.hpp"

namespace hover {

class Controller;
class PathWatch;
class RouterLink;
struct BalancerStats;
struct GateCounts;
struct GateStats;

void describe(Metrics& metrics, const BalancerStats& stats);
void describe(Metrics& metrics, const PathWatch& paths);
void describe(Metrics& metrics, const RouterLink& link, Instant now);
void describe(Metrics& metrics, const GateStats& stats, const GateCounts& counts);
void describe(Metrics& metrics, const Controller& controller, Instant now);

}  // namespace hover
