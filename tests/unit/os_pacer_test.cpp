#include <gtest/gtest.h>

#include "os/wait.hpp"

namespace hover {
namespace {

constexpr Duration interval = 1ms;
constexpr size_t limit = 64;
constexpr Instant start{1h};

// A pacer that has used up its free turns at `time`.
Pacer busy_pacer(Duration longest_rest, Instant time) {
  Pacer pacer(longest_rest);
  for (int turn = 0; turn < 100; ++turn) pacer.note_turn(time, 1, limit);
  return pacer;
}

TEST(Pacer, QuietLoopNeverRests) {
  Pacer pacer(interval);
  for (Instant time = start; time < start + 1s; time += 10 * interval) {
    for (int turn = 0; turn < 6; ++turn) pacer.note_turn(time, 1, limit);
    EXPECT_LE(pacer.rest_ends_at(), time);
  }
}

TEST(Pacer, BusyLoopWakesOnceAnInterval) {
  Pacer pacer(interval);
  int turns = 0;
  for (Instant time = start; time < start + 1000 * interval; time = std::max(time + 10us, pacer.rest_ends_at())) {
    pacer.note_turn(time, 3, limit);
    ++turns;
  }
  EXPECT_NEAR(turns, 1000, 10);
}

TEST(Pacer, NoRestIsLongerThanTheInterval) { EXPECT_EQ(busy_pacer(interval, start).rest_ends_at(), start + interval); }

TEST(Pacer, BacklogEndsTheRest) {
  Pacer pacer = busy_pacer(interval, start);
  pacer.note_turn(start, limit, limit);
  EXPECT_LE(pacer.rest_ends_at(), start);
}

TEST(Pacer, EmptyTurnStartsNoRest) {
  Pacer pacer = busy_pacer(interval, start);
  pacer.note_turn(start + interval, 0, limit);
  EXPECT_LE(pacer.rest_ends_at(), start + interval);
}

TEST(Pacer, UrgentDescriptorCutsARestShort) {
  const Doorbell bell;
  bell.ring();
  EXPECT_EQ(busy_pacer(1min, now()).wait({-1, -1}, bell.fd()), 0b111U);
}

}  // namespace
}  // namespace hover
