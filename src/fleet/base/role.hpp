#pragma once

#include <cstdint>

namespace hover {

enum class Role : uint8_t { balancer, gate, controller, router };
constexpr Role last_of(Role /*tag*/) { return Role::router; }

}  // namespace hover
