#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "packet/checksum.hpp"
#include "unit/call.hpp"

namespace hover::testing {
namespace {

Bytes ipv4_segment() { return build_segment(Call(0).from_client()); }
Bytes ipv6_segment() { return build_segment(Call(1).from_client()); }

Bytes with_byte(Bytes bytes, size_t at, uint8_t value) {
  bytes.at(at) = value;
  return bytes;
}

Bytes with_extension_headers(int count, uint8_t type = protocol::destination_options, uint8_t segments_left = 0) {
  const Bytes plain = ipv6_segment();
  Bytes payload;
  for (int i = 1; i <= count; ++i)
    payload.insert(payload.end(), {i == count ? protocol::tcp : type, 0, 0, segments_left, 0, 0, 0, 0});
  payload.insert(payload.end(), plain.begin() + 40, plain.end());
  return build_ip(parsed(plain).source, test_service.ipv6, type, payload);
}

Drop verdict_on(const Bytes& bytes) {
  Packet packet;
  return parse_inbound(test_service, bytes.data(), bytes.data() + bytes.size(), packet);
}

TEST(Parse, EachBadPacketIsDroppedForItsReason) {
  struct Case {
    const char* name;
    Bytes bytes;
    Drop reason;
  };
  const std::vector<Case> cases = {
      {"IPv4", ipv4_segment(), Drop::none},
      {"IPv6", ipv6_segment(), Drop::none},
      {"six extension headers", with_extension_headers(6), Drop::none},
      {"seven extension headers", with_extension_headers(7), Drop::bad_ip_header},
      {"a route with segments left", with_extension_headers(1, protocol::routing, 1), Drop::bad_ip_header},
      {"IP version 5", with_byte(ipv4_segment(), 0, 0x55), Drop::bad_ip_header},
      {"a header of 16 bytes", with_byte(ipv4_segment(), 0, 0x44), Drop::bad_ip_header},
      {"a length inside the header", with_byte(ipv4_segment(), 3, 19), Drop::bad_ip_header},
      {"a length past the end", with_byte(ipv4_segment(), 2, 1), Drop::truncated},
      {"UDP", with_byte(ipv4_segment(), 9, protocol::udp), Drop::not_tcp},
      {"IPv4's ICMP in IPv6", with_byte(ipv6_segment(), 6, protocol::icmp), Drop::not_tcp},
      {"another address", with_byte(ipv4_segment(), 19, 2), Drop::not_service},
      {"another port", with_byte(ipv4_segment(), 22, 0), Drop::not_service},
      {"a TCP header of 16 bytes", with_byte(ipv4_segment(), 32, 0x40), Drop::bad_tcp_header},
      {"a TCP header past the end", with_byte(ipv4_segment(), 32, 0xf0), Drop::truncated},
      {"SYN with FIN", with_byte(ipv4_segment(), 33, tcp::syn | tcp::fin), Drop::bad_tcp_header},
      {"no flags", with_byte(ipv4_segment(), 33, 0), Drop::bad_tcp_header},
  };
  for (const Case& one : cases) EXPECT_EQ(verdict_on(one.bytes), one.reason) << one.name;
}

TEST(Parse, EveryPrefixOfAPacketIsTruncated) {
  for (Bytes bytes : {ipv4_segment(), with_extension_headers(2)}) {
    while (bytes.size() > 1) {
      bytes = Bytes(bytes.begin(), bytes.end() - 1);
      EXPECT_EQ(verdict_on(bytes), Drop::truncated) << bytes.size();
    }
  }
}

TEST(Parse, FindsTheTimestampAfterOtherOptionsAndNotAfterABrokenOne) {
  Segment segment = Call(0, false).from_client();
  segment.options = {tcp_option::window_scale, 3, 7, tcp_option::timestamp, 10, 0, 0, 0, 1, 0, 0, 0, 2};
  EXPECT_EQ(parsed(build_segment(segment)).timestamp_echo, 2);
  segment.options[1] = 0;
  EXPECT_EQ(parsed(build_segment(segment)).timestamp_at, 0);
}

// The obvious walk, as a twin of the one without branches.
size_t timestamp_by_walking(const Bytes& options) {
  for (size_t at = 0; at + 10 <= options.size() && options[at] != tcp_option::end;) {
    if (options[at] == tcp_option::timestamp && options[at + 1] == 10) return at + 2;
    if (options[at] != tcp_option::nop && options[at + 1] < 2) break;
    at += options[at] == tcp_option::nop ? 1 : options[at + 1];
  }
  return 0;
}

TEST(Parse, FindsTheTimestampWhereAPlainWalkDoes) {
  const std::vector<Bytes> parts = {{1},     {1},    {1}, {4, 2}, {3, 3, 8}, {2, 4, 8, 10},
                                    {8, 10}, {8, 2}, {0}, {5, 1}, {5, 99}};
  std::mt19937 random(1);
  Segment segment = Call(0, false).from_client();
  size_t found = 0;
  for (int i = 0; i < 50'000; ++i) {
    segment.options.clear();
    while (segment.options.size() < 40)
      std::ranges::copy(parts[random() % parts.size()], std::back_inserter(segment.options));
    segment.options.resize(random() % 11 * 4);
    const size_t expected = timestamp_by_walking(segment.options);
    ASSERT_EQ(parsed(build_segment(segment)).timestamp_at, expected == 0 ? 0 : 40 + expected) << i;
    found += expected != 0 ? 1 : 0;
  }
  EXPECT_GT(found, 5'000);
}

// The values are CPython's own SipHash-1-3, with PYTHONHASHSEED=0, of the same bytes.
TEST(FlowHash, IsSipHash13OfTheAddressAndPorts) {
  EXPECT_EQ(hash_flow({}, {*parse_address("198.51.100.7"), 40000, 5222}).bits, 0x5108e469bf4b2b51);
  EXPECT_EQ(hash_flow({}, {*parse_address("2001:db8::7"), 40000, 5222}).bits, 0x63cfdfb1633fbeb9);
}

TEST(Checksum, ACarryFromTheFirstFoldIsFoldedToo) { EXPECT_EQ(fold(0x1ffff), 1); }

RC_GTEST_PROP(Checksum, StaysRightWhenOptionsAreRewrittenAtAnyOffset,
              (const std::array<uint8_t, 16>& options, const std::array<uint8_t, 4>& word)) {
  Segment segment = Call(0, false).from_client();
  segment.options.assign(options.begin(), options.end());
  Bytes bytes = build_segment(segment);
  rewrite_tcp(&bytes[20], *rc::gen::inRange(20U, 33U), word.data(), word.size());
  const uint32_t pseudo = pseudo_header_sum(segment.source, segment.destination, protocol::tcp, 36);
  RC_ASSERT(checksum(add_words(pseudo, &bytes[20], 36)) == 0);
}

}  // namespace
}  // namespace hover::testing
