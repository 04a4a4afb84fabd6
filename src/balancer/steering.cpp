#include "balancer/steering.hpp"

#include <atomic>
#include <bit>

#include "fleet/maglev.hpp"

namespace hover {

// Tracking is half full at the configured size, and the filter has at least 12 bits for each connection.
TableLayout::TableLayout(const FleetConfig& config)
    : tracking_buckets(std::max<uint64_t>(1, config.tracked_connections * 2 / TrackingBucket::ways)),
      filter_bits(std::clamp<uint32_t>(std::bit_width(config.fleet_connections * 12 / 64), Claim::bucket_bits, 26)) {}

TableView TableLayout::view(std::span<uint8_t> memory) const {
  assert(memory.size() >= size());
  return {reinterpret_cast<Tables*>(memory.data()), reinterpret_cast<TrackingBucket*>(&memory[tracking_at()]),
          reinterpret_cast<Shared<uint64_t>*>(&memory[filter_at()])};
}

BuiltTable build_table(const SignedSet& set) {
  BuiltTable table{set.version, build_maglev(set.set.backends)};
  table.digest = digest({reinterpret_cast<const uint8_t*>(table.slots.data()), table.slots.size() * sizeof(BackendId)});
  return table;
}

void configure_tables(Tables& tables, const FleetConfig& config, const FlowKey& key, Ipv4 self) {
  const TableLayout layout(config);
  tables.key = key;
  tables.self = self;
  tables.tracking_buckets = layout.tracking_buckets;
  tables.filter_bits = layout.filter_bits;
  for (const Ipv4 router : config.routers) tables.trusted.add(router);
  for (const Ipv4 balancer : config.balancers) tables.trusted.add(balancer);
  install_settings(tables, in_force(nullptr, config));
}

void install_settings(Tables& tables, const InForce& settings) {
  tables.service = settings.service;
  tables.opening = settings.opening;
  tables.mtu = settings.mtu;
}

void install_table(Tables& tables, const BuiltTable& table) {
  const uint32_t idle = 1 - LiveTable::unpack(tables.live_table.get()).buffer;
  for (size_t slot = 0; slot < table.slots.size(); ++slot) tables.maglev[idle][slot].set(table.slots[slot]);
  std::atomic_thread_fence(std::memory_order_release);
  const LiveTable live{static_cast<uint32_t>(table.version.counter), static_cast<uint32_t>(table.slots.size()), idle};
  tables.live_table.set(live.pack());
}

void install_standby(Tables& tables, DoorIndex door, std::span<const Backend> accepting) {
  const uint64_t total = total_weight(accepting);
  uint64_t weight_so_far = 0;
  uint32_t slot = 0;
  for (const Backend& backend : accepting) {
    weight_so_far += backend.weight;
    for (; slot * total < weight_so_far * Tables::standby_slots; ++slot)
      tables.standby[door.value][slot].set(backend.id);
  }
}

}  // namespace hover
