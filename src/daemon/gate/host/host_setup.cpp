#include "daemon/gate/host/host_setup.hpp"

#include <absl/cleanup/cleanup.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include "bpf/frame.hpp"
#include "daemon/gate/host/source_checks.hpp"
#include "daemon/gate/upgrade/former_setup.hpp"
#include "daemon/host_names.hpp"
#include "gate/placement/held_addresses.hpp"
#include "os/kernel_clock.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/ipsec.hpp"
#include "os/wait.hpp"
#include "packet/tunnel.hpp"

namespace hover {
namespace {

constexpr std::array sides = {Side::egress, Side::ingress};

constexpr size_t most_ways_in = 16;
constexpr Duration rest_between_looks = 5s;
constexpr Duration longest_between_probes = 1500ms;

// A program can ask for a route only in the name of a device that forwards. Nothing arrives on this one but what the
// gate puts there.
void allow_route_lookups(const char* family) { ensure_sysctl(device_setting(family, gate_device, "forwarding"), 1); }

// A firewall's reverse-path check asks for the route that a reply would take, and drops the client's packet if that
// leads into the gate's device. Only such a check sees routes whose link is down. So the gate's table has better routes
// by a device that never has a carrier, and its rule passes whoever finds those on to the host's own tables.
void lay_decoy() {
  if (if_nametoindex(decoy_device) == 0) std::ignore = TunQueue(decoy_device, TunQueue::Lifetime::persistent);
  ensure_sysctl(device_setting("ipv4", decoy_device, "ignore_routes_with_linkdown"), 1);
  DeviceRouting routing(decoy_device);
  routing.join_group(decoy_group);
  routing.bring_up(least_device_mtu, 1);
  routing.cover_family(true, 1, gate_routing_table);
}

bool is_among(std::span<const Link> links, const Link& link) {
  return std::ranges::find(links, link.index, &Link::index) != links.end();
}

std::vector<unsigned> indexes_of(std::span<const Link> links) {
  std::vector<unsigned> indexes;
  std::ranges::transform(links, std::back_inserter(indexes), &Link::index);
  return indexes;
}

std::set<unsigned> devices_toward(std::span<const Address> addresses) {
  std::set<unsigned> devices;
  for (const Address& address : addresses) {
    if (const auto route = route_to_address(address); route && !route->local)
      devices.insert(if_nametoindex(route->device.c_str()));
  }
  return devices;
}

// `own_program` is the id of this process's, for packets that come in.
void detach_earlier_gate(const Link& link, uint32_t own_program) {
  const uint32_t attached = attached_filter({link.index, Side::ingress, gate_filter_priority});
  if (attached == 0 || attached == own_program) return;
  for (const Side side : sides) detach_filter({link.index, side, gate_filter_priority});
}

// Notes why `work` failed, if the host's own state is the reason.
void attempt(std::vector<std::string>& faults, auto work) {
  try {
    work();
  } catch (const Error& error) {
    const auto* failure = dynamic_cast<const SystemError*>(&error);
    if (failure != nullptr && failure->is_shortage()) throw;
    faults.emplace_back(error.what());
  }
}

}  // namespace

std::vector<uint32_t> attached_gate_programs() {
  std::vector<uint32_t> programs;
  for (const Link& link : list_links()) {
    for (const Side side : sides) {
      if (const uint32_t id = attached_filter({link.index, side, gate_filter_priority})) programs.push_back(id);
    }
  }
  return programs;
}

// Until it has looked, what an earlier gate found holds.
HostSetup::HostSetup(const NodeOptions& options, GatePrograms& programs) : options_(options), programs_(programs) {
  if (const uint32_t room = programs.view().tables->mtu; room != 0) device_mtu_ = room + tunnel_overhead;
  try {
    programs.look_through(indexes_of(devices_in()));  // Lookups may be answered before the first mend().
    loosen_reverse_path_filters();
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());  // If it matters, host_faults() names the fix.
  }
}

void HostSetup::note_way_in(unsigned device) {
  if (std::ranges::find(ways_in_, device) != ways_in_.end()) return;
  ways_in_.push_back(device);
  if (ways_in_.size() > most_ways_in) ways_in_.pop_front();
}

void HostSetup::note_missed(Instant now) {
  if (!missed_at_ || now - *missed_at_ >= rest_between_looks) missed_at_ = now;
}

// A firewall drops probes after the gate's filter has seen them. Another's BPF program does so before.
void HostSetup::note_blocked(Instant now) {
  const Duration heard_at = static_cast<int64_t>(programs_.local().heard_process_ms.get()) * 1ms;
  if (kernel_time() - heard_at > longest_between_probes) note_missed(now);
}

HostSetup::Plan HostSetup::plan() const {
  const GateView gate = programs_.view();
  Plan plan{
      .addresses = HeldAddresses(gate).all(), .mtu = gate.tables->mtu, .ways_in = {ways_in_.begin(), ways_in_.end()}};
  for (const Address& address : plan.addresses) (address.is_ipv4() ? plan.ipv4 : plan.ipv6) = address;
  for (const auto& way : programs_.local().ways_out) {
    if (const uint32_t device = way.get()) plan.ways_out.insert(device);
  }
  std::ranges::transform(programs_.local().probe_ways, plan.probe_ways.begin(), &Shared<uint32_t>::get);
  plan.has_last_port = gate.tables->service.has_port(UINT16_MAX) || gate.services->has_last_port;
  plan.has_routed_guests = programs_.local().has_routed_guests.get();
  plan.wraps_replies = gate.tables->router_count != 0 || programs_.reply_ways().has_relays();
  plan.missed_at = missed_at_;
  return plan;
}

HostSetup::Outcome HostSetup::mend(const Plan& plan) {
  const absl::Cleanup note = [this] { has_mended_ = true; };
  try {
    const IpsecPolicies ipsec = IpsecPolicies::read(options_.address, data_port);
    programs_.local().leaves_tunnels.set(ipsec.covers_received_from(programs_.view().tables->balancers));
    programs_.local().tunnels_by_kernel.set(ipsec.covers_sent_to(programs_.view().tables->balancers));
    const bool misses_replies = take_stray_replies();
    has_missed_replies_ = has_missed_replies_ || misses_replies;
    if (plan == plan_ && outcome_.fault.empty()) ufw_.keep(plan.addresses, now());
    // The kernel gives no notice of a change to its cookies.
    if (!changes_.changed() && !misses_replies && plan == plan_ && outcome_.fault.empty() && !syn_cookies_.is_off() &&
        !direct_replies_.is_due(now()))
      return outcome_;
    plan_ = plan;
    outcome_ = set_up();
    programs_.local().refuses_ipv4.set(!outcome_.wired.ipv4);
    programs_.local().refuses_ipv6.set(!outcome_.wired.ipv6);
  } catch (const std::exception& error) {
    outcome_.fault = error.what();
  }
  return outcome_;
}

HostSetup::Outcome HostSetup::set_up() {
  std::vector<std::string> lesser;
  attempt(lesser, loosen_reverse_path_filters);  // Something may have applied the host's own settings again.
  const std::vector<Link> devices = devices_in();
  HostFaults faults = host_faults({plan_.ipv4, plan_.ipv6}, devices);
  if (devices.empty()) faults.general.push_back(no_device_fault(options_.address, options_.interface));
  check_carriers(faults);
  attempt(faults.general, [&] {
    if (!devices.empty()) {
      programs_.look_through(indexes_of(devices));
      device_mtu_ = std::ranges::min(devices, {}, &Link::mtu).mtu;
    }
    open_device();
    const bool shares_host = shares_host_with_a_balancer();
    programs_.local().shares_host.set(shares_host);
    attach_filters(devices);
    programs_.tend();
    overtake_filters(devices);
    size_device();
    std::ignore = take_stray_replies();
    if (shares_host) attempt(lesser, [&] { hear_own_balancer(devices); });
    if (plan_.ipv4) attempt(faults.ipv4, [&] { unfilter_unnumbered(devices); });
    attempt(lesser, [&] { ufw_.keep(plan_.addresses, now()); });
    route_services(devices, faults, lesser);
    if (plan_.ipv4) attempt(lesser, lay_decoy);
    attempt(lesser, [&] { remove_former_setup(options_.pins()); });
    attempt(lesser, [&] { tend_other_devices(devices); });
    if (plan_.has_routed_guests) attempt(lesser, forward_to_own_sockets);
    if (forwards_to_own_sockets()) programs_.local().has_routed_guests.set(true);
  });
  const bool whole = faults.general.empty();
  std::vector<std::string> all = faults.all();
  all.insert(all.end(), lesser.begin(), lesser.end());
  return {{whole && faults.ipv4.empty(), whole && faults.ipv6.empty()}, all.empty() ? "" : all.front()};
}

bool HostSetup::shares_host_with_a_balancer() const {
  const auto is_here = [](Ipv4 balancer) { return device_with(balancer).has_value(); };
  return if_nametoindex(service_device) != 0 || std::ranges::any_of(options_.fleet.balancers, is_here);
}

// Its threads send by the loopback, and their packets too must be carried while this process is down.
void HostSetup::hear_own_balancer(std::span<const Link> devices) const {
  for (const Link& device : devices) accept_own_sources(device.name);
  attach({loopback_index, Side::ingress, divert_filter_priority}, GatePrograms::in);
}

// Linux keeps a route whose link has died.
void HostSetup::check_carriers(HostFaults& faults) const {
  for (const Link& link : list_links()) {
    if (link.has_carrier) continue;
    const std::string fault = fmt::format("replies leave by {}, which has no carrier; mend that link", link.name);
    if (plan_.ipv4 && link.index == plan_.probe_ways[0]) faults.ipv4.push_back(fault);
    if (plan_.ipv6 && link.index == plan_.probe_ways[1]) faults.ipv6.push_back(fault);
  }
}

// Where routes are not symmetric, the balancers' packets come by a device that does not lead to them. Unless that one
// is unfit for clients' packets, it gets the filter too. The last is the fleet's own.
std::vector<Link> HostSetup::devices_in() const {
  std::vector<Link> devices = fleet_devices(options_.fleet, options_.address, options_.interface);
  if (devices.empty() || !options_.interface.empty()) return devices;
  for (const Link& link : list_links()) {
    if (!link.is_ethernet || !plan_.ways_in.contains(link.index) || is_among(devices, link)) continue;
    const HostFaults faults = host_faults({plan_.ipv4, plan_.ipv6}, {&link, 1});
    if (faults.ipv4.empty() && faults.ipv6.empty()) devices.insert(devices.begin(), link);
  }
  return devices;
}

// An operator who has lowered the fleet's MTU knows of a narrow way that the host's routes may not.
bool HostSetup::may_reply_directly() const {
  constexpr uint32_t usual_mtu = 1500;
  return !plan_.wraps_replies && !options_.in_container && device_mtu_ != UINT32_MAX &&
         plan_.mtu + tunnel_overhead >= std::min(device_mtu_.load(), usual_mtu);
}

// The programs tell TCP of a segment that is too long for a device, but a firewall may drop that error, and the kernel
// shows them a route's own MTU only if it is locked. So the routes that most replies take are asked here.
uint32_t HostSetup::room() const {
  uint32_t room = may_reply_directly() ? device_mtu_.load() : plan_.mtu;
  const std::vector<Link> links = list_links();
  const auto follow = [&](const std::optional<RouteFacts>& route, uint32_t overhead) {
    if (!route) return;
    const auto link = std::ranges::find(links, route->device, &Link::name);
    for (const uint32_t mtu : {route->mtu, link != links.end() && link->name != gate_device ? link->mtu : 0}) {
      if (mtu > overhead) room = std::min(room, mtu - overhead);
    }
  };
  for (const Ipv4 router : options_.fleet.routers) follow(route_to(router, options_.address), outer_size);
  if (options_.fleet.routers.empty() && plan_.ipv4) follow(route_to(any_client), 0);
  if (options_.fleet.routers.empty() && plan_.ipv6) follow(route_to_ipv6_clients(), 0);
  return room;
}

void HostSetup::open_device() {
  if (!device_ || if_nametoindex(gate_device) != programs_.local().own_device) {
    auto opened = std::make_unique<TunQueue>(gate_device, TunQueue::Lifetime::persistent);
    // A server's batch of datagrams (UDP_SEGMENT) is otherwise refused, or lost as it is wrapped.
    checked(ioctl(opened->fd(), TUNSETOFFLOAD, TUN_F_CSUM), "offload the checksums of the gate's device");
    programs_.local().own_device = device_index(gate_device);
    const std::scoped_lock lock(device_mutex_);
    device_.swap(opened);  // The old one is closed without the lock, since that too can take long.
  }
  DeviceRouting(gate_device).bring_up(std::max(hover::device_mtu(gate_device), least_device_mtu), 1);
  allow_route_lookups("ipv4");
  accept_own_sources(gate_device);
  // An heir may have to reset the clients of another pool's IPv6 address. A kernel can be built or booted without IPv6.
  if (sysctl_value(fmt::format("net/ipv6/conf/{}/forwarding", gate_device))) allow_route_lookups("ipv6");
}

// The MTU leaves room for any tunnel, and holds the server's segments to that. The programs must be in place, and know
// of a lower one, before any socket meets it. Sockets that reply directly never learn it.
void HostSetup::size_device() const {
  const uint32_t mtu = std::max(room(), least_device_mtu);
  programs_.local().own_mtu = may_reply_directly() ? 0 : mtu;
  DeviceRouting(gate_device).bring_up(mtu, 1);
}

void HostSetup::attach(const FilterPlace& place, const char* program) const {
  if (attached_filter(place) != programs_.object().program_id(program))
    attach_filter(place, programs_.object().program_fd(program));
}

// Replies are stamped before any connection can be opened.
void HostSetup::attach_filters(std::span<const Link> devices) const {
  const unsigned own = programs_.local().own_device;
  attach({own, Side::egress, gate_filter_priority}, GatePrograms::out);
  attach({own, Side::ingress, gate_filter_priority}, GatePrograms::own);
  for (const Link& device : devices) {
    if (!lacks_egress_hook(device.index)) attach({device.index, Side::egress, gate_filter_priority}, GatePrograms::net);
  }
  if (!devices.empty()) programs_.local().fleet_device = devices.back().index;
  for (const Link& device : devices) attach({device.index, Side::ingress, gate_filter_priority}, GatePrograms::in);
}

// Another's filter can come before the gate's, and end the list. The program then runs before all filters as well. That
// ends with the process: if it stayed, `tc` could not remove it, and it would hide an older release's filter.
void HostSetup::overtake_filters(std::span<const Link> devices) {
  std::set<std::pair<unsigned, Side>> hidden;
  const auto keep_first = [&](unsigned device, std::string_view name, Side side, const char* program, bool has_missed) {
    const FilterPlace place{device, side, gate_filter_priority};
    const uint32_t own = programs_.object().program_id(program);
    const std::vector<uint32_t> earlier = programs_before_filters(place);
    // Most of those leave the verdict to the filters, so they stay first until a packet is missed.
    const bool is_suspect = has_missed && std::ranges::any_of(earlier, [&](uint32_t id) { return id != own; });
    if (!is_suspect && !has_filter_before(place)) return;
    hidden.emplace(device, side);
    if (!earlier.empty() && earlier.front() == own) return;
    overtakers_.erase({device, side});
    overtakers_[{device, side}] = run_before_filters(place, programs_.object().program_fd(program));
    spdlog::warn(
        "a filter on {} comes before the gate's, so connections may wait whenever this process is down; give it a "
        "priority above {}, or if it is attached by tcx, have it return TCX_NEXT",
        name, gate_filter_priority);
  };
  const bool has_missed = plan_.missed_at.has_value();
  for (const Link& device : devices) keep_first(device.index, device.name, Side::ingress, GatePrograms::in, has_missed);
  keep_first(programs_.local().own_device, gate_device, Side::ingress, GatePrograms::own, has_missed);
  keep_first(programs_.local().own_device, gate_device, Side::egress, GatePrograms::out, has_missed_replies_);
  std::erase_if(overtakers_, [&](const auto& overtaker) { return !hidden.contains(overtaker.first); });
}

// The gate's filter takes all that is routed into its device, so a packet in that device's queue has got past it.
bool HostSetup::take_stray_replies() const {
  std::array<uint8_t, 1> start{};
  return device_ && !device_->read(start).empty();  // The queue holds one.
}

// A reply that missed the gate's rule would leave by the device that the programs send it by, so that is guarded too.
// So is each by which the host's own calls leave. While its routes are gone, a device that was the fleet's keeps the
// filters of this process.
void HostSetup::tend_other_devices(std::span<const Link> devices) {
  ways_to_services_.merge(devices_toward(plan_.addresses));
  std::optional<std::string> unguarded;
  for (const Link& link : list_links()) {
    if (link.index == programs_.local().own_device || link.index == loopback_index) continue;
    detach_earlier_gate(link, programs_.object().program_id(GatePrograms::in));
    const FilterPlace guard{link.index, Side::egress, guard_filter_priority};
    const bool is_fleets = is_among(devices, link);
    const bool is_used = is_fleets || plan_.ways_out.contains(link.index) || attached_filter(guard) != 0;
    if (!is_used && !likely_ways_out_.contains(link.index) && !ways_to_services_.contains(link.index)) continue;
    if (const auto fault = egress_fault(link)) {
      if (is_used) unguarded = fault;
    } else {
      is_fleets ? detach_filter(guard) : attach(guard, link.is_ethernet ? GatePrograms::net : GatePrograms::raw);
    }
  }
  if (unguarded) throw Error("{}", *unguarded);
}

void HostSetup::route_services(std::span<const Link> devices, HostFaults& faults, std::vector<std::string>& lesser) {
  ServiceRoutes routes(devices, plan_.has_last_port);
  std::vector<Address> held = routes.earlier_addresses();
  held.insert(held.end(), plan_.addresses.begin(), plan_.addresses.end());
  diverter_.tend(devices, held);
  std::vector<Address> routed;
  HostFaults refused;
  for (const Address& address : plan_.addresses) {
    attempt(address.is_ipv4() ? refused.ipv4 : refused.ipv6, [&] {
      routes.add(address);
      routed.push_back(address);
    });
  }
  // An address that the host lacks keeps only its own doors shut, so a family fails only if it has none.
  for (const bool ipv4 : {true, false}) {
    auto& family = ipv4 ? faults.ipv4 : faults.ipv6;
    const bool has_any = std::ranges::count(routed, ipv4, &Address::is_ipv4) != 0;
    std::ranges::copy(ipv4 ? refused.ipv4 : refused.ipv6, std::back_inserter(has_any ? lesser : family));
  }
  attempt(lesser, [&] {
    routes.remove_others(plan_.addresses);
    diverter_.tend(devices, plan_.addresses);
  });
  direct_replies_.tend(!devices.empty() && may_reply_directly() ? plan_.addresses : std::vector<Address>(), now());
  const std::scoped_lock lock(routed_mutex_);
  routed_ = std::move(routed);
}

bool HostSetup::has_address(const Address& address) const {
  const std::scoped_lock lock(routed_mutex_);
  return std::ranges::find(routed_, address) != routed_.end();
}

void HostSetup::write(ByteView packet) const {
  const std::scoped_lock lock(device_mutex_);
  if (device_) std::ignore = device_->write(packet);
}

}  // namespace hover
