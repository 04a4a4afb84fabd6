#pragma once

#include <optional>
#include <vector>

#include "fleet/build_packet.hpp"
#include "packet/hash.hpp"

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

// Holds each SYN's offer for the moment until its SYN-ACK leaves. A later SYN may take its place.
class RecentOffers {
 public:
  void remember(FlowHash hash, uint32_t syn_seq, const Offer& offer) {
    slots_[hash.high() % slots_.size()] = {hash.low() ^ syn_seq, offer.pack()};
  }

  [[nodiscard]] std::optional<Offer> recall(FlowHash hash, uint32_t syn_seq) const {
    const Slot& slot = slots_[hash.high() % slots_.size()];
    return slot.offer != 0 && slot.tag == (hash.low() ^ syn_seq) ? std::optional(Offer::unpack(slot.offer))
                                                                 : std::nullopt;
  }

 private:
  struct Slot {
    uint32_t tag = 0;
    uint16_t offer = 0;
  };

  std::vector<Slot> slots_{65'536};
};

}  // namespace hover
