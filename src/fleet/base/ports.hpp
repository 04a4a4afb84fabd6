#pragma once

#include <cstdint>

#include "packet/tunnel.hpp"

namespace hover {

// Every node binds these on its own address, beside data_port.
inline constexpr uint16_t control_port = 6081;
inline constexpr uint16_t api_port = 6082;
inline constexpr uint16_t metrics_port = 6083;

}  // namespace hover
