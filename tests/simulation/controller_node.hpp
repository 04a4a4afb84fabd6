#pragma once

#include "control/controller.hpp"
#include "simulation/process.hpp"
#include "support/memory_store.hpp"

namespace hover::sim {

// The compare-and-swap store that the controllers share.
struct Store {
  MemoryStore records;
  bool flaky = false;  // Many calls time out, and take effect before that, long after it, or never.
};

// The real Controller, driven as daemon/controller/controller_loop.cpp drives it. It has no disk of its own.
class ControllerNode : public Process {
 public:
  using Reader = std::function<void(const Outcome& outcome)>;

  ControllerNode(World& shared, Ipv4 address, Store& store) : Process(shared, address), store_(store) {}

  // The reader is not called if the process dies first.
  void submit(const Change& change, Reader reader);

  // These need a process that is up.
  [[nodiscard]] const Controller& controller() const { return *controller_; }
  [[nodiscard]] FleetView view() const { return controller_->view(clock.now()); }

 private:
  void begin(Disk disk) override;
  void receive(Port port, Ipv4 source, Bytes& bytes) override;
  void tick();
  void turn();
  void call_store(const StoreCall& call);

  Store& store_;
  std::optional<Controller> controller_;
  std::map<Ticket, Reader> readers_;
  Ticket last_ticket_ = 0;
};

}  // namespace hover::sim
