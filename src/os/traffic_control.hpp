// BPF filters on a device's traffic-control hooks. A filter stays there after this process has gone.
#pragma once

#include <cstdint>

namespace hover {

enum class Side : uint8_t { ingress, egress };

// Filters of a lower `priority` see packets first. Throws Error if this one is taken.
void attach_filter(unsigned device_index, Side side, uint16_t priority, int program_fd);

// Removes the BPF filters of that priority from both sides of every device.
void detach_filters(uint16_t priority);

}  // namespace hover
