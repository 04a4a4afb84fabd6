#include "daemon/balancer/host/host_repair.hpp"

#include "daemon/balancer/monotonic.hpp"
#include "daemon/balancer/routers/router_pace.hpp"
#include "os/net/host_facts.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr Duration round_interval = 250ms;

// Until this balancer has caught up, the program of the process before it knows better, but not for longer than this.
constexpr Duration longest_handover = 5s;

}  // namespace

HostRepair::HostRepair(const Parts& parts, const Service& service)
    : parts_(parts),
      exits_(parts.tables, parts.pulse),
      intermission_(parts.options.address.value % 16 * Intermission::longest_plea),
      take_over_by_(now() + longest_handover),
      bgp_(parts.beacon != nullptr ? std::make_unique<BgpWatch>(parts.options.address) : nullptr),
      ready_device_(parts.beacon != nullptr ? std::make_unique<ReadyDevice>() : nullptr),
      service_(service),
      report_(make_round(service, false, {})),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

HostRepair::Report HostRepair::exchange(const Service& service, bool ready) {
  const std::scoped_lock lock(mutex_);
  service_ = service;
  if (ready && !std::exchange(has_been_ready_, true)) became_ready_.notify_one();
  return report_;
}

void HostRepair::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  for (bool ready = false;;) {
    became_ready_.wait_for(lock, stop, round_interval, [&] { return has_been_ready_ != ready; });
    if (stop.stop_requested()) return;
    ready = has_been_ready_;
    const Service service = service_;
    lock.unlock();
    Report report = make_round(service, ready, report_);  // No other thread writes that.
    if (bgp_) bgp_->tick(now());
    report.speaks_bgp = bgp_ && bgp_->has_session();
    lock.lock();
    report_ = std::move(report);
  }
}

HostRepair::Report HostRepair::make_round(const Service& service, bool ready, const Report& last) {
  Report report;
  try {
    report.fault = look_over(service, ready);
  } catch (const Error& error) {
    // A shortage says nothing of the host's forwarding, once that has been set up.
    report.fault = is_shortage(error) && is_set_up_ ? last.fault : HostFault{HostFault::Extent::total, error.what()};
  }
  report.uplinks = parts_.attachment.uplinks();
  report.has_predecessor = parts_.attachment.has_predecessor();
  report.is_under_ipsec = exits_.is_under_ipsec();
  return report;
}

HostFault HostRepair::look_over(const Service& service, bool ready) {
  parts_.hellos.share_ports();
  if (ready_device_ && !parts_.pulse.says_ready(monotonic_ns()))
    ready_device_->show(false, {});  // Whatever else fails.
  const std::vector<Link> links = list_links();
  const std::vector<Link> entrances = find_entrances(parts_.options, links);
  // A device drops what it is sent while it gets its first filter, and that must not be put down to XDP.
  if (const Link* threads = find_link(links, service_device); threads != nullptr && parts_.floating != nullptr)
    parts_.floating->tend(parts_.service_device->addresses(), threads->index, entrances);
  tend_xdp(cards_under(entrances, links), links, ready);
  if (const auto card = parts_.attachment.restarting())
    throw Error("the network device {} has had no link since it got the XDP program", *card);
  if (parts_.beacon != nullptr) parts_.beacon->mend();
  HostFault fault = parts_.service_device != nullptr ? tend_plain_ip(service, entrances) : HostFault{};
  is_set_up_ = true;
  if (fault.extent != HostFault::Extent::none || !intermission_.asks_to_withdraw()) return fault;
  return {HostFault::Extent::some_doors,
          "a card may restart as it gets the XDP program, so that waits for a withdrawal"};
}

HostFault HostRepair::tend_plain_ip(const Service& service, std::span<const Link> entrances) {
  HostFault fault = parts_.service_device->tend(service, entrances);
  if (parts_.pulse.says_ready(monotonic_ns())) ready_device_->show(true, parts_.service_device->addresses());
  return fault;
}

// The program knows its ways before it sees its first frame.
void HostRepair::tend_xdp(std::span<const Link> uplinks, std::span<const Link> links, bool ready) {
  const std::vector<Link> cards = parts_.attachment.follow(uplinks, links);
  if (!cards.empty()) exits_.follow(cards, links);
  intermission_.note_announced(parts_.pulse.ready.get() != 0, slowest_routers(parts_.pulse).interval, now());
  // A balancer that is out for another reason could be back at any moment, unless it has never been in.
  const bool is_out = intermission_.has_begun(now()) && (!ready || intermission_.asks_to_withdraw());
  parts_.attachment.tend({.to_take_over = ready || now() >= take_over_by_, .to_restart_cards = is_out},
                         [&] { return parts_.xdp != nullptr ? parts_.xdp->counts() : XdpCounts{}; });
  intermission_.note_wanted(parts_.attachment.awaits_leave(), now());
}

}  // namespace hover
