// One packet of a benchmark's traffic. This is shared with the reflector, which runs in XDP.
#pragma once

#include "bpf/frame.hpp"

namespace hover::lab {

// The usual frame is 100 bytes: Ethernet, IPv4, TCP with a timestamp, and a payload.
inline constexpr uint32_t frame_size = 100;
inline constexpr Ipv4 service_address{0xcb00'7101};  // 203.0.113.1

// Which headers a frame has. The default is the usual frame's.
struct Shape {
  static constexpr uint32_t count = 16;
  static constexpr uint8_t ipv6 = 1, no_timestamp = 2, sack = 4, no_payload = 8;

  uint8_t bits = 0;

  [[nodiscard]] bool has(uint8_t bit) const { return (bits & bit) != 0; }
};

// What differs between frames.
struct Draw {
  uint32_t client = 0;
  uint32_t seq = 0;
  uint32_t echo = 0;
  Ipv4 backend;  // Where it must go. None for a fake.
  uint16_t port = 0;
  Shape shape;

  // The payload carries the right answer, for whoever sees the packet come out.
  static constexpr uint32_t backend_at = 52;

  // Only for the usual frame. Frames writes any.
  HOVER_INLINE void write(uint8_t* ip) const {
    store32(ip + 12, client);
    store16(ip + 20, port);
    store32(ip + 24, seq);
    store32(ip + 48, echo);
    store32(ip + backend_at, backend.value);
  }
};

// What the reflector and the benchmark share for one core.
struct Loop {
  static constexpr uint32_t size = 1U << 20;

  uint64_t forwarded;
  uint64_t misplaced;
  uint64_t running;
  Draw draws[size];
};

}  // namespace hover::lab
