// The XDP programs that network devices hold. One stays attached after the process that attached it has gone.
#pragma once

#include <cstdint>
#include <string>

namespace hover {

struct AttachedXdp {
  uint32_t id = 0;       // Zero if the device holds no program.
  bool generic = false;  // It runs above the driver, on packets that the kernel has already made buffers for.
};

[[nodiscard]] AttachedXdp attached_xdp(unsigned device_index);

// Empty without CAP_SYS_ADMIN.
[[nodiscard]] std::string program_name(uint32_t id);
[[nodiscard]] uint32_t program_id(int program_fd);

// Replaces the program in the device's driver in one step. Throws Error if the driver refuses.
void attach_native_xdp(unsigned device_index, int program_fd);

void detach_xdp(unsigned device_index, AttachedXdp program);

}  // namespace hover
