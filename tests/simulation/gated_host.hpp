#pragma once

#include "packet/gate/handshake/passed_syns.hpp"
#include "simulation/firewall.hpp"
#include "simulation/server_kernel.hpp"
#include "simulation/splices.hpp"
#include "support/gate_programs.hpp"
#include "support/prompt_host.hpp"
#include "support/udp_programs.hpp"

namespace hover::sim {

// One boot of a backend: its kernel, with the gate's programs and their tables in it. None of it needs the gate's
// process, to which it is the Host.
class GatedHost : public PromptHost, public std::enable_shared_from_this<GatedHost> {
 public:
  GatedHost(World& world, Ipv4 address, const Clock& clock);

  // A datagram for the data port.
  void receive(Ipv4 source, const Bytes& datagram);
  // Returns false if the control message is for the process.
  [[nodiscard]] bool answer_knock(Ipv4 source, const Bytes& datagram);

  // Counts a datagram that has just come, if it is marked. Returns false for a probe, which goes no further.
  [[nodiscard]] bool count_arrival(Ipv4 source, const Bytes& datagram);
  [[nodiscard]] Arrivals* arrivals() override { return arrivals_.get(); }

  [[nodiscard]] UdpHost* udp() override { return world_.plan.has_udp ? &udp_ : nullptr; }

  [[nodiscard]] GateView tables() const { return gate_; }
  [[nodiscard]] ServerKernel& kernel() { return kernel_; }

  [[nodiscard]] uint64_t clock_ms() override { return clock_.now().time_since_epoch() / 1ms; }
  [[nodiscard]] SocketView socket(const Address& service, const Flow& flow) override;
  [[nodiscard]] std::vector<Notice> take_notices() override { return std::exchange(notices_, {}); }
  bool destroy_socket(const Address& /*service*/, const Flow& flow) override { return kernel_.destroy_socket(flow); }
  void send_to_client(const Address& service, const Flow& flow, const BareSegment& segment) override;
  [[nodiscard]] uint64_t replies_sent() override { return replies_; }
  void send_reply_probe(const Segment& probe) override { send(build_segment(probe)); }
  // A full queue is one that the server has stopped taking from.
  [[nodiscard]] QueueView queue(const Address& /*service*/, const Flow& /*flow*/) override {
    return {.listener = kernel_.listener, .oldest = kernel_.listener == Listener::full ? 1U : 0U};
  }

 private:
  void receive_udp(Ipv4 source, Bytes datagram);
  [[nodiscard]] bool passes_by_gate(const Incoming& in);
  void act(Ipv4 source, Admission& admission, const Splice* splice);
  [[nodiscard]] bool passes_firewall(const Incoming& in);
  void note_overflow();
  void pass_outbound(Bytes packet, SocketView sender);
  void send(Bytes packet, uint32_t timeouts = 0);
  void notify(const Notice& notice);

  World& world_;
  Ipv4 address_;
  const Clock& clock_;
  GateMemory memory_;
  GateView gate_ = memory_.view();
  std::unique_ptr<PassedSyns> passed_syns_ = std::make_unique<PassedSyns>();
  std::unique_ptr<Arrivals> arrivals_ = std::make_unique<Arrivals>();
  std::vector<Notice> notices_;
  Splices splices_{gate_};
  Firewall firewall_;
  testing::UdpPrograms udp_{64};
  ServerKernel kernel_;
  uint64_t replies_ = 0;
};

}  // namespace hover::sim
