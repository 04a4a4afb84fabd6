#include "gate/shortcut.hpp"

#include "gate/tcp_options.hpp"

namespace hover {

bool take_shortcut_in(const LoanTable& loans, Ipv4 source, std::span<uint8_t> datagram) {
  Packet packet;
  const Passage passage =
      shortcut_inbound(loans, source, datagram.data(), std::to_address(datagram.end()), datagram.size(), packet);
  if (passage.rewrite_at != 0) rewrite_word(packet, datagram.subspan(label_size), passage.rewrite_at, passage.new_word);
  return passage.passes;
}

std::optional<uint32_t> take_shortcut_out(const LoanTable& loans, std::span<uint8_t> bytes) {
  Packet packet;
  const Passage passage = shortcut_outbound(loans, bytes.data(), std::to_address(bytes.end()), bytes.size(), packet);
  if (passage.rewrite_at != 0) rewrite_word(packet, bytes, passage.rewrite_at, passage.new_word);
  return passage.passes ? std::optional(passage.hash.low()) : std::nullopt;
}

}  // namespace hover
