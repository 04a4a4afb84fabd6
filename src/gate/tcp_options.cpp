#include "gate/tcp_options.hpp"

#include <array>

#include "packet/checksum.hpp"

namespace hover {

void rewrite_word(const Packet& packet, std::span<uint8_t> bytes, uint32_t at, uint32_t value) {
  std::array<uint8_t, 4> word{};
  store32(word.data(), value);
  rewrite_tcp(&bytes[packet.transport_at], at - packet.transport_at, word.data(), word.size());
}

void strip_unsafe_options(const Packet& packet, std::span<uint8_t> bytes) {
  uint8_t* header = &bytes[packet.transport_at];
  for_each_option(packet, bytes, [&](std::span<const uint8_t> option) {
    if (option[0] != tcp_option::fast_open && option[0] != tcp_option::experimental &&
        option[0] != tcp_option::multipath) {
      return;
    }
    std::array<uint8_t, 40> blanks{};
    blanks.fill(tcp_option::nop);
    rewrite_tcp(header, option.data() - header, blanks.data(), option.size());
  });
}

}  // namespace hover
