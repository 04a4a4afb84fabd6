#include "daemon/balancer/engines/forwarding.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "balancer/withdrawal/router_link.hpp"
#include "daemon/balancer/host/host_claim.hpp"
#include "daemon/balancer/monotonic.hpp"
#include "fleet/base/text.hpp"
#include "os/capabilities.hpp"

namespace hover {
namespace {

// It takes the kernel's network lock, which others can hold for seconds. The old tables cost some SYNs a second try.
constexpr Duration longest_takeover = 500ms;

constexpr Duration longest_check_interval = 6s;  // Of a router that follows /ready.

std::optional<XdpEngine> load_xdp(const NodeOptions& options, const TableLayout& layout) {
  if (options.interface == no_interface) return std::nullopt;
  try {
    const std::vector<Link> links = list_links();
    const std::vector<Link> cards = cards_under(find_entrances(options, links), links);
    // A host that has no routes yet may come to use any of its devices.
    return XdpEngine(layout, std::ranges::any_of(cards.empty() ? links : cards, is_virtual_link));
  } catch (const Error& error) {
    if (!options.interface.empty()) throw;
    spdlog::warn("forwarding in threads, not in XDP: {}", error.what());
    return std::nullopt;
  }
}

template <typename Part>
Part* pointer_to(std::optional<Part>& part) {
  return part ? &*part : nullptr;
}

}  // namespace

Forwarding::Forwarding(const NodeOptions& options, ReferralQueue& referrals)
    : options_(options),
      referrals_(referrals),
      host_claim_(claim_host(options)),
      layout_(options.fleet),
      xdp_(load_xdp(options, layout_)),
      tables_(xdp_ ? xdp_->map_tables() : Mapping(layout_.claims_at())),
      claims_(xdp_ ? xdp_->map_claims() : Mapping(layout_.claims_size())),
      pulse_(xdp_ ? xdp_->map_pulse() : Mapping(sizeof(Pulse))),
      attachment_(options, xdp_ ? std::optional(xdp_->program_fd()) : std::nullopt),
      floating_(options.fleet.routers.empty() ? FloatingAddresses::load() : std::nullopt) {
  drop_capability(CAP_SYS_ADMIN);
}

void Forwarding::start() {
  const Tables& tables = view().tables();
  if (options_.fleet.routers.empty()) {
    plain_.emplace(options_.threads);
    beacon_.emplace();
  }
  screening_.emplace(view().tables(), pointer_to(xdp_));
  threads_.emplace(options_.address, options_.fleet.routers, options_.threads, pointer_to(plain_), view(), referrals_,
                   *screening_, &pulse().displaced);
  control_thread_.watch_this_thread();
  hellos_.emplace(pulse(), tables, pointer_to(beacon_), [this] { renew_pulse(); });
  host_repair_.emplace(HostRepair::Parts{options_, pulse(), attachment_, *hellos_, pointer_to(xdp_), pointer_to(plain_),
                                         pointer_to(floating_), pointer_to(beacon_), tables},
                       tables.service);
  tend(false, false);
}

void Forwarding::tend(bool is_fit, bool ready) {
  if (is_fit && !first_blocks_) first_blocks_ = screening_->offered();
  const bool takes_over = is_fit && has_blocks();
  if (takes_over) waits_until_ = std::min(waits_until_, now() + longest_takeover);
  Tables& tables = view().tables();
  renew_lease(tables, routers_pace().detection);
  const HostRepair::Report before = std::exchange(report_, host_repair_->exchange(tables.service, takes_over));
  if (fault().text != before.fault.text && !fault().text.empty())
    spdlog::warn("this host loses packets: {}", fault().text);
  hellos_->set_patient(report_.in_xdp() != 0);
  pulse().ready.set(ready ? 1 : 0);
  show_progress();
}

void Forwarding::show_progress() {
  control_thread_.show();
  renew_pulse();
}

void Forwarding::renew_pulse() {
  // The packet path reads these words, so they are not written for less.
  constexpr uint64_t least_gain_ns = 10ms / 1ns;
  const uint64_t at_work_ns = std::min(control_thread_.last_at_work_ns(), threads_->last_at_work_ns());
  const uint64_t ends_at_ns = at_work_ns + uint64_t{Pulse::lifetime_us} * 1000;
  const uint64_t before_ns = pulse().ends_at_ns.get();
  if (ends_at_ns < before_ns + least_gain_ns || !pulse().ends_at_ns.replace(before_ns, ends_at_ns)) return;
  renew_lease(view().tables(), routers_pace().detection);
  if (before_ns != 0 && before_ns < monotonic_ns() && pulse().ready.get() != 0) ++stalls_;
}

void Forwarding::describe(Metrics& metrics) const {
  metrics.gauge("xdp", "Whether it forwards in XDP.", report_.in_xdp() != 0);
  for (const auto& [device, in_xdp] : report_.uplinks)
    metrics.gauge("uplink_xdp", "Whether XDP runs on this uplink.", in_xdp, {{"device", device}});
  metrics.counter("stalls_total", "Times that it stood still for a second, and so stopped answering the routers.",
                  stalls_);
  screening_->describe(metrics);
  for (const Address& router : bfd_routers()) {
    metrics.gauge("bfd_session", "A router whose BFD session with it is up.", 1, {{"router", to_string(router)}});
  }
  metrics.gauge("bfd_detection_seconds", "How long its slowest router would take to notice a crash, or else 0.",
                routers_pace().detection / 1.0s);
}

std::vector<Address> Forwarding::bfd_routers() const {
  std::vector<Address> routers;
  for (const Session& session : pulse().sessions) {
    if (is_up(session, 3s) && std::ranges::count(routers, session.router()) == 0) routers.push_back(session.router());
  }
  return routers;
}

bool Forwarding::answer_ready(bool is_routers) {
  if (is_routers) asked_by_router_at_ = now();
  return pulse().says_ready(monotonic_ns());
}

std::string_view Forwarding::engine_name() const {
  if (report_.in_xdp() == 0) return "threads";
  return report_.in_xdp() == report_.uplinks.size() && !report_.is_under_ipsec ? "xdp" : "xdp+threads";
}

// Where routers send plain IP, each kind of session can be up while the lack of the other keeps their packets away.
bool Forwarding::has_session() const {
  const auto has_hellos = [](const Session& one) { return is_up(one, RouterLink::sign_lifetime - 100ms); };
  if (std::ranges::any_of(pulse().sessions, has_hellos) && (report_.speaks_bgp || !plain_)) return true;
  return now() < asked_by_router_at_.load() + longest_check_interval;
}

PacketCounts Forwarding::counts() {
  PacketCounts counts = threads_ ? threads_->counts() : PacketCounts{};
  if (xdp_) counts += xdp_->counts();
  return counts;
}

}  // namespace hover
