#include "fleet/in_force.hpp"

namespace hover {

InForce in_force(const SignedSet* /*set*/, const FleetConfig& config) {
  return {config.service, config.service, config.drain_deadline, config.mtu};
}

}  // namespace hover
