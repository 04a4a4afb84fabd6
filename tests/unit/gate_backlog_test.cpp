// A gate that has fallen behind, as an heir does in a lost zone, must still answer live clients' lookups.
#include "daemon/gate/inbox.hpp"
#include "fleet/base/text.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

TEST(GateBacklog, LookupsAreAnsweredOnceThoughAnOrphanOvertakesThemByTheOtherPort) {
  constexpr size_t lookups = 5'000;
  SmallFleet fleet(1, 1);
  Gate& gate = fleet.backends[0].machine.value();
  const Ipv4 address = SmallFleet::backend_address(0);
  const Ipv4 asker = SmallFleet::balancer_address(1);
  Channel channel(asker, fleet.keys.control, 99);
  const auto sealed = [&](const Query& query) {
    channel.send(address, query);
    return channel.take_outgoing().at(0).bytes;
  };
  gate.handle_message(asker, sealed({.lookups = {Lookup{}}}), fleet.now);
  ASSERT_TRUE(channel.receive(address, gate.take_datagrams().back().bytes));
  gate.handle_message(asker, sealed({.lookups = {Lookup{}}}), fleet.now);  // It brings the link up.
  const uint64_t before = gate.stats(fleet.now).lookups;

  std::vector<Bytes> backlog(lookups);
  std::ranges::generate(backlog, [&] { return sealed({.lookups = {Lookup{}}}); });
  gate.handle_message(asker, sealed({.unowned = {Orphan{}}}), fleet.now);
  for (const size_t replays : {size_t{0}, lookups}) {
    for (const Bytes& datagram : backlog) gate.handle_message(asker, datagram, fleet.now);
    EXPECT_EQ(gate.stats(fleet.now).lookups - before, lookups);
    EXPECT_EQ(gate.stats(fleet.now).drops[Drop::replayed_message], replays);
  }
}

// These are no queries, so none is skipped however long the test is kept waiting.
TEST(GateBacklog, ManyBatchesAreReadBetweenTwoTicks) {
  const Ipv4 loopback = parse_ipv4("127.0.0.1").value();
  GateInbox inbox(loopback, 0);
  sockaddr_in self{};
  socklen_t size = sizeof self;
  ASSERT_EQ(getsockname(inbox.fd(), reinterpret_cast<sockaddr*>(&self), &size), 0);
  const Bytes filler(8);
  SendBatch out(inbox.socket());
  for (size_t i = 0; i < 3 * batch_size; ++i) out.add(loopback, ntohs(self.sin_port), filler);
  out.flush();

  size_t taken = 0;
  inbox.receive([&](ReceiveBatch& /*batch*/, size_t /*index*/) { ++taken; });
  EXPECT_EQ(taken, 3 * batch_size);
}

}  // namespace
}  // namespace hover::testing
