#include "lab/run/strain_meter.hpp"

#include <linux/gen_stats.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <cstring>
#include <sstream>
#include <thread>

#include "os/net/netlink.hpp"

namespace hover::lab {
namespace {

// The attribute of one type in a message whose fixed part is a Header, or zeros.
template <typename Value, typename Header>
Value attribute_of(const nlmsghdr& message, uint16_t type) {
  Value value{};
  for (const auto* attribute = static_cast<const nlattr*>(mnl_nlmsg_get_payload_offset(&message, sizeof(Header)));
       mnl_attr_ok(attribute, static_cast<int>(static_cast<const char*>(mnl_nlmsg_get_payload_tail(&message)) -
                                               reinterpret_cast<const char*>(attribute)));
       attribute = mnl_attr_next(attribute)) {
    if (mnl_attr_get_type(attribute) != type) continue;
    std::memcpy(&value, mnl_attr_get_payload(attribute),
                std::min<size_t>(sizeof value, mnl_attr_get_payload_len(attribute)));
  }
  return value;
}

}  // namespace

StrainMeter::StrainMeter(const Folder& folder, int machine, MachineLink* link)
    : clock_(folder),
      machine_(static_cast<uint32_t>(machine)),
      link_(link),
      hindrances_(folder.records()),
      loads_(folder.records()) {
  std::ignore = take_device_drops();
  std::ignore = take_backlog_drops();
  if (link_ != nullptr) std::ignore = link_->take_trouble();
}

void StrainMeter::sample() {
  const Instant now = steady_now();
  const Micros at = micros(clock_.at(now));
  const double core_s = to_seconds(now - std::exchange(sampled_, now)) * std::thread::hardware_concurrency();
  const CpuTime before = std::exchange(cpu_, read_cpu_time());
  loads_.write({at, machine_, static_cast<float>((cpu_.busy_s - before.busy_s) / core_s),
                static_cast<float>((cpu_.stolen_s - before.stolen_s) / core_s)});

  hindrances_.write({at, machine_, Hindrance::Place::devices, take_device_drops(), 0});
  hindrances_.write({at, machine_, Hindrance::Place::backlog, take_backlog_drops(), 0});
  if (link_ != nullptr) {
    const auto [dropped, hold] = link_->take_trouble();
    hindrances_.write({at, machine_, Hindrance::Place::tunnel, static_cast<uint64_t>(dropped), micros(hold)});
  }
  loads_.flush();
  hindrances_.flush();
}

// The fabric's end of a veth counts what overflows either end's ring. The queue before a device counts apart.
uint64_t StrainMeter::take_device_drops() {
  std::map<int, uint64_t> drops;
  Netlink netlink(NETLINK_ROUTE);
  netlink.begin(RTM_GETSTATS, NLM_F_DUMP, if_stats_msg{.filter_mask = IFLA_STATS_FILTER_BIT(IFLA_STATS_LINK_64)});
  const int devices_error = netlink.finish([&](const nlmsghdr& message) {
    const auto counts = attribute_of<rtnl_link_stats64, if_stats_msg>(message, IFLA_STATS_LINK_64);
    const auto device = static_cast<const if_stats_msg*>(mnl_nlmsg_get_payload(&message))->ifindex;
    drops[static_cast<int>(device)] += counts.rx_dropped + counts.tx_dropped;
  });
  netlink.begin(RTM_GETQDISC, NLM_F_DUMP, tcmsg{});
  const int queues_error = netlink.finish([&](const nlmsghdr& message) {
    const auto* queue = static_cast<const tcmsg*>(mnl_nlmsg_get_payload(&message));
    if (queue->tcm_parent != TC_H_ROOT && queue->tcm_parent != TC_H_CLSACT) return;  // The root's counts include it.
    drops[queue->tcm_ifindex] += attribute_of<tc_stats, tcmsg>(message, TCA_STATS).drops;
  });
  // A device that comes or goes meanwhile cuts a list short. The next sample then has this one's drops.
  if (devices_error != 0 || queues_error != 0) return 0;
  uint64_t added = 0;
  for (const auto& [device, count] : drops) added += count - std::min(count, device_drops_[device]);
  device_drops_ = std::move(drops);
  return added;
}

// Each core's queue of packets that wait for the kernel. All namespaces share them.
uint64_t StrainMeter::take_backlog_drops() {
  uint32_t total = 0;
  std::ifstream cores("/proc/thread-self/net/softnet_stat");
  for (std::string line; std::getline(cores, line);) {
    uint32_t processed = 0;
    uint32_t dropped = 0;
    std::istringstream(line) >> std::hex >> processed >> dropped;
    total += dropped;
  }
  return total - std::exchange(backlog_drops_, total);
}

}  // namespace hover::lab
