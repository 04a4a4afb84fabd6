// BPF filters on a device's traffic-control hooks. A filter stays there after this process has gone.
#pragma once

#include <cstdint>
#include <vector>

#include "os/fd.hpp"

namespace hover {

enum class Side : uint8_t { ingress, egress };

struct FilterPlace {
  unsigned device_index;
  Side side;
  uint16_t priority;  // Filters of a lower one see packets first.
};

// Replaces the filter that is there in one step. Throws Error if the kernel refuses.
void attach_filter(const FilterPlace& place, int program_fd);

// Whether the device has a plain `ingress` qdisc. That has one list of filters, which sees only what comes in.
[[nodiscard]] bool lacks_egress_hook(unsigned device_index);

// The id of the program there, or 0. Throws Error if the kernel cannot say.
[[nodiscard]] uint32_t attached_filter(const FilterPlace& place);

void detach_filter(const FilterPlace& place);

// Whether a filter of a lower priority sees packets first. Any verdict of that one's keeps them from this place.
[[nodiscard]] bool has_filter_before(const FilterPlace& place);

// Runs the program before all others on that side, for as long as the descriptor is open (tcx, of Linux 6.6).
[[nodiscard]] Fd run_before_filters(const FilterPlace& place, int program_fd);

// The ids of the programs that run before every filter on that side, in their order.
[[nodiscard]] std::vector<uint32_t> programs_before_filters(const FilterPlace& place);

}  // namespace hover
