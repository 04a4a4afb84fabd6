// A stamp names its backend, never goes back, and gives the kernel the echo that its loss recovery needs.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "lab/traffic/pf.hpp"
#include "packet/gate/handshake/handshake.hpp"
#include "packet/gate/tcp/echo.hpp"
#include "unit/known_issue.hpp"

namespace hover {
namespace {

// rapidcheck favours small numbers, and a hash has none.
FlowHash any_hash() { return {remix(*rc::gen::arbitrary<uint64_t>())}; }
uint32_t below(uint32_t limit) { return *rc::gen::resize(100, rc::gen::inRange(0U, limit)); }

// Gates and balancers of every release must agree on these. They come from a separate program.
TEST(Stamp, IsLaidOutAsReleased) {
  struct Row {
    uint64_t hash;
    uint32_t backend, count, timestamp;
  };
  for (const auto [hash, backend, count, timestamp] : std::vector<Row>{
           {0x5108e469bf4b2b51, 0, 0, 0x1db02b51},
           {0x5108e469bf4b2b51, 5000, 63, 0x053ff8d9},
           {0x5108e469bf4b2b51, 5000, 64, 0x453038d9},
           {0x63cfdfb1633fbeb9, 16383, 255, 0xfb8fc146},
       }) {
    EXPECT_EQ((Stamp{backend_id(backend), count}.write({hash})), timestamp);
  }
}

RC_GTEST_PROP(Stamp, ReadsBackAsItWasWritten, ()) {
  const FlowHash hash = any_hash();
  const Stamp stamp{backend_id(below(max_backends)), below(Stamp::counts)};
  const uint32_t timestamp = stamp.write(hash);
  RC_PRE(timestamp != 0U);
  RC_ASSERT(Stamp::is_one(timestamp, hash));
  RC_ASSERT(Stamp::read(timestamp, hash).backend == stamp.backend);
  RC_ASSERT(Stamp::read(timestamp, hash).count == stamp.count);
}

RC_GTEST_PROP(Stamp, AnyAdvanceOfUnder128MovesItForward, ()) {
  const FlowHash hash = any_hash();
  const BackendId backend = backend_id(below(max_backends));
  uint32_t backward = 0;
  for (uint32_t count = 0; count < Stamp::counts; ++count) {
    for (uint32_t advance = 1; advance < 128; ++advance) {
      backward += after(Stamp{backend, count + advance}.write(hash), Stamp{backend, count}.write(hash)) ? 0 : 1;
    }
  }
  RC_ASSERT(backward == 0U);
}

RC_GTEST_PROP(Stamp, ASynAcksComesBeforeEverySocketsFirstAndProvesNoConnection, (uint64_t life, bool counts_stalls)) {
  const FlowHash hash = any_hash();
  const auto tables = std::make_unique<GateTables>();
  tables->life = life;
  tables->has_id = true;
  tables->id = backend_id(below(max_backends));
  const uint32_t before_finish = handshake_stamp(*tables, hash);
  tables->counts_stalls = counts_stalls;
  const uint32_t first = first_stamp(*tables, hash, counts_stalls);
  RC_ASSERT(after(first, before_finish) && !is_past_handshake(*tables, hash, before_finish));
  RC_PRE(first != 0U);
  RC_ASSERT(after(first, handshake_stamp(*tables, hash)));
  RC_ASSERT(!is_past_handshake(*tables, hash, handshake_stamp(*tables, hash)));
  RC_ASSERT(is_past_handshake(*tables, hash, first));
}

// Each run crosses a carry into the check, or the clock's wrap.
RC_GTEST_PROP(Stamp, AnUnstampedClockNeverPassesForOneAndNeverGoesBack, ()) {
  const FlowHash hash = any_hash();
  const uint32_t carry = *rc::gen::element(0U, below(4096) << 20);
  uint32_t nudged = 0;
  uint32_t faults = 0;
  for (uint32_t clock = carry - 3000; clock != carry + 3000; ++clock) {
    const uint32_t sent = unstamped(clock, hash);
    nudged += clock - sent;
    faults += Stamp::is_one(sent, hash) || clock - sent > 1 || after(unstamped(clock - 1, hash), sent) ? 1 : 0;
  }
  RC_ASSERT(faults == 0U);
  RC_ASSERT(nudged >= 3U && nudged <= 7U);
}

TEST(Stamp, OneRandomEchoIn1024PassesTheCheckAndOneIn16MillionNamesAGivenBackend) {
  constexpr uint64_t trials = 1 << 24;
  double passed = 0;
  double named = 0;
  for (uint64_t trial = 0; trial < trials; ++trial) {
    const FlowHash hash{remix(2 * trial)};
    const auto echo = static_cast<uint32_t>(remix(2 * trial + 1));
    if (!Stamp::is_one(echo, hash)) continue;
    ++passed;
    named += index_of(Stamp::read(echo, hash).backend) < 1800 ? 1 : 0;
  }
  RecordProperty("passed", std::to_string(passed));
  RecordProperty("named_one_of_1800", std::to_string(named));
  EXPECT_NEAR(passed, 16'384, 4 * 128);  // Four standard deviations.
  EXPECT_NEAR(named, 1800, 4 * 43);
}

TEST(Stamp, TheCountStepsForEachTimeoutAndEachGibibyteAndWraps) {
  EXPECT_EQ(stamp_count({.all_timeouts = 3, .bytes_acked = (2ULL << 30) - 1}), 4);
  EXPECT_EQ(stamp_count({.all_timeouts = 3, .bytes_acked = 2ULL << 30}), 5);
  EXPECT_EQ(stamp_count({.all_timeouts = 255, .bytes_acked = 1ULL << 40}), 255);
  EXPECT_EQ(stamp_count({.all_timeouts = 65'536 + 256}), 0);
}

RC_GTEST_PROP(Stamp, NoStepIsTooFarForPfInAnyNumberOfStallsAnd32Gibibytes, ()) {
  const FlowHash hash = any_hash();
  const auto tables = std::make_unique<GateTables>();
  tables->id = backend_id(below(max_backends));
  tables->counts_stalls = true;
  uint32_t last = handshake_stamp(*tables, hash);
  uint32_t faults = 0;
  for (SocketView socket{.counts_stalls = true}; socket.all_stalls < 1'000; ++socket.all_stalls) {
    const uint32_t next = Stamp{tables->id, stamp_count(socket)}.write(hash);
    faults += after(last, next) || lab::is_too_far_for_pf(last, next, {}) ? 1 : 0;
    last = next;
    socket.all_timeouts += 1 + below(15);
    socket.bytes_acked = std::min<uint64_t>(socket.bytes_acked + below(1U << 28), 32ULL << 30);
  }
  RC_ASSERT(faults == 0U);
}

TEST(Echo, TellsACopyFromTheOriginalOnASocketThatCountsStalls) {
  const FlowHash hash{remix(1)};
  const auto is_original = [&](uint16_t stalls, uint32_t timeouts, uint32_t steps_ago, uint64_t now_ms) {
    const SocketView socket{.recovery = {timeouts, 300, 300, 10, 100, 95}, .all_stalls = stalls, .counts_stalls = true};
    const uint32_t stamp = Stamp{backend_id(9), stamp_count(socket) - steps_ago}.write(hash);
    const uint32_t echo = echo_for_kernel(socket, {.ack = 1, .timestamp_echo = stamp}, hash, now_ms * 1000);
    EXPECT_NE(echo, 0);
    return after(300, echo);
  };
  EXPECT_TRUE(is_original(1, 1, 1, 450));
  EXPECT_TRUE(is_original(1, 3, 1, 2'500));
  EXPECT_FALSE(is_original(1, 1, 0, 400));
  EXPECT_FALSE(is_original(1, 3, 0, 2'500));
  EXPECT_TRUE(is_original(most_counted_stalls + 1, 1, 0, 320));
  EXPECT_FALSE(is_original(most_counted_stalls + 1, 1, 0, 400));
}

RC_GTEST_PROP(StampMark, IsOnASocketThatOpensPromptlyAndItsClockIsAheadOfItsStamps,
              (uint64_t life, bool counts_stalls)) {
  const FlowHash hash = any_hash();
  const auto tables = std::make_unique<GateTables>();
  tables->life = life;
  tables->id = backend_id(below(max_backends));
  const auto now_ms = static_cast<uint32_t>(any_hash().bits);
  const uint32_t clock = StampMark::clock_for(tables->id, hash, now_ms, tables->counts_stalls = counts_stalls);
  RC_ASSERT(StampMark::counts_stalls({.offset = clock - now_ms - below(StampMark::longest_opening_ms + 1)}) ==
            counts_stalls);
  RC_ASSERT(StampMark::is_on({.offset = clock - (now_ms + below(StampMark::longest_opening_ms + 1))}));
  RC_ASSERT(!StampMark::is_on({.offset = clock - (now_ms + StampMark::longest_opening_ms + 1)}));
  RC_ASSERT(after(clock, handshake_stamp(*tables, hash)));
  RC_ASSERT(after(clock, Stamp{tables->id, below(64)}.write(hash)));
}

TEST(StampMark, IsNotOnAClockInMicrosecondsOrOneWithNoOffset) {
  EXPECT_FALSE(StampMark::is_on({.in_microseconds = true, .offset = 0}));
  EXPECT_FALSE(StampMark::is_on({.in_microseconds = true, .offset = StampMark::offset}));
  EXPECT_FALSE(StampMark::is_on({.offset = 0}));
}

// That release marked a socket by a clock in microseconds that starts at the host's. Its client holds a stamp, and
// refuses the socket's own clock.
TEST(StampMark, IsOnASocketThatAGateOf040Stamped) {
  KNOWN_ISSUE("Upgrades", EXPECT_TRUE(StampMark::is_on({.in_microseconds = true, .offset = 0})));
}

RC_GTEST_PROP(Echo, MovesTheCountPastWhateverAStuckClientHolds, (bool leaked, bool repeats)) {
  const FlowHash hash = any_hash();
  const BackendId backend = backend_id(below(max_backends));
  SocketView socket{.stamped = true,
                    .receive_next = repeats ? 1U : 0U,
                    .all_timeouts = below(1000),
                    .recovery = {.timeouts = repeats ? 0U : 1U},
                    .clock = {.offset = static_cast<uint32_t>(any_hash().bits)},
                    .count_shift = static_cast<uint16_t>(below(Stamp::counts)),
                    .all_stalls = static_cast<uint16_t>(below(100)),
                    .counts_stalls = below(2) == 0};
  const uint32_t held = leaked ? socket.clock.offset - below(1U << 26) : Stamp{backend, below(256)}.write(hash);
  RC_PRE(held != 0U);
  const auto stamp = [&] { return Stamp{backend, stamp_count(socket)}.write(hash); };
  const uint32_t before = stamp();
  const Packet packet{.timestamp_echo = held, .timestamp_at = 44};
  socket.count_shift = shift_past_echo(socket, packet, backend, hash, 0);
  RC_ASSERT(stamp() == held || after(stamp(), held));
  RC_ASSERT(stamp() == before || !after(before, held));
  RC_ASSERT(shift_past_echo(socket, packet, backend, hash, 0) == socket.count_shift);
}

TEST(Echo, MovesNoCountIfItIsForeignOrTheConnectionIsGettingOn) {
  const FlowHash hash{remix(1)};
  const BackendId backend = backend_id(9);
  const uint32_t ahead = Stamp{backend, 0}.write(hash) + 1000;
  const auto shift = [&](uint32_t clock, uint32_t timeouts, uint32_t acked) {
    const SocketView socket{.stamped = true, .recovery = {.timeouts = timeouts}, .clock = {.offset = clock}};
    return shift_past_echo(socket, {.ack = acked, .timestamp_echo = ahead, .timestamp_at = 44}, backend, hash, 0);
  };
  EXPECT_EQ(shift(ahead, 1, 0), 64);
  EXPECT_EQ(shift(ahead - 1, 1, 0), 0);
  EXPECT_EQ(shift(ahead + (1U << 26), 1, 0), 0);
  EXPECT_EQ(shift(ahead, 0, 0), 0);
  EXPECT_EQ(shift(ahead, 1, 1), 0);
}

// What Linux makes of an echo on an ACK after a retransmission.
enum class Reading : uint8_t {
  nothing,
  original,  // It undoes the loss, and ends its backoff.
  copy,      // It only ends its backoff.
};

// A flight left at 0, on a path of 100 ms. Times are in milliseconds.
TEST(Echo, TellsTheKernelWhichCopyArrived) {
  struct Row {
    const char* name;
    uint32_t first_copy_at, first_timeout_at, timeouts, now;
    uint32_t echoed;  // How many of those timeouts came before the copy that arrived.
    Reading reading;
    uint32_t acked = 1;
    uint32_t rewritten_by = 0;
  };
  using enum Reading;
  const std::vector<Row> rows = {
      {"no loss", 0, 0, 0, 100, 0, nothing},
      {"a needless timeout", 300, 300, 1, 320, 0, original},
      {"three needless timeouts", 300, 300, 3, 2200, 0, original},
      {"the only copy", 300, 300, 1, 400, 1, copy},
      {"the first of two copies", 300, 300, 2, 950, 1, copy},
      {"the last of three copies", 300, 300, 3, 2200, 3, copy},
      {"a fast retransmission answered too soon", 130, 0, 0, 140, 0, original},
      {"a fast retransmission answered in time", 130, 0, 0, 230, 0, nothing},
      {"a timeout after a fast retransmission, which may be what arrived", 130, 430, 1, 440, 0, nothing},
      {"a timeout's copy after a fast retransmission", 130, 430, 1, 530, 1, copy},
      {"an ACK of nothing new", 300, 300, 1, 320, 0, nothing, 0},
      {"an echo that a middlebox rewrote", 300, 300, 1, 320, 0, nothing, 1, 1},
  };
  const FlowHash hash{remix(1)};
  // Both the count and the clock wrap on the way in the second of each pair.
  for (const auto& [earlier_timeouts, began] : {std::tuple(0U, 5000U), {255U, -200U}}) {
    for (const Row& row : rows) {
      const auto at = [from = began](uint32_t ms) { return from + ms; };
      const SocketView socket{.all_timeouts = earlier_timeouts + row.timeouts,
                              .recovery = {.timeouts = row.timeouts,
                                           .first_copy_at = row.first_copy_at == 0 ? 0 : at(row.first_copy_at),
                                           .first_timeout_at = at(row.first_timeout_at),
                                           .flight_began_at = at(0),
                                           .round_trip = 100,
                                           .least_round_trip = 95},
                              .clock = {.offset = -7U}};
      const uint32_t stamp = Stamp{backend_id(9), earlier_timeouts + row.echoed}.write(hash);
      const uint32_t echo = echo_for_kernel(socket, {.ack = row.acked, .timestamp_echo = stamp + row.rewritten_by},
                                            hash, uint64_t{at(row.now)} * 1000);
      const uint32_t sent_at = echo + 7;
      EXPECT_EQ(echo == 0 ? nothing : after(at(row.first_copy_at), sent_at) ? original : copy, row.reading) << row.name;
      EXPECT_TRUE(echo == 0 || between(at(0), sent_at, at(row.now - 95))) << row.name << ": an impossible round trip";
    }
  }
}

}  // namespace
}  // namespace hover
