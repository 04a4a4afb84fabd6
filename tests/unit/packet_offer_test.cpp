// The reader of a SYN's options is written for the verifier. This compares it with a plain one.
#include <gtest/gtest.h>

#include <array>
#include <random>
#include <tuple>

#include "packet/tcp/offer.hpp"

namespace hover::testing {
namespace {

Offer read_plainly(const SynHeader& header, uint32_t size, uint32_t& timestamp) {
  Offer offer;
  for (uint32_t at = 20, length = 0; at < size && header.bytes[at] != tcp_option::end; at += length) {
    const uint8_t* option = header.bytes + at;
    length = option[0] == tcp_option::nop ? 1 : option[1];
    if ((option[0] != tcp_option::nop && length < 2) || at + length > size) break;
    if (option[0] == tcp_option::mss && length == 4) offer.mss = load16(option + 2);
    if (option[0] == tcp_option::window_scale && length == 3) offer.scale = std::min<uint8_t>(option[2], 14);
    if (option[0] == tcp_option::sack_permitted && length == 2) offer.sack = true;
    if (option[0] == tcp_option::timestamp && length == 10) offer.timestamps = true, timestamp = load32(option + 2);
  }
  return offer;
}

// Most options are proper. The rest have a wrong length, or a kind that shares its low bits with a known one.
SynHeader draw_header(std::mt19937& random, uint32_t size) {
  constexpr auto heads = std::to_array<std::array<uint8_t, 2>>({{1, 1}, {2, 4}, {3, 3}, {4, 2}, {8, 10}});
  SynHeader header;
  for (uint8_t& byte : header.bytes) byte = random() >> random() % 32;
  for (uint32_t at = 20; at < size;) {
    auto [kind, length] = heads.at(random() % heads.size());
    if (random() % 10 == 0) kind = random() % 2 == 0 ? kind + 16 * random() : random() % 16;
    if (random() % 10 == 0) length = random() % 20;
    header.bytes[at] = kind;
    header.bytes[at + 1] = length;
    at += kind == tcp_option::nop || length == 0 ? 1 : length;
  }
  std::fill(header.bytes + size, std::end(header.bytes), 0);
  return header;
}

TEST(Offer, IsReadAsAPlainReaderWould) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 100'000; ++trial) {
    const uint16_t size = 20 + 4 * (random() % 11);
    const SynHeader header = draw_header(random, size);
    Packet syn{.payload_at = size};
    uint32_t timestamp = 0;
    const Offer read = header.read_offer(syn);
    const Offer plain = read_plainly(header, size, timestamp);
    ASSERT_EQ(std::tuple(read.mss, read.scale, read.sack, read.timestamps, syn.timestamp),
              std::tuple(plain.mss, plain.scale, plain.sack, plain.timestamps, timestamp))
        << trial;
  }
}

}  // namespace
}  // namespace hover::testing
