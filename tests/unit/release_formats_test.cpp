// What each release stored and sent is still read whole, and what is sent today it could read.
// tests/golden/README.md says how the files were made.
#include <gmock/gmock.h>

#include "control/upgrade/rejoin.hpp"
#include "fleet/channel.hpp"
#include "fleet/text.hpp"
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
constexpr Version version{2, 300, {1, 2, 3}};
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

std::vector<Message> sample_messages() {
  const BalancerLoad load{
      .forwarded = 4, .dropped = 5, .lookups = 6, .claims = 7, .silent_backends = 8, .detoured_backends = 9};
  const DrainAge drain{.drain = 11, .milliseconds = 12};
  const ClaimCursor cursor{.log = 13, .position = 14, .copy_from = 15};
  const GateStatus status{.accepting = false,
                          .listening = true,
                          .applied = 16,
                          .drain = drain,
                          .connections = 17,
                          .handshakes = 18,
                          .opened = 19,
                          .life = 20};
  const Claim claim = Claim::exact(0x12345678);
  const ClaimPage page{.follows = cursor,
                       .next = {21, 22, 23},
                       .kind = PageKind::snapshot_rest,
                       .more = true,
                       .held = {claim, {claim.bits | 1}},
                       .released = {claim.whole_bucket()}};
  const SharedSet set = sign_set(sample_set(), signing);
  return {
      Hello{},
      Greeting{.role = Role::controller,
               .ready = true,
               .version = version,
               .table_counter = 3,
               .table_digest = {4},
               .load = load},
      Reach{.first = backend_id(8192), .bits = {0xa5, 1}},
      SetRequest{.since = {1, 2}, .target = version, .parts = {3, 4}},
      SetPart{.version = set->version,
              .signature = set->signature,
              .settings = set->set.settings,
              .since = 1,
              .part = 2,
              .parts = 3,
              .entries = set->set.backends},
      Poll{.serial = 1,
           .version = version,
           .concerns = 2,
           .members = 3,
           .drain = drain,
           .wants_claims = true,
           .cursor = cursor},
      PollAnswer{.serial = 1, .version = version, .status = status, .claims = page},
      Lookup{.serial = 1, .flow = flow6, .proof = Proof::quoted_seq, .seq = 3, .ack = 4},
      LookupAnswer{.serial = 1, .ownership = Ownership::established, .unsure = true},
      Explain{.serial = 1, .flow = flow4},
      Explanation{.serial = 1, .version = version, .syn_goes_to = {{2}}, .tracked = {{3}}, .claimants = {{4}, {5}}}};
}

// Two channels that have met. With fixed seeds they always say the same.
struct Conversation {
  Conversation() {
    sender.send(receiver_address, Explain{});
    std::ignore = receiver.receive(sender_address, sender.take_outgoing().at(0).bytes);
    std::ignore = sender.receive(receiver_address, receiver.take_outgoing().at(0).bytes);
  }

  std::vector<Bytes> seal_samples() {
    for (const Message& message : sample_messages()) sender.send(receiver_address, message);
    std::vector<Bytes> datagrams;
    for (Datagram& datagram : sender.take_outgoing()) datagrams.push_back(std::move(datagram.bytes));
    return datagrams;
  }

  static constexpr Ipv4 sender_address{1}, receiver_address{2};
  Channel sender{sender_address, {ControlKey{{5}}}, 1};
  Channel receiver{receiver_address, {ControlKey{{5}}}, 1000};
};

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
  write("messages", encode(Conversation().seal_samples()));
  write("member-report", sample_report());
  write("label", sample_label());
  write("hashes", encode(sample_hashes()));
}

TEST_P(Release, ItsStoredSetOpensWhole) {
  const SharedSet set = load_set(golden("backend-set"), std::vector{verifying_key(signing)});
  ASSERT_NE(set, nullptr);
  EXPECT_EQ(set->set, sample_set());
}

TEST_P(Release, EachOfItsMessagesIsAcceptedAndReadWhole) {
  const auto datagrams = decode<std::vector<Bytes>>(golden("messages")).value();
  const std::vector<Message> samples = sample_messages();
  const auto body = [](const Message& message) {
    return std::pair(message.index(), std::visit([](const auto& fields) { return encode(fields); }, message));
  };
  ASSERT_EQ(datagrams.size(), samples.size());
  Conversation conversation;
  for (size_t i = 0; i < samples.size(); ++i) {
    const auto received = conversation.receiver.receive(Conversation::sender_address, datagrams[i]);
    ASSERT_TRUE(received) << "type " << i;
    EXPECT_EQ(body(received->message), body(samples[i]));
  }
}

TEST_P(Release, WhatIsSentTodayIsWhatItSent) {
  EXPECT_EQ(encode(Conversation().seal_samples()), golden("messages"));
  EXPECT_EQ(sample_report(), golden("member-report"));
  EXPECT_EQ(sample_label(), golden("label"));
}

// Beside the hashes are that release's stamps, which are foreign timestamps today.
TEST_P(Release, FlowsHashAsTheyDid) {
  EXPECT_THAT(decode<std::vector<uint64_t>>(golden("hashes")).value(), ::testing::IsSupersetOf(sample_hashes()));
}

}  // namespace
}  // namespace hover::testing
