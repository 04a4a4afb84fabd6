#pragma once

#include "daemon/gate/host/host_setup.hpp"
#include "gate/host.hpp"
#include "os/wait.hpp"

namespace hover {

// The gate's own host, through its programs, its device and sock_diag.
class LinuxHost final : public Host {
 public:
  LinuxHost(GatePrograms& programs, HostSetup& host_setup) : programs_(programs), host_setup_(host_setup) {}

  [[nodiscard]] uint64_t clock_ms() override;
  [[nodiscard]] bool has_passed(Instant time) override { return now() >= time; }
  [[nodiscard]] uint32_t device_mtu() override { return host_setup_.device_mtu(); }
  [[nodiscard]] bool has_address(const Address& service) override { return host_setup_.has_address(service); }
  [[nodiscard]] SocketView socket(const Address& service, const Flow& flow) override;
  [[nodiscard]] std::vector<SocketView> sockets(std::span<const SocketName> names) override;
  [[nodiscard]] QueueView queue(const Address& service, const Flow& flow) override;
  [[nodiscard]] UdpHost* udp() override { return programs_.udp(); }
  [[nodiscard]] GateNotes& notes() override { return programs_.notes(); }
  [[nodiscard]] Arrivals* arrivals() override {
    return host_setup_.has_mended() ? &programs_.local().arrivals : nullptr;
  }
  [[nodiscard]] std::vector<Notice> take_notices() override { return programs_.take_notices(); }
  [[nodiscard]] std::unique_ptr<Closer> make_closer() override;
  void send_to_client(const Address& service, const Flow& flow, const BareSegment& segment) override;
  void knock(const Address& service, uint16_t port) override;
  void probe(const Address& service, const Flow& flow, uint32_t index) override;
  [[nodiscard]] ProbeAnswer take_probe_answer(uint32_t index) override;
  [[nodiscard]] ReplyWays& reply_ways() override { return programs_.reply_ways(); }
  [[nodiscard]] uint64_t replies_sent() override { return programs_.counts().returned; }
  void send_reply_probe(const Segment& probe) override { host_setup_.write(build_segment(probe)); }

 private:
  void write(const BarePacket& packet) const { host_setup_.write({packet.data(), packet.size()}); }

  GatePrograms& programs_;
  HostSetup& host_setup_;
  uint32_t probes_ = 0;
};

}  // namespace hover
