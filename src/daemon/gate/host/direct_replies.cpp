#include "daemon/gate/host/direct_replies.hpp"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include "daemon/gate/host/preflight.hpp"
#include "daemon/gate/own_calls/diverter.hpp"
#include "embedded/backstop_bpf.hpp"
#include "os/net/routing.hpp"
#include "os/net/traffic_control.hpp"

namespace hover {
namespace {

constexpr const char* program = "hover_backstop";
constexpr const char* direct_device = "hover-direct";
constexpr Duration rest_after_fault = 10min;

// No route leads by the port of a bridge or a bond.
bool needs_guard(const Link& link, std::span<const Link> links) {
  const Link* master = find_link(links, link.master);
  return link.index != loopback_index && !link.name.starts_with("hover") &&
         (master == nullptr || master->kind == "vrf");
}

}  // namespace

bool DirectReplies::is_due(Instant now) const {
  return way_ ? (state().refused.get() | state().is_enveloped.get()) != 0 : retry_at_ && now >= *retry_at_;
}

void DirectReplies::tend(std::span<const Address> addresses, Instant now) {
  if (retry_at_ && now < *retry_at_) return;
  retry_at_.reset();
  if (addresses.empty()) return stop();
  try {
    if (!backstop_) load_backstop();
    state().own_device.set(programs_.local().own_device);
    list_local_addresses(*backstop_, addresses);
    if (state().is_enveloped.get() != 0) throw Error("a route or an IPsec policy puts some into other packets");
    guard_devices();
    open_way(addresses);
  } catch (const Error& error) {
    stop();
    const auto* failure = dynamic_cast<const SystemError*>(&error);
    if (failure != nullptr && failure->is_shortage()) throw;
    retry_at_ = now + rest_after_fault;
    spdlog::info("replies go through {}, which costs more: {}", gate_device, error.what());
  }
}

void DirectReplies::load_backstop() {
  BpfObject object = load_object(embedded::backstop_bpf(), [](BpfObject& opened) {
    opened.set_value_size("state_map", sizeof(BackstopState));
    opened.make_netfilter_hook(program);
  });
  state_.emplace(object.map_fd("state_map"), sizeof(BackstopState));
  state().guards[0] = programs_.object().program_id(GatePrograms::net);
  state().guards[1] = programs_.object().program_id(GatePrograms::raw);
  backstop_ = std::move(object);
}

void DirectReplies::guard_devices() {
  const unsigned refused = state().refused.get();
  state().refused.set(0);
  const std::vector<Link> links = list_links();
  std::erase_if(guards_, [&](const auto& guard) { return find_link(links, guard.first) == nullptr; });
  for (const Link& link : links) {
    if (!needs_guard(link, links) && link.index != refused && !guards_.contains(link.index)) continue;
    if (link.name == direct_device) throw Error("a rule of another's leads into the gate's table");
    const FilterPlace place{link.index, Side::egress, gate_filter_priority};
    const std::vector<uint32_t> present = programs_before_filters(place);
    if (guards_.contains(link.index) && !present.empty() && present.front() == state().guards[link.is_ethernet ? 0 : 1])
      continue;
    guards_.erase(link.index);
    try {
      guards_[link.index] = run_before_filters(
          place, programs_.object().program_fd(link.is_ethernet ? GatePrograms::net : GatePrograms::raw));
    } catch (const SystemError&) {
      guards_.erase(link.index);
      if (find_link(list_links(), link.index) != nullptr) throw;
    }
  }
}

void DirectReplies::open_way(std::span<const Address> addresses) {
  if (!way_ || if_nametoindex(direct_device) == 0)
    way_ = std::make_unique<TunQueue>(direct_device, TunQueue::Lifetime::process);
  DeviceRouting routing(direct_device);
  routing.join_group(decoy_group);
  routing.bring_up(least_device_mtu, 1);
  for (const bool ipv4 : {true, false}) {
    if (std::ranges::count(addresses, ipv4, &Address::is_ipv4) == 0) continue;
    if (!hooks_.contains(ipv4)) hooks_.emplace(ipv4, backstop_->hook_output(program, ipv4, backstop_priority));
    if (!ipv4) {
      // Only the loss of an address makes IPv6's sockets ask again for routes that they have from another table.
      constexpr std::array<uint8_t, 16> link_local{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x60, 0x80};
      ensure_sysctl(device_setting("ipv6", direct_device, "disable_ipv6"), 0);
      routing.add_address(Address::from_ipv6(link_local.data()));
    }
    routing.cover_family(ipv4, longest_covering_prefix, gate_routing_table);
  }
}

void DirectReplies::stop() {
  way_.reset();
  hooks_.clear();
  guards_.clear();
  if (!state_) return;
  state().refused.set(0);
  state().is_enveloped.set(0);
}

}  // namespace hover
