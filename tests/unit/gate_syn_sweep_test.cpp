#include "gate/handshake/syn_sweep.hpp"
#include "unit/gate_bench.hpp"

namespace hover::testing {
namespace {

struct GateSynSweep : ::testing::Test {
  GateSynSweep() { bench.begin(); }

  void pass_on_notices() {
    for (const Notice& notice : bench.take_notices()) sweep.note_answered(notice.flow);
  }
  uint32_t count() { return sweep.sweep_quickly(bench.clock_ms()); }

  ModelBench bench;
  SynSweep sweep{bench.view()};
};

TEST_F(GateSynSweep, CountsAHandshakeFromItsNoticeUntilItExpires) {
  Client(bench, 1).dial();
  EXPECT_EQ(count(), 1) << "an earlier process had this one's notice";
  Client(bench, 2).dial();
  pass_on_notices();
  EXPECT_EQ(count(), 2);
  EXPECT_EQ(count(), 2);
  bench.pass(cookie_lifetime_ms * 1ms);
  EXPECT_EQ(count(), 0);
}

TEST_F(GateSynSweep, FindsAHandshakeWithNoNoticeInHalfAMinute) {
  EXPECT_EQ(count(), 0);
  Client(bench, 1).dial();
  EXPECT_EQ(count(), 0);
  bench.pass(30s);
  EXPECT_EQ(count(), 1);
}

TEST_F(GateSynSweep, CountsAllOfAFloodThoughMostOfItHasNoNotice) {
  EXPECT_EQ(count(), 0);
  bench.tables().syn_notices.set(200);
  for (uint32_t number = 1; number <= 1000; ++number) Client(bench, number).dial();
  pass_on_notices();
  EXPECT_EQ(count(), 1000);
}

}  // namespace
}  // namespace hover::testing
