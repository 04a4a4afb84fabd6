// Weights that follow the members' load. They change too often for the store, so they are signed apart and expire.
#pragma once

#include "fleet/base/time.hpp"
#include "fleet/records/date.hpp"
#include "fleet/records/signed.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover {

struct LoadWeights {
  static constexpr std::string_view purpose = "Windhover: weights by load for one service\n";

  // Each multiplies its member's own weight.
  static constexpr uint16_t neutral = 64;
  static constexpr uint16_t starting = neutral / 16;  // Where a slow start begins.
  static constexpr uint16_t most = neutral * 8;       // More would scatter a backend's claims, and aim a flood at it.

  static constexpr Duration least_gap = 8s;           // As long as copies of a SYN may be in flight.
  static constexpr Duration period = least_gap + 1s;  // So that a balancer that took the last ones late catches up.
  static constexpr Duration life = 30s;

  std::string service;
  uint64_t counter = 0;           // Of the version that the ids are from.
  Date date;                      // Later weights replace earlier ones.
  uint32_t life_ms = 0;           // From when a node first has them. After that the members' own weights hold again.
  std::vector<uint16_t> weights;  // By id.

  friend bool operator==(const LoadWeights&, const LoadWeights&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.service);
    field(2, self.counter);
    field(3, self.date);
    field(4, self.life_ms);
    field(5, self.weights, max_backends);
  }
};

// One datagram's worth of an encoded Signed<LoadWeights>.
struct WeightsPart {
  static constexpr size_t max_size = 1100;

  Date date;
  uint8_t index = 0;
  uint8_t count = 0;
  Bytes bytes;

  static void fields(auto& self, auto& field) {
    field(1, self.date);
    field(2, self.index);
    field(3, self.count);
    field(4, self.bytes, max_size);
  }
};

[[nodiscard]] std::vector<WeightsPart> signed_parts(const LoadWeights& weights, const SigningKey& key);

// Caps need them too, so that a SYN finds the few backends that have room.
[[nodiscard]] bool needs_load_weights(const SignedSet& set);

// For a member that has joined since the weights were signed.
[[nodiscard]] uint16_t weight_for_newcomers(const Policy& policy);

}  // namespace hover
