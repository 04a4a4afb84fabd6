// SPDX-License-Identifier: MIT OR GPL-2.0
// The gate's programs, as they run in the namespaces of a node's endpoints. See bpf/slots.hpp.
#define HOVER_ENDPOINTS
#include "bpf/gate/gate.bpf.cpp"  // NOLINT(bugprone-suspicious-include)

extern "C" {
[[gnu::section(".maps")]] SlotMaps hover_notes_1;  // Only the process reads these.

[[gnu::noinline]] int hover_enter_slot(__sk_buff* buffer) {
  const net_device* device = hover::detail::device_of(buffer);
  const net* host = HOVER_FIELD(device->nd_net.net);
  return static_cast<int>(hover::enter_slot(HOVER_FIELD(host->net_cookie)));
}

[[gnu::noinline]] int hover_target_of(uint32_t port) {
  const auto* local = hover::only_value<hover::GateLocal>(&local_map);
  return local != nullptr ? local->target_ports.of(port) : 0;
}

// TCP itself would not find a listener on another port than the service's. So a probe of the gate's process is tied to
// that listener.
[[gnu::noinline]] int hover_steer_to_listener(__sk_buff* buffer) {
  using namespace hover;
  const bool ipv4 = buffer->protocol == __builtin_bswap16(ethertype_ipv4);
  const Frame frame = reach(buffer, ethernet_size + 44);
  const uint8_t* ip = frame.begin + ethernet_size;
  if (ip + 40 > frame.end || ip[ipv4 ? 9 : 6] != protocol::tcp) return 0;
  const Address service = ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24);
  Flow flow{ipv4 ? Address::from_ipv4(ip + 12) : Address::from_ipv6(ip + 8)};
  alignas(4) uint8_t ports[4];
  if (!read_bytes(buffer, ethernet_size + (ipv4 ? (ip[0] & 0x0f) * 4 : 40), ports, sizeof ports)) return 0;
  flow.client_port = load16(ports);
  flow.service_port = load16(ports + 2);
  bpf_sock* socket = hover_target_of(flow.service_port) != 0 ? find_socket(buffer, service, flow) : nullptr;
  if (socket == nullptr) return 0;
  if (socket->state == BPF_TCP_LISTEN) call<long>(BPF_FUNC_sk_assign, buffer, socket, 0ULL);
  call<long>(BPF_FUNC_sk_release, socket);
  return 0;
}

[[gnu::noinline]] int hover_leave_slot(__sk_buff* buffer, int action) {
  using namespace hover;
  if (action == not_ours && buffer->tc_index == from_process) hover_steer_to_listener(buffer);
  leave_slot();
  return action;
}
}
