// What a gate's programs do with a control message. It is the twin of hover_answer_knock().
#pragma once

#include <cstring>

#include "gate/host.hpp"
#include "packet/tcp/socket_knock.hpp"

namespace hover::testing {

// Returns what they send back. Anything else is left to the process.
inline std::optional<Bytes> answer_knock(const GateView& gate, Host& host, Ipv4 balancer, Bytes datagram) {
  GateTables& tables = *gate.tables;
  if (datagram.size() >= Knock::read_size && Knock::is_in(datagram.data(), tables.key, balancer, tables.self))
    return tables.balancers.add(balancer), datagram;
  SocketKnock knock;
  if (datagram.size() < sizeof knock) return std::nullopt;
  std::memcpy(&knock, datagram.data(), sizeof knock);
  if (!knock.is_one()) return std::nullopt;
  const SocketKnock::Passes passes = knock.passes(tables.key, balancer, tables.self);
  const Flow flow{knock.client, knock.client_port, knock.service_port, called_at(tables.service, knock.service)};
  if (knock.pass != passes.question) return std::nullopt;
  const SocketView socket = host.socket(knock.service, flow);
  if (socket.state != SocketState::open || !socket.owns({Proof::seq_and_ack, knock.seq, knock.ack}))
    return std::nullopt;
  std::memcpy(&datagram[SocketKnock::pass_at], &passes.answer, sizeof passes.answer);
  return datagram;
}

}  // namespace hover::testing
