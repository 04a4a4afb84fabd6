// Frames for BPF programs, and a way to run a program on one.
#pragma once

#include <bpf/bpf.h>
#include <gtest/gtest.h>

#include "balancer/outbox.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"

namespace hover::testing {

// A test run delivers to the loopback device, whose address is zero.
inline constexpr std::array<uint8_t, 12> macs = {0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 2};

inline Address as_address(Ipv4 node) { return *parse_address(to_string(node)); }

inline Bytes in_ethernet(const Bytes& ip) {
  Bytes frame(macs.begin(), macs.end());
  Writer(frame).write(static_cast<uint16_t>(ip[0] >> 4 == 6 ? 0x86dd : 0x0800));
  std::ranges::copy(ip, std::back_inserter(frame));
  return frame;
}

inline Bytes in_udp(Ipv4 from, Ipv4 to, const Bytes& payload, uint16_t port = data_port) {
  Bytes udp = encode(std::array<uint16_t, 4>{50'000, port, static_cast<uint16_t>(8 + payload.size()), 0});
  std::ranges::copy(payload, std::back_inserter(udp));
  return build_ip(as_address(from), as_address(to), protocol::udp, udp);
}

inline Bytes labelled(const Label& label, const Bytes& packet) {
  Outbox outbox;
  outbox.send({.label = label}, packet);
  return outbox.packets[0].bytes;
}

// Returns the program's action, and leaves its frame in `frame`.
inline uint32_t run_program(int program_fd, Bytes& frame) {
  Bytes out(frame.size() + 256);
  bpf_test_run_opts options{.sz = sizeof options,
                            .data_in = frame.data(),
                            .data_out = out.data(),
                            .data_size_in = static_cast<uint32_t>(frame.size()),
                            .data_size_out = static_cast<uint32_t>(out.size())};
  EXPECT_EQ(bpf_prog_test_run_opts(program_fd, &options), 0);
  frame.assign(out.begin(), out.begin() + options.data_size_out);
  return options.retval;
}

}  // namespace hover::testing
