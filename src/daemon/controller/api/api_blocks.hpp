#pragma once

#include <boost/json.hpp>

#include "fleet/set/backend_set.hpp"

namespace hover {

// The blocks that hold an address at that time, as `GET /v1/blocks` lists them.
[[nodiscard]] boost::json::value blocks_of(const Address& address, const SharedSet& set, uint64_t unix_s);

}  // namespace hover
