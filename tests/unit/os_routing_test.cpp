// Replies share one route lookup only where the host would route them all alike.
#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "os/net/routing.hpp"
#include "os/process.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

bool run(const std::string& script) {
  ChildProcess shell({"/bin/sh", "-ec", script}, {"PATH=/usr/sbin:/usr/bin"});
  while (!shell.ended()) std::this_thread::sleep_for(10ms);
  return shell.ended() == 0;
}

void expect_no_sharing_after(const std::string& change) {
  constexpr uint32_t own_table = 100;
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  ASSERT_TRUE(run("ip link add near up type veth peer name far; ip -6 route add default via fe80::1 dev near"));
  EXPECT_TRUE(exceptions_to_default_route(false, own_table));
  ASSERT_TRUE(run(change));
  EXPECT_FALSE(exceptions_to_default_route(false, own_table)) << change;
}

TEST(DefaultRoute, IsNotSharedIfTheServicesAddressOrTheFlowDecides) {
  for (const char* change :
       {"ip -6 route add default from 2001:db8::11 via fe80::2 dev near", "ip -6 rule add from 2001:db8::11 table 7",
        "ip -6 route append default via fe80::2 dev near"}) {
    std::thread(expect_no_sharing_after, change).join();
  }
}

}  // namespace
}  // namespace hover
