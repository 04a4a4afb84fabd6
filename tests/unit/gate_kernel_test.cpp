// What only the real kernel can show of the gate's programs: its timers, checksums, routes and firewall, and races.
#include <linux/tcp.h>

#include <thread>

#include "bpf/frame.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "lab/fleet/child.hpp"
#include "os/sockets/socket.hpp"
#include "os/net/tcp_sockets.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;

struct GateKernel : ::testing::Test {
  void for_each_phone(auto story) {
    testing::for_each_phone(bench, [&](Phone& phone, Bench& /*bench*/) { story(phone); });
  }
  void for_each_family(auto story) {
    for_each_phone([&](Phone& phone) {
      if (phone.timestamps) story(phone);
    });
  }

  [[nodiscard]] tcp_info info(const Phone& phone) const {
    tcp_info result{};
    socklen_t size = sizeof result;
    checked(getsockopt(bench.server_fd(phone.flow), IPPROTO_TCP, TCP_INFO, &result, &size), "read TCP_INFO");
    return result;
  }

  // The copies of what the server last wrote, until one has waited out `timeouts`.
  static std::vector<Packet> hear_copies(Phone& phone, uint32_t timeouts) {
    std::vector<Packet> copies;
    const auto count = [&] { return Stamp::read(copies.back().timestamp, phone.hash()).count; };
    for (int wait = 0; wait < 3000 && (copies.empty() || count() < timeouts); ++wait) {
      std::this_thread::sleep_for(10ms);
      std::ranges::copy(phone.hear(), std::back_inserter(copies));
    }
    return copies;
  }

  // Reno's threshold shows whether it has taken a loss for real.
  void connect_with_reno(Phone& phone) const {
    phone.connect();
    set_option(bench.server_fd(phone.flow), IPPROTO_TCP, TCP_CONGESTION, "reno");
  }

  static void acknowledge(Phone& phone, const Packet& packet) {
    phone.server_seq = packet.end_seq();
    phone.echo = packet.timestamp;
    EXPECT_EQ(phone.say(""), delivered);
  }

  KernelBench bench;
};

// On a clock in microseconds, Linux 6.12 takes a patience of over 36 minutes to have run out. `make kernels` runs this.
TEST_F(GateKernel, APatientServersSocketOutlivesItsTimeouts) {
  for_each_family([&](Phone& phone) {
    phone.connect();
    ASSERT_TRUE(bench.socket(phone.flow).stamped);
    EXPECT_FALSE(bench.socket(phone.flow).clock.in_microseconds);
    set_option(bench.server_fd(phone.flow), IPPROTO_TCP, TCP_USER_TIMEOUT, 3'600'000);
    bench.write(phone.flow, "unheard");
    const std::vector<Packet> copies = hear_copies(phone, 2);
    EXPECT_EQ(Stamp::read(copies.back().timestamp, phone.hash()).count, 2);
    EXPECT_EQ(bench.socket(phone.flow).state, SocketState::open);
  });
}

TEST_F(GateKernel, APhoneThatWasSentTheSocketsClockIsSentLaterStamps) {
  for_each_family([&](Phone& phone) {
    phone.connect();
    const uint32_t leaked = bench.clock_ms() + bench.socket(phone.flow).clock.offset - 1;
    bench.write(phone.flow, "refused");
    ASSERT_TRUE(after(leaked, hear_copies(phone, 1).back().timestamp));
    phone.echo = leaked;
    EXPECT_EQ(phone.say(""), delivered);
    const Packet copy = hear_copies(phone, 64).back();
    EXPECT_TRUE(Stamp::is_one(copy.timestamp, phone.hash()) && after(copy.timestamp, leaked));
  });
}

TEST_F(GateKernel, TheSocketHasTheOptionsThatTheSynAckAgreedTo) {
  for_each_phone([&](Phone& phone) {
    Segment syn = phone.syn();
    syn.flags |= tcp::ece | tcp::cwr;
    phone.dial(syn);
    ASSERT_EQ(phone.say(""), opened);
    const tcp_info socket = info(phone);
    constexpr uint8_t asked = TCPI_OPT_SACK | TCPI_OPT_WSCALE | TCPI_OPT_ECN;
    EXPECT_EQ(socket.tcpi_options & (asked | TCPI_OPT_TIMESTAMPS),
              asked | (phone.timestamps ? TCPI_OPT_TIMESTAMPS : 0));
    EXPECT_EQ(std::tuple(+socket.tcpi_snd_wscale, +socket.tcpi_rcv_wscale), std::tuple(7, own_window_scale));
    EXPECT_EQ(socket.tcpi_snd_mss, (phone.is_ipv4() ? 1420 : 1400) - (phone.timestamps ? 12 : 0));
  });
}

// Without it the first timeout is 3 s.
TEST_F(GateKernel, TheHandshakeTimesTheFirstRoundTripUnlessItsAnswerWasRepeated) {
  for_each_family([&](Phone& phone) {
    for (const bool stamps : {true, false}) {
      bench.tables().stamps = stamps;
      ++phone.flow.phone_port;
      const uint64_t began_ms = bench.clock_ms();
      phone.dial();
      std::this_thread::sleep_for(20ms);
      ASSERT_EQ(phone.say(""), opened);
      EXPECT_GE(info(phone).tcpi_rtt, 20'000);
      EXPECT_LE(info(phone).tcpi_rtt, 1000 * (bench.clock_ms() - began_ms + 2));
    }
    ++phone.flow.phone_port;
    EXPECT_EQ(phone.send(phone.syn()), answered);
    phone.connect();
    EXPECT_EQ(info(phone).tcpi_rtt, 0);
  });
}

// The gate's window scale makes a kibibyte the least window that is not zero.
TEST_F(GateKernel, AServerWithTheLeastBufferStillOpensItsWindow) {
  for_each_phone([&](Phone& phone) {
    set_option(bench.listener_fd(), SOL_SOCKET, SO_RCVBUF, 1);
    phone.connect();
    for (size_t turn = 1; turn <= 20; ++turn) {
      EXPECT_EQ(phone.say(std::string(500, 'x')), delivered);
      ASSERT_EQ(bench.received(phone.flow).size(), 500 * turn);
    }
    bench.write(phone.flow, "more");
    EXPECT_NE(phone.listen().window, 0);
  });
}

TEST_F(GateKernel, TheNextProcessTakesOverTheTablesOfTheLastWhateverSizeItWouldChoose) {
  Phone phone(bench, 0);
  phone.dial();
  const GatePrograms next(1'000'000, attached_gate_programs());
  EXPECT_EQ(next.view().layout.rows, bench.view().layout.rows);
  EXPECT_TRUE(
      find_finish(next.view(), phone.hash(), Numbers::of(parsed(build_segment(phone.next()))), false, bench.clock_ms())
          .valid);
}

TEST_F(GateKernel, TheAckOfACopyEndsTheBackoffAndUndoesNothing) {
  for_each_family([&](Phone& phone) {
    connect_with_reno(phone);
    bench.write(phone.flow, "lost twice");
    const std::vector<Packet> copies = hear_copies(phone, 2);
    EXPECT_TRUE(std::ranges::is_sorted(copies, {}, &Packet::timestamp));
    ASSERT_GE(info(phone).tcpi_backoff, 2);
    acknowledge(phone, copies.back());
    EXPECT_EQ(info(phone).tcpi_backoff, 0);
    EXPECT_EQ(info(phone).tcpi_snd_ssthresh, 5);
  });
}

TEST_F(GateKernel, TheAckOfTheOriginalUndoesANeedlessTimeout) {
  for_each_family([&](Phone& phone) {
    connect_with_reno(phone);
    bench.write(phone.flow, "only late");
    const Packet original = hear_copies(phone, 1).at(0);
    ASSERT_EQ(info(phone).tcpi_snd_ssthresh, 5);
    acknowledge(phone, original);
    EXPECT_GT(info(phone).tcpi_snd_ssthresh, 5);
    EXPECT_EQ(info(phone).tcpi_backoff, 0);
  });
}

TEST_F(GateKernel, ASocketThatGivesUpInSilenceLeavesAGrave) {
  for_each_family([&](Phone& phone) {
    phone.connect();
    bench.write(phone.flow, "never heard");
    hear_copies(phone, 3);
    bench.vanish(phone.flow);
    EXPECT_EQ(phone.say("back again"), reset);
  });
}

TEST_F(GateKernel, ALargeWriteIsCutIntoStampedSegmentsThatFitTheTunnel) {
  for_each_phone([&](Phone& phone) {
    for (const bool wrapped : {false, true}) {
      bench.tables().router_count = 0;
      ++phone.flow.phone_port;
      phone.connect();
      bench.tables().routers[0] = Bench::router;
      bench.tables().router_count = wrapped ? 1 : 0;
      bench.write(phone.flow, std::string(10'000, 'x'));
      std::map<uint32_t, uint32_t> sizes;
      for (int wait = 0; wait < 1000 && sizes.size() < 8; ++wait, std::this_thread::sleep_for(1ms)) {
        for (const Bytes& sent : bench.take_sent()) {
          ASSERT_EQ(is_tunnelled(sent.data(), Bench::router), wrapped);
          ASSERT_TRUE(!wrapped || (load16(&sent[2]) == sent.size() && load16(&sent[24]) == sent.size() - 20));
          const ByteView bytes = std::span(sent).subspan(wrapped ? outer_size : 0);
          const Packet packet = parsed(bytes);
          EXPECT_EQ(checksum_error(bytes), 0);
          EXPECT_LE(packet.length, 1500 - tunnel_overhead);
          EXPECT_EQ(Stamp::is_one(packet.timestamp, phone.hash()), phone.timestamps);
          sizes[packet.seq] = packet.payload_size();
        }
      }
      uint32_t total = 0;
      for (const auto& [seq, size] : sizes) total += size;
      EXPECT_EQ(total, 10'000);
      bench.vanish(phone.flow);
    }
  });
}

TEST_F(GateKernel, ATooBigErrorMakesTheServerSendSmallerSegments) {
  for_each_family([&](Phone& phone) {
    phone.connect();
    bench.write(phone.flow, std::string(1350, 'x'));
    EXPECT_GT(phone.hear().at(0).length, 1300);
    EXPECT_EQ(phone.send(phone.too_big(phone.server_seq, 1300)), delivered);
    const Packet smaller = phone.hear().at(0);
    EXPECT_EQ(std::tuple(smaller.seq, smaller.length), std::tuple(phone.server_seq, 1300));
  });
}

TEST_F(GateKernel, ADamagedFirstSegmentOpensNothingAndItsCopyDoes) {
  for_each_phone([&](Phone& phone) {
    phone.dial();
    Bytes damaged = build_segment(phone.next("pay 10"));
    damaged.back() = '9';
    EXPECT_NE(phone.send(damaged), opened);
    EXPECT_THAT(phone.hear(), IsEmpty());
    bench.pass(200ms);  // The least that a phone waits to retransmit.
    EXPECT_EQ(phone.say("pay 10"), opened);
    EXPECT_EQ(bench.received(phone.flow), "pay 10");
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
    for_each_phone([&](Phone& phone) {
      phone.flow.phone_port += udp_checksum ? 1 : 0;
      SCOPED_TRACE(udp_checksum ? "with a UDP checksum" : "with no UDP checksum");
      EXPECT_EQ(run(phone.next("stranger"), udp_checksum), 0);
      EXPECT_EQ(run(phone.syn(), udp_checksum), 0);
      phone.dial();
      ASSERT_EQ(phone.say(""), opened);
      EXPECT_EQ(run(phone.next("delivered"), udp_checksum), 0);
      Segment odd = phone.next("odd");
      odd.timestamp.reset();
      odd.options = {tcp_option::nop, tcp_option::timestamp, 10, 0, 0, 0, 1, 1, 2, 3, 4};
      EXPECT_EQ(run(odd, udp_checksum), 0);
    });
  }
}

// Each connection's first segment comes on three cores at once, and again while its server aborts it.
TEST_F(GateKernel, CoresThatRaceOpenEachConnectionOnceAndResetNoneThatIsAlive) {
  for (uint32_t number = 0; number < 200; ++number) {
    Phone phone(bench, number);
    if (number == 100) bench.hold_packet_sockets(true);
    phone.dial();
    if (number % 8 < 4) bench.lose_handshakes();
    const Bytes first = in_udp(Bench::balancer, Bench::self, labelled({}, build_segment(phone.next("once"))));
    ASSERT_EQ(bench.inject_on_many_cores(first, [] {}), 1);
    EXPECT_EQ(bench.received(phone.flow), "once");
    for (const Packet& heard : phone.hear()) EXPECT_FALSE(heard.has(tcp::rst));
    ASSERT_EQ(bench.inject_on_many_cores(first, [&] { bench.abort(phone.flow); }), 0);
    std::ignore = phone.hear();
  }
}

// Such a socket has a grave within microseconds. The race is lost about once in 800 tries if nothing guards it.
TEST_F(GateKernel, CoresThatRaceResetNoConnectionWhoseFirstSegmentIsItsPhonesLast) {
  const uint64_t resets = bench.programs.counts().resets;
  for (uint32_t number = 0; number < 2000; ++number) {
    Phone phone(bench, number);
    phone.dial();
    const Bytes only = build_segment(phone.next("once", tcp::ack | tcp::fin));
    ASSERT_EQ(bench.inject_on_many_cores(in_udp(Bench::balancer, Bench::self, labelled({}, only)), [] {}), 1);
    bench.abort(phone.flow);
    std::ignore = phone.hear();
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
    for_each_phone([&](Phone& phone) {
      bench.follow_rfc_1337(rfc_1337);
      phone.flow.phone_port += rfc_1337 ? 1 : 0;
      for (Phone user : {phone, phone.successor(), phone.successor(-1'000'000'000)}) {
        user.dial();
        ASSERT_EQ(user.say("hello"), opened);
        bench.write(user.flow, "welcome");
        EXPECT_EQ(user.listen().payload_size(), 7);
        user.be_hung_up_on();
      }
    });
  }
}

// A server that ran before its gate, or whose phones still come by an older way.
TEST_F(GateKernel, ASocketThatTheGateDidNotOpenCarriesOnUnstamped) {
  for_each_phone([&](Phone& phone) {
    bench.inject(build_segment(phone.syn()));
    phone.hear_answer(phone.listen());
    EXPECT_EQ(bench.socket(phone.flow).state, SocketState::handshake);
    EXPECT_EQ(phone.send(phone.shifted(0, 1)), bounced);
    ASSERT_EQ(phone.say("hello"), opened);
    const uint32_t first = phone.echo;
    bench.write(phone.flow, "welcome");
    EXPECT_EQ(phone.listen().payload_size(), 7);
    EXPECT_FALSE(bench.socket(phone.flow).stamped || Stamp::is_one(phone.echo, phone.hash()) ||
                 after(first, phone.echo + 1));
    EXPECT_EQ(phone.say("!"), delivered);
    EXPECT_EQ(bench.received(phone.flow), "hello!");
  });
}

TEST_F(GateKernel, RepliesAreStampedThoughTheRoutingRuleHasGone) {
  for_each_family([&](Phone& phone) {
    lab::run_tool({"ip", phone.is_ipv4() ? "-4" : "-6", "rule", "del", "priority", std::to_string(gate_routing_table)});
    phone.connect();
    bench.write(phone.flow, "hello");
    EXPECT_TRUE(Stamp::is_one(phone.listen().timestamp, phone.hash()));
  });
}

TEST_F(GateKernel, WhatTheProcessWritesReachesThePhoneOrThePrograms) {
  for_each_phone([&](Phone& phone) {
    const BarePacket refusal(test_service.address_for(phone.flow), phone.flow, reset_for(7));
    bench.wiring().write({refusal.data(), refusal.size()});
    EXPECT_EQ(phone.hear().at(0).seq, 7);

    phone.connect();
    const std::string reassembled(3000, 'x');
    bench.wiring().write(in_udp(Bench::balancer, Bench::self, labelled({}, build_segment(phone.next(reassembled)))));
    EXPECT_EQ(phone.send(phone.next()), delivered);
    EXPECT_EQ(bench.received(phone.flow), reassembled);
  });
}

TEST_F(GateKernel, TheCensusTellsWhichSocketsTheServerHasFinishedWith) {
  for_each_family([&](Phone& phone) {
    const auto sighting = [&] {
      const Census census = TcpSockets().list(test_service);
      const auto all = census.all();
      const auto found = std::ranges::find(all, phone.flow, &Sighting::flow);
      return found == all.end() ? Sighting{} : *found;
    };
    phone.connect();
    EXPECT_FALSE(sighting().finished);
    bench.finish(phone.flow);
    EXPECT_TRUE(sighting().live);
    EXPECT_TRUE(sighting().finished);
  });
}

TEST_F(GateKernel, TheCensusTellsLiveSocketsFromRemnantsAndADeadlineEndsOnlyTheLive) {
  for_each_family([&](Phone& live) {
    Phone gone = live;
    ++gone.flow.phone_port;
    for (Phone* phone : {&live, &gone}) phone->connect();
    gone.be_hung_up_on();
    TcpSockets sockets;
    std::map<uint16_t, bool> by_port;
    const Census census = sockets.list(test_service, true);
    for (const Sighting& one : census.all()) {
      if (one.flow.phone == live.flow.phone) by_port[one.flow.phone_port] = one.live;
    }
    EXPECT_EQ(by_port, (std::map<uint16_t, bool>{{live.flow.phone_port, true}, {gone.flow.phone_port, false}}));

    EXPECT_TRUE(sockets.destroy(test_service, census.live(), Instant{}).empty()) << "its word has lapsed";
    EXPECT_EQ(sockets.destroy(test_service, census.live(), Instant::max()), std::vector{live.flow});
    EXPECT_TRUE(live.hear().at(0).has(tcp::rst));
    EXPECT_TRUE(sockets.destroy(test_service, census.live(), Instant::max()).empty());
    EXPECT_EQ(bench.socket(live.flow).listener, Listener::ready);
    EXPECT_EQ(live.say("missed it"), reset);
  });
}

}  // namespace
}  // namespace hover::testing
