// SPDX-License-Identifier: MIT OR GPL-2.0
// The gate's programs: packet/gate/tcp/judge.hpp where the balancers' packets come in, and packet/gate/tcp/release.hpp
// where the server's go out. They need no process.
#include "bpf/gate/inbound.hpp"
#include "bpf/gate/outbound.hpp"
#include "bpf/gate/tcp/queue.hpp"

// The kernel lets only a program whose licence is compatible with its own read or make a socket.
extern "C" {
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";
}

// Where the fleet's packets come in.
HOVER_PROGRAM(hover_gate_in) { return hover::take_in(buffer); }

// On the gate's own device, into which a rule routes all that is sent from the service's addresses.
HOVER_PROGRAM(hover_gate_out) {
  using namespace hover;
  const GateTables* tables = find_gate().tables;
  return final_verdict(tables != nullptr && add_link_header(buffer) ? let_out(buffer, *tables, Origin::detour) : lost);
}

// On the Ethernet devices by which replies and the host's own calls leave. One segment with the socket's real clock
// could make the client refuse every stamp after it.
HOVER_PROGRAM(hover_gate_net) { return hover::final_verdict(hover::guard_exit(buffer, hover::ethernet_size)); }

// The same for a device whose packets have no link header, such as a tunnel.
HOVER_PROGRAM(hover_gate_raw) { return hover::final_verdict(hover::guard_exit(buffer, 0)); }

// What the process writes into the gate's own device: a packet for a client, a probe, or a datagram that came in
// fragments.
HOVER_PROGRAM(hover_gate_own) {
  using namespace hover;
  if (buffer->tc_index == released) return TC_ACT_OK;  // See send_by_kernel().
  const GateTables* tables = find_gate().tables;
  if (tables == nullptr || !add_link_header(buffer)) return TC_ACT_SHOT;
  if (is_reset(buffer) ? hover_is_for_this_host(buffer) != 1
                       : is_held(tables->service, address_at(buffer, ethernet_size, End::source)))
    return final_verdict(let_out(buffer, *tables, Origin::process));
  vouch_for_checksum(buffer);
  return send_inward(buffer);
}

// Where segments come out of the merger. They go back to the fleet's device.
HOVER_PROGRAM(hover_gate_merged) {
  using namespace hover;
  if (buffer->tc_index != merging) return TC_ACT_SHOT;
  buffer->queue_mapping = 0;
  return call<int>(BPF_FUNC_redirect, device(&GateLocal::fleet_device), uint64_t{BPF_F_INGRESS});
}

#ifndef HOVER_ENDPOINTS
// On the node's end of each endpoint's side door.
HOVER_PROGRAM(hover_gate_door) { return hover::take_from_door(buffer); }
#endif

// Never attached. The process runs it once for each SocketQuestion in a frame. It also corrects the flow's place among
// the living.
HOVER_PROGRAM(hover_gate_look) {
  using namespace hover;
  const uint32_t at = buffer->cb[0]++ * sizeof(SocketQuestion);  // The kernel keeps that word between the runs.
  SocketQuestion question;
  const GateTables* tables = find_gate().tables;
  if (tables == nullptr || !read_bytes(buffer, at, &question, sizeof question)) return TC_ACT_SHOT;
  if (question.is_udp) {
    if (has_udp_socket(buffer, question.service, question.flow)) question.socket.listener = Listener::ready;
    return overwrite(buffer, at, &question, sizeof question) ? TC_ACT_OK : TC_ACT_SHOT;
  }
  const FlowHash hash = hash_flow(tables->key, question.flow);
  if (bpf_sock* socket = find_socket(buffer, question.service, question.flow)) {
    view_socket(buffer, question.service, question.flow, socket, question.socket);
    const Splice* splice = follow_splice(socket, hash, question.socket);
    if (question.socket.state == SocketState::time_wait) strike_off(hash);
    if (is_living(question.socket)) {
      list_as_living(hash, splice);
      strike_off_if_closed(socket, hash);
    }
    if (const auto* whole = call<bpf_sock*>(BPF_FUNC_sk_fullsock, socket)) question.bound_device = whole->bound_dev_if;
    if (question.flow.client_port == 0) question.queue = view_queue(socket);
    call<long>(BPF_FUNC_sk_release, socket);
  }
  question.socket.is_away = question.socket.state == SocketState::none && find_living(hash) != nullptr;
  if (question.flow.client_port == 0) {
    const uint64_t found = hover_find_oldest(buffer, at);
    question.queue.oldest = found;
    question.queue.waiting = found >> 32;
  }
  return overwrite(buffer, at, &question, sizeof question) ? TC_ACT_OK : TC_ACT_SHOT;
}
