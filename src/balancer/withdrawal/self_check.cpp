#include "balancer/withdrawal/self_check.hpp"

#include <algorithm>
#include <cmath>

#include "fleet/base/ports.hpp"

namespace hover {
namespace {

// A balancer cannot count the clients that these faults hurt, so each stands for a fixed loss. By the rule in
// withdrawal.hpp, 20% lets up to 73% of a fleet leave, 30% up to 76%, and 100% all but one balancer.
constexpr double some_doors_percent = 20;
constexpr double shut_port_percent = 30;
constexpr double every_door_percent = 100;

// Peers hear of a plain fault at once. An average takes longer to rise.
constexpr Duration patience_for_a_fault = 500ms;
constexpr Duration patience_for_an_average = 1200ms;

constexpr Duration memory_of_lateness = 500ms;
constexpr Duration longest_counted_tick = 200ms;  // So that one pause does not pass for starvation.
constexpr uint32_t probes_until_shut = 6;

}  // namespace

uint32_t& SelfCheck::missing_at(uint16_t port) { return port == data_port ? missing_at_data_ : missing_at_control_; }

void SelfCheck::tick(Duration elapsed, bool is_late, double link_loss) {
  const double kept = std::exp(-1.0 * std::min(elapsed, longest_counted_tick) / memory_of_lateness);
  late_share_ = std::lerp(is_late ? 1.0 : 0.0, late_share_, kept);
  // A process that is short of CPU misses messages that the network has delivered, and it stays in ECMP.
  link_loss_ = is_starved() ? 0 : link_loss;
  if (is_starved()) missing_at_data_ = 0;
}

Handicap SelfCheck::worst() const {
  Handicap worst;
  const auto consider = [&](double percent, Duration patience, std::string_view text, bool is_sampled = false) {
    const auto rounded = static_cast<uint8_t>(std::lround(std::min(percent, 100.0)));
    if (rounded > worst.loss_percent) worst = {rounded, patience, std::string(text), is_sampled};
  };
  if (host_.extent != HostFault::Extent::none) {
    const bool is_partial = host_.extent == HostFault::Extent::some_doors;
    consider(std::lerp(is_partial ? some_doors_percent : every_door_percent, 100, link_loss_), patience_for_a_fault,
             host_.text);
  }
  if (is_deaf()) {
    consider(shut_port_percent, patience_for_a_fault, "nothing reaches its control port");
  } else {
    consider(100 * link_loss_, patience_for_an_average, "its link loses many packets", /*is_sampled=*/true);
  }
  if (missing_at_data_ >= probes_until_shut)
    consider(shut_port_percent, patience_for_an_average, "nothing reaches its data port");
  return worst;
}

}  // namespace hover
