#include "lab/bench/workload.hpp"

#include <cmath>

#include "balancer/claim_index.hpp"
#include "balancer/tracking.hpp"
#include "fleet/build_packet.hpp"
#include "fleet/text.hpp"
#include "packet/decide.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t fleet_connections = 9'000'000;
constexpr Ipv4 first_backend{0x7f02'0001};
constexpr uint16_t service_port = 443;

BackendId id_of(Ipv4 backend) { return backend_id(backend.value - first_backend.value); }

}  // namespace

Workload::Workload(Work work, uint32_t flows, double zipf) : work_(work), zipf_(zipf) {
  config_.service = {.ipv4 = *parse_address(to_string(service_address)), .ports = {service_port}};
  config_.routers = {router};
  if (work == Work::tracked)
    config_.tracked_connections = std::max<uint64_t>(config_.tracked_connections, flows * 2ULL);
  for (uint32_t i = 0; i < backends; ++i) set_.set.backends.push_back({backend_id(i), {first_backend.value + i}});
  set_.version = {1, 1};
  table_ = build_table(set_);

  // Backends have come and gone since these connections opened, so the table says nothing about them.
  while (flows_.size() < flows) {
    Draw flow = random_phone();
    flow.backend = set_.set.backends[random_() % backends].address;
    flow.echo = work == Work::stamped
                    ? Stamp{id_of(flow.backend), static_cast<uint32_t>(random_() | 1)}.write(hash_of(flow))
                    : 0;
    flows_.push_back(flow);
  }
}

void Workload::fill(const TableView& view) {
  Tables& tables = view.tables();
  configure_tables(tables, config_, key_, balancer);
  install_table(tables, table_);
  const DoorIndex door = tables.door_at(service_port, false);
  install_standby(tables, door, set_.set.backends);
  tables.stamps.set(1);
  for (const Backend& backend : set_.set.backends) {
    tables.routes[index_of(backend.id)].set(Route{backend.address}.pack());
    tables.open_doors[index_of(backend.id)].set(door.bit());
  }

  ClaimIndex claims(view);
  std::vector<ClaimPage> pages(backends, {.kind = PageKind::snapshot_start});
  for (const Draw& flow : flows_)
    pages[index_of(id_of(flow.backend))].held.push_back(Claim::exact(hash_of(flow).high()));
  for (size_t i = flows_.size(); i < fleet_connections; ++i)
    pages[i % backends].held.push_back(Claim::exact(random_()));
  for (uint32_t i = 0; i < backends; ++i) claims.apply(backend_id(i), pages[i]);
  if (work_ != Work::tracked) return;

  // A flow that a full bucket has pushed out would measure the lookup, so it is left out.
  for (const Draw& flow : flows_) track(view, claims, hash_of(flow), flow.seq, id_of(flow.backend));
  std::erase_if(flows_, [&](const Draw& flow) {
    const Tracked entry = find_tracked(view, hash_of(flow), flow.seq);
    return !entry || entry.backend() != id_of(flow.backend);
  });
}

// Inverts the continuous form of Zipf's law.
uint32_t Workload::pick(uint32_t part, uint32_t parts) {
  const size_t share = flows_.size() / parts;
  const double rank = std::pow(std::uniform_real_distribution()(random_), 1 / (1 - zipf_));
  return part * share + static_cast<size_t>(rank * static_cast<double>(share));
}

Draw Workload::fake() {
  Draw draw = random_phone();
  if (work_ == Work::ack_flood) {
    draw.echo = random_() % 2 == 0 ? random_() : 0;
  } else {
    draw.backend = set_.set.backends[index_of(table_.slots[scale(hash_of(draw).high(), table_.slots.size())])].address;
  }
  return draw;
}

Bytes Workload::frame(uint8_t tcp_flags) const {
  const Bytes ip = build_segment({.source = config_.service.ipv4,
                                  .destination = config_.service.ipv4,
                                  .destination_port = service_port,
                                  .flags = tcp_flags,
                                  .timestamp = Segment::Timestamp{},
                                  .payload = Bytes(frame_size - ethernet_size - Draw::backend_at)});
  Bytes bytes = {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 0x08, 0x00};
  std::ranges::copy(ip, std::back_inserter(bytes));
  return bytes;
}

// From 100.64.0.0/10, as behind a carrier's NAT.
Draw Workload::random_phone() {
  const uint64_t bits = random_();
  return {.phone = 0x6440'0000 | static_cast<uint32_t>(bits & 0x3f'ffff),
          .seq = static_cast<uint32_t>(random_()),
          .port = static_cast<uint16_t>(bits >> 32)};
}

FlowHash Workload::hash_of(const Draw& draw) const {
  const uint32_t on_the_wire = __builtin_bswap32(draw.phone);
  return hash_flow(key_, {Address::from_ipv4(reinterpret_cast<const uint8_t*>(&on_the_wire)), draw.port, service_port});
}

}  // namespace hover::lab
