// The one hop between a client and a backend. On the fleet's path it wraps the client's packets as a balancer does.
#include "lab/bench/upload_wire.hpp"
#include "bpf/frame.hpp"

using namespace hover;

extern "C" {
[[gnu::section(".rodata")]] extern const volatile lab::UploadWire constants = {};
}

extern "C" [[gnu::section("xdp")]] int carry(xdp_md* context) {
  if (context->ingress_ifindex == constants.backends_side) {
    return call<int>(BPF_FUNC_redirect, constants.clients_side, 0ULL);
  }
  if (constants.balancer != 0) {
    if (call<long>(BPF_FUNC_xdp_adjust_head, context, -int{tunnel_overhead}) != 0) return XDP_DROP;
    const Frame frame(context);
    uint8_t* outer = frame.begin + ethernet_size;
    if (outer + tunnel_overhead + 20 > frame.end) return XDP_DROP;
    __builtin_memcpy(frame.begin, frame.begin + tunnel_overhead, ethernet_size);
    write_outer_headers(outer, {constants.balancer}, {constants.backend}, {},
                        label_size + load16(outer + tunnel_overhead + 2));
    write_label(outer + outer_size, {}, true);
  }
  return call<int>(BPF_FUNC_redirect, constants.backends_side, 0ULL);
}
