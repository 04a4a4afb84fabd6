// The far end of a veth. It checks where a balancer sent each frame, turns it into the next flow's, and sends it back,
// so that frames circulate as fast as the core can take them.
#include "bpf/frame.hpp"
#include "lab/bench/draw.hpp"
#include "packet/checksum.hpp"
#include "packet/tunnel.hpp"

using namespace hover;
using namespace hover::lab;

// One program to jump to.
struct ProgramSlot {
  int (*type)[BPF_MAP_TYPE_PROG_ARRAY];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[sizeof(uint32_t)];
  int (*max_entries)[1];
};

extern "C" {

[[gnu::section(".maps")]] MappedValue loop_map;
[[gnu::section(".maps")]] ProgramSlot slot;
[[gnu::section(".maps")]] ProgramSlot slot_frags;

}  // extern "C"

namespace {

// Checks and counts a frame that a balancer has sent, and makes it the next flow's. False once the loop has stopped.
HOVER_INLINE bool renew(xdp_md* context) {
  auto* loop = only_value<Loop>(&loop_map);
  const Frame sent(context);
  const uint8_t* outer = sent.begin + ethernet_size;
  if (loop == nullptr || loop->running == 0 || outer + 29 > sent.end) return false;
  const uint32_t destination = load32(outer + 16);
  const auto balancers_mac = load<uint64_t>(sent.begin);
  if (call<long>(BPF_FUNC_xdp_adjust_head, context, is_labelled(outer[28]) ? tunnel_overhead : outer_size) != 0)
    return false;

  const Frame frame(context);
  uint8_t* ip = frame.begin + ethernet_size;
  if (frame.begin + frame_size > frame.end) return false;
  store(frame.begin, balancers_mac);  // It takes no frame that is for another card.
  store16(frame.begin + 12, ethertype_ipv4);
  loop->misplaced += destination == load32(ip + Draw::backend_at) ? 0 : 1;
  loop->draws[loop->forwarded++ % Loop::size].write(ip);
  return true;
}

// A frame that has only just been put into the loop is not yet in a tunnel, and is not counted.
HOVER_INLINE int renew_and_jump(xdp_md* context, ProgramSlot& balancer) {
  const Frame frame(context);
  const bool is_new = frame.end - frame.begin == frame_size;
  if (is_new || renew(context)) call<long>(BPF_FUNC_tail_call, context, &balancer, 0U);
  return XDP_DROP;
}

}  // namespace

extern "C" {

[[gnu::section("xdp")]] int reflect(xdp_md* context) { return renew(context) ? XDP_TX : XDP_DROP; }

// These hand the frame to the balancer on the same end of the veth. A program can jump only to one of its own kind.
[[gnu::section("xdp")]] int feed(xdp_md* context) { return renew_and_jump(context, slot); }
[[gnu::section("xdp.frags")]] int feed_frags(xdp_md* context) { return renew_and_jump(context, slot_frags); }

// For a balancer that rewrites the destination in the kernel's stack, and so needs a right checksum and MAC address.
// Its choice of backend is its own secret, so this checks only that it made one.
[[gnu::section("xdp")]] int reflect_nat(xdp_md* context) {
  auto* loop = only_value<Loop>(&loop_map);
  const Frame frame(context);
  uint8_t* ip = frame.begin + ethernet_size;
  if (loop == nullptr || loop->running == 0 || frame.begin + frame_size > frame.end) return XDP_DROP;
  loop->misplaced += load32(ip + 16) == service_address.value ? 1 : 0;
  store32(frame.begin + 2, load32(frame.begin + 8));
  loop->draws[loop->forwarded++ % Loop::size].write(ip);
  store32(ip + 16, service_address.value);
  ip[8] = 64;
  seal_ipv4_header(ip, 20);
  return XDP_TX;
}

// The floor: it encapsulates as a balancer must, but decides nothing and reads the answer from the payload.
[[gnu::section("xdp")]] int forward_barely(xdp_md* context) {
  if (call<long>(BPF_FUNC_xdp_adjust_head, context, -outer_size) != 0) return XDP_DROP;
  const Frame frame(context);
  uint8_t* outer = frame.begin + ethernet_size;
  if (frame.begin + outer_size + frame_size > frame.end) return XDP_DROP;
  store16(frame.begin + 12, ethertype_ipv4);
  write_outer_headers(outer, {}, {load32(outer + outer_size + Draw::backend_at)}, {}, frame_size - ethernet_size);
  return XDP_TX;
}

// The harness's own cost.
[[gnu::section("xdp")]] int do_nothing([[maybe_unused]] xdp_md* context) { return XDP_TX; }

}  // extern "C"
