#pragma once

// What routers, observers, servers and clients write down (record_file.hpp). With the timeline's facts, it is all that
// the checker knows. A node is named by its IPv4 address in host byte order, so a backend that is replaced is another
// host. Flood packets appear in no record but RouterTally.

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "lab/fleet/lab_clock.hpp"

namespace hover::lab {

// A LabTime or a duration, in microseconds.
using Micros = int64_t;
inline constexpr Micros one_millisecond = 1'000;
inline constexpr Micros one_second = 1'000'000;
// How long a client may wait for a connection or an answer.
inline constexpr Micros client_patience = 10 * one_second;

[[nodiscard]] constexpr Micros micros(double seconds) { return static_cast<Micros>(seconds * one_second); }
[[nodiscard]] constexpr Micros micros(LabTime time) {
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count();
}

// A client's end of a 5-tuple. The last 32 bits of their addresses tell the lab's clients of one family apart.
using FlowId = uint64_t;

[[nodiscard]] constexpr FlowId flow_id(bool ipv6, uint32_t address_tail, uint16_t client_port) {
  return (static_cast<FlowId>(ipv6) << 48U) | (FlowId{address_tail} << 16U) | client_port;
}

[[nodiscard]] constexpr bool is_ipv6(FlowId flow) { return flow >> 48U != 0; }
[[nodiscard]] constexpr uint32_t address_tail_of(FlowId flow) { return static_cast<uint32_t>(flow >> 16U); }
[[nodiscard]] constexpr uint16_t port_of(FlowId flow) { return static_cast<uint16_t>(flow); }

// ---- Written by the router ----

// A client's SYN that went on to a balancer, retransmissions too. `at` is when it left the client.
struct Syn {
  static constexpr std::string_view record_name = "syn";
  Micros at;
  FlowId flow;
  uint32_t seq;
  uint32_t balancer;
};

// A SYN-ACK that went on to a client. `at` is when it reached the router.
struct SynAck {
  static constexpr std::string_view record_name = "synack";
  Micros at;
  FlowId flow;
  uint32_t ack;
  uint32_t backend;
  uint64_t syn = 0;  // Which of the call's SYNs the backend took, from 0.
};

// A RST that went on to a balancer or to a client. `at` is when the router passed it on, or for a backend's, got it.
struct Reset {
  static constexpr std::string_view record_name = "reset";
  Micros at;
  FlowId flow;
  uint32_t seq;
  uint32_t backend;  // The sender, or 0 for the client.
};

// A packet other than a SYN that went to another balancer than its flow's previous packet.
struct Move {
  static constexpr std::string_view record_name = "move";
  Micros at;
  FlowId flow;
  uint32_t balancer;
  uint32_t previous;
};

// A packet that `loss` dropped, in either direction.
struct Loss {
  static constexpr std::string_view record_name = "loss";
  Micros at;
  FlowId flow;
};

// A balancer entered or left ECMP.
struct EcmpChange {
  static constexpr std::string_view record_name = "ecmp";
  Micros at;
  uint32_t balancer;
  uint32_t member;  // 1 or 0.
};

// What one router thread counted since its previous tally. Written about every 100 ms.
struct RouterTally {
  static constexpr std::string_view record_name = "tally";
  Micros at;
  uint32_t client_packets;  // From real clients, before `loss`.
  int32_t flood_flows;      // Those that a machine made, or that a router had no balancer for.
};

// ---- Written by any part of the lab that carries packets ----

// What one part of the lab did to packets of its own accord since its previous record, which is a second old at most.
// `loss` and the scenario's faults are not counted. It explains a failure, and excuses none.
struct Hindrance {
  static constexpr std::string_view record_name = "hindrance";
  enum class Place : uint32_t { routers, tunnel, clients, devices, backlog };
  Micros at;
  uint32_t machine;
  Place place;
  uint64_t dropped;
  Micros longest_hold;  // Beyond a client's round trip. 0 if it is not known.
};

// ---- Written by each machine's supervisor ----

// Shares of all the machine's cores since its previous record, a second ago.
struct MachineLoad {
  static constexpr std::string_view record_name = "load";
  Micros at;
  uint32_t machine;
  float busy;
  float stolen;
};

// Seconds of CPU that went to one use between two times. A use is a program's name, or one of `core_states`.
struct CpuUse {
  static constexpr std::string_view record_name = "cpu";
  Micros from;
  Micros to;
  std::array<char, 16> use;  // Ended by a zero.
  uint32_t machine;
  float seconds;
};
// These add up to the machine's cores. "sending" is the kernel's interrupts, in which packets and BPF programs run.
inline constexpr std::array<std::string_view, 5> core_states = {"computing", "sending", "on_disk", "stolen", "idle"};

struct Resources {
  double resident_mb = 0;
  double descriptors = 0;
  double bpf_maps = 0;
  double bpf_entries = 0;
  double bpf_mb = 0;
};

// What one process held. All machines take theirs at the same times of the scenario.
struct Footprint {
  static constexpr std::string_view record_name = "footprint";
  double scenario_s;
  std::array<char, 16> program;  // Ended by a zero.
  int32_t machine;
  int32_t pid;
  Resources held;
};

// ---- Written by the observer of what balancers send ----

// A client's packet, other than a SYN, that was forwarded to a backend's host. The observer may leave out those that it
// knows to be at their own backend.
struct Delivery {
  static constexpr std::string_view record_name = "delivery";
  Micros at;
  FlowId flow;
  uint32_t seq;
  uint32_t backend;
};

// A lookup for a client's flow. One of a fan-out is enough.
struct LookupSeen {
  static constexpr std::string_view record_name = "lookup";
  Micros at;
  FlowId flow;
};

// A packet that a balancer forwarded by the table of one backend set. The last socket entry of each counter must be
// written, and more are harmless.
struct TableUse {
  static constexpr std::string_view record_name = "table";
  Micros at;
  uint32_t balancer;
  uint32_t counter;  // The low bits, as the tunnel header has them.
};

// ---- Written by chat servers ----

// A server accepted a connection, or saw it end.
struct ServerEvent {
  static constexpr std::string_view record_name = "server";
  enum class Kind : uint32_t { accepted, hung_up, reset };
  Micros at;
  FlowId flow;
  uint32_t backend;
  Kind kind;
};

// ---- Written by clients ----

enum class Ending : uint8_t {
  never_connected,
  hung_up,
  vanished,
  passed_final_check,
  // The rest are failures, unless the checker finds a cause that the promises allow.
  reset,
  closed_by_server,
  other_server,
  wrong_bytes,
  gave_up,
  failed_final_check,
};

// One QUIC connection, written by its router when it ends. `at` is when its client began to connect.
struct QuicCall {
  static constexpr std::string_view record_name = "quic";
  Micros at;
  FlowId flow;          // Its first.
  Micros connected_at;  // Zero if it never did.
  Micros ended_at;
  Micros longest_wait;  // Beyond the round trip.
  uint32_t backend;
  uint16_t rebindings;
  Ending ending;
};

// One client's connection, written when it ends. `at` is when the client began to connect.
struct Call {
  static constexpr std::string_view record_name = "call";
  Micros at;
  FlowId flow;
  Micros connect_took;
  Micros lasted;  // From `at`.
  uint64_t bytes_sent;
  uint32_t backend;  // From its first answer, or 0.
  Ending ending;
  bool surge;  // A surge's client that began within the surge's time.

  [[nodiscard]] Micros connected_at() const { return at + connect_took; }
  [[nodiscard]] Micros ended_at() const { return at + lasted; }
};

// The client whose connection on `flow` had ended was answered on a new one.
struct Comeback {
  static constexpr std::string_view record_name = "comeback";
  Micros at;
  FlowId flow;
};

// A message that waited over 10 s. `at` is when its connection last had nothing unacknowledged.
struct Stall {
  static constexpr std::string_view record_name = "stall";
  Micros at;
  FlowId flow;
  Micros until;  // When the wait passed 10 s.
};

// A balancer's failure is felt by the messages that are unanswered then, or fall due within this time.
inline constexpr Micros failure_window = one_second;

// One answered message near the time of a balancer's failure. `at` is when it was due.
struct Wait {
  static constexpr std::string_view record_name = "wait";
  Micros at;
  FlowId flow;
  Micros added;  // Beyond the client's round trip.
};

// One client process's answered messages that fell due in one second of the scenario, by their added wait.
struct WaitTally {
  static constexpr std::string_view record_name = "waittally";
  uint32_t second;
  uint32_t messages;
  uint32_t over_100_ms;
  uint32_t over_1_s;
  // Those sent with nothing unanswered before them, which wait out no earlier backoff of TCP's.
  uint32_t fresh;
  uint32_t fresh_over_1_s;
};

// One bin of a client process's histogram of all added waits.
struct WaitBin {
  static constexpr std::string_view record_name = "waitbin";
  Micros added;  // The longest wait in the bin.
  uint64_t messages;
  int64_t service = 0;
};

// One bin of the histogram that a machine makes of its Wait records: of those that a balancer's failure touched.
struct MovedWaitBin : WaitBin {
  static constexpr std::string_view record_name = "movedbin";
};

}  // namespace hover::lab
