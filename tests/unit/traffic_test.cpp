// Sampling and capturing, from the packet to what a controller hands out.
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "balancer/fleet_clock.hpp"
#include "balancer/floods/traffic_meter.hpp"
#include "control/inspect/traffic_watch.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/error.hpp"
#include "fleet/messages/tap_server.hpp"
#include "unit/requests.hpp"

namespace hover {
namespace {

constexpr Ipv4 client{0x6440'0001};

struct Observer {
  void show(Ipv4 source, size_t payload = 20, BackendId backend = {}) {
    const Bytes packet = build_ip(Address::of(source), Address::of({9}), protocol::tcp, Bytes(payload));
    observe(
        *sampler, *tap, ++number, Fate::forwarded, backend, packet.data(), packet.data() + packet.size(), packet.size(),
        [&](uint8_t* to, size_t size) { std::memcpy(to, packet.data(), size); }, [&] { return uint64_t{number}; });
  }

  std::unique_ptr<Sampler> sampler = std::make_unique<Sampler>();
  std::unique_ptr<Tap> tap = std::make_unique<Tap>();
  uint32_t number = 0;
};

TEST(PacketRings, EveryPacketOfRacingWritersComesWholeOrIsRefused) {
  constexpr uint32_t each = 5000;
  const auto ring = std::make_unique<PacketRing<uint64_t, 4096, 100>>();
  std::atomic<uint32_t> written = 0;
  std::atomic<int> writing = 3;
  std::vector<std::jthread> writers(writing);
  for (std::jthread& writer : writers) {
    writer = std::jthread([&] {
      for (uint32_t i = 0; i < each; ++i) {
        const uint64_t length = 1 + i % 150;
        ring->add(length, length, [&](uint8_t* to, size_t size) {
          std::memset(to, length, size);
          ++written;
        });
      }
      --writing;
    });
  }
  uint32_t taken = 0;
  for (bool is_last = false; !is_last;) {
    is_last = writing == 0;
    ring->take([&](uint64_t length, const uint8_t* bytes, size_t size) {
      EXPECT_EQ(Bytes(bytes, bytes + size), Bytes(std::min<size_t>(length, 100), length));
      ++taken;
    });
  }
  EXPECT_EQ(taken, written);
}

TEST(Samples, ASuddenFloodIsMeasuredAndCalmTrafficIsCountedExactlyAgain) {
  Requests store;
  store.add({1000}, 1000);
  const SharedSet set = view_of(store.copy(), default_name);
  Observer balancer;
  TrafficMeter meter(*balancer.sampler);
  Instant now;
  // Every fourth packet is the client's, so taking every 2^n-th would find all of them or none.
  for (uint32_t i = 0; i < 200'000; ++i) {
    balancer.show(i % 4 == 0 ? client : Ipv4{i}, 20, backend_id(i % 1000));
    if (i % 20'000 == 19'999) meter.tick(set, {}, now += 10ms);
  }
  const TrafficSummary flood = meter.summary();
  EXPECT_EQ(flood.sources.front().name, Address::of(client));
  EXPECT_NEAR(flood.sources.front().volume.packets, 50'000, 2500);
  EXPECT_NEAR(flood.services.front().volume.bytes, 200'000 * 40, 80'000);
  EXPECT_LT(flood.services.front().volume.samples, 6000);
  EXPECT_EQ(meter.by_backend().size(), TrafficMeter::max_named_backends + 1);

  for (int tick = 0; tick < 50; ++tick) meter.tick(set, {}, now += 100ms);
  for (int packet = 0; packet < 7; ++packet) balancer.show(client);
  meter.tick(set, {}, now);
  EXPECT_EQ(meter.summary().backends.front().volume.packets, 7);
}

// A controller and one node, on a network that loses datagrams.
struct Captures : ::testing::Test {
  static constexpr Ipv4 controller{1};
  static constexpr std::array<Ipv4, 1> nodes = {Ipv4{2}};

  Captures() { server->connect(*node.tap); }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += 5ms) {
      server->tick(now, {});
      watch.tick(now);
      carry(controllers_end, controller, nodes_end, [&](const Received& received) {
        if (const auto* order = part_of(received.message, &Query::tap)) {
          last_order = *order;
          server->handle(received, *order, keys);
        }
      });
      carry(nodes_end, nodes[0], controllers_end, [&](const Received& received) {
        if (const auto* report = part_of(received.message, &Answers::tap)) watch.handle(received.from, *report);
      });
    }
  }

  void carry(Channel& from, Ipv4 source, Channel& to, const auto& handle) {
    for (const Datagram& datagram : from.take_outgoing()) {
      if (random() % 20 == 0) continue;
      if (const auto received = to.receive(source, datagram.bytes)) handle(*received);
    }
  }

  CaptureProgress poll() { return watch.capture(request, nodes, now); }

  Instant now;
  std::mt19937 random{1};
  Channel controllers_end{controller, {{}}, 1};
  Channel nodes_end{nodes[0], {{}}, 2};
  Observer node;
  std::optional<TapServer> server{nodes_end};
  SigningKey key{{9}};
  std::vector<VerifyingKey> keys = {verifying_key(key)};
  TapOrder last_order;
  TrafficWatch watch{controllers_end, key, 3};
  CaptureRequest request{"first", {Address::of(client)}};
};

TEST_F(Captures, EachOfTheClientsPacketsComesOnceAndInOrderThoughItsNodeRestarts) {
  poll();
  std::vector<uint32_t> sent;
  for (int life = 0; life < 2; ++life) {
    server.emplace(nodes_end).connect(*node.tap);
    run_for(4s);
    ASSERT_EQ(poll().state, CaptureProgress::State::running);
    for (uint32_t payload = 20; payload < 9000; payload += 300) {
      node.show({77}, payload);
      node.show(client, payload);
      sent.push_back(20 + payload);
    }
    run_for(3s);
    poll();
  }
  request.stops = true;
  poll();
  run_for(1s);
  const CaptureProgress end = poll();
  EXPECT_EQ(end.state, CaptureProgress::State::ended);
  EXPECT_EQ(node.tap->is_open.get(), 0);
  std::vector<uint32_t> lengths;
  ByteView rest = end.packets;
  for (ByteView packet; !(packet = CapturedPacket::take_from(rest)).empty();)
    lengths.push_back(packet.size() - sizeof(CapturedPacket));
  EXPECT_EQ(lengths, sent);
}

TEST_F(Captures, AFloodIsCountedAsLostAndASecondCaptureIsRefused) {
  poll();
  run_for(1s);
  for (int packet = 0; packet < 1000; ++packet) node.show(client, 980);
  run_for(4s);
  const CaptureProgress progress = poll();
  EXPECT_GT(progress.lost, 0);
  EXPECT_EQ(progress.packets.size() / (sizeof(CapturedPacket) + 1000) + progress.lost, 1000);
  request.id = "second";
  EXPECT_THROW(poll(), Error);
}

TEST_F(Captures, OnlyAControllersPermitForThisNodeOpensTheTap) {
  constexpr Ipv4 other_node{3};
  const auto opens = [&](Ipv4 sender, const std::optional<Signed<TapPermit>>& permit) {
    server->handle({.from = sender}, {.stream = 7, .flow = request.flow, .permit = permit}, keys);
    return node.tap->is_open.get() != 0;
  };
  using Permit = Signed<TapPermit>;
  EXPECT_FALSE(opens(controller, std::nullopt));
  EXPECT_FALSE(opens(controller, Permit::by({{8}}, {nodes[0], controller, 7, request.flow})));
  EXPECT_FALSE(opens(controller, Permit::by(key, {other_node, controller, 7, request.flow})));
  EXPECT_FALSE(opens(controller, Permit::by(key, {nodes[0], controller, 7, {Address::of({77})}})));
  EXPECT_FALSE(opens(other_node, Permit::by(key, {nodes[0], controller, 7, request.flow})));
  EXPECT_TRUE(opens(controller, Permit::by(key, {nodes[0], controller, 7, request.flow})));
}

TEST(FleetClock, BelievesOnlyAControllersAnswerToItsPresentQuestion) {
  const SigningKey key{{9}};
  const std::vector keys = {verifying_key(key)};
  const Instant start;
  FleetClock clock(1);
  const Digest first = clock.question(start).value_or(Digest{});
  const auto answer = Signed<FleetTime>::by(key, {first, 5000});
  clock.hear(Signed<FleetTime>::by({{8}}, {first, 5000}), keys, start);
  clock.hear(answer, keys, start + 7s);
  const Digest second = clock.question(start + 7s).value_or(Digest{});
  clock.hear(answer, keys, start + 7s);
  EXPECT_EQ(clock.offset(), std::nullopt);
  clock.hear(Signed<FleetTime>::by(key, {second, 12'000}), keys, start + 7s);
  EXPECT_EQ(clock.offset(), 5s);
}

TEST_F(Captures, AnotherNodeCannotStopOne) {
  poll();
  run_for(1s);
  TapOrder order = last_order;
  order.stops = true;
  order.permit = Signed<TapPermit>::by(key, {{3}, controller, order.stream, order.flow});
  server->handle({.from = controller}, order, keys);
  EXPECT_EQ(node.tap->is_open.get(), 1);
}

TEST_F(Captures, TheTapShutsWhenTheCommandOrTheControllerHasGone) {
  for (const bool controller_lives : {true, false}) {
    poll();
    run_for(1s);
    EXPECT_EQ(node.tap->is_open.get(), 1);
    controller_lives ? run_for(6s) : static_cast<void>(server->tick(now + TapOrder::lease, {}));
    EXPECT_EQ(node.tap->is_open.get(), 0);
  }
}

}  // namespace
}  // namespace hover
