// What each release of format 1 stored is still read whole, and packets are labelled and hashed as they were.
// tests/golden/README.md says how the files were made.
#include <gmock/gmock.h>

#include "fleet/base/text.hpp"
#include "fleet/channel/channel.hpp"
#include "gate/standing.hpp"
#include "os/files.hpp"
#include "packet/tunnel.hpp"

namespace hover::testing {
namespace {

const std::filesystem::path golden_folder = HOVER_GOLDEN;

struct Release : ::testing::TestWithParam<const char*> {
  static Bytes golden(const std::string& name) { return read_file(golden_folder / GetParam() / name, 1 << 20).value(); }
};
INSTANTIATE_TEST_SUITE_P(Each, Release, ::testing::Values("0.1.0", "0.3.0", "0.4.0", "0.5.0"));

// No two neighbouring fields of a sample are equal, so that a change of their order shows.
const Flow flow4{*parse_address("198.51.100.7"), 1, 5222};
const Flow flow6{*parse_address("2001:db8:1::7"), 2, 5222};
const SigningKey signing{{6}};

BackendSet sample_set() {
  using enum BackendState;
  BackendSet set{.epoch = 2, .counter = 300, .settings = {.stamps = false, .changed_at = 7}};
  for (const BackendState state : {active, draining, leaving, removed, abandoned}) {
    const auto i = static_cast<uint16_t>(set.backends.size());
    set.backends.push_back({.id = backend_id(i),
                            .address = {0x0a010001U + i},
                            .weight = static_cast<uint16_t>(10 + i),
                            .state = state,
                            .drain = state == draining || state == leaving ? 20U + i : 0U,
                            .changed_at = 30U + i});
  }
  return set;
}

Bytes sample_label() {
  Bytes bytes(label_size);
  write_label(
      bytes.data(),
      {.backend = backend_id(5000), .leg = Leg::bounce, .evidence = Evidence::tracked, .attempt = 9, .table = 300},
      false);
  return bytes;
}

// Every balancer and gate must agree on these.
std::vector<uint64_t> sample_hashes() { return {hash_flow({3, 4}, flow4).bits, hash_flow({3, 4}, flow6).bits}; }

TEST(NextRelease, DISABLED_WriteGoldenFiles) {
  const auto write = [](const std::string& name, ByteView bytes) {
    replace_file(golden_folder / "next" / name, bytes, 0644);
  };
  write("label", sample_label());
  write("hashes", encode(sample_hashes()));
}

TEST_P(Release, ItsStoredSetOpensWholeAndIsKeptButNeverServed) {
  const std::vector keys{verifying_key(signing)};
  Channel channel({1}, {ControlKey{}}, 1);
  SetExchange exchange(channel, keys);
  ASSERT_TRUE(exchange.adopt(load_saved_state(golden("backend-set"), keys)));

  BackendSet expected = sample_set();
  for (Backend& entry : expected.backends) {
    if (entry.drain != 0) entry.drain = drain_id({.counter = entry.drain}, ServiceSettings().drain_deadline_s);
  }
  EXPECT_EQ(exchange.set()->set, expected);
  EXPECT_EQ(store_saved_state(exchange.saved_state()), golden("backend-set"));

  exchange.push({2}, {});
  exchange.handle({.from = {2}, .message = CopyRequest{}}, {});
  EXPECT_THAT(channel.take_outgoing(), ::testing::IsEmpty());

  ASSERT_TRUE(exchange.adopt(sign_copy({}, expected.epoch, expected.counter + 1, signing)));
  EXPECT_EQ(exchange.saved_state().imported, nullptr);
}

// 0.4.0's has the same form.
TEST(LastReleaseOfFormat1, ItsGatesStandingOpensWholeAndIsWrittenAsItWas) {
  const auto golden = [](const char* name) { return read_file(golden_folder / "0.5.0" / name, 1 << 20).value(); };
  const Bytes stored = golden("standing");
  const NodeKeys keys{.control = {ControlKey{}}, .set = {decode<VerifyingKey>(golden("standing.pub")).value()}};
  const Ipv4 self{0x0a800002};
  Channel channel(self, keys.control, 1);
  Member member(self, {}, keys, channel, stored, 1, 1, {});
  EXPECT_TRUE(member.is_active());
  EXPECT_EQ(member.standing().entry.id, backend_id(17));
  EXPECT_EQ(member.standing().entry.weight, 2);
  EXPECT_TRUE(member.opening().has_port(5222));

  constexpr size_t header_size = 36;
  const Bytes rewritten = member.take_to_store().value();
  EXPECT_TRUE(std::ranges::equal(std::span(rewritten).subspan(header_size), std::span(stored).subspan(header_size)));
}

TEST_P(Release, WhatIsSentTodayIsWhatItSent) { EXPECT_EQ(sample_label(), golden("label")); }

// Beside the hashes are that release's stamps, which are foreign timestamps today.
TEST_P(Release, FlowsHashAsTheyDid) {
  EXPECT_THAT(decode<std::vector<uint64_t>>(golden("hashes")).value(), ::testing::IsSupersetOf(sample_hashes()));
}

}  // namespace
}  // namespace hover::testing
