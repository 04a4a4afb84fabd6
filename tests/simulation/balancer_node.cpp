#include "simulation/balancer_node.hpp"

#include <cstring>

#include "balancer/paths/departure.hpp"

namespace hover::sim {
namespace {

// A table takes longer to build than a second of a trial takes to run, and small fleets keep needing the same ones.
BuiltTable table_for(SignedSet set, Sabotage sabotage, bool has_pools) {
  constexpr size_t most_remembered = 1024;
  thread_local std::map<Bytes, BuiltTable> remembered;

  for (Backend& backend : set.set.backends) {
    backend.changed_at = 0;
    if (sabotage == Sabotage::flat_weights) backend.weight = 1;
  }
  std::erase_if(set.set.backends, [](const Backend& backend) { return backend.state != BackendState::active; });
  if (set.load_serial != 0 || has_pools) return build_table(set);
  if (remembered.size() > most_remembered) remembered.clear();
  const auto [found, fresh] = remembered.try_emplace(encode(set.set.backends));
  if (fresh) found->second = build_table(set);
  return {set.version, found->second.slots, found->second.digest};
}

}  // namespace

void BalancerNode::begin(Disk disk) {
  const Plan& plan = world.plan;
  if (disk != Disk::kept) on_disk_ = disk == Disk::old ? on_old_disk_ : SavedState();
  const TableLayout layout(plan.fleet);
  memory_.resize(layout.size() / sizeof(Line) + 1);
  std::memset(memory_.data(), 0, layout.size());
  view_ = layout.view({reinterpret_cast<uint8_t*>(memory_.data()), layout.size()});
  newest_ = {};
  blocks_ = {};
  load_.emplace(address(), world.plan.fleet.balancers.size() - 1, world.tally);
  balancer_.emplace(plan.node_file, plan.keys, Balancer::Identity{address(), world.dice.next(), plan.least_round},
                    view_, on_disk_, clock.now());
  tick();
}

void BalancerNode::withdraw() {
  balancer_->withdraw(clock.now());
  flush();
}

bool BalancerNode::intercept(Port port, Ipv4 source, Bytes& bytes) {
  if (port != Port::data || !world.plan.xdp || !is_up()) return false;
  decide(source, bytes);
  return true;
}

BalancerNode::Queue BalancerNode::queue_for(Port port, const Bytes& bytes) const {
  return port == Port::data ? Queue::packets : static_cast<Queue>(lane_of(bytes, address()));
}

void BalancerNode::receive(Port port, Ipv4 source, Bytes& bytes) {
  if (port == Port::data) return decide(source, bytes);
  balancer_->handle_message(source, bytes, clock.now());
  flush();
}

void BalancerNode::decide(Ipv4 source, const Bytes& datagram) {
  if (flooded) view_.credits().best_effort.set(0);
  Arrival arrival;
  const Screen screen{SourceRanges(blocks_.words.empty() ? nullptr : blocks_.words.data())};
  Verdict verdict = decide_datagram(view_, source, datagram.data(), datagram.data() + datagram.size(), arrival, screen);
  if (verdict.reason == Drop::probe) return;
  if (world.plan.sabotage == Sabotage::guessing && verdict.slow_task == SlowTask::reserved_lookup && !arrival.bounced) {
    const Verdict guess = place_syn(tables(), arrival);
    verdict = {guess.next_hop, guess.label, verdict.slow_task};
  }
  world.time.trace("{} decides port {} seq {}: next hop {}, evidence {}, errand {}, drop {}", address(),
                   arrival.packet.source_port, arrival.packet.seq, verdict.next_hop,
                   static_cast<int>(verdict.label.evidence), static_cast<int>(verdict.slow_task),
                   drop_names[static_cast<int>(verdict.reason)]);
  if (verdict.reason != Drop::none) return;

  const ByteView packet = std::span(datagram).subspan(arrival.packet_at, arrival.packet.length);
  if (verdict.slow_task == SlowTask::relay_reply)
    return world.network.send(address(), router_address, Port::data, {packet.begin(), packet.end()});
  if (verdict.next_hop) {
    Outbox outbox{&view_.tables()};
    outbox.send(with_detour(view_.tables(), verdict, arrival), packet);
    send(Port::data, std::move(outbox.packets));
  }
  if (verdict.slow_task == SlowTask::none) return;
  after(
      200us,
      [this, referral = Referral{verdict.slow_task, arrival, {packet.begin(), packet.end()}}] { refer(referral); },
      Queue::referrals);
}

void BalancerNode::refer(const Referral& referral) {
  balancer_->handle_referral(referral, clock.now());
  flush();
}

void BalancerNode::tick() {
  if (flooded) view_.credits().best_effort.set(0);
  if (empty_out(static_cast<Queue>(Lane::poll_answers))) balancer_->handle_lost_answers();
  balancer_->set_has_session(balancer_->ready() && world.network.joins(address(), router_address));
  balancer_->tick(clock.now());
  for (const std::string& line : balancer_->take_news()) world.time.trace("{} logs: {}", address(), line);
  flush();
  after(Balancer::tick_interval, [this] { tick(); });
}

void BalancerNode::flush() {
  const SharedSet set = balancer_->take_new_set();
  if (set) load_->has_members(std::ranges::count_if(set->set.backends, &Backend::is_member), world.time.now());
  balancer_->lookups().for_each(
      [&](uint64_t number, const Lookup& question) { load_->has_lookup(number, question.serial); });
  std::vector<Datagram> datagrams = balancer_->take_datagrams();
  const int copies = world.plan.sabotage == Sabotage::eager_retries && is_starved() ? 3 : 1;
  for (int copy = 0; copy < copies; ++copy) {
    for (const Datagram& datagram : datagrams) load_->sends(datagram, world.time.now());
  }
  send(Port::control, std::move(datagrams));
  send(Port::data, balancer_->take_packets());
  for (Bytes& probe : balancer_->take_probes())
    world.network.send(address(), router_address, Port::data, std::move(probe));
  if (const std::optional<SavedState> held = balancer_->take_to_store()) keep(*held);
  // The newest set may have come without its blocks.
  if (const SharedSet& whole = balancer_->whole_set(); world.plan.has_services && whole && whole != blocks_from_) {
    blocks_from_ = whole;
    if (whole->copy) blocks_ = build_ranges(whole->copy->records, 0);
  }
  if (!set) return;
  world.time.trace("{} has set {}", address(), set->version.counter);
  if (const std::pair next(set->version, set->load_serial); next <= std::exchange(newest_, next))
    throw Violation(4, "{} went back to an older set", address());
  build(set);
}

void BalancerNode::build(const SharedSet& set) {
  const Duration time = world.plan.sabotage == Sabotage::slow_tables ? 4s : world.dice.between(1ms, 100ms);
  after(time, [this, set] { balancer_->handle_table(table_for(*set, world.plan.sabotage, world.plan.has_services)); });
}

void BalancerNode::keep(const SavedState& held) {
  after(50ms, [this, held] {
    on_disk_ = held;
    if (on_old_disk_ == SavedState() || world.dice.chance(0.1)) on_old_disk_ = held;
  });
}

}  // namespace hover::sim
