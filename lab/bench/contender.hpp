#pragma once

#include <thread>

#include "daemon/balancer/engines/xdp_engine.hpp"
#include "lab/bench/workload.hpp"

namespace hover::lab {

// An XDP program under test, with the traffic that it gets and the answers that it must give.
class Contender {
 public:
  enum class Kind : uint8_t {
    windhover,  // Must send each packet to the backend that holds its connection.
    other,      // Another balancer, which must send it where it sent the connection's SYN.
    stateless,  // Another, which is told the backend by a TCP option.
    bare,       // Reads the right answer from the payload.
    noop,
    nftables,  // No program, but the kernel's own hashing and DNAT. Only over veth.
  };

  Contender(Kind kind, int program_fd, Workload& workload);

  // Runs so many packets, one by one, through BPF_PROG_TEST_RUN. Returns the kernel's mean time for one, in
  // nanoseconds. Throws Error if one goes astray.
  [[nodiscard]] double time_packets(uint32_t packets);

  // The next packet for the `part`-th of `parts` cores.
  [[nodiscard]] Draw next(uint32_t part = 0, uint32_t parts = 1);

  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] int program_fd() const { return program_fd_; }

  // The share of the timed packets that got this XDP action.
  [[nodiscard]] double share_of(uint32_t action) const {
    return static_cast<double>(by_action_.at(action)) / static_cast<double>(timed_);
  }

 private:
  struct Outcome {
    uint32_t action;
    uint32_t nanoseconds;
    Ipv4 destination;
  };

  [[nodiscard]] Outcome run(const Bytes& frame) const;

  Kind kind_;
  int program_fd_;
  Workload& workload_;
  std::vector<Ipv4> chosen_;  // By flow, for Kind::other.
  uint64_t timed_ = 0;
  std::array<uint64_t, XDP_REDIRECT + 1> by_action_{};
};

// The shipped program with a workload's tables, tended as the daemon tends them.
class ShippedProgram {
 public:
  explicit ShippedProgram(Workload& workload);

  [[nodiscard]] int program_fd() const { return engine_.program_fd(); }
  [[nodiscard]] const XdpEngine& engine() const { return engine_; }
  [[nodiscard]] Tables& tables() const { return *reinterpret_cast<Tables*>(memory_.bytes().data()); }

 private:
  XdpEngine engine_;
  Mapping memory_;
  Mapping claims_;
  std::jthread tending_;
};

// Keeps the calling thread on one CPU.
void pin_to_cpu(unsigned cpu);

}  // namespace hover::lab
