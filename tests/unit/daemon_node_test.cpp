#include <gtest/gtest.h>

#include "daemon/node.hpp"

namespace hover {
namespace {

TEST(NodeThreads, TheDefaultsGrowWithTheHostAndLeaveItRoom) {
  for (const auto& [cores, threads] : {std::pair{1U, 1U}, {2, 1}, {8, 7}, {256, 16}}) {
    EXPECT_EQ(balancer_threads_for(cores), threads) << cores;
  }
}

}  // namespace
}  // namespace hover
