// XDP's search of packet/balancer/claims/claim_cells.hpp.
#pragma once

#include "bpf/balancer/tables_map.hpp"
#include "packet/balancer/tables.hpp"

// The verifier lets a program reach only 512 MiB of one value, so each block is a value of its own. The loader says how
// many there are.
struct ClaimBlocks {
  int (*type)[BPF_MAP_TYPE_ARRAY];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[sizeof(hover::ClaimBlock)];
  int (*max_entries)[1];
  int (*map_flags)[BPF_F_MMAPABLE];
};

extern "C" {
[[gnu::section(".maps")]] ClaimBlocks claims_map;  // NOLINT(misc-definitions-in-headers)
}

namespace hover {

struct XdpClaims {
  const Tables* fixed;

  [[nodiscard]] HOVER_INLINE const Tables& tables() const { return *fixed; }
  [[nodiscard]] HOVER_INLINE static const ClaimBlock* claim_block(uint32_t index) {
    return call<const ClaimBlock*>(BPF_FUNC_map_lookup_elem, &claims_map, &index);
  }
};

}  // namespace hover

// Returns a ClaimCell. It is global, so the verifier checks it once.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] uint64_t hover_find_claim(uint64_t hash) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  return tables != nullptr ? search_claims(XdpClaims{tables}, {hash}).word : ClaimCell::unknown;
}
