#include <gtest/gtest.h>

#include <memory>
#include <set>
#include <utility>

#include "balancer/paths/departure.hpp"
#include "balancer/paths/path_ledger.hpp"
#include "balancer/paths/path_turn.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"

namespace hover {
namespace {

// A trial in which each path loses so many of 4 small probes and of 2 large ones.
Deliveries trial(auto small_lost, auto large_lost) {
  Deliveries deliveries;
  for (uint32_t path = 0; path < path_count; ++path) {
    deliveries.at(counter_for(path, 40)) = {4, static_cast<uint32_t>(small_lost(path))};
    deliveries.at(counter_for(path, 1400)) = {2, static_cast<uint32_t>(large_lost(path))};
  }
  return deliveries;
}

auto on_paths(uint16_t paths, int lost) {
  return [=](uint32_t path) { return (paths >> path & 1) != 0 ? lost : 0; };
}

TEST(Paths, EachKindOfLossIsToldFromTheOthers) {
  const auto none = on_paths(0, 0);
  const auto all_large = on_paths(0xffff, 2);
  EXPECT_FALSE(diagnose(trial(none, none)));
  EXPECT_FALSE(diagnose(Deliveries{}));
  EXPECT_FALSE(diagnose(trial(on_paths(0x0111, 1), on_paths(0x0022, 1))));
  EXPECT_EQ(diagnose(trial(on_paths(0x24, 4), on_paths(0x24, 2))), PathFaults{.dead_paths = 0x24});
  EXPECT_EQ(diagnose(trial(none, on_paths(0x81, 2))), PathFaults{.dead_paths = 0x81});
  EXPECT_EQ(diagnose(trial(none, [](uint32_t path) { return path % 3; })), PathFaults{.loses_large = true});
  EXPECT_EQ(diagnose(trial(none, all_large)), PathFaults{.loses_large = true});
  EXPECT_EQ(diagnose(trial(on_paths(0xffff, 1), on_paths(0xf, 2))), PathFaults{.loss_percent = 25});
  EXPECT_EQ(diagnose(trial(on_paths(0xffff, 4), all_large)), PathFaults{.loss_percent = 100});
}

TEST(Paths, TheLeastResponseThatWorksIsChosen) {
  const PathFaults dead{.dead_paths = 6};
  const PathFaults lossy{.loss_percent = 30};
  const PathFaults narrow{.loses_large = true};
  const Alternatives any{true, true};
  const Alternatives no_relay{.has_other_gates = true};
  EXPECT_EQ(choose_response({}, any), PathResponse{});
  EXPECT_EQ(choose_response(dead, any), PathResponse{.avoided_paths = 6});
  EXPECT_EQ(choose_response(lossy, any), PathResponse{.detours = true});
  EXPECT_EQ(choose_response(lossy, no_relay), PathResponse{.shuns = true});
  EXPECT_EQ(choose_response(lossy, {}), PathResponse{});
  EXPECT_EQ(choose_response(narrow, any), PathResponse{.splits = true});
  EXPECT_EQ(choose_response(narrow, no_relay), PathResponse{.splits = true});
}

TEST(Paths, NoFlowTakesAnAvoidedPath) {
  const auto table = std::make_unique<PathTable>();
  for (uint32_t avoided = 0; avoided < 0xffff; ++avoided) {
    table->set_remedy({}, swaps_avoiding(avoided), {}, false);
    for (uint64_t own = 0; own < path_count; ++own) {
      const uint32_t path = table->path_for({}, {own << 32});
      ASSERT_EQ(avoided >> path & 1, 0);
      ASSERT_TRUE(path == own || (avoided >> own & 1) != 0);
    }
  }
}

TEST(Paths, AFlowKeepsItsPathOnlyWhileTheGateConfirmsDelivery) {
  const auto table = std::make_unique<PathTable>();
  table->to({}).steady_until.set(path_count);
  const auto paths_from = [&](uint32_t first) {
    std::set<uint32_t> paths;
    for (uint32_t turn = first; turn < first + path_count; ++turn) {
      table->turn.set(turn);
      paths.insert(table->path_for({}, {remix(1)}));
    }
    return paths.size();
  };
  EXPECT_EQ(paths_from(0), 1);
  EXPECT_EQ(paths_from(path_count), path_count);
}

TEST(Paths, ARepeatLeavesTheLostSegmentsPathThoughItsTimeoutHasDoubled) {
  for (Instant lost_at = Instant{} + 1h; lost_at < Instant{} + 61min; lost_at += 50ms) {
    for (const Duration wait : {200ms, 400ms, 800ms, 1000ms, 1600ms, 2000ms, 3000ms, 3200ms, 6400ms, 12'800ms}) {
      ASSERT_GT(path_turn_at(lost_at + wait), path_turn_at(lost_at));
      ASSERT_NE(path_turn_at(lost_at + wait) % path_count, path_turn_at(lost_at) % path_count) << wait / 1ms;
    }
  }
}

TEST(Paths, OnlyWhatMustHaveArrivedIsCountedAsLost) {
  PathLedger ledger;
  uint32_t serial = 0;
  const auto lost = [&](uint8_t at_poll, uint8_t arrived, uint8_t at_answer, uint32_t series = 1) {
    ledger.note_poll(++serial, {at_poll});
    const auto deliveries = ledger.settle(serial, {series, Bytes(path_counters, arrived)}, {at_answer});
    return deliveries ? static_cast<int>(deliveries->front().lost) : -1;
  };
  EXPECT_EQ(lost(200, 0, 200), -1);
  EXPECT_EQ(lost(240, 45, 250), 0);  // Five are in flight.
  EXPECT_EQ(lost(20, 76, 20), 0);    // The count has wrapped.
  EXPECT_EQ(lost(30, 83, 30), 3);
  EXPECT_EQ(lost(40, 0, 40, 2), -1);  // The gate has restarted.
  ledger.note_poll(++serial, {});
  EXPECT_FALSE(ledger.settle(serial, {2, Bytes(3)}, {}));
}

TEST(Paths, OneBadTrialChangesNothingAndAHealedFaultIsForgotten) {
  const PathFaults fault{.loss_percent = 50};
  FaultMemory memory;
  Instant now = Instant{} + 1h;
  for (const PathFaults& found : {fault, PathFaults{}, fault}) {
    memory.note_trial(found, now += 100ms);
    EXPECT_FALSE(memory.held());
  }
  memory.note_trial(fault, now);
  memory.note_trial({}, now + 1s);
  EXPECT_EQ(memory.held(), fault);
  memory.note_trial({}, now + 2s);
  EXPECT_FALSE(memory.held());
}

TEST(Paths, AFlappingLinkIsSoonLeftAlone) {
  for (const int period_s : {2, 5, 10, 30}) {
    FaultMemory memory;
    int returns = 0;
    for (int second = 0; second < 3600; ++second) {
      const bool was_held = bool{memory.held()};
      memory.note_trial({.dead_paths = static_cast<uint16_t>(second / period_s % 2)}, Instant{} + second * 1s);
      returns += was_held && !memory.held() ? 1 : 0;
    }
    EXPECT_LE(returns, 4) << period_s;
  }
}

TEST(Paths, ALargeSegmentIsSplitIntoThoseThatItsSenderCouldHaveSent) {
  const auto tables = std::make_unique<Tables>();
  tables->paths.set_remedy({}, 0, {}, true);
  Bytes payload(1301);
  for (size_t at = 0; at < payload.size(); ++at) payload[at] = remix(at);
  for (const char* text : {"192.0.2.1", "2001:db8::1"}) {
    const Address address = *parse_address(text);
    Segment segment = from_client({address, address}, {address, 40'000, 443}, UINT32_MAX - 600, tcp::ack | tcp::fin);
    segment.payload = payload;
    Bytes whole = build_segment(segment);
    size_t done = 0;
    for (const Bytes& piece : split_for(*tables, {}, whole)) {
      ASSERT_LE(piece.size(), label_size + largest_small_packet);
      const size_t size = piece.size() - label_size - (whole.size() - payload.size());
      const Bytes part(&payload[done], &payload[done] + size);
      Segment expected = segment;
      expected.seq += std::exchange(done, done + size);
      expected.payload = part;
      if (done != payload.size()) expected.flags = tcp::ack;
      EXPECT_EQ(Bytes(piece.begin() + label_size, piece.end()), build_segment(expected));
    }
    EXPECT_EQ(done, payload.size());
    whole.back() ^= 1;
    EXPECT_TRUE(split_for(*tables, {}, whole).empty());
  }
}

}  // namespace
}  // namespace hover
