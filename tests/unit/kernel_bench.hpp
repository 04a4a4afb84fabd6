// The gate's loaded programs, wired as a gate wires them, in front of real sockets. It takes root.
#pragma once

#include <sched.h>

#include <thread>

#include "daemon/gate/host/host_setup.hpp"
#include "unit/gate_bench.hpp"

namespace hover::testing {

// While it lives, its thread is in a network namespace of its own, whose only way out is a TAP device that the bench
// reads. Each call returns once the kernel has done all that follows from it at once.
class KernelBench final : public Bench {
 public:
  static constexpr const char* device = "eth0";

  KernelBench();

  [[nodiscard]] GateView view() const override { return programs.view(); }
  uint64_t clock_ms() override;
  void pass(Duration time) override { std::this_thread::sleep_for(time); }
  SocketView socket(const Flow& flow) override { return programs.look(test_service.address_for(flow), flow).socket; }
  std::vector<Notice> take_notices() override { return programs.take_notices(); }
  Fate take_in(Ipv4 source, Bytes& datagram) override;
  std::vector<Bytes> take_sent() override;

  void set_listener(Listener listener) override;
  void set_options(const HostOptions& options) override;
  void follow_rfc_1337(bool on) override;

  std::string received(const Flow& flow) override;
  void write(const Flow& flow, std::string_view text) override;
  void finish(const Flow& flow) override;
  void abort(const Flow& flow) override;
  void vanish(const Flow& flow) override;  // As a move that the gate has given up.
  void take_away(const Flow& flow);        // As the first half of a move with TCP_REPAIR.

  // Hands the device a bare IP packet. Returns how many connections the server got.
  size_t inject(const Bytes& packet);
  // The same, with many copies that race each other and `meanwhile`.
  size_t inject_on_many_cores(const Bytes& packet, const std::function<void()>& meanwhile);
  // While it holds them, the gate splices each new connection.
  void hold_packet_sockets(bool on);
  static void settle();
  size_t accept_all();
  [[nodiscard]] int listener_fd() const { return listener_.get(); }
  [[nodiscard]] int server_fd(const Flow& flow) const { return accepted_.at(flow).fd.get(); }
  [[nodiscard]] HostSetup& host_setup() { return host_setup_; }

  GatePrograms& programs;

 private:
  // Also holds the thread to one core, whose queue of packets settle() then waits for.
  class Isolation {
   public:
    Isolation();
    ~Isolation();

    // Moves the calling thread to the `index`th of the cores that the process may use, counting round.
    void move_to_core(int index) const;

   private:
    Fd outside_;
    cpu_set_t cores_{};
  };
  struct Accepted {
    Fd fd;
    std::string received;
  };

  void write_frame(const Bytes& packet) const;

  Isolation isolation_;
  Fd tap_;
  NodeOptions options_;
  HostSetup host_setup_{options_, programs};
  Fd listener_;
  std::vector<Fd> packet_sockets_;
  Fd queued_;  // The caller that fills a full listener's queue.
  std::map<Flow, Accepted, ModelHost::FlowOrder> accepted_;
  std::vector<Bytes> sent_;
};

}  // namespace hover::testing
