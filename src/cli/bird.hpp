#pragma once

#include <string>

#include "packet/address.hpp"

namespace hover {

// Whether routers know of the balancer on this host, going by its `metrics` (empty if it does not answer) and by the
// host's BIRD. Returns which do, or throws an Error that says why not.
[[nodiscard]] std::string check_announcement(const Service& service, const std::string& metrics);

}  // namespace hover
