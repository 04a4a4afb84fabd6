#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <string_view>
#include <thread>
#include <vector>

#include "fleet/base/time.hpp"
#include "lab/fleet/layout.hpp"
#include "os/fd.hpp"

namespace hover::lab {

// The spells for which a host stands still.
struct Bursts {
  Instant first;
  Instant end;
  Duration period{};
  Duration length{};

  // `time` itself, or the end of the spell that it is in.
  [[nodiscard]] Instant next_rest(Instant time) const {
    if (time < first || time >= end) return time;
    return std::clamp(time - (time - first) % period + length, time, end);
  }
};

// Holds back the fabric's packets that carry packet_mark: a controller's for its destination's delay, and any until its
// destination's stall is over. It does netem's job, which some kernels lack: the packets are routed into a TUN device,
// and a thread writes them back when they are due.
class LagDevice {
 public:
  static constexpr std::string_view device_name = "lag";
  static constexpr int packet_mark = 1;

  LagDevice();

  void set_delays(std::map<Node, Duration> delays, std::multimap<Node, Bursts> stalls);

 private:
  void carry(const std::stop_token& stop);
  void take_arrivals();
  [[nodiscard]] Instant due_at(std::uint32_t source, std::uint32_t destination);

  Fd tun_;
  std::mutex mutex_;
  std::map<Node, Duration> delays_;
  std::multimap<Node, Bursts> stalls_;
  std::multimap<Instant, std::vector<std::uint8_t>> held_;
  std::jthread thread_;
};

}  // namespace hover::lab
