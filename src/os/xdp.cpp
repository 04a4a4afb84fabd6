#include "os/xdp.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_link.h>

#include <cstring>

#include "os/fd.hpp"

namespace hover {
namespace {

bpf_prog_info describe_program(int program_fd) {
  bpf_prog_info info{};
  uint32_t size = sizeof info;
  checked(bpf_obj_get_info_by_fd(program_fd, &info, &size), "describe a BPF program");
  return info;
}

}  // namespace

AttachedXdp attached_xdp(unsigned device_index) {
  bpf_xdp_query_opts held;
  std::memset(&held, 0, sizeof held);  // libbpf reads the padding too.
  held.sz = sizeof held;
  checked(bpf_xdp_query(static_cast<int>(device_index), 0, &held), "ask for a device's XDP program");
  return held.skb_prog_id != 0 ? AttachedXdp{held.skb_prog_id, true} : AttachedXdp{held.drv_prog_id};
}

std::string program_name(uint32_t id) {
  const Fd program(bpf_prog_get_fd_by_id(id));
  return program ? describe_program(program.get()).name : "";
}

uint32_t program_id(int program_fd) { return describe_program(program_fd).id; }

void attach_native_xdp(unsigned device_index, int program_fd) {
  checked(bpf_xdp_attach(static_cast<int>(device_index), program_fd, XDP_FLAGS_DRV_MODE, nullptr),
          "run XDP in the device's driver");
}

void detach_xdp(unsigned device_index, AttachedXdp program) {
  const uint32_t mode = program.generic ? XDP_FLAGS_SKB_MODE : XDP_FLAGS_DRV_MODE;
  checked(bpf_xdp_detach(static_cast<int>(device_index), mode, nullptr), "remove the XDP program");
}

}  // namespace hover
