#include "os/net/firewall_exemptions.hpp"

#include <netinet/in.h>
// The kernel's headers must come after that one.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <cstring>

#include "fleet/base/text.hpp"

namespace hover {
namespace {

constexpr const char* filter_table = "filter";
constexpr nfgenmsg of_ipv4{.nfgen_family = NFPROTO_IPV4};
constexpr Duration rest_after_fault = 1min;  // A kernel that lacks nftables runs modprobe each time that it is asked.

// A rule's user data, as a comment that both iptables and nft show. It alone tells whose rule it is, and for what.
std::string comment_for(std::string_view address) {
  const std::string text = fmt::format("windhover {}", address);
  return fmt::format("{}{}{}{}", '\0', static_cast<char>(text.size() + 1), text, '\0');
}

void nest(nlmsghdr* request, uint16_t type, auto fill) {
  nlattr* start = mnl_attr_nest_start(request, type);
  fill();
  mnl_attr_nest_end(request, start);
}

void describe_exemption(nlmsghdr* request, const Address& address) {
  constexpr uint32_t destination_at = 16;
  const auto put = [&](uint16_t type, uint32_t number) { mnl_attr_put_u32(request, type, htonl(number)); };
  const auto step = [&](const char* name, auto fill) {
    nest(request, NFTA_LIST_ELEM, [&] {
      mnl_attr_put_strz(request, NFTA_EXPR_NAME, name);
      nest(request, NFTA_EXPR_DATA, fill);
    });
  };
  nest(request, NFTA_RULE_EXPRESSIONS, [&] {
    step("payload", [&] {
      put(NFTA_PAYLOAD_DREG, NFT_REG_1);
      put(NFTA_PAYLOAD_BASE, NFT_PAYLOAD_NETWORK_HEADER);
      put(NFTA_PAYLOAD_OFFSET, destination_at);
      put(NFTA_PAYLOAD_LEN, address.size());
    });
    step("cmp", [&] {
      put(NFTA_CMP_SREG, NFT_REG_1);
      put(NFTA_CMP_OP, NFT_CMP_EQ);
      nest(request, NFTA_CMP_DATA, [&] { mnl_attr_put(request, NFTA_DATA_VALUE, address.size(), address.data()); });
    });
    step("immediate", [&] {
      put(NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT);
      nest(request, NFTA_IMMEDIATE_DATA,
           [&] { nest(request, NFTA_DATA_VERDICT, [&] { put(NFTA_VERDICT_CODE, NFT_RETURN); }); });
    });
  });
  const std::string comment = comment_for(to_string(address));
  mnl_attr_put(request, NFTA_RULE_USERDATA, comment.size(), comment.data());
}

}  // namespace

void FirewallExemptions::keep(std::span<const Address> addresses, Instant now) {
  if (now < retry_at_) return;
  const auto begin = [&](uint16_t type, uint16_t flags) {
    nlmsghdr* request = netlink_->begin(NFNL_SUBSYS_NFTABLES << 8 | type, flags, of_ipv4);
    mnl_attr_put_strz(request, NFTA_RULE_TABLE, filter_table);
    mnl_attr_put_strz(request, NFTA_RULE_CHAIN, chain_.c_str());
    return request;
  };
  std::vector<Address> missing;
  std::ranges::copy_if(addresses, std::back_inserter(missing), &Address::is_ipv4);
  std::vector<uint64_t> unwanted;  // Their handles.
  bool has_chain = false;
  const auto read = [&](const nlmsghdr& rule) {
    has_chain = true;
    const nlattr* data = find_attribute<nfgenmsg>(rule, NFTA_RULE_USERDATA);
    if (data == nullptr) return;
    const std::string_view comment(mnl_attr_get_str(data), mnl_attr_get_payload_len(data));
    const auto is_its = [&](const Address& address) { return comment == comment_for(to_string(address)); };
    if (std::erase_if(missing, is_its) == 0 && comment.find("windhover ") == 2)
      unwanted.push_back(mnl_attr_get_u64(find_attribute<nfgenmsg>(rule, NFTA_RULE_HANDLE)));
  };
  int error = EPROTONOSUPPORT;
  try {
    if (!netlink_) netlink_.emplace(NETLINK_NETFILTER);
    begin(NFT_MSG_GETRULE, NLM_F_DUMP);
    error = netlink_->finish(read);
  } catch (const SystemError& failure) {
    if (failure.is_shortage()) throw;
  }
  if (error != 0) {
    netlink_.reset();  // It may hold the rest of the listing.
    if (error != EINTR) retry_at_ = now + rest_after_fault;
    return;
  }
  const auto commit = [&] {
    if (const int refusal = netlink_->finish_as_batch(NFNL_SUBSYS_NFTABLES); refusal != 0 && refusal != ENOENT) {
      netlink_.reset();
      fail("change the firewall's chain " + chain_, refusal);
    }
  };
  for (const uint64_t handle : unwanted) {
    mnl_attr_put_u64(begin(NFT_MSG_DELRULE, NLM_F_ACK), NFTA_RULE_HANDLE, handle);
    commit();
  }
  for (const Address& address : has_chain ? missing : std::vector<Address>()) {
    describe_exemption(begin(NFT_MSG_NEWRULE, NLM_F_ACK | NLM_F_CREATE), address);
    commit();
  }
}

}  // namespace hover
