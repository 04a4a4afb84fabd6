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
  if (tables == nullptr || !add_link_header(buffer) || !is_from_service(buffer, tables->service)) return lost;
  return let_out(buffer, false);
}

// On the devices that replies leave by, for when that rule has been removed. One segment with the socket's real clock
// could make the client refuse every stamp after it.
HOVER_PROGRAM(hover_gate_net) {
  using namespace hover;
  if (buffer->tc_index == homeward) return pass_to_loopback(buffer, 0);
  if (buffer->tc_index == released || buffer->mark == reply_mark) return not_ours;
  const GateTables* tables = find_gate().tables;
  if (tables == nullptr || !is_from_service(buffer, tables->service)) return not_ours;
  return hover_is_too_big_for_guest(buffer) == 1 ? not_ours : let_out(buffer, false);
}

// What the process writes into the gate's own device: a packet for a client, a probe, or a datagram that came in
// fragments.
HOVER_PROGRAM(hover_gate_own) {
  using namespace hover;
  const GateTables* tables = find_gate().tables;
  if (tables == nullptr || !add_link_header(buffer)) return TC_ACT_SHOT;
  const bool resets = is_reset(buffer);
  if (resets ? hover_is_for_this_host(buffer) != 1 : is_from_service(buffer, tables->service))
    return let_out(buffer, true);
  vouch_for_checksum(buffer);
  return send_inward(buffer);
}

// On the loopback, into which the kernel routes the host's own calls to a service's address.
HOVER_PROGRAM(hover_gate_call) { return hover::route_own_call(buffer); }

// On the other devices that lead to routers.
HOVER_PROGRAM(hover_gate_side) { return hover::take_from_side(buffer); }

// On the devices that may lead to containers.
HOVER_PROGRAM(hover_gate_box) { return hover::route_guest_call(buffer); }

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
