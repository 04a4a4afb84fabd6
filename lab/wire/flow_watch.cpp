#include "lab/wire/flow_watch.hpp"

#include <array>

#include "lab/check/marks.hpp"
#include "packet/checksum.hpp"

namespace hover::lab {
namespace {

void strip_timestamp(uint8_t* bytes, const Packet& packet) {
  if (packet.timestamp_at == 0) return;
  std::array<uint8_t, 10> nops{};
  nops.fill(tcp_option::nop);
  rewrite_tcp(bytes + packet.transport_at, packet.timestamp_at - 2 - packet.transport_at, nops.data(), nops.size());
}

// A keepalive, or a probe of a closed window.
bool is_probe_below(uint32_t acknowledged, const Packet& packet) {
  return packet.flags == tcp::ack && packet.payload_size() == 0 && packet.seq + 1 == acknowledged;
}

}  // namespace

FlowWatch::FlowWatch(const std::filesystem::path& records, size_t expected_flows)
    : connections_(expected_flows), syns_(records), syn_acks_(records), resets_(records), moves_(records) {}

void FlowWatch::from_client(uint8_t* bytes, const Packet& packet, FlowId flow, uint32_t balancer, Micros sent_at,
                            Micros now) {
  Connection& connection = connections_[flow];
  if (packet.opens()) {
    if (connection.first_seq != packet.seq) connection = {packet.seq, packet.seq + 1, packet.seq + 1};
    connection.balancer = balancer;
    if (balancer == 0) return;
    syns_.write({sent_at, flow, packet.seq, balancer});
    mark_try(bytes, packet, connection.syns++);
    return;
  }
  if (packet.has(tcp::rst) && balancer != 0) resets_.write({now, flow, packet.seq, 0});
  // Such a RST answers a backend that still holds an earlier connection on this 5-tuple.
  if (packet.has(tcp::rst) && !between(connection.first_seq, packet.seq, connection.next_seq)) return;
  if (after(packet.end_seq(), connection.next_seq)) connection.next_seq = packet.end_seq();

  if (balancer != 0) {
    const uint32_t previous = std::exchange(connection.balancer, balancer);
    if (previous != 0 && previous != balancer) moves_.write({now, flow, balancer, previous});
  }
  if (is_probe_below(connection.acknowledged, packet)) strip_timestamp(bytes, packet);
  if (connection.backend != 0) mark_owner(bytes, packet, connection.backend);
}

bool FlowWatch::is_keepalive(const Packet& packet, FlowId flow) const {
  const auto found = connections_.find(flow);
  return found != connections_.end() && found->second.next_seq == found->second.acknowledged &&
         is_probe_below(found->second.acknowledged, packet);
}

void FlowWatch::to_client(const uint8_t* bytes, const Packet& packet, FlowId flow, uint32_t backend, Micros now) {
  if (packet.has(tcp::syn)) syn_acks_.write({now, flow, packet.ack, backend, marked_try(bytes, packet)});
  if (packet.has(tcp::rst)) resets_.write({now, flow, packet.seq, backend});
  const auto found = connections_.find(flow);
  if (found == connections_.end() || !packet.has(tcp::ack)) return;
  Connection& connection = found->second;
  if (packet.has(tcp::syn)) {
    if (connection.backend == 0 && packet.ack == connection.first_seq + 1) connection.backend = backend;
  } else if (between(connection.acknowledged, packet.ack, connection.next_seq)) {
    connection.acknowledged = packet.ack;
  }
}

}  // namespace hover::lab
