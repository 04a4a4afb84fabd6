#pragma once

#include "gate/claims/connection_table.hpp"

namespace hover::upgrade {

// A page for a balancer of 0.6.1. That knows 31 bits of each hash, and is told how each such claim now stands.
[[nodiscard]] ClaimPage short_page_after(const ConnectionTable& table, const ClaimCursor& cursor,
                                         size_t room = ClaimPage::max_claims);

}  // namespace hover::upgrade
