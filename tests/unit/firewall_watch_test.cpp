#include "os/firewall_watch.hpp"

#include "lab/fleet/child.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

struct FirewallRules : ::testing::Test {
  bool may_limit() { return watch.may_limit_syns(test_service, {}); }

  bool may_limit_with(const std::string& rule) {
    lab::run_tool(
        {"nft", "flush ruleset; table inet host { limit few { rate 5/second; }; chain in { " + rule + "; }; }"});
    return may_limit();
  }
  bool may_limit_with_iptables(const std::string& rule) {
    lab::run_tool({"sh", "-c", "iptables-nft -F; iptables-nft -A INPUT " + rule});
    return may_limit();
  }

  KernelBench bench;  // For its network namespace.
  FirewallWatch watch;
};

TEST_F(FirewallRules, ThoseThatCannotCountAPhonesSynsAreNoLimit) {
  EXPECT_FALSE(may_limit());
  for (const char* rule : {"ct state established counter accept", "limit rate 3/minute counter log",
                           "ip protocol icmp limit rate 5/second accept", "udp dport 5222 limit rate 5/second accept",
                           "tcp dport 22 limit rate 5/minute accept"})
    EXPECT_FALSE(may_limit_with(rule)) << rule;
  for (const char* rule : {"-m conntrack --ctstate INVALID -j DROP", "-m limit -j LOG", "-p icmp -m limit -j ACCEPT"})
    EXPECT_FALSE(may_limit_with_iptables(rule)) << rule;
}

TEST_F(FirewallRules, ALimitIsSeenForAsLongAsItStands) {
  for (const char* rule : {"tcp flags syn limit rate over 5/second drop", "limit rate 5/second log accept",
                           "tcp dport 5222 limit rate 5/second accept", "tcp dport != 22 limit rate 5/second accept",
                           "tcp dport { 22, 5222 } limit rate 5/second accept", "limit name few accept",
                           "meter each { ip saddr limit rate 5/second } accept", "quota over 1 mbytes drop"}) {
    EXPECT_TRUE(may_limit_with(rule)) << rule;
    EXPECT_FALSE(may_limit_with("accept"));
  }
  for (const char* rule : {"-p tcp --syn -m limit -j ACCEPT", "-m recent --set", "-j NFQUEUE --queue-bypass",
                           "-m hashlimit --hashlimit-above 5/s --hashlimit-name each -j DROP"})
    EXPECT_TRUE(may_limit_with_iptables(rule)) << rule;
}

TEST_F(FirewallRules, ThoseThatCannotBeReadAreTakenForALimit) {
  lab::run_tool({"iptables-legacy", "-w", "-A", "INPUT", "-j", "ACCEPT"});
  EXPECT_TRUE(may_limit());
}

}  // namespace
}  // namespace hover::testing
