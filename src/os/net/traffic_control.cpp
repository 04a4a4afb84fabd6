#include "os/net/traffic_control.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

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

bpf_tc_opts filter_at(const FilterPlace& place) {
  return {
      .sz = offsetof(bpf_tc_opts, priority) + sizeof(bpf_tc_opts::priority), .handle = 1, .priority = place.priority};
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
  const bpf_tc_hook hook = hook_at(place);
  bpf_tc_opts filter = filter_at(place);
  const int error = -bpf_tc_query(&hook, &filter);
  // The kernel says EINVAL of a device with no such hook, or with no filter on it.
  if (error != 0 && error != ENOENT && error != EINVAL && error != ENODEV) fail("ask about a BPF filter", error);
  return error == 0 ? filter.prog_id : 0;
}

bool has_filter_before(const FilterPlace& place) {
  const tcmsg hook{
      .tcm_ifindex = static_cast<int>(place.device_index),
      .tcm_parent = TC_H_MAKE(TC_H_CLSACT, place.side == Side::ingress ? TC_H_MIN_INGRESS : TC_H_MIN_EGRESS)};
  const auto ask = [&](Netlink& netlink) { netlink.begin(RTM_GETTFILTER, NLM_F_DUMP, hook); };
  const auto read = [&](const nlmsghdr& answer, std::vector<uint32_t>& earlier) {
    if (const uint32_t priority = header_of<tcmsg>(answer).tcm_info >> 16; priority < place.priority)
      earlier.push_back(priority);
  };
  return !list_whole<uint32_t>("list a device's filters", ask, read).empty();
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
