#include "balancer/udp/search.hpp"

#include <algorithm>
#include <cmath>

namespace hover {
namespace {

// The two together are about what the control thread can do beside its other work.
constexpr double searches_per_second = 60'000;
constexpr double second_searches_per_second = 120'000;
constexpr uint32_t unwanted_per_turn = 64;
constexpr Duration saved_for = 250ms;
constexpr Duration watch_interval = 500ms;

void top_up(Credit& credit, double per_second, Duration elapsed) {
  credit.set(
      std::min<double>(credit.left() + std::ceil(per_second * (elapsed / 1.0s)), per_second * (saved_for / 1.0s)));
}

}  // namespace

void UdpSearch::take(const Arrival& arrival, ByteView bytes) {
  const Tables& tables = view_.tables();
  Packet packet = arrival.packet;
  const UdpUse use = recognise_udp(tables, packet);
  if (use == UdpUse::unserved) return outbox_.drops.count(Drop::not_service);
  const UdpTraits traits = UdpTraits::of(packet, use, bytes.data() + packet.payload_at, bytes.data() + packet.length);
  const Steps steps = steps_for(arrival, traits);

  const UdpOffer refused = arrival.bounced ? UdpOffer::unpack(arrival.refusals) : UdpOffer{};
  const auto is_refused = [&](const Step& step) {
    return arrival.bounced && index_of(step.gate) + 1 == arrival.next_claimant && step.least >= refused.least;
  };
  for (size_t place = refused.step; place < std::min<size_t>(steps.size(), UdpOffer::steps - 1); ++place) {
    const Step& step = steps[place];
    if (is_refused(step)) continue;
    // A new client needs an entry only if its next packets would not reach this gate by themselves.
    const bool is_diverted = arrival.bounced && refused.may_open();
    if (step.is_claimant || (step.least == Fit::none && (is_diverted || find_tracked_flow(view_, arrival.hash))))
      track_flow(view_, arrival.hash, step.gate);
    const UdpOffer offer{step.least, static_cast<uint8_t>(place + 1)};
    return outbox_.send(offer_udp(tables, step.gate, offer, place + 1 == steps.size()), bytes);
  }
  outbox_.drops.count(traits.may_open ? Drop::no_backend : Drop::no_owner);
}

// A flow that is too new to be claimed can only be where the table has lately sent it, so those gates count as its
// address's claimants do.
UdpSearch::Steps UdpSearch::steps_for(const Arrival& arrival, const UdpTraits& traits) const {
  Steps steps;
  const bool is_mid_stream = !traits.may_open;
  traits.for_each_id(view_.tables(), [&](FlowHash id, uint32_t /*length*/) { add_claimants(steps, id, Fit::sure); });
  const Steps by_id = steps;
  add_claimants(steps, arrival.hash, Fit::fresh_address);
  if (arrival.to.door) add_former_gates(steps, arrival);
  if (is_mid_stream) add_placements(steps, arrival, 1, Fit::fresh_address);
  // A dead host would bounce nothing, so the search ends there. That is right, unless a live gate has good evidence.
  const Steps unsorted = steps;
  steps.clear();
  for (const bool dead : {false, true}) {
    std::ranges::copy_if(unsorted, std::back_inserter(steps),
                         [&](const Step& step) { return may_be_dead(step.gate) == dead; });
  }

  for (const Step& step : by_id) {
    if (is_mid_stream) steps.push_back({step.gate, Fit::short_id, true});
  }
  if (const FlowHash server = traits.server(view_.tables()); server.bits != 0)
    add_claimants(steps, server, Fit::short_id);
  if (is_mid_stream || !traits.is_quic) add_claimants(steps, arrival.hash, Fit::old_address);
  add_placements(steps, arrival, is_mid_stream ? 2 : syn_rounds, is_mid_stream ? Fit::fresh_address : Fit::none);

  Steps useful;
  for (const Step& step : steps) {
    const auto covers = [&](const Step& earlier) { return earlier.gate == step.gate && earlier.least <= step.least; };
    const bool is_given_up =
        traits.may_open && (traits.is_quic || view_.tables().udp.is_lost[index_of(step.gate)].get());
    if (!view_.tables().route(step.gate).next_hop || std::ranges::any_of(useful, covers)) continue;
    if (!may_be_dead(step.gate) || (step.is_claimant && !is_given_up)) useful.push_back(step);
  }
  return useful;
}

void UdpSearch::add_former_gates(Steps& steps, const Arrival& arrival) const {
  const Verdict placed = place_syn(view_.tables(), arrival);
  const auto add_former = [&](BackendId gate) {
    if (!placed.next_hop || gate != placed.label.backend) steps.push_back({gate, Fit::fresh_address});
  };
  bool are_all = !view_.tables().moves.is_new();
  for_each_recent_table(view_.tables(), arrival, [&](const RecentTable& table) {
    are_all &= for_each_recent_choice(view_.tables(), arrival.hash, table, add_former);
  });
  claims_.for_each_claimant(arrival.hash, [&](BackendId gate, bool exact) {
    if (!exact && !are_all) add_former(gate);
  });
}

void UdpSearch::add_claimants(Steps& steps, FlowHash hash, Fit least) const {
  claims_.for_each_claimant(hash, [&](BackendId gate, bool exact) {
    if (exact) steps.push_back({gate, least, true});
  });
}

// The gates that would have a SYN in turn, if each bounced it.
void UdpSearch::add_placements(Steps& steps, const Arrival& arrival, uint32_t rounds, Fit least) const {
  Label bounce;
  for (uint32_t round = 0; round < rounds; ++round) {
    const Verdict placed = place_syn(view_.tables(), arrival, bounce);
    if (!placed.next_hop) return;
    steps.push_back({placed.label.backend, least});
    bounce = placed.label;
    bounce.leg = Leg::bounce;
  }
}

bool UdpSearch::may_be_dead(BackendId gate) const {
  const Route route = view_.tables().route(gate);
  return route.silent && !route.programs_run;
}

void UdpSearch::hear(BackendId gate, uint32_t quic_id_lengths) {
  id_lengths_[gate] = quic_id_lengths;
  Shared<uint32_t>& all = view_.tables().udp.id_lengths;
  if ((quic_id_lengths & ~all.get()) != 0) all.set(all.get() | quic_id_lengths);
}

void UdpSearch::tick(Duration elapsed, Engine first, Instant now) {
  UdpTables& tables = view_.tables().udp;
  // Each renewal lets a burst through, so they take turns.
  tables.unwanted[++ticks_ % UdpTables::unwanted_kinds].set(unwanted_per_turn);
  if (!tables.has_ports.get()) return;
  // The threads decide again all that XDP passes up, and cannot tell that it has come again.
  top_up(tables.searches[static_cast<size_t>(first)], searches_per_second, elapsed);
  top_up(tables.second_searches[static_cast<size_t>(first)], second_searches_per_second, elapsed);
  if (first == Engine::xdp)
    top_up(tables.searches[static_cast<size_t>(Engine::sockets)], searches_per_second + second_searches_per_second,
           elapsed);
  if (now >= watch_at_) watch_gates(now);
}

void UdpSearch::watch_gates(Instant now) {
  watch_at_ = now + watch_interval;
  Tables& tables = view_.tables();
  absl::erase_if(id_lengths_, [&](const auto& entry) { return !tables.route(entry.first).next_hop; });
  uint32_t lengths = 0;
  for (const auto& [gate, own] : id_lengths_) lengths |= own;
  tables.udp.id_lengths.set(lengths);

  absl::flat_hash_map<BackendId, Instant> unreached;
  for (uint32_t index = 0; index < max_backends; ++index) {
    const BackendId gate = backend_id(index);
    Instant since = now;
    if (may_be_dead(gate)) since = unreached[gate] = unreached_since_.try_emplace(gate, now).first->second;
    const bool is_lost = now - since >= time_to_give_up;
    if (tables.udp.is_lost[index].get() != is_lost) tables.udp.is_lost[index].set(is_lost);
  }
  unreached_since_ = std::move(unreached);
}

}  // namespace hover
