#pragma once

#include "fleet/fleet_config.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover {

// The set as the controllers would sign it, for tests and benchmarks that have none. It has `config`'s service, if
// there is one. Each entry's `changed_at` serves as its date.
[[nodiscard]] SharedSet sign_set(const BackendSet& set, const SigningKey& key, const FleetConfig& config = {},
                                 Level level = current_level);

}  // namespace hover
