// Sockets that go away to be restored, and how the gate tells them from those that have ended.
#include <unistd.h>

#include "daemon/gate/claims/living_flows.hpp"
#include "lab/fleet/child.hpp"
#include "os/sockets/socket.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;

struct GateMoves : ::testing::TestWithParam<bool> {
  GateMoves() { bench.hold_packet_sockets(GetParam()); }

  void for_each_phone(auto story) {
    testing::for_each_phone(bench, [&](Phone& phone, Bench& /*bench*/) { story(phone); });
  }

  void erase(const char* map, const Phone& phone) const {
    erase_key(bench.programs.object().map_fd(map), phone.hash().bits);
  }
  [[nodiscard]] size_t living() const {
    return list_keys(bench.programs.object().map_fd(GatePrograms::living_map)).size();
  }

  // With a FIN. The bench keeps the descriptor, which then stands for another file.
  void close_socket(const Phone& phone) const {
    set_option(bench.server_fd(phone.flow), SOL_SOCKET, SO_LINGER, linger{});
    checked(dup2(STDERR_FILENO, bench.server_fd(phone.flow)), "close a socket");
  }

  KernelBench bench;
};

TEST_P(GateMoves, APhoneIsNotResetUntilItsSocketHasBeenAwayTooLong) {
  for_each_phone([&](Phone& phone) {
    LivingFlows flows(bench.programs);
    phone.connect();
    EXPECT_EQ(phone.say("", tcp::fin | tcp::ack), delivered);
    bench.write(phone.flow, "this leaves a grave");
    phone.listen();
    bench.take_away(phone.flow);
    for (const Duration away : {Duration{}, LivingFlows::longest_move - 1s}) {
      flows.correct({}, Instant{} + away);
      EXPECT_TRUE(bench.socket(phone.flow).is_away);
      EXPECT_EQ(phone.say(""), dropped(Drop::no_owner));
    }
    flows.correct({}, Instant{} + LivingFlows::longest_move);
    EXPECT_FALSE(bench.socket(phone.flow).is_away);
    EXPECT_EQ(phone.say(""), reset);
  });
}

TEST_P(GateMoves, EveryEndLeavesTheListEmpty) {
  const std::vector<std::function<void(Phone&)>> ends{
      [&](Phone& phone) { bench.abort(phone.flow); }, [&](Phone& phone) { phone.say("", tcp::rst); },
      [&](Phone& phone) { phone.be_hung_up_on(); },
      [&](Phone& phone) { close_socket(phone), phone.listen(), phone.say(""); },
      [&](Phone& phone) { phone.say("", tcp::fin | tcp::ack), bench.finish(phone.flow); }};
  for_each_phone([&](Phone& phone) {
    for (const auto& end : ends) {
      SCOPED_TRACE(++phone.flow.phone_port);
      phone.connect();
      EXPECT_EQ(phone.say(""), delivered);
      EXPECT_EQ(living(), 1);
      end(phone);
      EXPECT_EQ(living(), 0);
    }
  });
}

// A RST waits while the server is in send(). Here a firewall stands for that wait.
TEST_P(GateMoves, WhatAServerSendsWhileAResetIsOnItsWayDoesNotListItAgain) {
  lab::run_tool(
      {"nft", "table inet wall { chain in { type filter hook input priority 0; tcp flags & rst != 0 drop; }; }"});
  for_each_phone([&](Phone& phone) {
    phone.connect();
    EXPECT_EQ(phone.say("", tcp::rst), delivered);
    bench.write(phone.flow, "welcome");
    phone.listen();
    EXPECT_EQ(living(), 0);
  });
}

// As when a segment that crosses the last one lists the flow again, or a firewall drops that one.
TEST_P(GateMoves, TcpsOwnWordStrikesOffASocketThatEndsUnseen) {
  const Fd closings = bench.programs.hear_closings();
  lab::run_tool(
      {"nft", "table inet wall { chain out { type filter hook output priority 0; tcp flags & rst != 0 drop; }; }"});
  for_each_phone([&](Phone& phone) {
    phone.connect();
    EXPECT_EQ(phone.say(""), delivered);
    EXPECT_EQ(living(), 1);
    bench.abort(phone.flow);
    EXPECT_EQ(living(), 0);
  });
}

TEST_P(GateMoves, TcpsOwnWordListsASocketThatIsMovedAfterASignOfEnding) {
  const Fd closings = bench.programs.hear_closings();
  for_each_phone([&](Phone& phone) {
    phone.connect();
    erase(GatePrograms::living_map, phone);
    bench.take_away(phone.flow);
    EXPECT_TRUE(bench.socket(phone.flow).is_away);
  });
}

TEST_P(GateMoves, ACensusListsTheSocketsThatAreOlderThanTheList) {
  for_each_phone([&](Phone& phone) {
    phone.connect();
    erase(GatePrograms::living_map, phone);
    LivingFlows(bench.programs).correct(std::array{Sighting{phone.flow, true}}, {});
    bench.take_away(phone.flow);
    EXPECT_TRUE(bench.socket(phone.flow).is_away);
  });
}

TEST_P(GateMoves, AFinIsAcknowledgedThoughLaterConnectionsHavePushedOutItsSplice) {
  for (const bool has_grave : {true, false}) {
    for_each_phone([&](Phone& phone) {
      phone.flow.phone_port += has_grave ? 2 : 0;
      phone.connect();
      close_socket(phone);
      const uint32_t timestamp = phone.listen().timestamp;
      EXPECT_EQ(phone.say(""), delivered);
      erase("hover_ends_1", phone);
      if (!has_grave) bench.view().graves(phone.hash()) = {};

      const Label label{.evidence = phone.timestamps ? Evidence::stamp : Evidence::tracked};
      EXPECT_EQ(phone.send(phone.shifted(1, 1 << 20, tcp::fin | tcp::ack), label), bounced);
      EXPECT_THAT(phone.hear(), IsEmpty());
      EXPECT_EQ(phone.send(phone.next("", tcp::fin | tcp::ack), label), delivered);
      const Packet answer = phone.hear().at(0);
      EXPECT_EQ(std::tuple(answer.flags, answer.seq, answer.ack),
                std::tuple(tcp::ack, phone.server_seq, phone.phone_seq + 1));
      EXPECT_FALSE(after(timestamp, answer.timestamp));
    });
  }
}

// One splice in 256 leaves the phone's numbers so close behind the host's that the FIN passes for a late one.
TEST_P(GateMoves, AFinIsAcknowledgedThoughItsLostSpliceShiftedLittle) {
  if (!GetParam()) return;
  for_each_phone([&](Phone& phone) {
    phone.connect();
    close_socket(phone);
    phone.listen();
    EXPECT_EQ(phone.say(""), delivered);
    erase("hover_ends_1", phone);
    bench.view().graves(phone.hash()) = {};
    phone.server_seq = bench.socket(phone.flow).send_next - 2'500'000;

    EXPECT_EQ(phone.send(phone.next("", tcp::fin | tcp::ack), {.evidence = Evidence::tracked}), delivered);
    EXPECT_EQ(phone.hear().at(0).seq, phone.server_seq);
  });
}

INSTANTIATE_TEST_SUITE_P(Spliced, GateMoves, ::testing::Bool());

}  // namespace
}  // namespace hover::testing
