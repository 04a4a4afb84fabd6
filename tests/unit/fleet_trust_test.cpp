// What the keys that all nodes share do not prevent (journal/bugs/trust_is_wide.md).
#include "packet/knock.hpp"
#include "unit/kernel_bench.hpp"
#include "unit/known_issue.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct Trust : ::testing::Test, SmallFleet {
  Trust() : SmallFleet(1, 2) {}
};

TEST_F(Trust, AGatesKeysDoNotLetItSpeakAsABalancer) {
  const Ipv4 balancer = balancer_address(0);
  Channel other_gate(backend_address(1), keys.control, 1);
  Channel posing(balancer, keys.control, 2);
  bool is_believed = false;
  for (int tries = 0; tries < 2; ++tries) {
    posing.send(backend_address(1), Poll{});
    is_believed = other_gate.receive(balancer, posing.take_outgoing().back().bytes).has_value();
    for (const Datagram& answer : other_gate.take_outgoing()) (void)posing.receive(backend_address(1), answer.bytes);
  }
  KNOWN_ISSUE("Trust", EXPECT_FALSE(is_believed));
}

TEST_F(Trust, ATunnelledPacketNeedsMoreThanABalancersAddress) {
  Outbox keyless;
  keyless.send({.next_hop = backend_address(0)}, build_segment(Call(1, true).from_client(tcp::syn)));
  KNOWN_ISSUE("Trust", EXPECT_EQ(backends[0].host.take_in(balancer_address(0), keyless.packets.front().bytes).action,
                                 Action::drop));
}

TEST_F(Trust, AKnockIsGoodOnlyOnce) {
  KernelBench bench;
  Channel knocker(Bench::router, keys.control, 1);
  knocker.send(Bench::self, Knock::between(bench.tables().key, Bench::router, Bench::self));
  const Bytes knock = in_udp(Bench::router, Bench::self, knocker.take_outgoing().back().bytes);
  bench.inject(knock);
  ASSERT_TRUE(bench.tables().balancers.contains(Bench::router));
  std::memset(static_cast<void*>(&bench.tables().balancers), 0, sizeof bench.tables().balancers);
  bench.inject(knock);
  KNOWN_ISSUE("Trust", EXPECT_FALSE(bench.tables().balancers.contains(Bench::router)));
}

}  // namespace
}  // namespace hover::testing
