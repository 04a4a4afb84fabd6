#include "balancer/fragments.hpp"

#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

constexpr uint8_t not_ect = 0, ect = 2, congested = 3;

struct Piece {
  uint8_t offset = 0;
  uint8_t size = 32;
  bool more = false;
  uint8_t ecn = not_ect;
};

// The parameter is whether the client speaks IPv4. Every piece has the same identification.
struct Reassembly : ::testing::TestWithParam<bool> {
  std::optional<Bytes> add(const Piece& piece) {
    const bool ipv4 = GetParam();
    const Segment ends = Call(ipv4 ? 0 : 1).from_client();
    Bytes bytes(piece.size + (ipv4 ? 0 : 8));
    if (!ipv4) store32(bytes.data(), protocol::tcp << 24 | piece.offset | (piece.more ? 1 : 0));
    bytes = build_ip(ends.source, ends.destination, ipv4 ? protocol::tcp : protocol::fragment, bytes);
    if (ipv4) store16(&bytes[6], (piece.more ? 0x2000 : 0) | piece.offset / 8);
    bytes[1] = piece.ecn << ecn_shift();
    return reassembler.add(Fragment({}, parsed(bytes), bytes), {});
  }

  // The whole packet's codepoint, if there is a whole packet.
  std::optional<uint8_t> join(uint8_t first, uint8_t second) {
    EXPECT_FALSE(add({.more = true, .ecn = first}));
    const auto whole = add({.offset = 32, .ecn = second});
    return whole ? std::optional<uint8_t>((*whole)[1] >> ecn_shift()) : std::nullopt;
  }

  static int ecn_shift() { return GetParam() ? 0 : 4; }

  DropCounts drops;
  Reassembler reassembler{drops};
};
INSTANTIATE_TEST_SUITE_P(Families, Reassembly, ::testing::Bool());

// RFC 3168, section 5.3.
TEST_P(Reassembly, KeepsTheEcnCodepoint) {
  for (const uint8_t codepoint : {0, 1, 2, 3}) EXPECT_EQ(join(codepoint, codepoint), codepoint);
  EXPECT_EQ(join(ect, congested), congested);
  EXPECT_EQ(join(congested, ect), congested);
}

TEST_P(Reassembly, NeverMarksAPacketWhoseSenderCannotReadTheMark) { EXPECT_EQ(join(not_ect, congested), std::nullopt); }

// RFC 8200, section 4.5.
TEST_P(Reassembly, IgnoresAnExactRepeat) {
  EXPECT_FALSE(add({.more = true}));
  EXPECT_FALSE(add({.more = true}));
  EXPECT_TRUE(add({.offset = 32}));
}

TEST_P(Reassembly, IsVoidedByAnOverlapThatStartsAtTheSameByte) {
  EXPECT_FALSE(add({.more = true}));
  EXPECT_FALSE(add({.size = 16, .more = true}));
  EXPECT_FALSE(add({.offset = 32}));
}

struct Ipv6Reassembly : Reassembly {};
INSTANTIATE_TEST_SUITE_P(Family, Ipv6Reassembly, ::testing::Values(false));

TEST_P(Ipv6Reassembly, AnAtomicFragmentIsIndependentOfOthersWithItsIdentification) {
  EXPECT_FALSE(add({.more = true}));
  EXPECT_TRUE(add({}));
  EXPECT_TRUE(add({.offset = 32}));
}

}  // namespace
}  // namespace hover::testing
