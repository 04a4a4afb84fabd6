#include "balancer/paths/response.hpp"

#include <algorithm>

namespace hover {
namespace {

constexpr uint16_t all_paths = (1U << path_count) - 1;

// The paths on which several packets of this size were sent, and none arrived.
uint16_t dead_for(const Deliveries& deliveries, uint32_t size) {
  uint16_t dead = 0;
  for (uint32_t path = 0; path < path_count; ++path) {
    const auto [sent, lost] = deliveries.at(counter_for(path, size));
    if (sent >= 2 && lost == sent) dead |= 1U << path;
  }
  return dead;
}

PathTally total_without(const Deliveries& deliveries, uint32_t size, uint16_t paths) {
  PathTally total;
  for (uint32_t path = 0; path < path_count; ++path) {
    if ((paths >> path & 1) == 0) total += deliveries.at(counter_for(path, size));
  }
  return total;
}

// The paths on which several large packets were lost. Others may have arrived, since not all are equally large.
uint16_t narrow_paths(const Deliveries& deliveries) {
  uint16_t narrow = 0;
  for (uint32_t path = 0; path < path_count; ++path) {
    if (deliveries.at(counter_for(path, largest_small_packet + 1)).lost >= 2) narrow |= 1U << path;
  }
  return narrow;
}

}  // namespace

uint8_t scattered_loss_percent(const Deliveries& deliveries) {
  return total_without(deliveries, largest_small_packet, dead_for(deliveries, largest_small_packet)).loss_percent();
}

PathFaults diagnose(const Deliveries& deliveries) {
  const uint16_t dead = dead_for(deliveries, largest_small_packet);
  if (dead == all_paths) return {.loss_percent = 100};
  const uint8_t loss = scattered_loss_percent(deliveries);
  const uint16_t unfit = dead | narrow_paths(deliveries);
  const uint8_t large_loss = total_without(deliveries, largest_small_packet + 1, unfit).loss_percent();
  const bool loses_large = unfit == all_paths || large_loss >= PathFaults::least_loss_percent + 2 * loss;
  // In heavy loss some paths look dead by chance.
  if (loss >= PathFaults::least_loss_percent) return {.loss_percent = loss, .loses_large = loses_large};
  return {.dead_paths = loses_large ? dead : unfit, .loses_large = loses_large};
}

PathFaults in_both(const PathFaults& one, const PathFaults& other) {
  return {static_cast<uint16_t>(one.dead_paths & other.dead_paths), std::min(one.loss_percent, other.loss_percent),
          one.loses_large && other.loses_large};
}

PathFaults in_either(const PathFaults& older, const PathFaults& newer) {
  const uint16_t dead = older.dead_paths | newer.dead_paths;
  return {dead == all_paths ? newer.dead_paths : dead,
          newer.loss_percent != 0 ? newer.loss_percent : older.loss_percent, older.loses_large || newer.loses_large};
}

Remedy PathResponse::strongest() const {
  if (shuns) return Remedy::no_new_connections;
  if (detours) return Remedy::detour;
  if (splits) return Remedy::split;
  return avoided_paths != 0 ? Remedy::other_ports : Remedy::none;
}

PathResponse choose_response(const PathFaults& faults, const Alternatives& alternatives) {
  const bool is_lossy = faults.loss_percent != 0;
  return {.avoided_paths = faults.dead_paths,
          .detours = is_lossy && alternatives.has_relay,
          .splits = faults.loses_large,
          .shuns = is_lossy && !alternatives.has_relay && alternatives.has_other_gates};
}

uint64_t swaps_avoiding(uint16_t paths) {
  if (paths == all_paths) return 0;
  const auto is_avoided = [&](uint32_t path) { return (paths >> path & 1) != 0; };
  uint64_t swaps = 0;
  uint32_t other = 0;
  for (uint32_t path = 0; path < path_count; ++path) {
    if (!is_avoided(path)) continue;
    while (is_avoided(other % path_count)) ++other;
    swaps |= uint64_t{path ^ (other++ % path_count)} << 4 * path;
  }
  return swaps;
}

}  // namespace hover
