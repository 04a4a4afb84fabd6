// The weighted Maglev table, which places new connections.
//
// Every node must build the same table from the same set, so all of this is integer arithmetic:
//  - Active backends take turns in the order of their addresses.
//  - h is SipHash-1-3 of the address as four little-endian bytes, with an all-zero key. The backend's preferences start
//    at slot (h >> 32) % size and step by (h & 0xffffffff) % (size - 1) + 1.
//  - Each round adds a backend's weight to its credit, which starts at 0. If that reaches the greatest weight, it pays
//    that much and takes the first free slot among its preferences. The rounds end as the last slot is taken.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "fleet/set/backend_set.hpp"

namespace hover {

inline constexpr uint32_t usual_least_slots = 65'521;
inline constexpr uint32_t slots_of_named_pools = 2U << 20;  // All together.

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

// The table of the active backends, or an empty one if there are none. `size` is one that maglev_size() can give.
// `factors`, by id, multiply the weights. They have no say in the size, since a new size would move every slot.
[[nodiscard]] std::vector<BackendId> build_maglev_of_size(std::span<const Backend> backends, uint32_t size,
                                                          std::span<const uint16_t> factors = {});
// The same, of maglev_size().
[[nodiscard]] std::vector<BackendId> build_maglev(std::span<const Backend> backends,
                                                  uint32_t least_size = usual_least_slots,
                                                  std::span<const uint16_t> factors = {});

using MembersByPool = std::map<std::string_view, std::vector<Backend>>;
[[nodiscard]] MembersByPool members_by_pool(const SignedSet& set);

// The size of each pool's table, which is at least what the set has kept for it. If the named pools' do not fit, they
// keep none, and those with the most slots for each backend get fewer.
using TableSizes = std::map<std::string_view, uint32_t>;
[[nodiscard]] TableSizes maglev_sizes(const SignedSet& set, const MembersByPool& pools);

// A new size moves every slot. These are the sizes that `after` must keep, so that no table shrinks.
[[nodiscard]] TableSizes sizes_to_keep(const SignedSet& before, const SignedSet& after);

// Throws Error if, with every member of this pool active, the lightest would get too few slots for its share to be
// honoured.
void check_weights(std::span<const Backend> backends);
// The same for each pool, given the room that the others leave. A change that needs no more room is not refused it.
void check_weights(const SignedSet& before, const SignedSet& after);

}  // namespace hover
