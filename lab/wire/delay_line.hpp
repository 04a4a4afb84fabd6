#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "fleet/base/time.hpp"
#include "packet/bytes.hpp"

namespace hover::lab {

// Holds packets for a while: a timing wheel whose slots are plain runs of bytes, so a packet costs one copy and no
// allocation. Packets with equal delays keep their order. None leaves early, or more than a slot late.
//
// In each round call release(), and then hold() with the same time.
class DelayLine {
 public:
  static constexpr Duration slot_time = 250us;

  DelayLine(Duration longest, Instant now) : slots_(longest / slot_time + 3), released_(tick_of(now)) {}

  void hold(std::span<const uint8_t> packet, Instant until) {
    std::vector<uint8_t>& slot = slots_[(tick_of(until) + 1) % slots_.size()];
    const auto size = static_cast<uint16_t>(packet.size());
    slot.insert(slot.end(), {static_cast<uint8_t>(size >> 8U), static_cast<uint8_t>(size)});
    slot.insert(slot.end(), packet.begin(), packet.end());
    ++held_;
  }

  // Calls `deliver(std::span<uint8_t>)` for each packet that is due. The bytes stay until the next hold().
  template <typename Deliver>
  void release(Instant now, Deliver deliver) {
    while (held_ > 0 && released_ < tick_of(now)) {
      std::vector<uint8_t>& slot = slots_[++released_ % slots_.size()];
      for (size_t at = 0; at < slot.size(); --held_) {
        const size_t size = load16(&slot[at]);
        deliver(std::span(slot).subspan(at + 2, size));
        at += 2 + size;
      }
      slot.clear();
    }
    released_ = tick_of(now);
  }

  [[nodiscard]] bool empty() const { return held_ == 0; }

 private:
  static uint64_t tick_of(Instant instant) { return instant.time_since_epoch() / slot_time; }

  std::vector<std::vector<uint8_t>> slots_;
  uint64_t released_;
  size_t held_ = 0;
};

}  // namespace hover::lab
