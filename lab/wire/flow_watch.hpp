#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>

#include "lab/check/record_file.hpp"
#include "packet/parse.hpp"

namespace hover::lab {

// Follows the connections that pass one router, and records their handshakes, resets and moves. It marks each
// mid-stream packet with its connection's backend, and takes the timestamp off keepalives, as an iPhone sends them.
class FlowWatch {
 public:
  FlowWatch(const std::filesystem::path& records, size_t expected_flows);

  // Starts to fetch what is known of a flow from memory, so that a batch of packets waits for that only once.
  void expect(FlowId flow) const { connections_.prefetch(flow); }

  // A client's TCP segment on its way to `balancer`, which is 0 if ECMP is empty. It left the client at `sent_at`.
  void from_client(uint8_t* bytes, const Packet& packet, FlowId flow, uint32_t balancer, Micros sent_at, Micros now);

  // Whether a client's segment is a keepalive, and the client has sent nothing later.
  [[nodiscard]] bool is_keepalive(const Packet& packet, FlowId flow) const;

  // A TCP segment from `backend` that will reach the client.
  void to_client(const uint8_t* bytes, const Packet& packet, FlowId flow, uint32_t backend, Micros now);

 private:
  // The latest connection on a 5-tuple.
  struct Connection {
    uint32_t first_seq = 0;     // The client's SYN.
    uint32_t next_seq = 0;      // Past all that the client has sent.
    uint32_t acknowledged = 0;  // Past all of that which the backend has acknowledged.
    uint32_t syns = 0;          // That went on to a balancer.
    uint32_t balancer = 0;
    uint32_t backend = 0;  // The sender of the first SYN-ACK, which is the one that the client believes.
  };

  absl::flat_hash_map<FlowId, Connection> connections_;
  RecordWriter<Syn> syns_;
  RecordWriter<SynAck> syn_acks_;
  RecordWriter<Reset> resets_;
  RecordWriter<Move> moves_;
};

}  // namespace hover::lab
