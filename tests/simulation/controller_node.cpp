#include "simulation/controller_node.hpp"

namespace hover::sim {
namespace {

constexpr Duration store_timeout = 400ms;

}  // namespace

void ControllerNode::begin(Disk /*disk*/) {
  const Plan& plan = world.plan;
  const bool first_start = !controller_;
  readers_.clear();
  controller_.emplace(
      Controller::Options{address(), plan.fleet, plan.keys, plan.signing, first_start, world.dice.next()}, clock.now());
  tick();
}

void ControllerNode::submit(const Change& change, Reader reader) {
  after(200us, [this, change, waiting = std::move(reader)] {
    readers_[++last_ticket_] = waiting;
    controller_->submit(last_ticket_, change, clock.now());
    turn();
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
  if (const auto call = controller_->poll_store(clock.now(), 0)) call_store(*call);
}

// A call that has left takes effect even if its sender dies.
void ControllerNode::call_store(const StoreCall& call) {
  Dice& dice = world.dice;
  const bool times_out = !world.network.joins(address(), store_address) || (store_.flaky && dice.chance(0.5));
  const bool arrives = world.network.passes(address(), store_address) && (!times_out || dice.chance(0.6));
  const Duration delay = times_out ? dice.spell(4s) : dice.between(300us, 5ms);
  if (times_out && !call.record.empty()) ++world.tally["writes of unknown outcome"];

  const auto reply = std::make_shared<StoreReply>();
  if (arrives) {
    world.time.after(delay, [this, call, reply] {
      *reply = store_.records.call(call);
      world.changes.quorum_met();
    });
  }
  const bool lies = world.plan.sabotage == Sabotage::lone_controller && call.record.empty();
  const StoreReply no_reply = lies ? StoreReply{StoreReply::Status::matched} : StoreReply{};
  after(times_out ? store_timeout : 2 * delay, [this, reply, times_out, no_reply] {
    controller_->handle_store(times_out ? no_reply : *reply, clock.now());
    turn();
  });
}

}  // namespace hover::sim
