#pragma once

#include "daemon/alarm.hpp"
#include "daemon/gate/wiring.hpp"
#include "os/tcp_sockets.hpp"
#include "os/wait.hpp"

namespace hover {

// The gate's own host, through its programs, its device and sock_diag.
class LinuxHost final : public Host {
 public:
  LinuxHost(GatePrograms& programs, const Wiring& wiring) : programs_(programs), wiring_(wiring) {}

  [[nodiscard]] uint64_t clock_ms() override;
  [[nodiscard]] bool has_passed(Instant time) override { return now() >= time; }
  [[nodiscard]] uint32_t device_mtu() override { return wiring_.device_mtu(); }
  [[nodiscard]] SocketView socket(const Address& service, const Flow& flow) override;
  [[nodiscard]] QueueView queue(const Address& service, const Flow& flow) override;
  [[nodiscard]] std::vector<Notice> take_notices() override { return programs_.take_notices(); }
  bool destroy_socket(const Address& service, const Flow& flow) override;
  void send_to_phone(const Address& service, const Flow& flow, const BareSegment& segment) override;
  void knock(const Address& service, uint16_t port) override;
  void probe(const Address& service, const Flow& flow, uint32_t index) override;
  [[nodiscard]] ProbeAnswer take_probe_answer(uint32_t index) override;

 private:
  void write(const BarePacket& packet) const { wiring_.write({packet.data(), packet.size()}); }

  GatePrograms& programs_;
  const Wiring& wiring_;
  TcpSockets sockets_;
  Alarm closing_{"connections can be closed again"};
  uint32_t probes_ = 0;
};

}  // namespace hover
