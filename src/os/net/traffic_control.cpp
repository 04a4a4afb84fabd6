#include "os/net/traffic_control.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/pkt_cls.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <algorithm>

#include "os/bpf.hpp"
#include "os/net/netlink.hpp"

namespace hover {
namespace {

// Debian 12's headers have none of these.
constexpr uint32_t tcx_before = 1U << 3;
constexpr uint32_t most_tcx_programs = 64;
bpf_attach_type tcx_at(const FilterPlace& place) {
  return static_cast<bpf_attach_type>(place.side == Side::ingress ? 46 : 47);
}

// Each size leaves out the padding at the end, which libbpf wants zero and a compiler need not make so.
bpf_tc_hook hook_at(const FilterPlace& place) {
  quieten_libbpf();
  return {.sz = offsetof(bpf_tc_hook, parent) + sizeof(bpf_tc_hook::parent),
          .ifindex = static_cast<int>(place.device_index),
          .attach_point = place.side == Side::ingress ? BPF_TC_INGRESS : BPF_TC_EGRESS};
}

constexpr uint32_t own_handle = 1;

bpf_tc_opts filter_at(const FilterPlace& place) {
  return {.sz = offsetof(bpf_tc_opts, priority) + sizeof(bpf_tc_opts::priority),
          .handle = own_handle,
          .priority = place.priority};
}

struct ListedFilter {
  uint32_t priority;
  uint32_t program_id;  // 0 unless it has the form that attach_filter() gives it.
};

uint32_t program_of(const nlmsghdr& filter) {
  const std::string_view kind = mnl_attr_get_str(find_attribute<tcmsg>(filter, TCA_KIND));
  if (kind != "bpf" || header_of<tcmsg>(filter).tcm_handle != own_handle) return 0;
  const nlattr* id = find_nested(find_attribute<tcmsg>(filter, TCA_OPTIONS), TCA_BPF_ID);
  return id == nullptr ? 0 : mnl_attr_get_u32(id);
}

// All on that side, or none if the device has gone. A request for a single filter would hold the qdisc while it waits
// for the kernel's network lock, and anyone's `tc qdisc del` would be refused meanwhile.
std::vector<ListedFilter> list_filters(const FilterPlace& place) {
  const tcmsg hook{
      .tcm_ifindex = static_cast<int>(place.device_index),
      .tcm_parent = TC_H_MAKE(TC_H_CLSACT, place.side == Side::ingress ? TC_H_MIN_INGRESS : TC_H_MIN_EGRESS)};
  const auto ask = [&](Netlink& netlink) {
    mnl_attr_put_u32(netlink.begin(RTM_GETTFILTER, NLM_F_DUMP, hook), TCA_CHAIN, 0);
  };
  const auto read = [](const nlmsghdr& answer, std::vector<ListedFilter>& filters) {
    filters.push_back({header_of<tcmsg>(answer).tcm_info >> 16, program_of(answer)});
  };
  return list_whole<ListedFilter>("list a device's filters", ask, read);
}

}  // namespace

void attach_filter(const FilterPlace& place, int program_fd) {
  bpf_tc_hook hook = hook_at(place);
  if (const int error = -bpf_tc_hook_create(&hook); error != 0 && error != EEXIST)
    fail("add traffic-control hooks", error);
  bpf_tc_opts filter = filter_at(place);
  filter.prog_fd = program_fd;
  filter.flags = BPF_TC_F_REPLACE;
  checked(bpf_tc_attach(&hook, &filter), "attach a BPF filter");
}

bool lacks_egress_hook(unsigned device_index) {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETQDISC, NLM_F_DUMP, tcmsg{}); };
  const auto read = [&](const nlmsghdr& answer, std::vector<std::string>& kinds) {
    const auto& qdisc = header_of<tcmsg>(answer);
    if (qdisc.tcm_ifindex == static_cast<int>(device_index) && qdisc.tcm_parent == TC_H_INGRESS)
      kinds.emplace_back(mnl_attr_get_str(find_attribute<tcmsg>(answer, TCA_KIND)));
  };
  return list_whole<std::string>("list the queueing disciplines", ask, read) == std::vector<std::string>{"ingress"};
}

uint32_t attached_filter(const FilterPlace& place) {
  for (const ListedFilter& filter : list_filters(place))
    if (filter.priority == place.priority && filter.program_id != 0) return filter.program_id;
  return 0;
}

bool has_filter_before(const FilterPlace& place) {
  return std::ranges::any_of(list_filters(place),
                             [&](const ListedFilter& filter) { return filter.priority < place.priority; });
}

Fd run_before_filters(const FilterPlace& place, int program_fd) {
  const bpf_link_create_opts first{.sz = offsetof(bpf_link_create_opts, flags) + sizeof(uint32_t), .flags = tcx_before};
  return Fd(checked(bpf_link_create(program_fd, static_cast<int>(place.device_index), tcx_at(place), &first),
                    "attach a BPF program before a device's filters"));
}

std::vector<uint32_t> programs_before_filters(const FilterPlace& place) {
  std::vector<uint32_t> ids(most_tcx_programs);
  uint32_t count = most_tcx_programs;
  const int error =
      -bpf_prog_query(static_cast<int>(place.device_index), tcx_at(place), 0, nullptr, ids.data(), &count);
  // A kernel without tcx says EINVAL, and some say ENOENT of a device that has no such program.
  if (error != 0 && error != EINVAL && error != ENOENT && error != ENODEV) fail("list a device's BPF programs", error);
  ids.resize(error == 0 ? count : 0);
  return ids;
}

void detach_filter(const FilterPlace& place) {
  const bpf_tc_hook hook = hook_at(place);
  const bpf_tc_opts filter = filter_at(place);
  if (attached_filter(place) != 0) checked(bpf_tc_detach(&hook, &filter), "detach a BPF filter");
}

}  // namespace hover
