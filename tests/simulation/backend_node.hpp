#pragma once

#include "gate/gate.hpp"
#include "simulation/process.hpp"
#include "simulation/server_kernel.hpp"

namespace hover::sim {

// A backend's host. The process is its gate, the real one, driven as daemon/gate/gate.cpp drives it. The kernel and the
// server run on while the gate is dead or paused, and so does the shortcut if it is in the kernel.
class BackendNode : public Process {
 public:
  BackendNode(World& shared, Ipv4 address);

  void boot();
  void power_off();

  // Null while the host is off.
  [[nodiscard]] ServerKernel* kernel() { return kernel_.get(); }

 private:
  void begin(Disk disk) override;
  bool intercept(Port port, Ipv4 source, Bytes& bytes) override;
  void receive(Port port, Ipv4 source, Bytes& bytes) override;
  bool shortcut_in(Ipv4 source, Bytes& datagram);
  bool shortcut_out(Bytes& packet);
  void copy_reset(const Bytes& packet);
  void pass_inbound(Ipv4 source, Bytes& datagram);
  void pass_outbound(Bytes& packet);
  void tick_gate();
  void tick_kernel();
  void flush();

  // The state file, in the units that it must be aligned to.
  using Memory = std::vector<uint64_t>;

  std::unique_ptr<ServerKernel> kernel_;
  uint64_t boot_ = 0;
  Duration device_delay_{};  // From the kernel to the gate.
  Memory memory_;
  Memory old_memory_;
  std::vector<Loan> loan_memory_;
  std::optional<LoanTable> loans_;
  bool shortcut_in_kernel_ = false;
  std::optional<Gate> gate_;
};

}  // namespace hover::sim
