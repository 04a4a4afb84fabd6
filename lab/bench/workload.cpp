#include "lab/bench/workload.hpp"

#include <cmath>
#include <set>

#include "balancer/claims/claim_index.hpp"
#include "balancer/lookups/tracking.hpp"
#include "packet/balancer/decide.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t fleet_connections = 9'000'000;
constexpr uint32_t claimants_per_bucket = 4;

Numbers numbers_of(const Draw& flow) { return {Proof::seq_and_ack, flow.seq}; }

// Picks flows, from the busiest down, so that they are a given share both of the flows and of their packets.
// Chance would not do: the busiest flow alone has a twelfth of the packets.
class Quota {
 public:
  explicit Quota(double share) : share_(share) {}

  bool takes(double weight) {
    owed_ += share_ * weight;
    if (owed_ < weight) return false;
    owed_ -= weight;
    return true;
  }

 private:
  double share_;
  double owed_ = 0;
};

// A gate claims the buckets in which it has answered SYNs: those that this table gives it, and some by earlier tables.
void claim_buckets(const BuiltTable& table, std::mt19937_64& random, ClaimStore& claims) {
  for (uint32_t bucket = 0; bucket < Claim::buckets; ++bucket) {
    const Claim claim{bucket << Claim::rest_bits};
    std::set<uint32_t> gates;
    const uint32_t last = scale(claim.bits | Claim::rest_mask, table.slots.size());
    for (uint32_t slot = scale(claim.bits, table.slots.size()); slot <= last; ++slot) {
      gates.insert(index_of(table.slots[slot]));
    }
    while (gates.size() < claimants_per_bucket) gates.insert(random() % Workload::backends);
    for (const uint32_t gate : gates) claims.add(ClaimKey::of_bucket(bucket), Holder::of(backend_id(gate), 0), {});
  }
}

}  // namespace

Workload::Workload(Work work, uint32_t flows, double zipf) : work_(work), zipf_(zipf) {
  config_.service = bench_service();
  config_.routers = {router};
  const bool is_all_tracked = work == Work::tracked || work == Work::quic;
  if (is_all_tracked) config_.tracked_connections = std::max<uint64_t>(config_.tracked_connections, flows * 2ULL);
  for (uint32_t i = 0; i < backends; ++i) set_.set.backends.push_back({backend_id(i), {first_backend.value + i}});
  set_.version = {1, 1};
  table_ = build_table(set_);

  // Backends have come and gone since these connections opened, so the table says nothing about them.
  while (flows_.size() < flows) {
    Draw flow = random_client();
    flow.backend = set_.set.backends[random_() % backends].address;
    flows_.push_back(flow);
  }
  if (is_all_tracked) return;
  if (is_mix()) mix_flows();
  Quota foreign(work == Work::mix_foreign ? 0.01 : 0);
  for (size_t rank = 0; rank < flows_.size(); ++rank) {
    Draw& flow = flows_[rank];
    const auto bits = static_cast<uint32_t>(random_());
    // One foreign value in 9,300 names a member by chance. That gate would bounce it, and here there is none to.
    flow.echo = foreign.takes(weight_of(rank)) ? unstamped(bits, hash_of(flow))
                                               : Stamp{id_of(flow.backend), bits}.write(hash_of(flow));
  }
}

double Workload::weight_of(size_t rank) const { return std::pow(rank + 1, 1 - zipf_) - std::pow(rank, 1 - zipf_); }

void Workload::mix_flows() {
  Quota without_timestamps(0.08);
  std::array ipv6{Quota(0.5), Quota(0.5)};  // Among the flows with timestamps, and among those without.
  for (uint32_t rank = 0; rank < flows_.size(); ++rank) {
    const bool without = without_timestamps.takes(weight_of(rank));
    flows_[rank].shape.bits =
        (without ? Shape::no_timestamp : 0) | (ipv6.at(without ? 1 : 0).takes(weight_of(rank)) ? Shape::ipv6 : 0);
    if (chance(0.4)) keeping_alive_.push_back(rank);
  }
}

void Workload::fill(const TableView& view) {
  filled_ = view;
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

  ClaimStore store(view);
  for (const Draw& flow : flows_)
    store.add(ClaimKey::of(hash_of(flow)), Holder::of(id_of(flow.backend), 0), RoughNumbers::of(flow.seq - 1, 0));
  for (size_t i = flows_.size(); i < fleet_connections; ++i)
    store.add(ClaimKey::of({random_()}), Holder::of(backend_id(i % backends), 0), RoughNumbers::of(0, 0));
  claim_buckets(table_, random_, store);
  const ClaimIndex claims(view);

  if (work_ == Work::quic) return track_quic(view);
  const auto look_up = [&](const Draw& flow) {
    track(view, claims, hash_of(flow), Tracked::make(hash_of(flow), numbers_of(flow), id_of(flow.backend)));
  };
  for (const uint32_t flow : keeping_alive_) look_up(flows_[flow]);
  for (const Draw& flow : flows_) {
    if (flow.shape.has(Shape::no_timestamp) || !Stamp::is_one(flow.echo, hash_of(flow))) look_up(flow);
  }
  if (work_ != Work::tracked) return;

  // A flow that a full bucket has pushed out would measure the lookup, so it is left out.
  std::erase_if(flows_, [&](const Draw& flow) {
    const Tracked entry = find_tracked(view, hash_of(flow), numbers_of(flow));
    return !entry || entry.backend() != id_of(flow.backend);
  });
}

void Workload::track_quic(const TableView& view) {
  constexpr uint32_t door = DoorTable::numbers - 2;
  Tables& tables = view.tables();
  std::ignore = tables.doors.put(DoorTable::udp_key_of(config_.service.ipv4, service_port), door);
  tables.udp.is_quic[door].set(true);
  tables.udp.has_ports.set(true);
  for (const Draw& flow : flows_) track_flow(view, hash_of(flow), id_of(flow.backend));
  std::erase_if(flows_, [&](const Draw& flow) {
    return find_tracked_flow(view, hash_of(flow)).backend() != id_of(flow.backend);
  });
}

Workload::Pick Workload::pick(uint32_t part, uint32_t parts) {
  // A client sends a keepalive every ten seconds however busy it is, so these are spread evenly, and miss the cache.
  if (is_mix() && chance(0.06)) {
    const uint32_t flow = keeping_alive_[random_() % keeping_alive_.size()];
    Pick keepalive{flows_[flow], flow};
    keepalive.draw.shape.bits |= Shape::no_timestamp | Shape::no_payload;
    --keepalive.draw.seq;
    return keepalive;
  }
  // Inverts the continuous form of Zipf's law.
  const size_t share = flows_.size() / parts;
  const double rank = std::pow(std::uniform_real_distribution()(random_), 1 / (1 - zipf_));
  const uint32_t flow = part * share + static_cast<size_t>(rank * static_cast<double>(share));
  Pick pick{flows_[flow], flow};
  if (is_mix() && chance(0.02 / 0.94)) pick.draw.shape.bits |= Shape::sack;
  return pick;
}

Draw Workload::fake() {
  Draw draw = random_client();
  if (work_ == Work::ack_flood) {
    draw.shape.bits = Shape::no_payload | (chance(0.5) ? Shape::no_timestamp : 0);
    draw.echo = random_();
    // By chance its stamp or cookie may name a backend, which is the only one that it may reach.
    const FlowHash hash = hash_of(draw);
    const bool is_bare = draw.shape.has(Shape::no_timestamp);
    const BackendId named = is_bare ? Cookie::read(numbers_of(draw).ack - 1, hash, draw.seq - 1).backend
                                    : Stamp::read(draw.echo, hash).backend;
    if ((is_bare || Stamp::is_one(draw.echo, hash)) && index_of(named) < backends)
      draw.backend = set_.set.backends[index_of(named)].address;
  } else {
    draw.backend = set_.set.backends[index_of(table_.slots[scale(hash_of(draw).high(), table_.slots.size())])].address;
  }
  return draw;
}

bool Workload::looks_claimed(const Draw& draw) const { return may_be_claimed(filled_, hash_of(draw)); }

// From 100.64.0.0/10, as behind a carrier's NAT.
Draw Workload::random_client() {
  const uint64_t bits = random_();
  return {.client = 0x6440'0000 | static_cast<uint32_t>(bits & 0x3f'ffff),
          .seq = static_cast<uint32_t>(random_()),
          .port = static_cast<uint16_t>(bits >> 32)};
}

FlowHash Workload::hash_of(const Draw& draw) const {
  Flow flow = flow_of(draw);
  if (work_ == Work::quic) flow.called = called_name_in_udp(config_.service.ipv4);
  return hash_flow(key_, flow);
}

}  // namespace hover::lab
