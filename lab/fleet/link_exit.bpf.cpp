// Takes clients' packets off the tunnel's device into a ring. That spares each a system call, holds far more than the
// device can, and leaves the device's own queue to control traffic. Some are taken sooner, as they leave their host.
#include <linux/pkt_cls.h>

#include "bpf/frame.hpp"
#include "lab/fleet/link_exit.hpp"

using namespace hover;
using namespace hover::lab;

extern "C" {

[[gnu::section(".maps")]] PerCpuValue scratch;
[[gnu::section(".maps")]] RingBuffer leaving;

}  // extern "C"

namespace {

// A copy of a tunnelled packet that starts `at` bytes into the frame, or null for any other.
HOVER_INLINE uint8_t* copy_tunnelled(__sk_buff* context, uint32_t at, uint64_t& size) {
  auto* packet = only_value<uint8_t>(&scratch);
  size = context->len - at;
  asm volatile("" : "+r"(size));  // Older verifiers learn a bound only from a comparison of this very register.
  if (packet == nullptr || size > link_exit_room || context->gso_size != 0) return nullptr;
  asm volatile("" : "+r"(size));
  if (size <= outer_size) return nullptr;
  if (call<long>(BPF_FUNC_skb_load_bytes, context, at, packet, size) != 0) return nullptr;
  // The kernel has yet to finish a checksum that a socket asked for.
  return is_client_traffic(packet) && load16(packet + outer_size - 2) == 0 ? packet : nullptr;
}

HOVER_INLINE bool keep(uint8_t* packet, uint64_t size) {
  return call<long>(BPF_FUNC_ringbuf_output, &leaving, packet, size, uint64_t{BPF_RB_NO_WAKEUP}) == 0;
}

}  // namespace

extern "C" {

// On the tunnel's device, which counts what this drops.
[[gnu::section("tc")]] int take_leaving(__sk_buff* context) {
  uint64_t size = 0;
  uint8_t* packet = copy_tunnelled(context, 0, size);
  if (packet == nullptr) return TC_ACT_OK;
  return keep(packet, size) ? TC_ACT_STOLEN : TC_ACT_SHOT;
}

// On the fabric's end of a backend's veth. What is passed on, here and below, takes the fabric's routes.
[[gnu::section("tc")]] int take_reply(__sk_buff* context) {
  uint64_t size = 0;
  uint8_t* packet = copy_tunnelled(context, ethernet_size, size);
  return packet != nullptr && !is_labelled(packet[outer_size]) && keep(packet, size) ? TC_ACT_STOLEN : TC_ACT_OK;
}

// On that of a balancer whose backends are all elsewhere. The observer wants only packets that a router has marked,
// which changes their hop limit. A flood's have no mark.
[[gnu::section("tc")]] int take_unmarked(__sk_buff* context) {
  constexpr uint8_t usual_hops = 64;
  uint64_t size = 0;
  uint8_t* packet = copy_tunnelled(context, ethernet_size, size);
  if (packet == nullptr || !is_labelled(packet[outer_size])) return TC_ACT_OK;
  const uint8_t* inner = packet + tunnel_overhead;
  const bool to_backend = packet[17] >= 128;
  const uint8_t hops = inner[0] >> 4 == 4 ? inner[8] : inner[7];
  return to_backend && hops == usual_hops && keep(packet, size) ? TC_ACT_STOLEN : TC_ACT_OK;
}

}  // extern "C"
