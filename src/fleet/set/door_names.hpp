// Which service a door is of, for people.
#pragma once

#include "fleet/messages/checkup.hpp"
#include "fleet/set/services.hpp"

namespace hover {

// Empty for the default service, so that a fleet with only that one never shows a name. A door that `services` lack
// gets a number, since no two doors may look alike.
[[nodiscard]] std::string service_name_at(const Services& services, Door door);

// Such as "service media, IPv6 port 443: no server listens".
[[nodiscard]] std::vector<std::string> describe_each(const std::vector<Ailment>& ailments, const Services& services);

}  // namespace hover
