// A client's connection for tests, and the service that it calls.
#pragma once

#include <gtest/gtest.h>

#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"
#include "packet/hash.hpp"

namespace hover::testing {

inline Packet parsed(ByteView bytes) {
  Packet packet;
  EXPECT_EQ(parse(bytes.data(), bytes.data() + bytes.size(), packet), Drop::none);
  return packet;
}

inline uint32_t timestamp_of(ByteView bytes) { return load32(&bytes[parsed(bytes).timestamp_at]); }

inline const Service test_service{*parse_address("192.0.2.1"), *parse_address("2001:db8::1"), {5222}};

// Both ends of one connection, as numbers.
struct Call {
  explicit Call(uint32_t number, bool with_timestamps = true)
      : flow{*parse_address(number % 2 == 0 ? "198.51.100.7" : "2001:db8:1::7"), static_cast<uint16_t>(number + 1),
             5222},
        client_seq(remix(number)),
        server_seq(remix(number) >> 32),
        clock(remix(number) >> 16),
        timestamps(with_timestamps) {}

  [[nodiscard]] Segment from_client(uint8_t flags = tcp::ack) const {
    Segment segment{
        flow.client, test_service.address_for(flow), flow.client_port, flow.service_port, client_seq, server_seq,
        flags};
    if (timestamps) segment.timestamp = {1, echo};
    return segment;
  }
  [[nodiscard]] Segment from_server(uint8_t flags = tcp::ack) const {
    Segment segment{test_service.address_for(flow),
                    flow.client,
                    flow.service_port,
                    flow.client_port,
                    server_seq,
                    client_seq,
                    flags};
    if (timestamps) segment.timestamp = {clock, 1};
    return segment;
  }

  // Takes a SYN-ACK.
  void hear_answer(const Packet& answer) {
    client_seq = answer.ack;
    server_seq = answer.seq + 1;
    echo = answer.timestamp;
  }

  Flow flow;
  uint32_t client_seq;
  uint32_t server_seq;
  uint32_t clock;
  uint32_t echo = 0;
  bool timestamps;
  size_t backend = 0;
};

}  // namespace hover::testing
