#pragma once

#include "simulation/fleet.hpp"

namespace hover::sim {

// Draws faults from the plan's kinds of trouble. They overlap freely, and each is undone a while later.
class Faults {
 public:
  Faults(World& world, Fleet& fleet) : world_(world), fleet_(fleet) {}

  void start();
  // Undoes all that stand, and draws no more.
  void stop();

 private:
  void inflict(Trouble trouble);
  void undo_later(Action undo);
  void undo(uint64_t fault);

  void crash(Process& node, Disk disk);
  void pause(Process& node);
  void starve(Process& node, Duration cost);
  void starve_all(auto& nodes) {
    const Duration cost = any_cost();
    for (Process& node : nodes) starve(node, cost);
  }
  void stop_gracefully(BalancerNode& node);
  void crash_host(BackendNode& node);
  void deafen(BackendNode& node);
  void cut(Ipv4 one, const std::vector<Ipv4>& others);
  void spoil(Weather& weather, Duration most_jitter);
  void flood();
  void raise(bool& flag);

  [[nodiscard]] Disk any_disk() { return world_.dice.one_of({Disk::kept, Disk::old, Disk::empty}); }
  [[nodiscard]] Duration any_cost() { return world_.dice.one_of<Duration>({1ms, 5ms, 20ms, 100ms}); }
  [[nodiscard]] std::vector<Ipv4> all_hosts() const;

  World& world_;
  Fleet& fleet_;
  std::map<uint64_t, Action> standing_;
  uint64_t faults_ = 0;
  bool stopped_ = false;
};

}  // namespace hover::sim
