// Packets that are another backend's, or nobody's.
#include "unit/gate_cases.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;

// clang-format off
const std::vector<Case> cases = {
{"AStrangersPacketBouncesUnchangedAndOnlyOnce", [](Client& client, Bench& /*bench*/) {
  client.echo = Stamp{Bench::id, 1}.write(client.hash());
  for (const uint8_t flags : std::array<uint8_t, 4>{tcp::ack, tcp::rst, tcp::fin | tcp::ack, tcp::syn | tcp::ack}) {
    const Bytes packet = build_segment(client.next("who?", flags));
    EXPECT_EQ(client.send(packet, {Bench::id, Leg::to_gate, Evidence::stamp, 0, 9}), bounced);
    EXPECT_EQ(client.datagram, labelled({Bench::id, Leg::bounce, Evidence::stamp, 0, 9}, packet));
    EXPECT_EQ(client.send(packet, {.evidence = Evidence::lookup}), dropped(Drop::no_owner));
  }
  EXPECT_THAT(client.hear(), IsEmpty());
}},
{"OnlyABalancerIsHeard", [](Client& client, Bench& /*bench*/) {
  EXPECT_EQ(client.send(build_segment(client.syn()), {}, Bench::router), dropped(Drop::untrusted_source));
  EXPECT_EQ(client.send(client.syn(), {.leg = Leg::detour}), dropped(Drop::bad_tunnel));
}},
{"EachBadPacketIsDroppedForItsReason", [](Client& client, Bench& /*bench*/) {
  const Bytes syn = build_segment(client.syn());
  const bool ipv4 = client.is_ipv4();
  const size_t tcp_at = parsed(syn).transport_at;
  struct Row { size_t at; uint8_t value; Drop reason; };
  for (const auto [at, value, reason] : std::vector<Row>{
           {0, 0x55, Drop::bad_ip_header},
           {ipv4 ? 2U : 4U, 1, Drop::truncated},
           {ipv4 ? 9U : 6U, protocol::udp, Drop::not_tcp},
           {6, ipv4 ? uint8_t{0x20} : protocol::fragment, Drop::bad_fragment},
           {tcp_at - 1, 2, Drop::not_service},
           {tcp_at + 12, 0x40, Drop::bad_tcp_header},
           {tcp_at + 12, 0xf0, Drop::truncated},
           {tcp_at + 13, tcp::syn | tcp::fin, Drop::bad_tcp_header},
           {tcp_at + 13, 0, Drop::bad_tcp_header},
           {tcp_at + 14, 0x77, Drop::bad_checksum},
           {syn.size() - 1, 0x77, Drop::bad_checksum}}) {
    Bytes bad = syn;
    bad[at] = value;
    EXPECT_EQ(client.send(bad), dropped(reason)) << at;
  }
  for (Bytes prefix = syn; prefix.size() > 1;) {
    prefix.pop_back();
    EXPECT_EQ(client.send(prefix), dropped(Drop::truncated)) << prefix.size();
  }
  EXPECT_THAT(client.hear(), IsEmpty());
}},
{"ABrokenOptionEndsTheListButNotTheHandshake", [](Client& client, Bench& bench) {
  for (const uint8_t length : {0, 1, 200}) {
    ++client.flow.client_port;
    Segment syn = client.syn();
    syn.options = {tcp_option::sack_permitted, 2, 99, length, tcp_option::window_scale, 3, 7};
    client.dial(syn);
    EXPECT_EQ(std::tuple(offer_in(client.last_heard).sack, offer_in(client.last_heard).scale), std::tuple(true, Offer::no_scale));
    EXPECT_EQ(client.say(""), opened);
    expect_conversation(client, bench);
  }
}},
{"ATimestampAtAnOddOffsetKeepsItsChecksum", [](Client& client, Bench& bench) {
  client.connect();
  Segment odd = client.next("odd");
  odd.timestamp.reset();
  odd.options = {tcp_option::nop, tcp_option::timestamp, 10, 0, 0, 0, 1, 0, 0, 0, 0};
  store32(&odd.options[7], client.echo);
  EXPECT_EQ(client.send(odd), delivered);
  EXPECT_EQ(bench.received(client.flow), "odd");
}},
};
// clang-format on

INSTANTIATE_TEST_SUITE_P(Strangers, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace hover::testing
