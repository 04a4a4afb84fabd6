// Connections whose handshake the gate plays again to the kernel. Every GateCase is also played that way.
#include <linux/tcp.h>

#include "daemon/gate/host/buffer_floor.hpp"
#include "lab/fleet/child.hpp"
#include "os/net/links.hpp"
#include "os/sockets/socket.hpp"
#include "packet/gate/tcp/splice.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;

struct GateSplice : ::testing::Test {
  GateSplice() { lab::run_tool({"nft", "table inet host { chain out { type nat hook postrouting priority 100; }; }"}); }

  void for_each_client(auto story) {
    testing::for_each_client(bench, [&](Client& client, Bench& /*bench*/) { story(client); });
  }

  [[nodiscard]] tcp_info info(const Client& client) const {
    tcp_info result{};
    socklen_t size = sizeof result;
    checked(getsockopt(bench.server_fd(client.flow), IPPROTO_TCP, TCP_INFO, &result, &size), "read TCP_INFO");
    return result;
  }

  // Returns whether the programs then ask for larger buffers.
  bool lose_beyond_window(Client& client) const {
    bench.programs.local().has_shrunk_buffers.set(0);
    Segment far = client.next("later");
    far.seq += Position::slack;
    EXPECT_EQ(client.send(far), delivered);
    return bench.programs.local().has_shrunk_buffers.get() != 0;
  }

  void expect_answer(Client& client) {
    const uint32_t next = client.server_seq;
    bench.write(client.flow, "welcome");
    const Packet answer = client.listen();
    EXPECT_EQ(answer.seq, next);
    EXPECT_EQ(answer.ack, client.client_seq);
    EXPECT_EQ(answer.payload_size(), 7);
    EXPECT_EQ(Stamp::is_one(answer.timestamp, client.hash()), client.timestamps);
    EXPECT_EQ(client.say(""), delivered);
    EXPECT_EQ(info(client).tcpi_unacked, 0);
  }

  KernelBench bench;
};

TEST_F(GateSplice, TheKernelTakesNoRoundTripFromTheGate) {
  bench.programs.local().has_no_syn_limit.set(true);
  for_each_client([&](Client& client) {
    client.connect();
    EXPECT_THAT(client.hear(), IsEmpty());
    EXPECT_EQ(info(client).tcpi_rtt, 0);
    EXPECT_EQ(info(client).tcpi_snd_cwnd, 10);
    expect_answer(client);
  });
}

TEST_F(GateSplice, AHostThatAnswersWithCookiesOfItsOwnServesClientsAndReadsTheirWindows) {
  set_sysctl("net/ipv4/tcp_syncookies", 2);
  for_each_client([&](Client& client) {
    client.dial();
    ASSERT_EQ(client.say("hello"), opened);
    EXPECT_EQ(bench.received(client.flow), "hello");
    expect_answer(client);
    EXPECT_EQ(info(client).tcpi_snd_wnd, client.timestamps ? 1000 << 7 : 65'535);
  });
}

TEST_F(GateSplice, ASynProxyLetsClientsThrough) {
  lab::run_tool({"nft", "-f", "-"}, R"(table inet wall {
    chain raw { type filter hook prerouting priority raw; tcp dport 5222 tcp flags syn notrack; }
    chain in { type filter hook input priority 0
      iif lo accept
      tcp dport 5222 ct state invalid,untracked synproxy mss 1400 wscale 7 timestamp sack-perm
      ct state invalid drop; }
  })");
  set_sysctl("net/netfilter/nf_conntrack_tcp_loose", 0);
  for_each_client([&](Client& client) {
    client.dial();
    ASSERT_EQ(client.say("hello"), opened);
    EXPECT_EQ(bench.received(client.flow), "hello");
    expect_answer(client);
    client.be_hung_up_on();
  });
}

TEST_F(GateSplice, AServerThatDefersGetsItsConnectionWithTheFirstByte) {
  for_each_client([&](Client& client) {
    set_option(bench.listener_fd(), IPPROTO_TCP, TCP_DEFER_ACCEPT, 30);
    client.dial();
    EXPECT_EQ(client.say(""), delivered);
    Segment keepalive = client.next("?");
    --keepalive.seq;
    EXPECT_EQ(client.send(keepalive), delivered);
    const uint32_t next = client.server_seq;
    const Packet early = client.listen();
    EXPECT_EQ(early.seq, next);
    ASSERT_EQ(client.say("hello"), opened);
    EXPECT_EQ(bench.received(client.flow), "hello");
    expect_answer(client);
    EXPECT_FALSE(after(early.timestamp, client.echo));
  });
}

TEST_F(GateSplice, AClientThatTheFirewallRejectsIsToldSo) {
  lab::run_tool({"nft",
                 "table inet wall { chain in { type filter hook input priority 0; "
                 "tcp dport 5222 tcp flags syn reject with tcp reset; }; }"});
  for_each_client([&](Client& client) {
    client.dial();
    const uint32_t next = client.server_seq;
    EXPECT_EQ(client.say("hello"), dropped(Drop::not_opened));
    const Packet refusal = client.listen();
    EXPECT_TRUE(refusal.has(tcp::rst));
    EXPECT_EQ(refusal.seq, next);
  });
}

TEST_F(GateSplice, AClientWhoseSecondSynIsRejectedGetsNoSocketThatTheFirewallHasForgotten) {
  bench.programs.local().has_no_syn_limit.set(true);
  lab::run_tool({"nft",
                 "table inet wall { chain in { type filter hook input priority 0; "
                 "tcp dport 5222 tcp flags syn ct state established reject with tcp reset; }; }"});
  for_each_client([&](Client& client) {
    client.dial();
    const uint32_t next = client.server_seq;
    EXPECT_EQ(client.say("hello"), dropped(Drop::not_opened));
    const Packet refusal = client.listen();
    EXPECT_TRUE(refusal.has(tcp::rst));
    EXPECT_EQ(refusal.seq, next);
  });
}

TEST_F(GateSplice, ALimitOnSynsAdmitsAsManyClientsAsItSays) {
  lab::run_tool({"nft",
                 "table inet wall { chain in { type filter hook input priority 0; "
                 "tcp flags syn limit rate over 1/hour burst 8 packets reject with tcp reset; }; }"});
  for (uint32_t count = 0; count < 8; ++count) Client(bench, 41'000 + count).connect();
}

TEST_F(GateSplice, WithNoFirewallTheKernelTakesNoRoundTripFromTheGate) {
  lab::run_tool({"nft", "delete table inet host"});
  bench.hold_packet_sockets(true);
  for_each_client([&](Client& client) {
    client.connect();
    EXPECT_EQ(info(client).tcpi_rtt, 0);
  });
}

TEST_F(GateSplice, TheKernelReadsSackBlocksWhereverTheyAre) {
  for (const size_t padding : {1, 2}) {
    for_each_client([&](Client& client) {
      client.flow.client_port += padding;
      client.connect();
      for (int segment = 0; segment < 5; ++segment) bench.write(client.flow, "0123456789");
      Segment sack = client.next();
      sack.options.assign(padding, tcp_option::nop);
      sack.options.insert(sack.options.end(), {5, 18});
      for (const uint32_t edge : {40, 50, 20, 30}) {
        sack.options.resize(sack.options.size() + 4);
        store32(&sack.options[sack.options.size() - 4], client.server_seq + edge);
      }
      EXPECT_EQ(client.send(sack), delivered);
      EXPECT_EQ(info(client).tcpi_sacked, 2);
    });
  }
}

TEST_F(GateSplice, TheKernelKnowsItsSegmentInATooBigError) {
  for_each_client([&](Client& client) {
    if (!client.timestamps) return;  // The kernel remembers the path by then.
    client.connect();
    bench.write(client.flow, std::string(1350, 'x'));
    EXPECT_GT(client.hear().at(0).length, 1300);
    EXPECT_EQ(client.send(client.too_big(client.server_seq, 1300)), delivered);
    const Packet smaller = client.hear().at(0);
    EXPECT_EQ(std::tuple(smaller.seq, smaller.length), std::tuple(client.server_seq, 1300));
  });
}

TEST_F(GateSplice, TheClientReadsTheWindowThatTheKernelMeans) {
  for (const int buffer : {2048, 100'000}) {
    for_each_client([&](Client& client) {
      client.flow.client_port += buffer % 7;
      set_option(bench.listener_fd(), SOL_SOCKET, SO_RCVBUF, buffer);
      const Offer offer = (client.dial(), offer_in(client.last_heard));
      ASSERT_EQ(client.say(""), opened);
      bench.write(client.flow, "welcome");
      const uint32_t window = client.listen().window << (offer.scale == Offer::no_scale ? 0 : offer.scale);
      EXPECT_NEAR(window, bench.socket(client.flow).window, 1023);
      EXPECT_GT(window, 0);
    });
  }
}

TEST_F(GateSplice, AFirewallSeesNoSegmentBeyondTheHostsWindow) {
  lab::run_tool({"nft",
                 "table inet wall { chain in { type filter hook input priority 0; "
                 "tcp dport 5222 ct state invalid reject with tcp reset; }; }"});
  for_each_client([&](Client& client) {
    set_option(bench.listener_fd(), SOL_SOCKET, SO_RCVBUF, 4096);
    client.connect();
    Segment far = client.next("later");
    far.seq += 30'000;
    EXPECT_EQ(client.send(far), delivered);
    for (const Packet& heard : client.hear()) EXPECT_EQ(heard.flags, tcp::ack);
    EXPECT_EQ(client.say("hello"), delivered);
    EXPECT_EQ(bench.received(client.flow), "hello");
  });
}

TEST_F(GateSplice, AnAckBeyondTheHostsWindowKeepsItsSackBlocks) {
  for_each_client([&](Client& client) {
    set_option(bench.listener_fd(), SOL_SOCKET, SO_RCVBUF, 4096);
    client.connect();
    for (int segment = 0; segment < 5; ++segment) bench.write(client.flow, "0123456789");
    Segment sack = client.shifted(30'000, 0);
    sack.options = {tcp_option::nop, tcp_option::nop, 5, 10, 0, 0, 0, 0, 0, 0, 0, 0};
    store32(&sack.options[4], client.server_seq + 20);
    store32(&sack.options[8], client.server_seq + 30);
    EXPECT_EQ(client.send(sack), delivered);
    EXPECT_EQ(info(client).tcpi_sacked, 1);
  });
}

TEST_F(GateSplice, AWindowThatOpensIsHeardOfFromBeyondTheHostsOwn) {
  for (const std::string_view text : {"", "more"}) {
    for_each_client([&](Client& client) {
      client.flow.client_port += text.size();
      set_option(bench.listener_fd(), SOL_SOCKET, SO_RCVBUF, 4096);
      client.connect();
      Segment shut = client.shifted(500, 0);
      shut.window = 0;
      EXPECT_EQ(client.send(shut), delivered);
      ASSERT_EQ(info(client).tcpi_snd_wnd, 0);
      Segment open = client.next(text);
      open.seq += 30'000;
      EXPECT_EQ(client.send(open), delivered);
      EXPECT_GT(info(client).tcpi_snd_wnd, 0);
    });
  }
}

TEST_F(GateSplice, ADamagedSegmentBeyondTheHostsWindowAcknowledgesNothing) {
  for_each_client([&](Client& client) {
    set_option(bench.listener_fd(), SOL_SOCKET, SO_RCVBUF, 4096);
    client.connect();
    bench.write(client.flow, "unheard");
    Segment far = client.next("later");
    far.seq += 30'000;
    Bytes damaged = build_segment(far);
    store32(&damaged[parsed(damaged).transport_at + 8], far.ack + 7);
    EXPECT_EQ(client.send(damaged), dropped(Drop::bad_checksum));
    EXPECT_EQ(info(client).tcpi_unacked, 1);
  });
}

TEST_F(GateSplice, AShrunkBufferIsEnlargedOnceItHasLostASegment) {
  for_each_client([&](Client& client) {
    client.connect();
    set_option(bench.server_fd(client.flow), SOL_SOCKET, SO_RCVBUF, 1024);
    EXPECT_TRUE(lose_beyond_window(client));
    BufferFloor(bench.programs).enforce();
    EXPECT_EQ(bench.socket(client.flow).buffer, 32 << 10);
  });
}

// After an overflow, TCP widens its window only as more data comes. On Linux 6.12 it may be under 1 KiB until then.
TEST_F(GateSplice, AShrunkBufferThatOverflowedStillOffersAWindowOnceEnlarged) {
  // The padding makes a segment take as much memory as a network card's page would.
  const auto send_padded = [](Client& client, uint32_t size) {
    Bytes packet = build_segment(client.next(std::string(size, 'x')));
    packet.resize(4000);
    EXPECT_EQ(client.send(packet), delivered);
    client.client_seq += size;
  };
  for_each_client([&](Client& client) {
    set_option(bench.listener_fd(), SOL_SOCKET, SO_RCVBUF, 100'000);  // For a finer scale than the gate's.
    client.connect();
    set_option(bench.server_fd(client.flow), SOL_SOCKET, SO_RCVBUF, 1024);
    for (int segment = 0; segment < 10; ++segment) send_padded(client, 1200);
    BufferFloor(bench.programs).enforce();
    EXPECT_LT(bench.received(client.flow).size(), 12'000);
    bench.write(client.flow, "go on");
    EXPECT_GT(client.hear().back().window, 0);
  });
}

TEST_F(GateSplice, ABufferIsLeftAloneIfItIsRoomyOrWasAlwaysSmall) {
  for (const int buffer : {2048, 100'000}) {
    for_each_client([&](Client& client) {
      client.flow.client_port += buffer % 7;
      set_option(bench.listener_fd(), SOL_SOCKET, SO_RCVBUF, buffer);
      client.connect();
      EXPECT_FALSE(lose_beyond_window(client));
      BufferFloor(bench.programs).enforce();
      EXPECT_EQ(bench.socket(client.flow).buffer, 2 * buffer);
    });
  }
}

TEST(SplicedWindow, HoldsASegmentIfTheHostsDoesAndIsOtherwiseRoundedDown) {
  constexpr uint32_t roomy = 131'072;
  const Splice splice{.options = {.scale = 7}, .host_scale = 0};
  EXPECT_EQ(splice.window_for_client(1408, 8192, 1408), 2);
  EXPECT_EQ(splice.window_for_client(1536, roomy, 1024), 2);
  EXPECT_EQ(splice.window_for_client(8948, roomy, 8948), 9);
  EXPECT_EQ(splice.window_for_client(576, 2304, 1408), 1);
  EXPECT_EQ(splice.window_for_client(2816, 8192, 1408), 2);
  EXPECT_EQ(splice.window_for_client(1400, roomy, 1408), 1);
  EXPECT_EQ(splice.window_for_client(900, roomy, 1408), 0);
  EXPECT_EQ(splice.window_for_client(0, 2304, 0), 0);
  EXPECT_EQ(splice.window_for_client(1024, 4096, 1024), 1);
  EXPECT_EQ(splice.window_for_client(1024, 6000, 1024), 1);
  const Splice shrunk{.options = {.scale = 7}, .host_scale = 7};
  EXPECT_EQ(shrunk.window_for_client(6, 2304, 1024), 2);
}

// BBR paces by the least round trip, and TCP waits for a quarter of it before it takes a late segment for lost.
TEST_F(GateSplice, TheLeastRoundTripIsTheClients) {
  bench.programs.local().has_no_syn_limit.set(true);
  for_each_client([&](Client& client) {
    client.connect();
    bench.write(client.flow, "welcome");
    client.listen();
    bench.pass(30ms);
    EXPECT_EQ(client.say(""), delivered);
    EXPECT_GE(info(client).tcpi_min_rtt, 20'000);
  });
}

TEST_F(GateSplice, AnUnstampedSocketsClockGoesOnFromItsSynAck) {
  for_each_client([&](Client& client) {
    bench.tables().stamps = false;
    const uint32_t first = client.dial().timestamp;
    ASSERT_EQ(client.say(""), opened);
    bench.write(client.flow, "welcome");
    EXPECT_LT(client.listen().timestamp - first, 60'000);
  });
}

}  // namespace
}  // namespace hover::testing
