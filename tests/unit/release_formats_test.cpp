// What each release stored and sent is still read whole, and what is sent today it could read.
// tests/golden/README.md says how the files were made.
#include <gmock/gmock.h>

#include "control/upgrade/rejoin.hpp"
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

Bytes sample_report() {
  return encode(MemberReport{
      .address = {1}, .disk = Disk::proven, .log = {.term = 3, .index = 4}, .voting = true, .failing = true});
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
  write("backend-set", store_set(*sign_set(sample_set(), signing)));
  write("member-report", sample_report());
  write("label", sample_label());
  write("hashes", encode(sample_hashes()));
}

TEST_P(Release, ItsStoredSetOpensWhole) {
  const SharedSet set = load_saved_state(golden("backend-set"), std::vector{verifying_key(signing)}).former;
  ASSERT_NE(set, nullptr);
  EXPECT_EQ(set->set, sample_set());
  EXPECT_EQ(store_saved_state(set), golden("backend-set")) << "a node can go back to that release";
}

// 0.4.0's has the same form.
TEST(LastRelease, ItsGatesStandingOpensWholeAndIsWrittenAsItWas) {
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

// Each is decoded, and then written as it would be for 0.5.0. upgrade_messages_test.cpp checks what the fields mean.
TEST_P(Release, EachOfItsDatagramsIsAuthenticAndReadWhole) {
  const auto datagrams = decode<std::vector<Bytes>>(golden("messages")).value();
  Channel receiver({2}, {ControlKey{{5}}}, 1);
  for (const Bytes& datagram : datagrams) {
    std::ignore = receiver.receive({1}, datagram);
    const upgrade::OldMessage sent{datagram.at(1),
                                   {datagram.begin() + Knock::envelope_size, datagram.end() - sizeof(Digest)}};
    EXPECT_THAT(upgrade::write_old(peek(datagram).value().message), ::testing::ElementsAre(sent));
  }
  EXPECT_EQ(receiver.take_outgoing().size(), 10) << "all but the Hello draw one";
}

TEST_P(Release, WhatIsSentTodayIsWhatItSent) {
  EXPECT_EQ(sample_report(), golden("member-report"));
  EXPECT_EQ(sample_label(), golden("label"));
}

// Beside the hashes are that release's stamps, which are foreign timestamps today.
TEST_P(Release, FlowsHashAsTheyDid) {
  EXPECT_THAT(decode<std::vector<uint64_t>>(golden("hashes")).value(), ::testing::IsSupersetOf(sample_hashes()));
}

}  // namespace
}  // namespace hover::testing
