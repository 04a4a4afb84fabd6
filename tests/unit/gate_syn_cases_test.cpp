// Which SYNs a gate answers, and with what.
#include <arpa/inet.h>

#include "unit/gate_cases.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;

// clang-format off
const std::vector<Case> cases = {
{"ASynDrawsOneAnswerAndLeavesNoSocket", [](Phone& phone, Bench& bench) {
  const Segment syn = phone.syn();
  EXPECT_EQ(phone.send(syn), answered);
  const auto heard = phone.hear();
  ASSERT_EQ(heard.size(), 1);
  EXPECT_EQ(std::tuple(heard[0].flags, heard[0].ack), std::tuple(tcp::syn | tcp::ack, syn.seq + 1));
  EXPECT_EQ(heard[0].timestamp_echo, phone.timestamps ? 1 : 0);
  expect_stamp(phone, heard[0]);
  const Offer offer = offer_in(phone.last_heard);
  EXPECT_EQ(std::tuple(offer.mss, offer.scale, offer.sack), std::tuple(phone.is_ipv4() ? 1420 : 1400, 10, true));
  EXPECT_EQ(Cookie::read(heard[0].seq, phone.hash(), syn.seq).backend, Bench::id);
  EXPECT_EQ(bench.socket(phone.flow).state, SocketState::none);
}},
{"ASynFromAnAddressThatNoPhoneCanHaveIsNotAnswered", [](Phone& phone, Bench& bench) {
  const std::vector ipv4 = {"0.0.0.0", "127.0.0.1", "127.255.0.9", "224.0.0.1", "239.255.255.250", "255.255.255.255"};
  for (const char* source : phone.is_ipv4() ? ipv4 : std::vector{"::", "::1", "ff02::1", "ff0e::101"}) {
    Segment syn = phone.syn();
    std::array<uint8_t, 16> bytes{};
    ASSERT_EQ(inet_pton(phone.is_ipv4() ? AF_INET : AF_INET6, source, bytes.data()), 1);
    syn.source = phone.is_ipv4() ? Address::from_ipv4(bytes.data()) : Address::from_ipv6(bytes.data());
    EXPECT_EQ(phone.send(syn), dropped(Drop::bad_ip_header)) << source;
  }
  EXPECT_THAT(bench.take_sent(), IsEmpty());
  EXPECT_THAT(notices(bench), IsEmpty());
}},
{"APhoneThatOffersNothingIsOfferedNothing", [](Phone& phone, Bench& bench) {
  Segment syn = phone.syn();
  syn.options.clear();
  phone.dial(syn);
  const Offer offer = offer_in(phone.last_heard);
  EXPECT_EQ(std::tuple(offer.scale, offer.sack), std::tuple(Offer::no_scale, false));
  EXPECT_EQ(phone.say(""), opened);
  expect_conversation(phone, bench);
}},
{"WhatTheHostHasTurnedOffIsNotAgreedTo", [](Phone& phone, Bench& bench) {
  for (const auto off : {&HostOptions::timestamps, &HostOptions::sack, &HostOptions::window_scaling, &HostOptions::ecn}) {
    HostOptions host;
    host.*off = false;
    bench.set_options(host);
    Phone caller = phone;
    caller.flow.phone_port = ++phone.flow.phone_port;
    Segment syn = caller.syn();
    syn.flags |= tcp::ece | tcp::cwr;
    EXPECT_EQ(caller.dial(syn).has(tcp::ece), host.ecn);
    const Offer offer = offer_in(caller.last_heard);
    EXPECT_EQ(offer.timestamps, host.timestamps && phone.timestamps);
    EXPECT_EQ(offer.sack, host.sack);
    EXPECT_EQ(offer.scale != Offer::no_scale, host.window_scaling);
    caller.timestamps = offer.timestamps;
    EXPECT_EQ(caller.say(""), opened);
    expect_conversation(caller, bench);
  }
}},
{"APhoneIsServedThoughTheHostTurnsOffWhatItsAnswerAgreedTo", [](Phone& phone, Bench& bench) {
  phone.dial();
  bench.set_options({.timestamps = !phone.timestamps, .window_scaling = phone.timestamps});
  EXPECT_EQ(phone.say("hello"), opened);
  EXPECT_EQ(bench.received(phone.flow), "hello");
  bench.write(phone.flow, "welcome");
  const Packet answer = phone.hear().back();
  EXPECT_EQ(std::tuple(answer.seq, answer.payload_size()), std::tuple(phone.server_seq, 7));
}},
{"ACopyOfASynGetsTheSameAnswerThoughTheHostHasTurnedOptionsOff", [](Phone& phone, Bench& bench) {
  const auto answer = [&] {
    EXPECT_EQ(phone.send(phone.syn()), answered);
    phone.listen();
    const Offer offer = offer_in(phone.last_heard);
    return std::tuple(parsed(phone.last_heard).seq, offer.mss, offer.scale, offer.sack, offer.timestamps);
  };
  const auto first = answer();
  EXPECT_EQ(answer(), first);
  bench.set_options({.timestamps = false, .window_scaling = false});
  EXPECT_EQ(answer(), first);
}},
{"APhoneWithAFixedPortThatGivesUpAtOnceIsAnsweredWhenItHasCalledOffItsLastTry", [](Phone& phone, Bench& bench) {
  phone.dial();
  Phone next = phone.successor();
  EXPECT_EQ(next.send(next.syn()), answered);
  const Packet question = next.hear().at(0);
  ASSERT_EQ(question.flags, tcp::ack);
  Segment reset = next.syn();
  reset.flags = tcp::rst, reset.seq = question.ack;
  next.send(reset);
  next.connect();
  expect_conversation(next, bench);
}},
{"TheAnswerHasTheSynsTrafficClassOnlyIfTheHostReflectsIt", [](Phone& phone, Bench& bench) {
  const int shift = phone.is_ipv4() ? 0 : 4;
  Bytes syn = build_segment(phone.syn());
  store16(syn.data(), load16(syn.data()) | 0xba << shift);
  if (phone.is_ipv4()) seal_ipv4_header(syn.data(), 20);
  for (const bool reflects : {false, true}) {
    bench.set_options({.reflects_traffic_class = reflects});
    EXPECT_EQ(phone.send(syn), answered);
    phone.listen();
    EXPECT_EQ(load16(phone.last_heard.data()) >> shift & 0xff, reflects ? 0xb8 : 0);
  }
}},
{"TheDataInASynIsLeftToBeSentAgain", [](Phone& phone, Bench& bench) {
  Segment syn = phone.syn();
  syn.payload.resize(1000, 'x');
  EXPECT_EQ(phone.dial(syn).ack, syn.seq + 1);
  EXPECT_EQ(phone.say("x"), opened);
  EXPECT_EQ(bench.received(phone.flow), "x");
}},
{"ABackendThatCannotServeLeavesTheSynToAnother", [](Phone& phone, Bench& bench) {
  for (const Listener listener : {Listener::none, Listener::full}) {
    bench.set_listener(listener);
    EXPECT_EQ(bench.socket(phone.flow).listener, listener);
    EXPECT_EQ(phone.send(phone.syn()), bounced);
  }
  EXPECT_THAT(phone.hear(), IsEmpty());
}},
{"OnlyTheTablesFirstChoiceClaimsTheBucketOfASynThatItPassesOn", [](Phone& phone, Bench& bench) {
  bench.set_listener(Listener::full);
  for (const Label& label : {Label{.evidence = Evidence::tracked}, Label{.attempt = attempts_per_round}, Label{}}) {
    EXPECT_EQ(bench.tables().answered.has_news.get(), 0);
    EXPECT_EQ(phone.send(phone.syn(), label), bounced);
  }
  EXPECT_EQ(bench.tables().answered.has_news.get(), 1);
}},
{"ADrainingBackendAnswersNoSynAndKeepsWhatItHas", [](Phone& phone, Bench& bench) {
  phone.dial();
  phone.wait_out_answer();
  bench.tables().answers_until_ms.set(bench.clock_ms());
  EXPECT_EQ(phone.send(phone.successor().syn()), bounced);
  EXPECT_EQ(phone.say(""), opened);
  expect_conversation(phone, bench);
}},
{"APortThatIsRemovedAnswersNoSynAndKeepsWhatItHas", [](Phone& phone, Bench& bench) {
  phone.connect();
  bench.tables().service.ports[0] = 443;
  expect_conversation(phone, bench);
  ++phone.flow.phone_port;
  EXPECT_EQ(phone.send(phone.syn()), bounced);
}},
};
// clang-format on

INSTANTIATE_TEST_SUITE_P(Syns, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace hover::testing
