#include "gate/offer.hpp"

#include <algorithm>

#include "gate/tcp_options.hpp"

namespace hover {
namespace {

constexpr uint16_t default_segment_size = 536;  // RFC 9293, section 3.7.1.
constexpr uint8_t max_scale = 14;               // RFC 7323, section 2.3.
constexpr uint8_t no_scale = 15;

}  // namespace

Offer Offer::of(const Packet& packet, ByteView bytes) {
  // A SYN asks for ECN with both flags, and a SYN-ACK agrees with one (RFC 3168, section 6.1.1).
  const uint8_t ecn_flags = packet.opens() ? tcp::ece | tcp::cwr : tcp::ece;
  Offer offer{.segment_size = default_segment_size, .ecn = (packet.flags & (tcp::ece | tcp::cwr)) == ecn_flags};
  for_each_option(packet, bytes, [&](ByteView option) {
    if (option[0] == tcp_option::mss && option.size() == 4) offer.segment_size = load16(&option[2]);
    if (option[0] == tcp_option::window_scale && option.size() == 3) {
      offer.window_scale = std::min(option[2], max_scale);
    }
    if (option[0] == tcp_option::sack_permitted) offer.sack = true;
  });
  return offer;
}

Offer Offer::agreed_by(const Offer& answer) const {
  return {segment_size, answer.window_scale ? window_scale : std::nullopt, sack && answer.sack, ecn && answer.ecn};
}

void Offer::add_to(Segment& syn) const {
  Writer options(syn.options);
  options.write(std::array<uint8_t, 2>{tcp_option::mss, 4});
  options.write(segment_size);
  if (window_scale) options.write(std::array<uint8_t, 3>{tcp_option::window_scale, 3, *window_scale});
  if (sack) options.write(std::array<uint8_t, 2>{tcp_option::sack_permitted, 2});
  if (ecn) syn.flags |= tcp::ece | tcp::cwr;
}

uint16_t Offer::pack() const {
  return std::clamp(segment_size / 4, 1, 1023) << 6 | window_scale.value_or(no_scale) << 2 | int{sack} << 1 | int{ecn};
}

Offer Offer::unpack(uint16_t bits) {
  const uint8_t scale = bits >> 2 & 15;
  return {static_cast<uint16_t>((bits >> 6) * 4), scale == no_scale ? std::nullopt : std::optional(scale),
          (bits & 2) != 0, (bits & 1) != 0};
}

}  // namespace hover
