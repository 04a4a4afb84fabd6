#include "daemon/balancer/engines/xdp_engine.hpp"

#include "bpf/balancer/pulse.hpp"
#include "daemon/balancer/monotonic.hpp"
#include "embedded/balancer_bpf.hpp"
#include "fleet/base/error.hpp"
#include "packet/balancer/floods/screen.hpp"

namespace hover {
namespace {

constexpr Duration least_lease = 5s;  // Outlasts a restart.
constexpr Duration time_to_reroute = 1s;
constexpr size_t ranges_size = SourceRanges::max_words * sizeof(uint64_t);

BpfObject load_program(const TableLayout& layout, bool virtual_link) {
  const XdpConstants constants{layout.tracking_buckets, virtual_link ? 1U : 0U};
  const Fd model = make_mapped_value(ranges_size);
  return load_object(embedded::balancer_bpf(), [&](BpfObject& object) {
    object.set_value_size("tables_map", layout.claims_at());
    object.set_capacity("claims_map", layout.claim_blocks);
    object.set_value_size("pulse_map", sizeof(Pulse));
    object.set_value_size("counts_map", sizeof(XdpCounts));
    object.set_value_size("syn_counts_map", sizeof(SynCounts));
    object.set_model("ranges_map", model);
    object.set_constants({reinterpret_cast<const uint8_t*>(&constants), sizeof constants});
  });
}

}  // namespace

XdpEngine::XdpEngine(const TableLayout& layout, bool virtual_link)
    : object_(load_program(layout, virtual_link)), layout_(layout) {}

Mapping XdpEngine::map_tables() const { return {object_.map_fd("tables_map"), layout_.claims_at()}; }

Mapping XdpEngine::map_claims() const { return {object_.map_fd("claims_map"), layout_.claims_size()}; }

Mapping XdpEngine::map_pulse() const { return {object_.map_fd("pulse_map"), sizeof(Pulse)}; }

int XdpEngine::program_fd() const { return object_.program_fd(program_name); }

XdpCounts XdpEngine::counts() const { return sum_per_cpu<XdpCounts>(object_.map_fd("counts_map")); }

void XdpEngine::set_ranges(std::span<const uint64_t> words) const {
  const Fd map = words.empty() ? Fd() : make_mapped_value(ranges_size);
  if (map) std::memcpy(Mapping(map.get(), words.size_bytes()).bytes().data(), words.data(), words.size_bytes());
  fill_slot(object_.map_fd("ranges_map"), map);
}

void renew_lease(Tables& tables, Duration routers_detection) {
  const Duration lease = std::max(least_lease, Pulse::lifetime_us * 1us + routers_detection + time_to_reroute);
  tables.lease_ns.set(monotonic_ns() + lease / 1ns);
}

}  // namespace hover
