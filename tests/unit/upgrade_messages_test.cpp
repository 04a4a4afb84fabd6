// Talking to nodes of 0.5.0.
#include <gtest/gtest.h>

#include <set>

#include "fleet/channel/channel.hpp"
#include "fleet/channel/message_body.hpp"
#include "fleet/set/set_exchange.hpp"
#include "os/files.hpp"

namespace hover::upgrade {
namespace {

// What tests/golden/0.5.0/every-message holds. No two neighbouring fields are equal, so a change of order shows.
std::vector<Message> samples() {
  constexpr Version version{2, 300, {1, 2, 3}};
  const Flow flow4{Address::of({0xc6336407}), 1, 5222};
  const Flow flow6{{0xb80d0120, 7}, 2, 5222};
  const DrainAge drain{11, 12};
  const ClaimCursor cursor{13, 14, 15};
  const DrainQuestion question{{1}, 2, 3, {4}};
  const Lookup lookup{1, flow6, Proof::quoted_seq, 3, 4};
  const std::vector ids{backend_id(5), backend_id(6000)};
  using enum Ownership;
  return {
      Hello{},
      Status{.hints = Hints{{{backend_id(1), 2}}, true},
             .report = NodeReport{"0.5.0", "xdp", "a fault", {{1}}},
             .fitness = Fitness{RouterSign::packets, true, false, version, ids},
             .greeting = Greeting{Role::controller, true, version, 3, {4}, {4, 5, 6, 7, 8, 9}},
             .is_deaf = true,
             .has_bfd = true,
             .reach = {{backend_id(8192), {0xa5, 1}}},
             .losses = Losses{version, ids},
             .better_balancers = 7,
             .wants_roll = version,
             .roll = Roll{{{1}, {2}}, 3},
             .served_doors = ServedDoors{{1}, {{{443, true}, 2}}}},
      Quorum{AskDrain{question, {{5}}}, DrainStands{question, {6}, {{7}}}, SeekQuorum{1},
             QuorumPath{1, 2, {{3}}, version, 4}},
      SetRequest{{1, 2}, version, {3, 4}},
      SetPart{version, {4}, {false, 7}, 1, 2, 3, {{backend_id(1), {2}, 3, BackendState::leaving, 5, 6}}},
      Poll{1, version, 2, 3, drain, true, cursor},
      PollAnswer{1,
                 version,
                 {false, true, 16, drain, 17, 18, 19, 20},
                 {cursor, {21, 22, 23}, PageKind::snapshot_rest, true, {{24}, {26}}, {{28}}, {29, 30}},
                 Checkup{"0.5.0", {{{443, true}, Ill::blocked}}, {2, 3}}},
      Query{.lookups = {lookup},
            .orphans = {{flow4, 3, 4, 5, true}},
            .locates = {flow4},
            .recalls = {lookup},
            .explain = Explain{1, flow4},
            .find_client = FindClient{1, flow6}},
      Answers{
          .lookups = {{1, none}, {2, unsure}, {3, half_open}, {4, remnant}, {5, established}, {6, established, true}},
          .located = {{flow4, 3, 4}},
          .recalled = {{1, backend_id(2)}},
          .explanation = Explanation{1, version, {{2}}, {{3}}, {{4}, {5}}},
          .client_found = ClientFound{1, {2, 3}, {{4}, {5}}}},
      Knock{1}};
}

std::vector<OldMessage> golden_messages() {
  return decode<std::vector<OldMessage>>(read_file(HOVER_GOLDEN "/0.5.0/every-message", 1 << 20).value()).value();
}

TEST(OldMessages, AreWrittenAsThatReleaseWroteThem) {
  std::vector<OldMessage> written;
  for (const Message& message : samples()) std::ranges::copy(write_old(message), std::back_inserter(written));
  EXPECT_EQ(written, golden_messages());
}

TEST(OldMessages, OfAllTypesAreReadWhole) {
  std::set<uint8_t> types;
  for (const OldMessage& old : golden_messages()) {
    types.insert(old.type);
    EXPECT_EQ(write_old(read_old(old.type, old.body).value()).at(0), old) << "type " << int{old.type};
  }
  EXPECT_EQ(types.size(), 34);
}

TEST(OldMessages, HaveNoFieldThatLacksATag) {
  for (const Message& message : samples()) {
    Bytes body;
    append_body(body, message);
    EXPECT_EQ(write_old(read_body(type_of(message), body).value()), write_old(message));
  }
}

constexpr Ipv4 here{1};
constexpr Ipv4 there{2};
constexpr ControlKey key{{7}};

// 0.5.0's rules for one link, less its window against repeats. It decodes before it looks at the session.
class OldNode {
 public:
  void send(const Message& message) {
    for (const OldMessage& old : write_old(message)) seal(old, echo_);
  }

  void receive(ByteView datagram) {
    Reader reader(datagram.first(datagram.size() - sizeof(Digest)));
    Envelope envelope;
    reader.read(envelope);
    const std::optional<Message> message = read_old(envelope.type, reader.rest());
    if (!message) return;
    if (envelope.session != their_session_) {
      if (envelope.echo != offer_) {
        if (envelope.type != Hello::type) seal({Hello::type}, envelope.offer);
        return;
      }
      their_session_ = envelope.session;
      offer_ += 2;
    }
    echo_ = envelope.offer;
    received.push_back(*message);
  }

  std::vector<Message> received;
  std::vector<Bytes> outgoing;

 private:
  void seal(const OldMessage& old, uint64_t echo) {
    Bytes& bytes =
        outgoing.emplace_back(encode(Envelope{control_format, old.type, there, here, 77, ++sent_, offer_, echo}));
    Writer(bytes).write(Tail{old.body});
    Writer(bytes).write(mac(key, bytes));
  }

  uint64_t sent_ = 0;
  uint64_t offer_ = 101;
  uint64_t echo_ = 0;
  uint64_t their_session_ = 0;
};

// The other node is 0.5.0's unless `upgraded` is there.
struct MixedLink : ::testing::Test {
  // Carries datagrams there and back once, and returns what this node accepted.
  std::vector<Message> round_trip() {
    for (const Datagram& datagram : channel.take_outgoing()) {
      if (!upgraded) {
        old.receive(datagram.bytes);
        continue;
      }
      if (const auto got = upgraded->receive(here, datagram.bytes)) upgraded_received.push_back(got->message);
      for (const Datagram& answer : upgraded->take_outgoing()) old.outgoing.push_back(answer.bytes);
    }
    std::vector<Message> accepted;
    for (const Bytes& bytes : std::exchange(old.outgoing, {})) {
      if (const auto got = channel.receive(there, bytes)) accepted.push_back(got->message);
    }
    return accepted;
  }

  std::vector<Message> send(const Message& message) {
    channel.send(there, message);
    return round_trip();
  }

  std::optional<Checkup> checkup_in(const PollAnswer& answer) {
    old.send(answer);
    const std::vector<Message> accepted = round_trip();
    EXPECT_EQ(accepted.size(), 1);
    return std::get<PollAnswer>(accepted.at(0)).checkup;
  }

  // It arrives as one message if it is tagged, and otherwise as two.
  Query two_lookups{.lookups = {{1}, {2}}};
  Channel channel{here, {key}, 1};
  OldNode old;
  std::optional<Channel> upgraded;
  std::vector<Message> upgraded_received;
};

TEST_F(MixedLink, OpensInOneRoundTripBeforeAndAfterTheOtherNodeIsUpgraded) {
  send(two_lookups);
  send(two_lookups);
  EXPECT_EQ(old.received.size(), 2);

  upgraded.emplace(there, std::vector{key}, 2);
  send(two_lookups);
  send(two_lookups);
  ASSERT_EQ(upgraded_received.size(), 1);
  EXPECT_EQ(std::get<Query>(upgraded_received[0]).lookups.size(), 2);
}

TEST_F(MixedLink, ANodeThatGoesBackAndSaysNothingIsFoundByTheThirdPoll) {
  upgraded.emplace(there, std::vector{key}, 2);
  send(Poll{});
  upgraded.reset();
  for (uint32_t serial = 1; serial <= 4; ++serial) send(Poll{serial});
  ASSERT_EQ(old.received.size(), 2) << "the first asks for a checkup";
  EXPECT_EQ(std::get<Poll>(old.received[1]).serial, 4);
}

TEST_F(MixedLink, AReplayFromBeforeTheUpgradeChangesNothing) {
  send(Poll{});
  old.send(PollAnswer{});
  const Bytes captured = old.outgoing.at(0);
  round_trip();
  upgraded.emplace(there, std::vector{key}, 2);
  send(Poll{});

  EXPECT_FALSE(channel.receive(there, captured));
  send(two_lookups);
  EXPECT_EQ(upgraded_received.size(), 1);
}

TEST_F(MixedLink, ATaggedMessageThatParsesAsAnOldOneIsNotAcceptedAsThat) {
  upgraded.emplace(there, std::vector{key}, 2);
  send(Poll{});
  upgraded.reset();
  old.send(Poll{});
  round_trip();
  round_trip();
  ASSERT_EQ(old.received.size(), 1) << "it has taken this node's session, which still takes it for upgraded";

  const PollAnswer ambiguous{.claims = {.packed = Bytes(200)}};
  ASSERT_TRUE(read_old(PollAnswer::type, tagged::encode(ambiguous)));
  send(ambiguous);
  EXPECT_EQ(old.received.size(), 1);
}

TEST_F(MixedLink, AnOldGateIsAskedForACheckupUntilItGivesOne) {
  const Poll poll{.serial = 5, .wants_claims = true, .cursor = {.log = 1}};
  send(poll);
  send(poll);
  ASSERT_EQ(old.received.size(), 2);
  const auto extra = std::get<Poll>(old.received[0]);
  EXPECT_TRUE(!extra.wants_claims && extra.serial % 16 == 1);

  old.send(PollAnswer{.serial = extra.serial, .checkup = Checkup{.sealing = {8, 9}}});
  EXPECT_EQ(checkup_in({.serial = 5}).value().sealing, Sealing(8, 9));
  send(poll);
  EXPECT_EQ(old.received.size(), 3);
}

// Or `hover upgrade finish --force` would pass over it, as a gate whose release is not known.
TEST_F(MixedLink, AControllerAsksAnOldGateForACheckupAtOnce) {
  send(Poll{5});
  send(Poll{6});
  EXPECT_EQ(std::get<Poll>(old.received.at(0)).serial % 16, 1);
}

TEST_F(MixedLink, AnOldGateThatReturnsToTheSetIsAskedForANewCheckup) {
  send(Poll{});
  send(Poll{});
  checkup_in({.checkup = Checkup{}});
  old.received.clear();
  send(Poll{.serial = 5, .wants_claims = true});
  EXPECT_EQ(old.received.size(), 2);
}

TEST_F(MixedLink, ASilentNodeGetsNoKnocksOnceTheFleetIsInFormat2) {
  upgraded.emplace(there, std::vector{key}, 2);
  send(Poll{});
  SetExchange(channel, {}).adopt(sign_copy({}, 1, 1, SigningKey{}));
  for (uint32_t serial = 1; serial <= 20; ++serial) channel.send(there, Poll{serial});
  EXPECT_EQ(channel.take_outgoing().size(), 20);
}

TEST_F(MixedLink, AnOldGatesAilmentsOutlastTwoLostCheckupsAndNoMore) {
  send(Poll{});
  send(Poll{});
  EXPECT_EQ(checkup_in({.checkup = Checkup{.ailments = {Ailment{}}}}).value().ailments.size(), 1);
  for (const size_t ailments : {1, 1, 0, 0}) EXPECT_EQ(checkup_in({}).value().ailments.size(), ailments);
}

}  // namespace
}  // namespace hover::upgrade
