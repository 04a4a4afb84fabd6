#include <gtest/gtest.h>

#include "daemon/balancer/vital_sign.hpp"

namespace hover {
namespace {

// For how long a thread that finishes nothing more, and uses this much of a core, counts as being at work.
Duration trusted_for(double cores) {
  VitalSign sign;
  const uint64_t shown_at_ns = sign.last_at_work_ns(0, [] { return 0; });
  uint64_t at_work_ns = 0;
  for (Duration passed{}; passed < 20s; passed += 50ms) {
    const auto cpu_time_ns = [&] { return static_cast<uint64_t>((7s + cores * passed) / 1ns); };
    at_work_ns = sign.last_at_work_ns(shown_at_ns + passed / 1ns, cpu_time_ns);
  }
  return std::chrono::duration_cast<Duration>((at_work_ns - shown_at_ns) * 1ns);
}

TEST(VitalSign, ABlockedThreadIsNotAtWork) { EXPECT_EQ(trusted_for(0), 0s); }

TEST(VitalSign, ASpinningThreadIsNotAtWork) { EXPECT_EQ(trusted_for(1), 0s); }

TEST(VitalSign, AStarvedThreadIsAtWorkButNotForEver) {
  EXPECT_GT(trusted_for(0.002), 3900ms);
  EXPECT_LE(trusted_for(0.002), 4s);
}

}  // namespace
}  // namespace hover
