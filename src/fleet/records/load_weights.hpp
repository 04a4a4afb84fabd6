// Weights that follow the members' load. They change too often for the store, so they are signed apart and expire.
#pragma once

#include "fleet/records/date.hpp"
#include "fleet/records/signed.hpp"

namespace hover {

struct LoadWeights {
  static constexpr std::string_view purpose = "Windhover: weights by load for one service\n";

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

}  // namespace hover
