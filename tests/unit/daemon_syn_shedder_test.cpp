#include <gtest/gtest.h>

#include "daemon/syn_shedder.hpp"
#include "fleet/build_packet.hpp"
#include "fleet/text.hpp"

namespace hover {
namespace {

Bytes segment(uint8_t flags, uint32_t seq) {
  return build_segment({.source = parse_address("192.0.2.1").value(),
                        .destination = parse_address("192.0.2.2").value(),
                        .seq = seq,
                        .flags = flags});
}

class SynShedding : public testing::Test {
 protected:
  void fill_queue() {
    sockaddr_in self{};
    socklen_t size = sizeof self;
    ASSERT_EQ(getsockname(socket.fd(), reinterpret_cast<sockaddr*>(&self), &size), 0);
    const Bytes filler(8000);
    SendBatch out(socket);
    for (int i = 0; i < 2000; ++i) out.add(loopback, ntohs(self.sin_port), filler);
    out.flush();
  }

  Ipv4 loopback = parse_ipv4("127.0.0.1").value();
  UdpSocket socket{loopback, 0};
  SynShedder shedder;
};

TEST_F(SynShedding, AFullBatchAloneIsNoOverload) {
  shedder.note_batch(socket, batch_size);
  EXPECT_FALSE(shedder.sheds(segment(tcp::syn, 1), 0));
}

TEST_F(SynShedding, UnderOverloadOnlyAFirstSynIsLost) {
  fill_queue();
  shedder.note_batch(socket, batch_size);
  EXPECT_TRUE(shedder.sheds(segment(tcp::syn, 1), 0));
  EXPECT_FALSE(shedder.sheds(segment(tcp::syn, 1), 0));
  EXPECT_FALSE(shedder.sheds(segment(tcp::ack, 2), 0));
  EXPECT_FALSE(shedder.sheds(Bytes(3), 12));
}

TEST_F(SynShedding, ADevicesQueueThatNeverEmptiesIsAnOverload) {
  for (int i = 0; i < 16; ++i) shedder.note_batch(4096, batch_size);
  EXPECT_FALSE(shedder.sheds(segment(tcp::syn, 1), 0));
  shedder.note_batch(4096, batch_size);
  EXPECT_TRUE(shedder.sheds(segment(tcp::syn, 2), 0));
  shedder.note_batch(4096, batch_size - 1);
  EXPECT_FALSE(shedder.sheds(segment(tcp::syn, 3), 0));
}

}  // namespace
}  // namespace hover
