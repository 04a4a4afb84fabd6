// A light client is no easier to please than the kernel's TCP.

#include <gtest/gtest.h>

#include "lab/traffic/light_tcp.hpp"

namespace hover::lab {
namespace {

// Open after a round trip of 100 ms. It sends from 101, and expects 501.
class LightClient : public testing::Test {
 protected:
  LightClient() {
    EXPECT_TRUE(hear(500, tcp::syn | tcp::ack).connected);
    out.clear();
  }

  LightTcp::News hear(uint32_t seq, uint8_t flags, std::string_view bytes = "", uint32_t timestamp = 70) {
    const Packet packet{.seq = seq,
                        .ack = 101,
                        .timestamp = timestamp,
                        .length = static_cast<uint16_t>(bytes.size()),
                        .timestamp_at = 1,
                        .window = 60'000,
                        .flags = flags};
    return client.receive(packet, bytes, 100 * one_millisecond, out);
  }

  LightTcp::Output out;
  LightTcp client{{}, 100, 0, out};
};

TEST_F(LightClient, TakesOnlyAResetWithTheExactNumber) {
  EXPECT_FALSE(hear(500, tcp::rst).ending);
  EXPECT_TRUE(out.empty());
  EXPECT_FALSE(hear(502, tcp::rst).ending);
  EXPECT_EQ(out.at(0).ack, 501U);
  EXPECT_EQ(hear(501, tcp::rst).ending, Ending::reset);
}

TEST_F(LightClient, DoublesItsTimeoutAndGivesUpAfterAQuarterOfAnHour) {
  client.send("hello", 0, out);
  for (const Micros due_ms : {300, 900, 2100, 4500}) {
    EXPECT_EQ(client.due(), due_ms * one_millisecond);
    EXPECT_FALSE(client.tick(client.due(), out).ending);
  }
  for (int retry = 4; retry < 15; ++retry) EXPECT_FALSE(client.tick(client.due(), out).ending);
  EXPECT_EQ(out.size(), 16U);
  EXPECT_GT(client.due(), 900 * one_second);
  EXPECT_EQ(client.tick(client.due(), out).ending, Ending::gave_up);
}

TEST_F(LightClient, HearsEachByteOnceInOrderAndRefusesAnOldTimestamp) {
  EXPECT_EQ(hear(503, tcp::ack, "cd").bytes, "");
  EXPECT_EQ(hear(501, tcp::ack, "ab", 69).bytes, "");
  EXPECT_EQ(hear(501, tcp::ack, "ab").bytes, "ab");
  EXPECT_EQ(hear(501, tcp::ack, "abcd").bytes, "cd");
}

}  // namespace
}  // namespace hover::lab
