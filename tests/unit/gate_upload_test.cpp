// Uploads, which pass through the merger, against the real kernel.
#include <linux/if_packet.h>
#include <net/if.h>

#include <fstream>

#include "daemon/gate/host/merger.hpp"
#include "lab/fleet/child.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;

// How many buffers TCP has been handed, whatever number of segments each held.
uint64_t buffers_taken() {
  std::ifstream counters("/proc/thread-self/net/snmp");
  std::string line;
  while (std::getline(counters, line) && !line.starts_with("Tcp: 1 ")) continue;
  std::istringstream words(line);
  for (int column = 0; column <= 10; ++column) words >> line;
  return std::stoull(line);
}

struct GateUpload : ::testing::Test {
  // Returns the bytes.
  static std::string upload(Client& client, int segments, uint8_t flags = tcp::ack) {
    std::string sent;
    for (int i = 0; i < segments; ++i) {
      const std::string text(1000, static_cast<char>('a' + i % 26));
      EXPECT_EQ(client.say(text, flags), delivered);
      sent += text;
    }
    return sent;
  }

  // Plays `story` with each kind of client, once its upload is long enough to be merged.
  void for_each_uploader(auto story) {
    for_each_client(bench, [&](Client& client, Bench& /*bench*/) {
      client.connect();
      std::string sent;
      for (int part = 0; part < 15; ++part) {
        sent += upload(client, 10);
        ASSERT_EQ(bench.received(client.flow), sent);
      }
      mend();
      std::ignore = client.hear();
      story(client, sent);
    });
  }

  void mend() { merger->mend(bench.clock_ms() + 3'600'000); }

  // Segments wait at the merger's entrance, as in a card's ring, until one comes after let_go().
  static void shape(const char* verb, const char* rate, const char* burst) {
    lab::run_tool(
        {"tc", "qdisc", verb, "dev", Merger::entrance, "root", "tbf", "rate", rate, "burst", burst, "limit", "1m"});
  }
  static std::string hold(Client& client) {
    shape("replace", "8bit", "1200");
    return upload(client, 1);  // It takes the last token.
  }
  static void let_go() { shape("change", "10gbit", "1m"); }

  static void send_stray_frame() {
    const Fd raw(checked(socket(AF_PACKET, SOCK_DGRAM, 0), "open a packet socket"));
    const sockaddr_ll to{.sll_ifindex = static_cast<int>(if_nametoindex(Merger::entrance)), .sll_halen = 6};
    checked(sendto(raw.get(), "x", 1, 0, reinterpret_cast<const sockaddr*>(&to), sizeof to), "send a frame");
    KernelBench::settle();
  }

  KernelBench bench;
  std::optional<Merger> merger{bench.programs};
};

TEST_F(GateUpload, ABurstReachesTcpAsOneBufferAndItsShortEndDoesNotOvertakeIt) {
  for_each_uploader([&](Client& client, std::string& sent) {
    sent += hold(client);
    const uint64_t before = buffers_taken();
    sent += upload(client, 20);
    EXPECT_EQ(client.say("end", tcp::ack | tcp::psh), delivered);
    EXPECT_EQ(buffers_taken(), before);
    let_go();
    EXPECT_EQ(client.say("", tcp::ack | tcp::fin), delivered);
    EXPECT_EQ(buffers_taken(), before + 2);
    EXPECT_TRUE(bench.received(client.flow) == sent + "end");
  });
}

TEST_F(GateUpload, AMessageDoesNotWaitInTheMerger) {
  for_each_uploader([&](Client& client, std::string& sent) {
    sent += hold(client);
    sent += upload(client, 3, tcp::ack | tcp::psh);
    EXPECT_TRUE(bench.received(client.flow) == sent);
    let_go();
  });
}

TEST_F(GateUpload, ADamagedSegmentIsNotMergedWithSoundOnes) {
  for_each_uploader([&](Client& client, std::string& sent) {
    sent += hold(client);
    sent += upload(client, 5);
    Bytes damaged = build_segment(client.next(std::string(1000, 'x')));
    damaged.back() ^= 1;
    client.send(damaged);
    let_go();
    sent += upload(client, 1);
    EXPECT_TRUE(bench.received(client.flow) == sent);
  });
}

TEST_F(GateUpload, SegmentsWhoseSocketWentMeanwhileDrawNoReset) {
  for_each_uploader([&](Client& client, std::string& /*sent*/) {
    hold(client);
    upload(client, 5);
    bench.vanish(client.flow);
    std::ignore = client.hear();
    const uint64_t before = bench.programs.counts().drops[Drop::out_of_order];
    let_go();
    send_stray_frame();
    EXPECT_GT(bench.programs.counts().drops[Drop::out_of_order], before);
    EXPECT_THAT(client.hear(), IsEmpty());
  });
}

TEST_F(GateUpload, AFirewallSeesMergedSegmentsComeByTheFleetsDevice) {
  lab::run_tool({"nft", "-f", "-"},
                "add table inet t; add chain inet t in { type filter hook input priority 0; policy drop; }\n"
                "add rule inet t in iifname { eth0, lo } accept\n");
  for_each_uploader([&](Client& client, std::string& sent) {
    sent += upload(client, 10);
    EXPECT_TRUE(bench.received(client.flow) == sent);
  });
}

TEST_F(GateUpload, ADamagedMergerIsMendedOrElsePassedBy) {
  for_each_uploader([&](Client& client, std::string& sent) {
    for (const std::string damage :
         {"ip link del hover-merge", "ip link set hover-merged down", "tc qdisc del dev hover-merged clsact"}) {
      merger->mend(bench.clock_ms() - 1000);  // As if the process had died a second ago.
      lab::run_tool({"sh", "-c", damage});
      sent += upload(client, 5);
      EXPECT_TRUE(bench.received(client.flow) == sent) << damage;
      mend();
      sent += upload(client, 5);
      EXPECT_TRUE(bench.received(client.flow) == sent) << damage;
    }
  });
}

TEST_F(GateUpload, TheMergerComesWithTheFirstUploadAndGoesWithItsOwner) {
  mend();
  EXPECT_EQ(if_nametoindex(Merger::entrance), 0);
  for_each_uploader([&](Client& /*client*/, std::string& /*sent*/) { EXPECT_NE(if_nametoindex(Merger::entrance), 0); });
  merger.reset();
  EXPECT_EQ(if_nametoindex(Merger::entrance), 0);

  lab::run_tool({"ip", "link", "add", Merger::entrance, "type", "veth", "peer", "name", Merger::exit});  // A crash's.
  merger.emplace(bench.programs);
  mend();
  merger.reset();
  EXPECT_EQ(if_nametoindex(Merger::entrance), 0);
}

}  // namespace
}  // namespace hover::testing
