// A rule is read without a crash, whichever of its attributes a kernel leaves out or cuts short.
#include "os/net/firewall_rule.hpp"

#include <fuzzer/FuzzedDataProvider.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace {

// NOLINTNEXTLINE(misc-no-recursion): `depth` bounds it.
void put_attributes(nlmsghdr* message, FuzzedDataProvider& input, int depth) {
  for (int left = input.ConsumeIntegralInRange(0, 4); left > 0; --left) {
    const auto type = input.ConsumeIntegralInRange<uint16_t>(1, 5);
    const int kind = input.ConsumeIntegralInRange(0, 3);
    if (kind == 0) {
      mnl_attr_put_u32(message, type, __builtin_bswap32(input.ConsumeIntegralInRange(-5, 9)));
    } else if (kind == 1) {
      mnl_attr_put_strz(message, type, input.PickValueInArray({"conntrack", "limit", "LOG", "CT"}));
    } else if (kind == 2 && depth > 0) {
      nlattr* nest = mnl_attr_nest_start(message, type);
      put_attributes(message, input, depth - 1);
      mnl_attr_nest_end(message, nest);
    } else {
      const std::string bytes = input.ConsumeRandomLengthString(200);
      mnl_attr_put(message, type, bytes.size(), bytes.data());
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  std::vector<char> room(1 << 17);
  nlmsghdr* message = mnl_nlmsg_put_header(room.data());
  mnl_nlmsg_put_extra_header(message, sizeof(nfgenmsg));
  put_attributes(message, input, 0);
  nlattr* steps = mnl_attr_nest_start(message, NFTA_RULE_EXPRESSIONS);
  for (int left = input.ConsumeIntegralInRange(0, 4); left > 0; --left) {
    nlattr* step = mnl_attr_nest_start(message, NFTA_LIST_ELEM);
    mnl_attr_put_strz(message, NFTA_EXPR_NAME,
                      input.PickValueInArray({"match", "target", "payload", "meta", "cmp", "ct", "bitwise", "limit",
                                              "lookup", "immediate"}));
    nlattr* details = mnl_attr_nest_start(message, NFTA_EXPR_DATA);
    put_attributes(message, input, 2);
    mnl_attr_nest_end(message, details);
    mnl_attr_nest_end(message, step);
  }
  mnl_attr_nest_end(message, steps);
  const std::vector<char> exact(room.begin(), room.begin() + message->nlmsg_len);
  std::ignore = hover::FirewallRule::read(*reinterpret_cast<const nlmsghdr*>(exact.data()));
  return 0;
}
