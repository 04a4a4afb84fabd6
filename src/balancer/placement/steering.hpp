// The control thread's side of the tables that packets are decided by.
#pragma once

#include <map>

#include "balancer/placement/numbering.hpp"
#include "fleet/set/in_force.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Where the tables lie in one block of memory.
struct TableLayout {
  explicit TableLayout(const FleetConfig& config);

  [[nodiscard]] static size_t tracking_at() { return sizeof(Tables); }
  [[nodiscard]] size_t claims_at() const { return tracking_at() + tracking_buckets * sizeof(TrackingBucket); }
  [[nodiscard]] size_t claims_size() const { return claim_blocks * sizeof(ClaimBlock); }
  [[nodiscard]] size_t size() const { return claims_at() + claims_size(); }

  // `memory` has size() bytes, is aligned to 64, and is zeroed or in use with this layout.
  [[nodiscard]] TableView view(std::span<uint8_t> memory) const;
  // The same, in the two parts that XDP has.
  [[nodiscard]] TableView view(std::span<uint8_t> before_claims, std::span<uint8_t> claims) const;

  uint32_t tracking_buckets;
  uint32_t claim_blocks;
};

// The Maglev table of a pool other than the default one.
struct PoolTable {
  // All that it is built from.
  struct Plan {
    std::vector<Backend> members;
    std::vector<uint16_t> load_weights;  // Of those members.
    uint32_t size = 0;

    friend bool operator==(const Plan&, const Plan&) = default;
  };

  Plan plan;
  std::vector<BackendId> slots;
  Digest digest{};
};

// Every pool's Maglev table, and the set that they are for.
struct BuiltTable {
  Version version;
  std::vector<BackendId> slots;  // The default pool's.
  Digest digest{};
  uint32_t load_serial = 0;
  bool is_by_load = false;
  std::vector<bool> levelled;  // By id, or empty: whether its share is meant to depart from its weight.
  std::map<std::string, std::shared_ptr<const PoolTable>> pools;
};

// Takes up to a tenth of a second, so the daemon calls it on a thread of its own. Named pools that have not
// changed keep their tables from `before`.
[[nodiscard]] BuiltTable build_table(const SignedSet& set, const BuiltTable& before = {});

// The live table, patched to the set's weights at a small part of the cost. Most flows keep their backends, but the
// rest go elsewhere than by build_table(). It has no digest.
[[nodiscard]] BuiltTable build_stopgap(const SignedSet& set, const Tables& tables, const Numbering<std::string>& pools);

// Writes what never changes and the settings of a node without a set, and trusts the configured routers and balancers.
void configure_tables(Tables& tables, const FleetConfig& config, const FlowKey& key, Ipv4 self);

void install_settings(Tables& tables, const InForce& settings);

// Fills the idle buffer, then swaps.
void install_table(Tables& tables, const BuiltTable& table, const Numbering<std::string>& pools = {0, 0});

// Shares a door's standby slots among `accepting` by weight.
void install_standby(Tables& tables, DoorIndex door, std::span<const Backend> accepting);

}  // namespace hover
