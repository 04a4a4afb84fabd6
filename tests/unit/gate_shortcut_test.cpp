// The shortcut against its slow twin, the gate alone; and the kernel's copy of it against the threads'.
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/pkt_cls.h>
#include <sys/socket.h>

#include <random>

#include "daemon/gate/kernel_shortcut.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "unit/frames.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

const Ipv4 balancer = SmallFleet::balancer_address(0);

// Mostly the next segment of an ordinary conversation, and now and then anything else.
class Chatter {
 public:
  Bytes from_phone(const Call& call) {
    Segment segment = call.from_phone();
    if (rarely()) segment.ack += near();
    if (rarely()) segment.timestamp.reset();  // An iPhone's keepalive.
    if (rarely() && segment.timestamp) segment.timestamp->echo += near();
    return labelled({.evidence = Evidence::stamp}, finish(segment));
  }

  Bytes from_server(Call& call) {
    call.clock += dice_() % 3000;
    call.phone_seq += dice_() % 2000;
    Segment segment = call.from_server();
    segment.window = dice_() % 200;
    Bytes packet = finish(segment);
    call.server_seq += segment.payload.size();
    return packet;
  }

  bool rarely() { return dice_() % 16 == 0; }

 private:
  uint32_t near() { return dice_() % 300'000 - 150'000; }

  Bytes finish(Segment& segment) {
    segment.payload.resize(dice_() % 1000, 'x');
    if (rarely()) segment.seq -= dice_() % 100'000;
    if (dice_() % 500 == 0) segment.flags |= dice_() % 2 == 0 ? tcp::fin : tcp::rst;
    return build_segment(segment);
  }

  std::mt19937 dice_{5};
};

TEST(Shortcut, PassesOnlyWhatTheGateWouldAndLeavesItKnowingTheSame) {
  SmallFleet with(1, 1);
  SmallFleet without(1, 1);
  std::vector<Call> calls;
  for (uint32_t number = 0; number < 200; ++number) {
    calls.push_back(with.connect(Call(number, number % 5 != 0)));
    without.connect(Call(number, number % 5 != 0));
  }
  SmallFleet::BackendNode& fast = with.backends[0];
  Gate& slow = *without.backends[0].machine;

  Chatter chatter;
  for (int round = 0; round < 200; ++round) {
    if (round % 50 == 49) {
      for (SmallFleet* fleet : {&with, &without}) {
        fleet->switch_stamps(fleet->set.settings.stamps == 0);
        fleet->run_for(1s);
      }
    }
    for (Call& call : calls) {
      Bytes sent = chatter.from_server(call);
      Bytes twin = sent;
      ASSERT_EQ(fast.pass_outbound(sent, with.now), slow.handle_outbound(twin, with.now).has_value());
      ASSERT_EQ(sent, twin);
      if (call.timestamps) call.echo = timestamp_of(sent);

      Bytes heard = chatter.from_phone(call);
      twin = heard;
      ASSERT_EQ(fast.pass_inbound(balancer, heard, with.now), slow.handle_inbound(balancer, twin, with.now));
      ASSERT_EQ(heard, twin);
    }
  }
  EXPECT_GT(fast.shortcuts, 30'000);
}

struct Lent : ::testing::Test, SmallFleet {
  Lent() : SmallFleet(1, 1) {}

  // Returns how many of a question and its answer took the shortcut.
  size_t talk(Call& talker) {
    const size_t before = backend.shortcuts;
    EXPECT_EQ(send(0, talker.from_phone()), 0);
    talker.phone_seq += 50'000;
    talker.server_seq += 50'000;
    EXPECT_TRUE(reply(talker));
    return backend.shortcuts - before;
  }

  BackendNode& backend = backends[0];
  Call call = connect(Call(0));
};

TEST_F(Lent, TheGateProvesAResetAtThePositionThatTheShortcutReached) {
  const Call earlier = call;
  for (int i = 0; i < 10; ++i) ASSERT_EQ(talk(call), 2);
  backends[0].host.sockets.clear();
  Call stale = earlier;
  EXPECT_FALSE(reply(stale, tcp::rst));
  EXPECT_TRUE(reply(call, tcp::rst));
}

TEST_F(Lent, ANewUserOfTheTupleIsNotPassedOnTheOldLoan) {
  ASSERT_EQ(talk(call), 2);
  Call next(1000);
  next.flow = call.flow;
  backend.host.sockets.clear();
  next = connect(next);
  EXPECT_EQ(send(0, call.from_phone()), std::nullopt);
  EXPECT_EQ(talk(next), 2);
}

TEST_F(Lent, APhonesFirstMessageTakesItOnceTheKernelHasASocket) {
  Call taken = dial(Call(1));
  Call overflowed = dial(Call(2));
  for (const Call& caller : {taken, overflowed}) ASSERT_EQ(send(0, caller.from_phone()), 0);
  backend.host.sockets.push_back(taken.flow);
  run_for(200ms);
  EXPECT_EQ(talk(taken), 2);
  EXPECT_EQ(talk(overflowed), 0);
}

TEST_F(Lent, AGateThatStoppedGracefullyProvesAResetAtOnce) {
  for (int i = 0; i < 10; ++i) ASSERT_EQ(talk(call), 2);
  backend.machine->refresh_records(backend.loans());
  backend.host.sockets.clear();
  start_gate(0, true);
  EXPECT_TRUE(reply(call, tcp::rst));
}

TEST_F(Lent, OnlyABalancerMayUseIt) {
  Bytes datagram = labelled({}, build_segment(call.from_phone()));
  EXPECT_FALSE(take_shortcut_in(backend.loans(), Ipv4{77}, datagram));
  EXPECT_TRUE(take_shortcut_in(backend.loans(), balancer, datagram));
}

TEST_F(Lent, ConnectionsBeyondItsSizeGoTheLongWayUntilOthersEnd) {
  connect_many(BackendNode::loan_capacity / 2);
  run_for(200ms);
  std::vector<Call> calls = connect_many(BackendNode::loan_capacity / 2 + 100);
  EXPECT_EQ(talk(calls.back()), 0);

  backend.host.sockets = {calls.back().flow};
  run_for(130s);
  talk(calls.back());
  EXPECT_EQ(talk(calls.back()), 2);
}

TEST_F(Lent, ARestartedGateAsksFirstAboutAConnectionThatSpeaks) {
  std::vector<Call> calls = connect_many(900);
  Call& talker = calls.front();
  for (int i = 0; i < 3; ++i) talk(talker);
  start_gate(0, true);
  Bytes datagram = labelled({}, build_segment(talker.from_phone()));
  EXPECT_NE(backend.pass_inbound(balancer, datagram, now), Gate::Admission::deliver);

  backend.machine->tick(now);
  EXPECT_EQ(parsed(backend.machine->take_for_kernel().at(0)).inbound_flow(), talker.flow);
}

TEST_F(Lent, AnAdoptedConnectionTakesItThoughItsStampIsAheadOfTheClock) {
  start_gate(0);
  run_for(1s);
  EXPECT_FALSE(reply(call));  // The probe's answer.
  talk(call);
  const uint32_t ahead = call.echo;
  ASSERT_TRUE(after(ahead, call.clock));
  EXPECT_EQ(talk(call), 2);
  EXPECT_EQ(call.echo, ahead);
}

TEST_F(Lent, NoTimestampGoesBackWhenStampsStartDuringARestart) {
  switch_stamps(false);
  run_for(1s);
  std::vector<Call> calls = connect_many(50);
  for (Call& talker : calls) {
    talker.clock += 100'000;
    ASSERT_EQ(talk(talker), 2);
  }
  start_gate(0, true);
  switch_stamps(true);
  run_for(1s);
  for (Call& talker : calls) {
    const uint32_t seen = talker.echo;
    reply(talker);  // The probe's answer.
    ASSERT_TRUE(reply(talker));
    EXPECT_FALSE(after(seen, talker.echo));
  }
}

// The kernel's programs get a copy of the loans. The egress program is given a bare IP packet, as on a TUN device.
struct KernelCopy : ::testing::Test, SmallFleet {
  KernelCopy() : SmallFleet(1, 1) {}

  static FleetConfig without_routers() { return {.backend_connections = BackendNode::loan_capacity}; }

  // The kernel's program also sends a copy of a RST, and says so in the loan.
  static void note_reset(const LoanTable& loans, ByteView sent) {
    Packet packet;
    Loan* loan = shortcut_outbound(loans, sent.data(), std::to_address(sent.end()), sent.size(), packet).reset;
    if (loan != nullptr) loan->resets_sent.set(1);
  }

  // Returns whether the program passed `frame`, and leaves the result there.
  bool run(Side side, Bytes& frame) const {
    const int action = static_cast<int>(run_program(kernel.program_fd(side), frame));
    EXPECT_TRUE(action == TC_ACT_REDIRECT || action == TC_ACT_UNSPEC) << action;
    return action == TC_ACT_REDIRECT;
  }

  KernelShortcut kernel{without_routers(), backend_address(0), {1, 1}};
  Mapping memory = kernel.map_loans();
};

TEST_F(KernelCopy, PassesTheSamePacketsWithTheSameBytes) {
  std::vector<Call> calls = connect_many(60);
  std::ranges::copy(connect_many(20, false), std::back_inserter(calls));
  std::ranges::copy(backends[0].loan_memory->bytes(), memory.bytes().begin());
  const LoanTable loans = backends[0].loans();

  Chatter chatter;
  std::mt19937 dice(7);
  const auto damage = [&](Bytes bytes) {
    if (chatter.rarely()) bytes[dice() % 40] ^= 1 << dice() % 8;
    if (chatter.rarely()) bytes.resize(40 + dice() % (bytes.size() - 39));
    return bytes;
  };
  for (int round = 0; round < 50; ++round) {
    for (Call& call : calls) {
      Bytes sent = damage(chatter.from_server(call));
      Bytes frame = sent;
      const bool left = take_shortcut_out(loans, sent).has_value();
      if (!left) note_reset(loans, sent);
      ASSERT_EQ(run(Side::egress, frame), left);
      ASSERT_EQ(Bytes(frame.begin() + (left ? 14 : 0), frame.end()), sent);
      if (left && call.timestamps) call.echo = timestamp_of(sent);

      Bytes heard = damage(chatter.from_phone(call));
      const Bytes arrived = frame = in_ethernet(in_udp(balancer, backend_address(0), heard));
      const bool entered = take_shortcut_in(loans, balancer, heard);
      ASSERT_EQ(run(Side::ingress, frame), entered);
      const size_t skipped = entered ? 14 : 0;
      ASSERT_EQ(Bytes(frame.begin() + skipped, frame.end()),
                entered ? Bytes(heard.begin() + label_size, heard.end()) : arrived);
    }
  }
  EXPECT_TRUE(std::ranges::equal(backends[0].loan_memory->bytes(), memory.bytes()));
  EXPECT_GT(kernel.counts().delivered, 1000);
  EXPECT_GT(kernel.counts().returned, 1000);
}

// A test run cannot carry a tag, so this sends over a loopback device, which stands in for the TUN device too.
TEST_F(KernelCopy, AFrameWithAVlanTagGoesTheLongWay) {
  const Bytes segment = build_segment(connect_many(1, false)[0].from_phone());
  std::ranges::copy(backends[0].loan_memory->bytes(), memory.bytes().begin());
  const auto network = lab::NetNamespace::create();
  const lab::NetNamespace::Visit visit(network);
  network.ip("link set lo up\n");
  attach_filter(1, Side::ingress, 1, kernel.program_fd(Side::ingress));

  const Fd wire(checked(socket(AF_PACKET, SOCK_RAW, __builtin_bswap16(ETH_P_IP)), "open a packet socket"));
  const timeval patience{.tv_sec = 10};
  checked(setsockopt(wire.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience), "set a timeout");
  const auto what_ip_gets_of = [&](Bytes frame) {
    const sockaddr_ll loopback{.sll_family = AF_PACKET, .sll_ifindex = 1};
    checked(sendto(wire.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&loopback),
                   sizeof loopback),
            "send a frame");
    frame.resize(checked(recv(wire.get(), frame.data(), frame.size(), 0), "receive a frame"));
    return Bytes(frame.begin() + 14, frame.end());
  };
  const Bytes datagram = in_udp(balancer, backend_address(0), labelled({}, segment));
  Bytes frame = in_ethernet(datagram);
  EXPECT_EQ(what_ip_gets_of(frame), segment);
  frame.insert(frame.begin() + 12, {0x81, 0x00, 0, 7});
  EXPECT_EQ(what_ip_gets_of(frame), datagram);
}

}  // namespace
}  // namespace hover::testing
