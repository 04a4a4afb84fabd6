#pragma once

#include <array>

#include "fleet/base/codec.hpp"
#include "lab/bench/draw.hpp"

namespace hover::lab {

inline constexpr uint16_t service_port = 443;
inline constexpr Ipv4 first_backend{0x7f02'0001};

[[nodiscard]] inline BackendId id_of(Ipv4 address) { return backend_id(address.value - first_backend.value); }

// 203.0.113.1 and 2001:db8::1.
[[nodiscard]] Service bench_service();

[[nodiscard]] Flow flow_of(const Draw& draw);

// An Ethernet frame of each shape, to write draws into. Their checksums are not kept right, since no balancer reads
// them.
class Frames {
 public:
  // With `names_server`, each ends with the TCP option that Katran's stateless mode reads: the backend's id plus one.
  explicit Frames(uint8_t tcp_flags, bool names_server = false);

  // Each is an IPv4 datagram with a short header, of the usual frame's size.
  [[nodiscard]] static Frames of_quic();

  // It is good until the next call.
  [[nodiscard]] const Bytes& of(const Draw& draw);

  [[nodiscard]] const Bytes& usual() const { return frames_[0]; }

 private:
  bool names_server_;
  std::array<Bytes, Shape::count> frames_;
};

}  // namespace hover::lab
