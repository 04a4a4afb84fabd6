// The short paths may decline anything. What they take must come out as it would from the long ones.
#include "packet/gate/tcp/routine.hpp"

#include <random>

#include "unit/gate_bench.hpp"

namespace hover::testing {
namespace {

constexpr int rounds = 100'000;

class GateRoutine : public ::testing::Test {
 protected:
  GateRoutine() { bench.begin(); }

  bool one_in(uint32_t odds) { return random() % odds == 0; }
  uint32_t rarely(uint32_t below) { return one_in(12) ? random() % below : 0; }

  // Mostly a few bytes either way, and sometimes any distance.
  uint32_t near(uint32_t number) {
    const uint32_t distance = one_in(2) ? 0 : random() >> random() % 32;
    return one_in(4) ? number - distance : number + distance;
  }

  SocketView any_socket() {
    SocketView socket{.state = one_in(12) ? static_cast<SocketState>(random() % 4) : SocketState::open,
                      .stamped = one_in(2),
                      .may_end = one_in(12)};
    socket.receive_next = random();
    socket.window = random() >> (8 + random() % 24);
    socket.buffer = random() >> (8 + random() % 20);
    socket.send_unacked = random();
    socket.send_next = socket.send_unacked + (random() >> (8 + random() % 24));
    socket.all_timeouts = rarely(300);
    socket.all_stalls = rarely(60);
    socket.counts_stalls = one_in(2);
    socket.bytes_received = uint64_t{random()} << 4 >> random() % 40;
    socket.bytes_acked = uint64_t{random()} << 4 >> random() % 40;
    socket.recovery.timeouts = rarely(3);
    socket.recovery.first_copy_at = rarely(1000);
    socket.count_shift = rarely(Stamp::counts);
    socket.is_held = !one_in(12);
    socket.is_restored = one_in(12);
    return socket;
  }

  std::optional<Splice> any_splice() {
    if (one_in(2)) return std::nullopt;
    Splice splice;
    splice.cookie = random();
    splice.clock = one_in(2) ? random() : Stamp{Bench::id, one_in(2) ? 0U : 1U}.write({});
    splice.options.scale = one_in(4) ? Offer::no_scale : random() % 15;
    splice.stamped = one_in(2);
    splice.go_by({static_cast<uint32_t>(random()), static_cast<uint32_t>(random()),
                  one_in(4) ? Offer::no_scale : static_cast<uint8_t>(random() % 15)});
    splice.socket_isn += rarely(9);
    splice.answers.set(1);
    return splice;
  }

  Bytes any_segment(bool ipv4, uint32_t seq, uint32_t ack) {
    Segment segment = from_client(test_service, Call(ipv4 ? 0 : 1).flow, seq, tcp::ack | rarely(256));
    segment.ack = ack;
    segment.window = random() >> (16 + random() % 16);
    if (!one_in(3))
      segment.timestamp = {static_cast<uint32_t>(random()), one_in(8) ? 0 : static_cast<uint32_t>(random())};
    segment.options = Bytes(rarely(4) * 4, tcp_option::nop);
    segment.payload.resize(one_in(2) ? 0 : random() % 9);
    return build_segment(segment);
  }

  static bool read(const Bytes& bytes, bool ipv4, Packet& packet) {
    const uint8_t* end = bytes.data() + bytes.size();
    return ipv4 ? read_routine<true>(bytes.data(), end, bytes.size(), packet)
                : read_routine<false>(bytes.data(), end, bytes.size(), packet);
  }

  ModelBench bench;
  std::mt19937 random{7};  // NOLINT(cert-msc51-cpp)
};

auto fields_of(const Packet& one) {
  return std::tuple(one.source, one.destination, one.source_port, one.destination_port, one.seq, one.ack, one.timestamp,
                    one.timestamp_echo, one.length, one.transport_at, one.payload_at, one.timestamp_at, one.window,
                    one.flags, one.kind);
}

TEST_F(GateRoutine, TheShortParserTakesOnlyWhatTheFullOneReadsAlike) {
  int taken = 0;
  for (int round = 0; round < rounds; ++round) {
    const bool ipv4 = one_in(2);
    Bytes bytes = any_segment(ipv4, random(), random());
    for (uint32_t damages = random() % 3; damages != 0; --damages)
      bytes[random() % bytes.size()] = one_in(2) ? random() : random() % 16 << 4;
    if (one_in(20)) bytes.resize(random() % (bytes.size() + 8));
    Packet quick;
    Packet full;
    if (!read(bytes, ipv4 != one_in(20), quick)) continue;
    ++taken;
    ASSERT_EQ(parse(bytes.data(), bytes.data() + bytes.size(), full), Drop::none) << round;
    ASSERT_TRUE(fields_of(quick) == fields_of(full)) << round;
  }
  EXPECT_GT(taken, rounds / 3);
}

TEST_F(GateRoutine, WhatComesInTheShortWayWouldHaveBeenDeliveredWithTheSameWords) {
  int taken = 0;
  for (int round = 0; round < rounds; ++round) {
    const SocketView own = any_socket();
    const std::optional<Splice> splice = any_splice();
    SocketView seen = own;
    if (splice) splice->translate(seen);
    const bool ipv4 = one_in(2);
    const uint32_t edge = own.receive_next + own.window - rarely(own.window + 1);
    Inbound in{.calling = Calling::this_host};
    const Packet& packet = in.packet;
    RoutineWords words;
    if (!read(any_segment(ipv4, near(seen.receive_next), near(seen.send_unacked)), ipv4, in.packet) ||
        !admit_routine(own, edge, splice ? &*splice : nullptr, packet, words))
      continue;
    ++taken;
    in.hash = hash_flow(bench.tables().key, packet.inbound_flow());
    const Judgement judgement = judge(bench.view(), seen, in, 1'000'000);
    ASSERT_TRUE(judgement.action == Action::deliver && !judgement.replaced) << round;
    ASSERT_EQ(judgement.notice, Notice::Kind::none);
    ASSERT_EQ(shift_past_echo(seen, packet, Bench::id, in.hash, 1'000'000), own.count_shift);
    ASSERT_TRUE(packet.seq == own.receive_next || !after(packet.seq, edge));
    ASSERT_EQ(words.number, splice ? splice->seq_for_host(packet.ack) : packet.ack);
    ASSERT_EQ(words.window, splice ? splice->window_for_host(packet.window) : packet.window);
    ASSERT_EQ(words.clock, splice ? splice->echo_for_host(judgement.echo, seen, 1000) : judgement.echo);
  }
  EXPECT_GT(taken, rounds / 10);
}

TEST_F(GateRoutine, WhatLeavesTheShortWayWouldHaveBeenReleasedWithTheSameWords) {
  int taken = 0;
  for (int round = 0; round < rounds; ++round) {
    const SocketView own = any_socket();
    const std::optional<Splice> splice = any_splice();
    const bool ipv4 = one_in(2);
    const uint32_t segment_size = random() % 1500;
    const FlowHash hash{remix(round)};
    Packet packet;
    RoutineWords words;
    if (!read(any_segment(ipv4, own.send_next, own.receive_next), ipv4, packet) ||
        !release_routine(bench.tables(), own, segment_size, splice ? &*splice : nullptr, packet, hash, words))
      continue;
    ++taken;
    SocketView seen = own;
    if (splice) {
      splice->translate(seen);
      packet.seq = splice->seq_for_client(packet.seq);
      packet.timestamp = splice->clock_for_client(packet.timestamp);
      packet.window = splice->window_for_client(packet.window, own.buffer, segment_size);
    }
    const Release leaving = release(bench.view(), seen, packet, hash, 1000);
    ASSERT_TRUE(leaving.reason == Drop::none && leaving.notice == Notice::Kind::none) << round;
    ASSERT_EQ(std::tuple(words.number, words.clock, words.window),
              std::tuple(packet.seq, leaving.timestamp, packet.window));
  }
  EXPECT_GT(taken, rounds / 10);
}

}  // namespace
}  // namespace hover::testing
