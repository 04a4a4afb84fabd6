#pragma once

#include <optional>
#include <vector>

#include "fleet/build_packet.hpp"

namespace hover {

// What a SYN or a SYN-ACK offers, timestamps apart. No later segment says it again.
struct Offer {
  uint16_t segment_size = 0;
  std::optional<uint8_t> window_scale;
  bool sack = false;
  bool ecn = false;

  // `bytes` is the IP packet that `packet` was parsed from.
  [[nodiscard]] static Offer of(const Packet& packet, ByteView bytes);

  // This SYN's offer, less what the SYN-ACK turned down.
  [[nodiscard]] Offer agreed_by(const Offer& answer) const;

  void add_to(Segment& syn) const;

  // Never zero. The segment size is rounded down to a multiple of 4, and to 4,092 at most.
  [[nodiscard]] uint16_t pack() const;
  [[nodiscard]] static Offer unpack(uint16_t bits);

  bool operator==(const Offer&) const = default;
};

// Packed offers by a well-mixed key. A later one may take an earlier one's place.
class RecentOffers {
 public:
  explicit RecentOffers(size_t slots) : slots_(slots) {}

  void remember(uint64_t key, uint16_t offer) { slots_[key % slots_.size()] = {tag_of(key), offer}; }

  [[nodiscard]] std::optional<uint16_t> recall(uint64_t key) const {
    const Slot& slot = slots_[key % slots_.size()];
    return slot.tag == tag_of(key) ? slot.offer : std::nullopt;
  }

 private:
  struct Slot {
    uint32_t tag = 0;
    std::optional<uint16_t> offer;
  };

  static uint32_t tag_of(uint64_t key) { return key >> 32; }

  std::vector<Slot> slots_;
};

}  // namespace hover
