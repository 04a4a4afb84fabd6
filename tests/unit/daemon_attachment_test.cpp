#include "daemon/balancer/host/attachment.hpp"

#include <gtest/gtest.h>

#include "daemon/balancer/engines/xdp_engine.hpp"
#include "os/net/veth.hpp"
#include "support/own_network.hpp"

namespace hover::testing {
namespace {

// No virtual link lacks headroom, so the program's counts are made up.
TEST(Attachment, ACardThatLeavesNoHeadroomIsLeftToTheThreads) {
  const OwnNetwork network;
  make_merging_veth_pair("far", "card", 1);
  const NodeOptions options{.fleet = {.tracked_connections = 1024, .fleet_connections = 1}, .interface = "card"};
  const XdpEngine engine{TableLayout(options.fleet)};
  Attachment attachment(options, engine.program_fd());
  const std::vector<Link> links = list_links();
  std::ignore = attachment.follow({find_link(links, "card"), 1}, links);
  XdpCounts counts;
  const auto is_in_xdp_after = [&](uint64_t forwarded, uint64_t cramped) {
    counts.forwarded += forwarded;
    counts.cramped += cramped;
    attachment.tend({true, true}, [&] { return counts; });
    return attachment.uplinks().at(0).in_xdp;
  };
  ASSERT_TRUE(is_in_xdp_after(0, 0));
  EXPECT_TRUE(is_in_xdp_after(100, 5));
  std::ignore = is_in_xdp_after(0, 100);  // A look at a link that is still coming up judges nothing.
  EXPECT_FALSE(is_in_xdp_after(0, 100));
}

}  // namespace
}  // namespace hover::testing
