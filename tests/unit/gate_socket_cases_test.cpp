// What an open socket is given, and what its segments carry.
#include "unit/gate_cases.hpp"

namespace hover::testing {
namespace {

// clang-format off
const std::vector<Case> cases = {
// ---- Open sockets ----
{"BothNumbersMustFitTheSocket", [](Client& client, Bench& bench) {
  client.connect();
  expect_conversation(client, bench);
  struct Row { int32_t seq_by, ack_by; uint8_t flags; Fate fate; };
  for (const auto [seq_by, ack_by, flags, fate] : std::vector<Row>{
           {-5, -4, tcp::ack, delivered},  // A keepalive from before the first byte of each side.
           {-6, 0, tcp::ack, bounced},
           {0, -5, tcp::ack, bounced},
           {0, 1, tcp::ack, bounced},
           {65'536, 0, tcp::ack, delivered},
           {far, 0, tcp::ack, bounced},
           {0, far, tcp::rst | tcp::ack, bounced},
           {-2, 0, tcp::rst, bounced},
           {far, 0, tcp::rst, bounced},
           {0, 0, tcp::syn | tcp::ack, bounced}}) {
    EXPECT_EQ(client.send(client.shifted(seq_by, ack_by, flags)), fate) << seq_by << ", " << ack_by;
  }
  EXPECT_FALSE(has_reset(client.hear()));
  expect_conversation(client, bench);
}},
{"AConnectionCarriesOnRoundTheEndOfTheSequenceSpace", [](Client& client, Bench& bench) {
  client.client_seq = UINT32_MAX - 2;
  client.connect();
  for (int turn = 0; turn < 2; ++turn) expect_conversation(client, bench);
}},
{"AnIcmpErrorMustQuoteWhatTheSocketSent", [](Client& client, Bench& bench) {
  EXPECT_EQ(client.send(client.too_big(client.server_seq, 1400)), bounced);
  client.connect();
  bench.write(client.flow, "lost");
  EXPECT_EQ(client.send(client.too_big(client.server_seq + 5, 1400)), bounced);
  EXPECT_EQ(client.send(client.too_big(client.server_seq, 1400)), delivered);
}},
{"AResetThatIsNotExactIsChallengedAndEndsNothing", [](Client& client, Bench& bench) {
  client.connect();
  EXPECT_EQ(client.send(client.shifted(100, 0, tcp::rst)), delivered);
  EXPECT_EQ(client.listen().flags, tcp::ack);
  expect_conversation(client, bench);
}},
{"ALateCopyOfTheSynEndsNothing", [](Client& client, Bench& bench) {
  const Segment syn = client.syn();
  client.connect();
  EXPECT_EQ(client.send(syn), delivered);
  EXPECT_EQ(client.listen().flags, tcp::ack);
  expect_conversation(client, bench);
}},
{"AnOpenSocketNeedsNothingThatTheGateRemembers", [](Client& client, Bench& bench) {
  client.connect();
  bench.begin();
  bench.tables().answers_until_ms.set(0);
  bench.set_listener(Listener::none);
  expect_conversation(client, bench);
  expect_stamp(client, parsed(client.last_heard));
}},

// ---- Stamps ----
{"EverySegmentCarriesTheStampAndNoneGoesBack", [](Client& client, Bench& bench) {
  client.connect();
  for (const bool closes : {false, true}) {
    const uint32_t before = client.echo;
    closes ? client.be_hung_up_on() : expect_conversation(client, bench);
    expect_stamp(client, parsed(client.last_heard));
    EXPECT_FALSE(after(before, client.echo));
  }
}},
{"ATimeWaitRepeatsItsLastStamp", [](Client& client, Bench& /*bench*/) {
  client.connect();
  client.be_hung_up_on();
  const uint32_t last = client.echo;
  EXPECT_EQ(client.send(client.shifted(-1, 0, tcp::fin | tcp::ack)), delivered);
  EXPECT_EQ(client.listen().timestamp, last);
}},
{"ASocketKeepsForLifeTheRuleThatItOpenedUnder", [](Client& client, Bench& bench) {
  for (int switches = 0; switches < 4; ++switches) {
    ++client.flow.client_port;
    client.echo = 0;
    bench.tables().stamps = switches / 2 != 0;
    const uint32_t first = client.dial().timestamp;
    EXPECT_EQ(Stamp::is_one(first, client.hash()), bench.tables().stamps && client.timestamps);
    const bool stamped = (bench.tables().stamps = switches % 2 != 0) && client.timestamps;
    EXPECT_EQ(client.say(""), opened);
    bench.tables().stamps = !bench.tables().stamps;
    expect_conversation(client, bench);
    EXPECT_EQ(bench.socket(client.flow).stamped, stamped);
    EXPECT_EQ(Stamp::is_one(client.echo, client.hash()), stamped);
    EXPECT_FALSE(after(first, client.echo));
  }
}},
{"AGateThatLacksItsIdLetsNoWrongStampOut", [](Client& client, Bench& bench) {
  client.connect();
  bench.tables().has_id = false;
  bench.write(client.flow, "wait");
  EXPECT_EQ(client.hear().empty(), client.timestamps);
  bench.vanish(client.flow);
}},
};
// clang-format on

INSTANTIATE_TEST_SUITE_P(Sockets, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace hover::testing
