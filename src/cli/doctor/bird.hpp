#pragma once

#include <string>

#include "fleet/set/services.hpp"

namespace hover {

// Whether routers know of the balancer on this host, going by its `metrics` (empty if it does not answer) and by the
// host's BIRD. Returns which do, or throws an Error that says why not.
[[nodiscard]] std::string check_announcement(const Services& services, const std::string& metrics);

// What a crash would cost with routers as slow as the balancer's `metrics` show. Empty if they are quick.
[[nodiscard]] std::string advise_on_bfd(const std::string& metrics);

// Whether this host drops packets for the addresses that BIRD announces and no service has. It must not send them back
// to the router, which would return them until their hop limit ran out.
[[nodiscard]] std::string check_unused_addresses(const Services& services);

}  // namespace hover
