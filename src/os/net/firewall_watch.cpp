#include "os/net/firewall_watch.hpp"

#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <map>

#include "os/net/firewall_rule.hpp"

namespace hover {
namespace {

// A kernel that lacks nftables runs modprobe each time that it is asked.
constexpr Duration rest_after_fault = 1min;
// Listing a rule takes about 10 microseconds. With this rest, rules that keep changing take a twentieth of a core.
constexpr Duration rest_for_each_rule = 200us;

// Follows a second SYN down every way that it could take through the rules, and notes the limits that it meets.
class Walk {
 public:
  explicit Walk(const std::vector<FirewallRule>& rules) {
    for (const FirewallRule& rule : rules) {
      chains_[rule.chain].rules.push_back(&rule);
      chains_[rule.next_chain].is_jumped_to = true;
    }
    for (auto& [name, chain] : chains_) {
      if (!chain.is_jumped_to) is_accepted_by(chain);
    }
    if (is_lost_) std::ranges::for_each(rules, [this](const FirewallRule& rule) { meet(rule); });
  }

  [[nodiscard]] const std::set<uint16_t>& limited_ports() const { return limited_ports_; }

 private:
  struct Chain {
    std::vector<const FirewallRule*> rules;
    bool is_jumped_to = false;
    bool is_walked = false;
    bool always_accepts = false;
  };

  void meet(const FirewallRule& rule) {
    if (rule.limited_port) limited_ports_.insert(*rule.limited_port);
    if (rule.has_verdict_map || rule.stops_tracking) is_lost_ = true;
  }

  bool is_accepted_by(Chain& chain) {  // NOLINT(misc-no-recursion): the kernel allows 16 levels.
    if (std::exchange(chain.is_walked, true)) return chain.always_accepts;
    bool may_have_left = false;
    for (const FirewallRule* rule : chain.rules) {
      meet(*rule);
      if ((rule->accepts || is_accepted_by(chains_.at(rule->next_chain))) && rule->always_matches) {
        chain.always_accepts = !may_have_left;
        break;
      }
      if (rule->leaves_chain) may_have_left = true;
    }
    return chain.always_accepts;
  }

  std::map<std::string_view, Chain> chains_;
  std::set<uint16_t> limited_ports_;
  bool is_lost_ = false;  // The SYN could reach any rule.
};

}  // namespace

bool FirewallWatch::may_limit_syns(const Service& service, Instant now) {
  try {
    return now < retry_at_ || !read_rules(now) ||
           std::ranges::any_of(
               limited_ports_,
               [&](uint16_t port) { return port == FirewallRule::every_port || service.has_port(port); });
  } catch (const Error&) {
    netlink_.reset();
    retry_at_ = now + rest_after_fault;
    return true;
  }
}

bool FirewallWatch::read_rules(Instant now) {
  if (now < list_at_) return generation_.has_value();
  if (!netlink_) netlink_.emplace(NETLINK_NETFILTER);
  uint32_t generation = 0;
  netlink_->begin(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETGEN, 0, nfgenmsg{});
  int error = netlink_->finish(
      [&](const nlmsghdr& answer) { generation = mnl_attr_get_u32(find_attribute<nfgenmsg>(answer, NFTA_GEN_ID)); });
  if (error != 0) fail("ask whether the firewall has changed", error);
  if (generation == generation_) return true;

  generation_.reset();
  std::vector<FirewallRule> rules;
  netlink_->begin(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETRULE, NLM_F_DUMP, nfgenmsg{});
  error = netlink_->finish([&](const nlmsghdr& rule) { rules.push_back(FirewallRule::read(rule)); });
  list_at_ = now + rest_for_each_rule * std::ssize(rules);
  if (error == EINTR) {
    netlink_.reset();  // It holds the rest of the listing.
    return false;
  }
  if (error != 0) fail("list the firewall's rules", error);
  for (FirewallRule& rule : rules) rule.resolve_state_set(*netlink_);
  limited_ports_ = Walk(rules).limited_ports();
  generation_ = generation;
  return true;
}

}  // namespace hover
