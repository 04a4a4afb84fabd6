#include "balancer/placement/steering.hpp"

#include <atomic>
#include <bit>
#include <numbers>

#include "fleet/records/load_weights.hpp"
#include "fleet/set/maglev.hpp"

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

// Gives each backend its share, and moves as few of the `former` slots as that allows. Those that move are strewn over
// the table, since gates find a flow's row by the same bits of its hash.
std::vector<BackendId> patch(std::vector<BackendId> former, std::vector<Backend> backends, uint32_t size) {
  std::erase_if(backends, [](const Backend& backend) { return backend.state != BackendState::active; });
  std::vector<uint32_t> due(max_backends);
  deal_by_weight(backends, size, [&](uint32_t /*slot*/, BackendId id) { ++due[index_of(id)]; });
  const bool has_former = former.size() == size;
  std::vector<BackendId> slots = std::move(former);
  slots.resize(size);
  const auto stride = static_cast<uint32_t>(size * (std::numbers::phi - 1));  // Any reaches all slots of a prime size.
  std::vector<uint32_t> free;
  for (uint32_t count = 0, slot = 0; count < size; ++count, slot = (slot + stride) % size) {
    if (uint32_t& left = due[index_of(slots[slot])]; has_former && left != 0) {
      --left;
    } else {
      free.push_back(slot);
    }
  }
  auto next = free.begin();
  for (const Backend& backend : backends) {
    for (uint32_t left = due[index_of(backend.id)]; left > 0; --left) slots[*next++] = backend.id;
  }
  return slots;
}

std::vector<BackendId> live_slots(const Tables& tables, std::optional<uint32_t> pool) {
  const LiveTable live = LiveTable::unpack(tables.live_table.get());
  const auto [first, size] = pool ? tables.slots_of(*pool, live) : Stretch{};
  std::vector<BackendId> slots(size);
  for (uint32_t slot = 0; slot < size; ++slot) slots[slot] = tables.in_slot(live.buffer, first + slot);
  return slots;
}

struct Plans {
  PoolTable::Plan of_default;
  std::map<std::string_view, PoolTable::Plan> named;
  std::vector<bool> levelled = std::vector<bool>(max_backends);
};

// Whether the controllers steer this member away from its weighted share, or may have to.
bool is_levelled(const SignedSet& set, BackendId member) {
  return !set.load_weights.empty() &&
         (set.policy.balance != Balance::weight || set.terms_of(member).max_connections != 0 ||
          set.load_weights[index_of(member)] != LoadWeights::neutral);
}

Plans plans_for(const SignedSet& set) {
  static_assert(Tables::max_slots + slots_of_named_pools <= Tables::all_slots);
  const MembersByPool pools = members_by_pool(set);
  Plans plans;
  for (const auto& [name, size] : maglev_sizes(set, pools)) {
    PoolTable::Plan plan{.members = pools.at(name), .size = size};
    for (const Backend& member : plan.members) {
      plans.levelled[index_of(member.id)] = is_levelled(set, member.id);
      if (!set.load_weights.empty()) plan.load_weights.push_back(set.load_weights[index_of(member.id)]);
    }
    (name == default_name ? plans.of_default : plans.named[name]) = std::move(plan);
  }
  return plans;
}

// Walker's alias method: a slot that one backend cannot fill is topped up by one that has more than a slot's worth.
// So as many slots as backends hold any weights exactly.
std::vector<StandbySlot> pair_by_weight(std::span<const Backend> backends, uint32_t size) {
  struct Portion {
    BackendId id = {};
    uint64_t amount = 0;  // A slot holds the backends' total weight.
  };
  const uint64_t whole = total_weight(backends);
  std::vector<Portion> small(size - backends.size(), {backends.front().id});
  std::vector<Portion> large;
  const auto file = [&](Portion portion) { (portion.amount < whole ? small : large).push_back(portion); };
  for (const Backend& backend : backends) file({backend.id, uint64_t{backend.weight} * size});
  std::vector<StandbySlot> slots;
  while (!small.empty()) {
    const Portion own = small.back();
    const Portion other = large.back();
    small.pop_back();
    large.pop_back();
    slots.push_back({own.id, other.id, static_cast<uint32_t>((own.amount << 32) / whole)});
    file({other.id, other.amount + own.amount - whole});
  }
  for (const Portion& exact : large) slots.push_back({exact.id, exact.id});
  return slots;
}

template <typename Element>
Digest digest_of(const std::vector<Element>& elements) {
  return digest({reinterpret_cast<const uint8_t*>(elements.data()), elements.size() * sizeof(Element)});
}

// Writes one pool's table into the idle buffer from `first` on, and notes the slots that change hands.
void install_slots(Tables& tables, uint32_t pool, std::span<const BackendId> slots, uint32_t first) {
  const LiveTable live = LiveTable::unpack(tables.live_table.get());
  const Stretch former = tables.slots_of(pool, live);
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    tables.maglev[1 - live.buffer][first + slot].set(slots[slot]);
    if (former.size == 0 && pool == 0)
      tables.maglev[live.buffer][slot].set(slots[slot]);  // The table before is read too.
    if (former.size != slots.size()) continue;            // FormerChoices keeps that table whole.
    const BackendId had = tables.maglev[live.buffer][former.first + slot].get();
    if (had != slots[slot]) tables.moves.note_slot(Moves::slot_for(pool, slot), had);
  }
  tables.pool_slots[1 - live.buffer][pool].set(Stretch{first, static_cast<uint32_t>(slots.size())}.pack());
}

}  // namespace

// At the configured sizes tracking is a third full, up to the 384 MiB that XDP can spare for it. The claims fill 11 of
// every 16 cells, which leaves room for a lost zone's beside those of the clients that have come back.
TableLayout::TableLayout(const FleetConfig& config)
    : tracking_buckets(std::clamp<uint64_t>(config.tracked_connections * 3 / TrackingBucket::ways, 1, 6 << 20)),
      claim_blocks(std::max<uint64_t>(256, config.fleet_connections * 16 / 11 / ClaimRow::ways / ClaimBlock::size)) {}

TableView TableLayout::view(std::span<uint8_t> memory) const { return view(memory, memory.subspan(claims_at())); }

TableView TableLayout::view(std::span<uint8_t> before_claims, std::span<uint8_t> claims) const {
  assert(before_claims.size() >= claims_at() && claims.size() >= claims_size());
  return {reinterpret_cast<Tables*>(before_claims.data()),
          reinterpret_cast<TrackingBucket*>(&before_claims[tracking_at()]),
          reinterpret_cast<ClaimBlock*>(claims.data())};
}

BuiltTable build_table(const SignedSet& set, const BuiltTable& before) {
  const Plans plans = plans_for(set);
  BuiltTable table{set.version,
                   build_maglev_of_size(plans.of_default.members, plans.of_default.size, set.load_weights)};
  table.load_serial = set.load_serial;
  table.is_by_load = !set.load_weights.empty();
  table.levelled = plans.levelled;
  std::vector<Digest> digests{digest_of(table.slots)};
  for (const auto& [name, plan] : plans.named) {
    std::shared_ptr<const PoolTable>& pool = table.pools[std::string(name)];
    if (const auto old = before.pools.find(std::string(name)); old != before.pools.end() && old->second->plan == plan) {
      pool = old->second;
    } else {
      const std::vector<BackendId> slots = build_maglev_of_size(plan.members, plan.size, set.load_weights);
      pool = std::make_shared<PoolTable>(plan, slots, digest_of(slots));
    }
    digests.push_back(pool->digest);
  }
  table.digest = digests.size() == 1 ? digests.front() : digest_of(digests);
  return table;
}

BuiltTable build_stopgap(const SignedSet& set, const Tables& tables, const Numbering<std::string>& pools) {
  const Plans plans = plans_for(set);
  const auto patched = [&](std::optional<uint32_t> pool, const PoolTable::Plan& plan) {
    return patch(live_slots(tables, pool), plan.members, plan.size);
  };
  BuiltTable table{set.version, patched(0, plans.of_default)};
  for (const auto& [name, plan] : plans.named)
    table.pools.emplace(name, std::make_shared<PoolTable>(plan, patched(pools.find(std::string(name)), plan)));
  return table;
}

void configure_tables(Tables& tables, const FleetConfig& config, const FlowKey& key, Ipv4 self) {
  const TableLayout layout(config);
  tables.key = key;
  tables.self = self;
  tables.tracking_buckets = layout.tracking_buckets;
  tables.claims.blocks = layout.claim_blocks;
  tables.udp.id_field = config.quic_server_id;
  for (const Ipv4 router : config.routers) tables.trusted.add(router);
  for (const Ipv4 balancer : config.balancers) tables.trusted.add(balancer);
  install_settings(tables, in_force(nullptr, config));
}

void install_settings(Tables& tables, const InForce& settings) {
  tables.service = settings.service;
  tables.opening = settings.opening;
  tables.mtu = settings.mtu;
}

void install_table(Tables& tables, const BuiltTable& table, const Numbering<std::string>& pools) {
  const uint32_t idle = 1 - LiveTable::unpack(tables.live_table.get()).buffer;
  for (Shared<uint64_t>& slots : tables.pool_slots[idle]) slots.set(0);
  install_slots(tables, 0, table.slots, 0);
  uint32_t first = Tables::max_slots;
  for (const auto& [name, pool] : table.pools) {
    if (const auto number = pools.find(name)) install_slots(tables, *number, pool->slots, first);
    first += pool->slots.size();
  }
  std::atomic_thread_fence(std::memory_order_release);
  const LiveTable live{static_cast<uint32_t>(table.version.counter), static_cast<uint32_t>(table.slots.size()), idle};
  tables.live_table.set(live.pack());
  tables.is_by_load.set(table.is_by_load ? 1 : 0);
}

// The default pool's slots are many, and are dealt as every release deals them.
void install_standby(Tables& tables, DoorIndex door, std::span<const Backend> accepting) {
  if (accepting.empty()) return;
  const Stretch stretch = tables.standby_of(door.pool);
  Shared<uint64_t>* cell = &tables.standby[door.value][stretch.first];
  if (door.pool == 0) {
    deal_by_weight(accepting, stretch.size,
                   [&](uint32_t slot, BackendId id) { cell[slot].set(StandbySlot{id, id}.pack()); });
  } else {
    for (const StandbySlot& slot : pair_by_weight(accepting, stretch.size)) (cell++)->set(slot.pack());
  }
}

}  // namespace hover
