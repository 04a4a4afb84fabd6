// The queues in front of a balancer's control thread: a full one, or a greedy sender, must cost the others nothing.
#include <gtest/gtest.h>

#include <numeric>

#include "daemon/balancer/engines/referral_queue.hpp"
#include "daemon/balancer/engines/send_crew.hpp"
#include "fleet/base/error.hpp"
#include "os/sockets/socket.hpp"
#include "os/sockets/udp.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

size_t push(ReferralQueue& queue, SlowTask slow_task, uint64_t flow) {
  std::vector<Referral> one{{slow_task, {.hash = {remix(flow)}}, Bytes(60)}};
  return 1 - queue.push(one);
}

TEST(ReferralQueue, OneFlowCannotFillIt) {
  ReferralQueue queue;
  for (int packet = 0; packet < 70'000; ++packet) push(queue, SlowTask::reserved_lookup, 0);
  size_t taken = 0;
  for (uint64_t flow = 1; flow <= 200; ++flow) taken += push(queue, SlowTask::reserved_lookup, flow);
  EXPECT_EQ(taken, 200);
}

TEST(ReferralQueue, NoKindWaitsForAnotherToRunDry) {
  ReferralQueue queue;
  for (uint64_t flow = 0; flow < 70'000; ++flow) push(queue, SlowTask::reserved_lookup, flow);
  for (const SlowTask slow_task : {SlowTask::handshake_lookup, SlowTask::gather_fragment}) {
    ASSERT_EQ(push(queue, slow_task, 1), 1);
    EXPECT_EQ(std::ranges::count(queue.pop(8), slow_task, &Referral::slow_task), 1);
  }
}

TEST(ReferralQueue, AServicesLookupDoesNotWaitForThoseOfAnothersFlood) {
  ReferralQueue queue;
  for (uint64_t flow = 0; flow < 1'000; ++flow) ASSERT_EQ(push(queue, SlowTask::handshake_lookup, flow), 1);
  std::vector<Referral> other{{SlowTask::handshake_lookup, {.hash = {1}, .to = {.service = 1}}, Bytes(60)}};
  ASSERT_EQ(queue.push(other), 0);
  const auto is_others = [](const Referral& referral) { return referral.arrival.to.service == 1; };
  KNOWN_ISSUE("Floods", EXPECT_TRUE(std::ranges::any_of(queue.pop(100), is_others)));
}

TEST(SendCrew, ALargeLoadShowsProgressAllAlong) {
  const Ipv4 loopback{INADDR_LOOPBACK};
  const UdpSocket socket(loopback, 0);
  sockaddr_in self{};
  socklen_t size = sizeof self;
  ASSERT_EQ(getsockname(socket.fd(), reinterpret_cast<sockaddr*>(&self), &size), 0);
  ReceiveBatch in;
  std::vector<size_t> steps;
  SendCrew crew(loopback, socket.fd(), 1, {}, [&] { steps.push_back(in.receive(socket)); });
  const std::vector<Datagram> load(300, {.to = loopback, .bytes = Bytes(8), .port = ntohs(self.sin_port)});
  crew.send(load, load);
  EXPECT_GE(steps.size(), 2 * load.size() / 32);
  EXPECT_GT(std::reduce(steps.begin(), steps.end()), load.size());
}

// Two linked channels. The receiver has a loopback address.
struct Lanes : ::testing::Test {
  Lanes() {
    std::ignore = receiver.receive(there, sealed(here, Status{}));
    std::ignore = sender.receive(here, receiver.take_outgoing().back().bytes);
    EXPECT_TRUE(receiver.receive(there, sealed(here, Status{})));
  }

  Bytes sealed(Ipv4 to, const Message& message) {
    sender.send(to, message);
    return sender.take_outgoing().back().bytes;
  }

  Ipv4 here{0x7f000001};
  Ipv4 there{2};
  Channel sender{there, {ControlKey{{5}}}, 1};
  Channel receiver{here, {ControlKey{{5}}}, 2};
};

TEST_F(Lanes, AMessageThatOtherLanesOvertookIsStillAcceptedOnce) {
  const Bytes slow = sealed(here, PollAnswer{});
  for (int answer = 0; answer < 1'000; ++answer) ASSERT_TRUE(receiver.receive(there, sealed(here, Answers{})));
  EXPECT_TRUE(receiver.receive(there, slow));
  EXPECT_FALSE(receiver.receive(there, slow));
}

TEST_F(Lanes, TheKernelSortsMessagesAsTheChannelDoesEvenWhileOneLaneOverflows) {
  sockaddr_in free{};
  socklen_t size = sizeof free;
  ASSERT_EQ(getsockname(UdpSocket(here, 0).fd(), reinterpret_cast<sockaddr*>(&free), &size), 0);
  const uint16_t port = ntohs(free.sin_port);
  const std::vector<UdpSocket> lanes = open_lanes(here, port);
  EXPECT_THROW(std::ignore = open_lanes(here, port), Error);

  const UdpSocket socket(here, 0);
  SendBatch out(socket);
  const Bytes answer = sealed(here, Answers{});
  for (int copy = 0; copy < 50'000; ++copy) out.add(here, port, answer);
  out.flush();
  EXPECT_GT(lanes[static_cast<size_t>(lane_of(answer, here))].drops(), 0);

  ReceiveBatch in;
  std::set<Lane> used;
  for (const Bytes& datagram : {sealed(here, CopyPart{}), sealed(here, PollAnswer{}), sealed({3}, Answers{})}) {
    out.add(here, port, datagram);
    out.flush();
    const Lane lane = *used.insert(lane_of(datagram, here)).first;
    wait_readable({lanes[static_cast<size_t>(lane)].fd()}, 5s);
    EXPECT_EQ(in.receive(lanes[static_cast<size_t>(lane)]), 1);
  }
  EXPECT_EQ(used.size(), 3);
}

TEST(SharedBudget, AGreedyNodeLeavesTheOthersTheirShare) {
  SharedBudget budget(1'000);
  std::array<int, 2> got{};
  for (int tick = 0; tick < 300; ++tick) {
    budget.earn(10ms);
    for (int ask = 0; ask < 1'000; ++ask) got[0] += budget.spend_share({1}) ? 1 : 0;
    got[1] += budget.spend_share({2}) ? 1 : 0;
  }
  EXPECT_EQ(got[1], 300);
  EXPECT_LE(got[0] + got[1], 3'200);
}

}  // namespace
}  // namespace hover::testing
