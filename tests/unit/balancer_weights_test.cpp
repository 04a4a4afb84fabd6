#include <gtest/gtest.h>

#include "balancer/placement/weights_in_force.hpp"

namespace hover {
namespace {

class WeightsByLoad : public testing::Test {
 protected:
  static constexpr size_t members = 10'000;

  WeightsByLoad() {
    set->set.backends.resize(members);
    set->policy.balance = Balance::connections;
  }

  void send(uint16_t weight, uint64_t clock, Duration at, const SigningKey& signer = {{1}}) {
    const LoadWeights weights{"default", 1, {clock}, 30'000, std::vector<uint16_t>(members, weight)};
    for (const WeightsPart& part : signed_parts(weights, signer)) in_force.take(part, keys, Instant(at));
  }
  std::vector<uint16_t> weights_at(Duration at) {
    (void)in_force.tick(Instant(at));
    return in_force.applied_to(set)->load_weights;
  }

  std::shared_ptr<SignedSet> set = std::make_shared<SignedSet>();
  std::vector<VerifyingKey> keys{verifying_key({{1}})};
  WeightsInForce in_force;
};

TEST_F(WeightsByLoad, ChangeAtMostOnceWhileCopiesOfASynAreInFlight) {
  send(100, 1, 0s);
  EXPECT_EQ(weights_at(0s), std::vector<uint16_t>(members, 100));
  send(200, 2, 1s);
  EXPECT_EQ(weights_at(7999ms).at(0), 100);
  EXPECT_EQ(weights_at(8s).at(0), 200);
}

TEST_F(WeightsByLoad, ExpireInOneStepHoweverOftenTheyAreRepeated) {
  send(100, 1, 0s);
  EXPECT_EQ(weights_at(0s).at(0), 100);
  send(100, 1, 29s);
  EXPECT_EQ(weights_at(29s).at(0), 100);
  EXPECT_TRUE(weights_at(30s).empty());
}

TEST_F(WeightsByLoad, AreIgnoredIfOlderOrSignedByAStranger) {
  send(100, 5, 0s);
  send(200, 4, 1s);
  send(300, 6, 2s, {{2}});
  EXPECT_EQ(weights_at(10s).at(0), 100);
}

}  // namespace
}  // namespace hover
