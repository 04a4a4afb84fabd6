#include "os/net/firewall_watch.hpp"

#include <thread>

#include "lab/fleet/child.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

struct FirewallRules : ::testing::Test {
  bool may_limit() { return watch.may_limit_syns(test_service, time += 100ms); }

  bool may_limit_with(const std::string& rule) {
    lab::run_tool(
        {"nft", "flush ruleset; table inet host { limit few { rate 5/second; }; chain in { " + rule + "; }; }"});
    return may_limit();
  }
  bool may_limit_with_iptables(const std::string& rule) {
    lab::run_tool({"sh", "-ec", "nft flush ruleset; iptables-nft -A INPUT " + rule});
    return may_limit();
  }

  KernelBench bench;  // For its network namespace.
  FirewallWatch watch;
  Instant time;
};

TEST_F(FirewallRules, ThoseThatCannotCountAClientsSynsAreNoLimit) {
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

TEST_F(FirewallRules, ALimitCountsOnlyIfAnEstablishedConnectionCanReachIt) {
  const auto may_limit_after = [&](const char* first, const char* called) {
    return may_limit_with(fmt::format("{}; limit rate over 5/second drop; }}; chain called {{ {}", first, called));
  };
  EXPECT_FALSE(may_limit_after("ct state established,related counter accept", "counter"));
  EXPECT_FALSE(may_limit_after("ct state { established, related } accept", "counter"));
  EXPECT_FALSE(may_limit_after("ct state vmap { established : accept, invalid : drop }", "counter"));
  EXPECT_FALSE(may_limit_after("ct state established accept; jump called", "limit rate 5/second accept"));
  EXPECT_FALSE(may_limit_after("jump called", "ct state established accept"));
  EXPECT_TRUE(may_limit_after("iifname lo jump called", "ct state established accept"));
  EXPECT_TRUE(may_limit_after("jump called", "tcp flags syn return; ct state established accept"));
  EXPECT_TRUE(may_limit_after("jump called; ct state established accept", "limit rate over 5/second drop"));
  EXPECT_TRUE(
      may_limit_after("tcp dport vmap { 5222 : jump called }; accept; jump called", "quota over 1 mbytes drop"));
  for (const char* first :
       {"ct state related accept", "ct state != established accept", "ct state { new, related } accept",
        "ct state != { established, related } accept", "ct state vmap { established : jump called, new : accept }",
        "ct state vmap { related : accept, new : accept }", "ct state { established, related } tcp dport 22 accept",
        "ct state established tcp dport 22 accept", "notrack; ct state established accept"})
    EXPECT_TRUE(may_limit_after(first, "counter")) << first;

  const std::string then_a_limit = " -j ACCEPT; iptables-nft -A INPUT -m limit -j ACCEPT";
  EXPECT_FALSE(may_limit_with_iptables("-m conntrack --ctstate RELATED,ESTABLISHED" + then_a_limit));
  EXPECT_FALSE(may_limit_with_iptables("-m state --state ESTABLISHED" + then_a_limit));
  EXPECT_TRUE(may_limit_with_iptables("-m conntrack ! --ctstate ESTABLISHED" + then_a_limit));
  EXPECT_TRUE(may_limit_with_iptables("-m conntrack --ctstate ESTABLISHED --ctdir REPLY" + then_a_limit));
}

TEST_F(FirewallRules, ThoseShapedLikeCommonToolsAreNoLimit) {
  const auto may_limit_after = [&](const std::string& script) {
    lab::run_tool({"sh", "-ec", "nft flush ruleset; t=iptables-nft; " + script});
    return may_limit();
  };
  const std::string ufw = R"($t -N before; $t -N deny; $t -N user; $t -A INPUT -j before
      $t -A before -i lo -j ACCEPT; $t -A before -m conntrack --ctstate RELATED,ESTABLISHED -j ACCEPT
      $t -A before -m limit -j deny; $t -A deny -m limit -j RETURN; $t -A before -j user
      $t -A user -p tcp --dport 5222 -m conntrack --ctstate NEW -m recent --set)";
  const std::string docker = R"($t -t nat -N DOCKER; $t -t nat -A PREROUTING -m addrtype --dst-type LOCAL -j DOCKER
      $t -t nat -A DOCKER -i docker0 -j RETURN; $t -t nat -A POSTROUTING ! -o docker0 -j MASQUERADE)";
  const std::string firewalld = R"(nft 'table inet f { chain public { tcp dport 22 limit rate 5/minute accept; };
      chain in { ct state { established, related } accept; iifname vmap { eth0 : goto public }; reject; }; }')";
  // kube-proxy counts them with nfacct, which needs a tool of its own to set up.
  const std::string kube_proxy = "$t -A FORWARD -m conntrack --ctstate INVALID -m limit -j DROP";
  for (const std::string& script : {ufw, docker, firewalld, kube_proxy}) {
    EXPECT_FALSE(may_limit_after(script)) << script;
    EXPECT_TRUE(may_limit_after(script + "; $t -I INPUT -p tcp --syn -m limit -j ACCEPT")) << script;
  }
  EXPECT_TRUE(may_limit_with_iptables("-m conntrack ! --ctstate INVALID -m limit -j ACCEPT"));
}

TEST_F(FirewallRules, ManyAreNotListedAgainAtEveryChange) {
  lab::run_tool({"sh", "-ec", "(echo 'table ip big { chain in {'; yes counter | head -n 900; echo '}; }') | nft -f -"});
  EXPECT_FALSE(may_limit());
  EXPECT_FALSE(may_limit_with("limit rate 5/second accept"));
  EXPECT_TRUE(may_limit());
}

}  // namespace
}  // namespace hover::testing
