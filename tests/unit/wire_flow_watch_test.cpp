#include <gtest/gtest.h>

#include "fleet/base/text.hpp"
#include "lab/check/marks.hpp"
#include "lab/fleet/layout.hpp"
#include "lab/wire/flood.hpp"
#include "lab/wire/flow_watch.hpp"
#include "packet/checksum.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t first_backend = ipv4(10, 128, 0, 1);
constexpr uint32_t second_backend = ipv4(10, 129, 2, 3);
constexpr FlowId the_flow = 7;

Packet parsed(const Bytes& bytes) {
  Packet packet;
  EXPECT_EQ(parse(bytes.data(), bytes.data() + bytes.size(), packet), Drop::none);
  return packet;
}

bool has_good_checksum(const Bytes& bytes) {
  const Packet packet = parsed(bytes);
  const uint32_t size = packet.length - packet.transport_at;
  const uint32_t pseudo = pseudo_header_sum(packet.source, packet.destination, protocol::tcp, size);
  return checksum(add_words(pseudo, &bytes[packet.transport_at], size)) == 0;
}

// The backend that an IPv4 packet is marked with, or 0.
uint32_t owner_of(const Bytes& bytes) {
  const uint32_t hops = bytes[marks4.hops];
  return hops < least_owner_hops ? 0 : ipv4(10, hops, 0, 0) | load16(&bytes[marks4.host]);
}

class WireFlowWatch : public testing::Test {
 protected:
  ~WireFlowWatch() override { std::filesystem::remove_all(folder); }

  static std::filesystem::path new_folder() {
    std::string path = testing::TempDir() + "flow-watch-XXXXXX";
    return mkdtemp(path.data());
  }

  Bytes client_sends(uint8_t flags, uint32_t seq, uint32_t balancer = 1) {
    Bytes bytes = build_segment({.source = parse_address("100.64.0.9").value(),
                                 .destination = service_address(false),
                                 .seq = seq,
                                 .flags = flags,
                                 .timestamp = Segment::Timestamp{1, 2}});
    watch->from_client(bytes.data(), parsed(bytes), the_flow, balancer, 0, 0);
    return bytes;
  }

  void handshake(uint32_t seq, uint32_t backend) {
    client_sends(tcp::syn, seq);
    backend_sends(tcp::syn | tcp::ack, seq + 1, backend);
  }

  void backend_sends(uint8_t flags, uint32_t ack, uint32_t backend, uint8_t type_of_service = 0) {
    Bytes bytes = build_segment(
        {.source = service_address(false), .destination = fake_address(false, 1), .ack = ack, .flags = flags});
    bytes[1] = type_of_service;
    watch->to_client(bytes.data(), parsed(bytes), the_flow, backend, 0);
  }

  std::filesystem::path folder = new_folder();
  std::optional<FlowWatch> watch{std::in_place, folder, 1};
};

TEST_F(WireFlowWatch, APacketIsMarkedWithTheFirstBackendThatAnswered) {
  handshake(100, first_backend);
  handshake(100, second_backend);
  EXPECT_EQ(owner_of(client_sends(tcp::ack, 101)), first_backend);
}

TEST_F(WireFlowWatch, ASynAckNamesTheSynThatItReflects) {
  client_sends(tcp::syn, 100);
  client_sends(tcp::syn, 100, 0);
  backend_sends(tcp::syn | tcp::ack, 101, first_backend, client_sends(tcp::syn, 100)[1]);
  watch.reset();
  EXPECT_EQ(read_records<SynAck>(folder).at(0).syn, 1);
}

TEST_F(WireFlowWatch, AKeepaliveIsVoidOnceTheClientHasSentSomethingLater) {
  handshake(100, first_backend);
  const Packet keepalive = parsed(client_sends(tcp::ack, 100));
  EXPECT_TRUE(watch->is_keepalive(keepalive, the_flow));
  EXPECT_FALSE(watch->is_keepalive(parsed(client_sends(tcp::ack, 101)), the_flow));
  client_sends(tcp::ack | tcp::fin, 101);
  EXPECT_FALSE(watch->is_keepalive(keepalive, the_flow));
}

TEST_F(WireFlowWatch, ResetsAreRecordedWithTheirSender) {
  client_sends(tcp::rst, 100);
  backend_sends(tcp::rst, 0, second_backend);
  watch.reset();
  const std::vector<Reset> resets = read_records<Reset>(folder);
  ASSERT_EQ(resets.size(), 2);
  EXPECT_EQ(resets[0].backend, 0);
  EXPECT_EQ(resets[1].backend, second_backend);
}

TEST_F(WireFlowWatch, AReusedTupleIsAnotherConnection) {
  handshake(100, first_backend);
  handshake(9000, second_backend);
  EXPECT_EQ(owner_of(client_sends(tcp::ack, 9001)), second_backend);
  EXPECT_EQ(owner_of(client_sends(tcp::rst, 101)), 0);
}

TEST_F(WireFlowWatch, OnlyAKeepaliveLosesItsTimestamp) {
  handshake(100, first_backend);
  EXPECT_NE(parsed(client_sends(tcp::ack, 101)).timestamp_at, 0);
  const Bytes keepalive = client_sends(tcp::ack, 100);
  EXPECT_EQ(parsed(keepalive).timestamp_at, 0);
  EXPECT_TRUE(has_good_checksum(keepalive));
}

TEST_F(WireFlowWatch, AMoveIsRecordedOnce) {
  handshake(100, first_backend);
  for (const uint32_t balancer : {1, 0, 2, 2}) client_sends(tcp::ack, 101, balancer);
  watch.reset();
  const auto moves = read_records<Move>(folder);
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(std::pair(moves[0].previous, moves[0].balancer), std::pair(1U, 2U));
}

TEST(WireProbe, NoKernelWouldAcceptIt) {
  const Bytes probe = build_probe(1, 1);
  EXPECT_TRUE(parsed(probe).opens());
  EXPECT_TRUE(is_probe(probe.data(), parsed(probe)));
  EXPECT_FALSE(has_good_checksum(probe));
}

TEST(WireFlood, IsSpreadOverItsSpanAndTheMembers) {
  Flood flood(FloodKind::ack, 1'000'001, one_second, 2 * one_second, Random(1, 1));
  std::map<uint32_t, int> by_balancer;
  std::map<Micros, int> by_second;
  for (Micros now = one_second; !flood.is_over(); now += 2 * one_millisecond) {
    for (const FakeOrder& order : flood.take_due(now, std::vector<uint32_t>{7, 9})) {
      by_balancer[order.balancer] += static_cast<int>(order.count);
      by_second[(now - 1) / one_second] += static_cast<int>(order.count);
    }
  }
  EXPECT_EQ(by_second, (std::map<Micros, int>{{1, 500'000}, {2, 500'001}}));
  EXPECT_EQ(by_balancer[7] + by_balancer[9], 1'000'001);
  EXPECT_NEAR(by_balancer[7], 500'000, 20'000);
}

TEST(WireFlood, ARouterThatStalledDoesNotMakeUpForIt) {
  Flood flood(FloodKind::syn, 1000, 0, 10 * one_second, Random(1, 1));
  const std::vector<FakeOrder> orders = flood.take_due(5 * one_second, {});
  ASSERT_EQ(orders.size(), 1);
  EXPECT_EQ(orders[0].count, 50);
}

TEST(WireFlood, HalfAreIpv6AndHalfCarryATimestampAndNoneIsAClients) {
  Random random(1, 1);
  for (const FloodKind kind : {FloodKind::syn, FloodKind::ack, FloodKind::rst}) {
    int ipv4_packets = 0;
    int timestamps = 0;
    for (int i = 0; i < 2000; ++i) {
      const Bytes bytes = build_flood_packet(kind, random);
      const Packet packet = parsed(bytes);
      ASSERT_TRUE(has_good_checksum(bytes));
      ASSERT_FALSE(id_of(packet.inbound_flow()));
      ASSERT_EQ(packet.opens(), kind == FloodKind::syn);
      ASSERT_EQ(packet.has(tcp::rst), kind == FloodKind::rst);
      ipv4_packets += packet.source.is_ipv4() ? 1 : 0;
      timestamps += packet.timestamp_at != 0 ? 1 : 0;
    }
    EXPECT_NEAR(ipv4_packets, 1000, 100);
    EXPECT_NEAR(timestamps, 1000, 100);
  }
}

}  // namespace
}  // namespace hover::lab
