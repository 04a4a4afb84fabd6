#include <gtest/gtest.h>

#include "fleet/records/blocks.hpp"
#include "fleet/records/tombstones.hpp"
#include "fleet/set/set_exchange.hpp"
#include "unit/known_issue.hpp"
#include "unit/requests.hpp"

namespace hover {
namespace {

const SigningKey key{{9}};
const NodeKeys keys{{}, {ControlKey{{1}}}, {verifying_key(key)}};
constexpr Ipv4 controller_address{0x0a000001};
constexpr Ipv4 gate_address{1};

struct Station {
  Station(Ipv4 self, Ipv4 gate)
      : address(self), channel(self, keys.control, self.value), exchange(channel, keys.set, gate) {}

  Ipv4 address;
  Channel channel;
  SetExchange exchange;
  size_t bytes_received = 0;
};

struct CopyExchange : testing::Test {
  // The gate hears only the balancer.
  static bool are_linked(Ipv4 one, Ipv4 other) {
    return one != other && (one.value ^ other.value) != (gate_address.value ^ controller_address.value);
  }

  void deliver() {
    for (bool busy = true; std::exchange(busy, false);) {
      for (Station* from : stations) {
        for (const Datagram& datagram : from->channel.take_outgoing()) {
          ASSERT_LE(datagram.bytes.size(), max_message_size);
          if (!are_linked(from->address, datagram.to) || remix(++sent) % 100 < loss_percent) continue;
          Station& to = **std::ranges::find(stations, datagram.to, &Station::address);
          to.bytes_received += datagram.bytes.size();
          if (const auto received = to.channel.receive(from->address, datagram.bytes))
            to.exchange.handle(*received, now);
          busy = true;
        }
      }
    }
  }

  void run(Duration time) {
    for (const Instant end = now + time; now < end; now += 50ms) {
      for (Station* one : stations) {
        for (const Station* other : stations) {
          if (are_linked(one->address, other->address))
            one->exchange.heard({other->address}, other->exchange.version(), now);
        }
        one->exchange.tick(now);
        if (one != &controller) one->exchange.offer(std::array{controller_address}, balancer.address, now);
      }
      deliver();
    }
  }

  void publish() { controller.exchange.adopt(store.copy()); }

  // What a controller does with offers.
  void take_offers() {
    for (const SharedCopy& copy : controller.exchange.copies()) {
      if (!supersedes(*store.copy(), *copy)) store.absorb(copy->records);
    }
    publish();
  }

  Requests store;
  Station controller{controller_address, {}};
  Station balancer{{0x0a000002}, {}};
  Station gate{gate_address, gate_address};
  std::array<Station*, 3> stations{&controller, &balancer, &gate};
  Instant now{1h};
  uint64_t sent = 0;
  uint64_t loss_percent = 0;
};

TEST_F(CopyExchange, ALargeCopyArrivesThroughLossWhileItKeepsChanging) {
  store.add(gate_address, 2'000);
  loss_percent = 20;
  for (uint32_t change = 1; change <= 200 && !balancer.exchange.set(); ++change) {
    store.drain({change * 9});
    publish();
    run(50ms);
  }
  ASSERT_TRUE(balancer.exchange.set());
  run(5s);
  EXPECT_EQ(balancer.exchange.set()->set, controller.exchange.set()->set);
  EXPECT_EQ(gate.exchange.version(), controller.exchange.version());
}

TEST_F(CopyExchange, AChangeToAFullServiceCostsAFewPagesToSendAndToStore) {
  store.add(gate_address, 16'000);
  publish();
  run(1s);
  SavedStateFile file;
  Bytes disk = file.next(balancer.exchange.saved_state()).bytes;

  store.drain({7'777});
  publish();
  balancer.bytes_received = gate.bytes_received = 0;
  controller.exchange.push(balancer.address, balancer.exchange.version());
  deliver();
  EXPECT_EQ(balancer.exchange.version(), controller.exchange.version());
  run(50ms);
  EXPECT_EQ(gate.exchange.version(), controller.exchange.version());
  EXPECT_LT(std::max(balancer.bytes_received, gate.bytes_received), 2'500U);

  const auto [replaces, frame] = file.next(balancer.exchange.saved_state());
  EXPECT_FALSE(replaces);
  EXPECT_LT(frame.size(), 2'500U);
  disk.insert(disk.end(), frame.begin(), frame.end());
  EXPECT_EQ(load_saved_state(disk, keys.set).copies.at(0)->version.counter, 2U);
  disk.pop_back();
  EXPECT_EQ(load_saved_state(disk, keys.set).copies.at(0)->version.counter, 1U)
      << "after a power cut in the last write";
}

TEST_F(CopyExchange, AGateFetchesEveryServiceButNoBlocks) {
  store.add(gate_address, 21);
  store.add({100}, 21, "s70");
  std::vector<Prefix> blocks;
  for (uint64_t net = 1; net <= 10'000; ++net) blocks.push_back({true, 64, net});
  store.ask(make_bundles(PrefixList::blocked, blocks, 1, store.date()));
  publish();
  run(1s);
  const SharedCopy held = load_saved_state(store_saved_state(gate.exchange.saved_state()), keys.set).copies.at(0);
  EXPECT_EQ(held->version, controller.exchange.version());
  EXPECT_EQ(held->records.rows().size(), 42U);
  EXPECT_EQ(backends_of(held->records, "s70"), backends_of(store.records, "s70"));
  EXPECT_LT(gate.bytes_received, balancer.bytes_received / 20);
}

TEST_F(CopyExchange, ABalancerFollowsChangesWhileBlocksAreOnTheirWay) {
  balancer.exchange.let_blocks_lag();
  store.add(gate_address, 200);
  publish();
  run(1s);
  std::vector<Prefix> blocks;
  for (uint64_t net = 1; net <= 100'000; ++net) blocks.push_back({true, 64, net});
  store.ask(make_bundles(PrefixList::blocked, blocks, 1, store.date()));
  loss_percent = 30;  // So that they take many turns.
  uint32_t followed_ahead = 0;
  for (uint32_t change = 1; change <= 200; ++change) {
    store.drain({change});
    publish();
    run(100ms);
    balancer.exchange.heard_whole({controller_address}, controller.exchange.version(), now);
    if (!balancer.exchange.lagging_version() || balancer.exchange.version() != controller.exchange.version()) continue;
    ++followed_ahead;
    EXPECT_EQ(balancer.exchange.set()->set, controller.exchange.set()->set);
    EXPECT_TRUE(balancer.exchange.whole_set()->copy->records.is_whole());
  }
  EXPECT_GT(followed_ahead, 0);
  EXPECT_EQ(lists_digest(balancer.exchange.whole_set()->copy->records), lists_digest(store.records))
      << "nor do the changes hold up the blocks";
}

TEST_F(CopyExchange, ALostChangeIsKeptAndOfferedThroughABalancerUntilTheStoreHasIt) {
  store.add(gate_address, 30);
  store.add({100}, 30, "other");
  Requests lost = store;
  lost.drain(gate_address);
  const SharedCopy whole = lost.copy();
  const Scope scope{{fleet_document(), service_document(default_name)}};
  const SharedCopy narrowed =
      std::make_shared<SignedCopy>(SignedCopy{whole->head, whole->version, whole->records, scope});
  gate.exchange.adopt(load_saved_state(store_saved_state(view_of(narrowed, default_name)), keys.set));
  ASSERT_FALSE(gate.exchange.copies().at(0)->records.is_whole());

  store = store.recovered();
  publish();
  run(3s);
  EXPECT_EQ(gate.exchange.version(), controller.exchange.version());
  EXPECT_EQ(load_saved_state(store_saved_state(gate.exchange.saved_state()), keys.set).copies.size(), 2U);
  take_offers();
  EXPECT_TRUE(store.member(gate_address).is_held);
  run(1s);
  for (const Station* one : stations) EXPECT_FALSE(one->exchange.has_offers());
}

TEST_F(CopyExchange, AnotherHistorysVersionOfTheSameNumberIsFetched) {
  store.add(gate_address, 2);
  Requests lost = store;
  lost.drain(gate_address);
  store.drain({2});
  balancer.exchange.adopt(lost.copy());
  publish();
  run(1s);
  take_offers();
  run(1s);
  for (const Backend& backend : gate.exchange.set()->set.backends) EXPECT_EQ(backend.state, BackendState::draining);
}

TEST_F(CopyExchange, ACopyFromBeyondTheHorizonIsRefusedAloud) {
  store.add(gate_address, 2);
  Requests lost = store.recovered();
  lost.add({0x0a090909});
  gate.exchange.adopt(lost.copy());
  store.unix_ms = lost.unix_ms + 1000;
  store.force_out({2});
  store = store.recovered(2 * tombstone_life_us / 1000);
  store.commit(without_old_tombstones(store.records, store.date(), 0));
  balancer.exchange.adopt(store.copy());
  publish();
  run(3s);
  for (Station* one : stations) {
    EXPECT_EQ(one->exchange.take_news().size(), 1U);
    EXPECT_EQ(one->exchange.copies().size(), 1U);
  }
}

TEST_F(CopyExchange, ACopyThatNoControllerCanVerifyAnyMoreIsGivenUpAloud) {
  const SigningKey next{{10}};
  store.add(gate_address, 2);
  Requests lost = store;
  lost.drain(gate_address);
  store = store.recovered();
  // One retires the old key before it hears of the recovered store, and one after.
  for (Station* one : {&gate, &balancer}) {
    one->exchange.adopt(lost.copy());
    if (one == &gate) one->exchange.set_keys({verifying_key(next)});
    one->exchange.adopt(store.copy(next));
    if (one == &balancer) one->exchange.set_keys({verifying_key(next)});
    EXPECT_FALSE(one->exchange.has_offers());
    EXPECT_FALSE(one->exchange.offered_entry(gate_address));
    EXPECT_EQ(one->exchange.take_news().size(), 1U);
  }
  controller.exchange.set_keys({verifying_key(next)});
  run(1s);
  take_offers();
  KNOWN_ISSUE("Lost stores", EXPECT_EQ(store.member(gate_address).backend.state, BackendState::draining));
}

TEST_F(CopyExchange, AnUnsignedCopyIsNotTaken) {
  store.add(gate_address);
  controller.exchange.adopt(store.copy(SigningKey{{10}}));
  run(1s);
  EXPECT_FALSE(balancer.exchange.set());
  EXPECT_EQ(load_saved_state(store_saved_state(controller.exchange.saved_state()), keys.set), SavedState());
}

}  // namespace
}  // namespace hover
