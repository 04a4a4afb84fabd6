#include "daemon/balancer/upkeep.hpp"

#include "os/tcp_sockets.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr Duration round_interval = 250ms;

// Until this balancer has caught up, the program of the process before it knows better, but not for longer than this.
constexpr Duration longest_handover = 5s;

constexpr Duration bgp_check_interval = 1s;

// BIRD's own socket would say more, but is for root.
bool has_bgp_session() {
  constexpr uint16_t bgp_port = 179;
  try {
    return TcpSockets().has_connection_on(bgp_port);
  } catch (const Error&) {
    return false;  // The routers' packets still show that they send here.
  }
}

}  // namespace

Upkeep::Upkeep(const Parts& parts, const Service& service)
    : parts_(parts),
      take_over_by_(now() + longest_handover),
      service_(service),
      report_(make_round(service, false, {})),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

Upkeep::Report Upkeep::exchange(const Service& service, bool ready) {
  const std::scoped_lock lock(mutex_);
  service_ = service;
  if (ready && !std::exchange(has_been_ready_, true)) became_ready_.notify_one();
  return report_;
}

void Upkeep::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  Instant check_bgp_at;
  for (bool ready = false;;) {
    became_ready_.wait_for(lock, stop, round_interval, [&] { return has_been_ready_ != ready; });
    if (stop.stop_requested()) return;
    ready = has_been_ready_;
    const Service service = service_;
    lock.unlock();
    Report report = make_round(service, ready, report_);  // No other thread writes that.
    report.speaks_bgp = report_.speaks_bgp;
    if (parts_.beacon != nullptr && now() >= check_bgp_at) {
      check_bgp_at = now() + bgp_check_interval;
      report.speaks_bgp = has_bgp_session();
    }
    lock.lock();
    report_ = std::move(report);
  }
}

Upkeep::Report Upkeep::make_round(const Service& service, bool ready, const Report& last) const {
  Report report = look_over(service, ready, last);
  report.has_predecessor = parts_.attachment.has_predecessor();
  return report;
}

Upkeep::Report Upkeep::look_over(const Service& service, bool ready, const Report& last) const {
  Attachment& attachment = parts_.attachment;
  try {
    parts_.hellos.share_ports();
    if (!attachment.has_predecessor() || ready || now() >= take_over_by_) {
      attachment.tend([&] { return parts_.xdp != nullptr ? parts_.xdp->counts() : XdpCounts{}; });
    }
    if (attachment.resetting()) throw Error("the network device has had no link since it got the XDP program");
    if (parts_.beacon != nullptr) parts_.beacon->mend();
    attachment.compare_ways(parts_.tables);
    if (parts_.service_device == nullptr) return {attachment.attached()};
    return {attachment.attached(), parts_.service_device->tend(service, attachment.device_name())};
  } catch (const Error& error) {
    if (is_shortage(error)) return last;  // It says nothing of the host's forwarding.
    return {attachment.attached(), {HostFault::Extent::total, error.what()}};
  }
}

}  // namespace hover
