#pragma once

#include "balancer/withdrawal/host_fault.hpp"
#include "fleet/base/time.hpp"

namespace hover {

// The worst thing that is wrong with a balancer itself, whichever gate a packet is for.
struct Handicap {
  uint8_t loss_percent = 0;  // Of its clients' packets.
  Duration patience{};       // How long peers may take to find that they have it too.
  std::string text;
  bool is_sampled = false;  // As in Losses.
};

// Measures a balancer's own host, ports and link. No measurement needs clients' traffic, so none
// improves just because the balancer has left ECMP.
class SelfCheck {
 public:
  void set_host_fault(HostFault fault) { host_ = std::move(fault); }
  [[nodiscard]] const HostFault& host_fault() const { return host_; }

  // `elapsed` is the time since the last tick, and `link_loss` is PathWatch's.
  void tick(Duration elapsed, bool is_late, double link_loss);
  // Whether many of its ticks have lately been late.
  [[nodiscard]] bool is_starved() const { return late_share_ >= 0.2; }

  // A port is shut if messages are expected there and none comes. Each greeting to the controllers draws an answer to
  // the control port, and a peer announces each probe that it sends to the data port.
  void expect_at(uint16_t port) { ++missing_at(port); }
  void hear_at(uint16_t port) { missing_at(port) = 0; }
  [[nodiscard]] bool may_be_deaf() const { return missing_at_control_ >= 4; }
  [[nodiscard]] bool is_deaf() const { return missing_at_control_ >= 12; }

  [[nodiscard]] Handicap worst() const;

 private:
  [[nodiscard]] uint32_t& missing_at(uint16_t port);

  HostFault host_;
  double link_loss_ = 0;
  double late_share_ = 0;  // A moving average.
  uint32_t missing_at_control_ = 0;
  uint32_t missing_at_data_ = 0;
};

}  // namespace hover
