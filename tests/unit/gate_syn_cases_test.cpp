// Which SYNs a gate answers, and with what.
#include <arpa/inet.h>

#include "unit/gate_cases.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;

// clang-format off
const std::vector<Case> cases = {
{"ASynDrawsOneAnswerAndLeavesNoSocket", [](Client& client, Bench& bench) {
  const Segment syn = client.syn();
  EXPECT_EQ(client.send(syn), answered);
  const auto heard = client.hear();
  ASSERT_EQ(heard.size(), 1);
  EXPECT_EQ(std::tuple(heard[0].flags, heard[0].ack), std::tuple(tcp::syn | tcp::ack, syn.seq + 1));
  EXPECT_EQ(heard[0].timestamp_echo, client.timestamps ? 1 : 0);
  expect_stamp(client, heard[0]);
  const Offer offer = offer_in(client.last_heard);
  EXPECT_EQ(std::tuple(offer.mss, offer.scale, offer.sack), std::tuple(client.is_ipv4() ? 1420 : 1400, 10, true));
  EXPECT_EQ(Cookie::read(heard[0].seq, client.hash(), syn.seq).backend, Bench::id);
  EXPECT_EQ(bench.socket(client.flow).state, SocketState::none);
}},
{"ASynFromAnAddressThatNoPhoneCanHaveIsNotAnswered", [](Client& client, Bench& bench) {
  const std::vector ipv4 = {"0.0.0.0", "127.0.0.1", "127.255.0.9", "224.0.0.1", "239.255.255.250", "255.255.255.255"};
  for (const char* source : client.is_ipv4() ? ipv4 : std::vector{"::", "::1", "ff02::1", "ff0e::101"}) {
    Segment syn = client.syn();
    std::array<uint8_t, 16> bytes{};
    ASSERT_EQ(inet_pton(client.is_ipv4() ? AF_INET : AF_INET6, source, bytes.data()), 1);
    syn.source = client.is_ipv4() ? Address::from_ipv4(bytes.data()) : Address::from_ipv6(bytes.data());
    EXPECT_EQ(client.send(syn), dropped(Drop::bad_ip_header)) << source;
  }
  EXPECT_THAT(bench.take_sent(), IsEmpty());
  EXPECT_THAT(notices(bench), IsEmpty());
}},
{"APhoneThatOffersNothingIsOfferedNothing", [](Client& client, Bench& bench) {
  Segment syn = client.syn();
  syn.options.clear();
  client.dial(syn);
  const Offer offer = offer_in(client.last_heard);
  EXPECT_EQ(std::tuple(offer.scale, offer.sack), std::tuple(Offer::no_scale, false));
  EXPECT_EQ(client.say(""), opened);
  expect_conversation(client, bench);
}},
{"WhatTheHostHasTurnedOffIsNotAgreedTo", [](Client& client, Bench& bench) {
  for (const auto off : {&HostOptions::timestamps, &HostOptions::sack, &HostOptions::window_scaling, &HostOptions::ecn}) {
    HostOptions host;
    host.*off = false;
    bench.set_options(host);
    Client caller = client;
    caller.flow.client_port = ++client.flow.client_port;
    Segment syn = caller.syn();
    syn.flags |= tcp::ece | tcp::cwr;
    EXPECT_EQ(caller.dial(syn).has(tcp::ece), host.ecn);
    const Offer offer = offer_in(caller.last_heard);
    EXPECT_EQ(offer.timestamps, host.timestamps && client.timestamps);
    EXPECT_EQ(offer.sack, host.sack);
    EXPECT_EQ(offer.scale != Offer::no_scale, host.window_scaling);
    caller.timestamps = offer.timestamps;
    EXPECT_EQ(caller.say(""), opened);
    expect_conversation(caller, bench);
  }
}},
{"APhoneIsServedThoughTheHostTurnsOffWhatItsAnswerAgreedTo", [](Client& client, Bench& bench) {
  client.dial();
  bench.set_options({.timestamps = !client.timestamps, .window_scaling = client.timestamps});
  EXPECT_EQ(client.say("hello"), opened);
  EXPECT_EQ(bench.received(client.flow), "hello");
  bench.write(client.flow, "welcome");
  const Packet answer = client.hear().back();
  EXPECT_EQ(std::tuple(answer.seq, answer.payload_size()), std::tuple(client.server_seq, 7));
}},
{"ACopyOfASynGetsTheSameAnswerThoughTheHostHasTurnedOptionsOff", [](Client& client, Bench& bench) {
  const auto answer = [&] {
    EXPECT_EQ(client.send(client.syn()), answered);
    client.listen();
    const Offer offer = offer_in(client.last_heard);
    return std::tuple(parsed(client.last_heard).seq, offer.mss, offer.scale, offer.sack, offer.timestamps);
  };
  const auto first = answer();
  EXPECT_EQ(answer(), first);
  bench.set_options({.timestamps = false, .window_scaling = false});
  EXPECT_EQ(answer(), first);
}},
{"APhoneWithAFixedPortThatGivesUpAtOnceIsAnsweredWhenItHasCalledOffItsLastTry", [](Client& client, Bench& bench) {
  client.dial();
  Client next = client.successor();
  EXPECT_EQ(next.send(next.syn()), answered);
  const Packet question = next.hear().at(0);
  ASSERT_EQ(question.flags, tcp::ack);
  Segment reset = next.syn();
  reset.flags = tcp::rst, reset.seq = question.ack;
  next.send(reset);
  next.connect();
  expect_conversation(next, bench);
}},
{"TheAnswerHasTheSynsTrafficClassOnlyIfTheHostReflectsIt", [](Client& client, Bench& bench) {
  const int shift = client.is_ipv4() ? 0 : 4;
  Bytes syn = build_segment(client.syn());
  store16(syn.data(), load16(syn.data()) | 0xba << shift);
  if (client.is_ipv4()) seal_ipv4_header(syn.data(), 20);
  for (const bool reflects : {false, true}) {
    bench.set_options({.reflects_traffic_class = reflects});
    EXPECT_EQ(client.send(syn), answered);
    client.listen();
    EXPECT_EQ(load16(client.last_heard.data()) >> shift & 0xff, reflects ? 0xb8 : 0);
  }
}},
{"TheDataInASynIsLeftToBeSentAgain", [](Client& client, Bench& bench) {
  Segment syn = client.syn();
  syn.payload.resize(1000, 'x');
  EXPECT_EQ(client.dial(syn).ack, syn.seq + 1);
  EXPECT_EQ(client.say("x"), opened);
  EXPECT_EQ(bench.received(client.flow), "x");
}},
{"ABackendThatCannotServeLeavesTheSynToAnother", [](Client& client, Bench& bench) {
  for (const Listener listener : {Listener::none, Listener::full}) {
    bench.set_listener(listener);
    EXPECT_EQ(bench.socket(client.flow).listener, listener);
    EXPECT_EQ(client.send(client.syn()), bounced);
  }
  EXPECT_THAT(client.hear(), IsEmpty());
}},
{"OnlyTheTablesFirstChoiceClaimsTheBucketOfASynThatItPassesOn", [](Client& client, Bench& bench) {
  bench.set_listener(Listener::full);
  for (const Label& label : {Label{.evidence = Evidence::tracked}, Label{.attempt = attempts_per_round}, Label{}}) {
    EXPECT_EQ(bench.tables().answered.has_news.get(), 0);
    EXPECT_EQ(client.send(client.syn(), label), bounced);
  }
  EXPECT_EQ(bench.tables().answered.has_news.get(), 1);
}},
{"ADrainingBackendAnswersNoSynAndKeepsWhatItHas", [](Client& client, Bench& bench) {
  client.dial();
  client.wait_out_answer();
  bench.tables().answers_until_ms.set(bench.clock_ms());
  EXPECT_EQ(client.send(client.successor().syn()), bounced);
  EXPECT_EQ(client.say(""), opened);
  expect_conversation(client, bench);
}},
{"APortThatIsRemovedAnswersNoSynAndKeepsWhatItHas", [](Client& client, Bench& bench) {
  client.connect();
  bench.tables().service.ports[0] = 443;
  expect_conversation(client, bench);
  ++client.flow.client_port;
  EXPECT_EQ(client.send(client.syn()), bounced);
}},
};
// clang-format on

INSTANTIATE_TEST_SUITE_P(Syns, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace hover::testing
