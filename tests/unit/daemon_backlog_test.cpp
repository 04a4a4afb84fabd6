#include <gtest/gtest.h>

#include "daemon/balancer/engines/backlog.hpp"
#include "fleet/base/text.hpp"

namespace hover {
namespace {

class Backlogs : public testing::Test {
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
  Backlog backlog;
};

TEST_F(Backlogs, AFullBatchAloneIsNoOverload) {
  backlog.note_batch(socket, batch_size);
  EXPECT_FALSE(backlog.stands());
}

TEST_F(Backlogs, AFullQueueIsAnOverload) {
  fill_queue();
  backlog.note_batch(socket, batch_size);
  EXPECT_TRUE(backlog.stands());
}

TEST_F(Backlogs, ADevicesQueueThatNeverEmptiesIsAnOverload) {
  for (int i = 0; i < 16; ++i) backlog.note_batch(4096, batch_size);
  EXPECT_FALSE(backlog.stands());
  backlog.note_batch(4096, batch_size);
  EXPECT_TRUE(backlog.stands());
  backlog.note_batch(4096, batch_size - 1);
  EXPECT_FALSE(backlog.stands());
}

}  // namespace
}  // namespace hover
