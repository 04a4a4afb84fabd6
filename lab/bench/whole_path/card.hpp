// What the benchmark's network card (card.bpf.cpp) tells the scripted clients.
#pragma once

#include "packet/bytes.hpp"

namespace hover::lab {

// The headers of a frame that the backend sent. A bounce has no flags.
struct SentFrame {
  static constexpr uint8_t datagram = 0xff;  // The flags of a reply from QUIC's port.

  uint32_t serial;  // Written last.
  uint32_t client;  // The last four bytes of its address.
  uint32_t seq, ack, timestamp, payload;
  uint32_t window;
  uint8_t flags, scale;
};

struct SentFrames {
  static constexpr uint32_t size = 1024;

  uint32_t written;
  alignas(64) SentFrame ring[size];
};

}  // namespace hover::lab
