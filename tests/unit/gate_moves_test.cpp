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

  void for_each_client(auto story) {
    testing::for_each_client(bench, [&](Client& client, Bench& /*bench*/) { story(client); });
  }

  void erase(const char* map, const Client& client) const {
    erase_key(bench.programs.object().map_fd(map), client.hash().bits);
  }
  [[nodiscard]] size_t living() const {
    return list_keys(bench.programs.object().map_fd(GatePrograms::living_map)).size();
  }

  // With a FIN. The bench keeps the descriptor, which then stands for another file.
  void close_socket(const Client& client) const {
    set_option(bench.server_fd(client.flow), SOL_SOCKET, SO_LINGER, linger{});
    checked(dup2(STDERR_FILENO, bench.server_fd(client.flow)), "close a socket");
  }

  KernelBench bench;
};

TEST_P(GateMoves, AClientIsNotResetUntilItsSocketHasBeenAwayTooLong) {
  for_each_client([&](Client& client) {
    LivingFlows flows(bench.programs);
    client.connect();
    EXPECT_EQ(client.say("", tcp::fin | tcp::ack), delivered);
    bench.write(client.flow, "this leaves a grave");
    client.listen();
    bench.take_away(client.flow);
    for (const Duration away : {Duration{}, LivingFlows::longest_move - 1s}) {
      flows.correct({}, Instant{} + away);
      EXPECT_TRUE(bench.socket(client.flow).is_away);
      EXPECT_EQ(client.say(""), dropped(Drop::no_owner));
    }
    flows.correct({}, Instant{} + LivingFlows::longest_move);
    EXPECT_FALSE(bench.socket(client.flow).is_away);
    EXPECT_EQ(client.say(""), reset);
  });
}

TEST_P(GateMoves, EveryEndLeavesTheListEmpty) {
  const std::vector<std::function<void(Client&)>> ends{
      [&](Client& client) { bench.abort(client.flow); }, [&](Client& client) { client.say("", tcp::rst); },
      [&](Client& client) { client.be_hung_up_on(); },
      [&](Client& client) { close_socket(client), client.listen(), client.say(""); },
      [&](Client& client) { client.say("", tcp::fin | tcp::ack), bench.finish(client.flow); }};
  for_each_client([&](Client& client) {
    for (const auto& end : ends) {
      SCOPED_TRACE(++client.flow.client_port);
      client.connect();
      EXPECT_EQ(client.say(""), delivered);
      EXPECT_EQ(living(), 1);
      end(client);
      EXPECT_EQ(living(), 0);
    }
  });
}

// A RST waits while the server is in send(). Here a firewall stands for that wait.
TEST_P(GateMoves, WhatAServerSendsWhileAResetIsOnItsWayDoesNotListItAgain) {
  lab::run_tool(
      {"nft", "table inet wall { chain in { type filter hook input priority 0; tcp flags & rst != 0 drop; }; }"});
  for_each_client([&](Client& client) {
    client.connect();
    EXPECT_EQ(client.say("", tcp::rst), delivered);
    bench.write(client.flow, "welcome");
    client.listen();
    EXPECT_EQ(living(), 0);
  });
}

// As when a segment that crosses the last one lists the flow again, or a firewall drops that one.
TEST_P(GateMoves, TcpsOwnWordStrikesOffASocketThatEndsUnseen) {
  const Fd closings = bench.programs.hear_closings();
  lab::run_tool(
      {"nft", "table inet wall { chain out { type filter hook output priority 0; tcp flags & rst != 0 drop; }; }"});
  for_each_client([&](Client& client) {
    client.connect();
    EXPECT_EQ(client.say(""), delivered);
    EXPECT_EQ(living(), 1);
    bench.abort(client.flow);
    EXPECT_EQ(living(), 0);
  });
}

TEST_P(GateMoves, TcpsOwnWordListsASocketThatIsMovedAfterASignOfEnding) {
  const Fd closings = bench.programs.hear_closings();
  for_each_client([&](Client& client) {
    client.connect();
    erase(GatePrograms::living_map, client);
    bench.take_away(client.flow);
    EXPECT_TRUE(bench.socket(client.flow).is_away);
  });
}

TEST_P(GateMoves, ASocketDumpListsTheSocketsThatAreOlderThanTheList) {
  for_each_client([&](Client& client) {
    client.connect();
    erase(GatePrograms::living_map, client);
    LivingFlows(bench.programs).correct(std::array{SocketEntry{client.flow, true}}, {});
    bench.take_away(client.flow);
    EXPECT_TRUE(bench.socket(client.flow).is_away);
  });
}

TEST_P(GateMoves, AFinIsAcknowledgedThoughLaterConnectionsHavePushedOutItsSplice) {
  for (const bool has_closed_record : {true, false}) {
    for_each_client([&](Client& client) {
      client.flow.client_port += has_closed_record ? 2 : 0;
      client.connect();
      close_socket(client);
      const uint32_t timestamp = client.listen().timestamp;
      EXPECT_EQ(client.say(""), delivered);
      erase("hover_ends_1", client);
      if (!has_closed_record) bench.view().closed_records(client.hash()) = {};

      const Label label{.evidence = client.timestamps ? Evidence::stamp : Evidence::tracked};
      EXPECT_EQ(client.send(client.shifted(1, 1 << 20, tcp::fin | tcp::ack), label), bounced);
      EXPECT_THAT(client.hear(), IsEmpty());
      EXPECT_EQ(client.send(client.next("", tcp::fin | tcp::ack), label), delivered);
      const Packet answer = client.hear().at(0);
      EXPECT_EQ(std::tuple(answer.flags, answer.seq, answer.ack),
                std::tuple(tcp::ack, client.server_seq, client.client_seq + 1));
      EXPECT_FALSE(after(timestamp, answer.timestamp));
    });
  }
}

// One splice in 256 leaves the client's numbers so close behind the host's that the FIN passes for a late one.
TEST_P(GateMoves, AFinIsAcknowledgedThoughItsLostSpliceShiftedLittle) {
  if (!GetParam()) return;
  for_each_client([&](Client& client) {
    client.connect();
    close_socket(client);
    client.listen();
    EXPECT_EQ(client.say(""), delivered);
    erase("hover_ends_1", client);
    bench.view().closed_records(client.hash()) = {};
    client.server_seq = bench.socket(client.flow).send_next - 2'500'000;

    EXPECT_EQ(client.send(client.next("", tcp::fin | tcp::ack), {.evidence = Evidence::tracked}), delivered);
    EXPECT_EQ(client.hear().at(0).seq, client.server_seq);
  });
}

INSTANTIATE_TEST_SUITE_P(Spliced, GateMoves, ::testing::Bool());

}  // namespace
}  // namespace hover::testing
