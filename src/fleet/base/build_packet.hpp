#pragma once

#include "fleet/base/codec.hpp"
#include "packet/parse.hpp"

namespace hover {

// A TCP segment to be built. The two addresses must be of one family.
struct Segment {
  struct Timestamp {
    uint32_t value = 0;
    uint32_t echo = 0;
  };

  Address source;
  Address destination;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t seq = 0;
  uint32_t ack = 0;
  uint8_t flags = tcp::ack;
  uint16_t window = 0;
  std::optional<Timestamp> timestamp;
  Bytes options;  // Follow the timestamp, and are padded to whole words.
  Bytes payload;
};

// An IP packet around `payload`, with no options. IPv4 gets "don't fragment" and its checksum.
[[nodiscard]] Bytes build_ip(const Address& source, const Address& destination, uint8_t protocol, ByteView payload,
                             uint8_t hop_limit = 64);

// The sum of the pseudo-header that TCP and ICMPv6 checksums cover.
[[nodiscard]] uint32_t pseudo_header_sum(const Address& source, const Address& destination, uint8_t protocol,
                                         uint32_t size);

// A whole IP packet with correct checksums.
[[nodiscard]] Bytes build_segment(const Segment& segment);

// A bare segment, as the flow's client would send it.
[[nodiscard]] Segment from_client(const Service& service, const Flow& flow, uint32_t seq, uint8_t flags);
[[nodiscard]] inline Bytes build_from_client(const Service& service, const Flow& flow, uint32_t seq, uint8_t flags) {
  return build_segment(from_client(service, flow, seq, flags));
}

// A bare segment, as the server would send it.
[[nodiscard]] Segment to_client(const Service& service, const Flow& flow, uint32_t seq, uint8_t flags);

}  // namespace hover
