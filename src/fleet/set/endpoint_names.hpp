#pragma once

#include <span>

#include "fleet/set/backend_set.hpp"

namespace hover {

// An alias prints as a token, such as "@e1c4a907", since most code knows no more of an endpoint. Text that is for
// people passes through this on its way out, and gets "10.1.0.7/mqtt" instead. Names need no escaping in JSON. `set`
// may be null. `others` are those that it may lack, such as a refused request's.
[[nodiscard]] std::string name_endpoints(std::string text, const SignedSet* set, std::span<const Endpoint> others = {});

}  // namespace hover
