#pragma once

#include "gate/host.hpp"
#include "os/netlink.hpp"
#include "os/time_wait.hpp"

namespace hover {

// Linux's TCP, through sock_diag and the gate's TUN device.
class LinuxHost : public Host {
 public:
  LinuxHost(const Service& service, const TunQueue& tun) : service_(service), tun_(tun), netlink_(NETLINK_SOCK_DIAG) {}

  [[nodiscard]] SocketState socket_state(const Flow& flow) override;
  [[nodiscard]] SocketFacts socket_facts(const Flow& flow) override;
  [[nodiscard]] std::vector<Flow> open_sockets() override;
  void destroy_socket(const Flow& flow) override;
  [[nodiscard]] bool numbers_follow_time_wait() const override { return linux_numbers_follow_time_wait(); }
  void leave_time_wait(const Flow& flow, uint32_t sent_next, uint32_t received_next) override;
  void receive(ByteView packet) override { std::ignore = tun_.write(packet); }

 private:
  Service service_;
  const TunQueue& tun_;
  Netlink netlink_;
};

}  // namespace hover
