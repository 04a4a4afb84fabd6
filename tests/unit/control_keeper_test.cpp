#include <gtest/gtest.h>

#include "control/commits/keeper.hpp"
#include "support/memory_replicas.hpp"

namespace hover {
namespace {

// The other controller's word that it has the change is older than the read, so it may have moved on since.
TEST(Keeper, OwnCommitDoesNotConfirmALaterRead) {
  const std::vector<Ipv4> addresses = {{1}, {2}};
  replication::MemoryReplicas rig;
  std::deque<Keeper> keepers;
  for (const Ipv4 address : addresses) {
    keepers.emplace_back(Replica::Options{address, addresses, true, address.value}, SavedCopy{}, std::nullopt);
    rig.hosts[address].replica = &keepers.back().replica();
  }
  Keeper& keeper = keepers.front();
  Instant now = Instant{} + 1h;
  const auto run = [&](Duration duration) {
    for (const Instant end = now + duration; now < end; keeper.tick({.settled = true}, now)) rig.turn(now += 10ms);
  };
  run(1s);
  rig.hosts[addresses.front()].disk_fails = true;
  keeper.submit(1, Change{.op = Op::add, .targets = {{Ipv4{9}}}}, now);
  run(200ms);

  keeper.submit(2, std::nullopt, now += 200ms);
  keeper.tick({.settled = true}, now);
  ASSERT_TRUE(keeper.replica().poll(now, 0).write);
  keeper.replica().handle_written(true, now);
  keeper.tick({.settled = true}, now);
  const std::vector<Keeper::Finished> finished = keeper.take_finished(now);
  ASSERT_EQ(finished.size(), 1);
  EXPECT_EQ(finished.front().ticket, 1);
}

}  // namespace
}  // namespace hover
