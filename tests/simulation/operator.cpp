#include "simulation/operator.hpp"

namespace hover::sim {

Operator::Operator(World& world, Fleet& fleet)
    : world_(world),
      fleet_(fleet),
      intents_(world.plan.backends.size()),
      active_(intents_.size() - 1),
      deadline_(world.plan.fleet.drain_deadline) {
  if (world.plan.has_services) place_in_pools();
  Change change{.op = Op::add};
  for (size_t backend = 0; backend < active_; ++backend) {
    intents_[backend] = {BackendState::active, world.dice.one_of<uint16_t>({1, 3})};
    change.targets.push_back(enrolment_of(backend));
  }
  world.changes.drain_requested(address_of(active_));
  submit(change, [this](const Outcome&) {
    if (world_.plan.has_services) add_media();
  });
  switch_stamps(world.plan.stamps);
  if (world.plan.balances) set_balance(Balance::connections, world.dice.one_of({0, 0, 20}));
}

void Operator::start() {
  if (world_.plan.is_mid_upgrade) {
    world_.time.after(Dice(world_.plan.keys.flow.first, 56).between(0s, world_.plan.length), [this] {
      if (stopped_) return;
      ++world_.tally["upgrades finished"];
      submit({.op = Op::finish_upgrade, .force = true}, [](const Outcome&) {}, [] {});
    });
  }
  for (size_t backend = 0; backend < intents_.size(); ++backend) rest(backend);
  if (world_.plan.changes_settings) change_settings();
  if (world_.plan.has_services) tend_services();
  if (paces_ && pacing_.chance(0.5)) rebalance({"0", pacing_.between(1, 5)}, 0, 0);
}

void Operator::rebalance(const RebalanceRequest& request, size_t controller, uint32_t renewals) {
  if (stopped_) return;
  if (renewals == 0) {
    return world_.time.after(pacing_.between(0s, world_.plan.change_gap), [=, this] {
      rebalance({std::to_string(++requests_), request.rate}, controller, pacing_.between(1, 16));
    });
  }
  if (pacing_.chance(0.1)) controller = pacing_.below(fleet_.controllers.size());
  fleet_.controllers[controller].rebalance(request);
  world_.time.after(500ms, [=, this] { rebalance(request, controller, renewals - 1); });
}

void Operator::submit(Change change, ControllerNode::Reader then, Action if_refused) {
  ++under_way_;
  change.request_id = std::to_string(++requests_);
  if (world_.time.tracing()) trace_details(change);
  world_.time.trace("the operator asks {} {}{}", to_string(change.op),
                    change.targets.empty() ? Ipv4{} : change.targets[0].address, change.force ? " by force" : "");
  try_again(std::make_shared<Request>(std::move(change), std::move(then), std::move(if_refused), newest_));
}

void Operator::try_again(const std::shared_ptr<Request>& request) {
  if (request->answered) return;
  world_.time.after(world_.dice.between(300ms, 2s), [this, request] { try_again(request); });
  world_.dice.pick(fleet_.controllers).submit(request->change, [this, request](const Outcome& outcome) {
    if (outcome.effect.ruling == Ruling::unavailable || std::exchange(request->answered, true)) return;
    if (outcome.effect.ruling != Ruling::done && request->if_refused) {
      --under_way_;
      return request->if_refused();
    }
    if (outcome.effect.ruling != Ruling::done) {
      throw Violation(4, "{} was refused: {}", to_string(request->change.op), outcome.effect.reason);
    }
    world_.time.trace("request {} is acknowledged as set {}, {} unconfirmed", request->change.request_id,
                      outcome.version.counter, outcome.unconfirmed.size());
    if (outcome.version < request->newest) throw Violation(4, "a change was acknowledged with an older set");
    --under_way_;
    ++world_.tally["changes acknowledged"];
    world_.changes.acknowledged(outcome.version);
    newest_ = std::max(newest_, outcome.version);
    request->then(outcome);
  });
}

void Operator::rest(size_t backend) {
  world_.time.after(world_.dice.between(0s, world_.plan.change_gap), [this, backend] { act(backend); });
}

void Operator::act(size_t backend) {
  if (stopped_) return;
  if (is_applying_) return rest(backend);
  const BackendState state = intents_[backend].state;
  const uint64_t roll = world_.dice.below(100);
  const Action then_rest = [this, backend] { rest(backend); };
  if (state != BackendState::active) {
    if (state == BackendState::draining && roll < 20) return take_out(backend, Op::remove, false, then_rest);
    return roll < 80 ? bring_back(backend) : rest(backend);
  }
  if (world_.plan.has_services && world_.dice.chance(0.4)) return change_terms(backend);
  if (roll < 20 || active_ == 1) return set_weight(backend, world_.dice.one_of<uint16_t>({1, 3}));
  --active_;
  if (world_.plan.deaths && roll >= 60) return take_out(backend, Op::remove, true, then_rest);
  if (roll < 60) return take_out(backend, Op::drain, false, [this, backend] { deploy_when_drained(backend); });
  take_out(backend, roll < 80 ? Op::drain : Op::remove, roll >= 96, then_rest);
}

void Operator::set_weight(size_t backend, uint16_t weight) {
  submit({.op = Op::weight, .targets = {{address_of(backend), weight}}}, [this, backend, weight](const Outcome&) {
    intents_[backend].weight = weight;
    rest(backend);
  });
}

void Operator::set_balance(Balance balance, uint32_t slow_start_s) {
  submit({.op = Op::settings, .settings = {.balance = balance, .slow_start_s = slow_start_s}}, [](const Outcome&) {});
}

void Operator::repeat_held_drains() {
  const SharedSet set = fleet_.controllers.front().controller().set();
  for (size_t backend = 0; backend < intents_.size(); ++backend) {
    const Backend* entry = set->set.find(address_of(backend));
    const BackendState state = intents_[backend].state;
    if (entry == nullptr || !set->held.contains(entry->id) || state == BackendState::active) continue;
    ++world_.tally["late drains asked for again"];
    // From now on only the new drain's deadline may close a connection.
    world_.changes.return_requested(entry->address);
    world_.changes.return_acknowledged(entry->address);
    take_out(backend, state == BackendState::draining ? Op::drain : Op::remove, state == BackendState::abandoned,
             [] {});
  }
}

void Operator::take_out(size_t backend, Op op, bool force, const Action& then) {
  const Ipv4 address = address_of(backend);
  const BackendState state = op == Op::drain ? BackendState::draining
                             : force         ? BackendState::abandoned
                                             : BackendState::leaving;
  intents_[backend].state = state;
  Change change{.op = op, .targets = {{address}}, .force = force || op == Op::drain};
  if (op == Op::drain && world_.dice.chance(0.1)) change.deadline_s = world_.dice.between(1, 2 * (deadline_ / 1s));
  if (paces_ && op == Op::drain && pacing_.chance(0.7))
    change.spread_s = pacing_.between(1, change.deadline_s.value_or(world_.plan.drain_deadline / 1s));
  world_.changes.drain_requested(address, change.deadline_s ? std::optional(*change.deadline_s * 1s) : std::nullopt,
                                 change.spread_s.value_or(0) * 1s);
  if (op == Op::remove) world_.calls.may_lose_id(address);
  watch_removal(backend);
  const auto done = [=, this](const Outcome& outcome) {
    if (!force) world_.changes.drain_acknowledged(address, outcome.unconfirmed.empty());
    then();
  };
  // The others may all be down, and a port's last server is removed only after a forced drain.
  const Action drain_first = [=, this] {
    ++world_.tally["removals of a last server refused"];
    submit({.op = Op::drain, .targets = {{address}}, .force = true},
           [=, this](const Outcome&) { submit(change, done); });
  };
  submit(change, done, change.force ? Action{} : drain_first);
}

// A backend that is removed by force, or that is cut off until after its deadline, leaves its connections behind.
void Operator::watch_removal(size_t backend) {
  const BackendState state = intents_[backend].state;
  if (state != BackendState::leaving && state != BackendState::abandoned) return;
  const Ipv4 address = address_of(backend);
  if (state == BackendState::abandoned || world_.changes.is_past_deadline(address)) {
    world_.calls.give_up(address);
    world_.changes.given_up(address);
  }
  world_.time.after(std::min<Duration>(world_.plan.drain_deadline / 100, 1s),
                    [this, backend] { watch_removal(backend); });
}

void Operator::bring_back(size_t backend) {
  const Ipv4 address = address_of(backend);
  Change change{.op = Op::undrain, .targets = {{address}}};
  if (intents_[backend].state != BackendState::draining)
    change = {.op = Op::add, .targets = {enrolment_of(backend)}, .force = world_.plan.has_services};
  world_.changes.return_requested(address);
  submit(change, [this, backend, address](const Outcome&) {
    world_.changes.return_acknowledged(address);
    world_.calls.take_back(address);
    intents_[backend].state = BackendState::active;
    ++active_;
    rest(backend);
  });
}

// It takes an up-to-date controller's word that the backend is empty, so the restart excuses nothing.
void Operator::deploy_when_drained(size_t backend) {
  if (stopped_) return;
  const ControllerNode& controller = world_.dice.pick(fleet_.controllers);
  BackendNode& node = fleet_.backends[backend];
  const auto says_drained = [&](const BackendView& view) {
    return view.backend.address == node.address() && view.drained;
  };
  const SharedSet set = controller.runs() ? controller.controller().set() : nullptr;
  if (is_applying_ || !node.runs() || !set || set->version < newest_ ||
      std::ranges::none_of(controller.view().backends, says_drained)) {
    return world_.time.after(300ms, [this, backend] { deploy_when_drained(backend); });
  }
  ++world_.tally["backends deployed"];
  if (!node.has_endpoints()) {
    node.power_off();
    fleet_.survey();
    node.boot();
  }
  bring_back(backend);
}

void Operator::change_settings() {
  if (stopped_) return;
  const auto again = [this] {
    world_.time.after(world_.dice.between(0s, 2 * world_.plan.change_gap), [this] { change_settings(); });
  };
  if (world_.dice.chance(0.5)) {
    const Duration deadline = world_.plan.drain_deadline * world_.dice.one_of({1, 2, 100});
    world_.changes.deadline_requested(deadline);
    return submit({.op = Op::settings, .settings = {.drain_deadline_s = deadline / 1s}}, [=, this](const Outcome&) {
      world_.changes.deadline_acknowledged();
      deadline_ = deadline;
      again();
    });
  }
  const bool open = !has_second_port_;
  Change change{.op = Op::settings};
  (open ? change.settings.add_ports : change.settings.remove_ports) = {second_port};
  world_.changes.second_port_requested(open);
  submit(change, [=, this](const Outcome&) {
    world_.changes.second_port_acknowledged(open);
    has_second_port_ = open;
    again();
  });
}

void Operator::switch_stamps(bool on) {
  if (stopped_) return;
  submit({.op = Op::stamps, .stamps = on}, [this, on](const Outcome&) {
    stamps_ = on;
    if (!world_.plan.switches_stamps) return;
    world_.time.after(world_.dice.between(0s, world_.plan.change_gap), [this, on] { switch_stamps(!on); });
  });
}

}  // namespace hover::sim
