#pragma once

#include "control/controller.hpp"
#include "simulation/store.hpp"

namespace hover::sim {

// The real Controller and its Replica, driven as daemon/controller/controller_loop.cpp and replica_host.cpp drive them.
class ControllerNode : public Process {
 public:
  using Reader = std::function<void(const Outcome& outcome)>;

  ControllerNode(World& shared, Ipv4 address, Store& store);

  // The reader is not called if the process dies first.
  void submit(const Change& change, Reader reader);
  void rebalance(const RebalanceRequest& request);

  // These need a process that is up.
  [[nodiscard]] const Controller& controller() const { return *controller_; }
  [[nodiscard]] FleetView view() const { return controller_->view(clock.now()); }

  replication::MemoryDisk disk;

 private:
  void begin(Disk state) override;
  void spoil_disk(Disk state);
  void receive(Port port, Ipv4 source, Bytes& bytes) override;
  void tick();
  void turn();

  [[nodiscard]] Replica& replica() { return controller_->replica(); }
  void serve_replica();
  void write(replication::DiskWrite write);
  void ask(ControllerNode& peer, const replication::Question& question, Duration waited = {});
  [[nodiscard]] Duration stream_delay();
  // `perform` takes effect in etcd and gives the reply, which goes to `handle`. If that comes too late, `failure` does.
  template <typename Reply>
  void call_etcd(bool writes, auto perform, Reply failure, auto handle);

  Store& store_;
  std::optional<Controller> controller_;
  std::map<Ticket, Reader> readers_;
  std::map<Ticket, std::function<void(const replication::Report&)>> askers_;
  Ticket last_ticket_ = 0;
  uint64_t starts_ = 0;
  std::map<Ipv4, std::optional<replication::Report>> last_reports_;
  std::optional<replication::DiskWrite> writing_;
  Bytes old_file_;
  uint64_t unix_ms_at_zero_ = 0;
};

}  // namespace hover::sim
