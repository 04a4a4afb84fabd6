// Runs packet/balancer/floods/sampler.hpp in XDP.
#pragma once

#include "bpf/balancer/tables_map.hpp"
#include "bpf/frame.hpp"
#include "packet/balancer/tables.hpp"
#include "packet/tunnel.hpp"

// It is global, so that the verifier checks it once.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_observe(xdp_md* context, uint32_t packet_at, uint32_t number, uint32_t fate,
                                               uint32_t backend) {
  using namespace hover;
  auto* tables = only_value<Tables>(&tables_map);
  if (tables == nullptr) return 0;
  const uint64_t length = call<uint64_t>(BPF_FUNC_xdp_get_buff_len, context) - packet_at;
  const Frame frame(context);
  observe(
      tables->sampler, tables->tap, number, static_cast<Fate>(fate), backend_id(backend),
      frame.begin + bounded(packet_at, ethernet_size + tunnel_overhead + 1), frame.end, length,
      [&](uint8_t* to, uint64_t size)
          __attribute__((always_inline)) { call<long>(BPF_FUNC_xdp_load_bytes, context, packet_at, to, size); },
      []() __attribute__((always_inline)) { return call<uint64_t>(BPF_FUNC_ktime_get_boot_ns); });
  return 0;
}
