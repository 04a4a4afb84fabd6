#include <gtest/gtest.h>

#include "fleet/base/error.hpp"
#include "fleet/base/text.hpp"
#include "lab/quic/model_quic.hpp"
#include "support/udp_programs.hpp"

namespace hover {
namespace {

using lab::ModelPacket;

const Address service = *parse_address("192.0.2.10");
const Address client = *parse_address("198.51.100.1");
constexpr uint16_t quic_port = 443;
constexpr uint16_t plain_port = 53;
constexpr uint32_t short_ids = 3;  // Model servers, by the length of their IDs.
constexpr uint32_t long_ids = 5;

class UdpGate : public ::testing::Test {
 protected:
  explicit UdpGate(uint32_t rows = 64) : programs(rows) {
    programs.make_rows();
    UdpState& state = *programs.rows().state;
    for (const uint16_t number : {quic_port, plain_port}) {
      UdpPort& port = state.ports[state.ports_end.increment()];
      port.address = service;
      port.number.set(number);
      port.is_quic.set(number == quic_port);
      port.is_open.set(true);
    }
  }

  static uint16_t port_for(const ModelPacket& packet) {
    return packet.kind == QuicKind::invalid ? plain_port : quic_port;
  }
  bool takes(uint16_t port, const ModelPacket& packet, Fit least = Fit::none) {
    const Bytes bytes = lab::build_udp(client, port, service, port_for(packet), packet.write(QuicSender::client));
    return programs.admit(key, bytes, least, is_open, now_s);
  }
  void reply(uint16_t port, const ModelPacket& packet) {
    programs.note_reply(key, lab::build_udp(service, port_for(packet), client, port, packet.write(QuicSender::server)),
                        now_s);
  }
  // Returns a later packet of the connection. With `first_id` 1 it never echoes the server's.
  ModelPacket connect(uint16_t port, uint32_t server = long_ids, uint16_t first_id = 0) {
    const uint64_t call = ++calls;
    if (takes(port, {QuicKind::initial, call})) reply(port, {QuicKind::initial, call, server});
    if (takes(port, {QuicKind::handshake, call, server, 0, first_id}, Fit::fresh_address))
      reply(port, {QuicKind::one_rtt, call, server});
    return {QuicKind::one_rtt, call, server, 0, first_id};
  }

  testing::UdpPrograms programs;
  FlowKey key{1, 2};
  uint32_t now_s = 1000;
  uint64_t calls = 0;
  bool is_open = true;
};

class SmallUdpGate : public UdpGate {
 protected:
  SmallUdpGate() : UdpGate(1) {}
};

TEST(ServicePorts, ReadAsPeopleWriteThem) {
  EXPECT_EQ(parse_service_port("443"), ServicePort(443));
  EXPECT_EQ(parse_service_port("443/tcp"), ServicePort(443));
  EXPECT_EQ(parse_service_port(" 53 / UDP "), ServicePort(53, Protocol::udp));
  EXPECT_EQ(to_string(parse_service_port("443/quic")), "443/quic");
  for (const char* text : {"", "0/udp", "65536/udp", "/udp", "53/", "53/sctp", "udp/53", "-1/udp", "53/udp/tcp"})
    EXPECT_THROW(std::ignore = parse_service_port(text), Error) << text;
}

TEST(ServicePorts, OfTcpAreEncodedAsBareNumbers) {
  EXPECT_EQ(encode(ServicePort(443)), encode(uint16_t{443}));
  const std::vector<ServicePort> ports = {443, {443, Protocol::quic}, {53, Protocol::udp}};
  EXPECT_EQ(decode<std::vector<ServicePort>>(encode(ports)), ports);
}

TEST(QuicHeaders, AreToldApartInBothVersions) {
  const auto kind_of = [](uint8_t first, uint32_t version, QuicSender sender = QuicSender::client) {
    Bytes bytes(64);
    bytes[0] = first;
    store32(&bytes[1], version);
    const uint8_t* end = bytes.data() + bytes.size();
    return sender == QuicSender::client ? parse_quic<QuicSender::client>(bytes.data(), end).kind
                                        : parse_quic<QuicSender::server>(bytes.data(), end).kind;
  };
  constexpr uint32_t version_2 = 0x6b3343cf;
  EXPECT_EQ(kind_of(0xc0, 1), QuicKind::initial);
  EXPECT_EQ(kind_of(0xd0, 1), QuicKind::initial);
  EXPECT_EQ(kind_of(0xe0, 1), QuicKind::handshake);
  EXPECT_EQ(kind_of(0xf0, 1), QuicKind::invalid);
  EXPECT_EQ(kind_of(0xf0, 1, QuicSender::server), QuicKind::retry);
  EXPECT_EQ(kind_of(0xd0, version_2), QuicKind::initial);
  EXPECT_EQ(kind_of(0xf0, version_2), QuicKind::handshake);
  EXPECT_EQ(kind_of(0xc0, version_2, QuicSender::server), QuicKind::retry);
  EXPECT_EQ(kind_of(0xe0, 0x1a2a3a4a), QuicKind::initial);
  EXPECT_EQ(kind_of(0xc0, 0, QuicSender::server), QuicKind::invalid);
  EXPECT_EQ(kind_of(0x00, 1), QuicKind::one_rtt);
}

TEST(QuicHeaders, GiveAServersNumberFromAnyPlace) {
  const FlowKey key{1, 2};
  for (uint8_t at = 0; at < IdBytes::longest; ++at) {
    for (uint8_t bytes = 1; at + bytes <= IdBytes::longest; ++bytes) {
      for (uint32_t bit = 0; bit < 8 * IdBytes::longest; ++bit) {
        std::array<uint8_t, IdBytes::longest> id{};
        id.at(bit / 8) = 1 << bit % 8;
        const IdField field{at, bytes};
        ASSERT_EQ(IdBytes::at(id.data()).hash(key, field) != IdBytes{}.hash(key, field),
                  bit / 8 >= at && bit / 8 < at + bytes);
      }
    }
  }
}

TEST_F(UdpGate, TakesNoQuicPacketWithoutEvidence) {
  connect(1);
  EXPECT_FALSE(takes(2, {QuicKind::one_rtt, 99, long_ids}));
  EXPECT_FALSE(takes(2, {QuicKind::handshake, 99, long_ids}));
  EXPECT_TRUE(takes(2, {QuicKind::initial, 99}));
  EXPECT_FALSE(takes(2, {QuicKind::one_rtt, 99, long_ids})) << "The server has not answered it.";
}

TEST_F(UdpGate, FollowsNewIdsAndNewAddressesInTurn) {
  ModelPacket packet = connect(1);
  for (uint16_t port = 2; port < 1000; ++port, ++now_s) {
    ASSERT_TRUE(takes(port, packet, Fit::sure));
    reply(port, packet);
    ++packet.id;
    ASSERT_FALSE(takes(port, packet, Fit::sure)) << "Another gate may know that ID.";
    ASSERT_TRUE(takes(port, packet, Fit::fresh_address));
    ASSERT_TRUE(takes(port, packet, Fit::sure));
  }
}

TEST_F(UdpGate, RanksAShortIdBetweenAFreshAddressAndAnOldOne) {
  const ModelPacket own = connect(1, short_ids);
  EXPECT_FALSE(takes(2, own, Fit::fresh_address));
  EXPECT_TRUE(takes(2, own, Fit::short_id));
  now_s += UdpRecord::fresh_s;
  const ModelPacket stranger{QuicKind::one_rtt, 99, short_ids};
  EXPECT_FALSE(takes(1, stranger, Fit::short_id));
  EXPECT_TRUE(takes(1, stranger, Fit::old_address));
}

TEST_F(UdpGate, ThatDrainsFinishesHandshakesAndBeginsNone) {
  const ModelPacket open = connect(1);
  ASSERT_TRUE(takes(2, {QuicKind::initial, 50}));
  is_open = false;
  EXPECT_TRUE(takes(2, {QuicKind::initial, 50})) << "A long ClientHello has two.";
  EXPECT_FALSE(takes(3, {QuicKind::initial, 51}));
  EXPECT_FALSE(takes(1, {QuicKind::initial, 52})) << "quic-go dials again from the same socket.";
  EXPECT_FALSE(takes(1, {QuicKind::one_rtt, 52, long_ids}, Fit::fresh_address));
  EXPECT_TRUE(takes(1, open, Fit::sure));
  EXPECT_FALSE(takes(4, {}));
}

TEST_F(UdpGate, ForgetsAPlainFlowOnceItIsIdle) {
  ASSERT_TRUE(takes(1, {}));
  now_s += UdpRecord::idle_s - 1;
  reply(1, {});
  now_s += UdpRecord::idle_s - 1;
  EXPECT_TRUE(takes(1, {}, Fit::old_address));
  now_s += UdpRecord::idle_s;
  EXPECT_FALSE(takes(1, {}, Fit::old_address));
}

TEST_F(SmallUdpGate, LetsNoFakeEvictAProvenRecord) {
  const ModelPacket echoed = connect(1);
  const ModelPacket lasting = connect(2, long_ids, 1);
  ASSERT_TRUE(takes(3, {}));
  reply(3, {});
  ASSERT_TRUE(takes(3, {}));
  now_s += HandshakeMarks::lifetime_s;
  reply(2, lasting);
  for (uint16_t port = 100; port < 5000; ++port) {
    connect(port, long_ids, 1);
    if (takes(port, {})) reply(port, {});
  }
  EXPECT_TRUE(takes(1, echoed, Fit::sure));
  EXPECT_TRUE(takes(2, lasting, Fit::sure));
  EXPECT_TRUE(takes(3, {}, Fit::old_address));
  EXPECT_TRUE(takes(4, connect(4), Fit::sure)) << "A real newcomer still has room.";
}

TEST_F(SmallUdpGate, ThatIsFullRefusesQuicAndServesPlainUdpWithoutARecord) {
  for (uint16_t port = 1; port <= UdpRow::ways; ++port) connect(port);
  EXPECT_FALSE(takes(100, {QuicKind::initial, 100}));
  EXPECT_TRUE(takes(100, {}));
  now_s += UdpRecord::idle_s;
  EXPECT_TRUE(takes(100, {QuicKind::initial, 100}));
}

TEST_F(SmallUdpGate, GivesOneConnectionOneProvenRecordHoweverOftenItMoves) {
  const ModelPacket mover = connect(1);
  for (uint16_t port = 2; port < 100; ++port, ++now_s) {
    ASSERT_TRUE(takes(port, mover, Fit::sure));
    reply(port, mover);
  }
  for (uint16_t port = 201; port < 200 + UdpRow::ways; ++port) EXPECT_TRUE(takes(port, connect(port), Fit::sure));
  EXPECT_TRUE(takes(99, mover, Fit::sure));
}

class LargeUdpGate : public UdpGate {
 protected:
  static constexpr uint32_t connections = 60'000;
  LargeUdpGate() : UdpGate(connections / 3) {}
};

TEST_F(LargeUdpGate, HoldsAsManyConnectionsAsItWasSizedFor) {
  std::vector<ModelPacket> packets;
  for (uint32_t port = 1; port <= connections; ++port) {
    ModelPacket& packet = packets.emplace_back(connect(port));
    ++packet.id;
    ASSERT_TRUE(takes(port, packet, Fit::fresh_address));
  }
  const UdpTable<UdpRows> table{programs.rows(), now_s};
  for (const ModelPacket& packet : packets)
    ASSERT_NE(table.find_by_id(IdBytes::at(&packet.write(QuicSender::client)[1]).hash(key, 18)), no_record);
}

}  // namespace
}  // namespace hover
