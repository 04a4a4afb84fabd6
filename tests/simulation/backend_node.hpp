#pragma once

#include <deque>
#include <functional>

#include "gate/gate.hpp"
#include "simulation/gated_host.hpp"
#include "simulation/process.hpp"

namespace hover::sim {

// A backend. The process is its gate, the real one, driven as daemon/gate/gate.cpp drives it. The host runs on while
// that is dead or paused, and the disk outlasts the host. For an endpoint the host is its container, and the gate is a
// part of its node's, as in daemon/gate/containers.
class BackendNode : public Process {
 public:
  BackendNode(World& shared, Ipv4 address);

  // Makes it an endpoint, before its first boot.
  void put_on(BackendNode& node);
  void boot();
  void power_off();

  // It needs a process that is up.
  [[nodiscard]] Enrolment standing() const { return gate_ ? gate_->stats(clock.now()).standing : Enrolment{}; }
  [[nodiscard]] BackendNode& node() const { return *node_; }
  [[nodiscard]] bool has_endpoints() const { return !endpoints_.empty(); }
  // The backends of its node, with the host first.
  [[nodiscard]] std::vector<BackendNode*> neighbours() const;
  [[nodiscard]] std::vector<Process*> parts() override;
  // Null while the host is off.
  [[nodiscard]] ServerKernel* kernel() { return host_ ? &host_->kernel() : nullptr; }

  bool data_port_blocked = false;
  [[nodiscard]] bool has_been_on_since(Instant time) const { return host_ && booted_at_ <= time; }

 private:
  struct Files {
    Bytes standing;
    Bytes opened;
    Bytes seals;
  };

  void forget(Files left);
  void begin(Disk disk) override;
  bool intercept(Port port, Ipv4 source, Bytes& bytes) override;
  [[nodiscard]] Queue queue_for(Port port, const Bytes& bytes) const override;
  void receive(Port port, Ipv4 source, Bytes& bytes) override;
  [[nodiscard]] bool pass_door(Ipv4 source, Bytes& bytes);
  bool deliver(const Received& message);
  void await_entry();
  void follow_doors();
  void tick_gate();
  void take_socket_dump();
  void tick_kernel();
  void flush();
  void write_later(std::function<void()> write);

  BackendNode* node_ = this;
  std::vector<BackendNode*> endpoints_;
  std::map<BackendId, BackendNode*> doors_;  // The host's programs hold these.
  std::shared_ptr<GatedHost> host_;
  Instant booted_at_;
  uint64_t boot_ = 0;
  Version newest_;  // That it has acted on, since it last lost its disk.
  Files disk_;
  Files old_disk_;
  std::deque<std::function<void()>> unwritten_;  // In the order in which they reach the disk.
  std::optional<Gate> gate_;
};

}  // namespace hover::sim
