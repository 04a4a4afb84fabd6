#pragma once

#include "balancer/balancer.hpp"
#include "balancer/floods/range_table.hpp"
#include "simulation/load_checker.hpp"
#include "simulation/process.hpp"

namespace hover::sim {

// The real Balancer and the real decision, driven as daemon/balancer/balancer.cpp drives them.
class BalancerNode : public Process {
 public:
  using Process::Process;

  void withdraw();

  // An ACK flood's effect on the tables, without its millions of packets: the best-effort budget is always spent.
  bool flooded = false;

  // These need a process that is up.
  [[nodiscard]] const Balancer& balancer() const { return *balancer_; }
  [[nodiscard]] const Tables& tables() const { return view_.tables(); }

 private:
  struct alignas(Tables) Line {
    uint8_t bytes[alignof(Tables)];
  };

  void begin(Disk disk) override;
  void receive(Port port, Ipv4 source, Bytes& bytes) override;
  bool intercept(Port port, Ipv4 source, Bytes& bytes) override;
  [[nodiscard]] Queue queue_for(Port port, const Bytes& bytes) const override;
  void refer(const Referral& referral);
  void decide(Ipv4 source, const Bytes& datagram);
  void tick();
  void flush();
  void build(const SharedSet& set);
  void keep(const SavedState& held);

  std::vector<Line> memory_;  // Not a mapping: its page faults would stall every other thread.
  TableView view_;
  std::optional<Balancer> balancer_;
  std::optional<LoadChecker> load_;
  std::pair<Version, uint32_t> newest_;
  RangeTable blocks_;
  SharedSet blocks_from_;
  SavedState on_disk_;
  SavedState on_old_disk_;
};

}  // namespace hover::sim
