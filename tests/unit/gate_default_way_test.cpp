// Replies that share one lookup of the default route still follow the host's routes.
#include "daemon/gate/host/default_ways.hpp"
#include "fleet/base/text.hpp"
#include "lab/fleet/child.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

struct GateDefaultWay : ::testing::Test {
  GateDefaultWay() {
    for (const Address& client : clients) ip(fmt::format("route del {}", to_string(client)));
    ip("route add default via 10.9.9.9 dev eth0 onlink");
    ip("route add default via fe80::9 dev eth0");
  }
  ~GateDefaultWay() override {
    for (DefaultWay& way : bench.programs.local().default_ways) way.holds_until_ms.set(0);
  }

  static void ip(const std::string& command) { lab::run_tool({"ip", "-batch", "-"}, command + "\n"); }

  bool is_covered(const Address& client, uint64_t later_ms = 0) {
    const uint64_t now_ms = bench.clock_ms();
    DefaultWays(bench.programs).renew(now_ms);
    return bench.programs.local().default_ways[client.is_ipv4() ? 0 : 1].covers(client, now_ms + later_ms);
  }

  KernelBench bench;
  std::array<Address, 2> clients{Call(0).flow.client, Call(1).flow.client};
};

TEST_F(GateDefaultWay, AClientWithARouteOfItsOwnDoesNotTakeIt) {
  for_each_client(bench, [&](Client& client, Bench& /*bench*/) {
    bench.tables().router_count = 0;
    EXPECT_TRUE(is_covered(client.flow.client));
    for (int copy = 0; copy < 5; ++copy) client.send(client.syn());
    EXPECT_EQ(client.hear().size(), 5);
    ip("route add blackhole " + to_string(client.flow.client));
    EXPECT_FALSE(is_covered(client.flow.client));
    client.send(client.syn());
    EXPECT_EQ(client.hear().size(), 0);
    ip("route del blackhole " + to_string(client.flow.client));
  });
}

TEST_F(GateDefaultWay, AnExceptionEndsWhereItsPrefixDoes) {
  ip("route add blackhole 198.18.0.0/15");
  ip("route add blackhole 2001:db8:70::/47");
  for (const char* inside : {"198.19.255.255", "2001:db8:71:ffff::1"}) EXPECT_FALSE(is_covered(*parse_address(inside)));
  for (const char* outside : {"198.20.0.0", "2001:db8:72::"}) EXPECT_TRUE(is_covered(*parse_address(outside)));
}

TEST_F(GateDefaultWay, ItLapsesWithoutTheProcess) {
  for (const Address& client : clients) EXPECT_FALSE(is_covered(client, 250));
}

TEST_F(GateDefaultWay, ThereIsNoneWithRulesOrSeveralPathsOrNoGateway) {
  const Address client = *parse_address("198.18.0.1");
  ip("rule add to 198.18.0.0/15 table 7");
  EXPECT_FALSE(is_covered(client));
  ip("rule del table 7");
  EXPECT_TRUE(is_covered(client));
  ip("route replace default nexthop via 10.9.9.9 dev eth0 onlink nexthop via 10.9.9.8 dev eth0 onlink");
  EXPECT_FALSE(is_covered(client));
  ip("route replace default dev eth0");
  EXPECT_FALSE(is_covered(client));
}

}  // namespace
}  // namespace hover::testing
