#include "packet/balancer/paths/bfd.hpp"

#include <gtest/gtest.h>

#include <array>

namespace hover {
namespace {

using Packet = std::array<uint8_t, bfd::control_size>;

// The second byte of a control packet: the state, and the poll and final flags.
constexpr uint8_t admin_down = 0x00, down = 0x40, init = 0x80, up = 0xc0, poll = 0x20, final = 0x10;

// It sends every 50 ms, accepts one every 20 ms, and gives up after five.
Packet from_router(uint8_t state) {
  Packet hello = {0x20, state, 5, 24, 0xde, 0xad, 0xbe, 0xef, 0, 0, 0, 0, 0, 0, 0xc3, 0x50, 0, 0, 0x4e, 0x20};
  if (state >= init) store32(&hello[8], bfd::balancers_discriminator);  // By then it knows that.
  return hello;
}

Packet answer_to(uint8_t state, bool ready, uint32_t least_patience_us = 0) {
  Packet packet = from_router(state);
  EXPECT_TRUE(bfd::answer(packet.data(), ready, least_patience_us));
  return packet;
}

uint32_t patience_us(const Packet& answer) { return answer[2] * load32(&answer[12]); }

TEST(Bfd, ReadyBalancerBringsTheSessionUp) {
  EXPECT_EQ(answer_to(down, true)[1], init);
  EXPECT_EQ(answer_to(init, true)[1], up);
  EXPECT_EQ(answer_to(up, true)[1], up);
  EXPECT_EQ(answer_to(up | poll, true)[1], up | final);
  EXPECT_EQ(answer_to(admin_down, true)[1], down);
}

TEST(Bfd, BalancerThatIsNotReadyHoldsTheSessionDown) {
  for (const uint8_t state : {admin_down, down, init, up}) EXPECT_EQ(answer_to(state, false)[1], down);
}

TEST(Bfd, AnswerNamesTheSessionAndLastsAsLongAsTheRoutersOwnHellos) {
  const Packet answer = answer_to(up, true);
  EXPECT_EQ(load32(&answer[8]), 0xdeadbeef);
  EXPECT_EQ(load32(&answer[16]), 20'000);
  EXPECT_EQ(patience_us(answer), 250'000);
  EXPECT_EQ(patience_us(answer_to(up, true, 1'000'000)), 1'000'000);
}

TEST(Bfd, ASlowRouterIsToldToWaitForFewerHellosButNeverForOne) {
  for (const auto& [interval_us, multiplier] : {std::pair{300'000, 5}, {1'000'000, 3}, {3'000'000, 2}}) {
    Packet packet = from_router(up);
    store32(&packet[12], interval_us);
    ASSERT_TRUE(bfd::answer(packet.data(), true));
    EXPECT_EQ(packet[2], multiplier);
    EXPECT_EQ(patience_us(packet), multiplier * interval_us);
  }
}

TEST(Bfd, WhatTheStandardDiscardsGetsNoAnswer) {
  const std::vector<std::tuple<const char*, size_t, uint8_t>> faults = {
      {"another version", 0, 0x40}, {"authenticated", 1, up | 4}, {"multipoint", 1, up | 1}, {"no multiplier", 2, 0},
      {"too short", 3, 23},         {"too long", 3, 25},          {"another session", 11, 2}};
  for (const auto& [what, at, value] : faults) {
    Packet packet = from_router(up);
    packet[at] = value;
    EXPECT_FALSE(bfd::answer(packet.data(), true)) << what;
  }
  Packet up_with_no_session = from_router(down);
  up_with_no_session[1] = up;
  EXPECT_FALSE(bfd::answer(up_with_no_session.data(), true));
}

TEST(Bfd, ARouterThatWantsNoHellosStillGetsItsPollAnswered) {
  for (const bool polls : {false, true}) {
    Packet packet = from_router(polls ? up | poll : up);
    store32(&packet[16], 0);
    EXPECT_EQ(bfd::answer(packet.data(), true), polls);
    EXPECT_EQ(packet[1], polls ? up | final : up);
  }
}

TEST(Bfd, AnAnswerIsNeverAnswered) {
  Packet packet = answer_to(down, true);
  store32(&packet[8], bfd::balancers_discriminator);
  EXPECT_FALSE(bfd::answer(packet.data(), true));
}

}  // namespace
}  // namespace hover
