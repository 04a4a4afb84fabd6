// Messages can gain fields and types, and all fit their datagrams.
#include <gtest/gtest.h>

#include "fleet/base/release.hpp"
#include "fleet/channel/channel.hpp"
#include "fleet/channel/message_body.hpp"
#include "fuzz/field_filler.hpp"

namespace hover {
namespace {

constexpr Ipv4 alice{1};
constexpr Ipv4 bob{2};
constexpr ControlKey key{{7}};

// Every number is as great as it can be, and every list is empty.
template <typename T>
T widest() {
  T value{};
  fuzz::FieldFiller{[](uint64_t most) { return most; }, [] { return 0; }}(0, value);
  return value;
}

struct Messages : ::testing::Test {
  Messages() {
    carry(Status{});
    std::ignore = sender.receive(bob, receiver.take_outgoing().at(0).bytes);
  }

  std::vector<Message> carry(const Message& message) {
    std::vector<Message> received;
    sender.send(bob, message);
    for (const Datagram& datagram : sender.take_outgoing()) {
      if (const auto one = receiver.receive(alice, datagram.bytes)) received.push_back(one->message);
    }
    return received;
  }

  // As a later release might send it.
  std::optional<Received> carry_raw(uint8_t type, ByteView body) {
    sender.send(bob, Hello{});
    Bytes bytes = sender.take_outgoing().at(0).bytes;
    bytes.resize(Knock::envelope_size);
    bytes[1] = type;
    bytes.insert(bytes.end(), body.begin(), body.end());
    Writer(bytes).write(mac(key, bytes));
    return receiver.receive(alice, bytes);
  }

  Channel sender{alice, {key}, 1};
  Channel receiver{bob, {key}, 2};
};

TEST_F(Messages, UnknownFieldsAreSkippedAtEveryDepth) {
  const auto add_unknown_fields = [](Bytes& bytes) {
    tagged::Writer field(bytes);
    field(100, uint64_t{1} << 60);
    field(101, std::string("later"));
    field.fixed(102, uint32_t{1});
    field.fixed(103, uint64_t{1});
  };
  const Query known{.lookups = {widest<Lookup>()}};
  Bytes lookup = tagged::encode(known.lookups[0]);
  add_unknown_fields(lookup);
  Bytes body;
  add_unknown_fields(body);
  tagged::Writer{body}(1, lookup);
  EXPECT_EQ(tagged::encode(std::get<Query>(carry_raw(Query::type, body).value().message)), tagged::encode(known));
}

TEST_F(Messages, AValueThatALaterReleaseAddsIsReadAsItsStandIn) {
  const auto later = []<typename Enum>(Enum tag) { return Enum(static_cast<uint8_t>(last_of(tag)) + 1); };
  const PollAnswer ailing{.checkup = Checkup{.ailments = {{{443}, later(Ill{})}}}};
  EXPECT_EQ(std::get<PollAnswer>(carry(ailing).at(0)).checkup.value().ailments.at(0), Ailment({443}, Ill::unknown));
  const Answers answers{.lookups = {{1, later(Ownership{})}}};
  EXPECT_EQ(std::get<Answers>(carry(answers).at(0)).lookups.at(0).ownership, Ownership::unsure);
  const Status status{.fitness = Fitness{later(RouterSign{})}};
  EXPECT_EQ(std::get<Status>(carry(status).at(0)).fitness.value().router, RouterSign::none);
  EXPECT_TRUE(carry(Query{.lookups = {{.proof = later(Proof{})}}}).empty()) << "any guess could give a wrong owner";
}

TEST_F(Messages, AnUnknownTypeIsCountedAndStillDrawsAHelloFromAStranger) {
  EXPECT_FALSE(carry_raw(200, Bytes{8, 1}));
  EXPECT_EQ(receiver.drops()[Drop::bad_message], 1);
  EXPECT_EQ(carry(Status{}).size(), 1);

  receiver = Channel(bob, {key}, 3);
  EXPECT_FALSE(carry_raw(200, Bytes{8, 1}));
  EXPECT_EQ(type_of(sender.receive(bob, receiver.take_outgoing().at(0).bytes).value().message), Hello::type);
}

TEST_F(Messages, AFullPageOfClaimsFitsBesideAnyCheckup) {
  for (const size_t ailments : {0U, 1U, 2 * Service::max_ports}) {
    auto answer = widest<PollAnswer>();
    answer.checkup = {release(), std::vector(ailments, widest<Ailment>()), widest<Sealing>()};
    answer.findings.reset();
    answer.claims.changes.clear();
    answer.claims.held.resize(answer.room_for_claims() - 50);
    answer.claims.released.resize(50);
    EXPECT_EQ(carry(answer).size(), 1);
    answer.claims.held = answer.claims.released = {};
    answer.claims.changes.resize(answer.room_for_claims() * sizeof(Claim));
    EXPECT_EQ(carry(answer).size(), 1);
  }
}

TEST_F(Messages, TheLongestFindingsFitBesideAnyCheckup) {
  auto answer = widest<PollAnswer>();
  answer.checkup = {release(), std::vector(2 * Service::max_ports, widest<Ailment>()), widest<Sealing>()};
  answer.status.served.resize(2 * Service::max_ports);
  answer.findings.value().list_senders.resize(GateFindings::max_list_senders, bob);
  EXPECT_EQ(carry(answer).size(), 1);
  auto poll = widest<Poll>();
  poll.readiness_probes.resize(ReadinessProbe::max_asked, widest<ReadinessProbe>());
  EXPECT_EQ(carry(poll).size(), 1);
}

TEST_F(Messages, TheLongestOfEveryPartArrivesWholeInSeveralDatagrams) {
  auto status = widest<Status>();
  status.hints.value().hints.resize(Hints::max_hints, widest<Hints::Hint>());
  status.report = {release(), "sockets", std::string(NodeReport::max_fault, 'x'),
                   std::vector(NodeReport::max_gates, bob)};
  status.fitness.value().unproven.resize(Losses::max_gates, widest<BackendId>());
  status.losses.value().gates.resize(Losses::max_gates, widest<BackendId>());
  status.reach.resize(2, {widest<BackendId>(), Bytes(Reach::max_bits / 8)});
  status.roll.value().balancers.resize(Roll::max_balancers);
  auto door = widest<ServedDoors::Entry>();
  Status with_udp = status;
  with_udp.served_doors.value().doors.resize(ServedDoors::max_doors_with_udp, door);
  door.door.protocol = Protocol::tcp;
  status.served_doors.value().doors.resize(ServedDoors::max_doors, door);
  auto answers = widest<Answers>();
  answers.lookups.resize(500, widest<LookupAnswer>());
  answers.client_found.value().client_ports.resize(ClientFound::max_claimants);
  answers.client_found.value().gates.resize(ClientFound::max_claimants);

  for (const Message& whole :
       std::vector<Message>{status, with_udp, answers, Query{.lookups = std::vector(500, widest<Lookup>())}}) {
    Bytes sent;
    append_body(sent, whole);
    Bytes received;
    for (const Message& share : carry(whole)) append_body(received, share);
    EXPECT_GT(sent.size(), 4 * max_message_size);
    EXPECT_EQ(received, sent);
  }
}

TEST(Ways, WhatMustArriveGoesWherePollsHaveArrived) {
  constexpr Ipv4 peer{3};
  EXPECT_EQ(choose_way(Aim::arrive, {}, {}), Way({}, control_port));
  EXPECT_EQ(choose_way(Aim::arrive, {}, {peer, false}), Way(peer, control_port));
  EXPECT_EQ(choose_way(Aim::arrive, {}, {peer, true}), Way(peer, data_port));
  EXPECT_EQ(choose_way(Aim::arrive, bob, {peer, true}), Way(bob, data_port));
  EXPECT_EQ(choose_way(Aim::first_try, {}, {peer, true}), Way(peer, control_port));
  EXPECT_EQ(choose_way(Aim::last_hop, {}, {peer, true}), Way({}, data_port));
  EXPECT_EQ(choose_way(Aim::data_path, {}, {peer, false}), Way({}, data_port));
  EXPECT_EQ(choose_way(Aim::control_path, {}, {peer, true}), Way({}, control_port));
}

}  // namespace
}  // namespace hover
