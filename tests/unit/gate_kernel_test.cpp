// What only the real kernel can show of the gate's programs: its timers, checksums, routes and firewall, and races.
#include <linux/tcp.h>

#include <thread>

#include "bpf/frame.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "lab/fleet/child.hpp"
#include "os/net/tcp_sockets.hpp"
#include "os/sockets/socket.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;

struct GateKernel : ::testing::Test {
  void for_each_client(auto story) {
    testing::for_each_client(bench, [&](Client& client, Bench& /*bench*/) { story(client); });
  }
  void for_each_family(auto story) {
    for_each_client([&](Client& client) {
      if (client.timestamps) story(client);
    });
  }

  [[nodiscard]] tcp_info info(const Client& client) const {
    tcp_info result{};
    socklen_t size = sizeof result;
    checked(getsockopt(bench.server_fd(client.flow), IPPROTO_TCP, TCP_INFO, &result, &size), "read TCP_INFO");
    return result;
  }

  // The copies of what the server last wrote, until one has waited out `timeouts`.
  std::vector<Packet> hear_copies(Client& client, uint32_t timeouts) {
    std::vector<Packet> copies;
    for (int wait = 0; wait < 3000 && (copies.size() <= timeouts || bench.socket(client.flow).all_timeouts < timeouts);
         ++wait) {
      std::this_thread::sleep_for(10ms);
      std::ranges::copy(client.hear(), std::back_inserter(copies));
    }
    std::this_thread::sleep_for(10ms);  // A timeout is counted just before its copy leaves.
    std::ranges::copy(client.hear(), std::back_inserter(copies));
    return copies;
  }

  // Reno's threshold shows whether it has taken a loss for real.
  void connect_with_reno(Client& client) const {
    client.connect();
    set_option(bench.server_fd(client.flow), IPPROTO_TCP, TCP_CONGESTION, "reno");
  }

  static void acknowledge(Client& client, const Packet& packet) {
    client.server_seq = packet.end_seq();
    client.echo = packet.timestamp;
    EXPECT_EQ(client.say(""), delivered);
  }

  KernelBench bench;
};

// On a clock in microseconds, Linux 6.12 takes a patience of over 36 minutes to have run out. `make kernels` runs this.
TEST_F(GateKernel, APatientServersSocketOutlivesItsTimeouts) {
  for_each_family([&](Client& client) {
    client.connect();
    ASSERT_TRUE(bench.socket(client.flow).stamped);
    EXPECT_FALSE(bench.socket(client.flow).clock.in_microseconds);
    set_option(bench.server_fd(client.flow), IPPROTO_TCP, TCP_USER_TIMEOUT, 3'600'000);
    bench.write(client.flow, "unheard");
    const std::vector<Packet> copies = hear_copies(client, 2);
    EXPECT_EQ(Stamp::read(copies.back().timestamp, client.hash()).count, 2) << "two timeouts, in one stall";
    EXPECT_EQ(bench.socket(client.flow).state, SocketState::open);
  });
}

TEST_F(GateKernel, AClientThatWasSentTheSocketsClockIsSentLaterStamps) {
  for_each_family([&](Client& client) {
    client.connect();
    const uint32_t leaked = bench.clock_ms() + bench.socket(client.flow).clock.offset - 1;
    bench.write(client.flow, "refused");
    ASSERT_TRUE(after(leaked, hear_copies(client, 1).back().timestamp));
    client.echo = leaked;
    EXPECT_EQ(client.say(""), delivered);
    const Packet copy = hear_copies(client, 2).back();
    EXPECT_TRUE(Stamp::is_one(copy.timestamp, client.hash()) && after(copy.timestamp, leaked));
  });
}

TEST_F(GateKernel, TheSocketHasTheOptionsThatTheSynAckAgreedTo) {
  for_each_client([&](Client& client) {
    Segment syn = client.syn();
    syn.flags |= tcp::ece | tcp::cwr;
    client.dial(syn);
    ASSERT_EQ(client.say(""), opened);
    const tcp_info socket = info(client);
    constexpr uint8_t asked = TCPI_OPT_SACK | TCPI_OPT_WSCALE | TCPI_OPT_ECN;
    EXPECT_EQ(socket.tcpi_options & (asked | TCPI_OPT_TIMESTAMPS),
              asked | (client.timestamps ? TCPI_OPT_TIMESTAMPS : 0));
    EXPECT_EQ(std::tuple(+socket.tcpi_snd_wscale, +socket.tcpi_rcv_wscale), std::tuple(7, own_window_scale));
    EXPECT_EQ(socket.tcpi_snd_mss, (client.is_ipv4() ? 1420 : 1400) - (client.timestamps ? 12 : 0));
  });
}

// Without it the first timeout is 3 s.
TEST_F(GateKernel, TheHandshakeTimesTheFirstRoundTripUnlessItsAnswerWasRepeated) {
  for_each_family([&](Client& client) {
    for (const bool stamps : {true, false}) {
      bench.tables().stamps = stamps;
      ++client.flow.client_port;
      const uint64_t began_ms = bench.clock_ms();
      client.dial();
      std::this_thread::sleep_for(20ms);
      ASSERT_EQ(client.say(""), opened);
      EXPECT_GE(info(client).tcpi_rtt, 20'000);
      EXPECT_LE(info(client).tcpi_rtt, 1000 * (bench.clock_ms() - began_ms + 2));
    }
    ++client.flow.client_port;
    EXPECT_EQ(client.send(client.syn()), answered);
    client.connect();
    EXPECT_EQ(info(client).tcpi_rtt, 0);
  });
}

// The gate's window scale makes a kibibyte the least window that is not zero.
TEST_F(GateKernel, AServerWithTheLeastBufferStillOpensItsWindow) {
  for_each_client([&](Client& client) {
    set_option(bench.listener_fd(), SOL_SOCKET, SO_RCVBUF, 1);
    client.connect();
    for (size_t turn = 1; turn <= 20; ++turn) {
      EXPECT_EQ(client.say(std::string(500, 'x')), delivered);
      ASSERT_EQ(bench.received(client.flow).size(), 500 * turn);
    }
    bench.write(client.flow, "more");
    EXPECT_NE(client.listen().window, 0);
  });
}

TEST_F(GateKernel, TheNextProcessTakesOverTheTablesOfTheLastWhateverSizeItWouldChoose) {
  Client client(bench, 0);
  client.dial();
  const GatePrograms next(1'000'000, attached_gate_programs());
  EXPECT_EQ(next.view().layout.rows, bench.view().layout.rows);
  EXPECT_TRUE(find_finish(next.view(), client.hash(), Numbers::of(parsed(build_segment(client.next()))), false,
                          bench.clock_ms())
                  .valid);
}

TEST_F(GateKernel, TheAckOfACopyEndsTheBackoffAndUndoesNothing) {
  for_each_family([&](Client& client) {
    connect_with_reno(client);
    bench.write(client.flow, "lost twice");
    const std::vector<Packet> copies = hear_copies(client, 2);
    EXPECT_TRUE(std::ranges::is_sorted(copies, {}, &Packet::timestamp));
    ASSERT_GE(info(client).tcpi_backoff, 2);
    acknowledge(client, copies.back());
    EXPECT_EQ(info(client).tcpi_backoff, 0);
    EXPECT_EQ(info(client).tcpi_snd_ssthresh, 5);
  });
}

TEST_F(GateKernel, TheAckOfTheOriginalUndoesANeedlessTimeout) {
  for_each_family([&](Client& client) {
    connect_with_reno(client);
    bench.write(client.flow, "only late");
    const Packet original = hear_copies(client, 1).at(0);
    ASSERT_EQ(info(client).tcpi_snd_ssthresh, 5);
    acknowledge(client, original);
    EXPECT_GT(info(client).tcpi_snd_ssthresh, 5);
    EXPECT_EQ(info(client).tcpi_backoff, 0);
  });
}

TEST_F(GateKernel, ASocketThatGivesUpInSilenceLeavesAClosedRecord) {
  for_each_family([&](Client& client) {
    client.connect();
    bench.write(client.flow, "never heard");
    hear_copies(client, 3);
    bench.vanish(client.flow);
    EXPECT_EQ(client.say("back again"), reset);
  });
}

TEST_F(GateKernel, ALargeWriteIsCutIntoStampedSegmentsThatFitTheTunnel) {
  for_each_client([&](Client& client) {
    for (const bool wrapped : {false, true}) {
      bench.tables().router_count = 0;
      ++client.flow.client_port;
      client.connect();
      bench.tables().routers[0] = Bench::router;
      bench.tables().router_count = wrapped ? 1 : 0;
      bench.write(client.flow, std::string(10'000, 'x'));
      std::map<uint32_t, uint32_t> sizes;
      for (int wait = 0; wait < 1000 && sizes.size() < 8; ++wait, std::this_thread::sleep_for(1ms)) {
        for (const Bytes& sent : bench.take_sent()) {
          ASSERT_EQ(is_tunnelled(sent.data(), Bench::router), wrapped);
          ASSERT_TRUE(!wrapped || (load16(&sent[2]) == sent.size() && load16(&sent[24]) == sent.size() - 20));
          const ByteView bytes = std::span(sent).subspan(wrapped ? outer_size : 0);
          const Packet packet = parsed(bytes);
          EXPECT_EQ(checksum_error(bytes), 0);
          EXPECT_LE(packet.length, 1500 - tunnel_overhead);
          EXPECT_EQ(Stamp::is_one(packet.timestamp, client.hash()), client.timestamps);
          sizes[packet.seq] = packet.payload_size();
        }
      }
      uint32_t total = 0;
      for (const auto& [seq, size] : sizes) total += size;
      EXPECT_EQ(total, 10'000);
      bench.vanish(client.flow);
    }
  });
}

TEST_F(GateKernel, ATooBigErrorMakesTheServerSendSmallerSegments) {
  for_each_family([&](Client& client) {
    client.connect();
    bench.write(client.flow, std::string(1350, 'x'));
    EXPECT_GT(client.hear().at(0).length, 1300);
    EXPECT_EQ(client.send(client.too_big(client.server_seq, 1300)), delivered);
    const Packet smaller = client.hear().at(0);
    EXPECT_EQ(std::tuple(smaller.seq, smaller.length), std::tuple(client.server_seq, 1300));
  });
}

TEST_F(GateKernel, ADamagedFirstSegmentOpensNothingAndItsCopyDoes) {
  for_each_client([&](Client& client) {
    client.dial();
    Bytes damaged = build_segment(client.next("pay 10"));
    damaged.back() = '9';
    EXPECT_NE(client.send(damaged), opened);
    EXPECT_THAT(client.hear(), IsEmpty());
    bench.pass(200ms);  // The least that a client waits to retransmit.
    EXPECT_EQ(client.say("pay 10"), opened);
    EXPECT_EQ(bench.received(client.flow), "pay 10");
  });
}

// Some cards give the kernel the sum of the whole frame, and it logs a hardware fault if that turns out wrong. The test
// run makes that sum before the program, and fails if it is wrong afterwards.
TEST_F(GateKernel, TheSumThatACardGaveStaysRight) {
  constexpr uint32_t with_sum = 1 << 2;  // BPF_F_TEST_SKB_CHECKSUM_COMPLETE, of Linux 6.11.
  const auto run = [&](const Segment& segment, bool udp_checksum) {
    Bytes ip = in_udp(Bench::balancer, Bench::self, labelled({}, build_segment(segment)));
    const uint32_t size = ip.size() - 20;
    const uint32_t pseudo =
        pseudo_header_sum(Address::of(Bench::balancer), Address::of(Bench::self), protocol::udp, size);
    if (udp_checksum) store16(&ip[26], checksum(add_words(pseudo, &ip[20], size)));
    const Bytes frame = in_ethernet(ip);
    bpf_test_run_opts options{.sz = sizeof options,
                              .data_in = frame.data(),
                              .data_size_in = static_cast<uint32_t>(frame.size()),
                              .flags = with_sum};
    return bpf_prog_test_run_opts(bench.programs.object().program_fd(GatePrograms::in), &options);
  };
  if (run(Call(0).from_server(), false) == -EINVAL) GTEST_SKIP() << "this kernel cannot test it";
  for (const bool udp_checksum : {false, true}) {
    for_each_client([&](Client& client) {
      client.flow.client_port += udp_checksum ? 1 : 0;
      SCOPED_TRACE(udp_checksum ? "with a UDP checksum" : "with no UDP checksum");
      EXPECT_EQ(run(client.next("stranger"), udp_checksum), 0);
      EXPECT_EQ(run(client.syn(), udp_checksum), 0);
      client.dial();
      ASSERT_EQ(client.say(""), opened);
      EXPECT_EQ(run(client.next("delivered"), udp_checksum), 0);
      Segment odd = client.next("odd");
      odd.timestamp.reset();
      odd.options = {tcp_option::nop, tcp_option::timestamp, 10, 0, 0, 0, 1, 1, 2, 3, 4};
      EXPECT_EQ(run(odd, udp_checksum), 0);
    });
  }
}

// Each connection's first segment comes on three cores at once, and again while its server aborts it.
TEST_F(GateKernel, CoresThatRaceOpenEachConnectionOnceAndResetNoneThatIsAlive) {
  for (uint32_t number = 0; number < 200; ++number) {
    Client client(bench, number);
    if (number == 100) bench.hold_packet_sockets(true);
    client.dial();
    if (number % 8 < 4) bench.lose_handshakes();
    const Bytes first = in_udp(Bench::balancer, Bench::self, labelled({}, build_segment(client.next("once"))));
    ASSERT_EQ(bench.inject_on_many_cores(first, [] {}), 1);
    EXPECT_EQ(bench.received(client.flow), "once");
    for (const Packet& heard : client.hear()) EXPECT_FALSE(heard.has(tcp::rst));
    ASSERT_EQ(bench.inject_on_many_cores(first, [&] { bench.abort(client.flow); }), 0);
    std::ignore = client.hear();
  }
}

// Such a socket has a closed record within microseconds. The race is lost about once in 800 tries if nothing guards it.
TEST_F(GateKernel, CoresThatRaceResetNoConnectionWhoseFirstSegmentIsItsClientsLast) {
  const uint64_t resets = bench.programs.counts().resets;
  for (uint32_t number = 0; number < 2000; ++number) {
    Client client(bench, number);
    client.dial();
    const Bytes only = build_segment(client.next("once", tcp::ack | tcp::fin));
    ASSERT_EQ(bench.inject_on_many_cores(in_udp(Bench::balancer, Bench::self, labelled({}, only)), [] {}), 1);
    bench.abort(client.flow);
    std::ignore = client.hear();
  }
  EXPECT_EQ(bench.programs.counts().resets, resets);
}

TEST_F(GateKernel, AStatefulFirewallLetsConnectionsThroughThoughItInsistsOnAHandshake) {
  lab::run_tool({"nft", "-f", "-"}, R"(table inet wall {
    chain in { type filter hook input priority 0; policy drop
      iif lo accept; ct state invalid drop; ct state established,related accept; tcp dport 5222 tcp flags syn accept; }
    chain out { type filter hook output priority 0; policy drop; oif lo accept; ct state established,related accept; }
  })");
  set_sysctl("net/netfilter/nf_conntrack_tcp_loose", 0);
  for (const bool rfc_1337 : {false, true}) {
    for_each_client([&](Client& client) {
      bench.follow_rfc_1337(rfc_1337);
      client.flow.client_port += rfc_1337 ? 1 : 0;
      for (Client user : {client, client.successor(), client.successor(-1'000'000'000)}) {
        user.dial();
        ASSERT_EQ(user.say("hello"), opened);
        bench.write(user.flow, "welcome");
        EXPECT_EQ(user.listen().payload_size(), 7);
        user.be_hung_up_on();
      }
    });
  }
}

// A server that ran before its gate, or whose clients still come by an older way.
TEST_F(GateKernel, ASocketThatTheGateDidNotOpenCarriesOnUnstamped) {
  for_each_client([&](Client& client) {
    bench.inject(build_segment(client.syn()));
    client.hear_answer(client.listen());
    EXPECT_EQ(bench.socket(client.flow).state, SocketState::handshake);
    EXPECT_EQ(client.send(client.shifted(0, 1)), bounced);
    ASSERT_EQ(client.say("hello"), opened);
    const uint32_t first = client.echo;
    bench.write(client.flow, "welcome");
    EXPECT_EQ(client.listen().payload_size(), 7);
    EXPECT_FALSE(bench.socket(client.flow).stamped || Stamp::is_one(client.echo, client.hash()) ||
                 after(first, client.echo + 1));
    EXPECT_EQ(client.say("!"), delivered);
    EXPECT_EQ(bench.received(client.flow), "hello!");
  });
}

TEST_F(GateKernel, RepliesAreStampedThoughTheRoutingRuleHasGone) {
  for_each_family([&](Client& client) {
    lab::run_tool(
        {"ip", client.is_ipv4() ? "-4" : "-6", "rule", "del", "priority", std::to_string(gate_routing_table)});
    client.connect();
    bench.write(client.flow, "hello");
    EXPECT_TRUE(Stamp::is_one(client.listen().timestamp, client.hash()));
  });
}

TEST_F(GateKernel, WhatTheProcessWritesReachesTheClientOrThePrograms) {
  for_each_client([&](Client& client) {
    const BarePacket refusal(test_service.address_for(client.flow), client.flow, reset_for(7));
    bench.host_setup().write({refusal.data(), refusal.size()});
    EXPECT_EQ(client.hear().at(0).seq, 7);

    client.connect();
    const std::string reassembled(3000, 'x');
    bench.host_setup().write(
        in_udp(Bench::balancer, Bench::self, labelled({}, build_segment(client.next(reassembled)))));
    EXPECT_EQ(client.send(client.next()), delivered);
    EXPECT_EQ(bench.received(client.flow), reassembled);
  });
}

TEST_F(GateKernel, TheSocketDumpTellsWhichSocketsTheServerHasFinishedWith) {
  for_each_family([&](Client& client) {
    const auto socket_entry = [&] {
      const SocketDump socket_dump = TcpSockets().list(test_service);
      const auto all = socket_dump.all();
      const auto found = std::ranges::find(all, client.flow, &SocketEntry::flow);
      return found == all.end() ? SocketEntry{} : *found;
    };
    client.connect();
    EXPECT_FALSE(socket_entry().finished);
    bench.finish(client.flow);
    EXPECT_TRUE(socket_entry().live);
    EXPECT_TRUE(socket_entry().finished);
  });
}

TEST_F(GateKernel, TheSocketDumpTellsLiveSocketsFromRemnantsAndADeadlineEndsOnlyTheLive) {
  for_each_family([&](Client& live) {
    Client gone = live;
    ++gone.flow.client_port;
    for (Client* client : {&live, &gone}) client->connect();
    gone.be_hung_up_on();
    TcpSockets sockets;
    std::map<uint16_t, bool> by_port;
    const SocketDump socket_dump = sockets.list(test_service, true);
    for (const SocketEntry& one : socket_dump.all()) {
      if (one.flow.client == live.flow.client) by_port[one.flow.client_port] = one.live;
    }
    EXPECT_EQ(by_port, (std::map<uint16_t, bool>{{live.flow.client_port, true}, {gone.flow.client_port, false}}));

    EXPECT_TRUE(sockets.destroy(test_service, socket_dump.live(), Instant{}).empty()) << "its word has lapsed";
    EXPECT_EQ(sockets.destroy(test_service, socket_dump.live(), Instant::max()), std::vector{live.flow});
    EXPECT_TRUE(live.hear().at(0).has(tcp::rst));
    EXPECT_TRUE(sockets.destroy(test_service, socket_dump.live(), Instant::max()).empty());
    EXPECT_EQ(bench.socket(live.flow).listener, Listener::ready);
    EXPECT_EQ(live.say("missed it"), reset);
  });
}

}  // namespace
}  // namespace hover::testing
