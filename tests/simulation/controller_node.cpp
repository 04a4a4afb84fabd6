#include "simulation/controller_node.hpp"

namespace hover::sim {
namespace {

constexpr Duration store_timeout = 400ms;
constexpr Duration peer_timeout = 3s;
constexpr Duration syn_timeout = 1s;  // TCP sends its SYN again, once within `peer_timeout`.
constexpr uint64_t year_ms = 31'536'000'000;

}  // namespace

ControllerNode::ControllerNode(World& shared, Ipv4 address, Store& store) : Process(shared, address), store_(store) {
  store_.controllers[address] = this;
}

void ControllerNode::begin(Disk state) {
  const Plan& plan = world.plan;
  Dice& dice = world.dice;
  const bool first_start = ++starts_ == 1;
  readers_.clear();
  askers_.clear();
  store_.members[address()] = {};
  spoil_disk(state);
  unix_ms_at_zero_ = (dice.chance(0.2) ? dice.between(50U, 64U) : 57) * year_ms + dice.below(100);
  Controller::Store store{{address(), plan.fleet.controllers, first_start, dice.next()}, disk.load({})};
  controller_.emplace(Controller::Options{address(), plan.fleet, plan.keys, plan.signing, dice.next(),
                                          current_level - (plan.is_mid_upgrade ? 1 : 0)},
                      clock.now(), std::move(store));
  tick();
}

// While the operator works, a disk is lost only if the others are sure, since no more is promised. Any number of hosts
// may lose power, which cuts short the write that was under way.
void ControllerNode::spoil_disk(Disk state) {
  Dice& dice = world.dice;
  if (auto torn = std::exchange(writing_, std::nullopt); torn && dice.chance(0.5)) {
    if (!torn->replaces && dice.chance(0.5)) torn->bytes.resize(dice.below(torn->bytes.size()));
    torn->promise.sure = disk.sure;
    disk.write(*torn);
  }
  if (state == Disk::kept) return;
  const auto is_sure = [&](const auto& one) { return one.second == this || one.second->disk.sure; };
  const bool is_lost = std::ranges::all_of(store_.controllers, is_sure) && dice.chance(0.7);
  if (is_lost) disk.file = state == Disk::old ? old_file_ : Bytes{};
  if (controller_) ++world.tally[is_lost ? "controllers' disks lost" : "controllers' power cuts"];
  disk.sure = false;
}

void ControllerNode::submit(const Change& change, Reader reader) {
  after(200us, [this, change, waiting = std::move(reader)] {
    readers_[++last_ticket_] = waiting;
    controller_->submit(last_ticket_, change, clock.now());
    turn();
  });
}

void ControllerNode::rebalance(const RebalanceRequest& request) {
  after(200us, [this, request] {
    world.changes.rebalance_requested(request.rate);
    controller_->rebalance(request, clock.now());
  });
}

void ControllerNode::receive(Port /*port*/, Ipv4 source, Bytes& bytes) {
  controller_->handle_message(source, bytes, clock.now());
  turn();
}

void ControllerNode::tick() {
  turn();
  after(Controller::tick_interval, [this] { tick(); });
}

void ControllerNode::turn() {
  controller_->tick(clock.now());
  send(Port::control, controller_->take_datagrams());
  for (const Controller::Answer& answer : controller_->take_answers()) {
    readers_.extract(answer.ticket).mapped()(std::get<Outcome>(answer.result));
  }
  serve_replica();
}

void ControllerNode::serve_replica() {
  Replica::Work work = replica().poll(clock.now(), unix_ms_at_zero_ + world.time.now().time_since_epoch() / 1ms);
  if (work.write) write(std::move(*work.write));
  if (work.launch) {
    const replication::TermRecord& term_record = work.launch->term_record;
    world.time.trace("{} starts etcd in term {}, of {}", address(), term_record.term.generation,
                     term_record.members.size());
    if (store_.clusters.try_emplace(term_record.term).second) ++world.tally["clusters of etcd founded"];
    store_.members[address()] = {term_record, world.time.now() + world.dice.between(100ms, 600ms)};
  }
  if (work.call) {
    using Reply = replication::SequencerReply;
    const bool lies = world.plan.sabotage == Sabotage::lone_controller && work.call->record.empty();
    call_etcd(
        !work.call->record.empty(), [this, call = *work.call] { return store_.clusters[call.term].call(call); },
        lies ? Reply(std::in_place) : Reply(),
        [this](const Reply& reply) { replica().handle_reply(reply, clock.now()); });
  }
  for (const auto& [to, question] : work.questions) ask(*store_.controllers.at(to), question);
  for (const auto& [ticket, report] : work.answers) askers_.extract(ticket).mapped()(report);
}

void ControllerNode::write(replication::DiskWrite write) {
  writing_ = std::move(write);
  after(world.dice.spell(20ms), [this] {
    disk.write(*std::exchange(writing_, std::nullopt));
    if (world.dice.chance(0.1)) old_file_ = disk.file;
    replica().handle_written(true, clock.now());
    turn();
  });
}

void ControllerNode::ask(ControllerNode& peer, const replication::Question& question, Duration waited) {
  const bool is_linked = world.network.joins(address(), peer.address());
  const bool replays = !is_linked && world.plan.sabotage == Sabotage::lone_controller;
  if (!is_linked && !replays && waited < syn_timeout)
    return after(syn_timeout, [this, &peer, question] { ask(peer, question, syn_timeout); });

  using Report = replication::Report;
  const auto is_over = std::make_shared<bool>(false);
  const auto end = [this, to = peer.address(), is_over](const std::optional<Report>& report) {
    if (std::exchange(*is_over, true)) return;
    if (report || world.plan.sabotage != Sabotage::lone_controller) last_reports_[to] = report;
    if (!report && last_reports_[to]) {  // Its clocks would give a replay away.
      last_reports_[to]->steady_ms = 0;
      last_reports_[to]->reckoned_ms.clear();
    }
    replica().handle_report(to, last_reports_[to], clock.now());
    turn();
  };
  after(replays || (is_linked && !peer.is_up()) ? stream_delay() : peer_timeout - waited, [end] { end(std::nullopt); });
  if (!is_linked || !peer.is_up()) return;

  const auto reply = [this, &peer, end, start = starts_](const Report& report) {
    if (start != starts_ || !is_up() || !world.network.joins(address(), peer.address())) return;
    world.changes.quorum_met();
    after(stream_delay(), [end, report] { end(report); });
  };
  peer.after(stream_delay(), [&peer, question, reply] {
    peer.askers_[++peer.last_ticket_] = reply;
    peer.replica().handle_question(peer.last_ticket_, question, peer.clock.now());
    peer.turn();
  });
}

// Controllers talk over TCP, which turns a loss into a wait.
Duration ControllerNode::stream_delay() {
  const Weather& weather = world.network.weather;
  Duration delay = 200us + world.dice.spell(weather.jitter);
  for (Duration wait = 200ms; wait < peer_timeout && world.dice.chance(weather.loss); wait *= 2) delay += wait;
  return delay;
}

// A call that has left takes effect even if its sender dies.
template <typename Reply>
void ControllerNode::call_etcd(bool writes, auto perform, Reply failure, auto handle) {
  Dice& dice = world.dice;
  const bool is_led = store_.has_leader(world, address());
  const bool times_out =
      !is_led || !world.network.joins(address(), store_address) || (store_.flaky && dice.chance(0.5));
  const bool arrives = is_led && world.network.passes(address(), store_address) && (!times_out || dice.chance(0.6));
  const Duration delay = times_out ? dice.spell(4s) : dice.between(300us, 5ms);
  if (times_out && writes) ++world.tally["writes of unknown outcome"];

  const auto reply = std::make_shared<Reply>();
  if (arrives) {
    world.time.after(delay, [perform, reply] { *reply = perform(); });
  }
  after(times_out ? store_timeout : 2 * delay, [this, reply, times_out, failure, handle] {
    handle(times_out ? failure : *reply);
    turn();
  });
}

}  // namespace hover::sim
