#pragma once

#include <map>
#include <mutex>
#include <string_view>
#include <thread>
#include <vector>

#include "fleet/base/time.hpp"
#include "lab/fleet/layout.hpp"
#include "os/fd.hpp"

namespace hover::lab {

// Holds back the fabric's packets that carry packet_mark, each for its destination's delay. It does netem's job, which
// some kernels lack: the packets are routed into a TUN device, and a thread writes them back when they are due.
class LagDevice {
 public:
  static constexpr std::string_view device_name = "lag";
  static constexpr int packet_mark = 1;

  LagDevice();

  void set_delays(std::map<Node, Duration> delays);

 private:
  void carry(const std::stop_token& stop);
  void take_arrivals();
  [[nodiscard]] Duration delay_to(std::uint32_t address);

  Fd tun_;
  std::mutex mutex_;
  std::map<Node, Duration> delays_;
  std::multimap<Instant, std::vector<std::uint8_t>> held_;
  std::jthread thread_;
};

}  // namespace hover::lab
