// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/balancer/floods/service_loads.hpp"

namespace hover {

// Chooses what a balancer loses when SYNs come faster than they can be passed on and answered. A queue that overflows
// loses live connections' packets as readily as a flood's. So a part of the SYNs pass only when they are sent again: a
// client does that within a second, and a flood of fake flows does not. In zeroed memory it sheds none.
class SynSieve {
 public:
  static constexpr uint32_t whole = 1U << 16;

  // Whether to drop this SYN. A caller whose own queue is backing up is `behind`, and passes no first SYN.
  [[nodiscard]] HOVER_INLINE bool sheds(FlowHash hash, uint32_t seq, bool behind = false, uint32_t service = 0) {
    const FlowHash syn{remix(hash.bits + seq)};
    shown_.count(service, syn.high() / cell_count);
    if (!behind && syn.low() % whole >= shed_part(service)) return false;
    Shared<uint8_t>& cell = seen_[bounded(syn.high() % cell_count, cell_count)];
    const uint8_t tag = scale(syn.low(), UINT8_MAX) + 1;
    if (cell.get() == tag) return false;
    cell.set(tag);
    return true;
  }

  [[nodiscard]] const ServiceCounts& shown() const { return shown_; }

  [[nodiscard]] HOVER_INLINE bool is_shedding(uint32_t service = 0) const { return shed_part(service) != 0; }
  void set_shed_part(uint32_t of_whole, uint32_t service = 0) { shed_parts_[service].set(of_whole); }

 private:
  // With a million shed in a second, four clients in five are remembered until their second try.
  static constexpr uint32_t cell_count = 1U << 22;

  [[nodiscard]] HOVER_INLINE uint32_t shed_part(uint32_t service) const {
    return shed_parts_[bounded(service, service_numbers)].get();
  }

  ServiceCounts shown_;
  Shared<uint32_t> shed_parts_[service_numbers];
  Shared<uint8_t> seen_[cell_count];
};

}  // namespace hover
