#pragma once

#include <atomic>
#include <mutex>
#include <stop_token>
#include <thread>

#include "lab/check/record_file.hpp"
#include "lab/fleet/light_link.hpp"
#include "lab/fleet/role.hpp"
#include "lab/fleet/router_lag.hpp"
#include "lab/quic/quic_crowd.hpp"
#include "lab/wire/delay_line.hpp"
#include "lab/wire/ecmp.hpp"
#include "lab/wire/flood.hpp"
#include "lab/wire/flow_watch.hpp"
#include "lab/wire/uplink.hpp"

namespace hover::lab {

// A router's packet loop. Half of a client's round trip is spent each way.
//
//   TUN -> loss -> delay -> ECMP -> balancer
//   TUN <- delay <- loss <- gate
//
// run() takes one thread. The other methods may be called from any.
class Forwarder {
 public:
  Forwarder(const RoleSetup& role, const Scenario& scenario);

  void run(const std::stop_token& stop);

  void rehash() { ++rehashes_; }
  void stop_dropping() { loss_ = 0; }
  void add_flood(const Flood& flood);
  [[nodiscard]] QuicCrowd& quic() { return quic_; }

 private:
  // A packet's headers, and the client that it is from or to.
  struct Parsed {
    Packet packet;
    FlowId flow = 0;
    bool is_segment = false;
  };
  struct Reply {
    ByteView bytes;
    Parsed parsed;
    uint32_t backend = 0;
  };
  enum class Way : uint8_t { from_client, to_client };

  [[nodiscard]] static std::optional<Parsed> parse_client_packet(ByteView bytes, Way way);

  void hear_greetings();
  void exchange_hellos();
  void regroup();
  void send_probes();
  void order_fakes();
  void write_tally();
  void write_hindrance();
  void release_held();
  void serve_quic_clients();

  // These return whether there may be more.
  bool read_clients(int tun);
  bool serve_light_clients();
  bool read_gates();
  bool read_bundles();

  void admit(std::span<uint8_t> bytes);
  void take_from_gate(std::span<uint8_t> bytes, uint32_t sender);
  void turn_back(ByteView bytes);
  void pass_on_replies();
  void take_from_client(std::span<uint8_t> bytes, const Parsed& parsed);
  void send_to_balancer(std::span<uint8_t> bytes, const Parsed& parsed);
  void send_to_client(ByteView bytes, FlowId flow);
  [[nodiscard]] bool lose(FlowId flow);
  [[nodiscard]] Duration one_way(FlowId flow) const;

  const RoleSetup& role_;
  const Scenario& scenario_;
  uint32_t address_;
  Random random_;
  std::atomic<double> loss_;
  std::atomic<uint64_t> rehashes_ = 0;
  std::mutex floods_mutex_;
  std::vector<Flood> floods_;

  UdpSocket data_socket_;
  UdpSocket bundle_socket_;
  UdpSocket control_socket_;
  UdpSocket hello_socket_;
  SendBatch hellos_out_{hello_socket_};
  SendBatch orders_out_{control_socket_};
  ReceiveBatch received_;
  PacketBuffers tun_buffers_;
  Uplink uplink_;
  std::unique_ptr<LightLink> light_;                           // If the scenario has light clients.
  std::vector<std::pair<std::span<uint8_t>, Parsed>> rising_;  // The batch that has left upward_.
  std::vector<Reply> replies_;                                 // The batch in received_.

  Instant now_;  // When this round began.
  Neighbours neighbours_;
  EcmpGroup group_;
  std::jthread ecmp_writer_;
  DelayLine upward_;
  DelayLine downward_;
  DelayLine keepalives_;
  FlowWatch watch_;
  QuicCrowd quic_{role_, scenario_};

  Instant next_greetings_;
  Instant next_probes_;
  Instant next_fakes_;
  Instant next_tally_;
  Instant next_hindrance_;
  uint32_t probe_serial_ = 0;
  int32_t client_packets_ = 0;
  int32_t fakes_ = 0;
  uint32_t socket_drops_ = 0;  // As last read.
  uint64_t failed_writes_ = 0;
  RouterLag lag_{role_.folder, role_.index};
  Duration longest_lag_{};
  RecordWriter<Loss> losses_;
  RecordWriter<EcmpChange> ecmp_changes_;
  RecordWriter<RouterTally> tallies_;
  RecordWriter<Hindrance> hindrances_;
};

}  // namespace hover::lab
