// What a balancer and a gate on one host know each other's parts by.
#pragma once

#include <cstdint>

namespace hover {

inline constexpr const char* service_device = "hover-in";
inline constexpr uint16_t gate_filter_priority = 6080;
inline constexpr uint16_t divert_filter_priority = 6083;
inline constexpr uint16_t floating_filter_priority = 6085;

}  // namespace hover
