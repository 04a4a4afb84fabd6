#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "os/capabilities.hpp"
#include "os/process.hpp"
#include "os/sockets/udp.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

TEST(UdpSocket, ItsBuffersPassTheHostsCap) {
  if (!has_capability(CAP_NET_ADMIN)) GTEST_SKIP() << "it takes CAP_NET_ADMIN";
  const UdpSocket socket(Ipv4{INADDR_LOOPBACK}, 0);
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    int bytes = 0;
    socklen_t size = sizeof bytes;
    ASSERT_EQ(getsockopt(socket.fd(), SOL_SOCKET, option, &bytes, &size), 0);
    EXPECT_GE(bytes, socket_buffer_bytes);
  }
}

void send_past_dead_neighbours() {
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  ChildProcess link({"/bin/sh", "-ec",
                     "ip link set lo up; ip link add near up type veth peer name far; ip link set far up;"
                     "ip address add 10.0.0.1/24 dev near"},
                    {"PATH=/usr/sbin:/usr/bin"});
  while (!link.ended()) std::this_thread::sleep_for(10ms);
  ASSERT_EQ(link.ended(), 0);

  constexpr Ipv4 self{0x0a000001};
  const UdpSocket sender(self, 0);
  const UdpSocket receiver(self, 7);
  SendBatch batch(sender);
  const Bytes packet(1400);
  for (uint32_t i = 0; i < 10'000; ++i) batch.add({self.value + 1 + i % 100}, 7, packet);
  batch.add(self, 7, packet);
  batch.flush();
  EXPECT_EQ(batch.take_failures(), 0);
  EXPECT_EQ(wait_readable({receiver.fd()}, 1s), 1);
}

// Linux queues packets for a neighbour that does not answer ARP, and charges them to the socket that sent them.
TEST(UdpSocket, ALostRackOnItsOwnSubnetDoesNotSilenceIt) {
  if (!has_capability(CAP_SYS_ADMIN)) GTEST_SKIP() << "a network namespace takes CAP_SYS_ADMIN";
  std::thread(send_past_dead_neighbours).join();
}

}  // namespace
}  // namespace hover
