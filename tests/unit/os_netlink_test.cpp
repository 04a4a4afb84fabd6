// What the host is asked is answered whole, or not at all.
#include "os/net/netlink.hpp"

#include <gtest/gtest.h>
#include <linux/rtnetlink.h>
#include <sched.h>

#include <thread>

#include "os/net/routing.hpp"

namespace hover {
namespace {

TEST(Netlink, AListingThatAChangeInterruptsIsBegunAgain) {
  std::jthread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    DeviceRouting loopback("lo");
    uint32_t added = 0;
    const auto add = [&] { loopback.add_address(Address::of({0x0a000000 + ++added})); };
    while (added < 2000) add();
    int tries = 0;
    const auto listed = list_whole<int>(
        "list the addresses",
        [&](Netlink& netlink) { ++tries, netlink.begin(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET}); },
        [&](const nlmsghdr& /*answer*/, std::vector<int>& items) {
          if (added == 2000) add();
          items.push_back(0);
        });
    EXPECT_GT(tries, 1);
    EXPECT_EQ(listed.size(), added);
  });
}

}  // namespace
}  // namespace hover
