#pragma once

#include <algorithm>
#include <array>

#include "fleet/prefix.hpp"
#include "packet/hash.hpp"

namespace hover {

// How the latest connection from each network fared at one door. One host can make any number of calls that a sound
// server hangs up on, but it has only one voice here.
//
// Time is counted in calls of tick(), which should come every 100 ms.
class Callers {
 public:
  void note(const Address& phone, bool is_served) {
    const Prefix network = Prefix::of(phone).cut_to(phone.is_ipv4() ? 24 : 48);
    networks_.at(remix(network.high) % networks_.size()) = {ticks_remembered, is_served};
  }
  void tick() {
    for (Network& network : networks_) network.ticks_left -= network.ticks_left != 0 ? 1 : 0;
  }

  // Whether several networks are being served, and over twice as many as are not.
  [[nodiscard]] bool are_served() const {
    const auto count = [&](bool is_served) {
      return std::ranges::count_if(
          networks_, [&](const Network& one) { return one.ticks_left != 0 && one.is_served == is_served; });
    };
    return count(true) >= least_served && count(true) > 2 * count(false);
  }

 private:
  static constexpr uint8_t ticks_remembered = 20;
  static constexpr int least_served = 4;

  struct Network {
    uint8_t ticks_left = 0;
    bool is_served = false;
  };

  std::array<Network, 64> networks_{};
};

}  // namespace hover
