// What the clients' program and the backend's benchmark share.
#pragma once

#include "packet/bytes.hpp"

namespace hover::lab {

// An Ethernet frame from a client, whose address, port, numbers and echo are zero. Its checksums are right for that.
struct ClientFrame {
  alignas(8) uint8_t bytes[224];
  uint32_t size;
  uint32_t packet_at;
  uint32_t echo_at;
};

struct ClientScript {
  static constexpr uint32_t message_size = 100;
  static constexpr uint32_t first_address = 0x6440'0000;  // 100.64.0.0/10.
  static constexpr uint32_t ports = 0x8000;               // The upper half.
  static constexpr uint16_t starter_ethertype = 0x88b5;   // A frame of this type starts one more client.

  enum Frame : uint32_t { syn, ack, message, fin, frames };

  ClientFrame frame[frames];
  uint32_t only_syns;
  // By the monotonic clock. The program keeps time itself, since no thread can while the clients fill a shared core.
  uint64_t timed_from_ns;
  uint64_t stops_at_ns;
  uint64_t started;
  uint64_t finished;
  uint64_t finished_in_time;
  uint64_t wrong;
  uint8_t unanswered_syns[ports];  // By port. A SYN-ACK that finds none is a repeat.
};

}  // namespace hover::lab
