#include "os/net/firewall_rule.hpp"

#include <netinet/in.h>
// The kernel's headers must come after that one.
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/xt_conntrack.h>

#include <algorithm>
#include <cstring>
#include <span>

namespace hover {
namespace {

// Empty if the attribute is missing.
std::string_view text_of(const nlattr* attribute) {
  if (attribute == nullptr) return {};
  const char* text = mnl_attr_get_str(attribute);
  return {text, strnlen(text, mnl_attr_get_payload_len(attribute))};
}

// Zero if the attribute is missing or too short.
template <typename Value>
Value value_of(const nlattr* attribute) {
  Value value{};
  if (attribute != nullptr && mnl_attr_get_payload_len(attribute) >= sizeof value)
    std::memcpy(&value, mnl_attr_get_payload(attribute), sizeof value);
  return value;
}

// One step of a rule. An iptables extension goes by its own name.
struct Expression {
  std::string_view name;
  const nlattr* data = nullptr;

  [[nodiscard]] bool is_any(std::initializer_list<std::string_view> names) const {
    return std::ranges::find(names, name) != names.end();
  }
  [[nodiscard]] bool has(uint16_t type, uint32_t number) const {
    const nlattr* found = find_nested(data, type);
    return found != nullptr && ntohl(value_of<uint32_t>(found)) == number;
  }
  [[nodiscard]] bool loads(uint32_t header, uint32_t offset, uint32_t size) const {
    return name == "payload" && has(NFTA_PAYLOAD_BASE, header) && has(NFTA_PAYLOAD_OFFSET, offset) &&
           has(NFTA_PAYLOAD_LEN, size);
  }
  [[nodiscard]] const nlattr* value(uint16_t type) const {
    return find_nested(find_nested(data, type), NFTA_DATA_VALUE);
  }
  // What the value that was loaded must equal for the rule to go on. Null if this is no such test.
  [[nodiscard]] const nlattr* required_value() const {
    return name == "cmp" && has(NFTA_CMP_OP, NFT_CMP_EQ) ? value(NFTA_CMP_DATA) : nullptr;
  }
};

std::vector<Expression> expressions_of(const nlmsghdr& rule) {
  const mnl_attr_cb_t add = [](const nlattr* element, void* all) {
    Expression one{text_of(find_nested(element, NFTA_EXPR_NAME)), find_nested(element, NFTA_EXPR_DATA)};
    if (one.name == "match") one.name = text_of(find_nested(one.data, NFTA_MATCH_NAME));
    if (one.name == "target") one.name = text_of(find_nested(one.data, NFTA_TARGET_NAME));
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

std::optional<uint16_t> port_limited_by(std::span<const Expression> steps) {
  const auto limit = std::ranges::find_if(steps, keeps_count);
  if (std::all_of(limit, steps.end(), only_logs)) return std::nullopt;

  uint16_t port = FirewallRule::every_port;
  for (auto step = steps.begin(); step != limit; ++step) {
    const nlattr* value = step[1].required_value();
    if (value == nullptr) continue;
    const bool is_protocol = (step->name == "meta" && step->has(NFTA_META_KEY, NFT_META_L4PROTO)) ||
                             step->loads(NFT_PAYLOAD_NETWORK_HEADER, 9, 1);
    if (is_protocol && value_of<uint8_t>(value) != IPPROTO_TCP) return std::nullopt;
    if (step->loads(NFT_PAYLOAD_TRANSPORT_HEADER, 2, 2)) port = ntohs(value_of<uint16_t>(value));
  }
  return port;
}

// A test of conntrack's state at the start of a rule. All zeros if there is none.
struct StateTest {
  size_t steps = 0;
  uint32_t states = 0;   // A bit for each that passes.
  std::string_view set;  // Or else the set that lists them.
};

StateTest state_test_in(std::span<const Expression> steps) {
  if (!steps.empty() && steps[0].name == "conntrack" && steps[0].has(NFTA_MATCH_REV, 3)) {
    const auto test = value_of<xt_conntrack_mtinfo3>(find_nested(steps[0].data, NFTA_MATCH_INFO));
    const bool is_of_state = (test.match_flags & ~XT_CONNTRACK_STATE_ALIAS) == XT_CONNTRACK_STATE;
    return is_of_state && test.invert_flags == 0 ? StateTest{1, test.state_mask} : StateTest{};
  }
  if (steps.size() < 2 || steps[0].name != "ct" || !steps[0].has(NFTA_CT_KEY, NFT_CT_STATE)) return {};
  if (steps[1].name == "lookup" && !steps[1].has(NFTA_LOOKUP_FLAGS, NFT_LOOKUP_F_INV))
    return {2, 0, text_of(find_nested(steps[1].data, NFTA_LOOKUP_SET))};
  // nft masks the state, and asks that the result is not zero.
  if (steps.size() < 3 || steps[1].name != "bitwise" || steps[2].name != "cmp" ||
      !steps[2].has(NFTA_CMP_OP, NFT_CMP_NEQ) || value_of<uint32_t>(steps[2].value(NFTA_CMP_DATA)) != 0) {
    return {};
  }
  return {3, value_of<uint32_t>(steps[1].value(NFTA_BITWISE_MASK))};
}

}  // namespace

FirewallRule FirewallRule::read(const nlmsghdr& message) {
  const uint8_t family = header_of<nfgenmsg>(message).nfgen_family;
  const std::string table(text_of(find_attribute<nfgenmsg>(message, NFTA_RULE_TABLE)));
  const auto full_name = [&](const nlattr* chain) { return fmt::format("{} {} {}", family, table, text_of(chain)); };
  const std::vector<Expression> steps = expressions_of(message);
  FirewallRule rule;
  rule.chain = full_name(find_attribute<nfgenmsg>(message, NFTA_RULE_CHAIN));
  const StateTest test = state_test_in(steps);
  // kube-proxy counts invalid packets. A SYN is not one.
  if (test.states != NF_CT_STATE_INVALID_BIT) rule.limited_port = port_limited_by(steps);
  const bool passes_test = (test.states & NF_CT_STATE_BIT(IP_CT_ESTABLISHED)) != 0;
  rule.always_matches = true;
  for (const Expression& step : std::span(steps).subspan(passes_test || !test.set.empty() ? test.steps : 0)) {
    if (!step.is_any({"counter", "comment", "immediate"})) rule.always_matches = false;
    if (step.is_any({"notrack", "NOTRACK", "CT"})) rule.stops_tracking = true;
    if (step.name != "immediate") continue;
    const Expression verdict{{}, find_nested(find_nested(step.data, NFTA_IMMEDIATE_DATA), NFTA_DATA_VERDICT)};
    rule.accepts = verdict.has(NFTA_VERDICT_CODE, NF_ACCEPT);
    rule.leaves_chain = verdict.has(NFTA_VERDICT_CODE, NFT_RETURN) || verdict.has(NFTA_VERDICT_CODE, NFT_GOTO);
    if (const nlattr* next = find_nested(verdict.data, NFTA_VERDICT_CHAIN)) rule.next_chain = full_name(next);
  }
  rule.has_verdict_map = std::ranges::any_of(steps, [](const Expression& step) {
    return step.name == "lookup" && step.has(NFTA_LOOKUP_DREG, NFT_REG_VERDICT);
  });
  if (!test.set.empty() && std::exchange(rule.always_matches, false))
    rule.state_set = {family, table, std::string(test.set)};
  return rule;
}

void FirewallRule::resolve_state_set(Netlink& netlink) {
  if (!state_set) return;
  nlmsghdr* request = netlink.begin(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETSETELEM, 0, nfgenmsg{state_set->family});
  mnl_attr_put_strz(request, NFTA_SET_ELEM_LIST_TABLE, state_set->table.c_str());
  mnl_attr_put_strz(request, NFTA_SET_ELEM_LIST_SET, state_set->set.c_str());
  const std::array nests{mnl_attr_nest_start(request, NFTA_SET_ELEM_LIST_ELEMENTS),
                         mnl_attr_nest_start(request, NFTA_LIST_ELEM), mnl_attr_nest_start(request, NFTA_SET_ELEM_KEY)};
  mnl_attr_put_u32(request, NFTA_DATA_VALUE, NF_CT_STATE_BIT(IP_CT_ESTABLISHED));
  for (nlattr* nest : nests) mnl_attr_nest_end(request, nest);
  // The kernel answers with an error if the set lacks that state.
  std::ignore = netlink.finish([&](const nlmsghdr& answer) {
    const nlattr* element = find_nested(find_attribute<nfgenmsg>(answer, NFTA_SET_ELEM_LIST_ELEMENTS), NFTA_LIST_ELEM);
    const Expression verdict{{}, find_nested(find_nested(element, NFTA_SET_ELEM_DATA), NFTA_DATA_VERDICT)};
    if (verdict.has(NFTA_VERDICT_CODE, NF_ACCEPT)) {
      accepts = true;
      has_verdict_map = false;
    }
    always_matches = !has_verdict_map;
  });
}

}  // namespace hover
