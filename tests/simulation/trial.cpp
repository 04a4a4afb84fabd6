#include "simulation/trial.hpp"

#include "simulation/convergence.hpp"
#include "simulation/faults.hpp"
#include "simulation/partition.hpp"
#include "simulation/sick_paths.hpp"
#include "simulation/udp_calls.hpp"

namespace hover::sim {
namespace {

// A crashed backend stops getting SYNs within this, and so does one whose state the balancers have yet to poll.
constexpr Duration health_time = 2s;
constexpr Duration recovery_time = 5s;

class Trial {
 public:
  explicit Trial(World& world) : world_(world), fleet_(world), staff_(world, fleet_), faults_(world, fleet_) {}

  void run() {
    await_rest();
    if (world_.plan.gates_come_late) world_.gates_answer_from = world_.time.now() + 1s;
    for (Client& client : fleet_.router.clients())
      world_.time.after(world_.dice.spell(2s), [&client] { client.dial(); });
    for (const ControllerNode& node : fleet_.controllers) old_disks_.push_back(node.disk.file);
    if (world_.plan.has_udp) (world_.udp = &udp_)->start();
    if (world_.plan.partition) {
      world_.time.run_for(5s);
      run_partition(world_, fleet_);
    } else if (world_.plan.sick_paths) {
      world_.time.run_for(5s);
      run_sick_paths(world_, fleet_);
    } else {
      staff_.start();
      faults_.start();
      world_.time.run_for(world_.plan.length);
    }

    world_.time.trace("the faults stop");
    faults_.stop();
    staff_.stop();
    await_rest(recovery_time);
    if (world_.plan.balances) end_balancing();
    if (world_.plan.loses_store) lose_store();
    if (world_.plan.has_services) {
      staff_.clear_the_way();
      await_rest();
    }
    udp_.begin_final_check();
    await(30s, [&] { return udp_.find_unanswered(); });
    hear_every_client();
    await_overdue_drains();
    // A backend that was full keeps its low weight until the next weights by load are in force.
    if (needs_load_weights(*fleet_.controllers.front().controller().set()))
      world_.time.run_for(LoadWeights::period + LoadWeights::least_gap);
    if (world_.dice.chance(0.3)) crash_one_backend();
    // The longest round is for fleets with over a hundred balancers to share it. With so few, one may be waited out.
    world_.time.run_for(std::max<Duration>(health_time, world_.plan.least_round + 800ms));
    await_rest();
    check_shares(world_, fleet_, staff_);
  }

 private:
  // Throws what `find_fault` gives if it has not come to give nothing within `limit`.
  void await(Duration limit, auto find_fault) {
    const Instant deadline = world_.time.now() + limit;
    while (const std::optional<Violation> fault = find_fault()) {
      if (world_.time.now() > deadline) throw Violation(*fault);
      world_.time.run_for(100ms);
    }
  }

  void await_rest(Duration limit = 15s) {
    await(limit, [&] { return find_unrest(world_, fleet_, staff_); });
  }

  // Every balancer must come to the same table by load, and then go back to the plain one.
  void end_balancing() {
    ++world_.tally["pools balanced by connections"];
    await(LoadWeights::life + LoadWeights::period, [&] { return find_odd_table(fleet_); });
    staff_.set_balance(Balance::weight, 0);
    await_rest();
  }

  // The controllers must find the set among the balancers, and build on that.
  void lose_store() {
    ++world_.tally["stores lost"];
    for (Process& node : fleet_.controllers) node.kill();
    fleet_.survey();
    world_.time.run_for(4s);
    for (ControllerNode& node : fleet_.controllers) {
      node.disk = {world_.dice.one_of({Bytes{}, Bytes{}, world_.dice.pick(old_disks_), node.disk.file})};
    }
    for (Process& node : fleet_.controllers) node.start(Disk::empty);
    const auto& intents = staff_.intents();
    const size_t active = std::ranges::find(intents, BackendState::active, &Operator::Intent::state) - intents.begin();
    staff_.set_weight(active, 4 - intents.at(active).weight);
    await(15s, [&] { return find_unrest_of_controllers(fleet_, staff_); });
    staff_.repeat_held_drains();
    await_rest();
  }

  void hear_every_client() {
    for (Client& client : fleet_.router.clients()) client.say_goodbye();
    await(120s, [&]() -> std::optional<Violation> {
      for (const Client& client : fleet_.router.clients()) {
        if (!client.is_done() && world_.calls.promised(client.tag())) {
          return Violation(1, "call {} fails the final check", client.tag());
        }
        if (client.is_retrying() && world_.calls.is_owed_reset(client.tag())) {
          return Violation(Violation::liveness, "call {} is never told that it is gone", client.tag());
        }
      }
      return std::nullopt;
    });
  }

  // The fleet's watch allows them 15 s.
  void await_overdue_drains() {
    for (BackendNode& node : fleet_.backends) {
      while (fleet_.is_late(node)) world_.time.run_for(100ms);
    }
  }

  void crash_one_backend() {
    for (BackendNode* node : world_.dice.pick(fleet_.backends).neighbours()) {
      world_.calls.crashed(node->address());
      node->power_off();
    }
    fleet_.survey();
  }

  World& world_;
  Fleet fleet_;
  Operator staff_;
  Faults faults_;
  UdpCalls udp_{world_, fleet_};
  std::vector<Bytes> old_disks_;
};

}  // namespace

Result run_trial(uint64_t seed, const Settings& settings) {
  World world(seed, settings);
  Result result;
  try {
    Trial(world).run();
  } catch (const Violation& violation) {
    result.violation = violation;
  }
  result.simulated = world.time.now().time_since_epoch();
  result.fingerprint = world.network.fingerprint();
  result.tally = std::move(world.tally);
  return result;
}

}  // namespace hover::sim
