// A backend that boots while no quorum is in reach may have an old disk, and lack a drain.
#include <set>

#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

struct Boots : ::testing::Test, BalancerRig {
  using Gates = std::set<size_t>;

  Boots() : BalancerRig(1, 4) {}

  void lose_quorum() {
    vouches_for.reset();
    run_for(4s);
  }
  void reboot(const Gates& some) {
    for (const size_t gate : some) ++gates[gate].life;
    run_for(1s);
  }
  [[nodiscard]] Gates served() const {
    Gates chosen;
    for (uint32_t client = 0; client < 200; ++client) chosen.insert(tables_choice(segment(client)));
    return chosen;
  }

  Version version = vouches_for.value();
  Gates all{0, 1, 2, 3};
};

TEST_F(Boots, OneWithoutAQuorumGetsNoSynsUntilTheQuorumIsBack) {
  lose_quorum();
  EXPECT_EQ(served(), all);
  reboot({0});
  EXPECT_EQ(served(), (Gates{1, 2, 3}));
  vouches_for = version;
  run_for(1s);
  EXPECT_EQ(served(), all);
}

TEST_F(Boots, OneWhoseLastBootHeardNoControllerKeepsItsShare) {
  lose_quorum();
  reboot({1});
  gates[0].is_unwatched = gates[1].is_unwatched = true;
  run_for(1s);
  reboot({0, 1});
  EXPECT_EQ(served(), (Gates{0, 2, 3}));
}

TEST_F(Boots, TheOthersNeverGetMoreThanTwiceTheirShare) {
  lose_quorum();
  reboot({0, 1});
  EXPECT_EQ(served(), (Gates{2, 3}));
  reboot({2});
  EXPECT_EQ(served(), all);
}

TEST_F(Boots, AConfirmationOutlastsARestartOfTheGatesProcessOrTheBalancers) {
  reboot({0});
  lose_quorum();
  reboot({1});
  gates[0].confirmed_life = 0;
  run_for(1s);
  EXPECT_EQ(served(), (Gates{0, 2, 3}));
  start_balancer(0);
  run_for(5s);
  EXPECT_EQ(served(), (Gates{0, 2, 3}));
}

}  // namespace
}  // namespace hover::testing
