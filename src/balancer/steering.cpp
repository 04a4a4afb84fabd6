#include "balancer/steering.hpp"

#include <atomic>
#include <bit>

#include "fleet/maglev.hpp"

namespace hover {
namespace {

void deal_by_weight(std::span<const Backend> backends, uint64_t slots, auto give) {
  const uint64_t total = std::max<uint64_t>(total_weight(backends), 1);
  uint64_t weight_so_far = 0;
  uint32_t slot = 0;
  for (const Backend& backend : backends) {
    weight_so_far += backend.weight;
    for (const uint64_t end = (weight_so_far * slots + total - 1) / total; slot < end; ++slot) give(slot, backend.id);
  }
}

}  // namespace

// Tracking is half full at the configured size, and the filter has at least 10 bits for each connection.
TableLayout::TableLayout(const FleetConfig& config)
    : tracking_buckets(std::max<uint64_t>(1, config.tracked_connections * 2 / TrackingBucket::ways)),
      filter_bits(std::clamp<uint32_t>(std::bit_width(config.fleet_connections * 10 / 64), Claim::bucket_bits, 26)) {}

TableView TableLayout::view(std::span<uint8_t> memory) const {
  assert(memory.size() >= size());
  return {reinterpret_cast<Tables*>(memory.data()), reinterpret_cast<TrackingBucket*>(&memory[tracking_at()]),
          reinterpret_cast<Shared<uint64_t>*>(&memory[filter_at()])};
}

BuiltTable build_table(const SignedSet& set) {
  BuiltTable table{set.version, build_maglev(set.set.backends, usual_least_slots, set.load_weights)};
  table.load_serial = set.load_serial;
  table.is_by_load = !set.load_weights.empty();
  table.digest = digest({reinterpret_cast<const uint8_t*>(table.slots.data()), table.slots.size() * sizeof(BackendId)});
  return table;
}

BuiltTable build_stopgap(const SignedSet& set) {
  // A backend's slots are strewn over the table, since gates find a flow's row by the same bits of its hash.
  constexpr uint32_t size = 1U << 16;
  constexpr uint32_t stride = 40'503;
  std::vector<Backend> active;
  std::ranges::copy_if(set.set.backends, std::back_inserter(active),
                       [](const Backend& backend) { return backend.state == BackendState::active; });
  BuiltTable table{set.version, std::vector<BackendId>(active.empty() ? 0 : size)};
  deal_by_weight(active, size, [&](uint32_t slot, BackendId id) { table.slots[slot * stride % size] = id; });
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
  const LiveTable former = LiveTable::unpack(tables.live_table.get());
  const uint32_t idle = 1 - former.buffer;
  for (size_t slot = 0; slot < table.slots.size(); ++slot) {
    tables.maglev[idle][slot].set(table.slots[slot]);
    if (former.size == 0) tables.maglev[former.buffer][slot].set(table.slots[slot]);  // The table before is read too.
    if (former.size == 0) continue;
    const size_t old_slot = (2 * slot + 1) * former.size / (2 * table.slots.size());
    const BackendId had = tables.maglev[former.buffer][old_slot].get();
    if (had != table.slots[slot]) tables.moves.note_slot(slot, had);
  }
  std::atomic_thread_fence(std::memory_order_release);
  const LiveTable live{static_cast<uint32_t>(table.version.counter), static_cast<uint32_t>(table.slots.size()), idle};
  tables.live_table.set(live.pack());
  tables.is_by_load.set(table.is_by_load ? 1 : 0);
}

void install_standby(Tables& tables, DoorIndex door, std::span<const Backend> accepting) {
  deal_by_weight(accepting, Tables::standby_slots,
                 [&](uint32_t slot, BackendId id) { tables.standby[door.value][slot].set(id); });
}

}  // namespace hover
