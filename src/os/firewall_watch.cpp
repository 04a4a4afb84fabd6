#include "os/firewall_watch.hpp"

#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>

#include "os/files.hpp"

namespace hover {
namespace {

constexpr uint16_t every_port = 0;

// A kernel that lacks nftables runs modprobe each time that it is asked.
constexpr Duration rest_after_fault = 1min;

// One step of a rule. An iptables extension goes by its own name.
struct Expression {
  std::string_view name;
  const nlattr* data = nullptr;

  [[nodiscard]] bool is_any(std::initializer_list<std::string_view> names) const {
    return std::ranges::find(names, name) != names.end();
  }
  [[nodiscard]] bool has(uint16_t type, uint32_t number) const {
    const nlattr* found = find_nested(data, type);
    return found != nullptr && ntohl(mnl_attr_get_u32(found)) == number;
  }
  [[nodiscard]] bool loads(uint32_t header, uint32_t offset, uint32_t size) const {
    return name == "payload" && has(NFTA_PAYLOAD_BASE, header) && has(NFTA_PAYLOAD_OFFSET, offset) &&
           has(NFTA_PAYLOAD_LEN, size);
  }
  // What the value that was loaded must equal for the rule to go on. Null if this is no such test.
  [[nodiscard]] const nlattr* required_value() const {
    if (name != "cmp" || !has(NFTA_CMP_OP, NFT_CMP_EQ)) return nullptr;
    return find_nested(find_nested(data, NFTA_CMP_DATA), NFTA_DATA_VALUE);
  }
};

std::vector<Expression> expressions_of(const nlmsghdr& rule) {
  const mnl_attr_cb_t add = [](const nlattr* element, void* all) {
    Expression one{mnl_attr_get_str(find_nested(element, NFTA_EXPR_NAME)), find_nested(element, NFTA_EXPR_DATA)};
    if (one.name == "match") one.name = mnl_attr_get_str(find_nested(one.data, NFTA_MATCH_NAME));
    if (one.name == "target") one.name = mnl_attr_get_str(find_nested(one.data, NFTA_TARGET_NAME));
    static_cast<std::vector<Expression>*>(all)->push_back(one);
    return MNL_CB_OK;
  };
  std::vector<Expression> all;
  if (const nlattr* list = find_attribute<nfgenmsg>(rule, NFTA_RULE_EXPRESSIONS))
    mnl_attr_parse_nested(list, add, &all);
  return all;
}

// Whether it remembers the packets that it has seen, or hands them to a program that could.
bool keeps_count(const Expression& step) {
  return step.is_any({"limit", "quota", "dynset", "objref", "numgen", "queue",  //
                      "hashlimit", "recent", "statistic", "rateest", "nfacct", "bpf", "SET", "NFQUEUE"});
}

bool only_logs(const Expression& step) { return step.is_any({"limit", "counter", "log", "LOG", "NFLOG"}); }

// The TCP port whose packets the rule may limit. What leads to its chain is not looked at, which errs on the safe side.
std::optional<uint16_t> port_limited_by(const nlmsghdr& rule) {
  const std::vector<Expression> steps = expressions_of(rule);
  const auto limit = std::ranges::find_if(steps, keeps_count);
  if (std::all_of(limit, steps.end(), only_logs)) return std::nullopt;

  uint16_t port = every_port;
  for (auto step = steps.begin(); step != limit; ++step) {
    const nlattr* value = step[1].required_value();
    if (value == nullptr) continue;
    const bool is_protocol = (step->name == "meta" && step->has(NFTA_META_KEY, NFT_META_L4PROTO)) ||
                             step->loads(NFT_PAYLOAD_NETWORK_HEADER, 9, 1);
    if (is_protocol && mnl_attr_get_u8(value) != IPPROTO_TCP) return std::nullopt;
    if (step->loads(NFT_PAYLOAD_TRANSPORT_HEADER, 2, 2)) port = ntohs(mnl_attr_get_u16(value));
  }
  return port;
}

// The rules of iptables-legacy cannot be read with a gate's rights. Only root may even list its tables, so others go by
// whether their modules are loaded.
bool has_legacy_tables(const std::string& family) {
  const std::string names = "/proc/thread-self/net/" + family + "_tables_names";
  if (access(names.c_str(), R_OK) == 0) return !read_or_nothing(names, 4096).empty();
  return std::ranges::any_of(std::array{"filter", "mangle", "raw"}, [&](const char* table) {
    return access(("/sys/module/" + family + "table_" + table).c_str(), F_OK) == 0;
  });
}

}  // namespace

bool FirewallWatch::may_limit_syns(const Service& service, Instant now) {
  try {
    return now < retry_at_ || has_legacy_tables("ip") || has_legacy_tables("ip6") || !read_rules() ||
           std::ranges::any_of(
               limited_ports_, [&](uint16_t port) { return port == every_port || service.has_port(port); });
  } catch (const Error&) {
    netlink_.reset();
    retry_at_ = now + rest_after_fault;
    return true;
  }
}

bool FirewallWatch::read_rules() {
  if (!netlink_) netlink_.emplace(NETLINK_NETFILTER);
  uint32_t generation = 0;
  netlink_->begin(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETGEN, 0, nfgenmsg{});
  int error = netlink_->finish(
      [&](const nlmsghdr& answer) { generation = mnl_attr_get_u32(find_attribute<nfgenmsg>(answer, NFTA_GEN_ID)); });
  if (error != 0) fail("ask whether the firewall has changed", error);
  if (generation == generation_) return true;

  std::vector<uint16_t> ports;
  netlink_->begin(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETRULE, NLM_F_DUMP, nfgenmsg{});
  error = netlink_->finish([&](const nlmsghdr& rule) {
    if (const auto port = port_limited_by(rule)) ports.push_back(*port);
  });
  if (error == EINTR) {
    netlink_.reset();  // It holds the rest of the listing.
    return false;
  }
  if (error != 0) fail("list the firewall's rules", error);
  limited_ports_ = std::move(ports);
  generation_ = generation;
  return true;
}

}  // namespace hover
