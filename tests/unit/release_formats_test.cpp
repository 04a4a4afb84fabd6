// What release 0.1.0 stored and sent is still read whole, and what is sent today it could read.
// tests/golden/README.md says how the files were made.
#include <gmock/gmock.h>

#include "control/rejoin.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

const std::filesystem::path golden_folder = HOVER_GOLDEN "/0.1.0";

Bytes golden(const std::string& name) { return read_file(golden_folder / name, 1 << 20).value(); }

// No two neighbouring fields of a sample are equal, so that a change of their order shows.
constexpr Version version{2, 300, {1, 2, 3}};
const Flow flow = Call(1).flow;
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
                       .held = {claim, claim.foreign()},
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
      Lookup{.serial = 1, .flow = flow, .proof = Proof::quoted_seq, .seq = 3, .ack = 4},
      LookupAnswer{.serial = 1, .ownership = Ownership::established, .stamped = true},
      Explain{.serial = 1, .flow = Call(0).flow},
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
Bytes sample_hashes() {
  std::vector<uint64_t> words;
  for (const Call& call : {Call(0), Call(1)}) {
    const FlowHash hash = hash_flow({3, 4}, call.flow);
    words.insert(words.end(), {hash.bits, stamp_at_or_before(call.clock, hash, backend_id(5000))});
  }
  return encode(words);
}

// A gate 2 s into a drain, with every kind of connection and a handshake.
struct BusyGate : SmallFleet {
  BusyGate() : SmallFleet(1, 1) {
    for (const bool timestamps : {true, false})
      std::ranges::copy(connect_many(2, timestamps), std::back_inserter(calls));
    half_open = dial(half_open);
    set_state(0, BackendState::draining);
    run_for(2s);
  }

  std::vector<Call> calls;
  Call half_open{100};
};

TEST(Release, DISABLED_WriteGoldenFiles) {
  const auto write = [](const std::string& name, ByteView bytes) { replace_file(golden_folder / name, bytes, 0644); };
  write("backend-set", store_set(*sign_set(sample_set(), signing)));
  write("messages", encode(Conversation().seal_samples()));
  write("member-report", sample_report());
  write("label", sample_label());
  write("hashes", sample_hashes());
  const BusyGate busy;
  write("connections", busy.backends[0].memory->bytes().first(GateState::size_for(busy.calls.size() + 1)));
}

TEST(Release, ItsStoredSetOpensWhole) {
  const SharedSet set = load_set(golden("backend-set"), std::vector{verifying_key(signing)});
  ASSERT_NE(set, nullptr);
  EXPECT_EQ(set->set, sample_set());
}

TEST(Release, EachOfItsMessagesIsAcceptedAndReadWhole) {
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

TEST(Release, WhatIsSentTodayIsWhatItSent) {
  EXPECT_EQ(encode(Conversation().seal_samples()), golden("messages"));
  EXPECT_EQ(sample_report(), golden("member-report"));
  EXPECT_EQ(sample_label(), golden("label"));
  EXPECT_EQ(sample_hashes(), golden("hashes"));
}

// The kernel answers no probe here, so all that the gate knows is from the file.
TEST(Release, ItsGatesStateOpensWhole) {
  BusyGate fleet;
  auto& node = fleet.backends[0];
  node.machine.reset();
  std::ranges::copy(golden("connections"), node.memory.emplace(GateState::size_for(1000)).bytes().begin());
  fleet.start_gate(0, true);

  const GateStatus status = fleet.status(0);
  EXPECT_EQ(std::pair(status.connections, status.handshakes), std::pair(4U, 1U));
  EXPECT_EQ(status.drain.drain, fleet.set.counter);
  EXPECT_NEAR(status.drain.milliseconds, 2000, 200);
  fleet.start_balancer(0);
  fleet.run_for(1s);
  for (Call& call : fleet.calls) {
    EXPECT_EQ(fleet.send(0, call.from_phone()), 0);
    EXPECT_EQ(parsed(node.delivered.back()).timestamp_echo, 0) << "it knows that the echo is a stamp";
    Segment stranger = call.from_phone();
    stranger.ack += 1 << 20;
    EXPECT_EQ(fleet.send(0, stranger), std::nullopt);
  }
  EXPECT_EQ(fleet.send(0, fleet.half_open.from_phone()), 0);
  EXPECT_EQ(parsed(node.delivered.back()).timestamp_echo, fleet.half_open.clock);
}

}  // namespace
}  // namespace hover::testing
