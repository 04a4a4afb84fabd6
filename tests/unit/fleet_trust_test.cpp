// What the keys that all nodes share do not prevent (journal/bugs/trust_is_wide.md).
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
  keyless.send({.next_hop = backend_address(0)}, build_segment(Call(1, true).from_phone(tcp::syn)));
  KNOWN_ISSUE("Trust", EXPECT_EQ(backends[0].host.take_in(balancer_address(0), keyless.packets.front().bytes).action,
                                 Action::drop));
}

}  // namespace
}  // namespace hover::testing
