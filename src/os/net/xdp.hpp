// The XDP programs that network devices hold. One stays attached after the process that attached it has gone.
#pragma once

#include <cstdint>

#include "os/bpf.hpp"

namespace hover {

struct AttachedXdp {
  uint32_t id = 0;       // Zero if the device holds no program.
  bool generic = false;  // It runs above the driver, on packets that the kernel has already made buffers for.
};

[[nodiscard]] AttachedXdp attached_xdp(unsigned device_index);

// Replaces the program in the device's driver in one step. If the driver refuses, throws an Error with its
// words. That is never a shortage, though some drivers say ENOMEM of a host with too many cores.
void attach_native_xdp(unsigned device_index, int program_fd);

void detach_xdp(unsigned device_index, AttachedXdp program);

// Whether the driver now sends the frames that XDP redirects to this device. Linux says so only from 6.3 on.
[[nodiscard]] bool sends_for_other_devices(unsigned device_index);

}  // namespace hover
