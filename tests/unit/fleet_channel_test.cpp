#include "fleet/channel/channel.hpp"

#include <gtest/gtest.h>

#include "fleet/set/set_exchange.hpp"
#include "lab/fleet/made_set.hpp"

namespace hover {
namespace {

constexpr Ipv4 alice{1};
constexpr Ipv4 bob{2};
constexpr Ipv4 carol{3};
const std::vector<ControlKey> keys = {{{7}}};

Bytes sealed(Channel& from, Ipv4 to, const Message& message = Poll{}, Ipv4 via = {}) {
  from.send(to, message, via);
  return from.take_outgoing().back().bytes;
}

void link(Channel& one, Ipv4 one_address, Channel& other, Ipv4 other_address) {
  EXPECT_FALSE(other.receive(one_address, sealed(one, other_address)));
  EXPECT_TRUE(one.receive(other_address, other.take_outgoing().at(0).bytes));
  EXPECT_TRUE(other.receive(one_address, sealed(one, other_address)));
}

struct ChannelTest : ::testing::Test {
  ChannelTest() { link(a, alice, b, bob); }

  Channel a{alice, keys, 1};
  Channel b{bob, keys, 2};
};

TEST_F(ChannelTest, AMessageIsAcceptedOnceInAnyOrder) {
  const Bytes first = sealed(a, bob);
  const Bytes second = sealed(a, bob);
  EXPECT_TRUE(b.receive(alice, second));
  EXPECT_TRUE(b.receive(alice, first));
  EXPECT_FALSE(b.receive(alice, first));
  EXPECT_FALSE(b.receive(alice, second));
  EXPECT_EQ(b.drops()[Drop::replayed_message], 2);
}

TEST_F(ChannelTest, ARestartedReceiverRefusesAReplayAndAnswersNoLonger) {
  const Bytes captured = sealed(a, bob);
  Channel restarted(bob, keys, 3);
  EXPECT_FALSE(restarted.receive(alice, captured));
  EXPECT_LE(restarted.take_outgoing().at(0).bytes.size(), captured.size());
}

TEST_F(ChannelTest, AnOldSessionCannotComeBackAfterItsSenderRestarts) {
  const Bytes captured = sealed(a, bob);
  Channel restarted(alice, keys, 3);
  link(restarted, alice, b, bob);
  EXPECT_FALSE(b.receive(alice, captured));
}

TEST_F(ChannelTest, AnyChangedByteIsRefusedInSilence) {
  const Bytes good = sealed(a, bob);
  for (size_t at = 0; at < good.size(); ++at) {
    Bytes bad = good;
    bad[at] ^= 1;
    EXPECT_FALSE(b.receive(alice, bad));
  }
  EXPECT_TRUE(b.take_outgoing().empty());
  EXPECT_TRUE(b.receive(alice, good));
}

TEST_F(ChannelTest, ACapturedMessageCannotAimTheAnswerAtAStranger) {
  EXPECT_FALSE(b.receive(carol, sealed(a, bob)));
  EXPECT_TRUE(b.take_outgoing().empty());
}

TEST_F(ChannelTest, APeerRelaysOneHop) {
  Channel c(carol, keys, 3);
  link(a, alice, c, carol);
  link(c, carol, b, bob);
  const Bytes datagram = sealed(a, bob, Poll{}, carol);
  EXPECT_FALSE(c.receive(alice, datagram));
  EXPECT_EQ(b.receive(carol, c.take_outgoing().at(0).bytes).value().via, carol);
  EXPECT_FALSE(c.receive(bob, datagram));
  EXPECT_TRUE(c.take_outgoing().empty());
}

TEST_F(ChannelTest, KeysRotateWithoutLosingAMessage) {
  const ControlKey next{{8}};
  b.set_keys({keys[0], next});
  a.set_keys({next, keys[0]});
  EXPECT_TRUE(b.receive(alice, sealed(a, bob)));
  EXPECT_TRUE(a.receive(bob, sealed(b, alice)));
  b.set_keys(keys);
  EXPECT_FALSE(b.receive(alice, sealed(a, bob)));
}

// Alice has the set, and Bob fetches it.
struct SetExchangeTest : ChannelTest {
  SetExchangeTest() {
    for (uint32_t i = 0; i < 1'000; ++i) set.backends.push_back({backend_id(i), {i + 1}, 1, {}, 0, 1});
    set.counter = 1;
    source.adopt(sign_set(set, key));
  }

  void change(uint32_t backend) {
    set.backends[backend].weight++;
    set.backends[backend].changed_at = ++set.counter;
    source.adopt(sign_set(set, key));
  }

  void exchange(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      copy.heard({.from = alice}, source.version(), now);
      copy.tick(now += 50ms);
      for (const Datagram& datagram : b.take_outgoing()) {
        const Received request = a.receive(bob, datagram.bytes).value();
        source.handle(request, now);
      }
      for (const Datagram& datagram : a.take_outgoing()) {
        const Received part = b.receive(alice, datagram.bytes).value();
        copy.handle(part, now);
      }
    }
  }

  SigningKey key{{9}};
  BackendSet set;
  SetExchange source{a, {verifying_key(key)}};
  SetExchange copy{b, {verifying_key(key)}};
  Instant now;
};

TEST_F(SetExchangeTest, ANodeWithAForkedHistoryGetsTheWholeSet) {
  BackendSet fork = set;
  fork.backends[3].weight = 9;
  copy.adopt(sign_set(fork, key));
  change(5);
  exchange(20);
  EXPECT_EQ(copy.set()->set, set);
}

TEST_F(SetExchangeTest, NeitherAnOlderNorAnUnsignedSetIsTaken) {
  const SharedSet old = source.set();
  change(1);
  exchange(10);
  const Version held = copy.version();
  EXPECT_FALSE(copy.adopt(old));
  ++set.counter;
  source.adopt(sign_set(set, SigningKey{{10}}));
  exchange(30);
  EXPECT_EQ(copy.version(), held);
}

TEST_F(SetExchangeTest, ADamagedStoredSetIsRefused) {
  const std::array verifiers = {verifying_key(key)};
  Bytes stored = store_saved_state(source.set());
  EXPECT_EQ(load_saved_state(stored, verifiers).copies.at(0)->version, source.version());
  stored[100] ^= 1;
  EXPECT_EQ(load_saved_state(stored, verifiers), SavedState());
}

}  // namespace
}  // namespace hover
