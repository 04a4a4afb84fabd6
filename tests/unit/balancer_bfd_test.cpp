#include "balancer/bfd.hpp"

#include <gtest/gtest.h>

#include "fleet/build_packet.hpp"
#include "fleet/text.hpp"

namespace hover {
namespace {

// The second byte of a control packet: the state, and the poll and final flags.
constexpr uint8_t admin_down = 0x00, down = 0x40, init = 0x80, up = 0xc0, poll = 0x20, final = 0x10;
constexpr size_t control_at = 28;

Bytes from_bird(uint8_t state, uint8_t ttl = 255) {
  Bytes datagram = {0xc1, 0x00, 0x0e, 0xc8, 0, 32, 0, 0, 0x20, state, 5, 24, 0xde, 0xad, 0xbe, 0xef};
  datagram.resize(32);
  if (state >= init) store32(&datagram[16], 1);  // By then it knows the balancer's discriminator.
  return build_ip(parse_address("169.254.60.80").value_or(Address{}),
                  parse_address("169.254.60.81").value_or(Address{}), protocol::udp, datagram, ttl);
}

uint8_t answer_to(uint8_t state, bool ready) {
  return answer_bfd(from_bird(state), ready).value_or(Bytes{}).at(control_at + 1);
}

TEST(Bfd, ReadyBalancerBringsTheSessionUp) {
  EXPECT_EQ(answer_to(down, true), init);
  EXPECT_EQ(answer_to(init, true), up);
  EXPECT_EQ(answer_to(up, true), up);
  EXPECT_EQ(answer_to(up | poll, true), up | final);
  EXPECT_EQ(answer_to(admin_down, true), down);
}

TEST(Bfd, BalancerThatIsNotReadyHoldsTheSessionDown) {
  for (const uint8_t state : {admin_down, down, init, up}) EXPECT_EQ(answer_to(state, false), down);
}

TEST(Bfd, AnswerNamesTheSessionAndLastsThreeHundredMilliseconds) {
  const Bytes answer = answer_bfd(from_bird(up), true).value_or(Bytes{});
  ASSERT_EQ(answer.size(), control_at + 24);
  EXPECT_EQ(answer[8], 255);
  EXPECT_EQ(to_string(Address::from_ipv4(&answer[16])), "169.254.60.80");
  EXPECT_EQ(load32(&answer[control_at + 8]), 0xdeadbeef);
  EXPECT_EQ(answer[control_at + 2] * load32(&answer[control_at + 12]), 300'000);
}

TEST(Bfd, WhatTheStandardDiscardsGetsNoAnswer) {
  const std::vector<std::tuple<const char*, size_t, uint8_t>> faults = {
      {"another version", 0, 0x40}, {"authenticated", 1, up | 4},  {"multipoint", 1, up | 1},
      {"no multiplier", 2, 0},      {"too short", 3, 23},          {"too long", 3, 25},
      {"another session", 11, 2},   {"up, with no session", 11, 0}};
  for (const auto& [what, at, value] : faults) {
    Bytes packet = from_bird(up);
    packet[control_at + at] = value;
    EXPECT_FALSE(answer_bfd(packet, true)) << what;
  }
}

TEST(Bfd, RoutedOrShortPacketsGetNoAnswer) {
  EXPECT_FALSE(answer_bfd(from_bird(up, 254), true));
  const Bytes whole = from_bird(up);
  for (size_t size = 0; size < whole.size(); ++size) EXPECT_FALSE(answer_bfd(std::span(whole).first(size), true));
}

}  // namespace
}  // namespace hover
