// The weighted Maglev table, which places new connections.
//
// Every node must build the same table from the same set, so all of this is integer arithmetic:
//  - Active backends take turns in the order of their addresses.
//  - h is SipHash-1-3 of the address as four little-endian bytes, with an all-zero key. The backend's preferences start
//    at slot (h >> 32) % size and step by (h & 0xffffffff) % (size - 1) + 1.
//  - Each round adds a backend's weight to its credit, which starts at 0. If that reaches the greatest weight, it pays
//    that much and takes the first free slot among its preferences. The rounds end as the last slot is taken.
#pragma once

#include <span>
#include <vector>

#include "fleet/backend_set.hpp"

namespace hover {

inline constexpr uint32_t usual_least_slots = 65'521;

// One backend's part in filling a table.
struct MaglevTurn {
  BackendId id = {};
  uint32_t offset = 0;
  uint32_t skip = 1;
  uint32_t weight = 1;
};

// Fills a table of a prime `size` in the order given.
[[nodiscard]] std::vector<BackendId> fill_maglev(std::span<const MaglevTurn> turns, uint32_t size);

// The first of 65,521, 262,139 and 1,048,573 that gives the lightest active backend 50 slots, or else the last. A lower
// `least_size` allows 61, 251, 1,021, 4,093 and 16,381 too. A size with `enough_each` for every backend ends the
// search.
[[nodiscard]] uint32_t maglev_size(std::span<const Backend> backends, uint32_t least_size,
                                   uint32_t enough_each = UINT32_MAX);

// The table of the active backends, of maglev_size(), or an empty one if there are none.
// `factors`, by id, multiply the weights. They have no say in the size, since a new size would move every slot.
[[nodiscard]] std::vector<BackendId> build_maglev(std::span<const Backend> backends,
                                                  uint32_t least_size = usual_least_slots,
                                                  std::span<const uint16_t> factors = {},
                                                  uint32_t enough_each = UINT32_MAX);

// Throws Error if, with every member active, the lightest would get too few slots for its share to be honoured.
void check_weights(std::span<const Backend> backends);

}  // namespace hover
