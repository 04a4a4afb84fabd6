#pragma once

#include <compare>
#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include "fleet/channel/crypto.hpp"
#include "fleet/set/endpoint.hpp"
#include "fleet/set/level.hpp"
#include "fleet/set/policy.hpp"
#include "fleet/set/service_settings.hpp"

namespace hover {

enum class BackendState : uint8_t {
  active,     // Gets new connections.
  draining,   // Keeps its connections until they close or the deadline passes.
  leaving,    // Draining, and to be removed once it is empty.
  removed,    // Left with no connections. Its id can be used again.
  abandoned,  // Left while clients may still carry its id, which is therefore used again last of all.
};
constexpr BackendState last_of(BackendState /*tag*/) { return BackendState::abandoned; }

[[nodiscard]] const char* to_string(BackendState state);

inline constexpr uint16_t max_weight = 1000;

struct Backend {
  BackendId id = {};
  Ipv4 address;         // For an endpoint, its alias.
  uint16_t weight = 1;  // From 1 to max_weight.
  BackendState state = BackendState::active;
  uint64_t drain = 0;  // While draining or leaving: names this drain and its deadline (fleet/set/drain.hpp). Else 0.
  uint64_t changed_at = 0;  // The set's counter when this entry last changed.

  [[nodiscard]] bool is_member() const { return state < BackendState::removed; }
  friend bool operator==(const Backend&, const Backend&) = default;
};

[[nodiscard]] uint64_t total_weight(std::span<const Backend> backends);

// Names one backend set. Versions are ordered by epoch, then counter; the default is older than every real one.
struct Version {
  uint64_t epoch = 0;    // Rises when the store takes in a backup or a lost copy.
  uint64_t counter = 0;  // Rises with every change.
  Digest content{};

  static void fields(auto& self, auto& field) {
    field(1, self.epoch);
    field(2, self.counter);
    field(3, self.content);
  }

  friend bool operator==(const Version&, const Version&) = default;
  friend std::weak_ordering operator<=>(const Version& left, const Version& right) {
    return std::tie(left.epoch, left.counter) <=> std::tie(right.epoch, right.counter);
  }
};

// What is decided for the whole fleet at once.
struct FleetSettings {
  bool stamps = true;
  uint64_t changed_at = 0;

  friend bool operator==(const FleetSettings&, const FleetSettings&) = default;
};

// The fleet's members and former members. `backends[i].id` is i, and an address has at most one entry that is a
// member. An entry that no backend has had is no member, and has no address.
struct BackendSet {
  uint64_t epoch = 1;
  uint64_t counter = 0;
  FleetSettings settings;
  std::vector<Backend> backends;

  // The member at `address`, or else its latest former entry, or else null.
  [[nodiscard]] const Backend* find(Ipv4 address) const;
  friend bool operator==(const BackendSet&, const BackendSet&) = default;
};

struct SignedCopy;
using SharedEndpoint = std::shared_ptr<const Endpoint>;

// The fleet, as a version that the controllers signed has it. It is immutable, and may be shared between threads.
struct SignedSet {
  BackendSet set;
  Version version;
  std::optional<ServiceSettings> service;
  std::set<BackendId> held;                 // Members whose drains turned up late, and reset nothing.
  std::map<BackendId, BackendId> kept_ids;  // By member: the id that its gate stamps with, if that is not its own.
  bool is_overfull = false;                 // A member's id is another's too, or a later holder's that has left.
  std::shared_ptr<const SignedCopy> copy;   // What it was read from.
  absl::flat_hash_map<Ipv4, SharedEndpoint> endpoints;  // By alias, for each of `set.backends` that has one.
  Policy policy;
  std::vector<MemberTerms> terms;      // By id. Those beyond its end have the defaults.
  SharedServices services;             // Null until the default service has settings. Act on in_force().
  bool has_clashing_services = false;  // A join has left no room for a listener or a service, so it is not listed.
  SharedFormerDoors former_doors = std::make_shared<FormerDoors>();
  Level level = 0;
  std::map<std::string, uint32_t, std::less<>> table_sizes;  // By pool: the least slots, if the records give any.
  // A balancer adds these two for the builder of its table.
  std::vector<uint16_t> load_weights;  // By id, or empty.
  uint32_t load_serial = 0;            // Rises whenever they change.

  // Whether no node runs the last release, or can go back to it.
  [[nodiscard]] bool is_upgrade_finished() const { return level >= current_level; }
  [[nodiscard]] const MemberTerms& terms_of(BackendId member) const;
  // Null for a host, and for an alias of which there is no record.
  [[nodiscard]] SharedEndpoint endpoint_of(Ipv4 member) const;
  // Where packets for a present or former member go. None for an alias of which there is no record.
  [[nodiscard]] Ipv4 node_of(Ipv4 member) const;
  [[nodiscard]] BackendId stamped_id(BackendId member) const {
    const auto kept = kept_ids.find(member);
    return kept != kept_ids.end() ? kept->second : member;
  }
};
using SharedSet = std::shared_ptr<const SignedSet>;

}  // namespace hover
