#pragma once

#include <deque>
#include <functional>

#include "gate/gate.hpp"
#include "simulation/gated_host.hpp"
#include "simulation/process.hpp"

namespace hover::sim {

// A backend. The process is its gate, the real one, driven as daemon/gate/gate.cpp drives it. The host runs on while
// that is dead or paused, and the disk outlasts the host.
class BackendNode : public Process {
 public:
  BackendNode(World& shared, Ipv4 address);

  void boot();
  void power_off();

  // It needs a process that is up.
  [[nodiscard]] Enrolment standing() const { return gate_->stats(clock.now()).standing; }
  // Null while the host is off.
  [[nodiscard]] ServerKernel* kernel() { return host_ ? &host_->kernel() : nullptr; }

  bool data_port_blocked = false;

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
  void tick_gate();
  void take_socket_dump();
  void tick_kernel();
  void flush();
  void write_later(std::function<void()> write);

  std::shared_ptr<GatedHost> host_;
  uint64_t boot_ = 0;
  Version newest_;  // That it has acted on, since it last lost its disk.
  Files disk_;
  Files old_disk_;
  std::deque<std::function<void()>> unwritten_;  // In the order in which they reach the disk.
  std::optional<Gate> gate_;
};

}  // namespace hover::sim
