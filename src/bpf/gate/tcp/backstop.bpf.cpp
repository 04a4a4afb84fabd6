// SPDX-License-Identifier: MIT OR GPL-2.0
// While replies take the host's own routes, this drops any that would not meet the gate first on its device. It is
// a netfilter hook, since only that sees every device's packets, and those of a device that is yet to be made.
// See daemon/gate/host/direct_replies.hpp.
#include "bpf/gate/tcp/backstop.hpp"

#include "bpf/gate/own_calls/local_map.hpp"
#include "bpf/gate/tcp/kernel_types.hpp"

// NOLINTBEGIN(readability-identifier-naming)
struct bpf_prog_aux {
  uint32_t id;
};
struct bpf_prog {
  bpf_prog_aux* aux;
};
struct bpf_mprog_fp {
  bpf_prog* prog;
};
struct bpf_mprog_entry {
  bpf_mprog_fp fp_items[1];
};
struct net_device {
  int ifindex;
  bpf_mprog_entry* tcx_egress;
};
struct lwtunnel_state {
  uint16_t flags;
};
struct dst_entry {
  net_device* dev;
  struct xfrm_state* xfrm;
  lwtunnel_state* lwtstate;
};
struct sk_buff {
  unsigned long _skb_refdst;
  uint8_t* data;
};
struct bpf_nf_ctx {
  const struct nf_hook_state* state;
  sk_buff* skb;
};
struct in6_addr {
  uint32_t words[4];
};
// NOLINTEND(readability-identifier-naming)

extern "C" {
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";
[[gnu::section(".maps")]] MappedValue state_map;
}

namespace hover {
namespace {

constexpr int refuse = 0;  // NF_DROP. TCP takes it for a loss.
constexpr int accept = 1;

HOVER_INLINE bool is_enveloped(const dst_entry* route) {
  constexpr uint16_t adds_headers = 1 | 4;  // LWTUNNEL_STATE_OUTPUT_REDIRECT and LWTUNNEL_STATE_XMIT_REDIRECT
  if (HOVER_HAS(route->xfrm) && HOVER_FIELD(route->xfrm) != nullptr) return true;
  const lwtunnel_state* tunnel = HOVER_FIELD(route->lwtstate);
  return tunnel != nullptr && (HOVER_FIELD(tunnel->flags) & adds_headers) != 0;
}

HOVER_INLINE bool is_guarded(const net_device* device, const BackstopState& state) {
  const bpf_mprog_entry* programs = HOVER_FIELD(device->tcx_egress);
  if (programs == nullptr) return false;
  const bpf_prog* first = HOVER_FIELD(programs->fp_items[0].prog);
  const bpf_prog_aux* about = HOVER_FIELD(first->aux);
  const uint32_t id = HOVER_FIELD(about->id);
  return id == state.guards[0] || id == state.guards[1];
}

HOVER_INLINE Address source_of(const sk_buff* packet) {
  const uint8_t* ip = HOVER_FIELD(packet->data);
  const auto words_at = [&](uint32_t at) __attribute__((always_inline)) -> const volatile uint32_t* {
    return detail::struct_around<in6_addr>(ip + at)->words;
  };
  const volatile uint32_t* header = words_at(0);
  if (const uint32_t source = header[3]; (header[0] & 0xf0) == 0x40)
    return Address::from_ipv4(reinterpret_cast<const uint8_t*>(&source));
  const volatile uint32_t* source = words_at(8);
  return {source[0] | uint64_t{source[1]} << 32, source[2] | uint64_t{source[3]} << 32};
}

}  // namespace
}  // namespace hover

extern "C" [[gnu::section("netfilter")]] int hover_backstop(bpf_nf_ctx* context) {
  using namespace hover;
  constexpr uint32_t loopback_index = 1;
  auto* state = only_value<BackstopState>(&state_map);
  const auto* packet = detail::struct_around<sk_buff>(context->skb);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): its lowest bit is a flag.
  const auto* route =
      detail::struct_around<dst_entry>(reinterpret_cast<void*>(HOVER_FIELD(packet->_skb_refdst) & ~1UL));
  const net_device* device = HOVER_FIELD(route->dev);
  const bool is_hidden = is_enveloped(route);
  if (state == nullptr || (!is_hidden && is_guarded(device, *state))) return accept;
  const auto index = static_cast<uint32_t>(HOVER_FIELD(device->ifindex));
  if (index == loopback_index || index == state->own_device.get() || !is_local(source_of(packet))) return accept;
  is_hidden ? state->is_enveloped.set(1) : state->refused.set(index);
  return refuse;
}
