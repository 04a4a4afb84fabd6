#include "daemon/balancer/forwarding.hpp"

#include <spdlog/spdlog.h>

#include "daemon/balancer/plain_ip.hpp"
#include "os/capabilities.hpp"

namespace hover {
namespace {

// Until this balancer has caught up, the program of the process before it knows better, but not for longer than this.
constexpr Duration longest_handover = 5s;
constexpr Duration inspection_interval = 250ms;

std::optional<XdpEngine> load_xdp(const NodeOptions& options, const TableLayout& layout) {
  if (options.interface == no_interface) return std::nullopt;
  try {
    const auto device = describe_device(balancers_device(options));
    return XdpEngine(layout, device && is_virtual_link(*device));
  } catch (const Error& error) {
    if (!options.interface.empty()) throw;
    spdlog::warn("forwarding in threads, not in XDP: {}", error.what());
    return std::nullopt;
  }
}

}  // namespace

Forwarding::Forwarding(const NodeOptions& options, ReferralQueue& referrals)
    : options_(options),
      referrals_(referrals),
      layout_(options.fleet),
      xdp_(load_xdp(options, layout_)),
      tables_(xdp_ ? xdp_->map_tables() : Mapping(layout_.size())),
      attachment_(options, xdp_ ? std::optional(xdp_->program_fd()) : std::nullopt),
      take_over_by_(now() + longest_handover) {
  drop_capability(CAP_SYS_ADMIN);
}

void Forwarding::start() {
  if (options_.fleet.routers.empty()) {
    plain_ = open_service_device(options_.fleet.service, options_.threads);
    beacon_.emplace();
  }
  threads_.emplace(options_.address, options_.threads, plain_, view(), referrals_);
  // A card may reset as it gets its first program, so that must not wait until routers are told to send.
  if (!attachment_.has_predecessor()) attachment_.tend(0);
}

void Forwarding::tend(bool ready, Instant now) {
  renew_lease(view().tables());
  if (attachment_.has_predecessor() ? ready || now >= take_over_by_ : now >= inspect_at_) {
    attachment_.tend(xdp_ ? xdp_->counts().forwarded : 0);
    inspect_at_ = now + inspection_interval;
  }
  if (beacon_) beacon_->answer(ready);
}

PacketCounts Forwarding::counts() {
  PacketCounts counts = threads_ ? threads_->counts() : PacketCounts{};
  if (xdp_) counts += xdp_->counts();
  return counts;
}

}  // namespace hover
