#pragma once

#include "balancer/claims/claim_store.hpp"
#include "fleet/messages/claim_changes.hpp"

namespace hover::upgrade {

// Calls `take(change)` for what a gate of 0.6.1 says in a page. It says how each claim stands, and may say so twice.
void read_short_page(const ClaimPage& page, const ClaimStore& store, Holder holder, auto take) {
  const auto key_of = [](Claim claim) {
    return claim.is_whole_bucket() ? ClaimKey::of_bucket(claim.bucket()) : short_key({uint64_t{claim.bits} << 32});
  };
  for (const Claim claim : page.held) store.prefetch(key_of(claim));
  for (const Claim claim : page.held) {
    bool is_held = false;
    store.for_each_holder(key_of(claim), [&](Holder one) { is_held = is_held || one == holder; });
    if (!is_held) take(ClaimChange{key_of(claim)});
  }
  for (const Claim claim : page.released) take(ClaimChange{key_of(claim), {}, ClaimChange::Kind::remove});
}

}  // namespace hover::upgrade
